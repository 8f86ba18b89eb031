//! The pins that go with delivered handles, so that a fetch need not ask for one.
//!
//! Such a pin is the answer to a fetch that has yet to be made, and the node takes it back whenever
//! that answer might change. Invariants: none stays on a shelf
//! - after its copy has been discarded, or its worker's membership has ended;
//! - while room is being made, or the store surveyed;
//! - once any worker has been told that a value is lost.

use std::{collections::BTreeSet, sync::Arc};

use moorings_ipc::Pin;
use moorings_protocol::{NodeId, ValueId, WorkerId};
use moorings_shm::{Blob, Shelf};
use rustc_hash::FxHashMap;

use super::Workers;

/// What has been laid out. Its worker may have taken it since.
#[derive(Default)]
pub(super) struct Shelves {
    by_place: FxHashMap<(WorkerId, usize), (ValueId, u64)>,
    by_value: BTreeSet<(ValueId, WorkerId)>,
}

const FIRST_WORKER: WorkerId = WorkerId { node: NodeId(0), index: 0 };

impl Workers {
    /// Whether the worker has been fetching, and so is worth one more pin.
    #[inline]
    pub fn take_wish(&self, worker: WorkerId) -> bool {
        self.sessions.get(&worker).is_some_and(|session| session.shared.shelf().take_wish())
    }

    pub fn shelve(&mut self, worker: WorkerId, value: ValueId, blob: Arc<Blob>) {
        self.clear_place_of(worker, value);
        let (key, size) = (value.to_bits(), blob.len());
        if let Some(Pin { id, row, offset, len }) = self.lend(worker, blob, 0, size) {
            self.sessions[&worker].shared.shelf().lay(key, (id, [row, offset, len]));
            self.shelves.by_place.insert((worker, Shelf::place_of(key)), (value, id));
            self.shelves.by_value.insert((value, worker));
        }
    }

    pub fn unshelve(&mut self, value: ValueId) {
        while let Some(&(next, worker)) =
            self.shelves.by_value.range((value, FIRST_WORKER)..).next()
            && next == value
        {
            self.clear_place_of(worker, value);
        }
    }

    pub fn clear_shelves(&mut self) {
        while let Some(&(value, worker)) = self.shelves.by_value.first() {
            self.clear_place_of(worker, value);
        }
    }

    pub(super) fn clear_shelf(&mut self, worker: WorkerId) {
        Shelf::places().for_each(|place| self.clear_place(worker, place));
    }

    fn clear_place_of(&mut self, worker: WorkerId, value: ValueId) {
        self.clear_place(worker, Shelf::place_of(value.to_bits()));
    }

    fn clear_place(&mut self, worker: WorkerId, place: usize) {
        let Some((value, pin)) = self.shelves.by_place.remove(&(worker, place)) else { return };
        self.shelves.by_value.remove(&(value, worker));
        if let Some(session) = self.sessions.get_mut(&worker)
            && session.shared.shelf().take_back(value.to_bits(), pin)
        {
            session.unpin(pin);
        }
    }
}
