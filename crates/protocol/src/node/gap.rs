//! Bringing open tickets back after both keepers of their group were expelled.
//!
//! The new owner can't know what tickets there were, so its ledger has a gap. It keeps the group
//! even if it is empty, until one of the last keepers returns and says what belongs in the gap. An
//! earlier keeper is believed too, but it may not know the newest tickets, so the gap stays open.

use std::{collections::BTreeSet, time::Duration};

use super::{Node, owner::Ledger};
use crate::{Flaw, GroupId, Handle, Message, NodeId, TicketId, TicketOp, Time, ValueId};

/// Hosts that never return must not make the view grow, so an owner waits only for its latest gaps.
const GAPS_AWAITED: usize = 64;

/// The open tickets of one group, with their deadlines, as a keeper had them when it was expelled.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct StrandedTickets {
    keepers_since: u64,
    tickets: Vec<(Handle, TicketId, Option<Time>)>,
    scattered: BTreeSet<ValueId>,
}

impl Ledger {
    /// It stays open for the witnesses' reports too.
    fn close_filled_gap(&mut self) -> bool {
        !self.rebuilding && self.gap.take_if(|gap| gap.awaited_since.is_none()).is_some()
    }
}

impl Node {
    /// The groups that must not be retired, although they may be empty.
    pub(super) fn awaited_groups(&self) -> Vec<GroupId> {
        let gaps = self.ledgers.iter().filter(|(id, l)| l.gap.is_some() && self.owns(**id));
        let by_age: BTreeSet<_> =
            gaps.map(|(id, _)| (self.view.groups[id].owner_since, *id)).collect();
        by_age.into_iter().rev().take(GAPS_AWAITED).map(|(_, id)| id).collect()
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
            let values = tickets.iter().map(|(handle, ..)| handle.value);
            let scattered = values.filter(|value| self.is_scattered(*value)).collect();
            groups.insert(*id, StrandedTickets { keepers_since, tickets, scattered });
        }
        groups.into_iter().collect()
    }

    /// Whether anything inside a kept value, at any depth, could have outlived its keepers.
    fn is_scattered(&self, container: ValueId) -> bool {
        // A new backup that never had the container's inventory may have long kept the contents.
        let is_joining = self.awaits_inventory(container.group());
        let keepers_of = |value: ValueId| {
            let group = &self.view.groups[&value.group()];
            let newest = is_joining.then_some((group.keepers.last(), group.keepers_since));
            (BTreeSet::from_iter(&group.keepers), newest)
        };
        let (mut unopened, mut seen) = (vec![container], BTreeSet::new());
        while let Some(value) = unopened.pop() {
            if !self.keeps(value) || keepers_of(value) != keepers_of(container) {
                return true;
            }
            let inner = self.copies[&value].inner.iter().flatten().map(|handle| handle.value);
            unopened.extend(inner.filter(|value| seen.insert(*value)));
        }
        false
    }

    /// Tells each owner, ahead of any offer of the copies that the tickets hold, and again whenever
    /// its keepers change, since it then forgets the answers that it owed.
    pub(super) fn offer_tickets(&mut self, new_keepers: &BTreeSet<GroupId>) {
        self.stranded_tickets.retain(|group, _| self.view.groups.contains_key(group));
        for &group in new_keepers {
            let Some(&StrandedTickets { keepers_since, ref tickets, ref scattered }) =
                self.stranded_tickets.get(&group)
            else {
                continue;
            };
            let valid = tickets.iter().filter(|(.., at)| at.is_none_or(|at| self.now < at));
            let tickets = valid.map(|&(handle, id, at)| (handle, id, at.map(|at| at - self.now)));
            let (tickets, scattered) = (tickets.collect(), scattered.clone());
            let offer = Message::OfferTickets { group, keepers_since, tickets, scattered };
            self.tell(self.view.groups[&group].owner(), offer);
        }
    }

    /// The value has been freed, or its keepers have it and its tickets. These could only mislead.
    pub(super) fn forget_stranded_tickets(&mut self, value: ValueId) {
        if let Some(stranded) = self.stranded_tickets.get_mut(&value.group()) {
            stranded.tickets.retain(|(handle, ..)| handle.value != value);
        }
    }

    pub(super) fn on_offer_tickets(
        &mut self,
        from: NodeId,
        group: GroupId,
        keepers_since: u64,
        tickets: Vec<(Handle, TicketId, Option<Duration>)>,
        scattered: &BTreeSet<ValueId>,
    ) {
        if !self.owns(group) {
            return;
        }
        let done = Message::TicketsKnown(group);
        if self.ledgers[&group].gap.is_none() {
            // A new backup that outlived this node without its inventory would still need the offer.
            return match self.awaits_inventory(group) {
                true => self.send_inventory(group, Some((from, done))),
                false => self.tell(from, done),
            };
        }
        for (handle, id, ttl) in tickets {
            // The witness may have heard that the ticket ended, and let the contents go. If it has
            // yet to report, it will restore the ticket itself.
            let is_whole = !scattered.contains(&handle.value) || self.is_watched(handle.value);
            if is_whole && self.may_be_in_gap(group, id) && !self.settings.has(Flaw::NoTicketsBack)
            {
                self.apply_ticket_op(handle.value, TicketOp::Save(id, ttl));
            }
        }
        self.ledgers.entry(group).and_modify(|ledger| {
            let awaited = ledger.gap.as_mut().map(|gap| &mut gap.awaited_since);
            awaited.and_then(|since| since.take_if(|since| *since <= keepers_since));
            ledger.close_filled_gap();
        });
        self.send_inventory(group, Some((from, done)));
    }

    /// Everyone has reported, so every witness has said what it knows.
    pub(super) fn close_filled_gaps(&mut self) {
        let owned =
            self.ledgers.iter_mut().filter(|(id, _)| self.view.groups[id].owner() == self.me);
        let closed = owned.filter_map(|(id, ledger)| ledger.close_filled_gap().then_some(*id));
        for group in closed.collect::<Vec<_>>() {
            self.send_inventory(group, None);
        }
    }

    /// A witness is believed about one container, so that its contents wait for a keeper's return.
    pub(super) fn restore_witnessed_tickets(
        &mut self,
        value: ValueId,
        tickets: &[(TicketId, Option<Duration>)],
    ) {
        for &(id, ttl) in tickets {
            if self.may_be_in_gap(value.group(), id) {
                self.apply_ticket_op(value, TicketOp::Save(id, ttl));
            }
        }
    }

    /// Whether the ticket would hold the value if a keeper returned with it.
    pub(super) fn may_hold_again(&self, value: ValueId, id: TicketId) -> bool {
        self.may_be_in_gap(value.group(), id)
            || self.record(value).is_some_and(|record| record.tickets.contains_key(&id))
    }

    /// The group has a gap, and this ticket is not known to have ended.
    fn may_be_in_gap(&self, group: GroupId, id: TicketId) -> bool {
        let gap = self.ledgers.get(&group).and_then(|ledger| ledger.gap.as_ref());
        gap.is_some_and(|gap| !gap.cancelled.contains(&id))
            && !self.view.groups[&group].spent.contains(&id)
    }
}
