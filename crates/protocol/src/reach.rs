//! Which peers answer, so that a repair can start long before anyone is expelled.
//!
//! A node *doubts* a peer that has left a message unacknowledged for half of `repair_after`, and tells
//! everyone. They then send that peer something too, so each soon has an opinion of its own.
//!
//! By themselves these verdicts only start or stop copying, so a wrong one costs time and never an answer.
//! The one exception is a member that renews its lease and that nobody here has heard for `expel_after`.
//! It is *stranded*, and its lease is revoked.
//!
//! Invariant: two nodes that can't reach each other don't both call the other silent, since that takes
//! the agreement of the registry or of most members.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use crate::{Flaw, NodeId, Settings, Time, View};

/// How often to look, while anything waits.
pub(crate) const LOOK_EVERY: Duration = Duration::from_millis(250);

/// The most that the time between two looks counts for, so that nobody is blamed for our own pause.
const LONGEST_STEP: Duration = Duration::from_millis(400);

/// What one node believes of the other members.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Health {
    /// Those that don't answer this node. It replaces them as backups.
    pub unheard: BTreeSet<NodeId>,
    /// Those of them that others agree about. It takes over from them as owners.
    pub silent: BTreeSet<NodeId>,
    /// Those of them that are due to be expelled, although they reach the registry.
    pub stranded: BTreeSet<NodeId>,
    /// Most members don't answer this node, or say that it doesn't answer them.
    pub is_isolated: bool,
}

/// What the registry has shown of the members' leases.
#[derive(Default)]
pub(crate) struct Leases {
    pub lapsed: BTreeSet<NodeId>,
    pub are_current: bool,
}

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Reach {
    looked_at: Time,
    /// For each link that awaits an acknowledgement: its last one, and how long that has stood still.
    waits: BTreeMap<NodeId, (u64, Duration)>,
    doubts: BTreeSet<NodeId>,
    /// The doubts of each peer that has any.
    peers_doubts: BTreeMap<NodeId, BTreeSet<NodeId>>,
    strandings: BTreeMap<NodeId, Stranding>,
    health: Health,
}

/// Of a doubted peer, since anybody last heard it. Without the registry or a majority, it stands still.
#[derive(Clone, Copy, Debug, Default, Hash)]
struct Stranding {
    /// How long everyone has doubted it, though it went on renewing its lease.
    total: Duration,
    /// How much of that has had no break, up to now.
    unbroken: Option<Duration>,
    /// For how long, up to now, some member that answers has not doubted it.
    disputed: Duration,
}

impl Reach {
    pub fn health(&self) -> &Health {
        &self.health
    }

    pub fn doubts(&self) -> &BTreeSet<NodeId> {
        &self.doubts
    }

    /// Returns those that the peer did not doubt before.
    pub fn on_doubts(&mut self, from: NodeId, doubts: BTreeSet<NodeId>) -> BTreeSet<NodeId> {
        let old = self.peers_doubts.insert(from, doubts.clone()).unwrap_or_default();
        self.peers_doubts.retain(|_, doubts| !doubts.is_empty());
        // Only an acknowledgement makes a peer take a doubt back.
        self.strandings.retain(|node, _| doubts.contains(node) || !old.contains(node));
        &doubts - &old
    }

    /// The nodes that some peer doubts, and that this node should therefore try for itself.
    pub fn doubted_by_peers(&self) -> BTreeSet<NodeId> {
        self.credible_doubts().flatten().copied().collect()
    }

    /// The peers on whose word a stranded node will soon be expelled. Each must show that it still
    /// answers, since one that has been cut off in the meantime could not take its word back.
    pub fn accusers(&self, settings: &Settings) -> Vec<NodeId> {
        let is_due_soon = |s: &Stranding| s.total + patience(settings) * 4 >= settings.expel_after;
        let is_needed = self.strandings.values().any(is_due_soon);
        self.peers_doubts.keys().copied().filter(|_| is_needed).collect()
    }

    /// Takes each link that awaits an acknowledgement, with the number of its last.
    pub fn look(
        &mut self,
        now: Time,
        me: NodeId,
        view: &View,
        settings: &Settings,
        awaited: impl Iterator<Item = (NodeId, u64)>,
        Leases { lapsed, are_current }: &Leases,
    ) {
        let step = now.saturating_sub(self.looked_at).min(LONGEST_STEP);
        self.looked_at = now;
        let wait = |(peer, acknowledged)| match self.waits.get(&peer) {
            Some(&(last, waited)) if last == acknowledged => (peer, (last, waited + step)),
            _ => (peer, (acknowledged, Duration::ZERO)),
        };
        self.waits =
            awaited.filter(|(peer, _)| view.members.contains_key(peer)).map(wait).collect();
        self.peers_doubts.retain(|peer, _| !view.has_expelled(*peer));

        let patience = patience(settings);
        self.doubts =
            self.waits.keys().copied().filter(|peer| self.waits[peer].1 >= patience).collect();
        let is_unheard =
            |peer: &&NodeId| self.waits[peer].1 >= patience * 2 || lapsed.contains(peer);
        let unheard: BTreeSet<NodeId> = self.doubts.iter().filter(is_unheard).copied().collect();

        let is_most = |count: usize| count * 2 > view.members.len();
        let doubters = |node: &NodeId| self.credible_doubts().filter(|d| d.contains(node)).count();
        let is_isolated = is_most(self.doubts.len()) || is_most(doubters(&me));
        let is_agreed = |node: &&NodeId| {
            !is_isolated && (lapsed.contains(node) || is_most(1 + doubters(node)))
                || settings.has(Flaw::SeizeAlone)
        };
        let silent = unheard.iter().filter(is_agreed).copied().collect();

        let answering = view.members.len() - self.doubts.len();
        let (mut strandings, mut stranded) = (BTreeMap::new(), BTreeSet::new());
        for node in &self.doubts {
            let old = self.strandings.get(node);
            let Stranding { total, unbroken, disputed } = old.copied().unwrap_or_default();
            let is_unanimous = 1 + doubters(node) >= answering;
            // One whose lease stopped when it fell silent may be only paused, and is judged by its lease.
            let has_renewed = !lapsed.contains(node) || unbroken >= Some(settings.beat() * 4);
            // Without the registry, nothing shows that the members which agree still live, or are a majority.
            if *are_current && has_renewed && is_most(answering) && is_unanimous {
                let total = old.map_or(Duration::ZERO, |_| total + step);
                let unbroken = Some(unbroken.map_or(Duration::ZERO, |time| time + step));
                strandings.insert(*node, Stranding { total, unbroken, disputed: Duration::ZERO });
                // The others began to try it only when one already doubted it.
                let is_due = patience * 2 + total >= settings.expel_after
                    && self.waits[node].1 >= settings.expel_after;
                stranded.extend((is_due && !settings.has(Flaw::KeepStranded)).then_some(*node));
            } else if old.is_some() {
                // A member that has joined or come back has time to try it. After that, it must hear it.
                let disputed = if is_unanimous { Duration::ZERO } else { disputed + step };
                let rest = Stranding { total, unbroken: None, disputed };
                strandings.extend((disputed < patience * 5).then_some((*node, rest)));
            }
        }
        self.strandings = strandings;
        self.health = Health { unheard, silent, stranded, is_isolated };
    }

    /// What a peer last said is out of date once it has stopped answering itself.
    fn credible_doubts(&self) -> impl Iterator<Item = &BTreeSet<NodeId>> {
        let credible = self.peers_doubts.iter().filter(|(peer, _)| !self.doubts.contains(peer));
        credible.map(|(_, doubts)| doubts)
    }
}

/// How long a peer has before it is doubted. An acknowledgement may wait for the window.
pub(crate) fn patience(settings: &Settings) -> Duration {
    (settings.repair_after / 2).max(settings.window * 2)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::*;

    /// What `B` believes after these links have stood still through ten looks.
    fn health(stalled: &[NodeId], doubters_of_a: &[NodeId], lapsed: &[NodeId]) -> Health {
        let (mut reach, cx) = (Reach::default(), context(B));
        let leases = Leases { lapsed: lapsed.iter().copied().collect(), are_current: true };
        doubters_of_a.iter().for_each(|peer| drop(reach.on_doubts(*peer, [A].into())));
        for look in 0..10 {
            let awaited = stalled.iter().map(|peer| (*peer, 0));
            reach.look(LOOK_EVERY * look, B, cx.view(), cx.settings(), awaited, &leases);
        }
        reach.health
    }

    #[test]
    fn an_unheard_peer_is_silent_only_if_the_registry_or_most_members_agree() {
        assert_eq!(health(&[A], &[C], &[]), Health { unheard: [A].into(), ..Health::default() });
        assert_eq!(health(&[A], &[C, D], &[]).silent, [A].into());
        assert_eq!(health(&[A], &[], &[A]).silent, [A].into());
        assert_eq!(health(&[], &[C, D], &[A]), Health::default());
        let isolated = health(&[A, C, D], &[C, D], &[A]);
        assert!(isolated.is_isolated && isolated.silent.is_empty());
    }

    #[test]
    fn a_pause_does_not_finish_a_stranding_that_had_ended() {
        let (mut reach, cx) = (Reach::default(), context(B));
        let others = Vec::from_iter(cx.view().members.keys().filter(|m| ![A, B].contains(m)));
        let mut now = Time::ZERO;
        // `B` never hears `A`. The others do for a while, and then `A` stops renewing too.
        for (seconds, is_doubted, has_lapsed) in
            [(16, true, false), (5, false, false), (20, true, true)]
        {
            let doubts = BTreeSet::from_iter(is_doubted.then_some(A));
            others.iter().for_each(|peer| drop(reach.on_doubts(**peer, doubts.clone())));
            let leases =
                Leases { lapsed: has_lapsed.then_some(A).into_iter().collect(), are_current: true };
            let until = now + Duration::from_secs(seconds);
            while now < until {
                now += LOOK_EVERY;
                reach.look(now, B, cx.view(), cx.settings(), [(A, 0)].into_iter(), &leases);
                assert!(reach.health.stranded.is_empty(), "at {now:?}");
            }
        }
    }

    #[test]
    fn a_node_that_wakes_from_a_pause_doubts_nobody() {
        let (mut reach, cx) = (Reach::default(), context(B));
        for now in [Time::ZERO, Duration::from_secs(20)] {
            reach.look(now, B, cx.view(), cx.settings(), [(A, 0)].into_iter(), &Leases::default());
        }
        assert!(reach.doubts().is_empty());
    }
}
