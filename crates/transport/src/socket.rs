//! Sockets, with the options that every connection needs.

use std::{
    io,
    net::{SocketAddr, ToSocketAddrs},
    os::fd::AsFd,
    pin::pin,
    time::Duration,
};

use futures_util::{StreamExt, stream::FuturesUnordered};
use nix::sys::socket::{
    setsockopt,
    sockopt::{IpBindAddressNoPort, Ipv4RecvErr, Ipv6RecvErr, TcpMaxSeg},
};
use rustix::net::{RecvFlags, sockopt};
use tokio::{
    net::{TcpListener, TcpSocket, TcpStream},
    sync::oneshot,
};

use crate::{Shared, lock};

/// A connection on which nothing moves for this long is given up, and with it any blob it holds.
pub const STALL_LIMIT: Duration = Duration::from_secs(5);

/// Of one of a name's addresses over the next. Eight of them fit in the shortest limit on a dial.
const HEAD_START: Duration = Duration::from_millis(100);

/// With its headers, this is within the least MTU that IPv6 allows.
const NARROW_SEGMENT_BYTES: u32 = 1200;

fn open(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    // Accepted connections inherit these from their listener.
    let fd = socket.as_fd();
    sockopt::set_tcp_nodelay(fd, true)?;
    sockopt::set_socket_keepalive(fd, true)?;
    sockopt::set_tcp_keepidle(fd, Duration::from_secs(30))?;
    sockopt::set_tcp_keepintvl(fd, Duration::from_secs(5))?;
    sockopt::set_tcp_keepcnt(fd, 6)?;
    // BBR spreads a burst over time, which nearly doubles the wait for one value. Cubic may be
    // reserved for root, but Reno never is.
    if sockopt::tcp_congestion(fd).is_ok_and(|name| name.starts_with("bbr")) {
        let _ = ["cubic", "reno"].iter().any(|name| sockopt::set_tcp_congestion(fd, name).is_ok());
    }
    Ok(socket)
}

pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let listening = open(address).and_then(|socket| {
        socket.bind(address)?;
        socket.listen(4096)
    });
    listening.map_err(|error| {
        io::Error::new(error.kind(), format!("can't listen on {address}: {error}"))
    })
}

async fn look_up(shared: &Shared, address: &str) -> io::Result<Vec<SocketAddr>> {
    if let Ok(numeric) = address.parse() {
        return Ok(vec![numeric]);
    }
    let (name, (sender, found)) = (address.to_owned(), oneshot::channel());
    shared.control_runtime.spawn_blocking(move || {
        // The dial may have been given up while this waited for a thread.
        if !sender.is_closed() {
            _ = sender.send(name.to_socket_addrs());
        }
    });
    let found = Vec::from_iter(found.await.map_err(io::Error::other)??);
    lock(&shared.looked_up).insert(address.into(), found.clone());
    Ok(found)
}

/// Where a name leads, or last led if the name service has since become slow or has failed.
pub async fn recall(
    shared: &Shared,
    address: &str,
    limit: Duration,
) -> io::Result<Vec<SocketAddr>> {
    let last = lock(&shared.looked_up).get(address).cloned();
    let limit = if last.is_some() { limit / 6 } else { limit };
    within(limit, look_up(shared, address)).await.or_else(|error| last.ok_or(error))
}

/// Connects to `host:port` from the IP address that this node listens on, if that is a specific one.
/// It is `ConnectionRefused` only by a reset, which is how a host says that nothing listens.
pub async fn connect(shared: &Shared, address: &str) -> io::Result<TcpStream> {
    connect_to_any(shared, look_up(shared, address).await?).await
}

/// The same, for packets that fit any network, both ways.
pub async fn connect_narrowly(shared: &Shared, address: &str) -> io::Result<TcpStream> {
    connect_with(shared, look_up(shared, address).await?, Some(NARROW_SEGMENT_BYTES)).await
}

pub async fn connect_to_any(shared: &Shared, remotes: Vec<SocketAddr>) -> io::Result<TcpStream> {
    connect_with(shared, remotes, None).await
}

/// Any of them may drop packets, so each is tried alone only for its [`HEAD_START`].
async fn connect_with(
    shared: &Shared,
    remotes: Vec<SocketAddr>,
    segment_bytes: Option<u32>,
) -> io::Result<TcpStream> {
    let (mut untried, mut tries) = (remotes.into_iter(), FuturesUnordered::new());
    let mut failure = io::Error::from(io::ErrorKind::AddrNotAvailable);
    loop {
        tries.extend(untried.next().map(|it| connect_to(shared.local_addr, it, segment_bytes)));
        let outcome = match untried.len() {
            0 => Ok(tries.next().await),
            _ => tokio::time::timeout(HEAD_START, tries.next()).await,
        };
        match outcome {
            Ok(Some(Ok(stream))) => return Ok(stream),
            // A rejection says more than a later refusal: the node may be behind it.
            Ok(Some(Err(error))) if !is_rejection(&failure) => failure = error,
            Ok(None) => return Err(failure),
            Ok(Some(Err(_))) | Err(_) => {}
        }
    }
}

fn is_rejection(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::HostUnreachable
}

async fn connect_to(
    local: SocketAddr,
    remote: SocketAddr,
    segment_bytes: Option<u32>,
) -> io::Result<TcpStream> {
    let socket = open(remote)?;
    segment_bytes.map_or(Ok(()), |bytes| setsockopt(&socket, TcpMaxSeg, &bytes))?;
    if !local.ip().is_unspecified() && local.is_ipv4() == remote.is_ipv4() {
        // Otherwise each connection takes a port that no other destination may share.
        let _ = setsockopt(&socket, IpBindAddressNoPort, &true);
        socket.bind(SocketAddr::new(local.ip(), 0))?;
    }
    let same = socket.as_fd().try_clone_to_owned()?;
    let keep_icmp_errors = |is_on| match remote {
        SocketAddr::V4(_) => setsockopt(&same, Ipv4RecvErr, &is_on),
        SocketAddr::V6(_) => setsockopt(&same, Ipv6RecvErr, &is_on),
    };
    keep_icmp_errors(true)?;
    let error = match socket.connect(remote).await {
        // Left on, the option would let a passing error end the connection.
        Ok(stream) => return Ok(keep_icmp_errors(false).map(|()| stream)?),
        Err(error) => error,
    };
    // The kernel reports a firewall's "port unreachable" as a refusal too.
    if rustix::net::recv(&same, &mut [0], RecvFlags::ERRQUEUE | RecvFlags::DONTWAIT).is_ok() {
        let message = format!("a firewall or a router has rejected the way to {remote}");
        return Err(io::Error::new(io::ErrorKind::HostUnreachable, message));
    }
    Err(error)
}

pub async fn within<T>(
    limit: Duration,
    work: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    unless_late(limit, work).await.ok_or(io::ErrorKind::TimedOut)?
}

/// The limit is used up a part at a time, so a suspension of this process costs only one part.
pub async fn unless_late<T>(limit: Duration, work: impl Future<Output = T>) -> Option<T> {
    const PARTS: u32 = 4;
    let mut work = pin!(work);
    for _ in 0..PARTS {
        if let Ok(outcome) = tokio::time::timeout(limit / PARTS, &mut work).await {
            return Some(outcome);
        }
    }
    None
}
