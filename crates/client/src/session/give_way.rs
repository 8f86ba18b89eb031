//! A bound rank lets its node finish before it goes back to computing.
//!
//! Where every core has a rank, the node's threads run on the cores of those that wait. A rank that is woken
//! takes its core back, and if it then computes, a thread that it displaced waits for the next tick of the
//! scheduler, which can be 4 ms away. Other ranks are waiting for that thread's bytes. See
//! journal/decisions/stepping-ranks.md.
//!
//! Invariant: it waits only while another thread is running on its core, and for a tenth of its time at most.

use std::{cell::Cell, thread, time::Duration};

use moorings_ipc::MAX_INLINE_BODY;
use moorings_shm::boottime;

use crate::copy::is_bound_to_a_core;

/// A yield that is over by then found nobody waiting.
const UNCONTESTED: Duration = Duration::from_micros(15);
const LONGEST: Duration = Duration::from_millis(2);

/// The other thread may be the program's own, which would take a whole turn after every fetch.
const TIME_PER_TIME_GIVEN: u32 = 5;
const SAVED_UP: Duration = Duration::from_millis(200);

thread_local! {
    /// When this thread will have made up for the time that it has given.
    static RESTED_AT: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// For the end of a fetch of so many bytes. Shorter values travel with the mail, and are too many.
pub(crate) fn give_way(session: &super::Session, bytes: u64) { give_way_if(5, session, bytes) }
pub(crate) fn give_way_if(bit: u32, session: &super::Session, bytes: u64) {
    if bytes > MAX_INLINE_BODY as u64 && is_bound_to_a_core() && moorings_shm::trial::on(bit) {
        RESTED_AT.set(yield_while_wanted(RESTED_AT.get(), boottime, || {
            thread::yield_now();
            let is_moving = moorings_shm::trial::on(8) && session.shared.is_node_moving_values(Duration::from_millis(3));
            if is_moving && moorings_shm::trial::on(9) { thread::sleep(Duration::from_micros(100)); }
            is_moving
        }));
    }
}

/// Gives the new `rested_at`.
fn yield_while_wanted(
    rested_at: Duration,
    now: impl Fn() -> Duration,
    give_up_core: impl Fn() -> bool,
) -> Duration {
    let began = now();
    let (mut last, mut is_wanted) = (began, rested_at < began + SAVED_UP);
    while is_wanted && last - began < LONGEST * if moorings_shm::trial::on(6) { 2 } else { 1 } {
        let is_moving = give_up_core();
        let before = std::mem::replace(&mut last, now());
        is_wanted = is_moving || last - before > UNCONTESTED && !moorings_shm::trial::on(7);
    }
    rested_at.max(began) + (last - began) * TIME_PER_TIME_GIVEN
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How long a rank waits in so many fetches, 1 ms apart, if others run for these times at its yields.
    fn time_given(fetches: u32, turns_us: impl Iterator<Item = u64>) -> Duration {
        let (start, work) = (Duration::from_secs(1), Duration::from_millis(1));
        let (clock, turns_us) = (Cell::new(start), std::cell::RefCell::new(turns_us));
        let pass = |time| clock.set(clock.get() + time);
        let others_run = || pass(Duration::from_micros(turns_us.borrow_mut().next().unwrap_or(0)));
        (0..fetches).fold(Duration::ZERO, |rested_at, _| {
            pass(work);
            yield_while_wanted(rested_at, || clock.get(), others_run)
        });
        clock.get() - start - work * fetches
    }

    #[test]
    fn a_rank_gives_way_until_nobody_wants_its_core_or_it_has_waited_long() {
        assert_eq!(time_given(1, [300, 200, 0, 400].into_iter()), Duration::from_micros(500));
        assert_eq!(time_given(1, std::iter::repeat(500)), LONGEST);
    }

    #[test]
    fn a_thread_that_always_wants_the_core_is_given_a_small_share() {
        let given = time_given(10_000, std::iter::repeat(4000));
        assert!((1000..1200).contains(&given.as_millis()), "{given:?}");
    }
}
