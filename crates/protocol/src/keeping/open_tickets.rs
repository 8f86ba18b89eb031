//! Open tickets, as a keeper stores them.
//!
//! Anyone may load an open ticket, so no worker's node can hold it. Each keeper of each of its values
//! has an entry for it instead, and a value with an entry is not freed. A published ticket is kept in
//! the same way, with its name as a label.
//!
//! Invariant: `expiries` has exactly the entries that have a time limit, and `by_ticket` all of them.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Bound,
    sync::Arc,
    time::Duration,
};

use crate::{
    EntryKey, GroupId, NodeId, Term, TicketEntry, TicketId, TicketPage, Time, ValueId, WorkerId,
    context::Context, deadline::Deadline,
};

pub(crate) const FIRST_TICKET: TicketId =
    TicketId { maker: WorkerId { node: NodeId(0), index: 0 }, serial: 0 };

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct OpenTickets {
    entries: BTreeMap<EntryKey, Entry>,
    expiries: BTreeSet<(Time, ValueId, TicketId)>,
    by_ticket: BTreeSet<(TicketId, ValueId)>,
}

#[derive(Clone, Debug, Hash)]
struct Entry {
    since: Time,
    deadline: Deadline,
    label: Option<Arc<str>>,
}

impl OpenTickets {
    /// Saving an entry again keeps its age.
    pub fn save(&mut self, (value, id, term): TicketEntry, cx: &Context) {
        let now = cx.now();
        let since = self.entries.get(&(value, id)).map_or(now, |entry| entry.since);
        self.end(value, id);
        let (ttl, label) = match term {
            Term::Open(ttl) => (ttl, None),
            Term::Published(label) => (None, Some(label)),
        };
        let deadline = Deadline::after(ttl, now);
        self.entries.insert((value, id), Entry { since, deadline, label });
        self.by_ticket.insert((id, value));
        self.expiries.extend(deadline.time().map(|at| (at, value, id)));
    }

    pub fn end(&mut self, value: ValueId, id: TicketId) {
        let Some(entry) = self.entries.remove(&(value, id)) else { return };
        self.by_ticket.remove(&(id, value));
        if let Some(at) = entry.deadline.time() {
            assert!(self.expiries.remove(&(at, value, id)), "{id} had a time limit and no expiry");
        }
    }

    pub fn end_all_of(&mut self, value: ValueId) {
        for id in self.entries_of(value).map(|(key, _)| key.1).collect::<Vec<_>>() {
            self.end(value, id);
        }
    }

    /// Ends those of the group's entries that the page would have named if its sender had them.
    pub fn end_unnamed(&mut self, group: GroupId, after: Option<EntryKey>, page: &TicketPage) {
        let spanned = self.in_group(group, after).map(|(key, _)| *key);
        let spanned = spanned.take_while(|key| page.end().is_none_or(|end| *key <= end));
        let is_unnamed =
            |key: &EntryKey| page.entries.binary_search_by_key(key, |e| (e.0, e.1)).is_err();
        for (value, id) in spanned.filter(is_unnamed).collect::<Vec<_>>() {
            self.end(value, id);
        }
    }

    pub fn end_group(&mut self, group: GroupId) {
        self.end_unnamed(group, None, &TicketPage::default());
    }

    pub fn holds(&self, value: ValueId) -> bool {
        self.of(value).next().is_some()
    }

    /// Each of the value's tickets, and when this node first had it.
    pub fn of(&self, value: ValueId) -> impl Iterator<Item = (TicketId, Time)> {
        self.entries_of(value).map(|(key, entry)| (key.1, entry.since))
    }

    pub fn page(&self, cx: &Context, group: GroupId, after: Option<EntryKey>) -> TicketPage {
        let now = cx.now();
        let term = |entry: &Entry| match &entry.label {
            Some(label) => Term::Published(label.clone()),
            None => Term::Open(entry.deadline.ttl(now)),
        };
        let mut rest = self.in_group(group, after).map(|(&(value, id), e)| (value, id, term(e)));
        let entries = rest.by_ref().take(cx.settings().page_limit).collect();
        TicketPage { entries, has_more: rest.next().is_some() }
    }

    /// The values that this ticket holds in the group.
    pub fn values_of(&self, id: TicketId, group: GroupId) -> Vec<ValueId> {
        self.values_from(id, group).take_while(|value| value.group() == group).collect()
    }

    /// The values that have an entry for this ticket, in order.
    pub fn all_values_of(&self, id: TicketId) -> impl Iterator<Item = ValueId> {
        self.values_from(id, GroupId(0))
    }

    fn values_from(&self, id: TicketId, group: GroupId) -> impl Iterator<Item = ValueId> {
        let onward = self.by_ticket.range((id, ValueId::new(group, 0))..);
        onward.take_while(move |key| key.0 == id).map(|key| key.1)
    }

    /// Absent unless the ticket is a published one.
    pub fn label(&self, value: ValueId, id: TicketId) -> Option<&str> {
        self.entries.get(&(value, id))?.label.as_deref()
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

    fn entries_of(&self, value: ValueId) -> impl Iterator<Item = (&(ValueId, TicketId), &Entry)> {
        self.entries.range((value, FIRST_TICKET)..).take_while(move |(key, _)| key.0 == value)
    }

    fn in_group(
        &self,
        group: GroupId,
        after: Option<EntryKey>,
    ) -> impl Iterator<Item = (&EntryKey, &Entry)> {
        let start = Bound::Included((ValueId::new(group, 0), FIRST_TICKET));
        let entries = self.entries.range((after.map_or(start, Bound::Excluded), Bound::Unbounded));
        entries.take_while(move |(key, _)| key.0.group() == group)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::*;

    /// A load replaces this many names at once. Searching the group for each would take minutes.
    #[test]
    fn many_published_tickets_are_ended_without_a_search() {
        let (mut tickets, cx) = (OpenTickets::default(), context(B));
        let all =
            (0..200_000).map(|serial| (ValueId::new(GROUP, serial), TicketId { serial, ..TICKET }));
        for (value, id) in all.clone() {
            tickets.save((value, id, Term::Open(None)), &cx);
            tickets.save((ValueId::new(GroupId(6), 0), id, Term::Open(None)), &cx);
        }
        let began = std::time::Instant::now();
        for (value, id) in all {
            assert_eq!(tickets.values_of(id, GROUP), [value]);
            tickets.end(value, id);
            assert_eq!(tickets.all_values_of(id).count(), 1);
            assert!(began.elapsed().as_secs() < 20, "the node would have lost its lease");
        }
    }

    #[test]
    fn an_inventory_ends_the_tickets_of_its_group_that_it_does_not_name() {
        let (mut tickets, ttl) = (OpenTickets::default(), Some(Duration::from_secs(5)));
        let cx = context(B);
        let values = [handle(1).value, handle(2).value, ValueId::new(GroupId(6), 0)];
        values.iter().for_each(|value| tickets.save((*value, TICKET, Term::Open(ttl)), &cx));
        let page =
            TicketPage { entries: vec![(values[1], TICKET, Term::Open(None))], has_more: false };
        tickets.end_unnamed(GROUP, None, &page);
        tickets.save(page.entries[0].clone(), &cx);
        assert_eq!(values.map(|value| tickets.holds(value)), [false, true, true]);
        assert_eq!(tickets.next_expiry(), Some((Duration::from_secs(5), values[2], TICKET)));
    }
}
