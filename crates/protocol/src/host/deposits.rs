//! How a host gets its mail onto a second one: its receiver's, or while that is silent a
//! [deputy](crate::mail::deputy). Senders wait while too much is on neither, or has been for too long.
//!
//! Invariant: each deputy has an unbroken run of a peer's mail, from the first that the peer may lack.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use super::{Host, HostEvent, TURNS};
use crate::{
    CallId, Event, Flaw, KeptMail, Message, NodeId, Outcome, Reason, Relay, Time, WorkerId,
    mail::deputy::{Deposit, allowance},
};

/// A peer whose mail is older than the usual window explains is asked to answer at once...
const ASK_AFTER: Duration = Duration::from_millis(750);
/// ...and is silent once it has had this long to.
const ANSWER_WITHIN: Duration = Duration::from_millis(500);
const SILENT_AFTER: Duration = ASK_AFTER.saturating_add(ANSWER_WITHIN);

/// Senders wait while unsafe mail is this old, if a third host could take it.
const OLDEST_UNSAFE: Duration = Duration::from_secs(2);

/// Mail that is still unsafe at this age goes to a second deputy too, since the first may be slow.
const HASTEN_AFTER: Duration = Duration::from_millis(1750);

/// A deputy that had no room is asked again after this long.
const REFUSAL_LASTS: Duration = Duration::from_secs(2);

/// The next deposit waits for the receipt, so that these throttle no worker and hold up no turn.
const DEPOSIT_BYTES: u64 = 256 << 10;

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Safekeeping {
    /// By receiver and deputy.
    given: BTreeMap<NodeId, BTreeMap<NodeId, Given>>,
    last_token: u64,
    /// Each call with the hosts that it still waits for, and the number of the last mail for each.
    waits: BTreeMap<(WorkerId, CallId), Vec<(NodeId, u64)>>,
}

/// What one deputy has of the mail for one peer.
#[derive(Clone, Debug, Default, Hash)]
struct Given {
    /// The number of the last, and the serial under which it keeps them.
    last: u64,
    serial: u64,
    /// The last that it had when the view was seen to say so.
    safe: u64,
    /// The token of the deposit that it has yet to answer, and the last number in that.
    awaited: Option<(u64, u64)>,
    refuses_until: Time,
}

impl Host {
    /// Ends with [`Event::Done`] once all the mail that is on its way to these hosts is safe, or with
    /// [`Reason::NoBackup`] once the rest is for a silent one, and the view has no third. It outlasts the worker.
    pub fn secure_mail(&mut self, worker: WorkerId, call: CallId, hosts: &[NodeId]) {
        let awaited = Vec::from_iter(hosts.iter().filter_map(|host| self.unsafe_mail_for(*host)));
        for &(host, _) in &awaited {
            self.ask_to_answer(host);
            self.review_deposits_for(host, false);
        }
        self.safekeeping.waits.insert((worker, call), awaited);
        self.review_waits();
    }

    /// Each host for which there is mail that only this one has, and the number of the last.
    pub fn unsafe_mail(&self) -> Vec<(NodeId, u64)> {
        Vec::from_iter(self.links.iter().filter_map(|(host, _)| self.unsafe_mail_for(*host)))
    }

    /// For one of [`Self::unsafe_mail`].
    pub fn is_still_unsafe(&self, &(host, last): &(NodeId, u64)) -> bool {
        self.links.get(&host).is_some_and(|link| link.unhandled.safe() < last)
    }

    fn unsafe_mail_for(&self, host: NodeId) -> Option<(NodeId, u64)> {
        let mail = &self.links.get(&host)?.unhandled;
        (mail.safe() < mail.sent()).then(|| (host, mail.sent()))
    }

    /// No event follows.
    pub fn abandon_securing(&mut self, worker: WorkerId, call: CallId) {
        self.safekeeping.waits.remove(&(worker, call));
    }

    #[inline]
    pub(super) fn review_waits(&mut self) {
        if !self.safekeeping.waits.is_empty() {
            self.end_waits();
        }
    }

    fn end_waits(&mut self) {
        for ((worker, call), mut hosts) in std::mem::take(&mut self.safekeeping.waits) {
            hosts.retain(|mail| self.is_still_unsafe(mail));
            if hosts.iter().all(|(host, _)| self.is_silent(*host) && self.lacks_a_third(*host)) {
                let result = hosts.is_empty().then_some(Outcome::Nothing).ok_or(Reason::NoBackup);
                self.events.push_back(HostEvent::Node(Event::Done { worker, call, result }));
            } else {
                self.safekeeping.waits.insert((worker, call), hosts);
            }
        }
    }

    /// Whatever else keeps mail from a deputy may pass, as an election or a cut does.
    fn lacks_a_third(&self, peer: NodeId) -> bool {
        self.node.as_ref().is_some_and(|node| node.view().members.len() <= 2)
            || self.settings.has(Flaw::GiveUpOnMail) && !self.has_a_third_for(peer)
    }

    /// For each look, which is `step` after the last. Says whether there must be another.
    pub(super) fn review_mail(&mut self, step: Duration) -> bool {
        self.links.values_mut().for_each(|link| link.grow_older(step));
        self.safekeeping.given.retain(|peer, _| self.links.contains_key(peer));
        let mut has_mail = false;
        for (peer, handled) in Vec::from_iter(self.links.iter().filter_map(|(peer, link)| {
            let has_any = link.unhandled.room() > 0 || link.is_overdue || link.pace.is_limited();
            (has_any || self.safekeeping.given.contains_key(peer))
                .then(|| (*peer, link.unhandled.handled()))
        })) {
            if self.links[&peer].unhandled.age_after(handled) >= ASK_AFTER {
                self.ask_to_answer(peer);
            }
            self.review_deposits_for(peer, true);
            has_mail = true;
        }
        self.review_waits();
        let Some(node) = &mut self.node else { return false };
        let awaits_deputies = node.note_wait_for_deputies(step);
        let has_line = node.review_line_of_bodies();
        let lacking = Vec::from_iter(node.hosts_lacking_bodies());
        lacking.iter().for_each(|host| self.review_bodies_for(*host));
        has_mail || awaits_deputies || has_line || !lacking.is_empty()
    }

    /// For a new view, which may name deputies, or have lost some.
    pub(super) fn review_deputies(&mut self) {
        for peer in Vec::from_iter(self.safekeeping.given.keys().copied()) {
            self.review_deposits_for(peer, false);
        }
        self.review_waits();
    }

    pub(super) fn on_receipt(
        &mut self,
        deputy: NodeId,
        to: NodeId,
        token: u64,
        serial: Option<u64>,
    ) {
        let given = self.safekeeping.given.get_mut(&to).and_then(|all| all.get_mut(&deputy));
        let Some(given) = given else { return };
        let Some((_, last)) = given.awaited.take_if(|awaited| awaited.0 == token) else { return };
        match serial {
            Some(serial) => (given.last, given.serial) = (last, serial),
            None => given.refuses_until = self.now + REFUSAL_LASTS,
        }
        self.review_deposits_for(to, false);
        self.review_waits();
    }

    /// A body for a silent host is better put, if the others could keep that.
    pub(super) fn review_bodies_for(&mut self, host: NodeId) {
        self.probe(host);
        let can_put = self.settings.copies > 1
            && self.node.as_ref().is_some_and(|node| node.will_stay(node.id()))
            && self.is_silent(host)
            && self.thirds_for(host).count() + 1 >= self.settings.copies;
        if let Some(node) = self.node.as_mut().filter(|_| can_put) {
            node.give_up_bodies_for(host);
        }
    }

    pub(super) fn ask_to_answer(&mut self, peer: NodeId) {
        if self.links.get(&peer).is_some_and(|link| link.asked_for().is_none()) {
            self.tell_host(peer, Message::AnswerNow);
        }
    }

    /// One that acknowledges, but lacks the view to handle its mail, is no better.
    fn is_silent(&self, peer: NodeId) -> bool {
        self.reach.doubts().contains(&peer)
            || self.links.get(&peer).is_some_and(|link| {
                link.asked_for() >= Some(ANSWER_WITHIN)
                    || link.unhandled.still_for() >= SILENT_AFTER
            })
    }

    /// The other members that stay and answer. A host that most fail has none, as the fault may be its own.
    fn thirds_for(&self, peer: NodeId) -> impl Iterator<Item = NodeId> {
        let is_troubled = self.reach.is_overloaded() || self.reach.health().is_isolated;
        self.node.iter().filter(move |_| !is_troubled).flat_map(move |node| {
            let others = node.view().members.keys().copied();
            others.filter(move |&it| {
                let answers = || !self.is_silent(it) && !self.is_away(it);
                ![node.id(), peer].contains(&it)
                    && node.will_stay(it)
                    && (self.settings.has(Flaw::SilentDeputy) || answers())
            })
        })
    }

    /// The best, and while that leaves mail unsafe for too long, the next best too. The best has most already.
    /// Or else it is not slow, is in another rack, and is the next by id, which spreads the senders.
    fn deputies_for(&self, peer: NodeId) -> Vec<NodeId> {
        let (Some(node), Some(link)) = (&self.node, self.links.get(&peer)) else {
            return Vec::new();
        };
        let (view, me, mail) = (node.view(), node.id(), &link.unhandled);
        let given = |third| self.safekeeping.given.get(&peer)?.get(&third);
        let has_room = |third: &NodeId| {
            mail.room() <= allowance(view.members[third].profile.store_bytes)
                && given(*third).is_none_or(|it| it.refuses_until <= self.now)
        };
        let best_but = |other: Option<NodeId>| {
            let thirds = self.thirds_for(peer).filter(|it| Some(*it) != other && has_room(it));
            thirds.min_by_key(|&third| {
                let has = given(third).map_or((0, 0), |it| (it.safe, it.last));
                let is_in_rack = !view.racks_differ(me, third);
                (Reverse(has), node.knows_as_slow(third), is_in_rack, third < me, third)
            })
        };
        let best = best_but(None);
        let is_late = best.is_some_and(|it| given(it).is_some())
            && mail.age_after(mail.safe()) >= HASTEN_AFTER
            && !self.settings.has(Flaw::SilentDeputy);
        Vec::from_iter(best.into_iter().chain(is_late.then(|| best_but(best)).flatten()))
    }

    /// With no leader, none could be named.
    fn has_a_third_for(&self, peer: NodeId) -> bool {
        self.has_fresh_beats() && !self.deputies_for(peer).is_empty()
    }

    /// At a look, the deputy is told even if there is nothing new, to find out that it still answers.
    fn review_deposits_for(&mut self, peer: NodeId, is_look: bool) {
        self.take_stock_of_deputies(peer);
        let Some(mail) = self.links.get(&peer).map(|link| &link.unhandled) else { return };
        // New mail is safe no sooner for a peer's working through a backlog.
        let had_deputy = self.safekeeping.given.contains_key(&peer);
        let is_behind = had_deputy && mail.age_after(mail.handled()) >= ASK_AFTER;
        let needs_deputy = mail.room() > 0 && (is_behind || self.is_silent(peer));
        let is_overdue = mail.age_after(mail.safe()) >= OLDEST_UNSAFE && self.has_a_third_for(peer);
        for deputy in needs_deputy.then(|| self.deputies_for(peer)).into_iter().flatten() {
            self.deposit(peer, deputy, is_look);
        }
        let (Some(node), Some(link)) = (&mut self.node, self.links.get_mut(&peer)) else { return };
        // A peer that works through a backlog answers late too, and must not renew its allowance by that.
        let may_allow = !had_deputy || link.unhandled.still_for() >= SILENT_AFTER;
        if may_allow && self.safekeeping.given.contains_key(&peer) {
            let unheard = self.reach.health().unheard.len();
            link.allow_for_silence(self.safekeeping.given.len().max(unheard));
        }
        link.is_overdue = is_overdue;
        node.set_link_full(peer, link.is_full());
    }

    /// Works out how much is safe, and releases the deputies that add nothing to that.
    fn take_stock_of_deputies(&mut self, to: NodeId) {
        if !self.safekeeping.given.contains_key(&to) {
            return;
        }
        let chosen = self.deputies_for(to);
        let (Some(node), Some(link)) = (&mut self.node, self.links.get_mut(&to)) else { return };
        let Some(all) = self.safekeeping.given.get_mut(&to) else { return };
        let (view, from, handled) = (node.view().clone(), node.id(), link.unhandled.handled());
        all.retain(|deputy, given| {
            let Some(member) = view.members.get(deputy) else { return false };
            if member.kept_mail.contains(&KeptMail { from, to, serial: given.serial }) {
                given.safe = given.last;
            }
            true
        });
        let counted = all.iter().filter(|(deputy, _)| !self.reach.doubts().contains(deputy));
        // One that is to go waits for its release.
        let best = counted.map(|(&deputy, it)| (it.safe, node.will_stay(deputy), deputy)).max();
        let (safe, best) = best.map_or((0, None), |(safe, _, deputy)| (safe, Some(deputy)));
        link.unhandled.set_deposited(safe);
        all.retain(|&deputy, given| {
            let is_in_use = best == Some(deputy) || chosen.contains(&deputy);
            let enough = if is_in_use { handled } else { safe.max(handled) };
            let has_more = given.awaited.map_or(given.last, |(_, last)| last) > enough;
            let is_kept = has_more || self.now < given.refuses_until;
            if !is_kept {
                node.relay(deputy, Relay::Release(to));
                self.turns_left = TURNS;
            }
            is_kept
        });
        if all.is_empty() {
            self.safekeeping.given.remove(&to);
        }
    }

    fn deposit(&mut self, to: NodeId, deputy: NodeId, even_nothing: bool) {
        let (Some(node), Some(link)) = (&mut self.node, self.links.get(&to)) else { return };
        let Safekeeping { given, last_token, .. } = &mut self.safekeeping;
        let (given, mail) =
            (given.entry(to).or_default().entry(deputy).or_default(), &link.unhandled);
        let (handled, bytes) = (mail.handled(), mail.room());
        let last = given.last.max(handled);
        if given.awaited.is_none() && (even_nothing || last < mail.sent()) {
            let parcels = mail.parcels_after(last, DEPOSIT_BYTES);
            *last_token += 1;
            given.awaited = Some((*last_token, last + parcels.len() as u64));
            let token = *last_token;
            node.deposit(deputy, Deposit { to, token, handled, bytes, first: last + 1, parcels });
            self.turns_left = TURNS;
        }
    }
}
