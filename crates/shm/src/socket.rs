//! Passing descriptors over a Unix socket, and learning who is at its other end.

use std::{
    io::{self, IoSlice, IoSliceMut},
    mem::MaybeUninit,
    os::{
        fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd},
        unix::net::UnixListener,
    },
    path::Path,
};

use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    fs::{Mode, fchmod},
    net::{
        self, AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags,
        SendAncillaryBuffer, SendAncillaryMessage, SendFlags, SocketAddrUnix, SocketFlags,
        SocketType, recvmsg, sendmsg,
    },
};

use crate::clear_of_streams;

const MAX_DESCRIPTORS: usize = 5;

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
    let mut len = 0;
    descriptors.extend(clear_of_streams(|| {
        len = recvmsg(socket, &mut buffers, &mut control, RecvFlags::CMSG_CLOEXEC)?.bytes;
        let rights = control.drain().filter_map(|message| match message {
            RecvAncillaryMessage::ScmRights(rights) => Some(rights),
            _ => None,
        });
        Ok(rights.flatten().collect::<Vec<_>>())
    })?);
    Ok(len)
}

/// Listens at a socket that only this user can connect to. It has that mode from the start, since by
/// the time of a `chmod` its path could lead somewhere else.
pub fn listen_privately(path: &Path) -> io::Result<UnixListener> {
    let socket =
        net::socket_with(AddressFamily::UNIX, SocketType::STREAM, SocketFlags::CLOEXEC, None)?;
    fchmod(&socket, Mode::RUSR | Mode::WUSR)?;
    net::bind(&socket, &SocketAddrUnix::new(path)?)?;
    // As long a queue as the system allows.
    net::listen(&socket, -1)?;
    Ok(socket.into())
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

/// Whether a TCP connection has a packet that the kernel at the other end has not acknowledged in time.
pub fn is_retransmitting(stream: &std::net::TcpStream) -> bool {
    // The start of `tcp_info`.
    let (mut info, mut len) = ([0_u8; 4], 4);
    let (descriptor, into) = (std::os::fd::AsRawFd::as_raw_fd(stream), info.as_mut_ptr().cast());
    // SAFETY: the descriptor is open, and the kernel writes at most `len` bytes.
    let failed =
        unsafe { libc::getsockopt(descriptor, libc::SOL_TCP, libc::TCP_INFO, into, &raw mut len) };
    let [_state, _congestion, retransmits, unanswered_probes] = info;
    failed != 0 || retransmits > 0 || unanswered_probes > 0
}

/// How many segments a TCP connection has sent again. `None` if the kernel does not say.
pub fn segments_resent(socket: impl AsFd) -> Option<u32> {
    // `tcp_info`, as far as `tcpi_total_retrans`.
    let mut info = [0_u32; 26];
    let mut len = size_of_val(&info) as libc::socklen_t;
    let (descriptor, into) = (socket.as_fd().as_raw_fd(), info.as_mut_ptr().cast());
    // SAFETY: the descriptor is open, and the kernel writes at most `len` bytes.
    let failed =
        unsafe { libc::getsockopt(descriptor, libc::SOL_TCP, libc::TCP_INFO, into, &raw mut len) };
    (failed == 0 && len as usize == size_of_val(&info)).then_some(info[25])
}
