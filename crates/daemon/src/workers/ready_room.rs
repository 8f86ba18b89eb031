//! Room that lies on a worker's shelf, so that its next put need not ask for any.
//!
//! To ask is a trip through the loop and a waking of the worker, which are dear only while the loop is busy. Any
//! worker may be the next to put, so each gets room for the longest value that has lately been put on this host. See
//! journal/decisions/trips-of-a-put.md.
//!
//! Invariants: no room stays on a shelf
//! - after its worker's membership has ended;
//! - past the turn in which room has ceased to be plentiful;
//! - for over [`KEPT_FOR`] after the host's last put, and then its memory goes straight back to the system.

use std::{ops::RangeInclusive, time::Duration};

use moorings_ipc::Pin;
use moorings_protocol::{Misuse, Time, WorkerId};

use super::{
    Workers,
    call_handler::CallHandler,
    session::{PinUse, Session},
};

/// A shorter put does not start early, and beside a longer one's copy a round trip is little.
const READY_BYTES: RangeInclusive<u64> = 256 << 10..=2 << 20;
const KEPT_FOR: Duration = Duration::from_secs(4);
/// All the shelves together have at most one part in so many of the store.
const SHARE_OF_STORE: u64 = 16;

#[derive(Default)]
pub struct ReadyRoom {
    /// How much each worker is to have, and until when.
    wanted: Option<(u64, Time)>,
    /// Some shelf may have room on it.
    is_laid: bool,
}

/// What becomes of room that is taken back.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Then {
    Reused,
    /// It has been idle for a while already, so it can't stay warm for as long as a freed value's would.
    Unused,
}

impl ReadyRoom {
    pub(super) fn note_put(&mut self, len: u64, now: Time) {
        if READY_BYTES.contains(&len) {
            let longest = self.wanted.map_or(0, |(len, _)| len).max(len.next_power_of_two());
            self.wanted = Some((longest, now + KEPT_FOR));
        }
    }

    pub fn next_timer(&self) -> Option<Time> {
        self.wanted.filter(|_| self.is_laid).map(|(_, until)| until)
    }
}

impl CallHandler<'_> {
    /// For each upkeep. It lays out room for one worker at most, so that the store can warm more meanwhile.
    pub fn tend_ready_room(&mut self, is_busy: bool) {
        let Some((len, until)) = self.workers.ready_room.wanted else { return };
        if until <= self.now {
            self.workers.ready_room.wanted = None;
            return self.workers.take_rooms_back(Then::Unused);
        }
        if self.workers.ready_room.is_laid && !self.copies.admission.has_plenty(0) {
            return self.workers.take_rooms_back(Then::Reused);
        }
        if is_busy
            && let Some(worker) = self.workers.lacking_room(len)
            && self.workers.ready_bytes() + len <= self.copies.usage().capacity / SHARE_OF_STORE
            && let (puts, mut parts) = self.puts()
            && let Some(room) = puts.room_ahead(worker, len, &mut parts)
            && let Some(session) = self.workers.member(worker)
        {
            let purpose = PinUse::Put { waited_for_room: Duration::ZERO };
            let pin @ Pin { id, row, offset, .. } =
                session.pin(room.lend().into(), 0, len, purpose);
            session.shared.shelf().lay_room(len, (id, [row, offset, len]));
            (session.ready_room, self.workers.ready_room.is_laid) = (Some(pin), true);
        }
    }
}

impl Workers {
    pub fn ready_bytes(&self) -> u64 {
        self.sessions.values().filter_map(|session| session.ready_room).map(|room| room.len).sum()
    }

    pub(super) fn use_ready_room(
        &mut self,
        worker: WorkerId,
        pin: u64,
        len: u64,
    ) -> Result<(), Misuse> {
        self.member(worker).and_then(|session| session.use_ready_room(pin, len)).ok_or(Misuse)
    }

    pub(super) fn take_rooms_back(&mut self, then: Then) {
        if std::mem::take(&mut self.ready_room.is_laid) {
            self.sessions.values_mut().for_each(|session| session.take_room_back(then));
        }
    }

    /// A member with an empty shelf, which may be so because what it had was too short.
    fn lacking_room(&mut self, len: u64) -> Option<WorkerId> {
        self.sessions.iter_mut().find_map(|(worker, session)| {
            if session.ready_room.is_some_and(|room| room.len < len) {
                session.take_room_back(Then::Reused);
            }
            (session.ready_room.is_none() && session.is_member()).then_some(*worker)
        })
    }
}

impl Session {
    /// If the worker came first, it is a put's pin like any other.
    pub(super) fn take_room_back(&mut self, then: Then) {
        if let Some(Pin { id, .. }) = self.ready_room
            && self.shared.shelf().take_room_back(id)
        {
            // Fenced pages don't stay warm.
            _ = self.pinned_blob(id).filter(|_| then == Then::Unused).and_then(|blob| blob.fence());
            self.unpin(id);
        }
    }
}
