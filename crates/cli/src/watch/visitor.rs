//! Which user is at the other end of a connection on loopback.

use std::{
    fs::File,
    io::{BufRead, BufReader},
    net::{IpAddr, SocketAddr, TcpStream},
};

/// Root counts too, since nothing keeps it out. An ssh tunnel is of the user who logged in.
pub fn is_own_user(stream: &TcpStream) -> bool {
    user_of(stream).is_some_and(|user| [0, rustix::process::geteuid().as_raw()].contains(&user))
}

fn user_of(stream: &TcpStream) -> Option<u32> {
    let plain = |end: SocketAddr| (end.ip().to_canonical(), end.port());
    let ends = [plain(stream.peer_addr().ok()?), plain(stream.local_addr().ok()?)];
    let tables = ["/proc/net/tcp", "/proc/net/tcp6"].into_iter().flat_map(File::open);
    tables.flat_map(|table| BufReader::new(table).lines().map_while(Result::ok)).find_map(|line| {
        let [_, local, remote, _, _, _, _, user, _, inode, ..] =
            Vec::from_iter(line.split_whitespace())[..]
        else {
            return None;
        };
        // A socket that has been closed has no inode, and may be shown as root's.
        (inode != "0" && [end(local)?, end(remote)?] == ends).then(|| user.parse().ok())?
    })
}

/// The kernel prints an address as words of 32 bits, in the machine's own order.
fn end(text: &str) -> Option<(IpAddr, u16)> {
    let (words, port) = text.split_once(':')?;
    let word = |at| Some(u32::from_str_radix(words.get(at..at + 8)?, 16).ok()?.to_ne_bytes());
    let bytes = (0..words.len()).step_by(8).map(word).collect::<Option<Vec<_>>>()?.concat();
    let address = match <[u8; 4]>::try_from(bytes) {
        Ok(bytes) => IpAddr::from(bytes),
        Err(bytes) => IpAddr::from(<[u8; 16]>::try_from(bytes).ok()?),
    };
    Some((address.to_canonical(), u16::from_str_radix(port, 16).ok()?))
}
