//! Promise 5: a copy of a value that nobody holds goes within 15 s.
//!
//! A silent host or registry can't be told from a partition. So while a host is silent, the values
//! that it keeps or may hold can wait, and so can the clean-up after an expulsion or a change of owner.

use std::collections::BTreeSet;

use moorings_protocol::{GroupId, NodeId, Time, View};

use super::{Machines, Oracle, RECLAIM_WITHIN, Verdict, ensure, roots::Certainty};
use crate::cluster::Cluster;

/// What the cluster has not yet had 15 healthy seconds to clean up after. That needs every member.
#[derive(Default)]
pub(super) struct CleanUp {
    expelled: Machines,
    new_owners: BTreeSet<GroupId>,
    healthy_since: Time,
}

impl Oracle {
    pub(super) fn note_clean_up(&mut self, cluster: &Cluster, before: &View) {
        let (view, clean_up) = (&cluster.registry.view, &mut self.clean_up);
        for node in before.members.keys().filter(|node| !view.members.contains_key(node)) {
            clean_up.expelled |= 1 << cluster.registry.machine_of(*node);
            clean_up.healthy_since = cluster.now;
        }
        for (id, group) in &view.groups {
            if before.groups.get(id).is_some_and(|old| old.owner != group.owner) {
                clean_up.new_owners.insert(*id);
                clean_up.healthy_since = cluster.now;
            }
        }
    }

    pub(super) fn check_reclaimed(&mut self, cluster: &Cluster) -> Verdict {
        let (now, view) = (cluster.now, &cluster.registry.view);
        let may_be_held = self.trace(now, Certainty::May);
        let silent = self.silent_members(cluster);
        let all_may_wait = self.troubled_since(None, now);
        let recent = |m: &usize| self.troubled_since(Some(*m), now.saturating_sub(RECLAIM_WITHIN));
        let lately_silent: Machines =
            (0..cluster.machines.len()).filter(recent).fold(0, |set, m| set | 1 << m);
        if silent != 0 || all_may_wait {
            self.clean_up.healthy_since = now;
        } else if now > self.clean_up.healthy_since + RECLAIM_WITHIN {
            self.clean_up = CleanUp::default();
        }

        let machine_of = |node: NodeId| cluster.registry.machine_of(node);
        for id in &self.stored {
            let value = self.values.get_mut(id).expect("every value was once put");
            let owner = view.owner_of(*id).map_or(0, |owner| 1 << machine_of(owner));
            let awaits_clean_up = value.touched & self.clean_up.expelled != 0
                || self.clean_up.new_owners.contains(&id.group());
            if may_be_held.contains(id)
                || all_may_wait
                || (value.touched | owner) & silent != 0
                || (awaits_clean_up && silent != 0)
            {
                value.excused_at = now;
            }
            for &(machine, since) in &value.copies {
                let in_time = now <= value.excused_at.max(since) + RECLAIM_WITHIN
                    || lately_silent & 1 << machine != 0;
                ensure!(in_time, Reclaimed, "nobody holds {id}, and {machine} has it: {value:?}");
            }
        }
        Ok(())
    }
}
