//! No put is confirmed with all its copies in one rack, beside a host of another that stays and that the log hears.

use std::time::Duration;

use moorings_protocol::{Handle, NodeId, WorkerId};

use super::{Oracle, Verdict, ensure};
use crate::cluster::Cluster;

/// For how long the log's word that a host is away may be acted on.
const WORD_LASTS: Duration = Duration::from_millis(2500);

impl Oracle {
    /// A host that the put's node has yet to hear of, or takes to be draining, counts for nothing.
    pub(super) fn check_racks(&self, cluster: &Cluster, by: WorkerId, handle: Handle) -> Verdict {
        let rack = |node: NodeId| cluster.machines[cluster.log.machine_of(node)].rack.as_ref();
        let node = cluster.node(cluster.log.machine_of(by.node)).filter(|it| it.id() == by.node);
        let (Some(view), Some(own)) = (node.map(|it| it.view()), rack(by.node)) else {
            return Ok(());
        };
        let stored_on = self.values[&handle.value].ever_stored_on;
        let mut machines = cluster.machines.iter().enumerate();
        if view.copies == 1
            || machines.any(|(at, it)| stored_on & 1 << at != 0 && it.rack.as_ref() != Some(own))
        {
            return Ok(());
        }
        for (&other, member) in &view.members {
            let is_elsewhere = rack(other).is_some_and(|it| it != own);
            let stays = !member.draining && cluster.log.view.is_staying(other);
            let missed_at = cluster.log.missed_at.get(&other);
            let is_away = missed_at.is_some_and(|at| cluster.now <= *at + WORD_LASTS);
            ensure!(
                !(is_elsewhere && stays) || is_away,
                Saved,
                "{by} was told that {handle:?} is saved, in one rack, though {other} answers"
            );
        }
        Ok(())
    }
}
