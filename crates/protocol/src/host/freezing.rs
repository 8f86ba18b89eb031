//! A host that a verdict has wronged. [`crate::membership::freeze`] has the rule.

use super::{Host, HostEvent};
use crate::{Event, Flaw, Handle, membership::freeze::Freeze, table::Table};

impl Host {
    /// Whether it stays out of the cluster, since it may have the last copies of some values.
    pub fn is_frozen(&self) -> bool {
        self.freeze().is_some()
    }

    /// Those copies. There are none unless it is frozen.
    pub fn last_copies(&self) -> Vec<Handle> {
        let Some(freeze) = self.freeze() else { return Vec::new() };
        self.store.values().filter(|it| freeze.last_groups().contains(&it.value.group())).collect()
    }

    /// [`Self::last_copies`] are safe elsewhere, so the process may stop. It stays frozen.
    pub fn note_salvaged(&mut self) {
        self.membership.freeze.iter_mut().for_each(Freeze::note_salvaged);
    }

    /// The table that its copies go with. That is the cluster's, unless a verdict has wronged it.
    pub fn own_table(&self) -> Option<&Table> {
        self.membership.freeze.as_ref().and_then(Freeze::own_table).or(self.table.as_ref())
    }

    pub(super) fn freeze(&self) -> Option<&Freeze> {
        self.membership.freeze.as_ref().filter(|it| !it.last_groups().is_empty())
    }

    /// For a host that is no member. Call it whenever the view or the liveness has changed.
    pub(super) fn review_freeze(&mut self) {
        let Some(table) = &self.table else { return };
        self.membership.look_for_own_death(table, table);
        if self.membership.freeze.is_none() {
            return;
        }
        let (me, is_flawed) =
            (self.membership.id_in(&table.view), self.settings.has(Flaw::NeverFreeze));
        let kept = if is_flawed { Vec::new() } else { self.store.groups_with_values() };
        let Some(over) = self.membership.freeze.take_if(|it| it.review(table, me, &kept)) else {
            return;
        };
        // After a death it need only join, since a member discards what its view does not give it.
        if over.lost_table().is_some() {
            let discards = self.store.values().map(|it| HostEvent::Node(Event::Discard(it.value)));
            self.events.extend(discards);
            self.store.empty();
            self.membership.note_emptied();
        }
        self.membership.hurry();
    }
}
