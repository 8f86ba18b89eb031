//! A node's three parts in the mail that goes by way of a [deputy](crate::mail::deputy).

use std::{collections::BTreeSet, time::Duration};

use super::{NODE_ITSELF, Node};
use crate::{
    Change, Flaw, Holder, Message, NodeId, Relay, Unsaved, View,
    listing::holder::HoldKind,
    mail::deputy::{Deposit, allowance},
};

const ITSELF: Holder = Holder::Worker(NODE_ITSELF);

/// As the sender.
impl Node {
    pub(crate) fn relay(&mut self, to: NodeId, relay: Relay) {
        self.cx.tell(to, Message::Relay(Box::new(relay)));
    }

    /// Their receiver must not have covered any of the parcels' handoffs.
    pub(crate) fn deposit(&mut self, deputy: NodeId, deposit: Deposit) {
        deposit.parcels.iter().for_each(|parcel| self.hand_off(deputy, parcel));
        self.relay(deputy, Relay::Deposit(deposit));
    }

    pub(crate) fn knows_as_slow(&self, member: NodeId) -> bool {
        self.cx.slow().contains(&member)
    }

    /// Whether the member is neither being drained nor known to stop.
    pub(crate) fn will_stay(&self, member: NodeId) -> bool {
        self.view().is_staying(member) && !self.cx.is_known_to_stop(member)
    }
}

impl Node {
    pub(super) fn on_relay(&mut self, peer: NodeId, relay: Relay) {
        match relay {
            Relay::Deposit(deposit) => self.on_deposit(peer, deposit),
            Relay::Release(to) => self.end_deposits((peer, to)),
            Relay::Forward { from, number, parcel } if self.mail.is_next_forward(from, number) => {
                self.route_parcel(from, peer, parcel)
            }
            Relay::Forward { parcel, .. } => self.take_handoffs(peer, &parcel, None),
            Relay::Forwarded(from) => {
                self.relay(peer, Relay::Taken(from));
                self.mail.await_deputies_only(|sender, deputy, _| (sender, deputy) != (from, peer));
                self.close_mail_of_the_expelled();
            }
            Relay::Taken(from) => self.end_deposits((from, peer)),
            // The host takes that.
            Relay::Receipt { .. } => {}
        }
    }

    pub(super) fn install_relays(&mut self, old: &View) {
        let (view, me) = (self.view().clone(), self.id());
        for pair @ (from, to) in Vec::from_iter(self.deputy.deposits.keys().copied()) {
            if view.has_expelled(to) {
                self.end_deposits(pair);
            } else if view.has_expelled(from) && !old.has_expelled(from) {
                self.forward(pair);
            }
        }

        let kept = view.members.iter().flat_map(|(deputy, member)| {
            let own = member.kept_mail.iter().filter(|it| it.to == me);
            own.filter(|it| view.has_expelled(it.from)).map(|it| (it.from, *deputy))
        });
        let kept = BTreeSet::from_iter(kept.filter(|_| !self.cx.has(Flaw::NoWaitForDeputy)));
        self.mail.await_deputies_only(|from, deputy, _| kept.contains(&(from, deputy)));
        self.mail.await_deputies(kept.into_iter().filter(|(from, _)| !old.has_expelled(*from)));
    }
}

/// As the deputy.
impl Node {
    pub(super) fn naming_as_deputy(&self) -> Option<Change> {
        let kept = self.deputy.kept_mail();
        (kept != self.view().members[&self.id()].kept_mail)
            .then(|| Change::KeepMail(self.id(), kept))
    }

    /// For how many pairs of hosts it still keeps mail, if it is to go. It takes no more by then.
    pub(crate) fn deposits_to_hand_over(&self) -> usize {
        if self.cx.stays() { 0 } else { self.deputy.deposits.len() }
    }

    fn on_deposit(&mut self, from: NodeId, deposit: Deposit) {
        let Deposit { to, token, handled, bytes, first, parcels } = deposit;
        let (pair, room) = ((from, to), allowance(self.cx.settings().store_bytes));
        if !self.deputy.deposits.contains_key(&pair) {
            self.cx.want_view();
        }
        self.let_go_of(pair, handled);
        let is_open = self.cx.is_member(to) && self.cx.stays();
        let serial = is_open.then(|| self.deputy.reserve(pair, bytes, room)).flatten();
        for parcel in &parcels {
            self.take_handoffs(from, parcel, serial.map(|_| (ITSELF, HoldKind::Transit)));
        }
        if let Some(deposits) = serial.and(self.deputy.deposits.get_mut(&pair)) {
            deposits.parcels.extend((first..).zip(parcels));
        }
        self.relay(from, Relay::Receipt { to, token, serial });
    }

    fn let_go_of(&mut self, pair: (NodeId, NodeId), up_to: u64) {
        let Some(deposits) = self.deputy.deposits.get_mut(&pair) else { return };
        let count = deposits.parcels.partition_point(|(number, _)| *number <= up_to);
        for (_, parcel) in deposits.parcels.drain(..count) {
            for handle in parcel.listed() {
                self.holdings.release(&mut self.cx, handle, ITSELF, HoldKind::Transit);
            }
        }
    }

    fn end_deposits(&mut self, pair: (NodeId, NodeId)) {
        self.let_go_of(pair, u64::MAX);
        if self.deputy.deposits.remove(&pair).is_some() {
            self.cx.want_view();
        }
    }

    fn forward(&mut self, pair @ (from, to): (NodeId, NodeId)) {
        let deposits = self.deputy.deposits.get_mut(&pair).expect("the caller has seen it");
        for (number, parcel) in std::mem::take(&mut deposits.parcels) {
            parcel.listed().for_each(|handle| self.holdings.hand_off(to, handle, ITSELF));
            self.relay(to, Relay::Forward { from, number, parcel });
        }
        self.relay(to, Relay::Forwarded(from));
    }
}

/// As the receiver.
impl Node {
    /// Only a host makes deposits, so a bare node need not count its mail.
    pub(crate) fn with_deputies(mut self) -> Self {
        self.mail.count_mail();
        self
    }

    /// This node has run for so much longer. Says whether it still waits for a deputy.
    /// One that only this node can't hear is never expelled, so it gets as long as one that is.
    pub(crate) fn note_wait_for_deputies(&mut self, step: Duration) -> bool {
        let patience = self.cx.settings().expel_after;
        let has_given_up = self.mail.await_deputies_only(|_, _, waited| {
            *waited += step;
            *waited < patience
        });
        if has_given_up {
            self.close_mail_of_the_expelled();
            self.route_signals();
        }
        self.mail.awaits_deputies()
    }

    /// For each expelled node of which no deputy has more.
    pub(super) fn close_mail_of_the_expelled(&mut self) {
        self.mail.close_expelled(&mut self.cx, || self.puts.name_void(Unsaved::HostLost));
        self.copies.forget_expelled(&mut self.cx, |node| self.mail.awaits_forwards_of(node));
    }
}
