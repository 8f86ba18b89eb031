//! Interrupt moderation: a crowded node naps between turns, and only a call ends a nap early.
//!
//! Invariant: a message waits out at most one nap at each end, which is under 1 ms in all.

use std::time::Duration;

use moorings_protocol::Time;

const NAP: Duration = Duration::from_micros(430);

/// A node is crowded for one period after its workers have made this many handoffs in the last.
const CROWD: u64 = 50;
const PERIOD: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Moderation {
    is_crowded: bool,
    handoffs: u64,
    period_ends: Time,
}

impl Moderation {
    /// `handoffs` counts all that there have ever been.
    pub fn nap(&mut self, handoffs: u64, now: Time) -> Option<Duration> {
        if self.period_ends <= now {
            self.is_crowded = handoffs - self.handoffs >= CROWD;
            (self.handoffs, self.period_ends) = (handoffs, now + PERIOD);
        }
        self.is_crowded.then_some(NAP)
    }
}
