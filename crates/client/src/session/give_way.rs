//! A bound rank lets its node have the core before it goes back to computing.
//!
//! Where every core has a rank, the node's threads run on the cores of those that wait. One that is left in the
//! queue of a rank that then computes stays there until the scheduler's next tick, which can be 4 ms away, and
//! other ranks are waiting for its bytes. Any call may be the rank's last, so each one that sends, fetches or
//! lets go of a value ends here. See journal/decisions/stepping-ranks.md.
//!
//! Invariant: it waits only while another thread runs on its core, and for about a tenth of its time at most.

use std::{cell::Cell, thread, time::Duration};

use moorings_ipc::MAX_INLINE_BODY;
use moorings_shm::boottime;

use crate::copy::is_bound_to_a_core;

/// The other thread may be the program's own, which would take a whole turn after every call.
const TIME_PER_TIME_GIVEN: u32 = 10;
const SAVED_UP: Duration = Duration::from_millis(200);

thread_local! {
    /// When this thread will have made up for the time that it has given.
    static RESTED_AT: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// For the end of a call about a value of so many bytes. Short values travel with the mail, and are too many.
#[inline]
pub(crate) fn give_way(bytes: u64) {
    if bytes > MAX_INLINE_BODY as u64 && is_bound_to_a_core() {
        RESTED_AT.set(yield_if_rested(RESTED_AT.get(), boottime, thread::yield_now));
    }
}

/// Gives the new `rested_at`.
fn yield_if_rested(
    rested_at: Duration,
    now: impl Fn() -> Duration,
    give_up_core: impl FnOnce(),
) -> Duration {
    let began = now();
    if rested_at > began + SAVED_UP {
        return rested_at;
    }
    give_up_core();
    // A pause of the whole process is no gift, and must not be made up for.
    rested_at.max(began) + ((now() - began) * TIME_PER_TIME_GIVEN).min(SAVED_UP)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of 10,000 calls give way, if a rank works so long before each, and others then take so long.
    fn ways_given(work_us: u64, turn_us: u64) -> u32 {
        let (clock, given) = (Cell::new(Duration::ZERO), Cell::new(0));
        let pass = |us| clock.set(clock.get() + Duration::from_micros(us));
        let others_run = || {
            given.set(given.get() + 1);
            pass(turn_us);
        };
        (0..10_000).fold(Duration::ZERO, |rested_at, _| {
            pass(work_us);
            yield_if_rested(rested_at, || clock.get(), others_run)
        });
        given.get()
    }

    #[test]
    fn a_rank_always_gives_way_to_a_node_that_needs_little() {
        assert_eq!(ways_given(10_000, 1000), 10_000);
    }

    #[test]
    fn a_thread_that_always_wants_the_core_is_given_a_tenth_of_the_time() {
        // The calls work for 9 s, beside which 250 turns of 4 ms are a tenth. A few more were saved up.
        assert!((250..260).contains(&ways_given(900, 4000)));
    }
}
