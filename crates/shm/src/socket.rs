//! Passing descriptors over a Unix socket, and learning who is at its other end.

use std::{
    io::{self, IoSlice, IoSliceMut},
    mem::MaybeUninit,
    os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd},
};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recvmsg, sendmsg,
};

const MAX_DESCRIPTORS: usize = 8;

/// Sends some of `bytes`, and says how many. The descriptors go with the first byte.
pub fn send(socket: impl AsFd, bytes: &[u8], descriptors: &[BorrowedFd]) -> io::Result<usize> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MAX_DESCRIPTORS))];
    let mut control = SendAncillaryBuffer::new(&mut space);
    if !descriptors.is_empty() && !control.push(SendAncillaryMessage::ScmRights(descriptors)) {
        return Err(io::Error::other("too many descriptors for one message"));
    }
    Ok(sendmsg(socket, &[IoSlice::new(bytes)], &mut control, SendFlags::NOSIGNAL)?)
}

/// Reads like `read`, and appends the descriptors that came with those bytes.
pub fn receive(
    socket: impl AsFd,
    buffer: &mut [u8],
    descriptors: &mut Vec<OwnedFd>,
) -> io::Result<usize> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MAX_DESCRIPTORS))];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let mut buffers = [IoSliceMut::new(buffer)];
    let received = recvmsg(socket, &mut buffers, &mut control, RecvFlags::CMSG_CLOEXEC)?;
    for message in control.drain() {
        if let RecvAncillaryMessage::ScmRights(rights) = message {
            descriptors.extend(rights);
        }
    }
    Ok(received.bytes)
}

/// The process at the other end of a socket.
#[derive(Clone, Copy, Debug)]
pub struct Peer {
    pub uid: u32,
    /// Zero if it runs in a container whose processes we cannot see.
    pub pid: u32,
}

impl Peer {
    pub fn is_same_user(self) -> bool {
        self.uid == own_uid()
    }
}

/// Whether the other end has closed, or this one has been shut down. It does not wait.
pub fn has_hung_up(socket: impl AsFd) -> bool {
    let mut asked = [PollFd::new(&socket, PollFlags::RDHUP)];
    poll(&mut asked, Some(&Timespec::default())).is_ok_and(|ready| ready > 0)
}

pub fn own_uid() -> u32 {
    rustix::process::geteuid().as_raw()
}

pub fn peer(socket: impl AsFd) -> io::Result<Peer> {
    // Not through rustix, whose type for this cannot hold a pid of zero.
    let mut who = libc::ucred { pid: 0, uid: 0, gid: 0 };
    let mut len = size_of::<libc::ucred>() as libc::socklen_t;
    let (socket, out) = (socket.as_fd().as_raw_fd(), (&raw mut who).cast());
    // SAFETY: `out` points to `len` writable bytes of the type that this option fills.
    match unsafe { libc::getsockopt(socket, libc::SOL_SOCKET, libc::SO_PEERCRED, out, &mut len) } {
        0 => Ok(Peer { uid: who.uid, pid: who.pid as u32 }),
        _ => Err(io::Error::last_os_error()),
    }
}
