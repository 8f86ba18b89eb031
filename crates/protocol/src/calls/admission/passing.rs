//! Letting short values pass a huge one that has filled the store, or waits for its room.
//!
//! A reader's copy of 2 GB may take a store far beyond its capacity for as long as it is moved and read. Every
//! short exchange of that host would wait as long, for a thousandth of that room. See journal/full-stores.md.
//!
//! Invariant: since the store last had room for a short value to be kept, at most a sixteenth of the
//! capacity has passed. So a full store still refuses, and a reservation still gets its room.

use std::time::Duration;

use crate::Time;

const MOST_SHORT_BYTES: u64 = 4 << 20;
/// Anything shorter has come and gone before a wait for it is noticed.
const LEAST_HUGE_BYTES: u64 = 128 << 20;
const SHARE_THAT_MAY_PASS: u64 = 16;
/// After a huge value last asked for room.
const OPEN_FOR: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Passing {
    open_until: Time,
    passed_bytes: u64,
}

impl Passing {
    pub fn note_request(&mut self, len: u64, capacity: u64, now: Time) {
        if (LEAST_HUGE_BYTES..=capacity).contains(&len) {
            self.open_until = now + OPEN_FOR;
        }
    }

    /// A copy has been given room within the capacity, in its turn.
    pub fn note_room(&mut self) {
        self.passed_bytes = 0;
    }

    pub fn allows(&self, len: u64, capacity: u64, now: Time) -> bool {
        now < self.open_until
            && len <= MOST_SHORT_BYTES
            && self.passed_bytes + len <= capacity / SHARE_THAT_MAY_PASS
    }

    /// With the bytes that the store counts for it.
    pub fn note_passed(&mut self, bytes: u64) {
        self.passed_bytes += bytes;
    }
}
