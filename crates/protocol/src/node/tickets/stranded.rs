//! Open tickets on a keeper that was expelled and has come back.
//!
//! If the other keeper was lost too, nobody else knows these tickets. So the host offers them to the
//! group's present owner, and remembers them until that owner says that it no longer needs them.
//! [`crate::node::gap`] is the owner's side, and decides whether to believe them.

use std::collections::BTreeSet;

use super::Deadline;
use crate::{GroupId, Handle, Message, TicketId, Time, ValueId, node::Node};

/// All the open tickets of one group, as a keeper had them when it was expelled.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct StrandedTickets {
    /// The group's `keepers_since` then, which tells the owner how recent these are. None if
    /// this node had only part of a nest. Its ticket may then be refused, and another keeper's is awaited.
    keepers_since: Option<u64>,
    tickets: Vec<(Handle, TicketId, Deadline)>,
    /// The containers among them whose contents had other keepers, who may have freed them since.
    scattered: BTreeSet<ValueId>,
}

impl StrandedTickets {
    fn offer(&self, group: GroupId, now: Time) -> Message {
        let unexpired = self.tickets.iter().filter(|(.., deadline)| !deadline.has_passed(now));
        let tickets = unexpired.map(|&(handle, id, deadline)| (handle, id, deadline.ttl(now)));
        Message::OfferTickets {
            group,
            keepers_since: self.keepers_since,
            tickets: tickets.collect(),
            scattered: self.scattered.clone(),
        }
    }
}

impl Node {
    /// What to take into the next membership: each group whose tickets this node knows in full.
    /// One with no tickets counts too, since that news also closes a gap.
    pub(in crate::node) fn tickets_to_strand(&self) -> Vec<(GroupId, StrandedTickets)> {
        let mut groups = self.stranded_tickets.clone();
        for (group, ledger) in self.ledgers.iter().filter(|(_, l)| l.knows_every_ticket()) {
            // A new backup knows the tickets of values that it is still pulling.
            let is_kept = |value| self.copies.get(&value).is_some_and(|copy| copy.kept);
            let mut tickets = Vec::new();
            for value in ledger.records.keys_where(|value, _| is_kept(value)) {
                let (handle, record) = (self.copies[&value].handle, &ledger.records[&value]);
                tickets.extend(record.tickets.iter().map(|(id, t)| (handle, *id, t.deadline)));
            }
            let containers = tickets.iter().filter(|(h, ..)| h.nested).map(|(h, ..)| h.value);
            let scattered: BTreeSet<_> = containers.filter(|v| self.is_scattered(*v)).collect();
            let is_conclusive = !scattered.iter().any(|value| self.has_yet_to_get_all_of(*value));
            let keepers_since = is_conclusive.then_some(self.view.groups[group].keepers_since);
            groups.insert(*group, StrandedTickets { keepers_since, tickets, scattered });
        }
        groups.into_iter().collect()
    }

    /// Offers the tickets in this node's first view, ahead of the copies that they hold. It does so
    /// again whenever the group's keepers change, since the owner then forgets the replies it owed.
    pub(in crate::node) fn offer_tickets(&mut self, new_keepers: &BTreeSet<GroupId>) {
        self.stranded_tickets.retain(|group, _| self.view.groups.contains_key(group));
        for &group in new_keepers {
            if let Some(stranded) = self.stranded_tickets.get(&group) {
                self.tell(self.view.groups[&group].owner(), stranded.offer(group, self.now));
            }
        }
    }

    /// The value has been freed, or its keepers have it and its tickets. These could only mislead.
    pub(in crate::node) fn forget_stranded_tickets(&mut self, value: ValueId) {
        if let Some(stranded) = self.stranded_tickets.get_mut(&value.group()) {
            stranded.tickets.retain(|(handle, ..)| handle.value != value);
        }
    }

    /// Whether this node is a keeper of the container, or of anything inside it, without having that.
    fn has_yet_to_get_all_of(&self, container: ValueId) -> bool {
        let (mut unopened, mut seen) = (vec![container], BTreeSet::new());
        while let Some(value) = unopened.pop() {
            if self.keeps(value) {
                let inner = self.copies[&value].inner.iter().flatten().map(|handle| handle.value);
                unopened.extend(inner.filter(|value| seen.insert(*value)));
            } else if self.ledgers.contains_key(&value.group()) {
                return true;
            }
        }
        false
    }

    /// Whether anything inside a kept value, at any depth, has keepers other than the value's own.
    fn is_scattered(&self, container: ValueId) -> bool {
        // Until a new backup has confirmed the container's inventory, the same two names are not
        // enough: it may have kept the contents for long, and never hear of the container. It must
        // then also have come to both groups in the same view.
        let has_newcomer = self.awaits_inventory(container.group());
        let keepers_of = |value: ValueId| {
            let group = &self.view.groups[&value.group()];
            let newcomer = has_newcomer.then_some((group.keepers.last(), group.keepers_since));
            (BTreeSet::from_iter(&group.keepers), newcomer)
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
}
