//! One lasting fault in a cluster that is otherwise healthy, while the load goes on.
//!
//! Safety does not depend on who is thought to be silent, so random faults can't show that those
//! verdicts are good. Here it is plain who is at fault, and so what must happen and what must not.

use std::time::Duration;

use moorings_protocol::{Group, NodeId, Time, View};

use super::Trial;
use crate::oracle::{Goal, Verdict, ensure};

/// A silent keeper is replaced within this, plus the time to copy and to write the views.
const REPAIRED_WITHIN: Duration = Duration::from_secs(5);

/// Shorter than an expulsion takes.
const SILENCE: Duration = Duration::from_secs(20);

/// After this, no group may change its keepers again.
const SETTLED_WITHIN: Duration = Duration::from_secs(12);

/// Longer than any of the protocol's own patience.
const LONGEST_CUT: Duration = Duration::from_secs(90);

const LOOK_EVERY: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Steady {
    Pause,
    Crash,
    Isolation,
    /// The victim still reaches the registry.
    CutFromPeers,
    CutFromOne(usize),
}

impl Trial {
    pub(super) fn hold_a_fault_steady(&mut self) -> Verdict {
        let (began, machines) = (self.cluster.now, self.shape.machines);
        let victim = self.rng.usize(..machines);
        let other = (victim + self.rng.usize(1..machines)) % machines;
        let silences = [Steady::Pause, Steady::Crash, Steady::Isolation];
        let cuts = [Steady::CutFromPeers, Steady::CutFromOne(other), Steady::CutFromOne(other)];
        let fault = [silences, cuts].as_flattened()[self.rng.usize(..6)];
        let until = began + if silences.contains(&fault) { SILENCE } else { LONGEST_CUT };
        self.log(format_args!("steady {fault:?} of machine {victim} until {until:?}"));
        self.start_steady(fault, victim, until)?;

        // The load goes on, with a fifth as many actions as there were among the random faults.
        self.shape.action_gap = self
            .shape
            .action_gap
            .mul_f64(5.0 * (until - began).div_duration_f64(self.shape.length));
        (self.next_fault, self.ambushes_left) = (Time::MAX, 0);
        let mut before = self.cluster.registry.view.clone();
        while self.cluster.now + LOOK_EVERY + self.shape.action_gap * 4 < until {
            self.work_until(self.cluster.now + LOOK_EVERY)?;
            self.check_changes(fault, victim, &before, self.cluster.now - began)?;
            if !matches!(fault, Steady::CutFromOne(_)) {
                self.check_is_replaced(victim, began)?;
            }
            before = self.cluster.registry.view.clone();
        }
        Ok(())
    }

    fn start_steady(&mut self, fault: Steady, victim: usize, until: Time) -> Verdict {
        let ways = [(true, true), (true, false), (false, true)][self.rng.usize(..3)];
        let others = (0..self.shape.machines).filter(|machine| *machine != victim);
        self.report.faults += 1;
        match fault {
            Steady::Pause => self.pause(victim, until),
            Steady::Crash => self.crash(victim, until),
            Steady::Isolation => {
                others.for_each(|other| self.cut(victim, other, (true, true), until));
                self.cut_from_registry(victim, until);
            }
            Steady::CutFromPeers => others.for_each(|other| self.cut(victim, other, ways, until)),
            Steady::CutFromOne(other) => self.cut(victim, other, ways, until),
        }
        self.judge()?;
        // Only a lease shows silence by itself. A cut is found by those who have something to say.
        if matches!(fault, Steady::CutFromPeers | Steady::CutFromOne(_)) {
            let workers = self.oracle.workers.iter().map(|(id, worker)| (*id, worker.machine));
            let workers: Vec<_> = workers.collect();
            for (from, to) in workers.iter().flat_map(|a| workers.iter().map(move |b| (*a, *b))) {
                self.send_to(from, to, Vec::new())?;
            }
        }
        Ok(())
    }

    /// Only the victim loses a group, and not for a cut that just one other host can see.
    fn check_changes(&self, fault: Steady, victim: usize, before: &View, age: Duration) -> Verdict {
        let registry = &self.cluster.registry;
        let may_be_deposed = |owner: NodeId| {
            !before.is_staying(owner)
                || registry.machine_of(owner) == victim && !matches!(fault, Steady::CutFromOne(_))
        };
        for (id, new) in &registry.view.groups {
            let Some(old) = before.groups.get(id).filter(|old| *old != new) else { continue };
            let is_seized = old.owner != new.owner && !old.owner.is_some_and(may_be_deposed);
            ensure!(!is_seized, Cause, "{fault:?} of {victim} made {id:?} {new:?} from {old:?}");
            let is_late = age > SETTLED_WITHIN + self.time_to_repair();
            ensure!(
                !is_late,
                Progress,
                "{age:?} into {fault:?} of {victim}, {id:?} became {new:?}"
            );
        }
        Ok(())
    }

    /// If the others can do without the victim, they soon do, and their open tickets wait no longer.
    fn check_is_replaced(&mut self, victim: usize, began: Time) -> Verdict {
        let (now, registry) = (self.cluster.now, &self.cluster.registry);
        let (view, copies) = (&registry.view, self.cluster.settings.copies);
        let is_victim = |node: &NodeId| registry.machine_of(*node) == victim;
        let fit = view.members.keys().filter(|node| view.is_staying(**node) && !is_victim(node));
        let needs_victim = |group: &Group| group.keepers.iter().any(is_victim);
        let is_alone_with_it = |group: &Group| group.keepers.iter().all(is_victim);
        if fit.count() < copies.max(2) || view.groups.values().any(is_alone_with_it) {
            return Ok(());
        }
        let limit = REPAIRED_WITHIN + self.time_to_repair();
        if let Some((id, group)) = view.groups.iter().find(|(_, group)| needs_victim(group)) {
            self.report.slowest_repair = self.report.slowest_repair.max(now - began);
            ensure!(
                now < began + limit,
                Progress,
                "{id:?} still needs machine {victim}: {group:?}"
            );
        }
        for (id, worker) in self.oracle.workers.iter().filter(|(_, w)| w.machine != victim) {
            for call in worker.calls.values() {
                if let Goal::MakeTicket(index) | Goal::Load(index) | Goal::Cancel(index) = call.goal
                {
                    let is_late = self.oracle.is_open(index) && now > call.began + limit;
                    ensure!(!is_late, Progress, "{id} still waits for {call:?}");
                }
            }
        }
        Ok(())
    }

    /// Values are copied side by side, but views are written in turn. Each owner may need three, and
    /// each takes a round of eight one-way trips to the registry.
    fn time_to_repair(&self) -> Duration {
        Duration::from_secs_f64(self.shape.largest_value / self.cluster.network.bytes_per_s)
            + self.shape.latency * (self.shape.machines as u32 * 3 * 8)
    }
}
