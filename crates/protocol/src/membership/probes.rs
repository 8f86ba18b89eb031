//! Whom a node tries although it has nothing to say, so that an idle cluster notices silence too.
//!
//! Invariant: a group's owner and followers try each other, and each member is tried by the nearest one
//! before it that runs. A single doubt then has [others](super::suspects) try.

use std::collections::BTreeSet;

use crate::{NodeId, Settings, Time, View, membership::reach::patience};

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Probes {
    fellow_keepers: BTreeSet<NodeId>,
    /// Those of them that are newcomers to this node's groups.
    pub newcomers: BTreeSet<NodeId>,
    /// The other members, from the next id onwards.
    ring: Vec<NodeId>,
    /// Absent while there is no other member.
    next_at: Option<Time>,
}

impl Probes {
    pub fn install(&mut self, now: Time, settings: &Settings, me: NodeId, view: &View) {
        self.fellow_keepers.clear();
        self.newcomers.clear();
        for group in view.groups.values().filter(|group| group.names(me)) {
            match group.owner {
                Some(owner) if owner == me => {
                    self.fellow_keepers.extend(group.followers());
                    self.newcomers.extend(group.newcomer);
                }
                owner => self.fellow_keepers.extend(owner),
            }
        }
        let members = view.members.keys().copied();
        self.ring =
            members.clone().filter(|it| *it > me).chain(members.filter(|it| *it < me)).collect();
        let next_at = self.next_at.unwrap_or(now + patience(settings));
        self.next_at = (!self.ring.is_empty()).then_some(next_at);
    }

    pub fn next_at(&self) -> Option<Time> {
        self.next_at
    }

    /// A neighbour that is doubted may not be trying the next, so this node does.
    pub fn neighbours(&self, doubts: &BTreeSet<NodeId>) -> BTreeSet<NodeId> {
        let next = self.ring.iter().find(|node| !doubts.contains(node));
        self.fellow_keepers.iter().chain(next).copied().collect()
    }

    /// The peers to try now.
    pub fn take_due(
        &mut self,
        now: Time,
        settings: &Settings,
        doubts: &BTreeSet<NodeId>,
    ) -> BTreeSet<NodeId> {
        let Some(next_at) = self.next_at.as_mut().filter(|at| **at <= now) else {
            return BTreeSet::new();
        };
        *next_at = now + patience(settings);
        self.neighbours(doubts)
    }
}
