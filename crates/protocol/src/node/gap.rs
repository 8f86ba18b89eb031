//! An owner that does not know its group's open tickets.
//!
//! Only a group's keepers store its open tickets. If they are all lost before a newcomer has had an
//! inventory, the next owner can't know what tickets there were: its ledger has a gap. It fills the
//! gap from keepers that return, and from the witnesses of containers.
//!
//! An owner believes what it is told of a ticket only while it has a gap, and only if neither it nor
//! the view has seen that ticket end. The gap closes when every member has reported, and those that
//! have returned vouch for every set of keepers that may have made a ticket. A keeper is not believed
//! if the group has been settled since it left.

use std::{collections::BTreeSet, time::Duration};

use super::{Node, owner::Ledger};
use crate::{Flaw, Gap, Group, GroupId, TicketId, TicketOffer, TicketOp, ValueId};

/// Hosts that never return must not make the view grow, so an owner waits only for its latest gaps.
const GAPS_AWAITED: usize = 64;

impl Ledger {
    /// Returns whether it did. Until everyone has reported, a witness may still have more to tell.
    fn close_gap_if_filled(&mut self, group: &Group) -> bool {
        let is_filled = |gap: &mut Gap| {
            !gap.unknown.iter().any(|views| group.lineage.may_have_made_tickets(views))
        };
        !self.rebuilding && self.gap.take_if(is_filled).is_some()
    }
}

impl Node {
    /// The groups that must not be retired even if they are empty, since tickets may come back.
    pub(super) fn awaited_groups(&self) -> Vec<GroupId> {
        let gaps = self.ledgers.iter().filter(|(id, l)| l.gap.is_some() && self.owns(**id));
        let by_age: BTreeSet<_> =
            gaps.map(|(id, _)| (self.view.groups[id].owner_since, *id)).collect();
        by_age.into_iter().rev().take(GAPS_AWAITED).map(|(_, id)| id).collect()
    }

    /// A keeper has returned. Only an owner with a gap has any use for its tickets.
    pub(super) fn on_offer_tickets(&mut self, offer: TicketOffer) {
        let id = offer.group;
        if !self.owns(id) || self.ledgers[&id].gap.is_none() {
            return;
        }
        let view = self.view.clone();
        let group = &view.groups[&id];
        if self.is_superseded(group, offer.keepers_since) {
            return;
        }
        if !self.settings.has(Flaw::NoTicketsBack) {
            offer.tickets.iter().for_each(|&(value, id, ttl)| self.restore_ticket(value, id, ttl));
        }
        self.ledgers.entry(id).and_modify(|ledger| {
            if let Some(gap) = &mut ledger.gap {
                gap.narrow(offer);
            }
            ledger.close_gap_if_filled(group);
        });
        self.send_inventory(id);
    }

    pub(super) fn is_superseded(&self, group: &Group, keepers_since: u64) -> bool {
        group.has_superseded(keepers_since) && !self.settings.has(Flaw::BelieveSuperseded)
    }

    /// Believes a returning keeper or a witness, unless the ticket is known to have ended.
    pub(super) fn restore_ticket(&mut self, value: ValueId, id: TicketId, ttl: Option<Duration>) {
        if self.may_be_in_gap(value.group(), id) {
            self.apply_ticket_op(value, TicketOp::Save(id, ttl));
        }
    }

    /// The last report has come, or the view may show that some lost keepers made no ticket.
    pub(super) fn close_filled_gaps(&mut self) {
        let owned =
            self.ledgers.iter_mut().filter(|(id, _)| self.view.groups[id].owner() == self.me);
        let closed = owned.filter_map(|(id, ledger)| {
            ledger.close_gap_if_filled(&self.view.groups[id]).then_some(*id)
        });
        for group in closed.collect::<Vec<_>>() {
            self.send_inventory(group);
        }
    }

    /// Remembers that a ticket has ended, so that nobody who returns can bring it back.
    pub(super) fn note_end_in_gap(&mut self, group: GroupId, id: TicketId) {
        if let Some(gap) = self.ledgers.get_mut(&group).and_then(|ledger| ledger.gap.as_mut()) {
            gap.ended.insert(id);
        }
    }

    /// Whether the ticket would hold the value if a keeper returned with it.
    pub(super) fn may_hold_again(&self, value: ValueId, id: TicketId) -> bool {
        self.may_be_in_gap(value.group(), id) || self.has_open_ticket(value, id)
    }

    /// The group has a gap, and neither the gap nor the view says that this ticket has ended.
    fn may_be_in_gap(&self, group: GroupId, id: TicketId) -> bool {
        let gap = self.ledgers.get(&group).and_then(|ledger| ledger.gap.as_ref());
        gap.is_some_and(|gap| !gap.ended.contains(&id))
            && !self.view.groups[&group].spent.contains(&id)
    }
}
