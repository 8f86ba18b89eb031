//! Promise 5: a copy of a value that nobody holds goes within 15 s.
//!
//! A silent host or log can't be told from a partition. So while a host is silent, the values
//! that it keeps or may hold can wait, and so can the clean-up after an expulsion or a change of owner.

use std::{collections::BTreeSet, time::Duration};

use moorings_protocol::{GroupId, Handle, NodeId, Time, View, WorkerId};

use super::{Machines, Oracle, RECLAIM_WITHIN, Verdict, ensure, roots::Certainty};
use crate::cluster::Cluster;

/// In a healthy cluster, a host that let go of a value this long ago can no longer hold it up.
const LET_GO_WITHIN: Duration = Duration::from_secs(6);

/// What the cluster has not yet had 15 healthy seconds to clean up after. That needs every member.
#[derive(Default)]
pub(super) struct CleanUp {
    expelled: Machines,
    new_owners: BTreeSet<GroupId>,
    healthy_since: Time,
}

impl Oracle {
    pub(super) fn note_clean_up(&mut self, cluster: &Cluster, before: &View) {
        let (view, clean_up) = (&cluster.log.view, &mut self.clean_up);
        for node in before.members.keys().filter(|node| !view.members.contains_key(node)) {
            clean_up.expelled |= 1 << cluster.log.machine_of(*node);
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
        let (now, view) = (cluster.now, &cluster.log.view);
        let may_be_held = self.trace(now, Certainty::May);
        let silent = self.silent_members(cluster);
        let all_may_wait = self.troubled_since(None, now);
        self.note_who_is_kept_out(cluster);
        let recent = |m: &usize| {
            self.troubled_since(Some(*m), now.saturating_sub(RECLAIM_WITHIN))
                || self.kept_out_at.get(m).is_some_and(|at| now <= *at + RECLAIM_WITHIN)
        };
        let lately_silent: Machines =
            (0..cluster.machines.len()).filter(recent).fold(0, |set, m| set | 1 << m);
        if silent != 0 || all_may_wait {
            self.clean_up.healthy_since = now;
        } else if now > self.clean_up.healthy_since + RECLAIM_WITHIN {
            self.clean_up = CleanUp::default();
        }

        self.forget_old_holders(cluster);

        let machine_of = |node: NodeId| cluster.log.machine_of(node);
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

    /// An expelled host stays away while it is cut off from most members. A partition is recorded as
    /// the trouble of only one of its sides, and this host may be on the other.
    fn note_who_is_kept_out(&mut self, cluster: &Cluster) {
        let members = cluster.log.view.members.keys();
        let members: Vec<usize> = members.map(|node| cluster.log.machine_of(*node)).collect();
        for machine in (0..cluster.machines.len()).filter(|machine| !members.contains(machine)) {
            let is_cut =
                |peer: &&usize| cluster.is_cut(machine, **peer) || cluster.is_cut(**peer, machine);
            if members.iter().filter(is_cut).count() * 2 > members.len() {
                self.kept_out_at.insert(machine, cluster.now);
            }
        }
    }

    /// Takes stock of who holds what. If all has been well since the last time, the rest have let go.
    fn forget_old_holders(&mut self, cluster: &Cluster) {
        let (now, last) = (cluster.now, self.took_stock_at);
        if now < last + LET_GO_WITHIN {
            return;
        }
        self.took_stock_at = now;
        let was_well = self.clean_up.healthy_since < last
            && self.troubles.iter().all(|trouble| trouble.during.end < last);
        for id in &self.stored {
            let value = self.values.get_mut(id).expect("every value was once put");
            let lately = std::mem::take(&mut value.touched_lately);
            value.touched = if was_well { lately } else { value.touched };
            value.copies.clone().into_iter().for_each(|(machine, _)| value.touch(machine));
        }
        for machine in 0..cluster.machines.len() {
            for id in self.reach(self.roots_on(cluster, machine), Certainty::May) {
                self.value(id).touch(machine);
            }
        }
    }

    fn roots_on(&self, cluster: &Cluster, machine: usize) -> Vec<Handle> {
        let is_here = |worker: &WorkerId| cluster.log.machine_of(worker.node) == machine;
        let mut roots = Vec::new();
        for worker in self.workers.values().filter(|worker| worker.machine == machine) {
            roots.extend(worker.held().chain(worker.calls.values().flat_map(|c| &c.handles)));
        }
        for (_, letters) in self.mail.iter().filter(|((from, to), _)| is_here(from) || is_here(to))
        {
            roots.extend(letters.iter().flat_map(|(_, bundle)| &bundle.outer));
        }
        let tickets = self.tickets.iter().filter(|state| self.may_hold(state, cluster.now));
        roots.extend(tickets.filter(|t| t.kept_for.iter().any(is_here)).flat_map(|t| t.outer()));
        roots
    }
}
