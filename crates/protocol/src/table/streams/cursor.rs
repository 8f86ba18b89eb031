//! What one cursor has yet to do.
//!
//! Invariant: each of the stream's items is in one of four states: at or after `next`, in `lent`, in
//! `returned`, or done.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};

use super::{Kept, Party};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Cursor {
    /// No item from this place on has been lent.
    pub(super) next: u64,
    /// How many items it has yet to do.
    pub(super) lag: u64,
    pub(super) lent: BTreeSet<u64>,
    pub(super) returned: BTreeMap<u64, History>,
    /// Items that were dropped after they had come back. The next loan tells of them.
    pub(super) untold: u64,
    pub(super) state: Option<Kept>,
    /// How many states it has had.
    pub(super) stores: u64,
    pub(super) waiting: VecDeque<Party>,
}

/// What a cursor knows of an item that it has lent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct History {
    pub attempts: u32,
    pub missed: u64,
}

impl Cursor {
    pub(super) fn at(next: u64, lag: u64) -> Self {
        Self { next, lag, ..Self::default() }
    }

    /// How many items its readers have.
    pub fn loans(&self) -> usize {
        self.lent.len()
    }

    pub fn lag(&self) -> u64 {
        self.lag
    }

    /// For the place of an item that the stream has.
    pub(super) fn owes(&self, place: u64) -> bool {
        self.next <= place || self.lent.contains(&place) || self.returned.contains_key(&place)
    }

    /// The oldest that is neither done nor lent. `fresh` gives the first item at or after a place.
    pub(super) fn lend(&mut self, fresh: impl Fn(u64) -> Option<u64>) -> Option<(u64, History)> {
        let (place, History { attempts, missed }) = self.returned.pop_first().or_else(|| {
            let place = fresh(self.next)?;
            let missed = place - std::mem::replace(&mut self.next, place + 1);
            Some((place, History { attempts: 0, missed }))
        })?;
        self.lent.insert(place);
        let missed = missed + std::mem::take(&mut self.untold);
        Some((place, History { attempts: attempts.saturating_add(1), missed }))
    }

    pub(super) fn on_dropped(&mut self, place: u64) {
        self.lag -= u64::from(self.owes(place));
        self.untold += self.returned.remove(&place).map_or(0, |history| history.missed + 1);
    }
}
