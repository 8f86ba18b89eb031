//! Faults that strike a group's hosts while it moves.

use std::time::Duration;

use fastrand::Rng;
use moorings_protocol::{Change, Settings, Time, ValueId};
use rayon::prelude::*;

use crate::{
    fill_and_lose_a_host, given, layouts,
    scene::{MB, Scene},
    seconds, with_none_to_spare,
};

const LOOK_EVERY: Duration = Duration::from_millis(1);

/// The machines of a group that has all its keepers and a newcomer, with the newcomer last.
fn a_move(scene: &Scene) -> Option<Vec<usize>> {
    let log = &scene.cluster.log;
    let group = log.view.groups.values().find(|group| group.newcomer.is_some())?;
    Some(group.keepers.iter().chain(&group.newcomer).map(|it| log.machine_of(*it)).collect())
}

/// The machine that a fault has struck.
struct Victim {
    machine: usize,
    /// The values that it had as a newcomer when it last ran. A move that ends before anyone can know of its death is as one
    /// that had ended before the death, so it may take another keeper's place for these, and for no others.
    had_taken: Vec<ValueId>,
    last_ran_at: Time,
}

impl Victim {
    fn new(scene: &Scene, machine: usize) -> Self {
        let mut victim = Self { machine, had_taken: Vec::new(), last_ran_at: Time::ZERO };
        victim.look(scene);
        victim
    }

    fn look(&mut self, scene: &Scene) {
        if let Some(node) = scene.cluster.node(self.machine) {
            self.last_ran_at = scene.cluster.now;
            let is_taken = |value: &ValueId| {
                scene.cluster.log.view.group_of(*value).unwrap().newcomer == Some(node.id())
                    && scene.cluster.has(self.machine, *value)
            };
            self.had_taken = scene.values.iter().map(|it| it.0.value).filter(is_taken).collect();
        }
    }

    /// Whether a move of this value may still count on its rack, since it is a keeper that nobody can have missed.
    fn seems_to_keep(&self, scene: &Scene, value: ValueId) -> bool {
        let log = &scene.cluster.log;
        let mut keepers = log.view.group_of(value).unwrap().keepers.iter();
        scene.cluster.now < self.last_ran_at + scene.cluster.settings.repair_after
            && keepers.any(|it| log.machine_of(*it) == self.machine)
    }

    /// For each value, whether it has taken such a place.
    fn places_taken(&self, scene: &Scene) -> Vec<bool> {
        let log = &scene.cluster.log;
        let is_taken = |value| {
            let mut keepers = log.view.group_of(value).unwrap().keepers.iter();
            scene.cluster.host(self.machine).is_none()
                && self.had_taken.contains(&value)
                && keepers.any(|it| log.machine_of(*it) == self.machine)
        };
        scene.values.iter().map(|(handle, _)| is_taken(handle.value)).collect()
    }
}

/// Each value keeps its copies and its second rack throughout, but for what was on the victim.
fn watch(scene: &mut Scene, seed: u64, mut victim: Option<&mut Victim>) {
    victim.iter_mut().for_each(|it| it.look(scene));
    let down = victim.as_ref().map(|it| it.machine);
    let taken = |scene: &Scene| victim.as_ref().map(|it| it.places_taken(scene));
    let (before, taken_before) = (scene.places(), taken(scene));
    scene.wait(LOOK_EVERY);
    let taken = taken(scene).zip(taken_before);
    let spans = |machines: &[usize]| {
        let rack = |machine: &usize| &scene.cluster.machines[*machine].rack;
        machines.iter().any(|it| rack(it) != rack(&machines[0]))
    };
    for (index, (before, mut after)) in before.iter().zip(scene.places()).enumerate() {
        let has_just_taken = taken.as_ref().is_some_and(|(now, then)| now[index] && !then[index]);
        after.extend(down.filter(|_| has_just_taken));
        let is_spared = |it: &usize| Some(*it) != down;
        let rest = Vec::from_iter(before.iter().copied().filter(is_spared));
        let due = rest.len().min(scene.cluster.settings.copies);
        assert!(after.len() >= due, "seed {seed}: {before:?} became {after:?}");
        let value = scene.values[index].0.value;
        after
            .extend(victim.iter().filter(|it| it.seems_to_keep(scene, value)).map(|it| it.machine));
        assert!(spans(&after) || !spans(&rest), "seed {seed}: {before:?} became {after:?}");
    }
}

/// Hosts are added to full ones. Says whether a move was struck.
fn strike_a_move(seed: u64) -> bool {
    let mut rng = Rng::with_seed(seed);
    let (copies, full, added) = (rng.usize(2..=3), rng.usize(4..=6), rng.usize(2..=3));
    let memories = [vec![given(16 * MB); full], vec![given(128 * MB); added]].concat();
    let mut scene = Scene::new(seed, Settings { copies, ..Settings::default() }, &memories, 2);
    scene.cluster.machines[full..].iter_mut().for_each(|it| it.rack = Some("0".into()));
    scene.boot(0..full);
    for machine in (0..6).flat_map(|_| 0..full) {
        scene.put(machine, MB, None, Duration::from_millis(100));
    }
    scene.hand_all_to(0);
    (full..full + added).for_each(|it| scene.cluster.boot_at(it, scene.cluster.now));

    let (mut down, mut looks_left) = (None, rng.usize(1..30));
    let end = scene.cluster.now + seconds(6);
    while scene.cluster.now < end {
        watch(&mut scene, seed, down.as_mut());
        let Some(machines) = a_move(&scene).filter(|_| looks_left > 0) else { continue };
        looks_left -= 1;
        // The first machine holds the values.
        let victim = rng.choice(machines).filter(|it| looks_left == 0 && *it != 0);
        let Some(victim) = victim else { continue };
        down = Some(Victim::new(&scene, victim));
        match rng.u8(..4) {
            0 => scene.cluster.crash(victim),
            1 => scene.cluster.pause(victim, scene.cluster.now + seconds(rng.u64(1..4))),
            2 => scene.cluster.order(0, Change::Drain(scene.node(victim))),
            _ => _ = scene.cluster.stop(victim, true),
        }
    }
    scene.wait(seconds(40));
    assert!(scene.is_whole(), "seed {seed} stays short");
    // A host that has been full is tried again after a minute, and a laden one rests for half of one.
    let stands_still = (0..3).any(|_| {
        let places = scene.places();
        scene.wait(seconds(100));
        places == scene.places()
    });
    assert!(stands_still, "seed {seed} still moves");
    down.is_some()
}

#[test]
fn a_move_costs_no_copy_and_no_rack_whichever_of_its_hosts_fails() {
    let count = layouts() / 4;
    let struck = (0..count).into_par_iter().filter(|seed| strike_a_move(*seed)).count();
    assert!(struck as u64 >= count / 3, "only {struck} moves were struck");
}

/// A host dies among full ones, and another fails while whole groups move for the stuck repairs. Says whether one did.
fn strike_a_shuffle(seed: u64) -> bool {
    let (mut scene, _) = fill_and_lose_a_host(seed, with_none_to_spare, Settings::default());
    let (mut rng, mut down) = (Rng::with_seed(seed), None);
    let (mut looks_left, end) = (rng.usize(1..40), scene.cluster.now + seconds(20));
    let mut places = scene.places();
    while scene.cluster.now < end && !scene.is_whole() && down.is_none() {
        scene.wait(LOOK_EVERY * 2);
        let before = std::mem::replace(&mut places, scene.places());
        let copies = scene.cluster.settings.copies;
        let has_fewer = |(old, new): (&Vec<_>, &Vec<_>)| new.len() < old.len().min(copies);
        assert!(!before.iter().zip(&places).any(has_fewer), "seed {seed}: {before:?}, {places:?}");
        let log = &scene.cluster.log;
        let Some(group) = log.view.groups.values().find(|group| {
            group.newcomer.is_some()
                && group.keepers.len() == copies
                && group.keepers.iter().all(|it| scene.cluster.is_alive(*it))
        }) else {
            continue;
        };
        looks_left = looks_left.saturating_sub(1);
        let machines = Vec::from_iter(group.named().map(|it| log.machine_of(it)));
        down = rng.choice(machines).filter(|it| looks_left == 0 && *it != 0);
    }
    let Some(victim) = down else { return false };
    let (mut struck, is_crash) = (Victim::new(&scene, victim), rng.bool());
    match is_crash {
        true => scene.cluster.crash(victim),
        false => scene.cluster.pause(victim, scene.cluster.now + seconds(rng.u64(1..10))),
    }
    let end = scene.cluster.now + seconds(12);
    while scene.cluster.now < end {
        watch(&mut scene, seed, Some(&mut struck));
    }
    let stands_still = (0..4).any(|_| {
        let places = scene.places();
        scene.wait(seconds(100));
        places == scene.places()
    });
    assert!(stands_still, "seed {seed} still moves");
    let taken = struck.places_taken(&scene);
    for ((before, mut after), has_taken) in places.iter().zip(scene.places()).zip(taken) {
        after.extend(has_taken.then_some(victim));
        let left = before.iter().filter(|it| !is_crash || **it != victim).count();
        let due = left.min(scene.cluster.settings.copies);
        assert!(after.len() >= due, "seed {seed}: {before:?} became {after:?}");
    }
    true
}

#[test]
fn nor_does_one_for_a_stuck_repair_in_a_job_with_no_memory_to_spare() {
    let struck = (0..layouts()).into_par_iter().filter(|seed| strike_a_shuffle(*seed)).count();
    assert!(struck as u64 >= layouts() / 100, "only {struck} moves were struck");
}
