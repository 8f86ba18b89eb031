//! Bringing open tickets back after both keepers of their group were expelled.
//!
//! The new owner can't know what tickets there were, so its ledger has a gap. It keeps the group
//! even if it is empty, until one of the last keepers returns and says what belongs in the gap. An
//! earlier keeper is believed too, but it may not know the newest tickets, so the gap stays open.

use std::{collections::BTreeSet, time::Duration};

use super::Node;
use crate::{Flaw, GroupId, Handle, Message, NodeId, TicketId, TicketOp, Time, ValueId};

/// Hosts that never return must not make the view grow, so an owner waits only for its latest gaps.
const GAPS_AWAITED: usize = 8;

/// One loss can leave more than that, and they are all as likely to be filled.
const GAPS_OF_ONE_LOSS_AWAITED: usize = 64;

/// The open tickets of one group, with their deadlines, as a keeper had them when it was expelled.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct StrandedTickets {
    keepers_since: u64,
    tickets: Vec<(Handle, TicketId, Option<Time>)>,
}

impl Node {
    /// The groups that must not be retired, although they may be empty.
    pub(super) fn awaited_groups(&self) -> Vec<GroupId> {
        let gaps = self.ledgers.iter().filter(|(id, l)| l.gap.is_some() && self.owns(**id));
        let by_age: BTreeSet<_> =
            gaps.map(|(id, _)| (self.view.groups[id].owner_since, *id)).collect();
        let latest_loss = by_age.last().map(|(since, _)| *since);
        let of_latest = by_age.iter().filter(|(since, _)| Some(*since) == latest_loss).count();
        let count = of_latest.clamp(GAPS_AWAITED, GAPS_OF_ONE_LOSS_AWAITED);
        by_age.into_iter().rev().take(count).map(|(_, id)| id).collect()
    }

    /// Every group whose tickets this node knows in full, even if there are none.
    pub(super) fn tickets_to_strand(&self) -> Vec<(GroupId, StrandedTickets)> {
        let mut groups = self.stranded_tickets.clone();
        for (id, ledger) in self.ledgers.iter().filter(|(_, l)| l.is_informed && l.gap.is_none()) {
            let mut tickets = Vec::new();
            for value in ledger.records.keys_where(|value, _| self.keeps(value)) {
                let (handle, record) = (self.copies[&value].handle, &ledger.records[&value]);
                tickets.extend(record.tickets.iter().map(|(id, t)| (handle, *id, t.deadline)));
            }
            let keepers_since = self.view.groups[id].keepers_since;
            groups.insert(*id, StrandedTickets { keepers_since, tickets });
        }
        groups.into_iter().collect()
    }

    /// Tells each owner, ahead of any offer of the copies that the tickets hold, and again whenever
    /// its keepers change, since it then forgets the answers that it owed.
    pub(super) fn offer_tickets(&mut self, new_keepers: &BTreeSet<GroupId>) {
        self.stranded_tickets.retain(|group, _| self.view.groups.contains_key(group));
        for &group in new_keepers {
            let Some(&StrandedTickets { keepers_since, ref tickets }) =
                self.stranded_tickets.get(&group)
            else {
                continue;
            };
            let valid = tickets.iter().filter(|(.., at)| at.is_none_or(|at| self.now < at));
            let tickets = valid.map(|&(handle, id, at)| (handle, id, at.map(|at| at - self.now)));
            let offer = Message::OfferTickets { group, keepers_since, tickets: tickets.collect() };
            self.tell(self.view.groups[&group].owner(), offer);
        }
    }

    pub(super) fn on_offer_tickets(
        &mut self,
        from: NodeId,
        group: GroupId,
        keepers_since: u64,
        tickets: Vec<(Handle, TicketId, Option<Duration>)>,
    ) {
        if !self.owns(group) {
            return;
        }
        let done = Message::TicketsKnown(group);
        let gap = self.ledgers.get_mut(&group).and_then(|ledger| {
            let is_latest = keepers_since >= ledger.earlier_keepers_since;
            if is_latest { ledger.gap.take() } else { ledger.gap.clone() }
        });
        let Some(cancelled) = gap else {
            return self.tell(from, done);
        };
        for (handle, id, ttl) in tickets {
            let has_ended = cancelled.contains(&id) || self.view.groups[&group].spent.contains(&id);
            if !has_ended && !self.settings.has(Flaw::NoTicketsBack) {
                self.apply_ticket_op(handle.value, TicketOp::Save(id, ttl));
            }
        }
        self.send_inventory(group, Some((from, done)));
    }

    /// A witness is believed about one container, so that its contents wait for a keeper's return.
    pub(super) fn restore_witnessed_tickets(
        &mut self,
        value: ValueId,
        tickets: &[(TicketId, Option<Duration>)],
    ) {
        for &(id, ttl) in tickets {
            let gap = self.ledgers[&value.group()].gap.as_ref();
            if gap.is_some_and(|cancelled| !cancelled.contains(&id)) {
                self.apply_ticket_op(value, TicketOp::Save(id, ttl));
            }
        }
    }

    /// Whether the ticket would hold the value if a keeper returned with it.
    pub(super) fn may_hold_again(&self, value: ValueId, id: TicketId) -> bool {
        let gap = self.ledgers.get(&value.group()).and_then(|ledger| ledger.gap.as_ref());
        gap.is_some_and(|cancelled| !cancelled.contains(&id))
            || self.record(value).is_some_and(|record| record.tickets.contains_key(&id))
    }
}
