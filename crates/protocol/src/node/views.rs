//! Moving to a new view: cutting off (rule 4), standing in and reporting (5), and taking over (6).

use std::{collections::BTreeSet, mem::take, sync::Arc};

use super::{Node, books::StandIn};
use crate::{Change, Group, GroupId, Health, NodeId, View};

impl Node {
    /// Moves to a later view in which this node is still a member. Views in between can be skipped.
    pub fn install(&mut self, view: Arc<View>) {
        let old = self.cx.replace_view(view.clone());
        let new_owner = groups_that_differ(&old, &view, |group| group.owner_since);
        let raised_barrier = view.barrier > old.barrier;

        let mut stand_ins = self.replace_peers(raised_barrier);
        for peer in self.peers.values_mut() {
            peer.account.changed.retain(|value| !new_owner.contains(&value.group()));
        }
        for value in self.holds.keys_where(|value, _| new_owner.contains(&value.group())) {
            self.relist(value);
        }
        stand_ins.sort_unstable();
        for stand_in in stand_ins {
            self.stand_in(stand_in);
        }
        for peer in view.members.keys() {
            if raised_barrier || !old.members.contains_key(peer) {
                self.send_books(*peer, true);
            }
        }

        self.keeper.install(&mut self.cx);
        self.open_groups = view.open_groups_of(self.cx.me()).map(|(id, _)| id).collect();
        self.review_puts();
        self.ticket_calls.install(&mut self.cx);
        self.copies_to_review.extend(self.copies.keys_where(|_, copy| !copy.is_complete()));
        self.settle();
    }

    /// The changes to the present view that this node knows to be safe, and believes to be useful.
    pub fn wanted_changes(&self, health: &Health) -> Vec<Change> {
        let mut changes = self.keeper.wanted_changes(&self.cx, health);
        changes.extend(self.wanted_groups(health));
        changes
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
            self.peers.keys().copied().filter(|peer| self.cx.view().has_expelled(*peer)).collect();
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
        }
        for member in self.cx.view().members.keys() {
            self.peers.entry(*member).or_default();
        }
        stand_ins
    }
}

/// The groups that are in only one of the views, or in both with different `since`.
fn groups_that_differ(old: &View, new: &View, since: fn(&Group) -> u64) -> BTreeSet<GroupId> {
    let ids = old.groups.keys().chain(new.groups.keys()).copied();
    ids.filter(|id| old.groups.get(id).map(since) != new.groups.get(id).map(since)).collect()
}
