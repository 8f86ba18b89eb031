//! A PROTOTYPE of connections on which ranks move their own bytes. It does nothing without the
//! [switches](crate::trial). See journal/decisions/ranks-that-move-their-own-bytes.md.
//!
//! | switch | what moves the bytes |
//! | --- | --- |
//! | `write` | The putting rank writes to the backup's host, where a thread of the node reads. |
//! | `read` | The fetching rank asks the sender's host, where a thread of the node writes. |
//! | `pushn` | The sending rank writes to the consumer's host, where a thread of the node reads. |
//! | `push` | The same, but the node lends its end to the fetching rank, which reads. |
//! | `lend` | Whoever writes does so by `sendfile`. |
//! | `bynode` | The control: with `write` and `pushn`, threads of the node write in place of the rank. |
//! | `whole` | A value that is complete goes in one write, behind all its sums. |
//! | `ahead` | A rank keeps room for its next put, and copies while its node names the backup. |
//! | `nomap` | Only in `X`. A rank maps the store writable, and keeps its pages mapped. |
//! | `nospin` | A rank never spins. |
//! | `lowat` | A reader is woken once for each piece, or each whole value. |
//!
//! Every piece is checked by its keyed sum, and the nodes still decide what is saved. But it is UNSAFE:
//!
//! - A line has no handshake, and its headers and sums are in the clear. It listens only on loopback.
//! - Both ends go by the switches, where `Keep` and `Expect` would have to say how the bytes will come.
//! - Calls block in the kernel for up to [`PATIENCE`], deaf to signals, deadlines and other tasks.
//! - A forked child inherits the lines. Each rank has its own, and each has a thread, with no bound.
//! - A rank keeps its last put pinned until it next puts or sends, and with `ahead` some room for good.
//! - Room that was lent to a rank which never fetches stays pinned until that leaves.
//! - A node believes a rank's word that it has filled such room, and serves it to others.
//! - `lend` takes no receipt, so a page could be reused while a socket still has it.
//! - The simulator runs none of this.

use std::{
    io::{self, Read},
    net::{Ipv4Addr, TcpListener, TcpStream},
    ops::RangeInclusive,
    os::{
        fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd},
        linux::net::SocketAddrExt,
        unix::net::{SocketAddr, UnixDatagram},
    },
    sync::atomic::Ordering::Relaxed,
    time::Duration,
};

use rustix::net::{RecvFlags, SendFlags, sockopt};

use crate::{
    socket,
    sums::{self, KeyedSum, PIECE_BYTES, Sum},
    trial,
};

pub const BYTES: RangeInclusive<u64> = PIECE_BYTES as u64..=4 << 20;
pub const PATIENCE: Duration = Duration::from_millis(50);

/// The first header of a line, which has the worker's node and index. A thread serves the one kind, and
/// the other is lent to ranks.
pub const SERVED: u64 = 1;
pub const LENT: u64 = 2;
/// Any later one has a value and its length.
pub const GIVEN: u64 = 3;
pub const WANTED: u64 = 4;
pub const GIVEN_WHOLE: u64 = 5;

pub type Header = [u64; 3];

pub fn has_a_second_leg(size: u64) -> bool {
    BYTES.contains(&size) && ["read", "push", "pushn"].into_iter().any(trial::on)
}

fn prepare(socket: impl AsFd) -> io::Result<()> {
    sockopt::set_tcp_nodelay(&socket, true)?;
    _ = sockopt::set_tcp_congestion(&socket, "cubic");
    sockopt::set_socket_send_buffer_size(&socket, 4 << 20)?;
    Ok(sockopt::set_socket_recv_buffer_size(&socket, 4 << 20)?)
}

pub fn listen() -> io::Result<TcpListener> {
    TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).and_then(|it| prepare(&it).map(|()| it))
}

pub struct Line(pub TcpStream);

impl Line {
    pub fn dial(node: u32, hello: Header) -> io::Result<Self> {
        let port = trial::port_of(node).map(|it| it.load(Relaxed)).filter(|it| *it != 0);
        let port = port.ok_or(io::ErrorKind::NotFound)? as u16;
        let line = Self(TcpStream::connect((Ipv4Addr::LOCALHOST, port))?);
        prepare(&line.0)?;
        line.lose_patience()?;
        line.send_header(hello).map(|()| line)
    }

    pub fn lose_patience(&self) -> io::Result<()> {
        self.0.set_read_timeout(Some(PATIENCE))?;
        self.0.set_write_timeout(Some(PATIENCE))
    }

    fn send(&self, bytes: &[u8], flags: SendFlags) -> io::Result<()> {
        let count = rustix::net::send(&self.0, bytes, flags | SendFlags::NOSIGNAL)?;
        (count == bytes.len()).then_some(()).ok_or(io::ErrorKind::TimedOut.into())
    }

    pub fn send_header(&self, header: Header) -> io::Result<()> {
        let flags = if matches!(header[0], GIVEN | GIVEN_WHOLE) {
            SendFlags::MORE
        } else {
            SendFlags::empty()
        };
        self.send(header.map(u64::to_le_bytes).as_flattened(), flags)
    }

    /// One piece or several, and where they lie in the store's file.
    pub fn send_piece(
        &self,
        piece: &[u8],
        sums: &[KeyedSum],
        (file, mut offset): (BorrowedFd, u64),
    ) -> io::Result<()> {
        self.send(sums.as_flattened().as_flattened(), SendFlags::MORE)?;
        if !trial::on("lend") {
            return self.send(piece, SendFlags::empty());
        }
        let count = rustix::fs::sendfile(&self.0, file, Some(&mut offset), piece.len())?;
        (count == piece.len()).then_some(()).ok_or(io::ErrorKind::TimedOut.into())
    }

    pub fn send_value(
        &self,
        value: u64,
        (bytes, sums): (&[u8], &[KeyedSum]),
        (file, offset): (BorrowedFd, u64),
    ) -> io::Result<()> {
        if trial::on("whole") {
            self.send_header([GIVEN_WHOLE, value, bytes.len() as u64])?;
            return self.send_piece(bytes, sums, (file, offset));
        }
        self.send_header([GIVEN, value, bytes.len() as u64])?;
        let offsets = (offset..).step_by(PIECE_BYTES);
        (bytes.chunks(PIECE_BYTES).zip(sums).zip(offsets))
            .try_for_each(|((piece, sum), offset)| self.send_piece(piece, &[*sum], (file, offset)))
    }

    pub fn receive_header(&self) -> io::Result<Header> {
        let mut words = [[0; 8]; 3];
        (&self.0).read_exact(words.as_flattened_mut())?;
        Ok(words.map(u64::from_le_bytes))
    }

    fn wake_for(&self, bytes: usize) {
        let (bytes, fd) = (bytes as libc::c_int, self.0.as_raw_fd());
        // SAFETY: the option is one `int`.
        unsafe {
            libc::setsockopt(fd, libc::SOL_SOCKET, libc::SO_RCVLOWAT, (&raw const bytes).cast(), 4)
        };
    }

    /// Checks each piece, and gives their sums.
    pub fn receive_value(&self, kind: u64, room: &mut [u8]) -> io::Result<Vec<KeyedSum>> {
        let mut sums = vec![KeyedSum::default(); room.len().div_ceil(PIECE_BYTES)];
        let run = if kind == GIVEN_WHOLE { sums.len() } else { 1 };
        for (bytes, sums) in room.chunks_mut(run * PIECE_BYTES).zip(sums.chunks_mut(run)) {
            (&self.0).read_exact(sums.as_flattened_mut().as_flattened_mut())?;
            if trial::on("lowat") {
                self.wake_for(bytes.len().min(1 << 20));
                let peek = rustix::event::PollFd::new(&self.0, rustix::event::PollFlags::IN);
                rustix::event::poll(&mut [peek], PATIENCE.try_into().ok().as_ref())?;
                self.wake_for(1);
            }
            for (piece, sum) in bytes.chunks_mut(PIECE_BYTES).zip(sums) {
                let (count, _) = rustix::net::recv(&self.0, &mut *piece, RecvFlags::WAITALL)?;
                if count < piece.len() || !sums::matches(Sum::Keyed(*sum), piece) {
                    return Err(io::ErrorKind::InvalidData.into());
                }
            }
        }
        Ok(sums)
    }

    pub fn skip_value(&self, len: u64) -> io::Result<()> {
        let all = len + len.div_ceil(PIECE_BYTES as u64) * size_of::<KeyedSum>() as u64;
        io::copy(&mut (&self.0).take(all), &mut io::sink()).map(drop)
    }
}

/// The socket by which a node lends a line to one worker, for one value.
pub struct Hatch(UnixDatagram);

fn hatch_of(pid: u32) -> io::Result<SocketAddr> {
    SocketAddr::from_abstract_name(format!("moorings-hatch-{pid}"))
}

impl Hatch {
    pub fn of_this_worker() -> io::Result<Self> {
        let socket = UnixDatagram::bind_addr(&hatch_of(std::process::id())?)?;
        socket.set_nonblocking(true).map(|()| Self(socket))
    }

    pub fn to(pid: u32) -> io::Result<Self> {
        let socket = UnixDatagram::unbound()?;
        socket.connect_addr(&hatch_of(pid)?)?;
        socket.set_nonblocking(true).map(|()| Self(socket))
    }

    pub fn lend(&self, value: u64, line: &Line) -> io::Result<()> {
        socket::send(&self.0, &value.to_le_bytes(), &[line.0.as_fd()]).map(drop)
    }

    pub fn take(&self, value: u64) -> io::Result<Line> {
        loop {
            let (mut bytes, mut descriptors) = ([0; 8], Vec::<OwnedFd>::new());
            socket::receive(&self.0, &mut bytes, &mut descriptors)?;
            if let Some(line) = descriptors.pop().filter(|_| bytes == value.to_le_bytes()) {
                return Ok(Line(line.into()));
            }
        }
    }
}
