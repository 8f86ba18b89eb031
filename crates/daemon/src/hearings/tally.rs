//! What the members have said in one hearing, and whether those that have not could know better.
//!
//! A node whose process has ended knows nothing. Any other that is unheard is **silent**, and then:
//!
//! - A confirmed edition is with every keeper of its body. So each group needs a keeper that is heard.
//! - A claim of a worker's name is put to a majority. So half of the members must be heard.
//! - A node that has never heard from the silent one can't speak for it: the registry on which it
//!   joined may have been an old one.

use std::{collections::BTreeSet, sync::Arc};

use moorings_protocol::{Group, NodeId, View, WorkerId, published::Sighting};
use serde::{Deserialize, Serialize};

use super::Subject;

/// One member's answer, or a page of it.
#[derive(Default, Serialize, Deserialize)]
pub struct Word {
    pub view: u64,
    /// The members that have been silent since before it joined.
    pub strangers: Vec<NodeId>,
    pub editions: Vec<Sighting>,
    pub has_more: bool,
    /// Its own worker that has the name, and others' that may.
    pub workers: Vec<WorkerId>,
}

#[derive(Clone, Default)]
pub struct Heard {
    /// No running node knows of anything else. Only then may a name be called unknown, or free.
    pub is_conclusive: bool,
    pub editions: BTreeSet<Sighting>,
    /// The worker that has the name, by its own node's word.
    pub holder: Option<WorkerId>,
}

pub struct Tally {
    /// The asker's, when it asked.
    view: Arc<View>,
    unheard: BTreeSet<NodeId>,
    given_up: BTreeSet<NodeId>,
    /// The members that are strangers to all who have been heard.
    strangers: BTreeSet<NodeId>,
    /// The nodes that are said to have a worker with the name.
    rumoured: BTreeSet<NodeId>,
    is_behind: bool,
    heard: Heard,
}

impl Tally {
    pub fn new(view: Arc<View>) -> Self {
        let members = BTreeSet::from_iter(view.members.keys().copied());
        let (given_up, rumoured, is_behind, heard) = Default::default();
        let (unheard, strangers) = (members.clone(), members);
        Self { view, unheard, given_up, strangers, rumoured, is_behind, heard }
    }

    /// Gives the edition after which the member must be asked again, if it has more.
    pub fn count(&mut self, member: NodeId, word: Word) -> Option<Sighting> {
        let last = word.editions.last().filter(|_| word.has_more).cloned();
        self.is_behind |= word.view > self.view.number;
        self.strangers.retain(|node| word.strangers.contains(node));
        self.rumoured.extend(word.workers.iter().map(|worker| worker.node));
        let own = word.workers.into_iter().find(|worker| worker.node == member);
        self.heard.holder = self.heard.holder.or(own);
        self.heard.editions.extend(word.editions);
        if last.is_none() {
            self.unheard.remove(&member);
        }
        last
    }

    pub fn give_up_on(&mut self, member: NodeId) {
        self.given_up.insert(member);
    }

    pub fn unheard(&self) -> impl Iterator<Item = NodeId> {
        self.unheard.iter().copied()
    }

    pub fn awaited(&self) -> impl Iterator<Item = NodeId> {
        self.unheard.difference(&self.given_up).copied()
    }

    pub fn has_majority(&self) -> bool {
        self.unheard.len() * 2 < self.view.members.len()
    }

    pub fn is_conclusive(&self, subject: &Subject, ended: &BTreeSet<NodeId>) -> bool {
        let silent = || self.unheard.difference(ended);
        let is_heard =
            |node: &NodeId| self.view.members.contains_key(node) && !self.unheard.contains(node);
        let is_covered = |group: &Group| {
            group.keepers.iter().any(is_heard) || group.keepers.iter().all(|k| ended.contains(k))
        };
        let is_current = || !self.is_behind && silent().all(|node| !self.strangers.contains(node));
        match subject {
            // Two that are unheard may have a group in a view that the registry has lost.
            Subject::Published(_) | Subject::AllPublished(_) => {
                (self.unheard.len() < self.view.copies.min(2) || silent().next().is_none())
                    && is_current()
                    && self.view.groups.values().all(is_covered)
            }
            Subject::Worker { .. } => {
                (self.unheard.len() * 2 <= self.view.members.len() || silent().next().is_none())
                    && is_current()
                    && silent().all(|node| !self.rumoured.contains(node))
            }
            Subject::Renewals(..) | Subject::Claim { .. } => true,
        }
    }

    pub fn into_heard(self, is_conclusive: bool) -> Heard {
        Heard { is_conclusive, ..self.heard }
    }
}
