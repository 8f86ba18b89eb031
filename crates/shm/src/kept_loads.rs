//! The loads that a worker's program has kept, while the requests that say so wait for room in the ring.
//!
//! Those requests would die with the process, and this does not. The node reads it only as the worker goes.

use std::{
    ops::RangeInclusive,
    sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst},
};

use crate::sync::{AtomicU64, fence};

/// Only the pages that are used take memory. One pickle needs one run, unless other threads make calls.
const RUNS: usize = if cfg!(test) { 2 } else { 1 << 20 };

/// Runs of consecutive call ids.
#[cfg_attr(test, derive(Default))]
#[repr(C)]
pub(crate) struct KeptLoads {
    len: AtomicU64,
    first_and_last: [[AtomicU64; 2]; RUNS],
}

impl KeptLoads {
    /// Either the node sees this, or the worker's next look sees that it is expelled.
    pub fn add(&self, load: u64) {
        let len = self.len.load(Relaxed) as usize;
        match self.first_and_last.get(len.wrapping_sub(1)) {
            Some([_, last]) if last.load(Relaxed).wrapping_add(1) == load => {
                last.store(load, Relaxed)
            }
            _ => {
                let Some(run) = self.first_and_last.get(len) else { return };
                run.iter().for_each(|end| end.store(load, Relaxed));
                self.len.store(len as u64 + 1, Release);
            }
        }
        fence(SeqCst);
    }

    pub fn clear(&self) {
        self.len.store(0, Release);
    }

    /// None is empty, whatever the worker has written.
    pub fn runs(&self) -> impl Iterator<Item = RangeInclusive<u64>> {
        fence(SeqCst);
        let runs = self.first_and_last.iter().take(self.len.load(Acquire) as usize);
        runs.map(|[first, last]| first.load(Relaxed)..=last.load(Relaxed))
            .filter(|run| !run.is_empty())
    }
}
