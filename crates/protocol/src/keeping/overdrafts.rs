//! A group that is short of copies, and fits nowhere, may take its newcomer's store beyond the capacity.
//!
//! The owner allows that once the other hosts have had no room, and then tries them all again. How far
//! a store may go is for `admission` to say. See journal/decisions/overdrafts-and-moves.md.
//!
//! Invariant: a drain or a move overdraws nobody, since its group has all its copies.

use std::collections::BTreeSet;

use super::{Keeper, Replica, Role};
use crate::{Group, GroupId, Message, NodeId, context::Context};

/// Hosts are tried in the order of their room, so the rest of a large cluster is unlikely to do better.
const MOST_REFUSALS: usize = 4;

impl Replica {
    /// As the owner. Each host that has been full gets another turn.
    pub(super) fn allow_overdraft(&mut self, cx: &mut Context, id: GroupId, group: &Group) {
        self.may_overdraw = true;
        self.full_until.retain(|node, _| group.keepers.contains(node));
        self.tell_of_overdraft(cx, id);
        cx.want_view();
    }

    pub(super) fn tell_of_overdraft(&self, cx: &mut Context, id: GroupId) {
        let newcomer = cx.view().groups[&id].newcomer.filter(|_| self.may_overdraw);
        newcomer.into_iter().for_each(|node| cx.tell(node, Message::Overdraw(id)));
    }

    /// How many keepers answer, but for those that lack values and have no room for them.
    pub(super) fn whole_keepers(
        &self,
        cx: &Context,
        group: &Group,
        silent: &BTreeSet<NodeId>,
    ) -> usize {
        let is_partial =
            |it: &NodeId| self.lacking_since.contains_key(it) && self.full_until.contains_key(it);
        cx.view().answering_keepers(group, silent).filter(|it| !is_partial(it)).count()
    }

    /// Whether some member could join the group, and has not lately been too full for it.
    pub(super) fn may_fit_somewhere(
        &self,
        cx: &Context,
        group: &Group,
        silent: &BTreeSet<NodeId>,
    ) -> bool {
        cx.view().members.keys().any(|node| {
            let is_full = self.full_until.contains_key(node) || cx.is_crowded(*node);
            let is_away =
                silent.contains(node) || cx.shut_off().contains(node) || cx.is_known_to_stop(*node);
            cx.view().is_staying(*node) && !group.keepers.contains(node) && !is_full && !is_away
        })
    }
}

impl Keeper {
    pub fn review_overdrafts(&mut self, cx: &mut Context, silent: &BTreeSet<NodeId>) {
        let view = cx.view().clone();
        let was_refused = |it: &Replica| it.may_overdraw || !it.full_until.is_empty();
        for (&id, replica) in self.replicas.iter_mut().filter(|(_, it)| was_refused(it)) {
            let (Role::Owner(_), Some(group)) = (&replica.role, view.groups.get(&id)) else {
                continue;
            };
            if replica.whole_keepers(cx, group, silent) >= view.copies {
                replica.may_overdraw &= replica.is_pressing;
            } else if !replica.may_overdraw
                && (replica.full_until.len() >= MOST_REFUSALS
                    || !replica.may_fit_somewhere(cx, group, silent))
            {
                replica.allow_overdraft(cx, id, group);
            }
        }
    }

    /// The size of the whole group, if it may overdraw this host.
    pub fn overdraft_for(&self, group: GroupId) -> Option<u64> {
        let is_allowed = |it: &&Replica| it.may_overdraw && matches!(it.role, Role::Follower(_));
        self.replicas.get(&group).filter(is_allowed).map(|replica| replica.values.bytes())
    }
}
