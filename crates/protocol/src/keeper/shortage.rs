//! What this node keeps that has too few copies, for a node that waits to be ready.

use std::collections::BTreeSet;

use super::{Keeper, Role};
use crate::{NodeId, Shortage, context::Context};

impl Keeper {
    /// Whether this node owns a value that it or another keeper is known to lack.
    pub fn has_damage(&self, cx: &Context) -> bool {
        self.replicas.iter().any(|(id, replica)| {
            let Role::Owner(owner) = &replica.role else { return false };
            let is_keeper = |node| cx.view().groups[id].keepers.contains(&node);
            owner.inquiries.len() > 0 || owner.lacking().any(is_keeper)
        })
    }

    /// A group's owner speaks for it, unless that is `silent`. It takes no look at any value.
    pub fn shortage(&self, cx: &Context, silent: &BTreeSet<NodeId>) -> Shortage {
        let (view, mut shortage) = (cx.view(), Shortage::default());
        let is_heard = |node: &NodeId| cx.is_member(*node) && !silent.contains(node);
        for (id, replica) in &self.replicas {
            let group = &view.groups[id];
            let heard = || group.keepers.iter().copied().filter(is_heard);
            let owner = match &replica.role {
                Role::Owner(owner) => Some(owner),
                _ if group.owner.filter(is_heard).or(heard().next()) == Some(cx.me()) => None,
                _ => continue,
            };
            let saved = replica.values.len().saturating_sub(owner.map_or(0, |o| o.unsaved_puts()));
            if heard().count() >= view.copies {
                let in_doubt = owner.map_or(0, |owner| owner.values_in_doubt(is_heard));
                shortage.awaited += in_doubt.min(saved) as u64;
                continue;
            }
            let may_join =
                |n: &&NodeId| is_heard(n) && view.is_staying(**n) && !group.keepers.contains(n);
            let mut others = view.members.keys().filter(may_join).peekable();
            if others.peek().is_none() {
                shortage.without_host += saved as u64;
            } else if others.all(|node| replica.full_until.contains_key(node)) {
                shortage.without_room += saved as u64;
            } else {
                // Even an empty group: once its last keeper was silent, nobody would know that it was.
                shortage.awaited += saved.max(1) as u64;
            }
        }
        shortage
    }
}
