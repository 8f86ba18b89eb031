//! When a host that has been expelled may join again.
//!
//! Clean-up waits for a report from every member. So a host that reaches only the log would hold
//! it up for good, if it came back each time that it was expelled.
//!
//! Invariant: it waits only for members that are renewing their leases, so never for the dead. If none
//! renews there are no beats to show that, so the leader lets it in.

use std::collections::BTreeSet;

use crate::{NodeId, table::Table};

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Rejoin {
    reached: BTreeSet<NodeId>,
}

impl Rejoin {
    pub fn on_reached(&mut self, node: NodeId) {
        self.reached.insert(node);
    }

    /// The members to try. There are none once half have answered, and then the host may join.
    pub fn sought(&self, table: &Table, own_store: u64) -> Vec<NodeId> {
        let others = table.view.members.iter().filter(|(_, it)| it.profile.store != own_store);
        let renewing = others.map(|(node, _)| *node).filter(|node| {
            !table.liveness.has_lapsed(*node, &table.view)
                && !table.liveness.opinions.stranded.contains(node)
        });
        let (reached, sought): (Vec<_>, Vec<_>) = renewing.partition(|n| self.reached.contains(n));
        if sought.len() > reached.len() { sought } else { Vec::new() }
    }
}
