//! Room for one value, which the first worker to want it takes without waking the node.
//!
//! Any worker can write here, so what it reads must pass a check. Garbage empties the shelf.

use std::{
    io,
    os::fd::{BorrowedFd, OwnedFd},
    sync::atomic::{AtomicU64, Ordering::SeqCst},
};

use crate::{
    mapping::{HUGE_PAGE_BYTES, READ_WRITE, Shareable, Shared},
    sums,
};

pub const SHELF_BYTES: u64 = HUGE_PAGE_BYTES as u64;

#[repr(C)]
struct Layout {
    /// The room's number in the high half, and in the low half zero or the worker that took it.
    state: AtomicU64,
    offset: AtomicU64,
    check: AtomicU64,
}

// SAFETY: only atomic integers.
unsafe impl Shareable for Layout {}

pub struct Shelf(Shared<Layout>);

fn state(number: u32, taker: u32) -> u64 {
    u64::from(number) << 32 | u64::from(taker)
}

fn check(number: u32, offset: u64) -> u64 {
    let mut digest = sums::digest();
    digest.update([number.into(), offset].map(u64::to_le_bytes).as_flattened());
    digest.finalize()
}

impl Shelf {
    pub fn create() -> io::Result<(Self, OwnedFd)> {
        Shared::create("moorings-shelf").map(|(shared, file)| (Self(shared), file))
    }

    pub fn open(file: BorrowedFd) -> io::Result<Self> {
        Shared::open(file, READ_WRITE).map(Self)
    }

    /// For the node, once the last room has been taken. Each room needs a new number.
    pub fn stock(&self, number: u32, offset: u64) {
        self.0.offset.store(offset, SeqCst);
        self.0.check.store(check(number, offset), SeqCst);
        self.0.state.store(state(number, 0), SeqCst);
    }

    /// Gives the room's number and offset. `taker` must not be zero.
    pub fn take(&self, taker: u32) -> Option<(u32, u64)> {
        let number = (self.0.state.load(SeqCst) >> 32) as u32;
        let offset = self.0.offset.load(SeqCst);
        let (stocked, taken) = (state(number, 0), state(number, taker));
        let is_sound = number != 0 && self.0.check.load(SeqCst) == check(number, offset);
        (is_sound && self.0.state.compare_exchange(stocked, taken, SeqCst, SeqCst).is_ok())
            .then_some((number, offset))
    }

    /// Who has taken this room, or zero. Absent if the shelf has been overwritten.
    pub fn taker_of(&self, number: u32) -> Option<u32> {
        let state = self.0.state.load(SeqCst);
        (state >> 32 == u64::from(number)).then_some(state as u32)
    }
}
