//! Keeps a turn of the loop short, so that a busy node still renews its lease and answers its peers.
//!
//! Invariant: work that comes as fast as others can send it gets a [`Share`] of each turn, and what is
//! left waits for the next. A pass over a whole table is followed by a [`Rest`].

use std::time::{Duration, Instant};

use moorings_protocol::Time;
use moorings_shm::awake_time;

const SHARE: Duration = Duration::from_millis(10);

/// A pass takes at most a fifth of the loop's time...
const REST_PER_PASS: u32 = 4;
/// ...unless it seemed long, which may only mean that the process had to wait for a core.
const LONGEST_REST: Duration = Duration::from_millis(500);

pub struct Share(Instant);

impl Share {
    pub fn begin() -> Self {
        Self(Instant::now())
    }

    pub fn is_spent(&self) -> bool {
        self.0.elapsed() >= SHARE
    }

    /// Calls `work` until it says that there was none, or a share is spent. Returns whether there may
    /// be more.
    pub fn spend(mut work: impl FnMut() -> bool) -> bool {
        let share = Self::begin();
        while work() {
            if share.is_spent() {
                return true;
            }
        }
        false
    }
}

#[derive(Clone, Copy, Default)]
pub struct Rest {
    pub until: Time,
}

impl Rest {
    pub fn after(pass: impl FnOnce()) -> Self {
        let began = Instant::now();
        pass();
        Self { until: awake_time() + (began.elapsed() * REST_PER_PASS).min(LONGEST_REST) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_that_never_ends_is_left_for_the_next_turn() {
        assert!(Share::spend(|| true));
        assert!(!Share::spend(|| false));
    }
}
