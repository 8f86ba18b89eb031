//! Which peers answer, so that a repair can start long before anyone is expelled.
//!
//! A node *doubts* a peer that has left a message unacknowledged for half of `repair_after`, and says so in
//! its renewals. Members try every node that a beat shows to be doubted, missed or accused, so each soon
//! has an opinion of its own. Beyond a mesh only [some](super::suspects) do.
//!
//! By themselves these verdicts only start or stop copying, so a wrong one costs time and never an answer.
//!
//! Invariant: two nodes that can't reach each other don't both call the other silent, since that takes
//! missed renewals or the agreement of most members.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use super::{lags::Lags, suspects::Choice};
use crate::{
    Flaw, NodeId, Settings, Time, View,
    table::{Liveness, Opinions},
};

/// How often to look, while anything waits.
pub(crate) const LOOK_EVERY: Duration = Duration::from_millis(250);

/// The most that the time between two looks counts for, so that nobody is blamed for our own pause.
const LONGEST_STEP: Duration = Duration::from_millis(400);

/// In an overload a repair would add to it. So a peer gets this many times the usual lag as *slack*...
const SLACK_FACTOR: u32 = 4;
/// ...but if it has lapsed, at most this many times the patience.
const MOST_SLACK_IF_LAPSED: u32 = 2;

/// What one node believes of the other members.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Health {
    /// Those that don't answer this node. It replaces them as backups.
    pub unheard: BTreeSet<NodeId>,
    /// Those of them that others agree about. It takes over from them as owners.
    pub silent: BTreeSet<NodeId>,
    /// Most members don't answer this node, or say that it doesn't answer them.
    pub is_isolated: bool,
    /// While it is, those of the unheard that the beats miss too. It adds a keeper beside them.
    pub lapsed: BTreeSet<NodeId>,
    /// The views that can have what it asked for when it was last isolated.
    pub isolated_in: Range<u64>,
}

/// Of a link, at a look.
#[derive(Clone, Copy)]
pub(crate) struct Progress {
    pub acknowledged: u64,
    pub is_awaited: bool,
}

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Reach {
    looked_at: Time,
    /// For each link that awaits an acknowledgement: its last one, and how long that has stood still.
    waits: BTreeMap<NodeId, (u64, Duration)>,
    doubts: BTreeSet<NodeId>,
    /// The members that are being tried, each with its last acknowledgement.
    tried: BTreeMap<NodeId, u64>,
    /// When each of those, or an absent keeper, last answered.
    answered_at: BTreeMap<NodeId, Time>,
    reaches: BTreeSet<NodeId>,
    /// The sum of all members' acknowledgements, and how long that has stood still.
    answers: (u64, Duration),
    choice: Choice,
    lags: Lags,
    is_misled: bool,
    is_overloaded: bool,
    health: Health,
}

impl Reach {
    pub fn is_misled(&self) -> bool {
        self.is_misled
    }

    /// Whether, beyond a mesh, most peers are late again and again, or most neighbours that still run are doubted.
    pub fn is_overloaded(&self) -> bool {
        self.is_overloaded
    }

    pub fn health(&self) -> &Health {
        &self.health
    }

    pub fn doubts(&self) -> &BTreeSet<NodeId> {
        &self.doubts
    }

    /// Whether it has owed an acknowledgement, and given none, from one look to the next.
    pub fn is_late(&self, peer: NodeId) -> bool {
        self.waits.get(&peer).is_some_and(|(_, waited)| *waited >= LOOK_EVERY)
    }

    /// The nodes that are being tried, and have just answered.
    pub fn reaches(&self) -> &BTreeSet<NodeId> {
        &self.reaches
    }

    /// Whether nobody has answered for `expel_after`. The last probe may have gone a while before that began.
    pub fn is_long_unanswered(&self, settings: &Settings) -> bool {
        self.answers.1 >= settings.expel_after + patience(settings) / 2
    }

    /// The members to give something to acknowledge, as of the last look.
    pub fn tried(&self) -> impl Iterator<Item = NodeId> {
        self.tried.keys().copied()
    }

    /// For an absent keeper, which has no link.
    pub fn on_reached(&mut self, now: Time, node: NodeId) {
        self.answered_at.insert(node, now);
    }

    /// How much the time since the last look counts for.
    pub fn step_to(&self, now: Time) -> Duration {
        now.saturating_sub(self.looked_at).min(LONGEST_STEP)
    }

    pub fn look(
        &mut self,
        now: Time,
        (me, view, liveness): (NodeId, &View, &Liveness),
        settings: &Settings,
        links: &BTreeMap<NodeId, Progress>,
        neighbours: &BTreeSet<NodeId>,
    ) {
        let step = self.step_to(now);
        self.looked_at = now;
        let answers = links.values().map(|link| link.acknowledged).sum();
        let still = if answers == self.answers.0 { self.answers.1 + step } else { Duration::ZERO };
        self.answers = (answers, still);
        let awaited = links.iter().filter(|(_, link)| link.is_awaited);
        let wait = |(&peer, &Progress { acknowledged, .. })| match self.waits.get(&peer) {
            Some(&(last, waited)) if last == acknowledged => (peer, (last, waited + step)),
            _ => (peer, (acknowledged, Duration::ZERO)),
        };
        let waits = awaited.map(wait).collect();
        let patience = patience(settings);
        let acknowledged = |peer| links.get(&peer).map_or(0, |link| link.acknowledged);
        let has_lapsed = |node: &NodeId| liveness.has_lapsed(*node, view);
        let old_waits = std::mem::replace(&mut self.waits, waits);
        let waited = |peer| old_waits.get(peer).map_or(Duration::ZERO, |(_, waited)| *waited);
        let timed = links.iter().filter(|_| !settings.is_mesh(view));
        self.lags.look(now, timed.map(|(peer, link)| (*peer, link.acknowledged, waited(peer))));
        let lag = Some(self.lags.usual()).filter(|lag| *lag >= patience / 2);
        let slack = lag.unwrap_or_default() * SLACK_FACTOR;
        self.doubts =
            self.waits.keys().copied().filter(|peer| self.waits[peer].1 >= patience).collect();

        let doubts_most = neighbours.intersection(&self.doubts).count() * 2 > neighbours.len();
        self.is_misled =
            !settings.is_mesh(view) && (doubts_most || self.lags.longest() >= patience);
        let running = || neighbours.iter().filter(|it| !has_lapsed(it));
        let doubted = running().filter(|it| self.doubts.contains(it)).count();
        self.is_overloaded =
            !settings.is_mesh(view) && (lag.is_some() || doubted * 2 > running().count());
        let is_stranger = |node| !neighbours.contains(&node) && !self.doubts.contains(&node);
        let (facts, is_misled) = ((me, view, liveness), self.is_misled());
        let chosen = self.choice.make(now, facts, settings, is_stranger, is_misled);
        let tried = chosen.into_iter().map(|node| (node, acknowledged(node))).collect();
        for (node, last) in std::mem::replace(&mut self.tried, tried) {
            self.answered_at.extend((acknowledged(node) > last).then_some((node, now)));
        }
        self.answered_at.retain(|node, at| now < *at + patience && !self.doubts.contains(node));
        self.reaches = self.answered_at.keys().copied().collect();

        let limit = |peer| match has_lapsed(&peer) {
            true => (patience, slack.min(patience * MOST_SLACK_IF_LAPSED)),
            false => (patience * 2, slack),
        };
        // Slack that comes later calls no repair off.
        let is_unheard = |peer: &&NodeId| {
            let ((least, slack), waited) = (limit(**peer), self.waits[peer].1);
            waited >= least + slack || waited >= least && self.health.unheard.contains(peer)
        };
        let mut unheard: BTreeSet<NodeId> =
            self.doubts.iter().filter(is_unheard).copied().collect();
        // Of those that it does not try, it takes the sample's word. That starts no take-over.
        let Opinions { doubted, reached, .. } = &liveness.opinions;
        let untried = doubted.keys().filter(|it| **it != me && !self.tried.contains_key(it));
        let hearsay = BTreeSet::from_iter(
            untried.copied().filter(|it| has_lapsed(it) && !reached.contains(it)),
        );
        let is_most = |count: usize| count > view.members.len() / 2;
        let most_doubt = |node| liveness.opinions.doubted.get(node).is_some_and(|by| is_most(*by));
        let is_isolated = is_most(self.doubts.union(&hearsay).count()) || most_doubt(&me);
        let is_agreed = |node| {
            !is_isolated && (has_lapsed(node) || most_doubt(node)) || settings.has(Flaw::SeizeAlone)
        };
        let silent = unheard.iter().filter(|node| is_agreed(node)).copied().collect();
        unheard.extend(hearsay);
        let lapsed = unheard.iter().copied().filter(|it| is_isolated && has_lapsed(it)).collect();
        let Range { start, end } = self.health.isolated_in;
        let isolated_in = match (self.health.is_isolated, is_isolated) {
            (false, true) => view.number + 1..u64::MAX,
            (true, false) => start..view.number + 2,
            _ => start..end,
        };
        self.health = Health { unheard, silent, is_isolated, lapsed, isolated_in };
    }
}

/// How long a peer has before it is doubted. An acknowledgement may wait for the window.
pub(crate) fn patience(settings: &Settings) -> Duration {
    (settings.repair_after / 2).max(settings.window * 2)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{fixture::*, table::Beat};

    /// What `B` believes after these links have stood still through looks at these times.
    fn reach(stalled: &[NodeId], beat: Beat, looks: impl IntoIterator<Item = Time>) -> Reach {
        let (mut reach, mut liveness, cx) = (Reach::default(), Liveness::default(), context(B));
        liveness.install(cx.view());
        liveness.apply(&beat, cx.view());
        let progress = Progress { acknowledged: 0, is_awaited: true };
        let links = stalled.iter().map(|peer| (*peer, progress)).collect();
        for now in looks {
            reach.look(now, (B, cx.view(), &liveness), cx.settings(), &links, &BTreeSet::new());
        }
        reach
    }

    fn health(stalled: &[NodeId], doubters_of_a: usize, lapsed: &[NodeId]) -> Health {
        let heard = [A, B, C, D].into_iter().filter(|node| !lapsed.contains(node));
        let heard = heard.map(|node| (node, 0)).collect();
        let mut beat = Beat { number: 1, step: Duration::from_secs(2), heard, ..Beat::default() };
        beat.opinions.doubted.insert(A, doubters_of_a);
        reach(stalled, beat, (0..10).map(|look| LOOK_EVERY * look)).health
    }

    #[test]
    fn an_unheard_peer_is_silent_only_if_beats_miss_it_or_most_members_doubt_it() {
        assert_eq!(health(&[A], 2, &[]), Health { unheard: [A].into(), ..Health::default() });
        assert_eq!(health(&[A], 3, &[]).silent, [A].into());
        assert_eq!(health(&[A], 1, &[A]).silent, [A].into());
        assert_eq!(health(&[], 2, &[A]), Health::default());
        let isolated = health(&[A, C, D], 3, &[A]);
        assert!(isolated.is_isolated && isolated.silent.is_empty());
    }

    #[test]
    fn a_node_that_wakes_from_a_pause_doubts_nobody() {
        let looks = [Time::ZERO, Duration::from_secs(20)];
        assert!(reach(&[A], Beat::default(), looks).doubts().is_empty());
    }
}
