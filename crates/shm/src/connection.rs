//! A worker's socket to its node. Its closing means "this process is gone", so a forked child
//! must not keep it open.

use std::{
    io,
    os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd},
    path::Path,
    sync::Arc,
    time::Duration,
};

use rustix::{
    event::{EventfdFlags, PollFd, PollFlags, Timespec, eventfd, poll},
    net::{self, AddressFamily, SocketAddrUnix, SocketFlags, SocketType},
};

use crate::{clear_of_streams, fork};

/// A non-blocking Unix socket, and a way to wake whoever waits on it.
pub struct Connection {
    socket: OwnedFd,
    nudge: OwnedFd,
}

impl Connection {
    /// Fails with `WouldBlock` while the listener's queue is full.
    pub fn open(path: &Path) -> io::Result<Arc<Self>> {
        let connection = fork::watched(|| {
            let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
            let [socket, nudge] = clear_of_streams(|| {
                let socket =
                    net::socket_with(AddressFamily::UNIX, SocketType::STREAM, flags, None)?;
                Ok([socket, eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?])
            })?;
            Ok(Self { socket, nudge })
        })?;
        net::connect(&connection.socket, &SocketAddrUnix::new(path)?)?;
        Ok(connection)
    }

    /// Waits for a nudge, or for the socket to be readable or closed, which gives `true`.
    pub fn wait(&self, timeout: Duration) -> bool {
        let mut polled = [&self.socket, &self.nudge].map(|fd| PollFd::new(fd, PollFlags::IN));
        let _ = poll(&mut polled, Timespec::try_from(timeout).ok().as_ref());
        if !polled[1].revents().is_empty() {
            let _ = rustix::io::read(&self.nudge, &mut [0; 8]);
        }
        !polled[0].revents().is_empty()
    }

    pub fn nudge(&self) {
        let _ = rustix::io::write(&self.nudge, &1u64.to_ne_bytes());
    }

    /// Closes the socket, although others may still refer to this object.
    pub fn close(&self) {
        // SAFETY: both descriptors are ours. The socket's number stays taken, by a harmless copy
        // of the other, so it can't come to mean somebody else's file.
        unsafe { libc::dup3(self.nudge.as_raw_fd(), self.socket.as_raw_fd(), libc::O_CLOEXEC) };
    }
}

impl AsFd for Connection {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

impl fork::Watcher for Connection {
    fn in_child(&self) {
        self.close();
    }
}
