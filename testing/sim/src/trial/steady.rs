//! One lasting fault in a cluster that is otherwise healthy, while the load goes on or rests.
//!
//! Safety does not depend on who is thought to be silent, so random faults can't show that those
//! verdicts are good. Here it is plain who is at fault, and so what must happen and what must not.

use std::time::Duration;

use moorings_protocol::{Group, NodeId, Time, View};

use super::Trial;
use crate::oracle::{Goal, Verdict, ensure};

/// A silent keeper is replaced within this, plus the time to copy and to write the views.
const REPAIRED_WITHIN: Duration = Duration::from_secs(5);

/// After this, no group may change its keepers again, unless a stranded member is expelled.
const SETTLED_WITHIN: Duration = Duration::from_secs(12);

/// But a member of another rack that had no room may be tried this often.
const TRIED_AGAIN_AFTER: Duration = Duration::from_secs(55);

/// Shorter than an expulsion takes.
const SILENCE: Duration = Duration::from_secs(20);

/// Longer than any of the protocol's own patience.
const LONGEST_CUT: Duration = Duration::from_secs(90);

const EXPELLED_WITHIN: Duration = Duration::from_secs(33);

const LOOK_EVERY: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug)]
pub(super) struct Steady {
    kind: Kind,
    victim: usize,
    began: Time,
    /// That, or the last expulsion that the fault has brought.
    unsettled_at: Time,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Kind {
    Pause,
    Crash,
    Isolation,
    /// The victim still reaches the log, as everyone does in the rest.
    CutFromPeers,
    CutFromOne,
    /// Any pairs at all, so nobody is plainly at fault.
    Tangle,
}

impl Kind {
    const ALL: [Self; 6] = [
        Self::Pause,
        Self::Crash,
        Self::Isolation,
        Self::CutFromPeers,
        Self::CutFromOne,
        Self::Tangle,
    ];

    fn stops_renewals(self) -> bool {
        matches!(self, Self::Pause | Self::Crash | Self::Isolation)
    }

    fn silences_the_victim(self) -> bool {
        self.stops_renewals() || self == Self::CutFromPeers
    }
}

impl Trial {
    pub(super) fn hold_a_fault_steady(&mut self) -> Verdict {
        let (kind, began) = (Kind::ALL[self.rng.usize(..Kind::ALL.len())], self.cluster.now);
        let victim = self.rng.usize(..self.shape.machines);
        let steady = Steady { kind, victim, began, unsettled_at: began };
        let length = if kind.stops_renewals() { SILENCE } else { LONGEST_CUT };
        self.log(format_args!("{steady:?} for {length:?}"));
        (self.steady, self.next_fault, self.ambushes_left) = (Some(steady), Time::MAX, 0);
        self.start_steady(steady, began + length)?;
        self.note_cuts_met();

        // There are a fifth as many actions as there were among the random faults.
        let stretch = 5.0 * length.div_duration_f64(self.shape.length);
        self.shape.action_gap = self.shape.action_gap.mul_f64(stretch);
        // Or none at all, so that nobody has anything to tell the victim.
        let go_on_until = if self.rng.u8(..3) == 0 { Self::run_until } else { Self::work_until };
        while self.cluster.now + LOOK_EVERY + self.shape.action_gap * 4 < began + length {
            go_on_until(self, self.cluster.now + LOOK_EVERY)?;
            self.check_others_go_on(steady)?;
        }
        self.steady = None;
        Ok(())
    }

    /// Only a silent host loses a group that it owns, and soon no group changes any more.
    pub(super) fn check_steady_change(&mut self, before: &View) -> Verdict {
        self.note_cuts_met();
        let (Some(steady), log) = (&mut self.steady, &self.cluster.log) else {
            return Ok(());
        };
        let can_strand = matches!(steady.kind, Kind::CutFromPeers | Kind::Tangle);
        if can_strand && before.members.keys().any(|node| log.view.has_expelled(*node)) {
            steady.unsettled_at = self.cluster.now;
        }
        let steady @ Steady { kind, victim, unsettled_at, .. } = *steady;
        let may_be_deposed = |owner: NodeId| {
            kind == Kind::Tangle
                || !before.is_staying(owner)
                || (kind.silences_the_victim() && log.machine_of(owner) == victim)
        };
        for (id, new) in &log.view.groups {
            let Some(old) = before.groups.get(id).filter(|old| *old != new) else { continue };
            let is_seized = old.owner != new.owner && !old.owner.is_some_and(may_be_deposed);
            ensure!(!is_seized, Cause, "in {steady:?}, {id:?} became {new:?} from {old:?}");
            let is_late = self.cluster.now > unsettled_at + SETTLED_WITHIN + self.time_to_repair();
            let is_tried_again =
                [old, new].into_iter().any(|group| self.cluster.tries_another_rack_again(group));
            ensure!(
                !is_late || is_tried_again || self.has_just_met_a_cut(old),
                Progress,
                "late in {steady:?}, {id:?} became {new:?} from {old:?}"
            );
            if let Some(tried) = new.newcomer.filter(|node| is_late && old.newcomer != Some(*node))
            {
                let last = self.late_tries.insert((*id, tried), self.cluster.now);
                let is_due = last.is_none_or(|at| at + TRIED_AGAIN_AFTER <= self.cluster.now);
                ensure!(is_due, Progress, "in {steady:?}, {id:?} keeps trying {tried}");
            }
        }
        Ok(())
    }

    fn note_cuts_met(&mut self) {
        let (cluster, log) = (&self.cluster, &self.cluster.log);
        for group in log.view.groups.values().filter(|_| self.steady.is_some()) {
            let Some(owner) = group.owner else { continue };
            for follower in group.followers() {
                let [one, other] = [owner, follower].map(|node| log.machine_of(node));
                if cluster.is_cut(one, other) || cluster.is_cut(other, one) {
                    self.cuts_met.entry((owner, follower)).or_insert(cluster.now);
                }
            }
        }
    }

    /// An aimed group can be opened at any time, with a host that its owner has had no cause to try.
    fn has_just_met_a_cut(&self, group: &Group) -> bool {
        let limit = REPAIRED_WITHIN + self.time_to_repair();
        let mut met = group.followers().filter_map(|node| self.cuts_met.get(&(group.owner?, node)));
        group.aim.is_some() && met.any(|at| self.cluster.now < *at + limit)
    }

    fn start_steady(&mut self, Steady { kind, victim, .. }: Steady, until: Time) -> Verdict {
        let machines = self.shape.machines;
        let others = (1..machines).map(|step| (victim + step) % machines);
        self.report.faults += 1;
        match kind {
            Kind::Pause => self.pause(victim, until),
            Kind::Crash => self.crash(victim, until),
            Kind::Isolation => {
                others.for_each(|other| self.cut(victim, other, (true, true), until));
                self.cut_from_log(victim, until);
            }
            Kind::CutFromPeers => {
                let ways = self.any_ways();
                others.for_each(|other| self.cut(victim, other, ways, until));
            }
            Kind::CutFromOne => {
                let (other, ways) =
                    ((victim + self.rng.usize(1..machines)) % machines, self.any_ways());
                self.cut(victim, other, ways, until);
            }
            Kind::Tangle => {
                let share = 0.7 * self.rng.f64();
                for (one, other) in (0..machines).flat_map(|a| (0..a).map(move |b| (a, b))) {
                    if self.rng.f64() < share {
                        let ways = self.any_ways();
                        self.cut(one, other, ways, until);
                    }
                }
            }
        }
        self.judge()
    }

    fn any_ways(&mut self) -> (bool, bool) {
        [(true, true), (true, false), (false, true)][self.rng.usize(..3)]
    }

    /// If the others can do without the victim they soon do, and their calls wait no longer.
    fn check_others_go_on(&mut self, Steady { kind, victim, began, .. }: Steady) -> Verdict {
        let (now, log) = (self.cluster.now, &self.cluster.log);
        let (view, copies) = (&log.view, self.cluster.settings.copies);
        let is_victim = |node: &NodeId| log.machine_of(*node) == victim;
        let fit = view.members.keys().filter(|n| view.is_staying(**n) && !is_victim(n)).count();
        if kind == Kind::Tangle || fit < 2 {
            return Ok(());
        }
        if kind == Kind::CutFromPeers && now > began + EXPELLED_WITHIN + self.time_to_repair() {
            ensure!(!view.members.keys().any(is_victim), SilentExpelled, "{victim} is a member");
        }
        let groups = || view.groups.iter().filter(|(id, _)| !self.cluster.is_forgotten(**id));
        let is_alone_with_it = |(_, group): (_, &Group)| group.keepers.iter().all(is_victim);
        let is_replaceable =
            kind.silences_the_victim() && fit >= copies && !groups().any(is_alone_with_it);

        let limit = REPAIRED_WITHIN + self.time_to_repair();
        let needs_it = groups().find(|(_, group)| group.keepers.iter().any(is_victim));
        if let Some((id, group)) = needs_it.filter(|_| is_replaceable) {
            self.report.slowest_repair = self.report.slowest_repair.max(now - began);
            ensure!(now < began + limit, Progress, "{id:?} still needs {victim}: {group:?}");
        }
        for (id, worker) in self.oracle.workers.iter().filter(|(_, w)| w.machine != victim) {
            for call in worker.calls.values().filter(|call| now > call.began + limit) {
                let may_wait = match call.goal {
                    Goal::Put { is_body: true, .. } if copies == 1 => true,
                    Goal::Put { .. } => {
                        !view.is_staying(id.node)
                            || fit < copies
                            || kind == Kind::CutFromOne
                                && self.is_cut_from_other_racks(worker.machine)
                    }
                    Goal::Fetch => !is_replaceable,
                    Goal::MakeTicket(index) | Goal::Cancel(index) => {
                        !is_replaceable || !self.oracle.is_open(index)
                    }
                    Goal::Load(_) => !is_replaceable,
                    Goal::Flush(..) => true,
                    Goal::Secure(..) => false,
                };
                ensure!(may_wait, Progress, "{kind:?} of {victim} holds up {id}: {call:?}");
            }
        }
        Ok(())
    }

    /// Those still answer the log, so its puts may not stay in its own rack. There are no detours here.
    fn is_cut_from_other_racks(&self, machine: usize) -> bool {
        let (cluster, view) = (&self.cluster, &self.cluster.log.view);
        let rack = |machine: usize| cluster.machines[machine].rack.as_ref();
        let staying = view.members.keys().filter(|node| view.is_staying(**node));
        let mut others = (staying.map(|node| cluster.log.machine_of(*node)))
            .filter(|other| rack(machine).zip(rack(*other)).is_some_and(|(own, its)| own != its))
            .peekable();
        cluster.settings.copies > 1
            && others.peek().is_some()
            && others.all(|other| cluster.is_cut(machine, other) || cluster.is_cut(other, machine))
    }

    /// Values are copied side by side, but views are written in turn. Each owner may need three, and
    /// each takes a round of eight one-way trips to the log.
    fn time_to_repair(&self) -> Duration {
        Duration::from_secs_f64(self.shape.largest_value / self.cluster.network.bytes_per_s)
            + self.shape.latency * (self.shape.machines as u32 * 3 * 8)
    }
}
