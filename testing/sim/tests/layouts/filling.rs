//! Owners of very different appetites put until one is refused. Only a real shortage may refuse it.

use std::time::Duration;

use fastrand::Rng;
use moorings_protocol::{
    CallId, Event, Outcome, Settings,
    admission::{PutKind, PutRequest},
};
use moorings_sim::cluster::Notice;
use rayon::prelude::*;

use crate::{
    by_default, given, layouts,
    scene::{MB, Scene},
    seconds,
};

const HOSTS: usize = 10;
const CAPACITY: u64 = 64 * MB;

/// At the first refusal, in percent.
#[derive(Clone, Copy, Debug)]
struct Fill {
    /// Of all the stores, counting only the copies that the values need.
    cluster: u64,
    /// Of the refused host's store, by the values that its own workers have put and still hold.
    held_there: u64,
}

impl Fill {
    /// A group moves whole, so those in which under an eighth is for others may stay.
    fn is_a_real_shortage(self) -> bool {
        self.cluster >= 85 || self.held_there >= 80
    }
}

fn fill(seed: u64, settings: Settings) -> Fill {
    let mut rng = Rng::with_seed(seed);
    let (copies, skew) =
        (if rng.u8(..5) == 0 { 3 } else { 2 }, [0.5, 1.0, 2.0, 9.0][rng.usize(..4)]);
    let kept_percent = [0, 0, 25, 100][rng.usize(..4)];
    let settings = Settings { copies, ..settings };
    let mut scene = Scene::new(seed, settings, &[given(CAPACITY); HOSTS], [0, 2][rng.usize(..2)]);
    scene.boot(0..HOSTS);
    let mut weights = Vec::from_iter((1..=HOSTS).map(|rank| (rank as f64).powf(-skew)));
    rng.shuffle(&mut weights);
    let mut held = [0; HOSTS];
    loop {
        let machine = std::iter::repeat_with(|| (rng.usize(..HOSTS), rng.f64()))
            .find_map(|(machine, draw)| (draw < weights[machine]).then_some(machine))
            .unwrap();
        let size = rng.u64(MB / 8..MB);
        if !scene.put(machine, size, None, seconds(20)) {
            let bytes: u64 = scene.values.iter().map(|(handle, _)| handle.size).sum();
            let cluster = 100 * bytes * copies as u64 / (CAPACITY * HOSTS as u64);
            scene.wait(seconds(10));
            assert!(scene.is_whole(), "seed {seed} has lost a copy");
            return Fill { cluster, held_there: 100 * held[machine] / CAPACITY };
        }
        if rng.u8(..100) < kept_percent {
            held[machine] += size;
        } else {
            scene.hand_on((machine + rng.usize(1..HOSTS)) % HOSTS);
        }
        scene.wait(Duration::from_millis(rng.u64(..3)));
    }
}

fn needless_refusals(settings: &Settings, count: u64) -> Vec<(u64, Fill)> {
    let fills = (0..count).into_par_iter().map(|seed| (seed, fill(seed, settings.clone())));
    fills.filter(|(_, fill)| !fill.is_a_real_shortage()).collect()
}

#[test]
fn no_put_is_refused_while_others_have_room_for_what_its_host_keeps_for_them() {
    let needless = needless_refusals(&Settings::default(), layouts() / 10);
    assert!(needless.is_empty(), "{needless:?}");
}

#[test]
#[cfg(debug_assertions)]
fn some_would_be_if_no_host_shed_its_own_groups() {
    let flaw = Some(moorings_protocol::Flaw::NeverShed);
    assert!(!needless_refusals(&Settings { flaw, ..Settings::default() }, 8).is_empty());
}

/// Bug 5811. A producer runs ahead until it is refused. Its consumer must put a result before it can let go of anything.
#[test]
fn shedding_leaves_a_consumer_room_for_its_results() {
    (0..layouts() / 10).into_par_iter().for_each(|seed| {
        let mut rng = Rng::with_seed(seed);
        let (hosts, size) = (rng.usize(4..8), rng.u64(MB / 2..2 * MB));
        let (patience, results) = [(5, CAPACITY / 3), (20, CAPACITY / 16)][rng.usize(..2)];
        let mut scene = Scene::new(seed, Settings::default(), &vec![given(CAPACITY); hosts], 0);
        scene.boot(0..hosts);
        while scene.put(0, size, None, seconds(patience)) {
            scene.hand_on(1);
        }
        let fits = (0..results / MB).all(|_| scene.put(1, MB, None, seconds(20)));
        assert!(fits, "seed {seed}: the consumer has no room");
    });
}

/// A producer goes on through its refusals, until it has filled seven eighths of every store. Says whether its consumer
/// can then put a result of a third of a store, without that letting the producer run further ahead.
fn late_consumer_has_room(seed: u64, settings: Settings) -> bool {
    run_a_producer_ahead(seed, settings).put(1, CAPACITY / 3, None, seconds(20))
}

fn run_a_producer_ahead(seed: u64, settings: Settings) -> Scene {
    let mut rng = Rng::with_seed(seed);
    let (hosts, size) = (rng.usize(3..8), rng.u64(MB..4 * MB));
    let memory = [given, by_default][rng.usize(..2)](CAPACITY);
    let mut scene = Scene::new(seed, settings, &vec![memory; hosts], 0);
    scene.boot(0..hosts);
    for _ in 0..3 {
        while scene.put(0, size, None, seconds(20)) {
            scene.hand_on(1);
        }
    }
    let used = Vec::from_iter((0..hosts).map(|machine| scene.cluster.used_bytes(machine)));
    assert!(used.iter().all(|it| *it <= CAPACITY), "seed {seed}: the producer has taken {used:?}");
    scene
}

/// Bug 6268.
#[test]
fn nor_does_what_has_been_shed_keep_a_long_message_out() {
    for seed in 0..4 {
        let mut scene = run_a_producer_ahead(seed, Settings::default());
        let call = (scene.cluster.add_worker(1), CallId(0));
        let (len, since) = (CAPACITY / 3, scene.cluster.now);
        scene.wait(seconds(2));
        assert!(scene.cluster.take_room(1, PutRequest { call, len, since, kind: PutKind::Body }));
    }
}

/// Bug 6169.
#[test]
fn what_has_been_shed_keeps_no_consumer_from_putting_its_result() {
    (0..layouts() / 10).into_par_iter().for_each(|seed| {
        assert!(late_consumer_has_room(seed, Settings::default()), "seed {seed}");
    });
}

#[test]
#[cfg(debug_assertions)]
fn it_would_if_it_counted() {
    let flaw = Some(moorings_protocol::Flaw::CountShed);
    assert!(!(0..4).all(|it| late_consumer_has_room(it, Settings { flaw, ..Settings::default() })));
}

/// The first machine puts, and the second holds. The victim is any other, or the first. Says whether it struck.
fn strike_a_shedding(seed: u64) -> bool {
    let mut rng = Rng::with_seed(seed);
    let mut scene = Scene::new(seed, Settings::default(), &[given(16 * MB); 6], 0);
    scene.boot(0..6);
    while scene.put(0, MB / 4, None, Duration::from_millis(100)) {
        scene.hand_on(1);
    }
    let (maker, mut looks_left) = (scene.node(0), rng.usize(1..20));
    let victim = scene.wait_for_room_until(0, seconds(5), |scene| {
        let log = &scene.cluster.log;
        let mut own = log.view.open_groups_of(maker).map(|(_, group)| group);
        let named = own.find(|group| group.newcomer.is_some())?.named();
        looks_left = looks_left.saturating_sub(1);
        let machines = Vec::from_iter(named.map(|it| log.machine_of(it)));
        rng.choice(machines).filter(|it| looks_left == 0 && *it != 1)
    });
    let Some(victim) = victim else { return false };
    match rng.u8(..3) {
        0 => scene.cluster.crash(victim),
        1 => scene.cluster.pause(victim, scene.cluster.now + seconds(rng.u64(1..40))),
        _ => _ = scene.cluster.stop(victim, true),
    }
    scene.wait(seconds(60));
    assert!(scene.is_whole(), "seed {seed}: {:?}", scene.places());
    true
}

#[test]
fn a_value_that_is_shed_outlives_any_host_of_its_move() {
    let count = layouts() / 4;
    let struck = (0..count).into_par_iter().filter(|seed| strike_a_shedding(*seed)).count();
    assert!(struck as u64 >= count / 3, "only {struck} moves were struck");
}

/// Bug 6044.
#[test]
fn one_backup_makes_way_for_a_put_that_is_larger() {
    let mut scene = Scene::new(0, Settings::default(), &[given(CAPACITY); 4], 0);
    scene.boot(0..4);
    assert!(scene.put(0, 28 * MB, None, seconds(1)));
    let backup = scene.places()[0].iter().copied().find(|machine| *machine != 0).unwrap();
    assert!(scene.put(backup, 40 * MB, None, seconds(20)));
    assert!(scene.is_whole());
}

/// Bug 6046.
#[test]
fn a_put_finds_the_only_other_host_that_has_room_for_it() {
    for other in [1, 9, 20, 29] {
        let mut memories = [given(16 * MB); 30];
        (memories[0], memories[other]) = (given(CAPACITY), given(CAPACITY));
        let mut scene = Scene::new(0, Settings::default(), &memories, 0);
        scene.boot(0..30);
        assert!(scene.put(0, 25 * MB, None, seconds(20)), "host {other} was not found");
    }
}

/// Bug 6046 again. Each host's put has an attempt in every group by the time that the other asks for its room.
#[test]
fn the_only_two_hosts_that_have_room_find_each_other_at_once() {
    for other in [1, 9, 20, 29] {
        let mut memories = [given(16 * MB); 30];
        (memories[0], memories[other]) = (given(CAPACITY), given(CAPACITY));
        let mut scene = Scene::new(0, Settings::default(), &memories, 0);
        scene.boot(0..30);
        for machine in [0, other] {
            scene.begin_put(machine, 25 * MB, None, Duration::ZERO).expect("its host is empty");
        }
        scene.wait(seconds(20));
        let is_saved = |it: &&Notice| {
            matches!(it, Notice::ForWorker(Event::Done { result: Ok(Outcome::Handle(_)), .. }, _))
        };
        assert_eq!(scene.cluster.notices.iter().filter(is_saved).count(), 2, "with host {other}");
    }
}

/// Bug 6341.
#[test]
#[should_panic(expected = "the consumer has no room")]
fn a_late_consumer_has_room_in_a_job_with_no_memory_to_spare() {
    let memories = [crate::with_none_to_spare(CAPACITY); 4];
    let mut scene = Scene::new(0, Settings::default(), &memories, 0);
    scene.boot(0..4);
    while scene.put(0, MB, None, seconds(20)) {
        scene.hand_on(1);
    }
    assert!(scene.put(1, CAPACITY / 3, None, seconds(20)), "the consumer has no room");
}
