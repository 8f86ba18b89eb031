//! When an operator's word that a node is dead may be acted on.
//!
//! A death can't be undone, and the word may be old, or come from a host that is itself cut off.
//!
//! Invariant: a death is proposed only in a round whose own read, and this node's links at that moment,
//! show no sign of life. It is sent to the registry only if that still holds.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Health, NodeId, Settings, Time, View};

/// Why a node is not taken for dead.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Objection {
    /// It answers this node, or has not been tried for long enough.
    Answers,
    /// The registry has not been answering, so nothing is known of its lease.
    NoRegistry,
    RenewsLease,
    /// Most of the members that renew their leases don't answer this node, and they may hear it.
    CutOff,
}

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Deaths {
    reported: BTreeMap<NodeId, Report>,
    /// Those that the latest round has found dead.
    pub proposed: Vec<NodeId>,
}

#[derive(Clone, Debug, Default, Hash)]
struct Report {
    /// How many operators wait for it.
    waiting: usize,
    /// When it was made, or the node's address last answered.
    quiet_since: Time,
}

/// What a node knows at one moment.
pub(crate) struct Evidence<'a> {
    pub now: Time,
    pub me: NodeId,
    pub view: &'a View,
    pub health: &'a Health,
    pub doubts: &'a BTreeSet<NodeId>,
    /// The nodes that have lately renewed no lease, if the registry has been answering.
    pub still: Option<BTreeSet<NodeId>>,
}

impl Deaths {
    pub fn report(&mut self, now: Time, node: NodeId) {
        let report = self.reported.entry(node).or_default();
        (report.waiting, report.quiet_since) = (report.waiting + 1, now);
    }

    pub fn withdraw(&mut self, node: NodeId) {
        self.reported.entry(node).and_modify(|report| report.waiting -= 1);
        self.reported.retain(|_, report| report.waiting > 0);
    }

    pub fn on_reached(&mut self, now: Time, node: NodeId) {
        self.reported.entry(node).and_modify(|report| report.quiet_since = now);
    }

    /// Forgets the nodes that this view no longer has, and returns the rest.
    pub fn pending(&mut self, view: &View) -> Vec<NodeId> {
        self.reported.retain(|node, _| view.profile_of(*node).is_some());
        self.reported.keys().copied().collect()
    }

    pub fn objection(
        &self,
        node: NodeId,
        settings: &Settings,
        Evidence { now, me, view, health, doubts, still }: &Evidence,
    ) -> Option<Objection> {
        // An absent keeper has no link, so its address is tried instead.
        let is_quiet = |report: &Report| report.quiet_since + settings.repair_after <= *now;
        let is_unheard = match view.has_expelled(node) {
            true => self.reported.get(&node).is_some_and(is_quiet),
            false => health.unheard.contains(&node),
        };
        if !is_unheard {
            return Some(Objection::Answers);
        }
        let Some(still) = still else { return Some(Objection::NoRegistry) };
        if !still.contains(&node) {
            return Some(Objection::RenewsLease);
        }
        let renewing = view.members.keys().filter(|peer| *peer != me && !still.contains(peer));
        let doubted = renewing.clone().filter(|peer| doubts.contains(peer));
        (doubted.count() * 2 > renewing.count()).then_some(Objection::CutOff)
    }
}
