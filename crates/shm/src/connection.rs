//! A worker's socket to its node. Its closing means "this process is gone", so a forked child
//! must not keep it open.

use std::{
    io,
    os::fd::{AsFd, AsRawFd, BorrowedFd},
    path::Path,
    sync::Arc,
    time::Duration,
};

use rustix::{
    event::{EventfdFlags, PollFd, PollFlags, Timespec, eventfd, poll},
    fs::{self, Mode, OFlags},
    io::Errno,
    net::{self, AddressFamily, Shutdown, SocketAddrUnix, SocketFlags, SocketType},
};

use crate::{clear_of_streams, descriptors::Opened, fork};

/// A non-blocking Unix socket, and a way to wake whoever waits on it.
pub struct Connection {
    socket: Opened,
    nudge: Opened,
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
            Ok(Self { socket: Opened::new(socket)?, nudge: Opened::new(nudge)? })
        })?;
        match SocketAddrUnix::new(path) {
            // As a relative path may be, once it has been made absolute.
            Err(Errno::NAMETOOLONG) => {
                let [file] = clear_of_streams(|| {
                    Ok([fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?])
                })?;
                let short = format!("/proc/self/fd/{}", file.as_raw_fd());
                net::connect(&*connection, &SocketAddrUnix::new(short)?)?
            }
            address => net::connect(&*connection, &address?)?,
        }
        Ok(connection)
    }

    /// False once the program has closed our descriptors. Their numbers may be anybody's by now.
    pub fn is_intact(&self) -> bool {
        self.descriptors().is_some()
    }

    fn descriptors(&self) -> Option<[BorrowedFd<'_>; 2]> {
        Some([self.socket.fd().ok()?, self.nudge.fd().ok()?])
    }

    /// Waits for a nudge, or for the socket to be readable or closed, which gives `true`.
    pub fn wait(&self, timeout: Duration) -> bool {
        let Some(descriptors) = self.descriptors() else { return true };
        let mut polled = descriptors.each_ref().map(|fd| PollFd::new(fd, PollFlags::IN));
        if poll(&mut polled, Timespec::try_from(timeout).ok().as_ref()) == Ok(0) {
            // Nothing is read, so the next wait's check is soon enough.
            return false;
        }
        let Some([_, nudge]) = self.descriptors() else { return true };
        if !polled[1].revents().is_empty() {
            let _ = rustix::io::read(nudge, &mut [0; 8]);
        }
        !polled[0].revents().is_empty()
    }

    /// Or closed. It leaves a nudge to whoever waits for that.
    pub fn is_readable(&self) -> bool {
        self.descriptors().is_none_or(|[socket, _]| {
            poll(&mut [PollFd::new(&socket, PollFlags::IN)], Some(&Timespec::default())) == Ok(1)
        })
    }

    pub fn nudge(&self) {
        if let Some([_, nudge]) = self.descriptors() {
            let _ = rustix::io::write(nudge, &1u64.to_ne_bytes());
        }
    }

    /// Hangs up, although others may still refer to this object.
    pub fn close(&self) {
        let _ = self.socket.fd().map(|socket| net::shutdown(socket, Shutdown::Both));
    }
}

impl AsFd for Connection {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.unchecked_fd()
    }
}

impl fork::Watcher for Connection {
    fn in_child(&self) {
        if let Some([socket, nudge]) = self.descriptors() {
            // SAFETY: both descriptors are ours. The socket's number stays taken, by a harmless copy
            // of the other, so it can't come to mean somebody else's file.
            unsafe { libc::dup3(nudge.as_raw_fd(), socket.as_raw_fd(), libc::O_CLOEXEC) };
        }
    }
}
