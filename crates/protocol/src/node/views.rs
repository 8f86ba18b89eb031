//! Moving to a new view: cutting off (rule 4), standing in and reporting (5), and taking over (6).

use std::{
    collections::BTreeSet,
    mem::{replace, take},
    sync::Arc,
};

use super::{Node, books::StandIn};
use crate::{Change, Flaw, Gap, Group, GroupId, NodeId, View};

impl Node {
    /// Moves to a later view in which this node is still a member. Views in between can be skipped.
    pub fn install(&mut self, view: Arc<View>) {
        assert!(view.number > self.view.number && view.members.contains_key(&self.me));
        let old = replace(&mut self.view, view.clone());
        let new_owner = groups_that_differ(&old, &view, |group| group.owner_since);
        let new_keepers = groups_that_differ(&old, &view, |group| group.keepers_since);
        let raised_barrier = view.barrier > old.barrier;

        let mut stand_ins = self.replace_peers(raised_barrier);
        self.awaiting_reports |= raised_barrier;
        self.void_mirrorings(&new_keepers);
        new_keepers.iter().for_each(|group| self.brief_new_keepers(*group, &old));
        for &group in &new_keepers {
            self.take_up_role(group, new_owner.contains(&group), &old);
        }
        self.review_puts();

        for peer in self.peers.values_mut() {
            peer.account.changed.retain(|value| !new_owner.contains(&value.group()));
        }
        for value in self.holds.keys_where(|value, _| new_owner.contains(&value.group())) {
            self.relist(value);
        }
        self.review_witnessing(&new_owner);
        self.review_probations(&new_keepers, &old);
        self.review_mirrorings();
        self.close_filled_gaps();
        stand_ins.sort_unstable();
        for stand_in in stand_ins {
            self.stand_in(stand_in);
        }
        self.offer_tickets(&old);
        self.announce_stranded();
        for peer in view.members.keys() {
            if raised_barrier || !old.members.contains_key(peer) {
                self.send_books(*peer, true);
            }
        }
        if self.settings.has(Flaw::NoBarrier) {
            self.strike_expelled();
        }

        self.review_returned_containers();
        self.ask_again(|group| new_keepers.contains(&group));
        for value in self.copies.keys_where(|_, copy| !copy.is_complete()) {
            if new_keepers.contains(&value.group()) {
                // A backup confirms nothing until it is asked again. The inventory may yet make it
                // discard this copy, and the owner would take the confirmation for a later one.
                let confirms = self.owns(value.group());
                self.copies.entry(value).and_modify(|copy| {
                    (copy.pulling, copy.unconfirmed) =
                        (None, copy.unconfirmed.filter(|_| confirms));
                    copy.is_asking_if_lost = false;
                });
            }
            self.copies_to_review.push(value);
        }
        self.settle();
    }

    /// The changes to the present view that this node, as an owner, knows to be safe.
    pub fn wanted_changes(&self) -> Vec<Change> {
        let awaited = self.awaited_groups();
        let owned = self.ledgers.iter().filter(|(id, _)| self.owns(**id));
        owned
            .filter_map(|(&id, ledger)| {
                let group = &self.view.groups[&id];
                let is_empty = ledger.records.is_empty() && !ledger.rebuilding;
                let is_mirrored = || {
                    ledger.records.values().all(|record| record.unsaved_on.is_empty())
                        && self.mirrorings.values().all(|mirroring| mirroring.group != id)
                };
                if is_empty && group.creator != self.me && !awaited.contains(&id) {
                    Some(Change::Retire(id))
                } else if self.view.relieved_keepers(group).is_some() {
                    let ready = is_mirrored() || self.settings.has(Flaw::DrainEarly);
                    ready.then_some(Change::Relieve(id))
                } else {
                    self.can_settle(id).then_some(Change::Settle(id))
                }
            })
            .chain(self.spends_to_record())
            .chain(self.backups_to_replace())
            .chain(self.needs_another_backup().then_some(Change::Widen(self.me)))
            .collect()
    }

    /// Makes the peers match the view. Returns the stand-ins that the next report must have.
    fn replace_peers(&mut self, raised_barrier: bool) -> Vec<StandIn> {
        let mut stand_ins = Vec::new();
        if raised_barrier {
            // Any that are unacknowledged go again, since their owners may have changed.
            let batches = self.peers.values_mut().flat_map(|peer| &mut peer.account.in_flight);
            stand_ins.extend(batches.flat_map(|batch| take(&mut batch.stand_ins)));
        }
        let expelled: Vec<NodeId> =
            self.peers.keys().copied().filter(|peer| self.view.has_expelled(*peer)).collect();
        for receiver in expelled {
            self.end_mail_with(receiver);
            self.hurried.remove(&receiver);
            let Some(peer) = self.peers.remove(&receiver) else { continue };
            let uncovered = peer.account.uncovered.iter();
            stand_ins.extend(uncovered.map(|(_, &(handle, sender))| StandIn {
                handle,
                sender,
                receiver,
            }));
            for batch in peer.account.in_flight {
                self.release_added_tickets(batch.tickets);
            }
        }
        for member in self.view.members.keys() {
            self.peers.entry(*member).or_default();
        }
        stand_ins
    }

    fn take_up_role(&mut self, id: GroupId, has_new_owner: bool, old: &View) {
        let (view, me) = (self.view.clone(), self.me);
        let Some(group) = view.groups.get(&id).filter(|group| group.keepers.contains(&me)) else {
            return self.leave_group(id);
        };
        let term = |group: &Group| group.predecessors_since.get(&me).copied();
        if old.groups.get(&id).is_some_and(|before| term(before) != term(group)) {
            // It may have been let go and named again in views that it skipped.
            self.leave_group(id);
        }
        let ledger = self.ledgers.entry(id).or_default();
        let is_new = group.owner() == group.creator && !old.groups.contains_key(&id);
        if is_new && group.keepers_since == group.owner_since {
            ledger.is_informed = true;
        } else if group.owner() == self.me {
            // An owner that is new has raised the barrier, so the reports that end this will come.
            ledger.rebuilding |= has_new_owner && !is_new;
            if !replace(&mut ledger.is_informed, true) && !is_new {
                // No ticket can have been made since this node became a keeper, as it confirmed none.
                let since = group.predecessors_since.get(&self.me).copied().unwrap_or(0);
                ledger.gap = Some(Gap::until(since));
            }
            self.send_inventory(id);
        }
    }

    fn leave_group(&mut self, id: GroupId) {
        let records = self.ledgers.get(&id).map(|l| l.records.keys_where(|_, _| true));
        records.into_iter().flatten().for_each(|value| self.forget_record(value));
        self.ledgers.remove(&id);
    }
}

/// The groups that are in only one of the views, or in both with different `since`.
fn groups_that_differ(old: &View, new: &View, since: fn(&Group) -> u64) -> BTreeSet<GroupId> {
    let ids = old.groups.keys().chain(new.groups.keys()).copied();
    ids.filter(|id| old.groups.get(id).map(since) != new.groups.get(id).map(since)).collect()
}
