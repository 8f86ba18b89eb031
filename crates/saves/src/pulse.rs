//! How a save shows that it lives, to hosts that may not see its lock.
//!
//! It touches the lock's file, and writes there a port on which it listens. Nothing is ever said on that
//! port. But the kernel accepts for a process that is suspended, and refuses for one that has been killed.

use std::{
    fs::{self, File},
    io::{self, Write},
    net::{Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener, TcpStream, ToSocketAddrs},
    path::Path,
    sync::mpsc,
    thread,
    time::Duration,
};

use moorings_types::ClusterId;
use rustix::fs::{Timespec, Timestamps, UTIME_NOW, futimens};

const BEAT_EVERY: Duration = Duration::from_millis(500);
const CONNECT_WITHIN: Duration = Duration::from_secs(5);

/// It goes on until it is dropped.
pub(super) struct Pulse {
    _alive: mpsc::Sender<()>,
    /// A save does not fail for want of it.
    _port: Option<TcpListener>,
}

impl Pulse {
    /// `early` is the cluster, if this is an early save.
    pub fn start(lock: &File, early: Option<ClusterId>) -> Option<Self> {
        let file = lock.try_clone().ok()?;
        let (_alive, ended) = mpsc::channel();
        let now = Timespec { tv_sec: 0, tv_nsec: UTIME_NOW };
        let beat = move || {
            while ended.recv_timeout(BEAT_EVERY) == Err(mpsc::RecvTimeoutError::Timeout) {
                _ = futimens(&file, &Timestamps { last_access: now, last_modification: now });
            }
        };
        thread::Builder::new().spawn(beat).ok()?;
        Some(Self { _alive, _port: listen(lock, early).ok() })
    }
}

fn listen(mut lock: &File, early: Option<ClusterId>) -> io::Result<TcpListener> {
    // First, so that no failure leaves the port of an earlier save there.
    lock.set_len(0)?;
    lock.write_all(early.map(early_line).unwrap_or_default().as_bytes())?;
    let anywhere: [SocketAddr; 2] =
        [(Ipv6Addr::UNSPECIFIED, 0).into(), (Ipv4Addr::UNSPECIFIED, 0).into()];
    let port = TcpListener::bind(&anywhere[..])?;
    // Every caller stays in its queue.
    rustix::net::listen(&port, i32::MAX)?;
    lock.write_all(format!("{} {}\n", host_name(), port.local_addr()?.port()).as_bytes())?;
    lock.sync_data().map(|()| port)
}

/// The host of the save that last had this lock, if its process is still there.
pub(super) fn host_if_alive(lock: &Path) -> Option<String> {
    let (host, port) = writer_of(lock)?;
    let route = if host == host_name() { "localhost" } else { &host };
    let mut addresses = (route, port).to_socket_addrs().ok()?;
    addresses.any(|it| TcpStream::connect_timeout(&it, CONNECT_WITHIN).is_ok()).then_some(host)
}

/// Whether the save that last had this lock was on this host, and is over. Another host's refusal
/// proves nothing, since it may be a firewall's.
pub(super) fn has_ended_here(lock: &Path) -> bool {
    writer_of(lock).is_some_and(|(host, port)| {
        host == host_name()
            && TcpStream::connect_timeout(&(Ipv4Addr::LOCALHOST, port).into(), CONNECT_WITHIN)
                .is_err_and(|why| why.kind() == io::ErrorKind::ConnectionRefused)
            && host_if_alive(lock).is_none()
    })
}

pub(super) fn is_early_save_of(lock: &Path, cluster: ClusterId) -> bool {
    fs::read_to_string(lock).is_ok_and(|it| it.starts_with(&early_line(cluster)))
}

fn early_line(cluster: ClusterId) -> String {
    format!("early-save-of-{cluster}\n")
}

fn writer_of(lock: &Path) -> Option<(String, u16)> {
    let text = fs::read_to_string(lock).ok()?;
    let (host, port) = text.lines().last()?.split_once(' ')?;
    Some((host.into(), port.parse().ok()?))
}

fn host_name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into()
}
