//! Switches and counters for a trial, in a file that all nodes map. Not for use.
#![allow(unsafe_code, clippy::undocumented_unsafe_blocks)]

use std::{
    cell::{Cell, RefCell},
    os::fd::AsRawFd,
    sync::{
        LazyLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

pub const DATAGRAMS: u64 = 1;
pub const RING: u64 = 2;
/// Everything waits for the turn's end, and a turn writes every link and makes every wake-up.
pub const WHOLE: u64 = 4;

#[derive(Clone, Copy)]
pub enum Count {
    Turns,
    Sends,
    Reads,
    Wakes,
    Sendmmsgs,
    Datagrams,
    Recvmmsgs,
    Enters,
    RingSends,
    RingWakes,
    Early,
    Failed,
    Long,
}

static WORDS: LazyLock<Option<(&[AtomicU64], usize)>> = LazyLock::new(|| {
    let path = std::env::var_os("MOORINGS_TRIAL")?;
    let file = std::fs::File::options().read(true).write(true).open(path).ok()?;
    let (access, fd) = (libc::PROT_READ | libc::PROT_WRITE, file.as_raw_fd());
    let at = unsafe { libc::mmap(std::ptr::null_mut(), 1 << 16, access, libc::MAP_SHARED, fd, 0) };
    let words: &[AtomicU64] = unsafe { std::slice::from_raw_parts(at.cast(), 1 << 13) };
    Some((words, 16 * (1 + words[8].fetch_add(1, Relaxed) as usize)))
});

thread_local! {
    static MODE: Cell<Option<u64>> = const { Cell::new(None) };
    pub static WAKES: RefCell<Vec<usize>> = const { RefCell::new(Vec::new()) };
}

pub fn begin_turn() {
    MODE.set(WORDS.map(|(words, _)| words[0].load(Relaxed)));
    count(Count::Turns, 1);
}

pub fn is_on(bits: u64) -> bool {
    MODE.get().is_some_and(|mode| mode & bits != 0)
}

/// Only the loop counts.
pub fn count(what: Count, more: usize) {
    if MODE.get().is_some()
        && let Some((words, own)) = *WORDS
    {
        let word = &words[own + what as usize];
        word.store(word.load(Relaxed) + more as u64, Relaxed);
    }
}

pub(crate) fn defers_wake(address: usize) -> bool {
    if is_on(RING) {
        WAKES.with_borrow_mut(|wakes| wakes.push(address));
    } else {
        count(Count::Wakes, 1);
    }
    is_on(RING)
}
