//! Staying awake for an answer that is about a millisecond away.
//!
//! The caller can do nothing else meanwhile, and would lose its core's cache by sleeping.

use std::{
    ops::RangeInclusive,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    thread,
    time::Duration,
};

use moorings_shm::boottime;

/// Smaller values are too many to spin for, and larger ones take too long.
pub(super) const SPUN_BYTES: RangeInclusive<u64> = 256 << 10..=4 << 20;

const LONGEST_SPIN: Duration = Duration::from_millis(2);

/// On a slow network or a crowded core a spin is wasted. So it then has at most 1% of the time.
const PAUSE_PER_TIME_WASTED: u32 = 100;

pub(super) fn spin_until(is_done: impl Fn() -> bool) {
    static PAUSED_UNTIL_MS: AtomicU64 = AtomicU64::new(0);
    let began = boottime();
    while began.as_millis() as u64 >= PAUSED_UNTIL_MS.load(Relaxed) && !is_done() {
        // The node may need this very core.
        thread::yield_now();
        let spent = boottime() - began;
        if spent > LONGEST_SPIN {
            let until = began + spent.min(10 * LONGEST_SPIN) * PAUSE_PER_TIME_WASTED;
            PAUSED_UNTIL_MS.store(until.as_millis() as u64, Relaxed);
        }
    }
}
