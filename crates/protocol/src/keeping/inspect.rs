//! Read-only answers, for operators and tests.

use std::{collections::BTreeSet, time::Duration};

use super::{Bytes, Keeper, Replica, Role};
use crate::{GroupId, Holder, NodeId, TicketId, Time, ValueId, context::Context};

impl Keeper {
    /// The groups that this node owns and that have no value, each with the view since which it has owned it.
    pub fn empty_groups(&self, cx: &Context) -> Vec<(GroupId, u64)> {
        let empty = (self.replicas.iter())
            .filter(|(_, it)| matches!(it.role, Role::Owner(_)) && it.values.is_empty());
        empty.map(|(id, _)| (*id, cx.view().groups[id].owner_since)).collect()
    }

    /// Absent unless this node has the value as a keeper or a newcomer.
    pub fn size_of(&self, value: ValueId) -> Option<u64> {
        let stored = self.replicas.get(&value.group())?.values.get(&value)?;
        (stored.bytes != Bytes::Awaited).then_some(stored.size)
    }

    /// Whether this node keeps the value without a copy that it can read.
    pub fn is_unreadable(&self, value: ValueId) -> bool {
        let stored = self.replicas.get(&value.group()).and_then(|r| r.values.get(&value));
        stored.is_some_and(|stored| matches!(stored.bytes, Bytes::Unreadable | Bytes::Lost))
    }

    /// The values of a group that this node can't read, each with whether it is lost.
    pub fn unreadable_in(&self, group: GroupId) -> impl Iterator<Item = (ValueId, bool)> {
        let amiss =
            self.replicas.get(&group).into_iter().flat_map(|replica| replica.values.amiss());
        amiss
            .filter(|(_, bytes)| *bytes != Bytes::Awaited)
            .map(|(handle, bytes)| (handle.value, bytes == Bytes::Lost))
    }

    /// Whether [`Self::unreadable_in`] gives this value as lost.
    pub fn has_lost(&self, value: ValueId) -> bool {
        let stored = self.replicas.get(&value.group()).and_then(|it| it.values.get(&value));
        stored.is_some_and(|stored| stored.bytes == Bytes::Lost)
    }

    pub fn is_in_doubt(&self, value: ValueId) -> bool {
        self.replicas.get(&value.group()).is_some_and(|it| it.values.doubted().contains(&value))
    }

    /// Only the owner knows.
    pub fn is_lacked_by_a_backup(&self, value: ValueId) -> bool {
        let role = self.replicas.get(&value.group()).map(|replica| &replica.role);
        matches!(role, Some(Role::Owner(owner)) if owner.is_lacked_by_a_backup(value))
    }

    /// The values of a group that are or were here, in no order.
    pub fn values_in(&self, group: GroupId) -> impl Iterator<Item = (ValueId, u64)> {
        let values = self.replicas.get(&group).into_iter().flat_map(|it| it.values.after(None));
        values.filter(|(_, bytes)| *bytes != Bytes::Awaited).map(|(it, _)| (it.value, it.size))
    }

    /// Each size in the group, with how many values have it.
    pub fn sizes_in(&self, group: GroupId) -> impl Iterator<Item = (u64, u64)> {
        self.replicas.get(&group).into_iter().flat_map(|it| it.values.sizes())
    }

    /// How many [`Self::values_in`] gives, and how many of those are saved.
    pub fn count_in(&self, group: GroupId) -> (usize, usize) {
        let Some(replica) = self.replicas.get(&group) else { return (0, 0) };
        let count = replica.values.len() - replica.values.that_are(Bytes::Awaited).len();
        (count, count - replica.puts().len())
    }

    /// The values of a group that this node can't read, or knows that some follower lacks.
    pub fn lacked_in(&self, group: GroupId) -> BTreeSet<ValueId> {
        let mut lacked = BTreeSet::from_iter(self.unreadable_in(group).map(|(value, _)| value));
        lacked.extend(self.replicas.get(&group).into_iter().flat_map(|it| it.values.doubted()));
        if let Some(Role::Owner(owner)) = self.replicas.get(&group).map(|replica| &replica.role) {
            lacked.extend(owner.lacked());
        }
        lacked
    }

    pub fn is_saving(&self, value: ValueId) -> bool {
        self.replicas.get(&value.group()).is_some_and(|replica| replica.is_saving(value))
    }

    pub fn holders(&self, cx: &Context, value: ValueId) -> Vec<(NodeId, Holder, Duration)> {
        self.lists.holders(cx, value)
    }

    pub fn knows_all_holders(&self, value: ValueId) -> bool {
        self.lists.is_whole(value)
    }

    pub fn tickets_of(&self, value: ValueId, now: Time) -> Vec<(TicketId, Duration)> {
        self.tickets.of(value).map(|(id, since)| (id, now.saturating_sub(since))).collect()
    }

    pub fn label(&self, value: ValueId, id: TicketId) -> Option<&str> {
        self.tickets.label(value, id)
    }

    pub fn open_tickets(&self, now: Time) -> impl Iterator<Item = (ValueId, TicketId, Duration)> {
        self.tickets.iter(now)
    }

    /// Entries in every table.
    pub fn len(&self) -> usize {
        let in_replica = |replica: &Replica| {
            replica.values.len()
                + match &replica.role {
                    Role::None => 0,
                    Role::Owner(owner) => owner.len(),
                    Role::Follower(follower) => follower.len(),
                }
        };
        self.replicas.values().map(in_replica).sum::<usize>()
            + self.tickets.len()
            + self.lists.len()
    }
}
