//! Seeded cuts, pauses, losses, restarts, slow nodes and recoveries, under claims and reads.
//!
//! `SEEDS=1000..21000 cargo test -p moorings-control --test log random` runs other seeds.

use std::ops::Range;

use moorings_control::{Command, Outcome, Refusal};
use moorings_protocol::table::{Loss, Table};

use crate::world::{World, address, millis, seconds};

pub fn seeds() -> Range<u64> {
    let Ok(text) = std::env::var("SEEDS") else { return 0..150 };
    let (first, end) = text.split_once("..").expect("SEEDS is a range");
    first.parse().unwrap()..end.parse().unwrap()
}

/// Returns something that depends on all that happened.
fn play(seed: u64) -> (usize, u64) {
    let mut world = World::new(seed, None);
    let machines = 2 + world.random(7) as usize;
    let arbiters = world.random(3).min(machines as u64 - 1) as usize;
    world.arbiters.extend(0..arbiters);
    if world.random(2) == 0 {
        world.racks.extend((0..machines).map(|machine| (machine, ["a", "b", "c"][machine % 3])));
    }
    let voters = [1, 3, 5, 5][world.random(4) as usize];
    let mut world = world.launch(machines, voters);
    world.join = (0..machines).map(address).collect();
    (world.loss, world.longest_delay_ms) =
        (world.random(3) * 5, [1, 20, 150][world.random(3) as usize]);
    for turn in 0..40 {
        disturb(&mut world, machines);
        for step in 0..world.random(30) {
            let machine = world.random(machines as u64) as usize;
            if let Some(process) = world.processes.get_mut(&machine) {
                process.claim(&format!("{turn}/{step}"));
                process.read(&world.judge);
            }
            let pause = world.random(100);
            world.run(millis(pause));
        }
    }
    heal(&mut world, machines);
    (world.packets_sent, world.table(0).index)
}

fn disturb(world: &mut World, machines: usize) {
    let [mut one, other] = [(); 2].map(|()| world.random(machines as u64) as usize);
    if world.random(2) == 0 && world.processes.contains_key(&other) {
        one = world.leader(other).unwrap_or(one);
    }
    let (now, choice) = (world.now, world.random(21));
    if !world.processes.contains_key(&one) {
        return world.start(one);
    }
    // With no other copy of the table left, there would be nothing to check.
    let has_twin = world.all_but(&[one]).iter().any(|other| world.status(*other).has_cluster);
    match choice {
        0..2 => world.cut_off(&[one]),
        2 => world.cut_off(&[one, other]),
        3..5 => world.cut(&[one], &[other]),
        5..7 => world.at(one).is_paused = true,
        7 => world.at(one).slowness = 400,
        8 if has_twin => world.start(one),
        9 if has_twin => world.kill(one),
        10 => world.at(one).resign(now),
        11 => {
            let dead = (0..machines).filter(|machine| !world.processes.contains_key(machine));
            let listed = world.status(one).voters;
            let without =
                dead.map(address).filter(|it| listed.iter().any(|voter| voter.address == *it));
            // Force is for the dead alone. Without it the operator may name anyone.
            let is_forced = other % 2 == 0;
            let without = without.chain((!is_forced).then(|| address(other))).collect();
            world.begin(one, Command::Recover { without, is_forced });
        }
        12..16 => mend(world),
        20 => _ = world.walls.insert((one, other)),
        _ => wake(world),
    }
}

fn mend(world: &mut World) {
    world.cuts.clear();
    world.walls.clear();
}

fn wake(world: &mut World) {
    world.processes.values_mut().for_each(|it| (it.is_paused, it.slowness) = (false, 1));
}

/// Every dead process has a successor, so a recovery needs no names.
fn heal(world: &mut World, machines: usize) {
    mend(world);
    wake(world);
    (world.loss, world.longest_delay_ms) = (0, 2);
    world.all_but(&[]).into_iter().for_each(|machine| world.at(machine).verdicts.clear());
    for machine in 0..machines {
        if !world.processes.contains_key(&machine) {
            world.start(machine);
        }
    }
    world.run(seconds(20));
    if world.leader(0).is_none() {
        world.at(0).verdicts.clear();
        let before = world.describe();
        let recover = |is_forced| Command::Recover { without: Vec::new(), is_forced };
        let mut verdict = world.command(0, recover(false));
        if verdict == Err(Refusal::Superseded) {
            verdict = world.command(0, recover(true));
        }
        if has_survivor(world) {
            let is_lossy = matches!(verdict, Ok(Outcome::Recovered(it)) if it != Loss::Nothing);
            assert!(is_lossy, "{verdict:?}\n{before}");
        } else {
            assert_eq!(verdict, Err(Refusal::NoSurvivor), "{before}");
            found_afresh(world, machines);
        }
    }
    world.until(seconds(45), |world| {
        world.processes.values().all(|process| {
            process.control.status().leader.is_some()
                && process.reads.is_empty()
                && process.claims.is_empty()
                && (process.host.is_none() || process.id().is_some())
        })
    });
    world.run(seconds(1));
    for (machine, process) in &world.processes {
        let holder = |name| world.table(*machine).names.holder(name).map(|worker| worker.node);
        assert!(process.confirmed.iter().all(|name| holder(name) == process.id()));
    }
}

/// Whether any process that runs is one that its own table names.
fn has_survivor(world: &World) -> bool {
    world.processes.values().any(|process| {
        process.control.table().is_some_and(|Table { view, roster, .. }| {
            let members = view.members.values().map(|member| &member.profile);
            let others = view.absent.values().chain(roster.arbiters.values());
            let mut named = members.chain(others).chain(roster.voting().map(|(_, it)| it));
            named.any(|profile| profile.store == process.profile.store)
        })
    })
}

/// Does what the refusal says.
fn found_afresh(world: &mut World, machines: usize) {
    world.processes.clear();
    world.run(seconds(1));
    world.judge.forget_cluster();
    (0..machines).for_each(|machine| world.start(machine));
    assert_eq!(world.command(0, Command::Init { voters: 5 }), Ok(Outcome::Founded));
}

#[test]
fn no_fault_breaks_an_invariant_and_the_log_goes_on_after_them() {
    let fails = |seed: &u64| std::panic::catch_unwind(|| play(*seed)).is_err();
    let failed = seeds().filter(fails).inspect(|seed| println!("seed {seed} has failed"));
    assert_eq!(failed.take(5).collect::<Vec<u64>>(), []);
}

#[test]
fn a_seed_plays_the_same_each_time() {
    (0..10).for_each(|seed| assert_eq!(play(seed), play(seed)));
}
