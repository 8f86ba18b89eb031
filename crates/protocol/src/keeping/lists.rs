//! The owner's side of listing: who holds each value of the groups that this node owns.
//!
//! Invariant: a value counts as unlisted only if nobody in the cluster holds it. So a batch's adds
//! go before its deletes (listing rule 1), and until every member has reported for the latest
//! barrier (rule 6), an expelled node's entries stay and a group that was taken over has no
//! unlisted value.

use std::{collections::BTreeMap, time::Duration};

use super::holder_list::HolderList;
use crate::{
    Flaw, GroupId, Holder, ListUpdate, NodeId, ValueId,
    collections::{
        ahead::{read_ahead, run_at},
        dense::DenseTable,
    },
    context::Context,
    placement::barrier::gatherer,
};

/// Whom the gatherer's word is from. No member has this id.
pub(super) const EVERYBODY: NodeId = NodeId(0);

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Lists {
    groups: BTreeMap<GroupId, GroupLists>,
    barrier: u64,
    /// The members that have yet to report for it. Sorted.
    unreported: Vec<NodeId>,
}

#[derive(Clone, Debug, Hash)]
struct GroupLists {
    owner_since: u64,
    /// This node took the group over, and some member has yet to say what it holds.
    is_incomplete: bool,
    /// None is empty.
    lists: DenseTable<ValueId, HolderList>,
    /// How many of them may still have entries of expelled nodes that can be struck.
    unstruck: usize,
}

impl Lists {
    /// Starts afresh for each group that has come to this node, and forgets those that have left.
    pub fn install(&mut self, cx: &Context) {
        let view = cx.view();
        self.groups.retain(|id, own| {
            view.groups.get(id).is_some_and(|g| g.owner_since == own.owner_since)
        });
        for (id, group) in view.groups.iter().filter(|(_, group)| group.owner == Some(cx.me())) {
            self.groups.entry(*id).or_insert_with(|| GroupLists {
                owner_since: group.owner_since,
                is_incomplete: !group.is_open && !cx.has(Flaw::FreeWhileRebuilding),
                lists: DenseTable::default(),
                unstruck: 0,
            });
        }
        if self.barrier < view.barrier {
            self.barrier = view.barrier;
            self.unreported = match gatherer(cx) {
                _ if !view.is_reporter(cx.me()) => vec![cx.me()],
                Some(_) => vec![EVERYBODY],
                None => view.reporters().collect(),
            };
            // It would now strike nodes that have yet to be reported on.
            self.groups.values_mut().for_each(|group| group.unstruck = 0);
        }
        if cx.has(Flaw::NoBarrier) {
            self.begin_to_strike();
        }
    }

    /// Applies a batch that was made in the view `view`. Returns the values whose lists it emptied.
    pub fn apply(
        &mut self,
        cx: &Context,
        from: NodeId,
        view: u64,
        update: &ListUpdate,
    ) -> Vec<ValueId> {
        let adds = update.adds.iter().map(|&(value, holder)| (value, (from, holder)));
        let stand_ins = update.stand_ins.iter().map(|&(v, node)| (v, (node, Holder::StandIn)));
        for (index, (value, entry)) in adds.chain(stand_ins).enumerate() {
            self.read_ahead(from, run_at(&update.adds, index));
            self.add(cx, view, value, entry);
        }

        let mut emptied = Vec::new();
        for (index, &(value, holder)) in update.deletes.iter().enumerate() {
            self.read_ahead(from, run_at(&update.deletes, index));
            if let Some(lists) = self.lists_as_of(value, view)
                && lists
                    .get_mut(&value)
                    .is_some_and(|list| list.remove((from, holder)) && list.is_empty())
            {
                lists.remove(&value);
                emptied.push(value);
            }
        }
        emptied
    }

    pub fn add(&mut self, cx: &Context, view: u64, value: ValueId, entry: (NodeId, Holder)) {
        if let Some(lists) = self.lists_as_of(value, view) {
            lists.get_or_default(value).insert(entry, cx.now().as_secs() as u32);
        }
    }

    /// Any update that a member makes after a barrier is its report. Returns whether this was the
    /// last, so that any value may now be unlisted.
    pub fn note_report(&mut self, from: NodeId, view: u64) -> bool {
        let Some(index) =
            self.unreported.binary_search(&from).ok().filter(|_| view >= self.barrier)
        else {
            return false;
        };
        self.unreported.remove(index);
        if !self.unreported.is_empty() {
            return false;
        }
        // Every member has cut off the expelled nodes and listed what it had from them, so nothing
        // that they handed on is unaccounted for.
        self.begin_to_strike();
        self.groups.values_mut().for_each(|group| group.is_incomplete = false);
        true
    }

    /// False for a value of a group that this node does not own.
    pub fn is_unlisted(&self, value: ValueId) -> bool {
        let group = self.groups.get(&value.group());
        group.is_some_and(|group| !group.is_incomplete && group.lists.get(&value).is_none())
    }

    /// False for a value of a group that this node does not own, or has yet to hear every member about.
    pub fn is_whole(&self, value: ValueId) -> bool {
        self.groups.get(&value.group()).is_some_and(|group| !group.is_incomplete)
    }

    /// Each holder, and how long it has been listed.
    pub fn holders(&self, cx: &Context, value: ValueId) -> Vec<(NodeId, Holder, Duration)> {
        let age = |since: u32| cx.now().saturating_sub(Duration::from_secs(since.into()));
        let entries = self.list(value).into_iter().flat_map(HolderList::iter);
        entries.map(|((node, holder), since)| (node, holder, age(since))).collect()
    }

    pub fn len(&self) -> usize {
        self.groups.values().map(|group| group.lists.len()).sum()
    }

    fn list(&self, value: ValueId) -> Option<&HolderList> {
        self.groups.get(&value.group())?.lists.get(&value)
    }

    /// Changes from before this node took over are void: their sender lists everything afresh.
    fn lists_as_of(
        &mut self,
        value: ValueId,
        view: u64,
    ) -> Option<&mut DenseTable<ValueId, HolderList>> {
        let group = self.groups.get_mut(&value.group())?;
        (group.owner_since <= view).then_some(&mut group.lists)
    }

    /// Takes one slice of the striking that the last report began. Returns whether none is left.
    pub fn strike_some_expelled(&mut self, cx: &Context) -> bool {
        let mut left = cx.settings().slice_limit;
        for GroupLists { lists, unstruck, .. } in self.groups.values_mut() {
            while let Some((value, list)) = lists.next_in_pass(unstruck) {
                left = left.saturating_sub(1 + list.len() / 8);
                list.retain_nodes(|node| cx.is_member(node));
                if list.is_empty() {
                    lists.remove(&value);
                }
                if left == 0 {
                    return false;
                }
            }
        }
        true
    }

    fn begin_to_strike(&mut self) {
        self.groups.values_mut().for_each(|group| group.unstruck = group.lists.len());
    }

    fn read_ahead(&self, from: NodeId, changes: &[(ValueId, Holder)]) {
        read_ahead(
            changes.iter().map(|&(value, holder)| Some(self.list(value)?.sample((from, holder)))),
        );
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Step, fixture::*};

    #[test]
    fn a_new_owner_calls_nothing_unlisted_until_every_member_has_reported_since() {
        let (mut lists, mut cx, value) = (Lists::default(), context(B), handle(1).value);
        cx.step(Step::TakeOver(B));
        lists.install(&cx);
        assert!(![(A, 1), (B, 2), (C, 2), (D, 2)].iter().any(|r| lists.note_report(r.0, r.1)));
        assert!(!lists.is_unlisted(value));
        assert!(lists.note_report(A, 2) && lists.is_unlisted(value));
    }

    #[test]
    fn a_batch_that_moves_a_hold_never_empties_the_list() {
        let (mut lists, cx, value) = (Lists::default(), context(A), handle(1).value);
        lists.install(&cx);
        lists.add(&cx, 1, value, (C, WORKER));
        let (adds, deletes) = (vec![(value, Holder::Worker(8))], vec![(value, WORKER)]);
        assert_eq!(
            lists.apply(
                &cx,
                C,
                1,
                &ListUpdate { adds: adds.clone(), deletes, ..ListUpdate::default() }
            ),
            []
        );
        assert_eq!(
            lists.apply(&cx, C, 1, &ListUpdate { deletes: adds, ..ListUpdate::default() }),
            [value]
        );
    }
}
