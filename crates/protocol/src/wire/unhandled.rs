//! The mail that a link's peer is not known to have handled. It is *unsafe* until a deputy has it.
//!
//! Its ages go by the host's looks at its peers, so they leave out the host's own pauses, and may be one look too great.

use std::{collections::VecDeque, time::Duration};

use super::link::Place;
use crate::{Handle, Holder, Parcel};

const HANDOFF_BYTES: u64 = size_of::<(u64, Handle, Holder)>() as u64;

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Unhandled {
    kept: VecDeque<Kept>,
    /// Of all the mail ever, of that which the peer has handled, and of that which is safe.
    sent: Total,
    handled: Total,
    safe: Total,
    clock: Duration,
    /// When the peer last handled any, or had none to.
    moved_at: Duration,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Total {
    count: u64,
    frame_bytes: u64,
    handles: u64,
}

impl Total {
    /// About what the mail since then takes in a deputy's memory.
    fn room_since(self, earlier: Total) -> u64 {
        let overhead = (self.count - earlier.count) * size_of::<Kept>() as u64;
        let handles = (self.handles - earlier.handles) * size_of::<Handle>() as u64;
        self.frame_bytes - earlier.frame_bytes + overhead + handles
    }
}

#[derive(Clone, Debug, Hash)]
struct Kept {
    /// Up to and with this one.
    total: Total,
    place: Place,
    since: Duration,
    parcel: Parcel,
}

impl Unhandled {
    pub fn push(&mut self, place: Place, frame_bytes: usize, parcel: Parcel) {
        if self.kept.is_empty() {
            self.moved_at = self.clock;
        }
        self.sent.count += 1;
        self.sent.handles += parcel.handles.len() as u64;
        self.sent.frame_bytes += frame_bytes as u64;
        self.kept.push_back(Kept { total: self.sent, place, since: self.clock, parcel });
    }

    /// The peer has acknowledged so many frames, and has that view.
    pub fn forget_up_to(&mut self, (frames, view): Place) {
        while let Some(kept) = self.kept.front()
            && kept.place.0 <= frames
            && kept.place.1 <= view
        {
            (self.handled, self.moved_at) = (kept.total, self.clock);
            self.kept.pop_front();
        }
        self.safe = self.safe.max(self.handled);
        if self.kept.capacity() > (8 * self.kept.len()).max(64) {
            self.kept.shrink_to((2 * self.kept.len()).max(32));
        }
    }

    /// Deputies have the mail up to this number, and no more.
    pub fn set_deposited(&mut self, number: u64) {
        self.safe = self.total_at(number);
    }

    pub fn grow_older(&mut self, step: Duration) {
        self.clock += step;
    }

    pub fn sent(&self) -> u64 {
        self.sent.count
    }

    pub fn handled(&self) -> u64 {
        self.handled.count
    }

    pub fn safe(&self) -> u64 {
        self.safe.count
    }

    pub fn unsafe_bytes(&self) -> u64 {
        self.sent.frame_bytes - self.safe.frame_bytes
    }

    pub fn room(&self) -> u64 {
        self.sent.room_since(self.handled)
    }

    /// About what it takes here: each parcel, its frame, and the record of each handoff.
    pub fn memory_bytes(&self) -> u64 {
        let handoffs = (self.sent.handles - self.handled.handles) * HANDOFF_BYTES;
        self.room() + self.sent.frame_bytes - self.handled.frame_bytes + handoffs
    }

    pub fn handled_bytes(&self) -> u64 {
        self.handled.frame_bytes
    }

    /// Of the mail after this number. Zero if there is none.
    pub fn age_after(&self, number: u64) -> Duration {
        let oldest = self.kept.get(self.index_after(number));
        oldest.map_or(Duration::ZERO, |kept| self.clock - kept.since)
    }

    /// For how long the peer has had mail, and has handled none.
    pub fn still_for(&self) -> Duration {
        if self.kept.is_empty() { Duration::ZERO } else { self.clock - self.moved_at }
    }

    /// The mail after this number, until it has taken so much room.
    pub fn parcels_after(&self, number: u64, room: u64) -> Vec<Parcel> {
        let (start, mut is_full) = (self.total_at(number), false);
        let some = self.kept.range(self.index_after(number)..).take_while(|kept| {
            !std::mem::replace(&mut is_full, kept.total.room_since(start) >= room)
        });
        some.map(|kept| kept.parcel.clone()).collect()
    }

    fn index_after(&self, number: u64) -> usize {
        number.saturating_sub(self.handled.count) as usize
    }

    fn total_at(&self, number: u64) -> Total {
        self.index_after(number).checked_sub(1).map_or(self.handled, |index| self.kept[index].total)
    }
}
