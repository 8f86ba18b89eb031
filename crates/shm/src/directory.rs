//! Where other hosts' workers take datagrams. A node writes it, and all its workers read it.
//!
//! It is read without a lock. A host's row is emptied only while the directory is shut, and then it
//! opens under another number. So what is read between two looks that find the same number is whole.

use std::{
    io,
    net::{IpAddr, Ipv6Addr, SocketAddr},
    os::fd::{BorrowedFd, OwnedFd},
    sync::atomic::{
        AtomicU32, AtomicU64,
        Ordering::{Acquire, Relaxed, Release, SeqCst},
        fence,
    },
};

use rustix::mm::ProtFlags;

use crate::mapping::{Shareable, Shared};

/// Of two hosts whose numbers share a row, the second is left out. Of two such workers, the first is.
const HOSTS: usize = if cfg!(test) { 2 } else { 1024 };
const WORKERS: usize = if cfg!(test) { 2 } else { 256 };

#[cfg_attr(test, derive(Default))]
#[repr(C, align(64))]
struct Row {
    /// Zero, or one more than the host's number.
    host: AtomicU64,
    is_heard: AtomicU32,
    ip: [AtomicU64; 2],
    key: [AtomicU64; 4],
    /// A worker's number, above its port.
    doors: [AtomicU64; WORKERS],
}

#[cfg_attr(test, derive(Default))]
#[repr(C)]
struct Layout {
    /// Zero while it is shut.
    number: AtomicU64,
    rows: [Row; HOSTS],
}

// SAFETY: only atomic integers.
unsafe impl Shareable for Layout {}

/// A worker's may only be read.
pub struct Directory(Shared<Layout>);

impl Directory {
    pub fn open(file: BorrowedFd) -> io::Result<Self> {
        Shared::open(file, ProtFlags::READ).map(Self)
    }

    /// Absent while it is shut. If this follows a write to a ring and finds it open, the node reads that
    /// write before it opens the directory under another number.
    pub fn number(&self) -> Option<u64> {
        Some(self.0.number.load(SeqCst)).filter(|number| *number != 0)
    }

    fn row(&self, host: u32) -> Option<&Row> {
        let row = &self.0.rows[host as usize % HOSTS];
        (row.host.load(Acquire) == u64::from(host) + 1).then_some(row)
    }

    pub fn key(&self, host: u32) -> Option<[u8; 32]> {
        let words = self.row(host)?.key.each_ref().map(|word| word.load(Relaxed).to_ne_bytes());
        words.as_flattened().try_into().ok()
    }

    pub fn ip(&self, host: u32) -> Option<IpAddr> {
        let [high, low] = self.row(host)?.ip.each_ref().map(|word| u128::from(word.load(Relaxed)));
        Some(Ipv6Addr::from_bits(high << 64 | low).to_canonical())
    }

    /// Also says whether datagrams are known to reach that host.
    pub fn door(&self, host: u32, worker: u32) -> Option<(SocketAddr, bool)> {
        let row = self.row(host)?;
        let door = row.doors[worker as usize % WORKERS].load(Relaxed);
        let address = SocketAddr::new(self.ip(host)?, door as u16);
        (door >> 16 == u64::from(worker) && address.port() != 0)
            .then(|| (address, row.is_heard.load(Relaxed) != 0))
    }
}

/// The node's end. It starts out shut.
pub struct DirectoryWriter(Directory);

impl DirectoryWriter {
    /// Also gives the descriptor to pass to the workers.
    pub fn create() -> io::Result<(Self, OwnedFd)> {
        Shared::create("moorings-doors").map(|(shared, file)| (Self(Directory(shared)), file))
    }

    pub fn shut(&self) {
        self.0.0.number.store(0, SeqCst);
        // Pairs with the fence in `Bellpull::ring`: either the worker sees this, or we see its request.
        fence(SeqCst);
    }

    pub fn open(&self, number: u64) {
        self.0.0.number.store(number, SeqCst);
    }

    pub fn add_host(&self, host: u32, ip: IpAddr, key: [u8; 32]) {
        let row = &self.0.0.rows[host as usize % HOSTS];
        if row.host.load(Relaxed) != 0 {
            return;
        }
        let ip = match ip {
            IpAddr::V4(ip) => ip.to_ipv6_mapped().to_bits(),
            IpAddr::V6(ip) => ip.to_bits(),
        };
        row.ip[0].store((ip >> 64) as u64, Relaxed);
        row.ip[1].store(ip as u64, Relaxed);
        for (word, bytes) in row.key.iter().zip(key.as_chunks().0) {
            word.store(u64::from_ne_bytes(*bytes), Relaxed);
        }
        row.doors.iter().for_each(|door| door.store(0, Relaxed));
        row.is_heard.store(0, Relaxed);
        row.host.store(u64::from(host) + 1, Release);
    }

    pub fn remove_host(&self, host: u32) {
        self.0.row(host).inspect(|row| row.host.store(0, Release));
    }

    pub fn set_heard(&self, host: u32, is_heard: bool) {
        self.0.row(host).inspect(|row| row.is_heard.store(is_heard.into(), Relaxed));
    }

    pub fn set_door(&self, host: u32, worker: u32, port: Option<u16>) {
        if let Some(row) = self.0.row(host)
            && (port.is_some() || self.0.door(host, worker).is_some())
        {
            let door = u64::from(worker) << 16 | u64::from(port.unwrap_or(0));
            row.doors[worker as usize % WORKERS].store(door, Relaxed);
        }
    }
}
