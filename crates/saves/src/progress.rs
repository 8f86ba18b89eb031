//! Whether this process's save or load is getting anywhere. A disk that hangs gives no error.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use moorings_client::awake_time;

static STEPS: AtomicU64 = AtomicU64::new(0);
static WAITS: AtomicU64 = AtomicU64::new(0);
static SYNCS: AtomicU64 = AtomicU64::new(0);
static LAST_SYNC_BEGAN_S: AtomicU64 = AtomicU64::new(0);

/// A sync shows no progress until it ends, and on a busy disk that can take minutes.
const LONGEST_SYNC_S: u64 = 30 * 60;

pub(super) fn syncing<T>(sync: impl FnOnce() -> T) -> T {
    LAST_SYNC_BEGAN_S.store(awake_time().as_secs(), Relaxed);
    counted_in(&SYNCS, sync)
}

pub(super) fn is_syncing() -> bool {
    SYNCS.load(Relaxed) > 0
        && awake_time().as_secs() < LAST_SYNC_BEGAN_S.load(Relaxed) + LONGEST_SYNC_S
}

/// For how long this process has begun no other sync, if it is in one.
pub fn time_in_sync() -> Option<Duration> {
    let began = Duration::from_secs(LAST_SYNC_BEGAN_S.load(Relaxed));
    (SYNCS.load(Relaxed) > 0).then(|| awake_time().saturating_sub(began))
}

pub(super) fn note_step() {
    STEPS.fetch_add(1, Relaxed);
}

/// A wait for the node counts as progress, since the node ends one that has none.
pub(super) fn awaiting_node<T>(wait: impl FnOnce() -> T) -> T {
    counted_in(&WAITS, wait)
}

fn counted_in<T>(count: &AtomicU64, wait: impl FnOnce() -> T) -> T {
    count.fetch_add(1, Relaxed);
    let outcome = wait();
    note_step();
    count.fetch_sub(1, Relaxed);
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
