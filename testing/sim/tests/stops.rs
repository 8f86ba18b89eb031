//! Orderly stops in any order and at any pace, among hosts that are paused now and then.

use std::{collections::BTreeMap, time::Duration};

use fastrand::Rng;
use moorings_protocol::{CallId, Event, Outcome, Settings, Ticket, TicketId, TicketKind, ValueId};
use moorings_sim::cluster::{Cluster, Notice, Tag, Voters};

fn run(cluster: &mut Cluster, millis: u64) {
    let until = cluster.now + Duration::from_millis(millis);
    while cluster.step(until) {}
}

fn outcome(cluster: &mut Cluster) -> Outcome {
    run(cluster, 2000);
    let result = cluster.notices.drain(..).find_map(|notice| match notice {
        Notice::ForWorker(Event::Done { result, .. }, _) => Some(result),
        _ => None,
    });
    result.unwrap().unwrap()
}

fn leave_in_ticket(cluster: &mut Cluster, machine: usize) -> ValueId {
    let maker = cluster.add_worker(machine);
    cluster.write_draft(machine, maker, CallId(0), Tag(0));
    cluster.call(machine, |node| node.put(maker, CallId(0), 1 << 20)).unwrap();
    let Outcome::Handle(handle) = outcome(cluster) else { panic!("a put gives a handle") };
    let id = TicketId { maker, serial: 1 };
    let ticket = Ticket { id, kind: TicketKind::Open, handles: vec![handle] };
    cluster.call(machine, |node| node.make_ticket(maker, CallId(1), ticket, 1, None)).unwrap();
    outcome(cluster);
    cluster.remove_worker(machine, maker);
    handle.value
}

/// Every host is stopped once. One of them is started again, and each other may be.
fn values_lost(seed: u64, hands_over: bool) -> usize {
    let mut rng = Rng::with_seed(seed);
    let machines = rng.usize(2..=6);
    let settings = Settings { copies: rng.usize(1..=machines.min(3)), ..Settings::default() };
    let voters = [Voters::Arbiters(1), Voters::Hosts(1), Voters::Hosts(5)][rng.usize(..3)];
    let cluster = &mut Cluster::new(seed, machines, settings, voters);
    (0..machines).for_each(|machine| cluster.boot_at(machine, Duration::ZERO));
    run(cluster, 10_000);
    let values = Vec::from_iter((0..machines * 2).map(|n| leave_in_ticket(cluster, n % machines)));

    let (pace, restarted) = ([1, 100, 1000, 10_000][rng.usize(..4)], rng.usize(..machines));
    let mut stops = BTreeMap::from_iter(
        (0..machines).map(|it| (it, cluster.now + Duration::from_millis(rng.u64(..pace)))),
    );
    let deadline = cluster.now + Duration::from_secs(60);
    while !stops.is_empty() && cluster.now < deadline {
        run(cluster, rng.u64(1..20));
        let now = cluster.now;
        if rng.u32(..300) == 0 {
            cluster.pause(rng.usize(..machines), now + Duration::from_millis(rng.u64(..4000)));
        }
        stops.retain(|&machine, at| {
            let is_due = cluster.machines[machine].paused_until.max(*at) <= now;
            let has_ended = is_due && cluster.stop(machine, hands_over);
            if has_ended {
                cluster.crash(machine);
                if machine == restarted || rng.bool() {
                    cluster.boot_at(machine, now + Duration::from_millis(rng.u64(..pace)));
                }
            }
            !has_ended
        });
    }
    // Those that have not ended wait for a host that stays. Only the lack of one excuses that.
    let stays = |machine| !stops.contains_key(&machine) && cluster.host(machine).is_some();
    assert!(!hands_over || stops.is_empty() || !(0..machines).any(stays), "{seed}: {stops:?} hang");
    let is_kept = |value: &&ValueId| {
        let mut keepers = cluster.log.view.group_of(**value).into_iter().flat_map(|it| &it.keepers);
        keepers.any(|it| cluster.is_alive(*it) && cluster.has(cluster.log.machine_of(*it), **value))
    };
    values.len() - values.iter().filter(is_kept).count()
}

#[test]
fn orderly_stops_lose_nothing() {
    (0..200).for_each(|seed| assert_eq!(values_lost(seed, true), 0, "seed {seed}"));
}

#[test]
fn stops_with_no_handover_are_seen_to_lose_values() {
    assert!((0..10).any(|seed| values_lost(seed, false) > 0));
}
