//! What becomes of the published tickets that were made in entries which a recovery lost.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use super::Store;
use crate::{GroupId, TicketId, table::published::Published};

/// Their number is that of names times that of values. Past it, a lost ticket goes on holding its value.
const MOST_INHERITED: usize = 250_000;

impl Store {
    /// Ends the published tickets that are not in the table, since nobody else would.
    ///
    /// Lost entries may also have ended the ticket of an edition that is current again. The table names
    /// only its groups, so it inherits every value that a lost ticket holds in those.
    pub(crate) fn end_unpublished(&mut self, published: &Published) {
        let editions = published.editions("").map(|(_, edition)| edition.ticket.id);
        let known =
            BTreeSet::from_iter(editions.chain(published.intents()).chain(published.discards()));
        let heirs = self.editions_without_tickets(published);
        let mut room = MOST_INHERITED;
        for (value, id) in self.tickets() {
            let is_lost = self.keeper.label(value, id).is_some() && !known.contains(&id);
            let heirs = heirs.get(&value.group()).map_or(&[][..], Vec::as_slice);
            if is_lost && heirs.len() <= room {
                room -= heirs.len();
                for (heir, name) in heirs {
                    self.keeper.tickets.share(value, id, *heir, name.clone());
                }
                self.keeper.tickets.end(value, id);
            }
        }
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
