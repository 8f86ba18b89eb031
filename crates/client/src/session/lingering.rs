//! Holds that outlast their handles for a moment. The heartbeat thread lets go of them.

use std::{collections::VecDeque, time::Duration};

use moorings_shm::awake_time;

use super::{Session, lock};

/// Freed pages stay warm for 9 s, and memory must be back within 15.
const LINGER_FOR: Duration = Duration::from_secs(3);

/// Each with the time at which it is dropped, the earliest first.
pub(super) type Lingering = VecDeque<(Duration, Box<dyn Send>)>;

impl Session {
    pub fn linger(&self, hold: Box<dyn Send>) {
        let mut lingering = lock(&self.lingering);
        // Once the worker has ended, nothing would drop it.
        if self.ended().is_none() {
            lingering.push_back((awake_time() + LINGER_FOR, hold));
        }
    }

    /// Drops those that are due, and says how long it is until the next.
    pub(super) fn end_lingering(&self) -> Duration {
        let (now, has_ended) = (awake_time(), self.ended().is_some());
        let mut lingering = lock(&self.lingering);
        let count = lingering.partition_point(|(until, _)| has_ended || *until <= now);
        let _due = Vec::from_iter(lingering.drain(..count));
        let next = lingering.front().map_or(LINGER_FOR, |(until, _)| *until - now);
        drop(lingering);
        next
    }
}
