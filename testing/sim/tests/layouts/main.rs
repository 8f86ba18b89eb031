//! Stores that are nearly full, judged by an exact packer. `LAYOUTS=20000` tries more than the usual seeds.

mod faults;
mod filling;
mod packer;
mod reach;
mod scene;
mod waits;

use std::time::Duration;

use fastrand::Rng;
use moorings_protocol::{Change, Settings};
use moorings_sim::cluster::Memory;
use rayon::prelude::*;

use scene::{MB, Scene};

const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// With `--memory`, in a job that has plenty more.
fn given(capacity: u64) -> Memory {
    Memory { capacity, most_possible: capacity * 9 / 4 }
}

/// Half of the job's memory, of which it may take three quarters.
fn by_default(capacity: u64) -> Memory {
    Memory { capacity, most_possible: capacity * 3 / 2 }
}

fn with_none_to_spare(capacity: u64) -> Memory {
    Memory { capacity, most_possible: capacity }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Ending {
    /// No arrangement has a tenth to spare.
    TooTight,
    Whole,
    Short,
    /// Short, and no series of moves within the stores has led to an arrangement since the death.
    Blocked,
    /// Short. One did at the death, but none does after the repairs that were made.
    Cornered,
}

/// Fills the hosts until the rest could only just replace one of them, which then dies.
fn fill_and_lose_a_host(seed: u64, memory: fn(u64) -> Memory, base: Settings) -> (Scene, Vec<u64>) {
    let mut rng = Rng::with_seed(seed);
    let copies = if rng.u8(..5) == 0 { 3 } else { 2 };
    let machines = copies + [2, 2, 3, 4][rng.usize(..4)];
    let memories = Vec::from_iter((0..machines).map(|_| memory(rng.u64(24..=40) * MB)));
    let settings = Settings { copies, ..base };
    let mut scene = Scene::new(seed, settings, &memories, [0, 0, 2][rng.usize(..3)]);
    scene.boot(0..machines);

    let victim = rng.usize(1..machines);
    let survivors = (0..machines).filter(|it| *it != victim);
    let rooms = Vec::from_iter(survivors.map(|it| memories[it].capacity * 9 / 10));
    let mut left = rooms.iter().sum::<u64>() * rng.u64(85..=100) / 100 / copies as u64;
    let largest = [8, 22, 22][rng.usize(..3)];
    for _ in 0..40 {
        let size = rng.u64(3..=largest) * MB;
        let (machine, aim) = (rng.usize(..machines), rng.bool().then(|| rng.usize(..machines)));
        if size <= left && scene.put(machine, size, aim, seconds(1)) {
            left -= size;
            scene.wait(Duration::from_millis(rng.u64(..100)));
        }
    }
    scene.hand_all_to(0);

    let node = scene.node(victim);
    scene.cluster.crash(victim);
    if rng.bool() {
        scene.cluster.order(0, Change::Dead(node));
    }
    (scene, rooms)
}

fn lose_a_host(seed: u64, memory: fn(u64) -> Memory) -> Ending {
    lose_a_host_with(seed, memory, Settings::default())
}

fn lose_a_host_with(seed: u64, memory: fn(u64) -> Memory, settings: Settings) -> Ending {
    let (mut scene, rooms) = fill_and_lose_a_host(seed, memory, settings);
    let (copies, at_the_death) = (scene.cluster.settings.copies, scene.places());
    scene.wait(seconds(20));
    let is_whole = scene.is_whole();
    scene.wait(seconds(70));
    let places = scene.places();
    assert!(places.iter().all(|machines| !machines.is_empty()), "seed {seed} lost a value");
    scene.wait(seconds(40));
    assert_eq!(places, scene.places(), "seed {seed} still moves");
    assert!(scene.is_whole() || !is_whole, "seed {seed} gave a copy up");
    match (packer::fits(&scene.group_sizes(), copies, &rooms), is_whole) {
        (false, _) => Ending::TooTight,
        (true, true) => Ending::Whole,
        (true, false) if scene.can_become_whole() => Ending::Short,
        (true, false) if scene.can_become_whole_from(at_the_death) => Ending::Cornered,
        (true, false) => Ending::Blocked,
    }
}

fn layouts() -> u64 {
    std::env::var("LAYOUTS").map_or(300, |count| count.parse().unwrap())
}

/// The seeds that stay short of a copy, though the packer has room for them, each with how it ended.
fn short_seeds(memory: fn(u64) -> Memory) -> Vec<(u64, Ending)> {
    let count = layouts();
    let endings: Vec<_> = (0..count).into_par_iter().map(|it| lose_a_host(it, memory)).collect();
    let mut short = Vec::from_iter((0..).zip(endings).filter(|(_, it)| *it != Ending::TooTight));
    let judged = short.len() as u64;
    short.retain(|(_, ending)| *ending != Ending::Whole);
    println!("{} of {judged} stayed short: {short:?}", short.len());
    assert!(judged > count / 3, "only {judged} layouts had an arrangement");
    short
}

#[test]
fn a_layout_that_has_an_arrangement_becomes_whole_and_then_stands_still() {
    assert_eq!(short_seeds(given), []);
}

#[test]
fn so_does_one_on_default_memory() {
    assert_eq!(short_seeds(by_default), []);
}

#[test]
fn so_does_one_whose_job_has_no_memory_to_spare_if_any_moves_lead_there() {
    let seeds = short_seeds(with_none_to_spare);
    assert!(seeds.len() as u64 * 25 <= layouts(), "moves have got worse: {seeds:?}");
    assert!(seeds.iter().all(|(_, it)| *it != Ending::Short), "these stay short: {seeds:?}");
}

#[test]
#[cfg(debug_assertions)]
fn some_would_not_without_shuffles() {
    let flawed =
        Settings { flaw: Some(moorings_protocol::Flaw::NeverShuffle), ..Settings::default() };
    let stays_short =
        |seed| lose_a_host_with(seed, with_none_to_spare, flawed.clone()) == Ending::Short;
    assert!((0..2000).par_bridge().any(stays_short));
}

/// Bug 3981. Other groups are repaired first, onto hosts that then leave the last one no way.
#[test]
#[should_panic(expected = "these were cornered")]
fn so_does_one_whose_job_has_no_memory_to_spare_if_any_did_at_the_death() {
    let mut seeds = vec![416, 851, 1317];
    seeds.retain(|seed| lose_a_host(*seed, with_none_to_spare) == Ending::Cornered);
    assert!(seeds.is_empty(), "these were cornered: {seeds:?}");
}

/// Bug 3981. The first and third hosts would have to swap groups, and neither has room for one more.
#[test]
#[should_panic(expected = "it stays short")]
fn so_does_one_whose_job_has_no_memory_to_spare() {
    let capacities = [26 * MB, 30 * MB, 38 * MB, 14 * MB];
    let mut scene = Scene::new(0, Settings::default(), &capacities.map(with_none_to_spare), 0);
    scene.boot(0..4);
    for (machine, size) in [(0, 18), (1, 9), (2, 14)] {
        assert!(scene.put(machine, size * MB, Some(machine + 1), seconds(1)));
    }
    scene.cluster.crash(3);
    assert!(packer::fits(&scene.group_sizes(), 2, &[0, 1, 2].map(|it| capacities[it] * 9 / 10)));
    assert!(!scene.can_become_whole());
    scene.wait(seconds(90));
    assert!(scene.places().iter().all(|machines| !machines.is_empty()), "a value was lost");
    assert!(scene.is_whole(), "it stays short");
}

/// All but the last host are filled until they refuse puts, and then that one joins.
fn add_a_host_to_full_ones(seed: u64, full: usize, added_bytes: u64) -> Scene {
    let mut memories = vec![given(16 * MB); full];
    memories.push(given(added_bytes));
    let mut scene = Scene::new(seed, Settings::default(), &memories, 0);
    scene.boot(0..full);
    for machine in (0..8).flat_map(|_| 0..full) {
        scene.put(machine, MB, None, Duration::from_millis(100));
    }
    scene.boot([full]);
    scene
}

#[test]
fn an_added_host_takes_backups_until_the_others_have_room_for_their_own_puts() {
    for seed in 0..10 {
        let mut scene = add_a_host_to_full_ones(seed, 4, 256 * MB);
        for machine in (0..8).flat_map(|_| 0..4) {
            let is_saved = scene.put(machine, MB, None, seconds(5));
            let own = scene.values.iter().filter(|(_, holder)| *holder == machine).count();
            assert!(is_saved || own == 16, "seed {seed}: machine {machine} has room for {own}");
        }
        assert!(scene.is_whole());
    }
}

#[test]
fn a_crowd_of_full_hosts_does_not_overrun_the_one_that_is_added() {
    let (full, added_bytes) = (70, 16 * MB);
    let mut scene = add_a_host_to_full_ones(0, full, added_bytes);
    scene.wait(seconds(40));
    let (places, view) = (scene.places(), scene.cluster.log.view.number);
    assert!((added_bytes / 2..added_bytes).contains(&scene.cluster.used_bytes(full)));
    scene.wait(seconds(40));
    assert!(scene.is_whole() && places == scene.places() && view == scene.cluster.log.view.number);
}

#[test]
fn nothing_moves_between_hosts_that_have_room() {
    let mut scene = Scene::new(0, Settings::default(), &[given(64 * MB); 5], 0);
    scene.boot(0..3);
    assert!((0..30).all(|_| scene.put(0, MB, None, seconds(1))));
    let places = scene.places();
    scene.boot(3..5);
    scene.wait(seconds(60));
    assert_eq!(places, scene.places());
}

#[test]
fn a_move_leaves_no_value_in_one_rack() {
    // The fourth host is the only one that could take anything from the second, and the third is in the first's rack.
    let memories = [given(64 * MB), given(16 * MB), given(256 * MB), given(256 * MB)];
    let mut scene = Scene::new(0, Settings::default(), &memories, 2);
    scene.boot(0..2);
    assert!((0..16).all(|_| scene.put(0, MB, None, seconds(1))));
    scene.boot([2]);
    scene.wait(seconds(20));
    assert_eq!(scene.cluster.used_bytes(2), 0);
    scene.boot([3]);
    assert!(scene.cluster.used_bytes(1) < 8 * MB && scene.cluster.used_bytes(2) == 0);
}

/// Bug 6002.
#[test]
fn a_put_waits_for_room_in_the_other_rack() {
    let in_one_rack = |flaw| {
        let memories = [given(64 * MB), given(8 * MB), given(64 * MB)];
        let mut scene = Scene::new(0, Settings { flaw, ..Settings::default() }, &memories, 2);
        scene.boot(0..3);
        let saved = (0..12).filter(|_| scene.put(0, MB, None, seconds(3))).count();
        assert!(saved >= 8, "only {saved} puts were saved");
        scene.places().iter().filter(|machines| !machines.contains(&1)).count()
    };
    assert_eq!(in_one_rack(None), 0);
    #[cfg(debug_assertions)]
    assert_eq!(in_one_rack(Some(moorings_protocol::Flaw::StayInRack)), 4);
}

/// Bug 6045. The rest of three full hosts need half as much again, and those of four a third.
#[test]
fn full_stores_are_repaired_into_all_the_memory_that_is_free() {
    for (hosts, memory) in [(3, given(32 * MB)), (4, given(32 * MB)), (4, by_default(32 * MB))] {
        let mut scene = Scene::new(0, Settings::default(), &vec![memory; hosts], 0);
        scene.boot(0..hosts);
        for machine in (0..32).flat_map(|_| 0..hosts) {
            scene.put(machine, MB / 2, None, seconds(1));
        }
        assert!(scene.values.len() >= 31 * hosts);
        scene.hand_all_to(0);
        scene.cluster.crash(hosts - 1);
        scene.wait(seconds(25));
        assert!(scene.is_whole(), "{hosts} hosts of {memory:?}");
    }
}
