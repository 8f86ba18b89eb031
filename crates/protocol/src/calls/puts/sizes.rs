//! Keeping groups small enough to be repaired.
//!
//! A group is repaired whole, onto one host, and the more hosts there are, the less room each has to
//! spare. So a group that is filling gets a *twin*: another with the same keepers. That changes neither
//! where a put goes nor which deaths lose something, but each twin finds a newcomer of its own.
//!
//! Values that are put together often outlive the rest together. So twins that may grow large come several at a
//! time, and take turns.
//!
//! No put waits for a twin. They stay open, so a steady load needs no more views.

use std::collections::BTreeMap;

use super::{aims::most_groups, can_save};
use crate::{Change, Group, GroupId, Health, NodeId, context::Context};

/// Even in a small cluster, a stopping node may have to share its values out among smaller or fuller hosts.
const FEWEST_SHARES: usize = 16;

/// Every node reads the whole view, so a group may always have one in this many of a store's bytes.
const MOST_SHARES: usize = 64;

const SHARES_OF_WHAT_IS_KEPT: u64 = 4;
const FITS_ANYWHERE_BYTES: u64 = 16 << 20;

/// The bytes in each of this node's open groups.
#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Sizes {
    groups: BTreeMap<GroupId, u64>,
    total: u64,
    /// The count of `puts` when each group last had one.
    turns: BTreeMap<GroupId, u64>,
    puts: u64,
}

impl Sizes {
    pub fn install(&mut self, open_groups: &[GroupId]) {
        self.groups = open_groups.iter().map(|id| (*id, self.of(*id))).collect();
        self.turns.retain(|id, _| self.groups.contains_key(id));
        self.total = self.groups.values().copied().fold(0, u64::saturating_add);
    }

    pub fn note_put(&mut self, cx: &mut Context, group: GroupId, size: u64) {
        let before = self.of(group);
        let after = before.saturating_add(size);
        self.groups.insert(group, after);
        self.total = self.total.saturating_add(size);
        if self.may_grow_large(cx) {
            self.puts += 1;
            self.turns.insert(group, self.puts);
        }
        if self.limit(cx).is_some_and(|limit| (before..after).contains(&(limit / 2))) {
            cx.want_view();
        }
    }

    pub fn note_freed(&mut self, group: GroupId, size: u64) {
        if let Some(bytes) = self.groups.get_mut(&group) {
            (*bytes, self.total) = (bytes.saturating_sub(size), self.total.saturating_sub(size));
        }
    }

    pub fn total(&self) -> u64 {
        self.total
    }

    /// In all the open groups that have this keeper.
    pub fn kept_by(&self, cx: &Context, keeper: NodeId) -> u64 {
        let is_kept = |id| cx.view().groups.get(id).is_some_and(|it| it.keepers.contains(&keeper));
        let kept = self.groups.iter().filter(|(id, _)| is_kept(*id));
        kept.map(|(_, bytes)| *bytes).fold(0, u64::saturating_add)
    }

    /// How far beyond the limit such a put would take the group.
    pub fn excess(&self, cx: &Context, group: GroupId, size: u64) -> u64 {
        self.limit(cx).map_or(0, |limit| self.of(group).saturating_add(size).saturating_sub(limit))
    }

    /// Of twins that have room, a put goes in the one for which this is least.
    pub fn last_turn(&self, cx: &Context, group: GroupId) -> u64 {
        self.turns.get(&group).copied().filter(|_| self.may_grow_large(cx)).unwrap_or(0)
    }

    fn may_grow_large(&self, cx: &Context) -> bool {
        self.limit(cx).is_some_and(|limit| limit > FITS_ANYWHERE_BYTES)
    }

    /// More for any keepers whose groups are all over half full.
    pub fn wanted_twins(&self, cx: &Context, health: &Health) -> Vec<Change> {
        let Some(limit) = self.limit(cx).filter(|_| !health.is_isolated) else { return Vec::new() };
        let view = cx.view();
        let mut twins: BTreeMap<&[NodeId], Vec<(&Group, u64)>> = BTreeMap::new();
        for (id, group) in view.open_groups_of(cx.me()) {
            twins.entry(&group.keepers).or_default().push((group, self.of(id)));
        }
        let allowed = (most_twins(cx) + twins.len()).saturating_sub(self.groups.len());
        // A put takes an aimed group only if there is no other.
        let next = twins.values().filter_map(|t| t.iter().min_by_key(|(g, n)| (g.aim, *n)));
        let is_fit = |node| view.is_staying(node) && !health.unheard.contains(&node);
        // The twin of a short group would get another keeper at once, and so be no twin.
        let is_whole = |group: &Group| {
            (view.copies.min(view.members.len())..=view.copies).contains(&group.keepers.len())
        };
        let wanted = if self.may_grow_large(cx) { SHARES_OF_WHAT_IS_KEPT as usize } else { 1 };
        next.filter(|(group, bytes)| {
            *bytes > limit / 2
                && is_whole(group)
                && can_save(cx, group)
                && group.named().all(is_fit)
        })
        .flat_map(|(group, _)| {
            vec![Change::Open(group.keepers.to_vec()); wanted.div_ceil(twins.len())]
        })
        .take(allowed)
        .collect()
    }

    /// The hosts that take over from a store that is mostly empty may be far smaller.
    fn limit(&self, cx: &Context) -> Option<u64> {
        Some(limit(cx)?.min((self.total / SHARES_OF_WHAT_IS_KEPT).max(FITS_ANYWHERE_BYTES)))
    }

    fn of(&self, group: GroupId) -> u64 {
        self.groups.get(&group).copied().unwrap_or(0)
    }
}

pub(super) fn most_twins(cx: &Context) -> usize {
    limit(cx).map_or(0, |_| most_groups(cx))
}

/// Whether a put that waits in one would wait in the other too.
pub(super) fn are_twins(cx: &Context, one: GroupId, other: GroupId) -> bool {
    let named = |id| cx.view().groups.get(&id).map(|group| (&group.keepers, group.newcomer));
    limit(cx).is_some() && named(one) == named(other)
}

/// Half of what each host must spare for another's loss.
fn limit(cx: &Context) -> Option<u64> {
    let bytes = cx.settings().capacity.min(cx.settings().store_bytes);
    let shares = (2 * cx.view().members.len()).clamp(FEWEST_SHARES, MOST_SHARES) as u64;
    (bytes < u64::MAX).then(|| bytes / shares)
}
