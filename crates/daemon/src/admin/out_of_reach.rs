//! What is held and that no keeper describes, for operators.
//!
//! Each node knows what its own workers and tickets hold. What a published name holds is known only to
//! its keepers, but the log has its body and the groups of its other values. So a name that needs a
//! group shows that at least one value there is held.

use std::collections::BTreeSet;

use moorings_protocol::{GroupId, Missing, ValueId, View};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reach {
    /// A keeper is late, but not silent.
    Undescribed,
    /// One may return.
    Unavailable,
    Lost,
}

impl Reach {
    /// Absent if a keeper has answered, or if the group is newer than this view.
    pub fn of(group: GroupId, view: &View, missing: &[Missing]) -> Option<Self> {
        if view.lost.contains(&group) {
            return Some(Self::Lost);
        }
        let group = view.groups.get(&group)?;
        let keepers = || group.keepers.iter().filter(|keeper| view.members.contains_key(keeper));
        if group.owner.is_some() && keepers().any(|k| missing.iter().all(|m| m.node != *k)) {
            return None;
        }
        let is_late = keepers().any(|&node| missing.contains(&Missing { node, is_silent: false }));
        Some(if is_late { Self::Undescribed } else { Self::Unavailable })
    }
}

/// All that is held with one [`Reach`].
#[derive(Default)]
pub struct Held {
    pub values: BTreeSet<ValueId>,
    pub names: BTreeSet<String>,
    /// Those that the names need.
    groups: BTreeSet<GroupId>,
}

impl Held {
    pub fn of(values: BTreeSet<ValueId>) -> Self {
        Self { values, ..Self::default() }
    }

    pub fn add_name(&mut self, name: &str, body: Option<ValueId>, group: GroupId) {
        self.names.insert(name.into());
        self.groups.insert(group);
        self.values.extend(body.filter(|body| body.group() == group));
    }

    /// How many values, at least.
    pub fn count(&self) -> u64 {
        let counted: BTreeSet<_> = self.values.iter().map(|value| value.group()).collect();
        (self.values.len() + self.groups.difference(&counted).count()) as u64
    }
}
