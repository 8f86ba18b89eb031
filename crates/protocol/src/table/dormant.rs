//! The groups that nobody has served since a recovery that lost views. Only those may have reserves.
//!
//! In any other, a reserve that became the owner would undo puts and tickets that were confirmed since.
//!
//! Invariant: no keeper of a dormant group has been heard as a member, joined or been filled since that recovery.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Beat;
use crate::{GroupId, NodeId, View};

/// Each with the first view that the earliest such recovery lost.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Dormant(BTreeMap<GroupId, u64>);

impl Dormant {
    /// Any views after this one are lost.
    pub fn on_recovery(&mut self, view: &View) {
        for id in view.groups.keys() {
            self.0.entry(*id).or_insert(view.number.saturating_add(1));
        }
    }

    pub fn on_beat(&mut self, beat: &Beat, view: &View) {
        let serves = |it: &NodeId| beat.heard.contains_key(it) && view.members.contains_key(it);
        self.0.retain(|id, _| view.groups.get(id).is_some_and(|it| !it.keepers.iter().any(serves)));
    }

    pub fn on_view(&mut self, old: &View, new: &View) {
        self.0.retain(|id, _| {
            old.groups.get(id).zip(new.groups.get(id)).is_some_and(|(old, new)| {
                new.keepers.iter().all(|it| old.keepers.contains(it) || old.has_in_reserve(*it))
            })
        });
    }

    pub fn contains(&self, group: GroupId) -> bool {
        self.0.contains_key(&group)
    }

    /// Whether a host that kept the group in that view may be one of its reserves.
    pub fn admits(&self, group: GroupId, view: u64) -> bool {
        self.0.get(&group).is_some_and(|first_lost| *first_lost <= view)
    }
}
