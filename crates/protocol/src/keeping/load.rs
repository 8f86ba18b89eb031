//! Telling owners how much of this host's room is taken, so that backups are placed by room.
//!
//! With an even load, one part in `copies` of a store is for its own workers. The rest is for backups, and a host that has filled either is
//! [`Load::Laden`]. That refuses nothing: owners prefer other hosts, and it [moves](super::moves)
//! backups to them. See journal/decisions/placing-by-room.md.
//!
//! Invariant: whoever was told of a load is told when it changes.

use std::collections::{BTreeMap, BTreeSet};

use super::Keeper;
use crate::{GroupId, Load, Message, NodeId, context::Context};

/// The load is worked out again once this share of the store has come or gone.
const REVIEW_SHARE: u64 = 128;
/// A laden host stays so until both are this share of the store below their limits.
const SLACK_SHARE: u64 = 32;

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct OwnLoad {
    pub is_laden: bool,
    unreviewed_bytes: u64,
    /// Any other member takes it to be light.
    told: BTreeMap<NodeId, Load>,
}

impl Keeper {
    /// A value of this size is to be kept, or has been forgotten.
    pub(super) fn note_turnover(&mut self, cx: &mut Context, size: u64) {
        let capacity = cx.settings().capacity;
        if capacity < u64::MAX {
            self.load.unreviewed_bytes = self.load.unreviewed_bytes.saturating_add(size);
            if self.load.unreviewed_bytes >= capacity / REVIEW_SHARE {
                self.review_load(cx);
            }
        }
    }

    pub fn review_load(&mut self, cx: &mut Context) {
        (self.load.is_laden, self.load.unreviewed_bytes) = (self.is_laden(cx), 0);
        let load = match (self.is_crowded(), self.load.is_laden) {
            _ if cx.is_stopping() => Load::Stopping,
            (true, _) => Load::Crowded,
            (false, true) => Load::Laden,
            (false, false) => Load::Light,
        };
        let mut peers = BTreeSet::from_iter(self.load.told.keys().copied());
        if load != Load::Light {
            peers.extend(self.replicas.keys().filter_map(|id| cx.view().groups.get(id)?.owner));
            peers.remove(&cx.me());
        }
        for peer in peers {
            if self.load.told.insert(peer, load) != Some(load) {
                cx.tell(peer, Message::Load(load));
            }
        }
        self.load.told.retain(|peer, _| load != Load::Light && cx.is_member(*peer));
    }

    /// For a member that may own none of this host's groups, and so have been told nothing.
    pub fn tell_if_stopping(&mut self, cx: &mut Context, peer: NodeId) {
        if cx.is_stopping() && self.load.told.insert(peer, Load::Stopping) != Some(Load::Stopping) {
            cx.tell(peer, Message::Load(Load::Stopping));
        }
    }

    fn is_laden(&self, cx: &Context) -> bool {
        let (view, capacity) = (cx.view(), cx.settings().capacity);
        if view.copies == 1 || capacity == u64::MAX {
            return false;
        }
        let is_own = |id: &GroupId| {
            view.groups.get(id).is_some_and(|it| it.is_open && it.owner == Some(cx.me()))
        };
        let slack = if self.load.is_laden { capacity / SLACK_SHARE } else { 0 };
        let [own, others] = [true, false].map(|are_own| {
            let replicas = self.replicas.iter().filter(|(id, _)| is_own(id) == are_own);
            replicas.map(|(_, replica)| replica.values.bytes()).fold(slack, u64::saturating_add)
        });
        let own_share = capacity / view.copies as u64;
        own >= own_share || others >= capacity - own_share
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Settings, fixture::*};

    #[test]
    fn a_host_is_laden_for_as_long_as_its_own_puts_have_half_of_its_store() {
        let settings = Settings { capacity: 400, ..Settings::default() };
        let (mut keeper, mut cx) =
            (Keeper::default(), Context::new(A, context(A).view().clone(), settings));
        let loads = |cx: &mut Context| {
            Vec::from_iter(cx.sent_to(C).into_iter().filter(|it| matches!(it, Message::Load(_))))
        };
        keeper.install(&mut cx);
        keeper.begin_put(&mut cx, handle(1));
        assert_eq!(loads(&mut cx), []);
        keeper.begin_put(&mut cx, handle(2));
        assert_eq!(loads(&mut cx), [Message::Load(Load::Laden)]);
        keeper.forget(&mut cx, handle(2).value);
        assert_eq!(loads(&mut cx), [Message::Load(Load::Light)]);
    }
}
