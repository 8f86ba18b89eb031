//! This node's copy of the table, and the latest entries that made it.

use std::{
    collections::VecDeque,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
};

use moorings_protocol::{
    Flaw, Settings,
    table::{Entry, Table},
};

use crate::packet::Record;

const BYTES_KEPT: usize = 8 << 20;

pub struct Replica {
    pub table: Table,
    /// Of the last entry.
    pub term: u64,
    kept: VecDeque<Record>,
    kept_bytes: usize,
}

impl Replica {
    pub fn new(table: Table, term: u64) -> Self {
        Self { table, term, kept: VecDeque::new(), kept_bytes: 0 }
    }

    /// None if it could not be applied. The table is then of no more use.
    pub fn apply(&mut self, record: Record, settings: &Settings) -> Option<Arc<Entry>> {
        let entry = decode(&record.bytes)?;
        let index = self.table.index + 1;
        let apply = || {
            assert!(!(settings.has(Flaw::PanicOnNames) && matches!(entry, Entry::Batches(_))));
            self.table.apply(index, &entry)
        };
        catch_unwind(AssertUnwindSafe(apply)).ok()?;
        self.term = record.term;
        self.kept_bytes += weight(&record);
        self.kept.push_back(record);
        while self.kept_bytes > BYTES_KEPT && self.kept.len() > 1 {
            self.kept_bytes -= self.kept.pop_front().as_ref().map_or(0, weight);
        }
        Some(Arc::new(entry))
    }

    /// Whether every entry after this one is kept.
    pub fn keeps_all_after(&self, index: u64) -> bool {
        self.table.index.saturating_sub(index) <= self.kept.len() as u64
    }

    /// The entries after this one, until they have filled `room`. None if they are no longer kept.
    pub fn records_after(&self, index: u64, room: usize) -> Option<Vec<Record>> {
        let count = self.table.index.saturating_sub(index) as usize;
        let mut used = 0;
        let has_room = |record: &&Record| {
            let before = used;
            used += weight(record);
            before < room
        };
        let records = self.kept.range(self.kept.len().checked_sub(count)?..);
        Some(records.take_while(has_room).cloned().collect())
    }
}

pub fn decode(bytes: &[u8]) -> Option<Entry> {
    if bytes.is_empty() { Some(Entry::Nothing) } else { postcard::from_bytes(bytes).ok() }
}

fn weight(record: &Record) -> usize {
    size_of::<Record>() + record.bytes.len()
}
