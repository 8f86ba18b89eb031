//! The owner's side of listing: holder lists, the barrier (rule 6), and freeing.

use std::collections::BTreeMap;

use super::{
    CallKey, Node, list::HolderList, lost::Question, tickets::OpenTicket, witness::Witness,
};
use crate::{
    Books, Flaw, Gap, GroupId, Holder, Message, NodeId, TicketId, ValueId,
    ahead::{read_ahead, run_at},
    dense::DenseTable,
};

/// What a keeper knows of one group. A backup's records have no holders.
#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Ledger {
    pub records: DenseTable<ValueId, Record>,
    /// This node has taken over as owner, and its lists are incomplete until everyone has reported.
    pub rebuilding: bool,
    /// What waits for those reports or for a copy that is coming back, with its sender's view.
    pub postponed: BTreeMap<(NodeId, Question), (u64, Message)>,
    /// This node has kept the group from the start, or has had its inventory, or knows of the gap.
    pub is_informed: bool,
    pub gap: Option<Gap>,
}

/// An owner may have a record and no copy: the value is lost, unless a cut-off host returns with it.
#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Record {
    pub holders: HolderList,
    pub tickets: BTreeMap<TicketId, OpenTicket>,
    /// Backups that have yet to say that they have the value.
    pub unsaved_on: Vec<NodeId>,
    /// The put that is waiting for them.
    pub put: Option<CallKey>,
    /// For a container, the other nodes that know what is inside it.
    pub witnesses: BTreeMap<NodeId, Witness>,
    /// An add made this record, so the value was lost or had been freed. A host that returns can
    /// bring it back, but the values inside it may be gone for good. Backups are told.
    pub was_absent: bool,
    /// A container's ticket has ended, and the backups have yet to hear. Until they have, an old
    /// keeper could bring the ticket back, and the contents must be there for it.
    pub is_free_delayed: bool,
}

impl Record {
    pub fn of_absent_value() -> Self {
        Self { was_absent: true, ..Self::default() }
    }

    fn is_unheld(&self) -> bool {
        self.holders.is_empty()
            && self.tickets.is_empty()
            && self.put.is_none()
            && !self.is_free_delayed
    }

    /// False if the value may have been freed, and a returning host has brought a copy back. A ticket
    /// that holds it shows otherwise, since only somebody with a proper handle can have made one.
    pub fn is_vouched_for(&self) -> bool {
        !self.was_absent
            || !self.tickets.is_empty()
            || self.holders.keys().any(|(_, holder)| matches!(holder, Holder::Ticket(_)))
    }
}

impl Node {
    pub(super) fn owns(&self, group: GroupId) -> bool {
        self.view.groups.get(&group).is_some_and(|group| group.owner() == self.me)
    }

    pub(super) fn record(&self, value: ValueId) -> Option<&Record> {
        self.ledgers.get(&value.group())?.records.get(&value)
    }

    pub(super) fn record_mut(&mut self, value: ValueId) -> Option<&mut Record> {
        self.ledgers.get_mut(&value.group())?.records.get_mut(&value)
    }

    /// Absent only if this node does not keep the value's group.
    pub(super) fn open_record(&mut self, value: ValueId) -> Option<&mut Record> {
        Some(self.ledgers.get_mut(&value.group())?.records.get_or_default(value))
    }

    /// Rule 1: adds go first, so a list is never empty in the middle of a batch.
    pub(super) fn apply_batch(&mut self, from: NodeId, view: u64, books: &Books) {
        let adds = books.adds.iter().map(|&(value, holder)| (value, (from, holder)));
        let stand_ins = books.stand_ins.iter().map(|&(v, node)| (v, (node, Holder::StandIn)));
        if self.settings.has(Flaw::SplitBatch) {
            self.apply_deletes(from, view, books);
        }
        let since = self.now.as_secs() as u32;
        for (index, (value, holder)) in adds.chain(stand_ins).enumerate() {
            let run = run_at(&books.adds, index);
            self.read_lists_ahead(run);
            read_ahead(run.iter().map(|(value, _)| self.keeps_container(*value)));
            if self.owned_as_of(value, view)
                && let Some(Ledger { records, .. }) = self.ledgers.get_mut(&value.group())
            {
                let record = records.get_or_insert_with(value, Record::of_absent_value);
                record.holders.insert(holder, since);
                // Ahead of the acknowledgement, and of the answer to a load.
                self.appoint_witness(holder.0, value);
            }
        }
        self.apply_deletes(from, view, books);
    }

    pub(super) fn note_report(&mut self, from: NodeId, view: u64) {
        let Some(peer) = self.peers.get_mut(&from) else { return };
        let is_report = peer.reported < self.view.barrier && self.view.barrier <= view;
        peer.reported = peer.reported.max(view);
        if self.awaiting_reports && self.peers.values().all(|p| p.reported >= self.view.barrier) {
            // Rule 6: every member has cut off the expelled nodes and listed what it had from them,
            // so nothing that they handed on is unaccounted for.
            self.awaiting_reports = false;
            self.ledgers.values_mut().for_each(|ledger| ledger.rebuilding = false);
            self.strike_expelled();
            self.close_filled_gaps();
        }
        if is_report {
            self.answer_all_postponed();
        }
    }

    pub(super) fn strike_expelled(&mut self) {
        let mut unheld = Vec::new();
        for (value, record) in self.ledgers.values_mut().flat_map(|l| l.records.iter_mut()) {
            record.holders.retain_nodes(|node| self.view.members.contains_key(&node));
            if record.is_unheld() {
                unheld.push(*value);
            }
        }
        unheld.sort_unstable();
        for value in unheld {
            self.free_if_unheld(value);
        }
    }

    pub(super) fn free_if_unheld(&mut self, value: ValueId) {
        let Some(ledger) = self.ledgers.get(&value.group()) else { return };
        let complete = !ledger.rebuilding || self.settings.has(Flaw::FreeWhileRebuilding);
        let is_unheld = ledger.records.get(&value).is_some_and(Record::is_unheld);
        if is_unheld && complete && self.owns(value.group()) {
            // The link keeps this behind the `Keep` that it undoes.
            self.tell_backups(value.group(), &Message::Free(value));
            self.dismiss_witnesses(value);
            self.forget_record(value);
        }
    }

    /// This node no longer keeps the value.
    pub(super) fn forget_record(&mut self, value: ValueId) {
        let tickets = self.record(value).map(|record| record.tickets.clone()).unwrap_or_default();
        tickets.into_keys().for_each(|ticket| self.erase_open_ticket(value, ticket));
        if let Some(ledger) = self.ledgers.get_mut(&value.group()) {
            ledger.records.remove(&value);
        }
        if let Some(copy) = self.copies.get_mut(&value) {
            copy.kept = false;
            self.copies_to_review.push(value);
        }
    }

    /// Changes from before this node took over are void: their sender lists everything afresh.
    pub(super) fn owned_as_of(&self, value: ValueId, view: u64) -> bool {
        self.view.group_of(value).is_some_and(|g| g.owner() == self.me && g.owner_since <= view)
    }

    fn read_lists_ahead(&self, changes: &[(ValueId, Holder)]) {
        read_ahead(changes.iter().map(|(value, _)| Some(self.record(*value)?.holders.sample())));
    }

    fn apply_deletes(&mut self, from: NodeId, view: u64, books: &Books) {
        for (index, &(value, holder)) in books.deletes.iter().enumerate() {
            self.read_lists_ahead(run_at(&books.deletes, index));
            if self.owned_as_of(value, view)
                && let Some(record) = self.record_mut(value)
                && record.holders.remove((from, holder))
                && record.holders.is_empty()
            {
                self.free_if_unheld(value);
            }
        }
    }
}
