//! How workers wake a sleeping node, and leave a busy one alone.
//!
//! The node announces each sleep in one word that all its workers can read and none can write. So
//! going to sleep costs one store however many workers there are, and no worker can silence another.

use std::{
    io,
    os::fd::{AsFd, BorrowedFd, OwnedFd},
    sync::atomic::Ordering::{Relaxed, SeqCst},
};

use rustix::{
    event::{EventfdFlags, eventfd},
    mm::ProtFlags,
};

use crate::{
    descriptors::{Opened, brand, is_branded},
    mapping::{Shareable, Shared},
    sync::{AtomicU32, fence},
};

/// What a sleeping node wants to be woken for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wake {
    /// It will look again soon anyway, so drops and unpins can wait.
    Urgent = 1,
    Anything = 2,
}

#[cfg_attr(test, derive(Default))]
#[repr(C)]
struct Sleep {
    /// The low bits are a [`Wake`], or zero while the node is awake. The rest count its sleeps.
    state: AtomicU32,
    /// Not zero if the node has lately found cores that nobody wants.
    has_idle_cores: AtomicU32,
}

const WAKE_BITS: u32 = 0b11;

// SAFETY: only atomic integers.
unsafe impl Shareable for Sleep {}

/// The node's end. Its descriptor reads as ready when a worker has rung.
///
/// To sleep without missing anything: [`arm`](Self::arm), ask every session whether it
/// [`has_work`](crate::NodeSession::has_work), sleep only if none has, and [`disarm`](Self::disarm).
pub struct Doorbell {
    event: OwnedFd,
    sleep: Shared<Sleep>,
    sleep_file: OwnedFd,
}

impl Doorbell {
    pub fn new() -> io::Result<Self> {
        let event = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        let (sleep, sleep_file) = Shared::create("moorings-doorbell")?;
        Ok(Self { event, sleep, sleep_file })
    }

    /// What a worker needs to make a [`Bellpull`].
    pub fn descriptors(&self) -> [BorrowedFd<'_>; 2] {
        [self.event.as_fd(), self.sleep_file.as_fd()]
    }

    pub fn arm(&self, wake: Wake) {
        let next_sleep = (self.sleep.state.load(Relaxed) | WAKE_BITS).wrapping_add(1);
        self.sleep.state.store(next_sleep | wake as u32, Relaxed);
        // Pairs with the fence in `ring`: either the worker sees this, or we see its request.
        fence(SeqCst);
    }

    pub fn disarm(&self) {
        self.sleep.state.store(self.sleep.state.load(Relaxed) & !WAKE_BITS, Relaxed);
    }

    pub fn set_idle_cores(&self, are_idle: bool) {
        self.sleep.has_idle_cores.store(are_idle.into(), Relaxed);
    }

    /// Makes the descriptor unready again. An edge-triggered poller need not call this.
    pub fn clear(&self) {
        let _ = rustix::io::read(&self.event, &mut [0; 8]);
    }
}

impl AsFd for Doorbell {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.event.as_fd()
    }
}

/// A worker's end of the [`Doorbell`].
pub struct Bellpull {
    event: Opened,
    sleep: Shared<Sleep>,
    last_rung: AtomicU32,
}

impl Bellpull {
    pub fn open([event, sleep_file]: [OwnedFd; 2]) -> io::Result<Self> {
        let sleep = Shared::open(sleep_file.as_fd(), ProtFlags::READ)?;
        brand(event.as_fd())?;
        Ok(Self { event: Opened::new(event)?, sleep, last_rung: AtomicU32::new(0) })
    }

    pub(crate) fn has_idle_cores(&self) -> bool {
        self.sleep.has_idle_cores.load(Relaxed) != 0
    }

    /// Makes system calls only if the node sleeps, wants to hear, and has not been told yet.
    pub(crate) fn ring(&self, urgent: bool) {
        fence(SeqCst);
        let sleep = self.sleep.state.load(Relaxed);
        let least = if urgent { Wake::Urgent } else { Wake::Anything };
        if sleep & WAKE_BITS >= least as u32 && self.last_rung.swap(sleep, Relaxed) != sleep {
            // The program may have closed it. If another doorbell has the number, that wakes for nothing.
            let event = self.event.unchecked_fd();
            if is_branded(event) {
                let _ = rustix::io::write(event, &1u64.to_ne_bytes());
            }
        }
    }
}
