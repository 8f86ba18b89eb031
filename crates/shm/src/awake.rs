//! A clock that stands still while this process is suspended, for every wait that has a limit.
//!
//! Nothing tells a process that it was stopped, so the clock goes by the gaps between its readings.
//! Whoever times something must therefore read it at least every [`READ_AWAKE_TIME_EVERY`].
//!
//! Invariant: it never goes back, never runs ahead of [`boottime`], and never steps by more than
//! `LONGEST_GAP`, for any thread. It takes no lock, so a forked child can use it.

use std::{
    sync::atomic::{AtomicU64, Ordering::SeqCst},
    time::Duration,
};

use crate::boottime;

pub const READ_AWAKE_TIME_EVERY: Duration = Duration::from_secs(1);
const LONGEST_GAP: Duration = Duration::from_secs(2);

pub fn awake_time() -> Duration {
    static CLOCK: Clock = Clock::new();
    CLOCK.read_at(boottime())
}

struct Clock {
    latest_ns: AtomicU64,
    suspended_ns: AtomicU64,
}

impl Clock {
    const fn new() -> Self {
        Self { latest_ns: AtomicU64::new(0), suspended_ns: AtomicU64::new(0) }
    }

    fn read_at(&self, boottime: Duration) -> Duration {
        let boottime_ns = boottime.as_nanos() as u64;
        let now_ns = boottime_ns.saturating_sub(self.suspended_ns.load(SeqCst));
        let latest_ns = self.latest_ns.load(SeqCst);
        if latest_ns > 0 && now_ns > latest_ns + LONGEST_GAP.as_nanos() as u64 {
            self.suspended_ns.fetch_max(boottime_ns - latest_ns, SeqCst);
            return Duration::from_nanos(latest_ns);
        }
        Duration::from_nanos(self.latest_ns.fetch_max(now_ns, SeqCst).max(now_ns))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_gap_counts_for_nothing_and_a_late_reader_does_not_undo_that() {
        let clock = Clock::new();
        let read = |seconds| clock.read_at(Duration::from_secs(seconds)).as_secs();
        assert_eq!([100, 101, 161, 161, 102, 162].map(read), [100, 101, 101, 101, 101, 102]);
    }
}
