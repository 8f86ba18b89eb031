//! What this node keeps that has too few copies, for a node that waits to be ready or to stop.

use std::collections::BTreeSet;

use super::{Bytes, Keeper, Replica, Role};
use crate::{GroupId, NodeId, Shortage, context::Context, leaving::handover::Charge};

impl Replica {
    pub(super) fn is_heir(&self, cx: &Context, id: GroupId) -> bool {
        cx.stays()
            && !self.is_yielding()
            && cx.view().groups[&id].keepers.contains(&cx.me())
            && self.values.doubted().is_empty()
            && self.values.amiss().all(|(_, bytes)| bytes != Bytes::Unreadable)
    }
}

impl Keeper {
    /// Whether this node owns a value that it or another keeper is known to lack, or is about to leave one short.
    pub fn has_damage(&self, cx: &Context) -> bool {
        self.is_taking_copies_away(cx)
            || self.replicas.iter().any(|(id, replica)| {
                let Role::Owner(owner) = &replica.role else { return false };
                let is_keeper = |node| cx.view().groups[id].keepers.contains(&node);
                owner.inquiries.len() + replica.values.doubted().len() > 0
                    || owner.lacking().any(is_keeper)
            })
    }

    /// How many values this node's disk fails to give, of which it has the only copy.
    pub fn stranded_values(&self) -> usize {
        let stranded = |replica: &Replica| match &replica.role {
            Role::Owner(owner) => {
                replica.values.doubted().iter().filter(|it| owner.backups_of(**it) == 0).count()
            }
            _ => 0,
        };
        self.replicas.values().map(stranded).sum()
    }

    fn is_taking_copies_away(&self, cx: &Context) -> bool {
        cx.is_stopping() && !self.charges(cx).is_empty()
    }

    /// The groups that others may count on this node for.
    pub(crate) fn charges(&self, cx: &Context) -> Vec<Charge> {
        let charge = |(&group, replica): (&GroupId, &Replica)| {
            let is_newcomer = cx.view().groups[&group].newcomer == Some(cx.me());
            let may_be_promoted = is_newcomer
                && matches!(&replica.role, Role::Follower(it) if it.has_confirmed_inventory());
            let values = replica.values.len();
            (values > 0 && (may_be_promoted || !is_newcomer)).then_some(Charge {
                group,
                values,
                may_be_promoted,
            })
        };
        self.replicas.iter().filter_map(charge).collect()
    }

    /// The groups that another keeper may leave to this node.
    pub fn heir_to(&self, cx: &Context) -> BTreeSet<GroupId> {
        self.replicas.iter().filter(|(id, it)| it.is_heir(cx, **id)).map(|(id, _)| *id).collect()
    }

    /// A group's owner speaks for it, unless that is `silent`. It takes no look at any value.
    pub fn shortage(&self, cx: &Context, silent: &BTreeSet<NodeId>) -> Shortage {
        let (view, mut shortage) = (cx.view(), Shortage::default());
        let is_heard = |node: &NodeId| cx.is_member(*node) && !silent.contains(node);
        for (id, replica) in &self.replicas {
            let group = &view.groups[id];
            let heard = || view.answering_keepers(group, silent);
            let owner = match &replica.role {
                Role::Owner(owner) => Some(owner),
                _ if group.owner.filter(is_heard).or(heard().next()) == Some(cx.me()) => None,
                _ => continue,
            };
            let saved = replica.values.len().saturating_sub(owner.map_or(0, |o| o.unsaved_puts()));
            let is_stuck =
                replica.may_overdraw && replica.whole_keepers(cx, group, silent) < view.copies;
            if heard().count() >= view.copies && !is_stuck {
                let in_doubt = owner.map_or(0, |owner| owner.values_in_doubt(is_heard));
                let in_doubt = in_doubt.saturating_add(replica.values.doubted().len());
                shortage.awaited += in_doubt.min(saved) as u64;
                if view.copies > 1 && view.are_in_one_rack(&Vec::from_iter(heard())) {
                    let may_take = |host: NodeId| {
                        is_heard(&host)
                            && !(replica.full_until.contains_key(&host) || cx.is_crowded(host))
                            && !(cx.shut_off().contains(&host) || cx.is_known_to_stop(host))
                    };
                    match view.staying_elsewhere(cx.me()).map(may_take).max() {
                        Some(true) => shortage.awaited += saved as u64,
                        Some(false) => shortage.in_one_rack += saved as u64,
                        None => {}
                    }
                }
                continue;
            }
            let may_join =
                |n: &&NodeId| is_heard(n) && view.is_staying(**n) && !group.keepers.contains(n);
            let mut others = view.members.keys().filter(may_join).peekable();
            if others.peek().is_none() {
                shortage.without_host += saved as u64;
            } else if replica.may_overdraw && others.all(|it| replica.full_until.contains_key(it)) {
                shortage.without_room += saved as u64;
            } else {
                // Even an empty group: once its last keeper was silent, nobody would know that it was.
                shortage.awaited += saved.max(1) as u64;
            }
        }
        // Its copies are about to go, and only it is sure to know that. A warning need not wait for them.
        let warns = shortage.without_host + shortage.without_room > 0;
        shortage.awaited += u64::from(self.is_taking_copies_away(cx) && !warns);
        shortage
    }
}
