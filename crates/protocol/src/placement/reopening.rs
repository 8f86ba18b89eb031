//! How soon a node replaces the groups that are taken from it.
//!
//! A node may hear its peers for a second or two before they hear it. They take over each group that it
//! opens meanwhile, so without a rest the two sides would write views as fast as the leader allows.
//!
//! Invariant: it rests only after losing a group just after opening one, and never for longer than `REST`.

use std::{collections::BTreeSet, time::Duration};

use crate::{GroupId, NodeId, Time, View};

const JUST_AFTER: Duration = Duration::from_secs(1);
const REST: Duration = Duration::from_millis(250);

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Reopening {
    /// The groups that this node has opened within `JUST_AFTER` of `opened_at`, and still has.
    new: BTreeSet<GroupId>,
    opened_at: Time,
    rests_until: Time,
}

impl Reopening {
    pub fn install(&mut self, now: Time, me: NodeId, before: &View, view: &View) {
        if now > self.opened_at + JUST_AFTER {
            self.new.clear();
        }
        let open: BTreeSet<GroupId> = view.open_groups_of(me).map(|(id, _)| id).collect();
        if !self.new.is_subset(&open) {
            self.new = &self.new & &open;
            self.rests_until = now + REST;
        }
        for group in open.into_iter().filter(|group| !before.knows_group(*group)) {
            self.new.insert(group);
            self.opened_at = now;
        }
    }

    /// Absent if the node may open groups now.
    pub fn rests_until(&self, now: Time) -> Option<Time> {
        (now < self.rests_until).then_some(self.rests_until)
    }
}
