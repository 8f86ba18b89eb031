//! One view as its difference from the last, so that only the leader works out what changes lead to.

use serde::{Deserialize, Serialize};

use crate::{
    Change, Group, GroupId, GroupSet, IdMap, Member, NodeId, Profile, View, collections::id_map::Id,
};

/// What to put under each key, or `None` to remove it.
type Edits<K, V> = Vec<(K, Option<V>)>;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Difference {
    /// The number of the view that it follows.
    base: u64,
    is_barrier: bool,
    new_nodes: u16,
    new_groups: u32,
    next_own_group: u32,
    members: Edits<NodeId, Member>,
    absent: Edits<NodeId, Profile>,
    groups: Edits<GroupId, Group>,
    /// Each is absent if it is the same.
    lost: Option<GroupSet>,
    recorded: Option<GroupSet>,
    /// The nodes that it declares dead. A view does not tell those from the expelled that keep nothing.
    pub(super) dead: Vec<NodeId>,
}

impl Difference {
    /// `new` is what [`View::after`] has made of `old`.
    pub fn between(old: &View, new: &View) -> Self {
        Self {
            base: old.number,
            is_barrier: new.barrier == new.number,
            new_nodes: (new.next_node - old.next_node) as u16,
            new_groups: new.next_group - old.next_group,
            next_own_group: new.next_own_group,
            members: edits(&old.members, &new.members),
            absent: edits(&old.absent, &new.absent),
            groups: edits(&old.groups, &new.groups),
            lost: (new.lost != old.lost).then(|| new.lost.clone()),
            recorded: (new.recorded != old.recorded).then(|| new.recorded.clone()),
            dead: Vec::new(),
        }
    }

    pub(super) fn made_by(changes: Vec<Change>, old: &View) -> Self {
        let dead = changes.iter().filter_map(|change| match change {
            Change::Dead(node) => Some(*node),
            _ => None,
        });
        Self { dead: dead.collect(), ..Self::between(old, &old.after(changes)) }
    }

    /// Absent if this follows another view, or would make a malformed one.
    pub(super) fn applied_to(&self, old: &View) -> Option<View> {
        let mut new = (old.number == self.base).then(|| old.clone())?;
        new.number += 1;
        if self.is_barrier {
            new.barrier = new.number;
        }
        new.next_node = old.next_node.checked_add(self.new_nodes.into())?;
        new.next_group = old.next_group.checked_add(self.new_groups)?;
        new.next_own_group = self.next_own_group;
        new.note_reporters();
        edit(&mut new.members, &self.members);
        edit(&mut new.absent, &self.absent);
        edit(&mut new.groups, &self.groups);
        new.lost = self.lost.clone().unwrap_or(new.lost);
        new.recorded = self.recorded.clone().unwrap_or(new.recorded);
        let is_back = |node: &NodeId| old.has_expelled(*node);
        (new.is_sound() && !new.members.keys().any(is_back)).then_some(new)
    }
}

fn edits<K: Id, V: Clone + PartialEq>(old: &IdMap<K, V>, new: &IdMap<K, V>) -> Edits<K, V> {
    old.changes_to(new).into_iter().map(|(key, _, value)| (key, value.cloned())).collect()
}

fn edit<K: Id, V: Clone>(map: &mut IdMap<K, V>, edits: &Edits<K, V>) {
    for (key, value) in edits {
        match value {
            Some(value) => map.insert(*key, value.clone()),
            None => _ = map.remove(key),
        }
    }
}
