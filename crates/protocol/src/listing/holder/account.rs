//! The bookkeeping between this node and one peer.
//!
//! Invariant: a link delivers once and in order, so both ends number its batches and its handoffs by
//! counting, and always agree. Batch numbers wrap round.

use std::{collections::VecDeque, mem::take};

use super::{changed::Changed, numbered::Numbered};
use crate::{Handle, Holder, ListUpdate, NodeId, ValueId};

/// Beyond this many unacknowledged batches, changes for a silent owner coalesce instead of queueing.
const BATCHES_IN_FLIGHT: usize = 8;

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Account {
    /// Values that the peer owns, whose holders here may differ from what it has been told.
    pub changed: Changed,
    /// More of them, by group: the rest of a long report on groups that the peer has taken over. It frees
    /// nothing in those until it has had the last, so no question need wait for these.
    pub unreported: Vec<Vec<ValueId>>,
    /// Handoffs to the peer, and their senders.
    pub uncovered: Numbered<(Handle, Holder)>,
    batches_acknowledged: u32,
    in_flight: VecDeque<Batch>,
    /// The peer's batches that have been applied and not yet acknowledged.
    batches_owed: u32,
    handoffs_received: u64,
    /// The peer's handoffs that are covered, which it has yet to be told.
    covered: Vec<u64>,
}

/// What the acknowledgement of a batch will settle.
#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Batch {
    /// The values for which it is the first to list this node.
    pub listed: Vec<ValueId>,
    pub stand_ins: Vec<StandIn>,
}

/// A handoff to a node that was expelled before it covered it.
///
/// The sender holds on until the owner acknowledges the stand-in. Otherwise it could cover the
/// handoff that brought it the value, and that earlier sender's delete could reach the owner first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct StandIn {
    pub handle: Handle,
    pub sender: Holder,
    pub receiver: NodeId,
}

impl Account {
    pub fn number_handoff_received(&mut self) -> u64 {
        self.handoffs_received += 1;
        self.handoffs_received
    }

    pub fn cover(&mut self, number: u64) {
        debug_assert!(number <= self.handoffs_received);
        self.covered.push(number);
    }

    pub fn owe_acknowledgement(&mut self) {
        self.batches_owed += 1;
    }

    /// An update with all that the peer is owed, and no batch.
    pub fn take_replies(&mut self) -> ListUpdate {
        let mut covered = take(&mut self.covered);
        covered.sort_unstable();
        for index in (1..covered.len()).rev() {
            covered[index] -= covered[index - 1];
        }
        ListUpdate { acknowledged: take(&mut self.batches_owed), covered, ..ListUpdate::default() }
    }

    pub fn forget_change(&mut self, value: ValueId) {
        // Otherwise it may not be in `changed`. A mention too many does no harm.
        if self.unreported.is_empty() {
            self.changed.remove(value);
        }
    }

    pub fn take_unreported(&mut self, most: usize) -> Vec<ValueId> {
        match self.unreported.last_mut() {
            Some(values) if values.len() > most => values.split_off(values.len() - most),
            _ => self.unreported.pop().unwrap_or_default(),
        }
    }

    /// If not, an update would be empty.
    pub fn has_news(&self) -> bool {
        self.changed.len() + self.unreported.len() + self.covered.len() > 0 || self.batches_owed > 0
    }

    pub fn has_arrears(&self) -> bool {
        self.changed.has_arrears() || !self.unreported.is_empty()
    }

    pub fn has_room_for_a_batch(&self) -> bool {
        self.in_flight.len() < BATCHES_IN_FLIGHT
    }

    /// Whether there is so much to say that it should not wait for the window.
    pub fn is_full(&self, limit: usize) -> bool {
        self.changed.len() >= limit && self.has_room_for_a_batch()
            || self.covered.len() >= limit
            || self.batches_owed as usize >= BATCHES_IN_FLIGHT / 2
    }

    pub fn next_batch_number(&self) -> u32 {
        self.batches_acknowledged.wrapping_add(self.in_flight.len() as u32 + 1)
    }

    /// The number of the last batch that was sent, unless some of a long report is still to go.
    pub fn end_of_report(&self) -> Option<u32> {
        self.unreported.is_empty().then(|| self.next_batch_number().wrapping_sub(1))
    }

    pub fn has_acknowledged(&self, batch: u32) -> bool {
        !(1..=self.in_flight.len() as u32).contains(&batch.wrapping_sub(self.batches_acknowledged))
    }

    pub fn note_sent(&mut self, batch: Batch) {
        self.in_flight.push_back(batch);
    }

    /// The oldest batch that was unacknowledged, with its number.
    pub fn take_acknowledged(&mut self) -> Option<(u32, Batch)> {
        let batch = self.in_flight.pop_front()?;
        if self.in_flight.len() < 2 {
            self.in_flight.shrink_to(BATCHES_IN_FLIGHT / 2);
        }
        self.batches_acknowledged = self.batches_acknowledged.wrapping_add(1);
        Some((self.batches_acknowledged, batch))
    }

    pub fn take_unacknowledged_stand_ins(&mut self) -> impl Iterator<Item = StandIn> {
        self.in_flight.iter_mut().flat_map(|batch| take(&mut batch.stand_ins))
    }

    /// Entries in every table.
    pub fn len(&self) -> usize {
        let owed = self.batches_owed as usize + self.covered.len() + self.unreported.len();
        self.changed.len() + self.uncovered.len() + self.in_flight.len() + owed
    }
}
