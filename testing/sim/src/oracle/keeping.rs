//! The statement that recovery must keep true at every moment:
//!
//! 1. Every keeper that is alive has the bytes of every saved value that is held, and every open
//!    ticket that was made and not ended. It has no ticket that has ended.
//! 2. A saved value is lost only if all its keepers died, and then for good.
//! 3. Only a death leaves a group with fewer keepers.
//!
//! Only a damaged disk excuses missing bytes, as [`super::damage`] says.
//!
//! The keepers are those of the log's latest view, whether or not they have heard of it, and
//! whether or not they are members. Which of them are alive, and what they store, is read from the
//! machines. A keeper that an operator calls dead counts as dead for 2 and 3.

use moorings_protocol::{Group, GroupId, Handle, NodeId, TicketKind, ValueId, View, WorkerId};
use rustc_hash::FxHashSet;

use super::{Oracle, Verdict, ensure, roots::Certainty};
use crate::cluster::Cluster;

/// Statement 1. Each thing that could make it false is followed by one of these.
impl Oracle {
    /// A worker has been given these handles.
    pub(super) fn check_usable(&self, cluster: &Cluster, to: WorkerId, got: &[Handle]) -> Verdict {
        for handle in got.iter().filter(|_| self.is_live(to)) {
            let is_here = !handle.is_body || cluster.has(self.workers[&to].machine, handle.value);
            ensure!(is_here, NotFreedEarly, "{to} was given {handle:?} without its bytes");
        }
        let roots = got.iter().filter(|_| self.is_live(to)).copied().collect();
        let held = self.reach(roots, Certainty::Must);
        held.into_iter().try_for_each(|value| self.check_is_kept(cluster, value))
    }

    pub(super) fn check_not_a_held_body(&self, machine: usize, id: ValueId) -> Verdict {
        for (worker_id, worker) in self.workers.iter().filter(|(_, w)| w.machine == machine) {
            let holds = worker.held().any(|handle| handle.is_body && handle.value == id);
            let is_early = holds && self.is_live(*worker_id);
            ensure!(!is_early, NotFreedEarly, "{worker_id} still holds the body {id}");
        }
        Ok(())
    }

    pub(super) fn check_discard(&self, cluster: &Cluster, machine: usize, id: ValueId) -> Verdict {
        self.check_not_a_held_body(machine, id)?;
        let was_good = self.values[&id].damaged_on & 1 << machine == 0;
        if was_good && living_keepers(cluster, id).any(|keeper| keeper == machine) {
            let is_held = self.trace(cluster.now, Certainty::Must).contains(&id);
            ensure!(!is_held, NotFreedEarly, "machine {machine} let go of {id}, which is held");
        }
        Ok(())
    }

    pub(super) fn check_all_is_kept(&self, cluster: &Cluster) -> Verdict {
        for value in self.trace(cluster.now, Certainty::Must) {
            self.check_is_kept(cluster, value)?;
        }
        self.check_tickets(cluster)
    }

    pub(super) fn check_tickets(&self, cluster: &Cluster) -> Verdict {
        let mut entries = FxHashSet::default();
        for machine in 0..cluster.machines.len() {
            for (value, id) in cluster.host(machine).into_iter().flat_map(|h| h.kept_tickets()) {
                let is_back = self.ended_tickets.contains(&id)
                    && !self.ending.contains_key(&id)
                    && living_keepers(cluster, value).any(|keeper| keeper == machine);
                ensure!(!is_back, StaysEnded, "{id} has ended, and holds {value} on {machine}");
                entries.insert((machine, value, id));
            }
        }
        let open = self.tickets.iter().filter(|state| state.ticket.kind == TicketKind::Open);
        for state in open.filter(|state| self.must_be_kept(state, cluster.now)) {
            let id = state.ticket.id;
            for &Handle { value, .. } in &state.ticket.handles {
                for machine in living_keepers(cluster, value) {
                    let has_it = entries.contains(&(machine, value, id));
                    ensure!(has_it, Saved, "machine {machine} keeps {value}, and lacks {id}");
                }
            }
        }
        Ok(())
    }

    fn check_is_kept(&self, cluster: &Cluster, id: ValueId) -> Verdict {
        let has_group = cluster.log.view.group_of(id).is_some();
        let is_retired = !has_group && !self.lost_groups.contains(&id.group());
        ensure!(!is_retired, NotFreedEarly, "{id} is held, and its group has been retired");
        self.check_stays_lost(cluster, id)?;
        let lacks = |machine: &usize| !cluster.offers(*machine, id) && !self.may_lack(*machine, id);
        for machine in living_keepers(cluster, id).filter(lacks) {
            let had_it = self.values[&id].ever_stored_on & 1 << machine != 0;
            ensure!(had_it, Saved, "{id} is held, and its keeper on {machine} never had it");
            ensure!(false, NotFreedEarly, "{id} is held, and its keeper on {machine} has let go");
        }
        Ok(())
    }
}

/// Statements 2 and 3.
impl Oracle {
    pub(super) fn check_keepers(&mut self, cluster: &Cluster, before: &View) -> Verdict {
        let view = &cluster.log.view;
        for (id, old) in &before.groups {
            if let Some(new) = view.groups.get(id) {
                self.check_is_no_shorter(cluster, *id, old, new)?;
            } else if view.lost.contains(id) {
                let all_died = old.keepers.iter().all(|keeper| self.is_dead(cluster, *keeper));
                ensure!(all_died, Saved, "{id:?} is lost, and one of {:?} lives", old.keepers);
                self.lost_groups.insert(*id);
                let alive = old.keepers.iter().filter(|keeper| cluster.is_alive(**keeper));
                self.wronged.extend(alive.map(|keeper| (*id, *keeper)));
            }
        }
        for (id, new) in view.groups.iter().filter(|(id, _)| !before.groups.contains_key(id)) {
            ensure!(!before.knows_group(*id), Saved, "{id:?} had gone, and is back: {new:?}");
        }
        ensure!(view.lost.is_superset(&before.lost), Saved, "a lost group is no longer lost");
        Ok(())
    }

    /// Once every host is healthy, a group has as many keepers as there are members to be had.
    /// One that fits on no other member must at least have a newcomer.
    pub fn check_groups_are_whole(
        &self,
        cluster: &Cluster,
        is_excused: impl Fn(GroupId, &Group) -> bool,
    ) -> Verdict {
        let (view, copies) = (&cluster.log.view, cluster.settings.copies);
        let stays = |node: &&NodeId| view.members.get(node).is_some_and(|member| !member.draining);
        let due = view.members.keys().filter(stays).count().min(copies);
        for (id, group) in view.groups.iter().filter(|(id, _)| !cluster.is_forgotten(**id)) {
            let is_whole = group.keepers.iter().filter(stays).count() == due
                && group.keepers.iter().all(|keeper| !self.is_lost(*keeper))
                && (group.newcomer.is_none() || cluster.tries_another_rack_again(group));
            ensure!(is_whole || is_excused(*id, group), Progress, "{id:?} is not whole: {group:?}");
        }
        self.check_mended(cluster)
    }

    fn check_is_no_shorter(
        &self,
        cluster: &Cluster,
        id: GroupId,
        old: &Group,
        new: &Group,
    ) -> Verdict {
        let due = old.keepers.len().min(cluster.settings.copies);
        let Some(fewer @ 1..) = due.checked_sub(new.keepers.len()) else {
            return Ok(());
        };
        let log = &cluster.log;
        let is_still_keeper = |node: NodeId| {
            new.keepers.iter().any(|keeper| log.process_of(*keeper) == log.process_of(node))
        };
        let gone = old.keepers.iter().copied().filter(|keeper| !is_still_keeper(*keeper));
        let dead = gone.filter(|keeper| self.is_dead(cluster, *keeper)).count();
        ensure!(fewer <= dead, Saved, "{id:?} went from {old:?} to {new:?}");
        Ok(())
    }

    pub(super) fn is_dead(&self, cluster: &Cluster, keeper: NodeId) -> bool {
        let is_struck = cluster.log.view.profile_of(keeper).is_none();
        !cluster.is_alive(keeper) || self.called_dead.contains(&keeper) && is_struck
    }
}

impl Cluster {
    /// Whether the group's keepers are in one rack, and its newcomer is in another and has been full.
    /// Nobody is told when room comes free, so such a member is tried a minute after it refused.
    pub fn tries_another_rack_again(&self, group: &Group) -> bool {
        let machine = |node: &NodeId| &self.machines[self.log.machine_of(*node)];
        let rack = &machine(&group.keepers[0]).rack;
        group.keepers.len() == self.settings.copies
            && group.keepers.iter().all(|keeper| machine(keeper).rack == *rack)
            && group
                .newcomer
                .iter()
                .map(machine)
                .any(|m| m.rack != *rack && !m.full_until.is_zero())
    }
}

/// The machines of the value's keepers whose processes still run.
pub(super) fn living_keepers(cluster: &Cluster, value: ValueId) -> impl Iterator<Item = usize> {
    let keepers = cluster.log.view.group_of(value).into_iter().flat_map(|g| &g.keepers);
    keepers.filter(|node| cluster.is_alive(**node)).map(|node| cluster.log.machine_of(*node))
}
