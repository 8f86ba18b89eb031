//! How a thread that is to send a value learns that its worker has written it, without the node's loop.
//!
//! It only hastens what the worker's ring will say too. So a word that is lost to a later copy's costs only time.

use std::sync::atomic::Ordering::SeqCst;

use crate::sync::AtomicU64;

/// Each word is a pin's id, which is never zero or used twice.
#[cfg_attr(test, derive(Default))]
#[repr(C, align(64))]
pub(crate) struct CopyEnd {
    awaited: AtomicU64,
    /// The latest that has ended of those that must be encrypted, and of those that need not.
    ended: [AtomicU64; 2],
}

impl CopyEnd {
    /// Says whether to ring.
    pub fn announce(&self, pin: u64, is_allowed_in_clear: bool) -> bool {
        self.ended[usize::from(is_allowed_in_clear)].store(pin, SeqCst);
        self.awaited.load(SeqCst) == pin
    }

    /// If it has ended, whether it is allowed in the clear. If not, its end will ring.
    pub fn look(&self, pin: u64) -> Option<bool> {
        self.awaited.store(pin, SeqCst);
        [false, true].into_iter().find(|it| self.ended[usize::from(*it)].load(SeqCst) == pin)
    }
}
