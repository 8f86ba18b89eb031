//! Passing over a new backup that never answers.
//!
//! A view may name a host that has just fallen silent as a group's new backup. The group would have
//! one copy of everything until that host's own expulsion. So a new backup is on probation until it
//! first confirms anything, and if that takes too long its owner asks for another.
//!
//! That is safe because nothing relies on a backup that has confirmed nothing. It must stay true while
//! the request is on its way, so the owner takes no message from that host until the next view.

use std::{collections::BTreeSet, time::Duration};

use super::Node;
use crate::{Change, Flaw, GroupId, NodeId, Time, View};

#[derive(Clone, Debug, Hash)]
pub(super) struct Probation {
    backup: NodeId,
    since: Time,
    /// Those that came before it. None is tried twice, so the views come to an end.
    passed_over: BTreeSet<NodeId>,
    /// The host that this owner has asked for instead, in the present view.
    successor: Option<NodeId>,
}

impl Node {
    /// Asks for other backups in place of the new ones that have not answered within `patience`.
    /// Call it just before proposing [`Self::wanted_changes`], since it stops listening to them.
    pub fn pass_over_silent_backups(&mut self, patience: Duration) {
        for group in self.probations.keys().copied().collect::<Vec<_>>() {
            let Probation { since, passed_over, .. } = &self.probations[&group];
            // Twice as long each time, in case the fault is this node's own.
            let patience = patience * (1 << passed_over.len().min(4));
            if *since + patience <= self.now {
                let successor = self.successor_in(group);
                self.probations
                    .entry(group)
                    .and_modify(|probation| probation.successor = successor);
            }
        }
    }

    pub(super) fn backups_to_replace(&self) -> impl Iterator<Item = Change> {
        let probations = self.probations.iter();
        probations.filter_map(|(group, p)| Some(Change::ReplaceBackup(*group, p.successor?)))
    }

    pub(super) fn is_passing_over(&self, peer: NodeId) -> bool {
        self.probations.values().any(|p| p.backup == peer && p.successor.is_some())
            && !self.settings.has(Flaw::HearPassedOver)
    }

    /// A request can take effect only in the very next view, so each one has now done so or failed.
    pub(super) fn review_probations(&mut self, new_keepers: &BTreeSet<GroupId>, old: &View) {
        self.probations.values_mut().for_each(|probation| probation.successor = None);
        for &group in new_keepers {
            let last = self.probations.remove(&group);
            let &[backup] = self.backups_of(group).as_slice() else { continue };
            // Nothing is saved without this node, so it would know of anything that the backup had confirmed.
            let has_served = old.groups.get(&group).is_some_and(|g| g.keepers.contains(&backup))
                && last.as_ref().is_none_or(|last| last.backup != backup);
            if self.owns(group) && self.awaits_inventory(group) && !has_served {
                let earlier =
                    last.into_iter().flat_map(|p| p.passed_over.into_iter().chain([p.backup]));
                let passed_over = earlier.collect();
                let probation = Probation { backup, since: self.now, passed_over, successor: None };
                self.probations.insert(group, probation);
                self.count_as_ticket_witness(group, backup);
            }
        }
    }

    /// Only a host that has reported since the last loss, so an owner that is cut off asks for nobody.
    fn successor_in(&self, group: GroupId) -> Option<NodeId> {
        let Probation { backup, passed_over, .. } = &self.probations[&group];
        let heard = self.peers.iter().filter(|(_, peer)| peer.reported >= self.view.barrier);
        let untried = heard.map(|(n, _)| *n).filter(|n| n != backup && !passed_over.contains(n));
        self.view.best_backup(self.me, untried)
    }
}
