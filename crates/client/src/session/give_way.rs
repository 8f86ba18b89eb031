//! A bound rank lets its node have the core before it goes back to computing.
//!
//! Where every core has a rank, the node's threads run on the cores of those that wait. One that is left in the
//! queue of a rank that then computes stays there until the scheduler's next tick, which can be 4 ms away, and
//! other ranks are waiting for its bytes. Any call may be the rank's last, so each one that sends, fetches or
//! lets go of a value ends here. See journal/decisions/stepping-ranks.md.
//!
//! Invariant: it waits only while another thread runs on its core, and for about a tenth of the process's time at most.

use std::{
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    thread,
    time::Duration,
};

use moorings_ipc::MAX_INLINE_BODY;
use moorings_shm::boottime;

use crate::copy::is_bound_to_a_core;

const TIME_PER_TIME_GIVEN: u32 = 10;
const SAVED_UP: Duration = Duration::from_millis(200);

/// A node's threads seldom need so long. Whatever takes that twice running is computing, and would do so every time.
const WHOLE_TURN: Duration = Duration::from_millis(2);
const REST_BESIDE_COMPUTING: Duration = Duration::from_secs(5);

/// For the end of a call about a value of so many bytes. Short values travel with the mail, and are too many.
#[inline]
pub(crate) fn give_way(bytes: u64) {
    static ACCOUNT: Account = Account::new();
    if bytes > MAX_INLINE_BODY as u64 && is_bound_to_a_core() {
        ACCOUNT.yield_if_rested(boottime, thread::yield_now);
    }
}

/// It has no lock, which a fork could leave taken.
struct Account {
    /// When the process will have made up for the time that it has given.
    rested_at_us: AtomicU64,
    gave_whole_turn: AtomicBool,
}

impl Account {
    const fn new() -> Self {
        Self { rested_at_us: AtomicU64::new(0), gave_whole_turn: AtomicBool::new(false) }
    }

    fn yield_if_rested(&self, now: impl Fn() -> Duration, give_up_core: impl FnOnce()) {
        let (began, rested_at) = (now(), Duration::from_micros(self.rested_at_us.load(Relaxed)));
        if rested_at > began + SAVED_UP {
            return;
        }
        give_up_core();
        let given = now() - began;
        let is_whole = given >= WHOLE_TURN;
        let rest = match self.gave_whole_turn.swap(is_whole, Relaxed) && is_whole {
            true => REST_BESIDE_COMPUTING,
            // A pause of the whole process is no gift.
            false => (given * TIME_PER_TIME_GIVEN).min(SAVED_UP),
        };
        self.rested_at_us.fetch_max((rested_at.max(began) + rest).as_micros() as u64, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// How many of 10,000 calls give way, if a rank works so long before each, and others take these turns in a cycle.
    fn ways_given(work_us: u64, turns_us: &[u64]) -> usize {
        let (account, clock, given) = (Account::new(), Cell::new(Duration::ZERO), Cell::new(0));
        let pass = |us| clock.set(clock.get() + Duration::from_micros(us));
        let others_run = || pass(turns_us[given.replace(given.get() + 1) % turns_us.len()]);
        for _ in 0..10_000 {
            pass(work_us);
            account.yield_if_rested(|| clock.get(), others_run);
        }
        given.get()
    }

    #[test]
    fn a_rank_always_gives_way_to_a_node_that_seldom_needs_much() {
        assert_eq!(ways_given(20_000, &[300, 0, 4000]), 10_000);
    }

    #[test]
    fn a_node_that_always_wants_the_core_is_given_a_tenth_of_the_time() {
        // The calls work for 9 s, beside which 1,000 turns of 1 ms are a tenth. A few more were saved up.
        assert!((1000..1030).contains(&ways_given(900, &[1000])));
    }

    #[test]
    fn occasional_calls_seldom_give_a_turn_to_a_thread_that_computes() {
        // They last 1,000 s.
        assert!((190..210).contains(&ways_given(100_000, &[4000])));
    }
}
