//! Which values' bytes leave with their first message, so that the receiver need not ask for them.
//!
//! It goes by the line of code that made the put, since one program both hands out what is only passed on
//! and what is read at once. See journal/fewer-hops.md.
//!
//! Invariant: a line's values are pushed at most [`PUSHES_PER_FETCH`] times for each that its first receiver's
//! host has fetched. So a program that only passes handles around moves no bytes.

use std::{ops::RangeInclusive, sync::Arc};

use moorings_protocol::{
    Handle, LEAST_PUSHED_BYTES, Message, NodeId, Table, ValueId, WorkerId, wire::Frame,
};
use rustc_hash::FxHashMap;

/// Beside a longer value a round trip is nothing, and a wrong guess is dear.
const PUSHED_BYTES: RangeInclusive<u64> = LEAST_PUSHED_BYTES..=4 << 20;

const PUSHES_PER_FETCH: u8 = 4;
/// A line whose values are no longer fetched wastes this many.
const MOST_CREDIT: u8 = 16;
const MOST_LINES: usize = 1024;

#[derive(Default)]
pub struct Pushes {
    /// For each line that has any, how many pushes it has earned.
    credit: FxHashMap<Arc<str>, u8>,
    /// The values that were put here and have not left in a message, with their lines.
    unsent: Table<ValueId, Arc<str>>,
    /// Those that have, until the host that they first went to fetches them.
    unfetched: Table<ValueId, (Arc<str>, NodeId)>,
    /// On their way here, each with the worker that has been given its handle.
    awaited: Table<ValueId, (WorkerId, Handle)>,
}

impl Pushes {
    pub fn note_put(&mut self, value: ValueId, size: u64, site: &Arc<str>) {
        if PUSHED_BYTES.contains(&size) {
            self.unsent.insert(value, site.clone());
        }
    }

    /// Says whether to push it. `lacks` says whether that host would have to pull it.
    #[inline]
    pub fn note_sent(&mut self, handle: Handle, to: NodeId, lacks: impl FnOnce() -> bool) -> bool {
        if !PUSHED_BYTES.contains(&handle.size) {
            return false;
        }
        let Some(site) = self.unsent.remove(&handle.value).filter(|_| lacks()) else {
            return false;
        };
        let credit = self.credit.remove(&site);
        self.credit.extend(credit.filter(|it| *it > 1).map(|it| (site.clone(), it - 1)));
        self.unfetched.insert(handle.value, (site, to));
        credit.is_some()
    }

    #[inline]
    pub fn note_frame(&mut self, from: NodeId, frame: &Frame) {
        if let Some(Message::Fetching(value)) = frame.message {
            self.note_fetched(value, from);
        }
    }

    fn note_fetched(&mut self, value: ValueId, by: NodeId) {
        if self.unfetched.get(&value).is_some_and(|(_, host)| *host == by)
            && let Some((site, _)) = self.unfetched.remove(&value)
        {
            if self.credit.len() == MOST_LINES {
                self.credit.clear();
            }
            let credit = self.credit.entry(site).or_default();
            *credit = (*credit + PUSHES_PER_FETCH).min(MOST_CREDIT);
        }
    }

    pub fn await_for(&mut self, worker: WorkerId, handle: Handle) {
        self.awaited.insert(handle.value, (worker, handle));
    }

    pub fn take_awaited(&mut self, value: ValueId) -> Option<(WorkerId, Handle)> {
        self.awaited.remove(&value)
    }

    pub fn forget(&mut self, value: ValueId) {
        self.unsent.remove(&value);
        self.unfetched.remove(&value);
        self.awaited.remove(&value);
    }
}
