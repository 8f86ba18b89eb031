//! Open tickets, as a keeper stores them.
//!
//! Anyone may load an open ticket, so no worker's node can hold it. Each keeper of each of its values
//! has an entry for it instead, and a value with an entry is not freed.
//!
//! Invariant: `expiries` has exactly the entries that have a time limit.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use crate::{GroupId, NodeId, TicketEntry, TicketId, Time, ValueId, WorkerId, deadline::Deadline};

const FIRST_TICKET: TicketId =
    TicketId { maker: WorkerId { node: NodeId(0), index: 0 }, serial: 0 };

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct OpenTickets {
    entries: BTreeMap<(ValueId, TicketId), Entry>,
    expiries: BTreeSet<(Time, ValueId, TicketId)>,
}

#[derive(Clone, Copy, Debug, Hash)]
struct Entry {
    since: Time,
    deadline: Deadline,
}

impl OpenTickets {
    /// Saving an entry again keeps its age.
    pub fn save(&mut self, (value, id, ttl): TicketEntry, now: Time) {
        let since = self.entries.get(&(value, id)).map_or(now, |entry| entry.since);
        self.end(value, id);
        let deadline = Deadline::after(ttl, now);
        self.entries.insert((value, id), Entry { since, deadline });
        self.expiries.extend(deadline.time().map(|at| (at, value, id)));
    }

    pub fn end(&mut self, value: ValueId, id: TicketId) {
        if let Some(at) = self.entries.remove(&(value, id)).and_then(|entry| entry.deadline.time())
        {
            assert!(self.expiries.remove(&(at, value, id)), "{id} had a time limit and no expiry");
        }
    }

    pub fn end_all_of(&mut self, value: ValueId) {
        for id in self.of(value).map(|(id, _)| id).collect::<Vec<_>>() {
            self.end(value, id);
        }
    }

    /// Makes these the only entries of the group.
    pub fn replace_group(&mut self, group: GroupId, entries: Vec<TicketEntry>, now: Time) {
        let named: BTreeSet<_> = entries.iter().map(|&(value, id, _)| (value, id)).collect();
        for (value, id, _) in self.of_group(group, now) {
            if !named.contains(&(value, id)) {
                self.end(value, id);
            }
        }
        entries.into_iter().for_each(|entry| self.save(entry, now));
    }

    pub fn holds(&self, value: ValueId) -> bool {
        self.of(value).next().is_some()
    }

    /// Each of the value's tickets, and when this node first had it.
    pub fn of(&self, value: ValueId) -> impl Iterator<Item = (TicketId, Time)> {
        let entries = self.entries.range((value, FIRST_TICKET)..);
        entries.take_while(move |(key, _)| key.0 == value).map(|(key, entry)| (key.1, entry.since))
    }

    pub fn of_group(&self, group: GroupId, now: Time) -> Vec<TicketEntry> {
        (self.entries.range((ValueId::new(group, 0), FIRST_TICKET)..))
            .take_while(|(key, _)| key.0.group() == group)
            .map(|(&(value, id), entry)| (value, id, entry.deadline.ttl(now)))
            .collect()
    }

    /// Every entry with its age, in the order of their values.
    pub fn iter(&self, now: Time) -> impl Iterator<Item = (ValueId, TicketId, Duration)> {
        self.entries.iter().map(move |(key, entry)| (key.0, key.1, now.saturating_sub(entry.since)))
    }

    pub fn next_expiry(&self) -> Option<(Time, ValueId, TicketId)> {
        self.expiries.first().copied()
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::*;

    #[test]
    fn an_inventory_ends_the_tickets_of_its_group_that_it_does_not_name() {
        let (mut tickets, ttl) = (OpenTickets::default(), Some(Duration::from_secs(5)));
        let values = [handle(1).value, handle(2).value, ValueId::new(GroupId(6), 0)];
        values.iter().for_each(|value| tickets.save((*value, TICKET, ttl), Time::ZERO));
        tickets.replace_group(GROUP, vec![(values[1], TICKET, None)], Time::ZERO);
        assert_eq!(values.map(|value| tickets.holds(value)), [false, true, true]);
        assert_eq!(tickets.next_expiry(), Some((Duration::from_secs(5), values[2], TICKET)));
    }
}
