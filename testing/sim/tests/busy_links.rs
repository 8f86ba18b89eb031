//! Capped links and stores of a fixed size. Only a fault, or a want of room, may fail a call.

use std::time::Duration;

use fastrand::Rng;
use moorings_protocol::{
    CallId, Event, Handle, Outcome, Reason, Settings, Ticket, TicketId, TicketKind, Time, WorkerId,
    calls::put_calls::Failure, leaving::Patience,
};
use moorings_sim::cluster::{Cluster, Memory, Notice, Put, Tag, Voters};
use rayon::prelude::*;

const MB: u64 = 1 << 20;
const LOOK_EVERY: Duration = Duration::from_millis(100);

struct Scene {
    cluster: Cluster,
    workers: Vec<WorkerId>,
    calls: u64,
    open: usize,
    /// Each with the machine of its holder.
    saved: Vec<(Handle, usize)>,
    failures: Vec<(Failure, Duration)>,
    /// Whether each lacked room.
    failed_fetches: Vec<bool>,
}

impl Scene {
    /// No store can be overdrawn by over a quarter.
    fn new(seed: u64, hosts: usize, capacity: u64, settings: Settings) -> Self {
        Self::with_more(seed, hosts, capacity, &[], settings)
    }

    /// Further machines, with stores of these sizes, are not booted.
    fn with_more(seed: u64, hosts: usize, each: u64, more: &[u64], settings: Settings) -> Self {
        let mut cluster = Cluster::new(seed, hosts + more.len(), settings, Voters::Arbiters(1));
        (cluster.has_admission, cluster.has_calls) = (true, true);
        for (machine, &capacity) in vec![each; hosts].iter().chain(more).enumerate() {
            let most_possible = capacity + capacity / 4;
            cluster.machines[machine].memory = Some(Memory { capacity, most_possible });
            cluster.machines[machine].most_resident = Some(most_possible);
        }
        (0..hosts).for_each(|machine| cluster.boot_at(machine, Time::ZERO));
        while cluster.step(Time::from_secs(5)) {}
        let workers = (0..hosts).map(|machine| cluster.add_worker(machine)).collect();
        let (saved, failures, failed_fetches) = Default::default();
        Self { cluster, workers, calls: 0, open: 0, saved, failures, failed_fetches }
    }

    fn begin(&mut self) -> CallId {
        (self.calls, self.open) = (self.calls + 1, self.open + 1);
        CallId(self.calls)
    }

    fn put(&mut self, machine: usize, size: u64, aim: Option<usize>, is_blocking: bool) {
        let (worker, call) = (self.workers[machine], self.begin());
        let consumers = Vec::from_iter(aim.map(|to| self.workers[to].node));
        self.cluster.write_draft(machine, worker, call, Tag(call.0));
        self.cluster.put(machine, (worker, call), Put { size, consumers, is_blocking });
    }

    fn wait(&mut self, time: Duration) {
        let until = self.cluster.now + time;
        while self.cluster.step(until) {}
        for notice in self.cluster.notices.drain(..) {
            match notice {
                Notice::GaveUp { failure, waited, .. } => self.failures.push((failure, waited)),
                Notice::FetchGaveUp { lacked_room, .. } => self.failed_fetches.push(lacked_room),
                Notice::ForWorker(Event::Done { worker, result, .. }, _) => {
                    self.open -= 1;
                    if let Ok(Outcome::Handle(handle)) = result {
                        self.saved.push((handle, self.cluster.log.machine_of(worker.node)));
                    }
                }
                _ => {}
            }
        }
    }

    /// Gives how long that took.
    fn finish(&mut self) -> Duration {
        let began = self.cluster.now;
        while self.open > 0 {
            assert!(self.cluster.now < began + Duration::from_secs(3600), "a call never ends");
            self.wait(LOOK_EVERY);
        }
        self.cluster.now - began
    }
}

/// Some hosts each make many puts at once, which take a minute or more to move. All have room.
fn burst(seed: u64, settings: Settings) -> Scene {
    let mut rng = Rng::with_seed(seed);
    let (hosts, count, largest) = (rng.usize(2..=8), rng.u64(1..=32), MB << rng.u32(..=7));
    let mut scene = Scene::new(seed, hosts, 1 << 40, settings);
    scene.cluster.network.cap_bytes_per_s = Some((count * largest / rng.u64(60..150)) as f64);
    let root = rng.bool().then_some(0);
    for machine in 0..rng.usize(1..=hosts) {
        for _ in 0..count {
            scene.put(machine, rng.u64(largest / 2..=largest), root, rng.bool());
        }
    }
    scene.finish();
    scene
}

/// Bug 5102.
#[test]
fn no_put_fails_while_its_bytes_move() {
    (0..32).into_par_iter().for_each(|seed| {
        assert_eq!(burst(seed, Settings::default()).failures, [], "seed {seed}");
    });
}

#[test]
#[cfg(debug_assertions)]
fn some_would_if_progress_did_not_count() {
    let flaw = Some(moorings_protocol::Flaw::IgnoreProgress);
    let settings = Settings { flaw, ..Settings::default() };
    assert!((0..32).any(|seed| !burst(seed, settings.clone()).failures.is_empty()));
}

/// Bug 5103. The root's link would need 67 s for all the tiles, and each other's needs 10 s for its own.
#[test]
fn a_gather_does_not_wait_for_its_root_beside_idle_backups() {
    let mut scene = Scene::new(1, 8, 1 << 40, Settings::default());
    for _ in 0..20 {
        (1..8).for_each(|machine| scene.put(machine, 40_000, Some(0), true));
        scene.wait(LOOK_EVERY * 2);
    }
    scene.cluster.network.cap_bytes_per_s = Some(10e6);
    (0..56).for_each(|rank| scene.put(1 + rank % 7, 12_000_000, Some(0), true));
    let took = scene.finish();
    assert!(took.as_secs() < 30 && scene.failures.is_empty(), "{took:?}");
}

#[test]
fn a_put_gives_up_45_s_after_its_last_byte() {
    let mut scene = Scene::new(1, 2, 1 << 40, Settings::default());
    scene.cluster.network.cap_bytes_per_s = Some(MB as f64);
    scene.put(0, 1000 * MB, None, true);
    scene.wait(Duration::from_secs(100));
    scene.cluster.network.cap_bytes_per_s = Some(0.0);
    assert!((44..=47).contains(&scene.finish().as_secs()));
    assert_eq!(scene.failures[0].0, Failure::Unsaved(Reason::Abandoned));
}

/// The second host holds a value of the first's, which has no backup, and begins to fetch it.
fn fetch(size: u64, own_bytes: u64, rate: u64) -> Scene {
    let mut scene = Scene::new(1, 2, 100 * MB, Settings { copies: 1, ..Settings::default() });
    scene.put(1, own_bytes, None, true);
    scene.finish();
    scene.put(0, size, None, true);
    scene.finish();
    let (handle, from, to) = (scene.saved[1].0, scene.workers[0], scene.workers[1]);
    scene.cluster.call(0, |it| it.send(from, to, vec![handle], Vec::new())).unwrap();
    scene.wait(LOOK_EVERY);
    scene.cluster.network.cap_bytes_per_s = Some(rate as f64);
    let call = scene.begin();
    scene.cluster.fetch(1, (to, call), handle).unwrap();
    scene
}

#[test]
fn a_fetch_outlasts_a_slow_link_and_gives_up_45_s_after_its_last_byte_or_20_s_without_room() {
    let mut slow = fetch(90 * MB, MB, MB / 2);
    assert!(slow.finish().as_secs() >= 180 && slow.failed_fetches.is_empty());

    let mut stuck = fetch(90 * MB, MB, MB / 2);
    stuck.wait(Duration::from_secs(100));
    stuck.cluster.network.cap_bytes_per_s = Some(0.0);
    assert_eq!((stuck.finish().as_secs(), stuck.failed_fetches), (45, vec![false]));

    let mut full = fetch(90 * MB, 90 * MB, MB);
    assert_eq!((full.finish().as_secs(), full.failed_fetches), (20, vec![true]));
}

/// The first host has the only copy of a value, which needs 180 s to reach the second. Gives whether it got
/// there, and how many seconds the stop took.
fn stop_on_a_slow_link(link_works_for: Duration) -> (bool, u64) {
    let mut scene = Scene::new(1, 2, 1 << 40, Settings { copies: 1, ..Settings::default() });
    scene.put(0, 90 * MB, None, true);
    scene.finish();
    let began = scene.cluster.now;
    let mut patience = Patience::new(Duration::from_secs(60), began);
    loop {
        let (left, took) = (scene.cluster.hand_over(0), scene.cluster.now - began);
        if left.is_none_or(|copies| !patience.may_wait(began + took, copies, 0)) {
            return (left.is_none(), took.as_secs());
        }
        let rate = if took < link_works_for { MB / 2 } else { 0 };
        scene.cluster.network.cap_bytes_per_s = Some(rate as f64);
        scene.wait(LOOK_EVERY);
    }
}

#[test]
fn a_stop_outlasts_a_slow_copy_and_gives_up_60_s_after_its_last_byte() {
    let [slow, stuck] = [1000, 100].map(|it| stop_on_a_slow_link(Duration::from_secs(it)));
    assert!(matches!((slow, stuck), ((true, 180..200), (false, 159..163))), "{slow:?}, {stuck:?}");
}

/// A program drops each value as soon as it is saved, so room always comes. But a put waits only 20 s for it.
#[test]
fn in_small_stores_only_a_wait_for_room_fails_a_put() {
    let given_way = (0..64).into_par_iter().map(|seed| {
        let mut rng = Rng::with_seed(seed);
        let (hosts, capacity) = (rng.usize(2..=5), 100 * MB);
        let mut scene = Scene::new(seed, hosts, capacity, Settings::default());
        scene.cluster.network.cap_bytes_per_s = Some((MB << rng.u32(2..10)) as f64);
        for _ in 0..rng.usize(2..12) {
            scene.put(rng.usize(..hosts), rng.u64(MB..capacity), None, true);
        }
        while scene.open > 0 {
            scene.wait(LOOK_EVERY);
            for (handle, machine) in std::mem::take(&mut scene.saved) {
                let worker = scene.workers[machine];
                scene.cluster.call(machine, |node| node.drop_handle(worker, handle)).unwrap();
            }
            assert!(scene.cluster.now.as_secs() < 600, "seed {seed}: a put never ends");
        }
        for (failure, waited) in &scene.failures {
            let is_for_room =
                matches!(failure, Failure::NoRoom(_) | Failure::Unsaved(Reason::BackupFull));
            assert!(is_for_room && waited.as_secs() >= 20, "seed {seed}: {:?}", scene.failures);
            let is_late = matches!(failure, Failure::NoRoom(_)) && waited.as_secs() > 20;
            assert!(!is_late, "seed {seed} waited {waited:?} for room");
        }
        scene.wait(Duration::from_secs(15));
        assert!((0..hosts).all(|machine| scene.cluster.used_bytes(machine) == 0), "seed {seed}");
        scene.cluster.given_way
    });
    assert!(given_way.sum::<u64>() > 0);
}

/// The last host makes no put, so every put has the hosts that it needs.
#[test]
fn puts_on_slow_links_outlast_a_backup_that_dies_or_pauses() {
    (0..32).into_par_iter().for_each(|seed| {
        let mut rng = Rng::with_seed(seed);
        let (makers, rate, largest) = (rng.usize(3..=5), MB << rng.u32(..5), rng.u64(10..70) * MB);
        let settings = Settings { copies: rng.usize(2..=3), ..Settings::default() };
        let mut scene = Scene::new(seed, makers + 1, 100 * MB, settings);
        scene.cluster.network.cap_bytes_per_s = Some(rate as f64);
        let count = rng.u64(2..20);
        let struck_at = rng.u64(..count);
        for turn in 0..count {
            let aim = rng.bool().then(|| rng.usize(..=makers));
            scene.put(rng.usize(..makers), rng.u64(MB..largest), aim, rng.bool());
            scene.wait(Duration::from_millis(rng.u64(..4000)));
            let until = scene.cluster.now + Duration::from_secs(rng.u64(1..20));
            match (turn == struck_at, rng.bool()) {
                (true, true) => scene.cluster.crash(makers),
                (true, false) => scene.cluster.pause(makers, until),
                _ => {}
            }
        }
        assert!(scene.finish().as_secs() < 100 + 2 * count * largest / rate, "seed {seed}");
        for (failure, _) in &scene.failures {
            let is_for_room =
                matches!(failure, Failure::NoRoom(_) | Failure::Unsaved(Reason::BackupFull));
            assert!(is_for_room, "seed {seed}: {failure:?}");
        }
    });
}

#[test]
fn of_two_puts_that_keep_each_other_out_one_gives_way_or_fails_at_once() {
    for is_blocking in [true, false] {
        let mut scene = Scene::new(1, 2, 100 * MB, Settings::default());
        (0..2).for_each(|machine| scene.put(machine, 80 * MB, None, is_blocking));
        scene.wait(Duration::from_secs(3));
        assert_eq!((scene.saved.len(), scene.failures.len()), (1, usize::from(!is_blocking)));
    }
}

/// Gives how many seconds a ticket waits after a host's loss, and how many a link needs for its group.
/// The whole repair takes minutes, and the group's longer than a call would wait with no progress.
fn wait_for_a_repair(hosts: usize) -> (u64, u64) {
    let mut scene = Scene::new(1, hosts, 16_000 * MB, Settings::default());
    for _ in 0..100 * (hosts - 1) {
        scene.put(0, 20 * MB, None, true);
        scene.finish();
        scene.wait(LOOK_EVERY);
    }
    let (view, lost) = (scene.cluster.log.view.clone(), scene.workers[1].node);
    let mut short = Vec::from_iter(scene.saved.iter().map(|(handle, ..)| *handle));
    short.retain(|handle| view.group_of(handle.value).unwrap().keepers.contains(&lost));
    let bytes_of = |of: &Handle| -> u64 {
        short.iter().filter(|it| it.value.group() == of.value.group()).map(|it| it.size).sum()
    };
    let (rate, all_bytes) = (5 * MB, short.iter().map(|it| it.size).sum::<u64>());
    let handle =
        *short.iter().max_by_key(|it| (bytes_of(it) > 250 * MB, it.value.group())).unwrap();
    assert!((250 * MB..=all_bytes / 2).contains(&bytes_of(&handle)), "{}", bytes_of(&handle));
    scene.cluster.network.cap_bytes_per_s = Some(rate as f64);
    scene.cluster.crash(1);

    let (maker, call, began) = (scene.workers[0], scene.begin(), scene.cluster.now);
    let id = TicketId { maker, serial: 1 };
    let ticket = Ticket { id, kind: TicketKind::Open, handles: vec![handle] };
    scene.cluster.call(0, |node| node.make_ticket(maker, call, ticket, 1, None)).unwrap();
    while scene.open > 0 {
        assert!(scene.cluster.deadline_for_keepers(0, began) > scene.cluster.now);
        scene.wait(LOOK_EVERY);
    }
    ((scene.cluster.now - began).as_secs(), bytes_of(&handle) / rate)
}

/// Bug 5104.
#[test]
fn a_ticket_waits_for_the_repair_of_its_own_group_and_no_other() {
    let (waited, needed) = wait_for_a_repair(3);
    assert!((46..needed + 20).contains(&waited), "{waited} s for {needed}");
}

/// Bug 5353.
#[test]
fn nor_for_those_that_other_hosts_pull_from_the_same_keeper() {
    let (waited, needed) = wait_for_a_repair(4);
    assert!(waited < needed + 20, "it shares its source's link: {waited} s for {needed}");
}

/// The small hosts join, the second host dies, and a ticket is begun for all the values. Gives when that was.
fn lose_the_backup_among_small_hosts(scene: &mut Scene, rate: u64) -> Time {
    let Scene { cluster, .. } = scene;
    (2..cluster.machines.len()).for_each(|machine| cluster.boot_at(machine, cluster.now));
    scene.wait(Duration::from_secs(5));
    scene.cluster.network.cap_bytes_per_s = Some(rate as f64);
    scene.cluster.crash(1);

    let (maker, call) = (scene.workers[0], scene.begin());
    let handles = scene.saved.iter().map(|(handle, _)| *handle).collect();
    let ticket = Ticket { id: TicketId { maker, serial: 1 }, kind: TicketKind::Open, handles };
    scene.cluster.call(0, |node| node.make_ticket(maker, call, ticket, 1, None)).unwrap();
    scene.cluster.now
}

/// Bug 5553.
#[test]
fn a_ticket_waits_for_a_slow_repair_that_overdraws_a_full_host() {
    // One of the two fits without that.
    for other in 0..2 {
        let mut scene = Scene::with_more(1, 2, 1 << 40, &[100 * MB], Settings::default());
        for _ in 0..2 {
            scene.put(0, 55 * MB, None, true);
            scene.finish();
        }
        scene.saved.remove(other);
        let began = lose_the_backup_among_small_hosts(&mut scene, MB);
        while scene.open > 0 {
            assert!(scene.cluster.deadline_for_keepers(0, began) > scene.cluster.now, "it gave up");
            scene.wait(LOOK_EVERY);
        }
        assert!((scene.cluster.now - began).as_secs() > 55);
    }
}

/// Only the first two hosts have room for a group, and the second dies. The rest take turns to copy what fits.
#[test]
fn a_ticket_gives_up_though_full_hosts_take_turns_on_slow_links() {
    (0..16).into_par_iter().for_each(|seed| {
        let mut rng = Rng::with_seed(seed);
        let (small, room, rate) = (rng.usize(1..=5), rng.u64(4..10) * MB, MB >> rng.u32(..4));
        let mut scene = Scene::with_more(seed, 2, 1 << 40, &vec![room; small], Settings::default());
        (0..6).for_each(|_| scene.put(0, rng.u64(2 * MB..4 * MB), None, true));
        scene.put(0, 16 * MB, None, true);
        scene.finish();
        let began = lose_the_backup_among_small_hosts(&mut scene, rate);
        let limit = began + Duration::from_secs(60 + 4 * small as u64 * room / rate);
        while scene.cluster.deadline_for_keepers(0, began) > scene.cluster.now {
            scene.wait(LOOK_EVERY);
            assert!(scene.open == 1 && scene.cluster.now < limit, "seed {seed}");
        }
    });
}

/// Every host has a copy of every value, which fills 84% of its store. Half of those are spares.
fn full_of_spares() -> Scene {
    let mut scene = Scene::new(1, 4, 1000 * MB, Settings::default());
    for turn in 0..12 {
        scene.put(turn % 4, 70 * MB, None, true);
        scene.finish();
    }
    for (handle, owner) in std::mem::take(&mut scene.saved) {
        for machine in (0..4).filter(|machine| *machine != owner) {
            let (from, to) = (scene.workers[owner], scene.workers[machine]);
            scene.cluster.call(owner, |it| it.send(from, to, vec![handle], Vec::new())).unwrap();
            scene.wait(LOOK_EVERY);
            let call = scene.begin();
            scene.cluster.call(machine, |node| node.fetch(to, call, handle)).unwrap();
            scene.finish();
        }
    }
    assert!((0..4).all(|machine| scene.cluster.used_bytes(machine) == 840 * MB));
    scene
}

#[test]
fn a_backup_whose_spares_can_make_way_does_not_send_a_long_put_elsewhere() {
    let mut scene = full_of_spares();
    scene.put(0, 300 * MB, None, true);
    scene.finish();
    assert!(scene.failures.is_empty() && scene.cluster.refusals > 0);
    assert_eq!(scene.cluster.refusals_heard.len(), 0);
}
