//! Open tickets on a keeper that was expelled and has come back.
//!
//! If the other keeper was lost too, nobody else knows these tickets. So the host offers them to each
//! owner that the group has, and remembers them until the group is settled.
//! [`crate::node::gap`] is the owner's side, and decides whether to believe them.

use std::mem::take;

use super::Deadline;
use crate::{
    Gap, GroupId, Message, TicketId, TicketOffer, Time, ValueId, View,
    node::{Node, Timer, owner::Ledger},
};

/// A [`TicketOffer`] with deadlines, where that has the time that is left.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct StrandedTickets {
    group: GroupId,
    keepers_since: u64,
    gap: Option<Gap>,
    tickets: Vec<(ValueId, TicketId, Deadline)>,
}

impl StrandedTickets {
    pub(in crate::node) fn len(&self) -> usize {
        self.tickets.len()
    }

    fn offer(&self, now: Time) -> TicketOffer {
        let unexpired = self.tickets.iter().filter(|(.., deadline)| !deadline.has_passed(now));
        TicketOffer {
            group: self.group,
            keepers_since: self.keepers_since,
            gap: self.gap.clone(),
            tickets: unexpired
                .map(|&(value, id, deadline)| (value, id, deadline.ttl(now)))
                .collect(),
        }
    }
}

impl Node {
    /// What to take into the next membership, oldest first. A group with no tickets counts too, since
    /// that news also closes a gap.
    pub(in crate::node) fn tickets_to_strand(&self) -> impl Iterator<Item = StrandedTickets> {
        let informed = self.ledgers.iter().filter(|(_, ledger)| ledger.is_informed);
        let own = informed.map(|(group, ledger)| self.strand_ledger(*group, ledger));
        self.stranded_tickets.iter().cloned().chain(own)
    }

    /// Offers the tickets in this node's first view, ahead of the copies that they hold. It does so
    /// again whenever the keepers change.
    pub(in crate::node) fn offer_tickets(&mut self, old: &View) {
        if self.stranded_tickets.is_empty() {
            return;
        }
        let view = self.view.clone();
        for mut stranded in take(&mut self.stranded_tickets) {
            let Some(group) = view.groups.get(&stranded.group) else { continue };
            if self.is_superseded(group, stranded.keepers_since) {
                continue;
            }
            stranded.tickets.retain(|(_, id, _)| !group.spent.contains(id));
            let before = old.groups.get(&stranded.group);
            if before.is_none_or(|before| before.keepers_since != group.keepers_since) {
                self.tell(group.owner(), Message::OfferTickets(stranded.offer(self.now)));
            }
            self.stranded_tickets.push(stranded);
        }
        self.expire_stranded_tickets();
    }

    /// The group may never be settled, and no owner will say that these have ended.
    pub(in crate::node) fn expire_stranded_tickets(&mut self) {
        for stranded in &mut self.stranded_tickets {
            stranded.tickets.retain(|(.., deadline)| !deadline.has_passed(self.now));
        }
        let tickets = self.stranded_tickets.iter().flat_map(|stranded| &stranded.tickets);
        let next = tickets.filter_map(|(.., deadline)| deadline.time()).min();
        self.timers.retain(|(_, timer)| *timer != Timer::StrandedTicket);
        self.timers.extend(next.map(|at| (at, Timer::StrandedTicket)));
    }

    /// The value has been freed, or its keepers have it and its tickets. These could only mislead.
    pub(in crate::node) fn forget_stranded_tickets(&mut self, value: ValueId) {
        for stranded in self.stranded_tickets.iter_mut().filter(|s| s.group == value.group()) {
            if stranded.tickets.extract_if(.., |(held, ..)| *held == value).count() > 0 {
                // What is left is no longer all that there is, so it must not close a gap.
                stranded.gap = Some(Gap::until(stranded.keepers_since));
            }
        }
    }

    /// An operator has cancelled the ticket. Returns whether this node had brought it back.
    pub(super) fn cancel_stranded_ticket(&mut self, id: TicketId) -> bool {
        let tickets = self.stranded_tickets.iter_mut().map(|stranded| &mut stranded.tickets);
        tickets.flat_map(|tickets| tickets.extract_if(.., |(_, own, _)| *own == id)).count() > 0
    }

    /// The tickets of values that this node lacks come too, since another host may bring the bytes.
    fn strand_ledger(&self, group: GroupId, ledger: &Ledger) -> StrandedTickets {
        let mut tickets = Vec::new();
        for value in ledger.records.keys_where(|_, record| !record.tickets.is_empty()) {
            let own = ledger.records[&value].tickets.iter();
            tickets.extend(own.map(|(id, ticket)| (value, *id, ticket.deadline)));
        }
        let keepers_since = self.view.groups[&group].keepers_since;
        StrandedTickets { group, keepers_since, gap: ledger.gap.clone(), tickets }
    }
}
