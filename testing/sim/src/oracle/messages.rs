//! Which messages must arrive although their sender's host is lost.
//!
//! A message is *promised* once its node has called it safe, or [`SAFE_WITHIN`] after it was sent, if its
//! host could reach a third meanwhile. So is the handle of a put that was sent, from that put's end.
//! Only a second fault takes that back: one of a host that was given the message to keep.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
    time::Duration,
};

use moorings_protocol::{NodeId, Time, WorkerId};
use rustc_hash::FxHashMap;

use super::{Oracle, Verdict, ensure, expulsions::RECONNECTED_WITHIN};
use crate::cluster::Cluster;

const SAFE_WITHIN: Duration = Duration::from_secs(3);

/// Every member knows by then that a host has stopped renewing its lease.
const KNOWN_WITHIN: Duration = Duration::from_secs(2);

/// A receiver waits at least this long for a deputy that it can't hear.
const AWAITED_FOR: Duration = Duration::from_secs(24);

type Pair = (WorkerId, WorkerId);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Part {
    Message,
    /// How its put ended.
    Outcome,
}

#[derive(Default)]
pub(super) struct Messages {
    /// Oldest first, each with its message's number.
    recent: VecDeque<(Time, Pair, u64, Part)>,
    promised: BTreeSet<(u64, Part)>,
    sent_at: FxHashMap<u64, Time>,
    /// The hosts that have been given one host's mail for another, and when each last was.
    deputies: BTreeMap<(NodeId, NodeId), BTreeMap<NodeId, Time>>,
}

impl Oracle {
    pub fn note_posted(&mut self, now: Time, pair: Pair, number: u64) {
        self.messages.sent_at.insert(number, now);
        self.messages.recent.push_back((now, pair, number, Part::Message));
    }

    pub(super) fn note_outcome(&mut self, now: Time, pair: Pair, number: u64) {
        self.messages.recent.push_back((now, pair, number, Part::Outcome));
    }

    pub(super) fn note_deputy(&mut self, now: Time, hosts: (NodeId, NodeId), deputy: NodeId) {
        self.messages.deputies.entry(hosts).or_default().insert(deputy, now);
    }

    /// The worker's node has said that its messages to these hosts are safe, up to that number.
    pub(super) fn note_secured(&mut self, by: WorkerId, hosts: &[NodeId], last: u64) {
        let is_meant = |(from, to): &Pair| *from == by && hosts.contains(&to.node);
        let letters =
            self.mail.iter().filter(|(pair, _)| is_meant(pair) && !self.lost.contains(&by.node));
        for (number, _) in letters.flat_map(|(_, letters)| letters).filter(|it| it.0 <= last) {
            self.messages.promised.insert((*number, Part::Message));
        }
    }

    /// Call it before any host is taken for lost.
    pub(super) fn make_promises(&mut self, cluster: &Cluster) {
        while let Some(&(sent, pair, number, part)) = self.messages.recent.front()
            && sent + SAFE_WITHIN <= cluster.now
        {
            self.messages.recent.pop_front();
            let mut letters = self.mail.get(&pair).into_iter().flatten();
            if letters.any(|letter| letter.0 == number) && self.had_a_third(cluster, sent, pair) {
                self.messages.promised.insert((number, part));
            }
        }
    }

    /// Whether the log ran, and the sender's host reached it and most others, one of which could keep mail.
    fn had_a_third(&self, cluster: &Cluster, sent: Time, (sender, receiver): Pair) -> bool {
        let (since, machine_of) =
            (sent.saturating_sub(RECONNECTED_WITHIN), |node| cluster.log.machine_of(node));
        let there = machine_of(receiver.node);
        let troubles = || self.troubles.iter().filter(|it| it.during.end > since);
        let is_cut = |machine: usize| {
            let mut cuts = self.cuts.iter().filter(|(_, during)| during.end > since);
            cuts.any(|(ends, _)| ends.contains(&machine) && !ends.contains(&there))
        };
        let is_sound = |node: NodeId| {
            let machine = machine_of(node);
            !self.is_lost(node)
                && !is_cut(machine)
                && self.joined_at.get(&node).is_some_and(|at| *at < since)
                && !troubles().any(|it| it.machine == Some(machine) && it.stops_renewals)
        };
        // One that has only just failed may be tried first, and costs its own wait.
        let is_known_to_be_away = |node: NodeId| {
            troubles().any(|it| {
                it.machine == Some(machine_of(node))
                    && it.stops_renewals
                    && it.during.start + KNOWN_WITHIN < sent
                    && it.during.end > cluster.now + KNOWN_WITHIN
            })
        };
        let members = &cluster.log.view.members;
        let thirds =
            || members.keys().copied().filter(|it| ![sender.node, receiver.node].contains(it));
        let silent = 1 + thirds().filter(|third| !is_sound(*third)).count();
        is_sound(sender.node)
            && troubles().all(|it| it.machine.is_some())
            && self.last_expulsion < since
            && silent <= members.len() / 2
            && thirds().all(|third| is_sound(third) || is_known_to_be_away(third))
            && thirds().any(|third| is_sound(third) && !self.drained.contains(&third))
    }

    /// Whether a node may have taken another for silent, in a call that began then.
    pub(super) fn may_seem_silent(&self, cluster: &Cluster, began: Time) -> bool {
        let since = began.saturating_sub(RECONNECTED_WITHIN);
        self.troubles.iter().any(|it| it.during.end > since)
            || self.last_expulsion >= since
            || cluster.log.view.members.keys().any(|node| self.is_lost(*node))
    }

    /// Whether this must arrive, although its sender's host has been lost.
    pub(super) fn is_promised(&self, cluster: &Cluster, pair: Pair, what: (u64, Part)) -> bool {
        if !self.messages.promised.contains(&what) {
            return false;
        }
        let sent = self.messages.sent_at[&what.0];
        let there = cluster.log.machine_of(pair.1.node);
        let has_failed = |deputy: NodeId| {
            let machine = cluster.log.machine_of(deputy);
            let cuts = self
                .cuts
                .iter()
                .filter(|(ends, _)| ends.contains(&machine) && ends.contains(&there));
            let own = |of: Option<usize>| of == Some(machine) || of.is_none();
            let troubles = self.troubles.iter().filter(|it| own(it.machine));
            let spans = cuts.map(|(_, during)| during).chain(troubles.map(|it| &it.during));
            let length = |span: &Range<Time>| span.end.saturating_sub(span.start.max(sent));
            self.is_lost(deputy) || spans.map(length).sum::<Duration>() >= AWAITED_FOR
        };
        let deputies = self.messages.deputies.get(&(pair.0.node, pair.1.node));
        let mut keepers = deputies.into_iter().flatten().filter(|(_, last)| **last >= sent);
        self.is_live(pair.1) && !keepers.any(|(deputy, _)| has_failed(*deputy))
    }

    /// Call it when the cluster has had time to heal.
    pub(super) fn check_promised_have_come(&self, cluster: &Cluster) -> Verdict {
        for (pair @ (sender, receiver), letters) in &self.mail {
            let is_promised = |number| self.is_promised(cluster, *pair, (number, Part::Message));
            let lost = letters.iter().find(|letter| is_promised(letter.0));
            // A host that has only just died has yet to be expelled.
            let is_due = cluster.log.view.has_expelled(sender.node);
            ensure!(
                !is_due || lost.is_none(),
                Outlives,
                "{sender} to {receiver}: {lost:?} never came"
            );
        }
        Ok(())
    }
}
