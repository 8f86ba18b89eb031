//! Letting short values pass a huge one that has filled the store, or waits for its room.
//!
//! A reader's copy of 2 GB may take a store far beyond its capacity for as long as it is moved and read. Every
//! short exchange of that host would wait as long, for a thousandth of that room. See
//! journal/decisions/full-stores.md.
//!
//! Invariant: since the store last had room for a short value to be kept, at most an eighth of the huge
//! value and a sixteenth of the capacity has passed. So a full store still refuses, and a huge put waits little longer.

use std::time::Duration;

use crate::Time;

const MOST_SHORT_BYTES: u64 = 4 << 20;
/// Anything shorter has come and gone before a wait for it is noticed.
const LEAST_HUGE_BYTES: u64 = 128 << 20;
const SHARE_OF_THE_STORE: u64 = 16;
const SHARE_OF_THE_HUGE_VALUE: u64 = 8;
/// After a huge value last asked for room.
const OPEN_FOR: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Passing {
    open_until: Time,
    /// The largest that has asked for room since this last opened.
    huge_bytes: u64,
    passed_bytes: u64,
}

impl Passing {
    pub fn note_request(&mut self, len: u64, capacity: u64, now: Time) {
        let least = if now < self.open_until { self.huge_bytes } else { LEAST_HUGE_BYTES };
        if (least..=capacity).contains(&len) {
            (self.open_until, self.huge_bytes) = (now + OPEN_FOR, len);
        }
    }

    /// A copy has been given room within the capacity, in its turn.
    pub fn note_room(&mut self) {
        self.passed_bytes = 0;
    }

    pub fn allows(&self, len: u64, capacity: u64, now: Time) -> bool {
        let most = (capacity / SHARE_OF_THE_STORE).min(self.huge_bytes / SHARE_OF_THE_HUGE_VALUE);
        now < self.open_until && len <= MOST_SHORT_BYTES && self.passed_bytes + len <= most
    }

    /// With the bytes that the store counts for it.
    pub fn note_passed(&mut self, bytes: u64) {
        self.passed_bytes += bytes;
    }
}
