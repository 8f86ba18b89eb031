//! A trial: a turn's output in one `sendmmsg`, or in one entry to an `io_uring`. Not for use.
#![allow(unsafe_code, clippy::undocumented_unsafe_blocks)]

use std::{
    mem::zeroed,
    net::{SocketAddr, UdpSocket},
    ops::Range,
    os::fd::{AsRawFd, RawFd},
    ptr::null_mut,
    sync::OnceLock,
};

use io_uring::{IoUring, opcode, types::Fd};
use moorings_shm::trial::{Count, WAKES, count};

use crate::poller::{Poller, Source};

pub const DATAGRAMS: u32 = u32::MAX;
pub const MOST_BYTES: usize = 16 << 10;
pub const SLOT: usize = MOST_BYTES + 192;
pub const SLOTS: usize = 32;

static SOCKET: OnceLock<UdpSocket> = OnceLock::new();

#[derive(Default)]
pub struct Batch {
    pub bytes: Vec<u8>,
    pub datagrams: Vec<(libc::sockaddr_in, Range<usize>)>,
    pub sends: Vec<(u32, RawFd, Range<usize>)>,
    ring: Option<IoUring>,
    parts: Vec<libc::iovec>,
    headers: Vec<libc::mmsghdr>,
}

#[derive(Default)]
pub struct Tray {
    bytes: Vec<u8>,
    parts: Vec<libc::iovec>,
    headers: Vec<libc::mmsghdr>,
}

pub fn listen(address: SocketAddr, poller: &Poller) {
    SOCKET.get_or_init(|| {
        let socket = UdpSocket::bind(address).unwrap();
        socket.set_nonblocking(true).unwrap();
        rustix::net::sockopt::set_socket_recv_buffer_size(&socket, 4 << 20).unwrap();
        rustix::net::sockopt::set_socket_send_buffer_size(&socket, 4 << 20).unwrap();
        poller.watch(&socket, Source::Link(DATAGRAMS)).unwrap();
        socket
    });
}

pub fn address(of: &str) -> Option<libc::sockaddr_in> {
    let SocketAddr::V4(of) = of.parse().ok()? else { return None };
    let sin_addr = libc::in_addr { s_addr: of.ip().to_bits().to_be() };
    let (sin_family, sin_port) = (libc::AF_INET as _, of.port().to_be());
    Some(libc::sockaddr_in { sin_family, sin_port, sin_addr, sin_zero: [0; 8] })
}

fn header(part: &mut libc::iovec) -> libc::mmsghdr {
    let mut header: libc::mmsghdr = unsafe { zeroed() };
    (header.msg_hdr.msg_iov, header.msg_hdr.msg_iovlen) = (part, 1);
    header
}

impl Tray {
    pub fn fill(&mut self) -> usize {
        if self.bytes.is_empty() {
            self.bytes = vec![0; SLOT * SLOTS];
            let part =
                |it: &mut [u8]| libc::iovec { iov_base: it.as_mut_ptr().cast(), iov_len: SLOT };
            self.parts = self.bytes.chunks_mut(SLOT).map(part).collect();
            self.headers = self.parts.iter_mut().map(header).collect();
        }
        count(Count::Recvmmsgs, 1);
        let (fd, headers) = (SOCKET.get().unwrap().as_raw_fd(), self.headers.as_mut_ptr());
        unsafe { libc::recvmmsg(fd, headers, SLOTS as _, 0, null_mut()) }.max(0) as usize
    }

    pub fn datagram(&mut self, index: usize) -> &mut [u8] {
        &mut self.bytes[index * SLOT..][..self.headers[index].msg_len as usize]
    }
}

impl Batch {
    /// `left` gets what a connection had no room for.
    pub fn submit(&mut self, mut left: impl FnMut(u32, &[u8])) {
        WAKES.with_borrow_mut(|wakes| {
            if wakes.is_empty() && self.sends.is_empty() {
                return;
            }
            let ring = self.ring.get_or_insert_with(|| {
                let mut builder = IoUring::builder();
                builder.setup_single_issuer().setup_defer_taskrun().setup_submit_all();
                builder.build(512).unwrap()
            });
            count(Count::Enters, 1);
            count(Count::RingWakes, wakes.len());
            count(Count::RingSends, self.sends.len());
            let total = wakes.len() + self.sends.len();
            let mut queue = ring.submission();
            for at in wakes.drain(..) {
                let (all, any, size_32) = (i32::MAX as u64, u64::from(u32::MAX), 2);
                let wake = opcode::FutexWake::new(at as _, all, any, size_32).build();
                unsafe { queue.push(&wake.user_data(u64::MAX)) }.unwrap();
            }
            for (index, (_, fd, range)) in self.sends.iter().enumerate() {
                let send = opcode::Send::new(Fd(*fd), &self.bytes[range.start], range.len() as _);
                let send = send.flags(libc::MSG_DONTWAIT | libc::MSG_NOSIGNAL).build();
                unsafe { queue.push(&send.user_data(index as _)) }.unwrap();
            }
            drop(queue);
            while ring.submit_and_wait(total).is_err() {}
            for done in ring.completion() {
                count(Count::Failed, usize::from(done.result() < 0));
                if let Some((id, _, range)) = self.sends.get(done.user_data() as usize)
                    && let sent = done.result().max(0) as usize
                    && sent < range.len()
                {
                    left(*id, &self.bytes[range.start + sent..range.end]);
                }
            }
            self.sends.clear();
        });
        if !self.datagrams.is_empty() {
            self.parts.clear();
            self.headers.clear();
            for (_, range) in &self.datagrams {
                let iov_base = self.bytes[range.start..].as_mut_ptr().cast();
                self.parts.push(libc::iovec { iov_base, iov_len: range.len() });
            }
            for (part, (to, _)) in self.parts.iter_mut().zip(&mut self.datagrams) {
                let mut header = header(part);
                header.msg_hdr.msg_name = (&raw mut *to).cast();
                header.msg_hdr.msg_namelen = size_of::<libc::sockaddr_in>() as _;
                self.headers.push(header);
            }
            let (fd, len) = (SOCKET.get().unwrap().as_raw_fd(), self.headers.len());
            let sent = unsafe { libc::sendmmsg(fd, self.headers.as_mut_ptr(), len as _, 0) };
            count(Count::Sendmmsgs, 1);
            count(Count::Datagrams, len);
            count(Count::Failed, len - sent.max(0) as usize);
            self.datagrams.clear();
        }
        self.bytes.clear();
    }
}
