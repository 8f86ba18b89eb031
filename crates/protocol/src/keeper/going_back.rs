//! What becomes of the published tickets that were made in entries which a recovery lost.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use super::Store;
use crate::{GroupId, TicketId, Time, table::published::Published};

/// Their number is that of names times that of values. Past it, one ticket that is not in the table holds each value.
const MOST_INHERITED: usize = 250_000;

impl Store {
    pub(crate) fn has_replica(&self, group: GroupId) -> bool {
        self.keeper.replicas.contains_key(&group)
    }

    /// Ends the published tickets that are not in the table, since nobody else would.
    ///
    /// Lost entries may also have ended the ticket of an edition that is current again. The table names
    /// only its groups, so it inherits every value in those that a name has held. Only a host that `was_keeper`
    /// before those entries knows which that is, and on any other it inherits them all.
    pub(crate) fn end_unpublished(
        &mut self,
        published: &Published,
        was_keeper: impl Fn(GroupId) -> bool,
        now: Time,
    ) {
        let editions = published.editions("").map(|(_, edition)| edition.ticket.id);
        let known =
            BTreeSet::from_iter(editions.chain(published.intents()).chain(published.discards()));
        let heirs = self.editions_without_tickets(published);
        let mut lost = self.tickets();
        let tickets = &mut self.keeper.tickets;
        lost.retain(|(value, id)| tickets.label(*value, *id).is_some() && !known.contains(id));
        let (mut room, mut left_over) = (MOST_INHERITED, BTreeSet::new());
        for (group, heirs) in heirs {
            let (values, knows) = (&self.keeper.replicas[&group].values, was_keeper(group));
            for value in values.after(None).map(|(handle, _)| handle.value) {
                if knows && !tickets.was_published(value) {
                    continue;
                }
                if heirs.len() <= room {
                    room -= heirs.len();
                    heirs
                        .iter()
                        .for_each(|(heir, name)| tickets.share(value, *heir, name.clone(), now));
                    continue;
                }
                left_over.insert(value);
                if lost.binary_search_by_key(&value, |it| it.0).is_err() {
                    let (heir, name) = heirs[0].clone();
                    tickets.share(value, TicketId { serial: u64::MAX, ..heir }, name, now);
                }
            }
        }
        lost.retain(|(value, _)| !left_over.contains(value));
        lost.into_iter().for_each(|(value, id)| tickets.end(value, id));
    }

    fn editions_without_tickets(
        &self,
        published: &Published,
    ) -> BTreeMap<GroupId, Vec<(TicketId, Arc<str>)>> {
        let mut found = BTreeMap::<_, Vec<_>>::new();
        for (name, edition) in published.editions("") {
            let id = edition.ticket.id;
            for &group in &edition.ticket.groups {
                if self.keeper.replicas.contains_key(&group)
                    && self.keeper.tickets.values_of(id, group).is_empty()
                {
                    found.entry(group).or_default().push((id, name.into()));
                }
            }
        }
        found
    }
}
