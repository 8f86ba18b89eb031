//! Keeps room ready for the next put, which then saves a round trip to its node.

use std::{io, os::fd::OwnedFd, time::Duration};

use moorings_ipc::SHELF_SIZES;
use moorings_protocol::{Time, WorkerId};
use moorings_shm::{BlobMut, Store};

/// After the last put that could have used it.
const STOCKED_FOR: Duration = Duration::from_secs(5);

/// Who takes a room back. No worker's index gets that far.
const THE_NODE: u32 = u32::MAX;

pub struct Shelf {
    shared: moorings_shm::Shelf,
    room: Option<BlobMut>,
    number: u32,
    wanted_until: Time,
}

impl Shelf {
    pub fn create() -> io::Result<(Self, OwnedFd)> {
        let (shared, file) = moorings_shm::Shelf::create()?;
        Ok((Self { shared, room: None, number: 0, wanted_until: Time::ZERO }, file))
    }

    pub fn bytes(&self) -> u64 {
        self.room.as_ref().map_or(0, BlobMut::len)
    }

    pub fn note_put(&mut self, len: u64, now: Time) {
        if SHELF_SIZES.contains(&len) {
            self.wanted_until = now + STOCKED_FOR;
        }
    }

    /// Absent unless the worker did take that room.
    pub fn hand_over(&mut self, worker: WorkerId, number: u32, len: u64) -> Option<BlobMut> {
        let is_taker = self.shared.taker_of(number).is_none_or(|taker| taker == worker.index);
        let is_sound = is_taker && number == self.number && SHELF_SIZES.contains(&len);
        self.room.take_if(|_| is_sound).map(|room| room.truncate(len))
    }

    /// `may_write` says whether the process of the worker with this index could still do so.
    pub fn review(&mut self, store: &Store, now: Time, may_write: impl Fn(u32) -> bool) {
        if self.shared.taker_of(self.number).is_some_and(|taker| taker != 0 && !may_write(taker)) {
            self.room = None;
        }
        if now >= self.wanted_until {
            self.clear();
        } else if self.room.is_none() {
            self.room = store.allocate_spare();
            if let Some(room) = &self.room {
                self.number = self.number.checked_add(1).unwrap_or(1);
                self.shared.stock(self.number, room.offset());
            }
        }
    }

    /// Gives the room back to the store, unless a worker has taken it.
    pub fn clear(&mut self) {
        self.room.take_if(|_| self.shared.take(THE_NODE).is_some());
    }
}
