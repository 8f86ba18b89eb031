//! A voter's Raft log, in memory.
//!
//! It has no snapshots. A voter that is further behind than the leader's log goes back is fed like
//! any follower.

use std::collections::VecDeque;

use raft::{
    Error, GetEntriesContext, RaftState, StorageError,
    eraftpb::{Entry, Snapshot},
};

const APPLIED_KEPT: u64 = 256;

#[derive(Default)]
pub struct Storage {
    /// Raft reads it only when it starts.
    pub state: RaftState,
    /// The index and term of the entry before the first.
    base: (u64, u64),
    entries: VecDeque<Entry>,
}

impl Storage {
    /// Makes the log have this committed entry. What contradicts it can never be committed, and goes.
    pub fn align(&mut self, index: u64, term: u64) {
        if raft::Storage::term(self, index) != Ok(term) {
            self.base = (index, term);
            self.entries.clear();
        }
    }

    pub fn append(&mut self, entries: Vec<Entry>) {
        if let Some(first) = entries.first() {
            self.entries.truncate((first.index - self.base.0 - 1) as usize);
            self.entries.extend(entries);
        }
    }

    pub fn compact(&mut self, applied: u64) {
        while self.base.0 + APPLIED_KEPT < applied
            && let Some(entry) = self.entries.pop_front()
        {
            self.base = (entry.index, entry.term);
        }
    }

    pub fn after(&self, index: u64) -> impl Iterator<Item = &Entry> {
        self.entries.range((index - self.base.0) as usize..)
    }
}

impl raft::Storage for Storage {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(self.state.clone())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        if low <= self.base.0 {
            return Err(Error::Store(StorageError::Compacted));
        }
        let mut entries = self.after(low - 1).take((high - low) as usize).cloned().collect();
        raft::util::limit_size(&mut entries, max_size.into());
        Ok(entries)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match index.checked_sub(self.base.0) {
            None => Err(Error::Store(StorageError::Compacted)),
            Some(0) => Ok(self.base.1),
            Some(n) => {
                let entry = self.entries.get(n as usize - 1);
                entry.map(|entry| entry.term).ok_or(Error::Store(StorageError::Unavailable))
            }
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base.0 + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.base.0 + self.entries.len() as u64)
    }

    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        Err(Error::Store(StorageError::SnapshotTemporarilyUnavailable))
    }
}
