//! What the beats have shown: cluster time, and who renews its lease.
//!
//! The leader makes the judgements, and a beat only records them. So a new leader inherits every silence.
//!
//! Invariants:
//!
//! - A node's silence is never longer than the real time since it sent the renewal that gave it its lease.
//! - A node that is marked or stranded gets no lease, and a mark is for good.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use serde::{Deserialize, Serialize};

use crate::{NodeId, View, membership::timing::Timing};

/// When a renewal was sent, in milliseconds on its sender's own clock, which counts pauses.
pub type Stamp = u64;

/// More than a cluster has hosts.
const STRAYS_KEPT: usize = 4096;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Beat {
    /// It has no effect unless it is the next.
    pub number: u64,
    pub time: Duration,
    /// What it adds to a silence.
    pub step: Duration,
    /// It is the first after an election, or after a time with no beats.
    pub follows_gap: bool,
    /// The latest renewal of each node that the leader has heard since the last beat.
    pub heard: BTreeMap<NodeId, Stamp>,
    pub opinions: Opinions,
    /// Most members are missed, so the silence of one that is reached is the leader's fault.
    pub excuses_the_reached: bool,
    pub marked: Vec<NodeId>,
}

/// What the members that renew have lately said of others.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Opinions {
    /// By how many.
    pub doubted: BTreeMap<NodeId, usize>,
    /// Of the nodes that members are trying, those that answer one.
    pub reached: BTreeSet<NodeId>,
    /// Those that only the log hears.
    pub stranded: BTreeSet<NodeId>,
    /// Those that an operator says are dead.
    pub accused: BTreeSet<NodeId>,
    /// Some keeper lacks a value, which no view shows.
    pub tell_of_damage: bool,
    /// The addresses of the nodes that say that they are frozen.
    pub frozen: BTreeSet<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Liveness {
    /// The number of the last beat.
    pub beat: u64,
    /// Cluster time. It runs while any member does.
    pub time: Duration,
    pub opinions: Opinions,
    /// Of each member and absent keeper.
    standings: BTreeMap<NodeId, Standing>,
    /// The nodes that were expelled and may still run: nobody has said that one is dead, or joined at its address.
    strays: BTreeMap<NodeId, String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Standing {
    /// The last renewal that gave it a lease.
    pub renewed: Option<Stamp>,
    /// For how long beats have not heard it.
    pub missed_for: Duration,
    /// For how long it has been missed or stranded, with no excuse.
    pub silence: Duration,
    /// The same without the steps of beats that follow a gap, in which nobody could be heard.
    pub watched_silence: Duration,
    /// The beat that ended its last long silence, and how much of that was watched.
    pub ended_silence: (u64, Duration),
    /// The next view expels it.
    pub is_marked: bool,
}

impl Liveness {
    pub fn standing(&self, node: NodeId) -> Option<&Standing> {
        self.standings.get(&node)
    }

    pub fn standings(&self) -> impl Iterator<Item = (NodeId, &Standing)> {
        self.standings.iter().map(|(node, standing)| (*node, standing))
    }

    /// The members whose renewals the last few beats have missed.
    pub fn lapsed(&self, view: &View) -> impl Iterator<Item = NodeId> {
        let lapse = Timing::of(view.expel_after).lapse();
        let missed = self.standings().filter(move |(_, standing)| standing.missed_for >= lapse);
        missed.map(|(node, _)| node).filter(|node| view.members.contains_key(node))
    }

    pub fn has_lapsed(&self, node: NodeId, view: &View) -> bool {
        let lapse = Timing::of(view.expel_after).lapse();
        self.standing(node).is_some_and(|standing| standing.missed_for >= lapse)
    }

    pub(crate) fn apply(&mut self, beat: &Beat, view: &View) {
        if beat.number != self.beat + 1 {
            return;
        }
        (self.beat, self.time) = (beat.number, self.time.max(beat.time));
        self.opinions = beat.opinions.clone();
        self.forget_restarted_freezes(view);
        let lapse = Timing::of(view.expel_after).lapse();
        for (node, standing) in &mut self.standings {
            let heard = beat.heard.get(node).copied();
            standing.missed_for = match heard {
                Some(_) => Duration::ZERO,
                None => standing.missed_for.saturating_add(beat.step),
            };
            if standing.is_marked || !view.members.contains_key(node) {
                continue;
            }
            let is_stranded = beat.opinions.stranded.contains(node);
            if heard.is_some() && !is_stranded {
                if standing.watched_silence >= lapse {
                    standing.ended_silence = (beat.number, standing.watched_silence);
                }
                standing.renewed = standing.renewed.max(heard);
                standing.limit_silence(Duration::ZERO);
                continue;
            }
            standing.silence = standing.silence.saturating_add(beat.step);
            if !beat.follows_gap {
                standing.watched_silence = standing.watched_silence.saturating_add(beat.step);
            }
            if beat.excuses_the_reached && !is_stranded && beat.opinions.reached.contains(node) {
                standing.limit_silence(lapse);
            }
            standing.is_marked = beat.marked.contains(node);
        }
    }

    pub(crate) fn install(&mut self, view: &View) {
        self.standings.retain(|node, _| view.profile_of(*node).is_some());
        view.members.keys().for_each(|node| _ = self.standings.entry(*node).or_default());
        self.forget_restarted_freezes(view);
    }

    /// A frozen node is no member, so what is still said of a member's address is out of date.
    fn forget_restarted_freezes(&mut self, view: &View) {
        let is_taken =
            |address: &str| view.members.values().any(|it| it.profile.address == address);
        self.opinions.frozen.retain(|address| !is_taken(address));
    }

    /// With the address of each.
    pub fn strays(&self) -> &BTreeMap<NodeId, String> {
        &self.strays
    }

    pub(super) fn note_strays(&mut self, old: &View, view: &View, dead: &[NodeId]) {
        for (node, before, after) in old.members.changes_to(&view.members) {
            match (before, after) {
                (Some(member), None) if !view.has_successor(node, &member.profile) => {
                    self.strays.insert(node, member.profile.address.clone());
                }
                (None, Some(new)) => self.strays.retain(|_, it| *it != new.profile.address),
                _ => {}
            }
        }
        dead.iter().for_each(|node| _ = self.strays.remove(node));
        while self.strays.len() > STRAYS_KEPT {
            self.strays.pop_first();
        }
    }

    /// Beats that a recovery has lost may have given leases, which must run out first.
    pub(super) fn restart_silences(&mut self) {
        self.opinions = Opinions::default();
        self.standings.values_mut().for_each(|standing| standing.limit_silence(Duration::ZERO));
    }
}

impl Standing {
    fn limit_silence(&mut self, most: Duration) {
        self.silence = self.silence.min(most);
        self.watched_silence = self.watched_silence.min(most);
    }
}
