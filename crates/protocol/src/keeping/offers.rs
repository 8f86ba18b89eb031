//! Taking the place of keepers that need room. See [`moves`](super::moves) for their side.
//!
//! Invariant: a host takes one offer at a time, and judges each by how full it is then. So it is not overrun
//! though a thousand others have found it the emptiest.

use std::{collections::BTreeMap, time::Duration};

use super::{Keeper, moves::BEGIN_WITHIN};
use crate::{GroupId, Message, NodeId, Occupancy, Offer, Time, View, context::Context};

/// Its maker then looks for another host.
pub(super) const OFFER_LASTS: Duration = Duration::from_secs(1);
/// A drain that is undone takes its own places back first.
const AFTER_A_DRAIN: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Offers {
    /// Each with when it lapses.
    waiting: BTreeMap<NodeId, (Offer, Time)>,
    /// The last that it took, until that has made it a newcomer, or should have.
    taken: Option<(GroupId, Time)>,
    closed_until: Time,
}

impl Offers {
    pub fn install(&mut self, cx: &Context) {
        self.taken.take_if(|(id, _)| cx.view().groups.get(id).is_none_or(|it| it.names(cx.me())));
    }
}

impl Keeper {
    pub fn on_offer(&mut self, cx: &mut Context, from: NodeId, offer: Offer) {
        self.offers.waiting.insert(from, (offer, cx.now() + OFFER_LASTS));
        cx.want_view();
    }

    /// Forgets the offers that have lapsed. Returns whether it is time to take one of the rest.
    pub fn review_offers(&mut self, cx: &Context) -> bool {
        let (offers, now) = (&mut self.offers, cx.now());
        if !cx.stays() {
            offers.closed_until = now + AFTER_A_DRAIN;
        }
        offers.waiting.retain(|_, (_, until)| now < *until);
        offers.taken.take_if(|(_, until)| *until <= now);
        let is_due =
            offers.taken.is_none() && offers.closed_until <= now && !offers.waiting.is_empty();
        let awaits_room = || self.replicas.keys().any(|id| self.overdraft_for(*id).is_some());
        is_due && !(self.is_crowded() || self.is_repairing(cx) || awaits_room())
    }

    /// That of the fullest host. A put that waits here has had all the spares evicted that can be.
    pub fn take_an_offer(&mut self, cx: &mut Context, mut own: Occupancy) {
        own.kept_bytes = own.kept_bytes.saturating_add(self.waiting_bytes(cx.now()));
        let may_evict = !self.has_waiting_put(cx.now());
        let waiting = &mut self.offers.waiting;
        waiting.retain(|_, (Offer { bytes, below_share, .. }, _)| {
            own.can_take(*bytes, *below_share) && (may_evict || *bytes <= own.unused_bytes)
        });
        let best = waiting.iter().max_by_key(|(_, (offer, _))| offer.below_share);
        let Some((&from, &(Offer { group, .. }, _))) = best else { return };
        waiting.remove(&from);
        if let Some(owner) = cx.view().groups.get(&group).and_then(|it| it.owner) {
            self.offers.taken = Some((group, cx.now() + BEGIN_WITHIN));
            cx.tell(owner, Message::Move { group, from, to: cx.me() });
        }
    }
}

/// Asks for the places that this node had in that view, and has lost to others since.
pub(crate) fn take_places_back(cx: &mut Context, before: &View) {
    let (view, me) = (cx.view().clone(), cx.me());
    for (&id, old) in before.groups.iter().filter(|(_, it)| it.keepers.contains(&me)) {
        if let Some(group) = view.groups.get(&id).filter(|it| !it.names(me))
            && let Some(&successor) = group.keepers.iter().find(|it| !old.keepers.contains(it))
            && let Some(owner) = group.owner
        {
            cx.tell(owner, Message::Move { group: id, from: successor, to: me });
        }
    }
}
