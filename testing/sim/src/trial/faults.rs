//! What goes wrong. Every fault ends by itself, and the oracle is told of each.

use std::time::Duration;

use moorings_protocol::{Change, Node, NodeId, Time};

use super::{Trial, shape::pick};
use crate::{
    cluster::{Mishaps, Registry},
    log_uniform,
    oracle::{Trouble, Verdict},
    seconds_between,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Mishaps,
    Partition,
    /// Between just two machines.
    Cut,
    RegistryOutage,
    CutFromRegistry,
    /// From the other machines and the registry at once.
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
    /// The registry's answers reach a machine late, so it acts on views that are over.
    SlowRegistry,
    /// A process freezes and another gets its address. It wakes once that one serves.
    Replace,
    /// The first member hears the registry late, and is told of a crash during the repairs.
    CrashAndTellLate,
}

impl Fault {
    pub const WEIGHTS: [(Self, f64); 17] = [
        (Self::Mishaps, 3.0),
        (Self::Partition, 3.0),
        (Self::RegistryOutage, 1.0),
        (Self::CutFromRegistry, 2.0),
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

    pub const OF_LAGGARDS: [(Self, f64); 3] =
        [(Self::SlowRegistry, 4.0), (Self::Replace, 3.0), (Self::CrashAndTellLate, 8.0)];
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
                let view = &self.cluster.registry.view;
                let known: Vec<_> =
                    view.members.keys().chain(view.absent.keys()).copied().collect();
                self.rng.choice(known).into_iter().for_each(|node| self.call_dead(machine, node));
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
            (Fault::RegistryOutage, _) => {
                let registry = &mut self.cluster.registry;
                registry.failing_until = registry.failing_until.max(until);
                registry.failure_chance = if self.rng.bool() { 1.0 } else { self.rng.f64() / 2.0 };
                self.note_trouble(None, until + Registry::TIMEOUT * 2, true);
            }
            (Fault::CutFromRegistry, _) => self.cut_from_registry(machine, until),
            (Fault::Isolation, _) => {
                let side = self.side_with(machine);
                self.isolate(&side, until);
            }
            (Fault::Pause, _) => self.pause(machine, until),
            (Fault::Crash, _) if self.cluster.host(machine).is_some() => self.crash(machine, until),
            (Fault::SlowRegistry, _) => self.slow_the_registry(machine, until),
            (Fault::CrashAndTellLate, Some(node)) => {
                let until = until + Duration::from_secs(5);
                self.crash(machine, until);
                self.slow_the_registry(self.first_members_machine(), until);
                let at = self.cluster.now + seconds_between(&mut self.rng, 1.5, 4.0);
                self.untold_deaths.push((at, node));
            }
            (Fault::Replace, Some(_)) => {
                self.frozen.extend(self.cluster.freeze(machine).map(|process| (machine, process)));
                self.boot_at(machine, until);
            }
            (Fault::Full, _) => self.fill(machine, until),
            (Fault::Leave, Some(node)) => self.expel(machine, node),
            (Fault::Expel, Some(_)) => {
                let node = self.any_member();
                self.expel(machine, node);
                if self.rng.bool() {
                    self.cut_from_registry(self.cluster.registry.machine_of(node), until);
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

    /// Wakes the processes that this machine's has replaced. They must stop, and harm nobody.
    pub(super) fn wake_the_replaced(&mut self, machine: usize, successor: NodeId) -> Verdict {
        if !self.cluster.registry.view.members.contains_key(&successor) {
            return Ok(());
        }
        let woken: Vec<_> = self.frozen.extract_if(.., |(at, _)| *at == machine).collect();
        for (_, process) in woken {
            self.log(format_args!("a process that {successor} has replaced wakes"));
            self.cluster.wake(machine, process);
            self.judge()?;
        }
        Ok(())
    }

    pub(super) fn tell_of_deaths(&mut self, machine: usize) {
        let (now, is_first) = (self.cluster.now, machine == self.first_members_machine());
        let due: Vec<_> =
            self.untold_deaths.extract_if(.., |(at, _)| is_first && *at <= now).collect();
        due.into_iter().for_each(|(_, node)| self.call_dead(machine, node));
    }

    /// It writes the others' changes for them.
    fn first_members_machine(&self) -> usize {
        let registry = &self.cluster.registry;
        let first = registry.view.members.keys().find(|node| self.cluster.is_alive(**node));
        first.map_or(0, |first| registry.machine_of(*first))
    }

    fn slow_the_registry(&mut self, machine: usize, until: Time) {
        let delay = seconds_between(&mut self.rng, 0.05, 0.4);
        self.cluster.machines[machine].slow_registry = (until, delay);
        self.note_trouble(Some(machine), until + delay, false);
    }

    pub(super) fn isolate(&mut self, side: &[usize], until: Time) {
        self.partition(side, true, true, until);
        side.iter().for_each(|machine| self.cut_from_registry(*machine, until));
    }

    pub(super) fn fill(&mut self, machine: usize, until: Time) {
        self.cluster.machines[machine].full_until = until;
        self.calm_at = self.calm_at.max(until);
    }

    pub(super) fn pause(&mut self, machine: usize, until: Time) {
        self.cluster.pause(machine, until);
        self.oracle.pauses.push((machine, self.cluster.now..until));
        self.note_trouble(Some(machine), until, true);
    }

    pub(super) fn crash(&mut self, machine: usize, until: Time) {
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
        self.oracle.dismissed.insert(node);
        self.oracle.called_dead.insert(node);
        self.cluster.order(from_machine, Change::Dead(node));
    }

    /// `ways` says whether what the first sends is lost, and whether what it is sent is.
    pub(super) fn cut(&mut self, one: usize, other: usize, ways: (bool, bool), until: Time) {
        for (pair, _) in [((one, other), ways.0), ((other, one), ways.1)].iter().filter(|w| w.1) {
            let cut_until = self.cluster.network.cut_until.entry(*pair).or_default();
            *cut_until = until.max(*cut_until);
        }
        self.oracle.cuts.push(([one, other], self.cluster.now..until));
        self.note_trouble(Some(one), until, false);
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
        let members = self.cluster.registry.view.members.keys();
        self.rng.choice(members).copied().unwrap_or(NodeId(1))
    }

    fn side_with(&mut self, machine: usize) -> Vec<usize> {
        let share = if self.rng.bool() { 0.0 } else { 0.4 };
        (0..self.shape.machines).filter(|m| *m == machine || self.rng.f64() < share).collect()
    }

    fn note_trouble(&mut self, machine: Option<usize>, until: Time, stops_renewals: bool) {
        let during = self.cluster.now..until;
        self.oracle.troubles.push(Trouble { machine, during, stops_renewals });
        self.calm_at = self.calm_at.max(until);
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

    pub(super) fn cut_from_registry(&mut self, machine: usize, until: Time) {
        let cut_until = &mut self.cluster.machines[machine].cut_from_registry_until;
        *cut_until = until.max(*cut_until);
        self.note_trouble(Some(machine), until + Registry::TIMEOUT, true);
    }
}
