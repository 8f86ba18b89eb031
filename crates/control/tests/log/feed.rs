//! One voter, and those that follow it.

use std::time::Duration;

use moorings_control::Halt;

use crate::{
    judge::Violation,
    world::{World, millis, seconds},
};

/// Arbiters follow as hosts do, and have no links to slow the test.
fn with_followers(count: usize) -> World {
    let mut world = World::new(1, None);
    world.arbiters.extend((0..count).filter(|machine| !(1..=3).contains(machine)));
    world.launch(count, 1)
}

fn time_to_read(world: &mut World, machines: &[usize]) -> Duration {
    for machine in machines {
        world.processes.get_mut(machine).unwrap().read(&world.judge);
    }
    world.until(seconds(5), |it| {
        machines.iter().all(|machine| it.processes[machine].reads.is_empty())
    })
}

#[test]
fn a_claim_takes_one_round_trip_however_busy_the_feed_is() {
    let mut world = World::with_arbiter(1, 3);
    for turn in 0..50 {
        assert!(world.claim(1, &format!("name {turn}")) <= millis(3));
    }
    assert!(time_to_read(&mut world, &[2]) <= millis(3));
    assert!(world.table(2).names.holder("name 49").is_some());
}

#[test]
fn the_followers_of_a_voter_that_has_ended_find_another_at_once() {
    let mut world = World::with_voters(1, 16);
    let leader = world.leader(0).unwrap();
    for voter in world.voters(leader).into_iter().filter(|voter| *voter != leader) {
        world.run(seconds(4));
        world.end_process(voter);
        let rest = world.all_but(&[]);
        assert!(time_to_read(&mut world, &rest) < millis(50));
    }
}

#[test]
fn claims_that_come_from_every_host_at_once_make_no_packet_that_grows_with_the_cluster() {
    let mut world = World::with_voters(1, 30);
    let hosts = world.all_but(&[]);
    for (host, worker) in hosts.iter().flat_map(|host| (0..256).map(move |it| (host, it))) {
        world.at(*host).claim(&format!("{host:0100} {worker:099}"));
    }
    world.until(seconds(5), |it| it.processes.values().all(|it| it.confirmed.len() == 256));
    assert!(world.largest_packet < 300 << 10, "{} bytes", world.largest_packet);
}

#[test]
fn other_followers_get_a_stream_of_entries_in_batches() {
    let mut world = with_followers(60);
    let (began, before) = (world.now, world.packets_sent);
    (0..500).for_each(|turn| _ = world.claim(1, &format!("name {turn}")));
    let batches = (world.now - began).as_millis() as usize / 20 + 1;
    assert!(world.packets_sent - before < 2 * 500 + 60 * (batches + 5));
    world.run(millis(21));
    assert!(world.table(59).names.holder("name 499").is_some());
}

#[test]
fn an_idle_follower_costs_four_packets_a_second() {
    let mut world = with_followers(512);
    let (packets, polls) = (world.packets_sent, world.processes[&511].polls);
    world.run(seconds(10));
    assert!(world.packets_sent - packets <= 512 * 4 * 10, "{}", world.packets_sent - packets);
    assert!(world.processes[&511].polls - polls <= 4 * 10);
}

#[test]
fn a_paused_arbiter_is_back_in_use_at_once() {
    let mut world = with_followers(60);
    world.at(0).is_paused = true;
    world.run(seconds(60));
    assert_eq!(world.status(1).missing[0].to_string(), "a1");
    world.at(0).is_paused = false;
    assert!(world.claim(1, "back") <= millis(25));
    world.until(millis(25), |world| {
        world.all_but(&[]).iter().all(|it| world.leader(*it) == Some(0))
    });
    world.run(seconds(40));
    assert_eq!((world.expulsions(), world.status(1).arbiters.len()), (0, 57));
}

#[test]
fn an_arbiter_that_was_cut_off_is_back_in_use_within_half_a_second() {
    for seed in 0..10 {
        let mut world = World::with_arbiter(seed, 4);
        world.cut_off(&[0]);
        world.run(seconds(20) + millis(97 * seed));
        world.cuts.clear();
        assert!(world.claim(1, "back") <= millis(510));
        world.run(seconds(35));
        assert_eq!(world.expulsions(), 0);
    }
}

#[test]
fn a_host_that_cannot_reach_the_arbiter_goes_through_a_member() {
    let mut world = World::with_arbiter(1, 4);
    world.cut(&[1], &[0]);
    assert!(world.claim(1, "relayed") <= seconds(3));
    world.run(seconds(60));
    assert!(time_to_read(&mut world, &[1]) <= millis(6));
    assert_eq!(world.expulsions(), 0);
    world.cuts.clear();
    world.run(seconds(3));
    assert!(world.claim(1, "direct") <= millis(3));
}

#[test]
fn voters_need_not_be_able_to_dial_followers() {
    let mut world = World::new(1, None);
    world.walls.extend([(0, 1), (0, 2)]);
    world.launch(3, 1).claim(2, "name");
}

#[test]
fn a_follower_that_is_far_behind_pulls_a_snapshot_in_pages_despite_losses() {
    let mut world = World::with_arbiter(1, 3);
    world.at(2).is_paused = true;
    world.run(seconds(4));
    let name = |number: usize| format!("{number:01000}");
    (0..9000).for_each(|number| world.at(1).claim(&name(number)));
    world.claim(1, "last");
    world.run(seconds(1));
    (world.loss, world.largest_packet) = (3, 0);
    world.at(2).is_paused = false;
    world.until(seconds(20), |world| world.table(2).names.holder("last").is_some());
    assert_eq!(world.processes[&2].snapshots, 2);
    assert!(world.largest_packet < 200_000);
    assert_eq!(world.table(2).names, world.table(1).names);
}

#[test]
fn a_follower_that_is_less_far_behind_gets_every_entry() {
    let mut world = World::with_arbiter(1, 3);
    world.cut_off(&[2]);
    (0..3000).for_each(|number| world.at(1).claim(&format!("{number:01000}")));
    world.claim(1, "last");
    world.cuts.clear();
    world.until(seconds(2), |world| world.table(2).names.holder("last").is_some());
    assert_eq!(world.processes[&2].snapshots, 1);
}

#[test]
fn nothing_piles_up_for_a_paused_follower() {
    let mut world = World::with_arbiter(1, 3);
    world.at(2).is_paused = true;
    world.run(seconds(4));
    let waiting = world.processes[&2].inbox.len();
    world.run(seconds(20));
    assert_eq!(world.processes[&2].inbox.len(), waiting);
}

#[test]
fn a_node_that_cannot_apply_an_entry_stops_following_and_says_so() {
    let mut world = World::with_arbiter(1, 3);
    world.at(2).is_paused = true;
    world.claim(1, "????????");
    world.run(millis(50));
    let mut packets = world.at(2).inbox.iter_mut().map(|(_, packet)| packet);
    let packet = packets.find(|it| it.windows(8).any(|name| name == b"????????")).unwrap();
    let place = packet.windows(8).position(|name| name == b"????????").unwrap();
    packet[place] = 0xff;
    world.at(2).is_paused = false;
    world.run(millis(1));
    assert_eq!(world.judge.violation.take(), Some(Violation::BadEntry));
    let index = world.table(2).index;
    world.run(seconds(5));
    assert_eq!(world.status(2).halt, Some(Halt::BadEntry(index + 1)));
    assert_eq!((world.table(2).index, world.leader(2)), (index, None));
}

#[test]
fn many_followers_are_fed_a_few_at_a_time_and_hold_up_no_claim() {
    let mut world = with_followers(200);
    let (began, before) = (world.now, world.packets_sent);
    (0..300).for_each(|turn| assert!(world.claim(1, &format!("name {turn}")) <= millis(3)));
    assert!(world.packets_sent - before < 2 * 300 + 4 * (world.now - began).as_millis() as usize);
    world.run(millis(210));
    assert!((1..200).all(|machine| world.table(machine).names.holder("name 299").is_some()));
}
