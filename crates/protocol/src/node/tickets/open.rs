//! Open tickets, as a keeper stores them.
//!
//! Anyone may load an open ticket, so no worker's node can hold it. It is an entry in the record of
//! each of its values, at the owner and at the backups, and a value with such an entry is not freed.
//! This file changes only this node's entries. [`crate::node::mirror`] makes the others follow.

use std::time::Duration;

use super::Deadline;
use crate::{
    TicketId, TicketOp, Time, ValueId,
    node::{Node, Timer},
};

#[derive(Clone, Copy, Debug, Hash)]
pub(in crate::node) struct OpenTicket {
    pub since: Time,
    pub deadline: Deadline,
    /// The view in which any keeper first heard of it, if this node knows that. Otherwise 0.
    pub made_in: u64,
}

impl Node {
    pub(in crate::node) fn apply_ticket_op(&mut self, value: ValueId, op: TicketOp) {
        match op {
            TicketOp::Save(id, ttl) => self.save_open_ticket(value, id, ttl),
            TicketOp::Spend(id) => {
                self.note_end_in_gap(value.group(), id);
                self.erase_open_ticket(value, id);
                self.free_if_unheld(value);
            }
            TicketOp::Check(_) | TicketOp::Prepare(_) => {}
        }
    }

    /// Ends a ticket although no worker has asked: its time is up, or an operator has cancelled it.
    /// A backup does this for itself, in case the owner is lost before it can say so.
    pub(in crate::node) fn end_open_ticket(&mut self, value: ValueId, id: TicketId) {
        if self.owns(value.group()) {
            let is_container = self.keeps_container(value) || self.is_watched(value);
            self.mirror_ticket_op(value, is_container, TicketOp::Spend(id), None);
        } else {
            self.apply_ticket_op(value, TicketOp::Spend(id));
        }
    }

    /// No earlier keepers have heard of this ticket, so the view need not record its end for them.
    pub(super) fn note_made_in(&mut self, value: ValueId, id: TicketId, view: u64) {
        if let Some(ticket) = self.record_mut(value).and_then(|r| r.tickets.get_mut(&id)) {
            ticket.made_in = view;
        }
    }

    /// Removes the entry and its timer, and frees nothing.
    pub(in crate::node) fn erase_open_ticket(&mut self, value: ValueId, id: TicketId) {
        let ticket = self.record_mut(value).and_then(|record| record.tickets.remove(&id));
        if let Some(at) = ticket.and_then(|ticket| ticket.deadline.time()) {
            self.timers.remove(&(at, Timer::OpenTicket(value, id)));
        }
    }

    /// The value's open tickets in the form that a message gives them, each with its time left.
    pub(in crate::node) fn open_tickets(
        &self,
        value: ValueId,
    ) -> Vec<(TicketId, Option<Duration>)> {
        let tickets = self.record(value).into_iter().flat_map(|record| &record.tickets);
        tickets.map(|(id, ticket)| (*id, ticket.deadline.ttl(self.now))).collect()
    }

    pub(in crate::node) fn has_open_ticket(&self, value: ValueId, id: TicketId) -> bool {
        self.record(value).is_some_and(|record| record.tickets.contains_key(&id))
    }

    pub(super) fn values_in_open_ticket(&self, id: TicketId) -> Vec<ValueId> {
        (self.ledgers.values())
            .flat_map(|ledger| ledger.records.keys_where(|_, r| r.tickets.contains_key(&id)))
            .collect()
    }

    fn save_open_ticket(&mut self, value: ValueId, id: TicketId, ttl: Option<Duration>) {
        self.erase_open_ticket(value, id);
        let ticket =
            OpenTicket { since: self.now, deadline: Deadline::after(ttl, self.now), made_in: 0 };
        if let Some(record) = self.open_record(value) {
            record.tickets.insert(id, ticket);
            self.timers.extend(ticket.deadline.time().map(|at| (at, Timer::OpenTicket(value, id))));
        }
    }
}
