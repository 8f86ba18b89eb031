//! A node's three parts in the mail that goes by way of a [deputy](crate::mail::deputy).

use std::collections::BTreeSet;

use super::{NODE_ITSELF, Node};
use crate::{
    Handle, Holder, Message, NodeId, Parcel, Relay, View,
    holder::HoldKind,
    mail::deputy::{Deposits, Deputies, deputies_of},
};

const ITSELF: Holder = Holder::Worker(NODE_ITSELF);

fn listed(parcel: &Parcel) -> impl Iterator<Item = Handle> {
    parcel.handles.iter().copied().filter(|handle| handle.has_value() && !handle.is_body)
}

/// As the sender.
impl Node {
    pub(crate) fn relay(&mut self, to: NodeId, relay: Relay) {
        self.cx.tell(to, Message::Relay(Box::new(relay)));
    }

    /// `to` must not have covered any of the parcel's handoffs.
    pub(crate) fn deposit(&mut self, deputy: NodeId, to: NodeId, number: u64, parcel: Parcel) {
        for handle in listed(&parcel) {
            self.acquire(handle, Holder::Worker(parcel.sender), HoldKind::Transit);
            self.holdings.hand_off(deputy, handle, Holder::Worker(parcel.sender));
        }
        self.relay(deputy, Relay::Deposit { to, number, parcel });
    }

    /// The long bodies that a peer may have yet to pull, oldest first.
    pub(crate) fn bodies_for(&self, peer: NodeId) -> Vec<Handle> {
        self.holdings.uncovered_among(peer, u64::MAX).filter(|handle| handle.is_body).collect()
    }

    /// The receivers for whose bodies a deputy has had no room, since this was last called.
    pub(crate) fn take_crowded_out(&mut self) -> BTreeSet<NodeId> {
        std::mem::take(&mut self.deputy.crowded_out)
    }
}

impl Node {
    pub(crate) fn with_deputies(mut self) -> Self {
        self.deputy.is_in_use = true;
        self
    }

    pub(super) fn on_relay(&mut self, peer: NodeId, relay: Relay) {
        match relay {
            Relay::Deposit { to, number, parcel } => {
                let is_wanted = self.cx.is_member(to);
                self.take_handoffs(peer, &parcel, is_wanted.then_some((ITSELF, HoldKind::Transit)));
                if is_wanted {
                    let deposits = self.deputy.deposits.entry((peer, to)).or_default();
                    deposits.parcels.insert(number, parcel);
                }
            }
            Relay::Outstanding { to, handled, bodies } if self.cx.is_member(to) => {
                self.on_outstanding((peer, to), handled, bodies)
            }
            Relay::Forward { from, number, parcel } => self.on_forward(peer, from, number, parcel),
            Relay::Body(body) => {
                let handoff = self.holdings.receive_handoff(peer);
                match self.is_body(body.value) {
                    true => self.copies.on_body(&mut self.cx, body, handoff),
                    false => self.holdings.cover(&self.cx, handoff, body.size),
                }
            }
            Relay::AskForwarded(view) => self.relay(peer, Relay::Forwarded(view)),
            Relay::Forwarded(view) => self.on_deputys_answer(peer, view),
            Relay::NoRoomFor(to) if !self.bodies_for(to).is_empty() => {
                self.deputy.crowded_out.insert(to);
            }
            Relay::Outstanding { .. } | Relay::NoRoomFor(_) => {}
        }
    }

    pub(super) fn install_relays(&mut self, old: &View) {
        let view = self.view().clone();
        let joiners = (old.next_joiner().0..view.next_joiner().0).map(NodeId);
        if old.members.is_empty()
            || !old.members.keys().copied().chain(joiners).any(|node| view.has_expelled(node))
        {
            return;
        }
        for (pair @ (from, to), deposits) in std::mem::take(&mut self.deputy.deposits) {
            if view.has_expelled(to) {
                self.let_go_of(deposits);
            } else if view.has_expelled(from) {
                self.forward(pair, deposits);
            } else {
                self.deputy.deposits.insert(pair, deposits);
            }
        }
        let deputies = deputies_of(&view, self.id(), None);
        if !self.deputy.is_in_use || deputies == [None; 2] {
            return self.on_forwarded();
        }
        self.deputy.asked = Some((view.number, deputies));
        self.mail.await_forwards(old);
        for deputy in deputies.into_iter().flatten() {
            self.relay(deputy, Relay::AskForwarded(view.number));
        }
    }

    /// Listing rule 3, whether or not anybody here is to hold them for this parcel.
    fn take_handoffs(&mut self, from: NodeId, parcel: &Parcel, hold: Option<(Holder, HoldKind)>) {
        for handle in listed(parcel) {
            let handoff = self.holdings.receive_handoff(from);
            if let Some((holder, kind)) = hold {
                self.acquire(handle, holder, kind);
            }
            match self.holdings.is_held(handle.value) {
                true => self.holdings.cover_once_listed(&self.cx, handle, handoff),
                false => self.holdings.cover(&self.cx, handoff, handle.size),
            }
        }
    }
}

/// As the deputy.
impl Node {
    fn on_outstanding(&mut self, pair: (NodeId, NodeId), handled: u64, bodies: Vec<Handle>) {
        let mut over = self.deputy.deposits.remove(&pair).unwrap_or_default();
        let parcels = over.parcels.split_off(&handled.saturating_add(1));
        let new = BTreeSet::from_iter(bodies.iter().map(|body| body.value));
        let was_given_up =
            |body: &Handle| new.contains(&body.value) && !self.copies.knows(body.value);
        if over.bodies.iter().any(was_given_up) {
            self.relay(pair.0, Relay::NoRoomFor(pair.1));
        }
        for &body in &bodies {
            self.copies.expect(&mut self.cx, body, pair.0);
        }
        over.bodies.retain(|body| !new.contains(&body.value));
        self.let_go_of(over);
        if !parcels.is_empty() || !bodies.is_empty() {
            self.deputy.deposits.insert(pair, Deposits { parcels, bodies });
        }
    }

    fn let_go_of(&mut self, deposits: Deposits) {
        for handle in deposits.parcels.values().flat_map(listed) {
            self.release(handle, ITSELF, HoldKind::Transit);
        }
        deposits.bodies.iter().for_each(|body| self.unexpect(body.value));
    }

    fn forward(&mut self, (from, to): (NodeId, NodeId), deposits: Deposits) {
        for (number, parcel) in deposits.parcels {
            listed(&parcel).for_each(|handle| self.holdings.hand_off(to, handle, ITSELF));
            self.relay(to, Relay::Forward { from, number, parcel });
        }
        for body in deposits.bodies {
            if self.copies.is_in_memory(body.value) {
                self.acquire(body, ITSELF, HoldKind::Transit);
                self.holdings.hand_off(to, body, ITSELF);
                self.relay(to, Relay::Body(body));
            }
        }
    }
}

/// As the receiver.
impl Node {
    #[inline]
    pub(super) fn count_message(&mut self, from: NodeId, parcel: &Parcel) {
        if self.deputy.is_in_use && parcel.is_message() && from != self.id() {
            *self.deputy.received.entry(from).or_default() += 1;
        }
    }

    fn on_forward(&mut self, deputy: NodeId, from: NodeId, number: u64, parcel: Parcel) {
        let next = self.deputy.received.get(&from).map_or(1, |count| count + 1);
        let is_next = self.mail.awaits_forwards_of(from) && number == next;
        if is_next {
            self.deputy.received.insert(from, number);
        }
        let is_new = is_next && self.mail.has_worker(parcel.receiver);
        self.take_handoffs(deputy, &parcel, is_new.then(|| (parcel.holder(), HoldKind::Handle)));
        if is_new {
            if let Some(body) = parcel.long_body() {
                self.acquire(body, parcel.holder(), HoldKind::Handle);
            }
            self.mail.on_parcel(&mut self.cx, from, parcel, |value| self.copies.has(value));
        }
    }

    /// The view in which this node has asked its deputies, and those that have yet to answer.
    pub(crate) fn awaited_deputies(&self) -> Option<(u64, Deputies)> {
        self.deputy.asked
    }

    fn on_deputys_answer(&mut self, deputy: NodeId, view: u64) {
        let Some((_, awaited)) = self.deputy.asked.as_mut().filter(|it| it.0 == view) else {
            return;
        };
        *awaited = awaited.map(|it| it.filter(|it| *it != deputy));
        if *awaited == [None; 2] {
            self.on_forwarded();
        }
    }

    pub(crate) fn give_up_on_deputy(&mut self) {
        self.on_forwarded();
        self.route_signals();
    }

    /// Nothing more is taken of any node that has been expelled, but for the bodies that are on their way.
    fn on_forwarded(&mut self) {
        let (cx, copies) = (&mut self.cx, &self.copies);
        let view = cx.view().clone();
        self.deputy.asked = None;
        for node in self.deputy.received.keys_where(|node, _| !cx.is_member(node)) {
            self.deputy.received.remove(&node);
        }
        self.mail.on_forwarded(cx, |body| copies.can_have_body(&view, body));
    }
}
