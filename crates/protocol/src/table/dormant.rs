//! The groups in which nothing can have been confirmed since a recovery that lost views.
//!
//! A host that those views made a keeper of one is still as good as its other keepers, so it gets its
//! place back. In any other group it could overrule later puts and tickets.
//!
//! Invariant: no keeper of a dormant group has been heard as a member, joined or been promoted since that recovery.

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
            let both = old.groups.get(id).zip(new.groups.get(id));
            both.is_some_and(|(old, new)| new.keepers.iter().all(|it| old.keepers.contains(it)))
        });
    }

    /// Whether a host that kept the group in that view may keep it again.
    pub fn admits(&self, group: GroupId, view: u64) -> bool {
        self.0.get(&group).is_some_and(|first_lost| *first_lost <= view)
    }
}
