//! An operator who names any host at any time, among cuts, pauses and deaths, while values are saved.
//!
//! `SEEDS` works as in [`crate::random`].

use std::collections::{BTreeMap, BTreeSet};

use moorings_control::{Command, Outcome};
use moorings_protocol::{
    Flaw, Ticket, ValueId,
    table::{Loss, ToLog},
};

use crate::{
    random::seeds,
    values::Values,
    world::{World, address, millis, seconds},
};

#[derive(Default, Debug)]
struct Seen {
    saved: usize,
    lossy_recoveries: usize,
    frozen: usize,
}

struct Trial {
    world: World,
    machines: usize,
    is_forced: bool,
    /// Each value whose ticket has been confirmed, and how many processes have died with it.
    saved: BTreeMap<ValueId, (Ticket, usize)>,
    seen: Seen,
}

impl Trial {
    fn new(seed: u64, is_forced: bool, flaw: Option<Flaw>) -> Self {
        let mut world = World::new(seed, flaw);
        let arbiters = [0, 0, 1, 1, 3][world.random(5) as usize];
        let machines = arbiters + 2 + world.random(4) as usize;
        world.arbiters.extend(0..arbiters);
        let voters = if arbiters > 0 { arbiters } else { 2 + world.random(4) as usize };
        let mut world = world.launch(machines, voters);
        world.join = (0..machines).map(address).collect();
        world.longest_delay_ms = [1, 20][world.random(2) as usize];
        world.judge.allows_splits = is_forced;
        Self { world, machines, is_forced, saved: BTreeMap::new(), seen: Seen::default() }
    }

    fn any(&mut self) -> usize {
        self.world.random(self.machines as u64) as usize
    }

    fn disturb(&mut self) {
        let (one, other) = (self.any(), self.any());
        if !self.world.processes.contains_key(&one) {
            return self.world.start(one);
        }
        match self.world.random(16) {
            0..2 => self.world.cut_off(&[one]),
            2 => self.world.cut_off(&[one, other]),
            3 => self.world.cut(&[one], &[other]),
            4 => self.world.at(one).is_paused = true,
            5 => self.kill(one),
            6 => self.kill(self.world.leader(one).unwrap_or(one)),
            7..12 => self.recover(one, other),
            12 => self.world.begin(one, Command::Accept),
            13 if self.is_forced => self.call_dead(one, other),
            13 | 14 => self.world.cuts.clear(),
            _ => self.world.processes.values_mut().for_each(|it| it.is_paused = false),
        }
    }

    /// Some host that has been a member always lives, so that there is a cluster to judge.
    fn kill(&mut self, machine: usize) {
        let others = self.world.all_but(&[machine]);
        if others.iter().any(|it| self.world.processes[it].id().is_some())
            && let Some(process) = self.world.processes.remove(&machine)
        {
            for value in &process.values.bytes {
                self.saved.entry(*value).and_modify(|(_, deaths)| *deaths += 1);
            }
        }
    }

    /// The operator mostly names all that give this machine no answer, whether or not they are dead.
    fn recover(&mut self, one: usize, other: usize) {
        let world = &mut self.world;
        let Some(table) = world.processes[&one].control.table() else { return };
        let answers = |store: u64| {
            let mut running = world.processes.iter().filter(|(_, it)| !it.is_paused);
            running.any(|(at, it)| it.profile.store == store && !world.cuts.contains(&(one, *at)))
        };
        let nodes = table.view.known().map(|(node, it)| (node.to_string(), it.store));
        let arbiters = table.roster.arbiters.iter().map(|(id, it)| (id.to_string(), it.store));
        let mut without =
            Vec::from_iter(nodes.chain(arbiters).filter(|it| !answers(it.1)).map(|it| it.0));
        without.extend((world.random(8) == 0).then(|| address(other)));
        world.begin(one, Command::Recover { without, is_forced: self.is_forced });
    }

    fn call_dead(&mut self, one: usize, other: usize) {
        let Some(node) = self.world.processes.get(&other).and_then(|it| it.id()) else { return };
        for _ in 0..30 {
            let now = self.world.now;
            let control = &mut self.world.at(one).control;
            if let Some(order) = control.table().map(|table| table.order(node, true)) {
                control.on_host(now, ToLog::Request(order));
            }
            self.run(200);
        }
    }

    fn work(&mut self) {
        for _ in 0..self.world.random(12) {
            let machine = self.any();
            if self.world.processes.get(&machine).is_some_and(|it| !it.is_paused) {
                let host = self.world.at(machine).host.as_mut();
                host.and_then(|it| it.node_mut()).into_iter().for_each(Values::save);
            }
            let pause = self.world.random(800);
            self.run(pause);
        }
    }

    /// Demands that only the deaths of two processes take the last copy of a saved value.
    fn run(&mut self, time: u64) {
        self.world.run(millis(time));
        assert_eq!(self.world.judge.violation.take(), None);
        for process in self.world.processes.values_mut() {
            let confirmed = process.values.tickets.drain(..);
            self.saved.extend(confirmed.map(|it| (it.handles[0].value, (it, 0))));
            let is_lossy =
                |it: &_| matches!(it, Ok(Outcome::Recovered(it)) if *it != Loss::Nothing);
            self.seen.lossy_recoveries += process.verdicts.drain(..).filter(is_lossy).count();
        }
        self.saved.retain(|_, (_, deaths)| *deaths < 2);
        for value in self.saved.keys() {
            let is_kept = self.world.processes.values().any(|it| it.values.bytes.contains(value));
            assert!(is_kept, "the last copy of {value} is wiped:\n{}", self.world.describe());
        }
    }

    /// The operator now tells the truth: all are back, and nobody is named.
    fn heal(&mut self) {
        self.world.cuts.clear();
        self.world.processes.values_mut().for_each(|it| it.is_paused = false);
        for machine in 0..self.machines {
            if !self.world.processes.contains_key(&machine) {
                self.world.start(machine);
            }
        }
        self.run(15_000);
        for machine in (0..self.machines).chain(0..self.machines) {
            let command = match self.world.leader(machine) {
                Some(_) => Command::Accept,
                None => Command::Recover { without: Vec::new(), is_forced: self.is_forced },
            };
            self.world.begin(machine, command);
            self.run(4000);
        }
        self.run(10_000);
    }

    fn can_load(&mut self, machine: usize, ticket: &Ticket) -> bool {
        let Some(node) = self.world.at(machine).host.as_mut().and_then(|it| it.node_mut()) else {
            return false;
        };
        Values::load(node, ticket.clone());
        self.world.until(seconds(10), |it| !it.processes[&machine].values.loads.is_empty());
        self.world.at(machine).values.loads.pop().is_some_and(|result| result.is_ok())
    }

    fn keeps(&self, machine: usize, ticket: &Ticket) -> bool {
        let value = ticket.handles[0].value;
        let Some(host) = &self.world.processes[&machine].host else { return false };
        host.node().is_some_and(|node| {
            node.view().group_of(value).is_some_and(|group| group.keepers.contains(&node.id()))
                && host.kept_tickets().contains(&(value, ticket.id))
        })
    }

    fn judge(mut self) -> Seen {
        let hosts = self.world.processes.values().filter_map(|it| it.host.as_ref());
        let frozen = BTreeSet::from_iter(hosts.flat_map(|it| it.last_copies()).map(|it| it.value));
        let (led, unled): (Vec<_>, Vec<_>) =
            (0..self.machines).partition(|it| self.world.leader(*it).is_some());
        let story = self.world.describe();
        let leaders = BTreeSet::from_iter(led.iter().map(|it| self.world.leader(*it)));
        if !self.is_forced {
            assert!(leaders.len() == 1 && unled.is_empty() && frozen.is_empty(), "{story}");
        }
        for (value, (ticket, _)) in std::mem::take(&mut self.saved) {
            // A salvage needs no leader, so it can also read a node that no recovery has taken in.
            let has_it = |it: &usize| self.world.processes[it].values.bytes.contains(&value);
            let can_salvage = frozen.contains(&value) || unled.iter().any(has_it);
            let keepers = Vec::from_iter(led.iter().copied().filter(has_it));
            let is_safe = match self.is_forced {
                // The load would wait for a backup, which a cluster of frozen nodes can't give it.
                true => can_salvage || keepers.iter().any(|it| self.keeps(*it, &ticket)),
                false => keepers.into_iter().any(|it| self.can_load(it, &ticket)),
            };
            assert!(is_safe, "{value} can be neither loaded nor salvaged:\n{story}");
            self.seen.saved += 1;
        }
        Seen { frozen: frozen.len(), ..self.seen }
    }
}

fn play(seed: u64, is_forced: bool, flaw: Option<Flaw>) -> Option<Seen> {
    let played = std::panic::catch_unwind(|| {
        let mut trial = Trial::new(seed, is_forced, flaw);
        for _ in 0..25 {
            trial.work();
            trial.disturb();
        }
        trial.heal();
        trial.judge()
    });
    played.inspect_err(|_| println!("seed {seed} has failed")).ok()
}

fn play_all(is_forced: bool) -> Seen {
    let (mut total, mut failed) = (Seen::default(), Vec::new());
    for seed in seeds() {
        let Some(seen) = play(seed, is_forced, None) else {
            failed.push(seed);
            continue;
        };
        total.saved += seen.saved;
        total.lossy_recoveries += seen.lossy_recoveries;
        total.frozen += seen.frozen;
    }
    println!("{total:?}");
    assert_eq!(failed, []);
    total
}

#[test]
fn without_force_nothing_is_lost_and_there_is_one_cluster() {
    let seen = play_all(false);
    assert!(seen.saved > 1000 && seen.lossy_recoveries > 10, "{seen:?}");
}

#[test]
fn with_force_no_store_wipes_a_last_copy() {
    let seen = play_all(true);
    assert!(seen.saved > 1000 && seen.frozen > 100, "{seen:?}");
}

#[test]
fn the_judge_notices_a_recovery_on_silence_and_a_node_that_never_freezes() {
    assert!((0..150).any(|seed| play(seed, false, Some(Flaw::RecoverOnSilence)).is_none()));
    assert!((0..150).any(|seed| play(seed, true, Some(Flaw::NeverFreeze)).is_none()));
}
