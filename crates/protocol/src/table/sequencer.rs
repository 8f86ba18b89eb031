//! The leader's part: it turns what hosts ask for into entries. Each term has a new one.

use std::collections::BTreeMap;

use super::{Batch, Entry, Request, Table};
use crate::{NodeId, Settings, Time};

#[derive(Clone, Debug, Hash)]
pub struct Sequencer {
    batches: BTreeMap<NodeId, Batch>,
}

impl Sequencer {
    /// For a leader that has applied every entry of earlier terms. `now` counts pauses, here and below.
    pub fn new(_now: Time, _settings: &Settings, _table: &Table) -> Self {
        Self { batches: BTreeMap::new() }
    }

    pub fn on_request(&mut self, _now: Time, table: &Table, request: Request) {
        match request {
            Request::Batch(batch) if table.awaits(&batch) => {
                self.batches.insert(batch.node, batch);
            }
            Request::Batch(_) => {}
        }
    }

    /// The entries to append. Ask only while `table` has every entry that has been appended so far.
    pub fn poll(&mut self, _now: Time, _table: &Table) -> Vec<Entry> {
        let batches: Vec<Batch> = std::mem::take(&mut self.batches).into_values().collect();
        (!batches.is_empty()).then_some(Entry::Batches(batches)).into_iter().collect()
    }

    /// When [`Self::poll`] next has something to append.
    pub fn next_timer(&self) -> Option<Time> {
        (!self.batches.is_empty()).then_some(Time::ZERO)
    }
}
