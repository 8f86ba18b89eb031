//! When a host that has been expelled may join again.
//!
//! Clean-up waits for a report from every member. So a host that reaches only the registry would hold
//! it up for good, if it came back each time that it was expelled.
//!
//! Invariant: it waits only for members that are renewing their leases, so never for the dead.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Lease, NodeId, Settings, Silence, Time, View};

#[derive(Clone, Debug, Hash)]
pub(crate) struct Rejoin {
    silence: Silence<NodeId>,
    renewing: BTreeSet<NodeId>,
    reached: BTreeSet<NodeId>,
}

impl Rejoin {
    pub fn new(settings: &Settings) -> Self {
        Self { silence: Silence::of_renewals(settings), renewing: [].into(), reached: [].into() }
    }

    pub fn observe(&mut self, now: Time, view: &View, leases: &BTreeMap<NodeId, Lease>) {
        let counter = |node: &NodeId| match leases.get(node) {
            Some(Lease::Revoked(_) | Lease::Expelled) => None,
            lease => Some((*node, Lease::count(lease))),
        };
        let counters: BTreeMap<_, _> = view.members.keys().filter_map(counter).collect();
        self.renewing = counters.keys().copied().collect();
        self.silence.observe(now, counters);
        self.silence.lapsed().for_each(|node| _ = self.renewing.remove(&node));
        self.reached.retain(|node| view.members.contains_key(node));
    }

    pub fn on_reached(&mut self, node: NodeId) {
        self.reached.insert(node);
    }

    /// The members to try. There are none once half have answered, and then the host may join.
    pub fn sought(&self) -> Vec<NodeId> {
        let sought: Vec<_> = self.renewing.difference(&self.reached).copied().collect();
        if sought.len() * 2 > self.renewing.len() { sought } else { Vec::new() }
    }
}
