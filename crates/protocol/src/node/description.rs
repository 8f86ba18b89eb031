//! One node's part of a survey of the values, for operators and tests.
//!
//! Each group is described by one of its keepers, so that a total counts every value once. That is
//! its owner, unless the caller names that among the [`Missing`].
//!
//! Invariant: the parts add up only if all go by one view, which need not be the node's own, and each
//! [`Description::is_whole`].

use std::{cmp::Reverse, collections::BinaryHeap, time::Duration};

use super::{Census, Listing, Missing, Node};
use crate::{Group, GroupId, NodeId, TicketId, ValueId, View};

#[derive(Clone, Copy)]
pub struct Description<'a> {
    pub node: &'a Node,
    pub view: &'a View,
    pub missing: &'a [Missing],
}

impl Description<'_> {
    /// False if the node has since given up a group that it is to describe. One that was retired was empty.
    pub fn is_whole(self) -> bool {
        let own = self.node.view();
        let has_given_up =
            |id| own.groups.get(&id).is_some_and(|group| !group.keepers.contains(&self.node.id()));
        own.number <= self.view.number || !self.group_ids().any(has_given_up)
    }

    /// Takes no look at a value that has all its copies.
    pub fn census(self) -> Census {
        let node = self.node;
        let short_in = |id| match self.lacks_keepers(id) {
            true => node.keeper.count_in(id).1,
            false => {
                node.keeper.lacked_in(id).iter().filter(|v| self.is_under_replicated(**v)).count()
            }
        };
        let (copies, copy_bytes) = node.copies.totals();
        Census {
            workers: node.mail.worker_count(),
            handles: node.holdings.handles_of_workers() + node.copies.handles_of_workers(),
            values: self.group_ids().map(|id| node.keeper.count_in(id).0).sum(),
            under_replicated: self.group_ids().map(short_in).sum(),
            copies,
            copy_bytes,
            entries: node.entries(),
        }
    }

    /// The values that this node describes, with their sizes, in no order.
    pub fn values(self) -> impl Iterator<Item = (ValueId, u64)> {
        self.group_ids().flat_map(move |id| self.node.keeper.values_in(id))
    }

    /// Those of one group.
    pub fn values_in(self, group: GroupId) -> impl Iterator<Item = (ValueId, u64)> {
        self.describes(group).then(|| self.node.keeper.values_in(group)).into_iter().flatten()
    }

    /// The groups that they are in, each with its values' sizes and how many have each.
    pub fn groups(self) -> impl Iterator<Item = (GroupId, impl Iterator<Item = (u64, u64)>)> {
        self.group_ids().map(move |id| (id, self.node.keeper.sizes_in(id)))
    }

    /// The largest of those values, largest first, from behind the one of this size and id if any.
    pub fn largest_values(self, limit: usize, after: Option<(u64, ValueId)>) -> Vec<ValueId> {
        let after = after.map(|(size, value)| (Reverse(size), value));
        let sizes = self.values().map(|(value, size)| (Reverse(size), value));
        let mut largest = BinaryHeap::new();
        sizes.filter(|rank| Some(*rank) > after).for_each(|rank| {
            if largest.len() < limit {
                largest.push(rank);
            } else if let Some(mut last) = largest.peek_mut().filter(|last| rank < **last) {
                *last = rank;
            }
        });
        largest.into_sorted_vec().into_iter().map(|(_, value)| value).collect()
    }

    /// Each open ticket of each value that this node describes, with its age.
    pub fn open_tickets(self) -> impl Iterator<Item = (ValueId, TicketId, Duration)> {
        let entries = self.node.keeper.open_tickets(self.node.cx.now());
        entries.filter(move |(value, ..)| self.describes(value.group()))
    }

    /// Absent unless this node describes the value.
    pub fn listing(self, value: ValueId) -> Option<Listing> {
        let Node { keeper, cx, .. } = self.node;
        Some(Listing {
            value,
            size: keeper.size_of(value).filter(|_| self.describes(value.group()))?,
            under_replicated: self.is_under_replicated(value),
            holders: keeper.holders(cx, value),
            knows_all_holders: keeper.knows_all_holders(value),
            open_tickets: keeper.tickets_of(value, cx.now()),
        })
    }

    /// The values that are held here and that nobody describes: their groups are lost, down or missing.
    pub fn held_out_of_reach(self) -> Vec<ValueId> {
        let view = self.view;
        let groups = view.groups.iter().filter(|(_, g)| self.answering(g).next().is_none());
        let groups: Vec<GroupId> = groups.map(|(id, _)| *id).collect();
        if groups.is_empty() && view.lost.is_empty() {
            return Vec::new();
        }
        let is_out = |group| groups.binary_search(&group).is_ok() || view.lost.contains(&group);
        self.node.holdings.held_where(|value| is_out(value.group()))
    }

    /// The values that this node keeps and can't give, each with whether it is lost. Every keeper speaks
    /// for itself, since only an owner hears what the others lack.
    pub fn without_bytes(self) -> Vec<(ValueId, bool)> {
        let kept = self.view.groups.iter().filter(|(_, g)| g.keepers.contains(&self.node.id()));
        kept.flat_map(|(id, _)| self.node.keeper.unreadable_in(*id)).collect()
    }

    /// Whether [`Self::without_bytes`] gives this value as lost.
    pub fn has_lost(self, value: ValueId) -> bool {
        self.view.group_of(value).is_some_and(|group| group.keepers.contains(&self.node.id()))
            && self.node.keeper.has_lost(value)
    }

    fn group_ids(self) -> impl Iterator<Item = GroupId> {
        self.view.groups.keys().copied().filter(move |id| self.describes(*id))
    }

    fn describes(self, group: GroupId) -> bool {
        let group = self.view.groups.get(&group);
        group.is_some_and(|group| self.answering(group).next() == Some(self.node.id()))
    }

    /// The group's keepers that are members, the owner first.
    fn members_keeping(self, group: &Group) -> impl Iterator<Item = NodeId> {
        let backups = group.followers().filter(|node| Some(*node) != group.newcomer);
        let keepers = group.owner.into_iter().chain(backups);
        keepers.filter(move |node| self.view.members.contains_key(node))
    }

    fn answering(self, group: &Group) -> impl Iterator<Item = NodeId> {
        self.members_keeping(group).filter(move |node| self.missing.iter().all(|m| m.node != *node))
    }

    fn lacks_keepers(self, group: GroupId) -> bool {
        let counts = |&node: &NodeId| {
            !self.missing.contains(&Missing { node, is_silent: true })
                && !self.node.is_shut_off(node)
        };
        self.members_keeping(&self.view.groups[&group]).filter(counts).count() < self.view.copies
    }

    fn is_under_replicated(self, value: ValueId) -> bool {
        let keeper = &self.node.keeper;
        let is_lacked = keeper.is_unreadable(value)
            || keeper.is_in_doubt(value)
            || keeper.is_lacked_by_a_backup(value);
        !keeper.is_saving(value) && (self.lacks_keepers(value.group()) || is_lacked)
    }
}
