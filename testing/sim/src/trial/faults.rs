//! What goes wrong. Every fault ends by itself, and the oracle is told of each.

use std::time::Duration;

use moorings_protocol::{Change, Node, NodeId, Time};

use super::{Trial, shape::pick};
use crate::{
    cluster::{Log, Mishaps, Voters},
    log_uniform,
    oracle::{Trouble, Verdict},
    seconds_between,
};

const COMMAND_LASTS: Duration = Duration::from_secs(8);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Mishaps,
    Partition,
    /// Between just two machines.
    Cut,
    LogOutage,
    CutFromLog,
    /// From the other machines and the log at once.
    Isolation,
    Pause,
    Crash,
    Full,
    Leave,
    /// An operator expels a node that may not hear of it, and goes on working.
    Expel,
    /// An operator calls a node dead, rightly or not.
    CallDead,
    /// A launcher sees a process end, and says so.
    CrashAndTell,
    /// A node calls itself dead, and its process ends before or after that is heard.
    Stop,
    Drain,
    WorkerCrash,
    WorkerPause,
    /// The log's entries reach a machine late, so it acts on views that are over.
    SlowLog,
    /// A whole machine starts again, so its new process proves no death. An operator says so later.
    Reboot,
    /// The first member hears the log late, and is told of a crash during the repairs.
    CrashAndTellLate,
    /// Every machine is paused, at different times, while any arbiters run on.
    Suspension,
    /// The leader is paused, or killed if the log can spare it.
    LeaderFails,
    VotersDie,
    /// The same, but the new processes prove their deaths.
    VotersRestart,
    /// An operator runs `recover` without force, and names anyone.
    RashRecovery,
    /// An operator calls a paused node dead.
    FalseDeath,
}

impl Fault {
    pub const WEIGHTS: [(Self, f64); 17] = [
        (Self::Mishaps, 3.0),
        (Self::Partition, 3.0),
        (Self::LogOutage, 1.0),
        (Self::CutFromLog, 2.0),
        (Self::Isolation, 2.0),
        (Self::Pause, 2.0),
        (Self::Crash, 3.0),
        (Self::Full, 1.0),
        (Self::Leave, 1.0),
        (Self::Expel, 2.0),
        (Self::Cut, 1.5),
        (Self::CallDead, 1.0),
        (Self::CrashAndTell, 0.7),
        (Self::Stop, 0.7),
        (Self::Drain, 2.0),
        (Self::WorkerCrash, 3.0),
        (Self::WorkerPause, 1.5),
    ];

    pub const OF_LAGGARDS: [(Self, f64); 4] = [
        (Self::SlowLog, 4.0),
        (Self::Reboot, 3.0),
        (Self::CrashAndTellLate, 8.0),
        (Self::Suspension, 1.0),
    ];
}

impl Trial {
    pub(super) fn inject_any(&mut self) -> Verdict {
        let fault = pick(&mut self.rng, &self.shape.faults);
        let machine = self.rng.usize(..self.shape.machines);
        self.inject(fault, machine);
        self.judge()
    }

    pub(super) fn lay_ambush(&mut self) {
        let now = self.cluster.now;
        // The first views come before there is anything to lose.
        let chance = if now < Duration::from_secs(2) { 0.05 } else { 0.5 };
        if self.ambushes_left > 0 && now < self.shape.length && self.rng.f64() < chance {
            self.ambushes_left -= 1;
            let after = self.shape.latency.mul_f64(log_uniform(&mut self.rng, 0.3, 30.0));
            self.next_ambush = self.next_ambush.min(now + after);
        }
    }

    pub(super) fn inject(&mut self, fault: Fault, machine: usize) {
        let until = self.cluster.now + self.fault_length();
        let serving = self.cluster.node(machine).filter(|_| self.cluster.is_serving(machine));
        let serving = serving.map(Node::id);
        self.log(format_args!("{fault:?} of machine {machine} until {until:?}"));
        self.report.faults += 1;
        match (fault, serving) {
            (Fault::Mishaps, _) => self.start_mishaps(until),
            (Fault::Partition, _) => {
                let side = self.side_with(machine);
                let (outward, inward) =
                    [(true, true), (true, false), (false, true)][self.rng.usize(..3)];
                self.partition(&side, outward, inward, until);
            }
            (Fault::Cut, _) => {
                let (other, ways) =
                    (self.rng.usize(..self.shape.machines), (true, self.rng.bool()));
                self.cut(machine, other, ways, until);
            }
            (Fault::CallDead, Some(_)) => {
                let view = &self.cluster.log.view;
                let known: Vec<_> =
                    view.members.keys().chain(view.absent.keys()).copied().collect();
                self.rng.choice(known).into_iter().for_each(|node| self.call_dead(machine, node));
            }
            (Fault::FalseDeath, Some(node)) => {
                self.pause(machine, until + COMMAND_LASTS);
                self.any_operator(machine).into_iter().for_each(|from| self.call_dead(from, node));
            }
            (Fault::CrashAndTell, Some(node)) => {
                self.crash(machine, until);
                self.any_operator(machine).into_iter().for_each(|from| self.call_dead(from, node));
            }
            (Fault::Stop, Some(node)) => {
                self.call_dead(machine, node);
                if self.rng.u8(..4) == 0 {
                    self.crash(machine, until);
                }
            }
            (Fault::LogOutage, _) => {
                if self.cluster.arbiters().len() == 1 && self.rng.u8(..3) == 0 {
                    self.cluster.pause_arbiter(self.cluster.arbiters().start, until);
                } else {
                    let log = &mut self.cluster.log;
                    log.failing_until = log.failing_until.max(until);
                    log.failure_chance = if self.rng.bool() { 1.0 } else { self.rng.f64() / 2.0 };
                }
                self.note_trouble(None, until + Log::FOUND_WITHIN * 2, true);
            }
            (Fault::LeaderFails, _) => self.fail_the_leader(until),
            (Fault::VotersDie, _) => self.end_most_voters(until, true),
            (Fault::VotersRestart, _) => self.end_most_voters(until, false),
            (Fault::RashRecovery, _) => self.recover_rashly(),
            (Fault::Suspension, _) => {
                let skew = self.rng.f64() * 13.0;
                for machine in 0..self.shape.machines {
                    let later = Duration::from_secs_f64(skew * self.rng.f64());
                    self.pause(machine, until + later);
                }
            }
            (Fault::CutFromLog, _) => self.cut_from_log(machine, until),
            (Fault::Isolation, _) => {
                let side = self.side_with(machine);
                self.isolate(&side, until);
            }
            (Fault::Pause, _) => self.pause(machine, until),
            (Fault::Crash, _) if self.cluster.host(machine).is_some() => self.crash(machine, until),
            (Fault::SlowLog, _) => self.slow_the_log(machine, until),
            (Fault::CrashAndTellLate, Some(node)) if self.cluster.can_spare(machine) => {
                let until = until + Duration::from_secs(5);
                self.crash(machine, until);
                self.slow_the_log(self.first_members_machine(), until);
                let at = self.cluster.now + seconds_between(&mut self.rng, 1.5, 4.0);
                self.untold_deaths.push((at, node));
            }
            (Fault::Reboot, Some(node)) if self.cluster.can_spare(machine) => {
                self.cluster.machines[machine].reboots += 1;
                self.crash(machine, until);
                self.untold_deaths.push((until, node));
            }
            (Fault::Full, _) => self.fill(machine, until),
            (Fault::Leave, Some(node)) => self.expel(machine, node),
            (Fault::Expel, Some(_)) => {
                let node = self.any_member();
                self.expel(machine, node);
                if self.rng.bool() {
                    self.cut_from_log(self.cluster.log.machine_of(node), until);
                }
            }
            (Fault::Drain, Some(_)) => {
                let node = self.any_member();
                self.drain(machine, node);
            }
            (Fault::WorkerCrash, _) => self.any_worker().into_iter().for_each(|w| self.kill(w)),
            (Fault::WorkerPause, _) => {
                let Some((id, machine)) = self.any_worker() else { return };
                // A pause straight after another would be one long silence.
                let now = self.cluster.now;
                if self.worker(id).paused.end + Duration::from_secs(5) < now {
                    self.worker(id).paused = now..until;
                    self.cluster.pause_worker(machine, id, until);
                    self.calm_at = self.calm_at.max(until);
                }
            }
            _ => self.report.faults -= 1,
        }
    }

    /// An operator's command lasts for a while, and is repeated until a node that has crashed is struck.
    pub(super) fn tell_of_deaths(&mut self, machine: usize) {
        let (now, view) = (self.cluster.now, self.cluster.log.view.clone());
        let is_over =
            |(from, _, ends): &mut (usize, NodeId, Time)| *from == machine && *ends <= now;
        for (_, node, _) in self.accusations.extract_if(.., is_over) {
            self.cluster.withdraw(machine, &Change::Dead(node));
        }
        self.untold_deaths.retain(|(_, node)| view.profile_of(*node).is_some());
        let is_first = machine == self.first_members_machine();
        for (at, node) in self.untold_deaths.clone() {
            let is_told = self.accusations.iter().any(|it| (it.0, it.1) == (machine, node));
            if is_first && at <= now && !is_told {
                self.call_dead(machine, node);
            }
        }
    }

    /// A record or a recovery can bring back a node that has been struck.
    pub(super) fn note_deaths_to_tell_again(&mut self, before: &moorings_protocol::View) {
        let known = self.cluster.log.view.known().map(|(node, _)| node);
        let back =
            known.filter(|node| before.knows_node(*node) && before.profile_of(*node).is_none());
        let dead = back.filter(|node| !self.cluster.is_alive(*node));
        self.untold_deaths.extend(dead.map(|node| (self.cluster.now, node)));
    }

    fn fail_the_leader(&mut self, until: Time) {
        let Some(leader) = self.cluster.leader() else { return };
        let is_killed = self.rng.bool() && self.cluster.can_spare(leader);
        match (self.cluster.arbiters().contains(&leader), is_killed) {
            (false, false) => self.pause(leader, until),
            (false, true) => self.crash(leader, until),
            (true, false) => self.cluster.pause_arbiter(leader, until),
            (true, true) => {
                self.cluster.crash_arbiter(leader);
                self.cluster.boot_at(leader, until);
            }
        }
        self.note_trouble(None, until + Log::FOUND_WITHIN * 2, true);
    }

    fn first_members_machine(&self) -> usize {
        let log = &self.cluster.log;
        let first = log.view.members.keys().find(|node| self.cluster.is_alive(**node));
        first.map_or(0, |first| log.machine_of(*first))
    }

    fn slow_the_log(&mut self, machine: usize, until: Time) {
        let delay = seconds_between(&mut self.rng, 0.05, 0.4);
        self.cluster.machines[machine].slow_log = (until, delay);
        self.note_trouble(Some(machine), until + delay, false);
    }

    pub(super) fn isolate(&mut self, side: &[usize], until: Time) {
        self.partition(side, true, true, until);
        side.iter().for_each(|machine| self.cut_from_log(*machine, until));
    }

    pub(super) fn fill(&mut self, machine: usize, until: Time) {
        // Otherwise a fetch would hardly ever run out of time for room.
        let outlasts_a_wait = self.shape.is_capped && self.rng.bool();
        let until = until + Duration::from_secs(if outlasts_a_wait { 30 } else { 0 });
        self.cluster.machines[machine].full_until = until;
        self.calm_at = self.calm_at.max(until);
    }

    pub(super) fn pause(&mut self, machine: usize, until: Time) {
        self.cluster.pause(machine, until);
        self.oracle.pauses.push((machine, self.cluster.now..until));
        self.note_trouble(Some(machine), until, true);
    }

    pub(super) fn crash(&mut self, machine: usize, until: Time) {
        // What needs an operator's `recover` is left to `VotersDie`.
        if !self.cluster.can_spare(machine) {
            return self.pause(machine, until);
        }
        self.cluster.crash(machine);
        self.boot_at(machine, until);
    }

    pub(super) fn boot_at(&mut self, machine: usize, at: Time) {
        self.cluster.boot_at(machine, at);
        self.note_trouble(Some(machine), at, true);
    }

    pub(super) fn expel(&mut self, from_machine: usize, node: NodeId) {
        self.oracle.dismissed.insert(node);
        self.cluster.order(from_machine, Change::Expel(node));
    }

    pub(super) fn drain(&mut self, from_machine: usize, node: NodeId) {
        self.oracle.drained.insert(node);
        self.cluster.order(from_machine, Change::Drain(node));
    }

    pub(super) fn call_dead(&mut self, from_machine: usize, node: NodeId) {
        self.log(format_args!("machine {from_machine} is told that {node} is dead"));
        if self.cluster.node(from_machine).is_some_and(|it| it.id() == node) {
            self.oracle.dismissed.insert(node);
        }
        self.oracle.called_dead.insert(node);
        self.cluster.order(from_machine, Change::Dead(node));
        self.accusations.push((from_machine, node, self.cluster.now + COMMAND_LASTS));
        self.calm_at = self.calm_at.max(self.cluster.now + COMMAND_LASTS);
    }

    /// `ways` says whether what the first sends is lost, and whether what it is sent is.
    pub(super) fn cut(&mut self, one: usize, other: usize, ways: (bool, bool), until: Time) {
        for (pair, _) in [((one, other), ways.0), ((other, one), ways.1)].iter().filter(|w| w.1) {
            let cut_until = self.cluster.network.cut_until.entry(*pair).or_default();
            *cut_until = until.max(*cut_until);
        }
        self.oracle.cuts.push(([one, other], self.cluster.now..until));
        self.note_trouble(Some(one), until, false);
        if one != other && matches!(self.cluster.log.voters, Voters::Hosts(_)) {
            // Either may have no other way to the leader.
            self.note_trouble(Some(one), until + Log::FOUND_WITHIN, true);
            self.note_trouble(Some(other), until + Log::FOUND_WITHIN, true);
        }
    }

    fn fault_length(&mut self) -> Duration {
        match self.rng.u8(..10) {
            0 => Duration::from_secs(29),
            1 => Duration::from_secs_f64(29.0 + 4.0 * self.rng.f64()),
            2..=4 => seconds_between(&mut self.rng, 33.0, 70.0),
            _ => seconds_between(&mut self.rng, 0.05, 29.0),
        }
    }

    fn any_member(&mut self) -> NodeId {
        let members = self.cluster.log.view.members.keys();
        self.rng.choice(members).copied().unwrap_or(NodeId(1))
    }

    fn side_with(&mut self, machine: usize) -> Vec<usize> {
        let share = if self.rng.bool() { 0.0 } else { 0.4 };
        (0..self.shape.machines).filter(|m| *m == machine || self.rng.f64() < share).collect()
    }

    pub(super) fn note_trouble(
        &mut self,
        machine: Option<usize>,
        until: Time,
        stops_renewals: bool,
    ) {
        let during = self.cluster.now..until;
        self.oracle.troubles.push(Trouble { machine, during, stops_renewals });
        self.calm_at = self.calm_at.max(until);
        if let (Some(machine), Voters::Hosts(_)) = (machine, self.cluster.log.voters) {
            let found_by = until + Log::FOUND_WITHIN * 2;
            self.calm_at = self.calm_at.max(found_by);
            if self.may_stop_the_log(machine) {
                self.note_trouble(None, found_by, true);
            }
        }
    }

    /// A lone fault on a host that does not lead, and that the voters can spare, excuses no other.
    fn may_stop_the_log(&self, machine: usize) -> bool {
        let lately = self.cluster.now.saturating_sub(Log::FOUND_WITHIN * 2);
        let is_another = |it: &Trouble| it.machine != Some(machine) && it.during.end > lately;
        self.cluster.leader().is_none_or(|leader| leader == machine)
            || !self.cluster.can_spare(machine)
            || self.oracle.troubles.iter().any(is_another)
    }

    fn start_mishaps(&mut self, until: Time) {
        let mut chance = |most| match self.rng.bool() {
            true => log_uniform(&mut self.rng, 0.003, most),
            false => 0.0,
        };
        let network = &mut self.cluster.network;
        network.mishaps = Mishaps {
            loss: chance(0.3),
            duplication: chance(0.3),
            corruption: chance(0.1),
            reordering: chance(0.3),
            stall: chance(0.5),
            split: chance(0.5),
        };
        network.mishaps_until = network.mishaps_until.max(until);
        // What was held up at the last moment is still on its way.
        self.note_trouble(None, until + Duration::from_secs(5), false);
    }

    fn partition(&mut self, side: &[usize], outward: bool, inward: bool, until: Time) {
        // Half the time, some pairs stay connected.
        let share = if self.rng.bool() { 1.0 } else { 0.6 };
        for &inside in side {
            for outside in (0..self.shape.machines).filter(|m| !side.contains(m)) {
                if self.rng.f64() < share {
                    self.cut(inside, outside, (outward, inward), until);
                }
            }
            self.note_trouble(Some(inside), until, false);
        }
    }

    pub(super) fn cut_from_log(&mut self, machine: usize, until: Time) {
        let cut_until = &mut self.cluster.machines[machine].cut_from_log_until;
        *cut_until = until.max(*cut_until);
        self.note_trouble(Some(machine), until + Log::FOUND_WITHIN, true);
        if self.cluster.votes_alone(machine) {
            // Then it is all the others that are cut off from the log.
            for other in (0..self.shape.machines).filter(|other| *other != machine) {
                self.note_trouble(Some(other), until + Log::FOUND_WITHIN, true);
            }
        }
    }
}
