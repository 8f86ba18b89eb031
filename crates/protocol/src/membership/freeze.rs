//! What a host does with its copies after a verdict that turned out to be false: it was declared dead, or a
//! recovery went on without entries that it had applied. See journal/decisions/freezing.md.
//!
//! The cluster has gone on as if those copies did not exist, so they can never count again. But they may be the
//! last, and then the host is *frozen*: it stays outside with its store, for an operator to salvage.
//!
//! Invariant: it gives up its copies only once each of their groups has, for a while, had another keeper that is
//! a member, renews its lease, and can have missed nothing that this host confirmed. No keeper will do for a
//! name that lost entries published, since the cluster frees its values.

use std::{collections::BTreeSet, time::Duration};

use crate::{GroupId, NodeId, membership::timing::Timing, table::Table};

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Freeze {
    /// The table that it had, if a recovery has lost some of that table's entries.
    lost_table: Option<Box<Table>>,
    /// The table that it had when it learned that it had been declared dead.
    table_at_death: Option<Box<Table>>,
    /// The groups with values of names that lost entries may have published.
    of_lost_names: BTreeSet<GroupId>,
    /// The groups of which it may have the last copies.
    last: BTreeSet<GroupId>,
    salvaged: BTreeSet<GroupId>,
    /// The cluster time since which there have been none.
    covered_since: Option<Duration>,
}

impl Freeze {
    pub fn note_lost_table(&mut self, table: Table) {
        self.lost_table.get_or_insert(Box::new(table));
        self.covered_since = None;
    }

    /// Some of the lost entries were about names.
    pub fn note_lost_names(&mut self, old: &Table, new: &Table) {
        let lost = old.published.editions("");
        let lost = lost.filter(|(name, edition)| new.published.edition(name) != Some(edition));
        self.of_lost_names.extend(lost.flat_map(|(_, edition)| &edition.ticket.groups));
        let kept = BTreeSet::from_iter(new.published.streams().tickets().map(|ticket| ticket.id));
        let lost = old.published.streams().tickets().filter(|ticket| !kept.contains(&ticket.id));
        self.of_lost_names.extend(lost.flat_map(|ticket| &ticket.groups));
    }

    pub fn note_death(&mut self, table: &Table) {
        self.table_at_death = Some(Box::new(table.clone()));
    }

    /// Later tables may have other objects under the names that its copies belong to.
    pub fn own_table(&self) -> Option<&Table> {
        self.table_at_death.as_deref().or(self.lost_table())
    }

    pub fn lost_table(&self) -> Option<&Table> {
        self.lost_table.as_deref()
    }

    pub fn last_groups(&self) -> &BTreeSet<GroupId> {
        &self.last
    }

    pub fn note_salvaged(&mut self) {
        self.salvaged.extend(&self.last);
    }

    pub fn is_salvaged(&self) -> bool {
        self.last.is_subset(&self.salvaged)
    }

    /// Says whether the host may go on. `kept` are the groups that it has values of, and `me` its id in the table.
    pub fn review(&mut self, table: &Table, me: Option<NodeId>, kept: &[GroupId]) -> bool {
        let is_last =
            |id: &GroupId| self.of_lost_names.contains(id) || self.is_last(table, me, *id);
        self.last = kept.iter().copied().filter(is_last).collect();
        if !self.last.is_empty() {
            self.covered_since = None;
            return false;
        }
        // By then a keeper that is frozen too has been missed, whatever it last sent.
        let wait = Timing::of(table.view.expel_after).lapse() * 2;
        let now = table.liveness.time;
        let is_needless = |id: &GroupId| !table.view.groups.contains_key(id);
        kept.iter().all(is_needless) || *self.covered_since.get_or_insert(now) + wait <= now
    }

    fn is_last(&self, table: &Table, me: Option<NodeId>, id: GroupId) -> bool {
        let view = &table.view;
        // A keeper that lost views replaced has missed what was put, and the tickets that were made, since.
        let own = self.lost_table.as_ref().and_then(|own| own.view.groups.get(&id));
        let changed = own.filter(|own| table.has_lost_view(own.epoch));
        let Some(group) = view.groups.get(&id) else {
            let is_unrecorded = !view.knows_group(id);
            return view.lost.contains(&id)
                || changed.is_some()
                || is_unrecorded && self.lost_table.is_some();
        };
        let covers = |keeper: &NodeId| {
            Some(*keeper) != me
                && view.members.contains_key(keeper)
                && !table.liveness.has_lapsed(*keeper, view)
                && changed.is_none_or(|own| own.keepers.contains(keeper))
        };
        // A record that comes after a death gives the store its place back.
        let keeps_its_place =
            self.lost_table.is_none() && me.is_some_and(|me| group.keepers.contains(&me));
        !keeps_its_place && !group.keepers.iter().any(covers)
    }
}
