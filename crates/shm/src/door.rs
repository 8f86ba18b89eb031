//! A worker's socket for datagrams, and how it is woken from a sleep on that.
//!
//! The node makes the socket, so it is in the node's network namespace. It has no port until it is used.

use std::{
    array, io, mem,
    net::{IpAddr, SocketAddr},
    os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd},
    ptr,
    sync::OnceLock,
    time::Duration,
};

use rustix::{
    event::{EventfdFlags, PollFd, PollFlags, Timespec, eventfd, poll},
    net::{self, AddressFamily, SendFlags, SocketFlags, SocketType},
};

use crate::descriptors::{Opened, brand, is_branded};

/// It fits in one packet on any network that carries IPv6.
pub const DATAGRAM_BYTES: usize = 1200;
const BATCH: usize = 8;

/// About a thousand datagrams, if the system allows so much.
const BUFFER_BYTES: usize = 512 << 10;

/// If the program has put other files under these numbers, no knock ends the sleep.
const LONGEST_SLEEP: Duration = Duration::from_secs(1);

/// The socket that receives, one that sends, and the eventfd that is knocked on. With one for both, a
/// firewall that lets answers in would pass the datagrams of some pairs of workers, and not of others.
pub(crate) fn make(ip: IpAddr) -> io::Result<[OwnedFd; 3]> {
    let family = if ip.is_ipv4() { AddressFamily::INET } else { AddressFamily::INET6 };
    let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
    let new = || net::socket_with(family, SocketType::DGRAM, flags, None);
    let (socket, sender) = (new()?, new()?);
    net::sockopt::set_socket_recv_buffer_size(&sender, 0)?;
    net::sockopt::set_socket_recv_buffer_size(&socket, BUFFER_BYTES)?;
    let all = [socket, sender, eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?];
    all.iter().try_for_each(|it| brand(it.as_fd()))?;
    Ok(all)
}

pub(crate) fn knock(event: BorrowedFd) {
    let _ = rustix::io::write(event, &1u64.to_ne_bytes());
}

/// Unless the program has closed it.
fn intact(opened: &Opened) -> Option<BorrowedFd<'_>> {
    Some(opened.unchecked_fd()).filter(|fd| is_branded(*fd))
}

pub struct Door {
    socket: Opened,
    sender: Opened,
    knocks: Opened,
    port: OnceLock<Option<u16>>,
}

impl Door {
    pub(crate) fn open([socket, sender, knocks]: [OwnedFd; 3]) -> io::Result<Self> {
        Ok(Self {
            socket: Opened::new(socket)?,
            sender: Opened::new(sender)?,
            knocks: Opened::new(knocks)?,
            port: OnceLock::new(),
        })
    }

    /// The first call binds it.
    pub fn port(&self, ip: impl FnOnce() -> Option<IpAddr>) -> Option<u16> {
        *self.port.get_or_init(|| {
            let socket = self.socket.fd().ok()?;
            let any_port = SocketAddr::new(ip()?, 0);
            net::bind(socket, &any_port).and(net::bind(self.sender.fd().ok()?, &any_port)).ok()?;
            Some(SocketAddr::try_from(net::getsockname(socket).ok()?).ok()?.port())
        })
    }

    /// Says whether it has left.
    pub fn send(&self, datagram: &[u8], to: SocketAddr) -> bool {
        intact(&self.sender)
            .is_some_and(|it| net::sendto(it, datagram, SendFlags::empty(), &to).is_ok())
    }

    /// Gives `take` some of the datagrams that have come, and says whether there may be more.
    pub fn receive(&self, mut take: impl FnMut(&mut [u8])) -> bool {
        let Some(socket) = intact(&self.socket) else { return false };
        let mut buffers = [const { mem::MaybeUninit::<[u8; DATAGRAM_BYTES]>::uninit() }; BATCH];
        let mut places = (buffers.each_mut())
            .map(|it| libc::iovec { iov_base: it.as_mut_ptr().cast(), iov_len: DATAGRAM_BYTES });
        let mut headers: [libc::mmsghdr; BATCH] = array::from_fn(|index| {
            // SAFETY: it is integers and pointers, for which zero is a value.
            let mut header: libc::mmsghdr = unsafe { mem::zeroed() };
            (header.msg_hdr.msg_iov, header.msg_hdr.msg_iovlen) = (&raw mut places[index], 1);
            header
        });
        let (socket, flags) = (socket.as_raw_fd(), libc::MSG_DONTWAIT);
        // SAFETY: each header points to one buffer of the length that it gives, and all outlast the call.
        let count = unsafe {
            libc::recvmmsg(socket, headers.as_mut_ptr(), BATCH as u32, flags, ptr::null_mut())
        };
        for (header, place) in headers.iter().zip(&places).take(count.max(0) as usize) {
            let len = header.msg_len as usize;
            // SAFETY: the kernel has filled so many of that buffer's bytes, and nothing else refers to it.
            take(unsafe { std::slice::from_raw_parts_mut(place.iov_base.cast(), len) });
        }
        count == BATCH as i32
    }

    /// How many datagrams have ever found it full, if the system says.
    pub fn drops(&self) -> Option<u32> {
        let mut counts = [0u32; libc::SK_MEMINFO_DROPS as usize + 1];
        let mut len = size_of_val(&counts) as libc::socklen_t;
        let (socket, out) = (intact(&self.socket)?.as_raw_fd(), counts.as_mut_ptr().cast());
        // SAFETY: `out` points to `len` writable bytes.
        let outcome =
            unsafe { libc::getsockopt(socket, libc::SOL_SOCKET, libc::SO_MEMINFO, out, &mut len) };
        counts.last().copied().filter(|_| outcome == 0)
    }

    pub fn has_datagram(&self) -> bool {
        let mut asked = [PollFd::from_borrowed_fd(self.socket.unchecked_fd(), PollFlags::IN)];
        poll(&mut asked, Some(&Timespec::default())).is_ok_and(|ready| ready > 0)
    }

    pub(crate) fn knock(&self) {
        intact(&self.knocks).into_iter().for_each(knock);
    }

    /// Says whether a datagram has come, or nothing if the door is broken. It may return early.
    pub(crate) fn sleep(&self, timeout: Duration) -> Option<bool> {
        let mut asked = [&self.socket, &self.knocks]
            .map(|it| PollFd::from_borrowed_fd(it.unchecked_fd(), PollFlags::IN));
        let _ = poll(&mut asked, Timespec::try_from(timeout.min(LONGEST_SLEEP)).ok().as_ref());
        let [socket, knocks] = asked.map(|it| it.revents());
        if !knocks.is_empty() {
            let _ = rustix::io::read(intact(&self.knocks)?, &mut [0; 8]);
        }
        (socket - PollFlags::IN).is_empty().then_some(!socket.is_empty())
    }

    pub fn is_intact(&self) -> bool {
        intact(&self.socket).is_some()
    }
}
