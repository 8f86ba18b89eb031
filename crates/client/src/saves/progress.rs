//! Whether this process's save or load is getting anywhere. A disk that hangs gives no error.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use crate::awake_time;

static STEPS: AtomicU64 = AtomicU64::new(0);
static WAITS: AtomicU64 = AtomicU64::new(0);

pub(super) fn note_step() {
    STEPS.fetch_add(1, Relaxed);
}

/// A wait for the node counts as progress, since the node ends one that has none.
pub(super) fn awaiting_node<T>(wait: impl FnOnce() -> T) -> T {
    WAITS.fetch_add(1, Relaxed);
    let outcome = wait();
    WAITS.fetch_sub(1, Relaxed);
    outcome
}

pub(super) fn steps() -> u64 {
    if WAITS.load(Relaxed) > 0 {
        note_step();
    }
    STEPS.load(Relaxed)
}

/// Tells for how long a count has stood still.
pub(super) struct Standstill {
    count: u64,
    since: Duration,
}

impl Standstill {
    pub fn new() -> Self {
        Self { count: 0, since: awake_time() }
    }

    pub fn length_at(&mut self, count: u64) -> Duration {
        if count != self.count {
            *self = Self { count, since: awake_time() };
        }
        awake_time().saturating_sub(self.since)
    }
}
