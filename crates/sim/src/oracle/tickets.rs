//! Open tickets through any number of losses: one that has ended stays ended, and one that has not
//! keeps its values unless the hosts that had them have died.
//!
//! Which tickets hold a value is read from its owner's listing, as `moorings why` would show it.

use std::collections::{BTreeMap, BTreeSet};

use moorings_protocol::{
    Group, GroupId, Listing, NodeId, TicketId, TicketKind, Time, ValueId, View,
};

use super::{
    Machines, Oracle, TicketState, Verdict, ensure,
    values::{copies_due, keepers, machines},
};
use crate::cluster::Cluster;

/// A gap must close if its group has had no more sets of keepers than this since it was settled.
const SETS_REMEMBERED: usize = 16;

/// What one value of an open ticket rests on.
#[derive(Clone, Copy, Debug)]
pub struct Support {
    value: ValueId,
    /// The latest keepers that are known to have had the ticket.
    bearers: Machines,
    /// How many of them had the bytes too, less each host that has since died with the bytes.
    lives: u32,
}

/// Who has kept each group.
#[derive(Default)]
pub(super) struct History {
    /// The present keepers, and those that were expelled as keepers since the group was settled.
    keepers: BTreeSet<(GroupId, NodeId)>,
    /// How many sets of keepers each group has had since it was last settled, and the latest.
    successions: BTreeMap<GroupId, (usize, u64)>,
    /// The groups of which one of those has died, or that have had too many sets, until settled.
    past_recall: BTreeSet<GroupId>,
    /// The nodes whose hosts have lived to hear of their expulsion, and so can speak for them.
    pub ended: BTreeSet<NodeId>,
}

impl Oracle {
    /// The making of a ticket has returned to a worker whose node has this view.
    pub(super) fn note_made(&mut self, cluster: &Cluster, view: &View, index: usize) {
        let ticket = &self.tickets[index].ticket;
        if ticket.kind != TicketKind::Open {
            return;
        }
        let support = ticket.handles.iter().map(|handle| {
            let (value, keepers) = (handle.value, keepers(view, handle.value));
            let running = keepers.iter().filter_map(|keeper| {
                let node = cluster.node(cluster.registry.machine_of(*keeper));
                node.filter(|node| node.id() == *keeper)
            });
            // A drain may be about to leave it to the others, on the word of one that has since died.
            let is_draining = keepers.len() as u32 > copies_due(cluster);
            let gone = if is_draining { keepers.len() - running.clone().count() } else { 0 };
            let copies = running.filter(|n| n.has_copy(value) && !n.spares().contains(&value));
            let lives = copies_due(cluster).min(copies.count() as u32).saturating_sub(gone as u32);
            Support { value, bearers: machines(cluster, keepers), lives }
        });
        self.tickets[index].support = support.collect();
    }

    /// The value is on all its keepers, so the tickets that they know are as safe as new ones.
    pub(super) fn note_tickets_repaired(&mut self, listing: &Listing, on_keepers: Machines) {
        for (id, _) in &listing.open_tickets {
            let states = self.tickets.iter_mut().filter(|state| state.ticket.id == *id);
            let supports = states.flat_map(|state| &mut state.support);
            for support in supports.filter(|support| support.value == listing.value) {
                (support.bearers, support.lives) = (on_keepers, on_keepers.count_ones());
            }
        }
    }

    pub(super) fn note_keepers(&mut self, cluster: &Cluster) {
        let view = &cluster.registry.view;
        let is_let_go = |(id, node): &(GroupId, NodeId)| {
            let group = view.groups.get(id);
            let has_left = |g: &Group| view.members.contains_key(node) || !g.is_unsettled();
            group.is_none_or(|g| has_left(g) && !g.keepers.contains(node))
        };
        self.history.keepers.retain(|keeper| !is_let_go(keeper));
        for (id, group) in &view.groups {
            self.history.keepers.extend(group.keepers.iter().map(|keeper| (*id, *keeper)));
            let (sets, latest) = self.history.successions.entry(*id).or_default();
            let is_new = std::mem::replace(latest, group.keepers_since) != group.keepers_since;
            *sets = if group.is_unsettled() { *sets + usize::from(is_new) } else { 0 };
            self.history.past_recall.extend((*sets > SETS_REMEMBERED).then_some(*id));
            if !group.is_unsettled() && !group.keepers.iter().any(|node| self.is_lost(*node)) {
                self.history.past_recall.remove(id);
            }
        }
        for support in self.tickets.iter_mut().flat_map(|state| &mut state.support) {
            if view.members.is_empty() || self.given_up.contains(&support.value.group()) {
                support.lives = 0;
            }
        }
    }

    /// Call it while the machine is still known to have its copies.
    pub(super) fn note_death(&mut self, cluster: &Cluster, machine: usize) {
        let History { keepers, past_recall, .. } = &mut self.history;
        let here = keepers.iter().filter(|(_, node)| cluster.registry.machine_of(*node) == machine);
        past_recall.extend(here.map(|(group, _)| group));
        for support in self.tickets.iter_mut().flat_map(|state| &mut state.support) {
            if self.values[&support.value].copies & 1 << machine != 0 {
                support.lives = support.lives.saturating_sub(1);
            }
        }
    }

    /// Whether the group's owner may never learn which tickets it had. A keeper has died, or was
    /// expelled before it heard that it had joined.
    pub(super) fn may_stay_in_doubt(&self, group: GroupId) -> bool {
        let is_unaccounted_for = |(id, node): &(GroupId, NodeId)| {
            *id == group && self.is_lost(*node) && !self.history.ended.contains(node)
        };
        self.history.past_recall.contains(&group)
            || self.history.keepers.iter().any(is_unaccounted_for)
    }

    /// Whether the ticket must work once every host is back, however many have been away.
    pub fn outlasts_losses(&self, state: &TicketState, now: Time, spenders: u32) -> bool {
        self.is_unspent(state, now, spenders)
            && !state.support.is_empty()
            && state.support.iter().all(|support| support.lives > 0)
    }

    pub(super) fn bearers(&self, state: &TicketState, value: ValueId) -> Machines {
        let support = state.support.iter().find(|support| support.value == value);
        support.map_or(0, |support| support.bearers)
    }

    /// No host has the value any more, and the last did not die with it.
    pub(super) fn check_no_ticket_needs(&self, now: Time, value: ValueId) -> Verdict {
        for state in &self.tickets {
            let needs_it = state.support.iter().any(|support| support.value == value)
                && self.outlasts_losses(state, now, 0);
            ensure!(!needs_it, NotFreedEarly, "the last copy of {value} is gone: {state:?}");
        }
        Ok(())
    }

    pub(super) fn check_no_ticket_revives(&self, cluster: &Cluster) -> Verdict {
        let nodes = (0..cluster.machines.len()).filter_map(|machine| cluster.node(machine));
        for value in nodes.flat_map(|node| node.values_with_open_tickets()) {
            for id in self.tickets_holding(cluster, value) {
                let has_ended = self.ended_tickets.contains(&id);
                ensure!(!has_ended, StaysEnded, "{id:?} has ended, and holds {value} again");
            }
        }
        Ok(())
    }

    /// Every host is back, and has had time.
    pub(super) fn check_tickets_are_back(&self, cluster: &Cluster) -> Verdict {
        for state in self.tickets.iter().filter(|t| self.outlasts_losses(t, cluster.now, 0)) {
            for &Support { value, .. } in &state.support {
                let on_keepers = machines(cluster, keepers(&cluster.registry.view, value));
                let is_back = self.tickets_holding(cluster, value).contains(&state.ticket.id)
                    && self.values[&value].copies & on_keepers == on_keepers;
                ensure!(is_back, Saved, "{value} or its ticket has not come back: {state:?}");
            }
        }
        Ok(())
    }

    /// Nothing is held any more, so the view may keep a trace of a loss only with a reason.
    pub fn check_view_is_tidy(&self, cluster: &Cluster) -> Verdict {
        for (id, group) in &cluster.registry.view.groups {
            let is_tidy = group.owner() == group.creator && group.spent.is_empty();
            let is_excused = self.may_stay_in_doubt(*id);
            ensure!(is_tidy || is_excused, Reclaimed, "the view still has {id:?}: {group:?}");
        }
        Ok(())
    }

    /// As the value's present owner has it, once that knows that it is the owner.
    pub(super) fn listing(&self, cluster: &Cluster, value: ValueId) -> Option<Listing> {
        let group = cluster.registry.view.group_of(value).filter(|g| !self.is_lost(g.owner()))?;
        let owner = cluster.node(cluster.registry.machine_of(group.owner()))?;
        let is_current = owner.id() == group.owner() && owner.view().number >= group.owner_since;
        owner.listing(value).filter(|_| is_current)
    }

    pub(super) fn tickets_holding(&self, cluster: &Cluster, value: ValueId) -> Vec<TicketId> {
        let tickets = self.listing(cluster, value).into_iter().flat_map(|l| l.open_tickets);
        tickets.map(|(id, _)| id).collect()
    }
}
