//! Clusters that are too large to be a mesh.

use moorings_protocol::Unrepaired;

use super::*;

const MANY: usize = 40;

fn many() -> Hosts {
    let mut hosts = Hosts::with(MANY, &Settings { mesh_limit: 2, ..Settings::default() });
    hosts.run(seconds(2));
    hosts
}

/// How many peers each host has had something acknowledged by.
fn peers_of(hosts: &Hosts, index: usize) -> usize {
    (0..MANY).filter(|peer| hosts.all[index].host.acknowledged_by(node(*peer)) > 0).count()
}

fn mean_peers(hosts: &Hosts) -> usize {
    (0..MANY).map(|index| peers_of(hosts, index)).sum::<usize>() / MANY
}

#[test]
fn a_value_outlives_its_owner_and_is_then_freed_though_few_hosts_ever_talk() {
    let mut hosts = many();
    let handle = hosts.put(20);
    hosts.send(20, 30, &[handle], Vec::new());
    hosts.run(seconds(1));
    hosts.paused.insert(20);
    hosts.run(seconds(10));
    let is_avoided = |index: usize| hosts.all[index].host.health().unheard.contains(&node(20));
    assert!((0..MANY).all(|index| index == 20 || is_avoided(index)));
    let triers = hosts.all.iter().filter(|it| it.host.awaits_acknowledgement(node(20)));
    assert!(triers.count() < MANY * 3 / 4);

    hosts.run(seconds(25));
    let owner = index(hosts.group(handle).owner.unwrap());
    assert_eq!(hosts.members().len(), MANY - 1);
    assert_eq!(hosts.holders(owner, handle), [node(30)]);
    hosts.drop(30, handle);
    hosts.run(seconds(2));
    assert!(!hosts.has_copy(owner, handle.value));
    assert!(mean_peers(&hosts) < MANY / 3, "{}", mean_peers(&hosts));
}

#[test]
fn a_sample_of_doubters_grows_until_a_stranded_host_is_expelled() {
    let mut hosts = many();
    (0..MANY).for_each(|peer| hosts.cut(20, peer));
    hosts.run(seconds(36));
    assert!(!hosts.members().contains(&21) && hosts.members().len() == MANY - 1);
}

#[test]
fn a_workers_going_is_told_to_a_host_that_has_asked_and_not_to_all() {
    let mut hosts = many();
    hosts.all[30].host.node_mut().unwrap().inquire(worker(20));
    hosts.run(seconds(1));
    hosts.all[20].host.node_mut().unwrap().remove_worker(worker(20));
    hosts.run(seconds(1));
    assert_eq!(hosts.count(30, |event| *event == Event::Gone(worker(20))), 1);
    assert!(peers_of(&hosts, 20) < MANY / 3);
}

fn verdict(hosts: &mut Hosts, new: usize) -> Option<Result<(), Unrepaired>> {
    (0..seconds(15).as_millis() / STEP.as_millis()).find_map(|_| {
        hosts.run(STEP);
        hosts.all[new].host.await_backups()
    })
}

fn await_ready(hosts: &mut Hosts, new: usize) {
    assert_eq!(verdict(hosts, new), Some(Ok(())));
}

#[test]
fn a_joiner_asks_nobody_if_no_member_has_ever_left_or_fallen_silent() {
    let mut hosts = many();
    let new = hosts.start(profile(MANY));
    await_ready(&mut hosts, new);
    hosts.run(seconds(1));
    assert!(peers_of(&hosts, new) < MANY / 3);
}

#[test]
fn a_joiner_waits_for_the_repair_after_a_death_that_nobody_has_noticed() {
    let mut hosts = many();
    let handle = hosts.put(20);
    hosts.leave_in_ticket(20, &[handle]);
    hosts.paused.insert(20);
    let new = hosts.start(profile(MANY));
    assert_eq!(verdict(&mut hosts, new), Some(Err(Unrepaired::Silent(node(20)))));
    assert_eq!((0..=MANY).filter(|it| *it != 20 && hosts.has_copy(*it, handle.value)).count(), 2);
}

#[test]
fn a_joiner_waits_for_a_damaged_copy_to_be_mended() {
    for damaged in 0..2 {
        let mut hosts = many();
        let handle = hosts.put(20);
        hosts.leave_in_ticket(20, &[handle]);
        let keeper = index(hosts.group(handle).keepers[damaged]);
        hosts.are_pulls_held = true;
        let node = hosts.all[keeper].host.node_mut().unwrap();
        node.spilled(handle.value);
        node.unreadable(handle.value);
        let new = hosts.start(profile(MANY));
        hosts.run_watching(seconds(6), |it| assert_eq!(it.all[new].host.await_backups(), None));
        hosts.are_pulls_held = false;
        await_ready(&mut hosts, new);
    }
}

/// Every link moves only for a moment in each `period`, so an answer takes two. The log hears everyone.
fn overload(hosts: &mut Hosts, period: Duration, times: usize) {
    for _ in 0..times {
        hosts.stalled.extend((0..MANY).flat_map(|from| (0..MANY).map(move |to| (from, to))));
        hosts.run(period);
        hosts.stalled.clear();
        hosts.run(STEP);
    }
}

#[test]
fn hosts_that_are_all_slow_do_not_all_try_each_other() {
    let mut hosts = many();
    overload(&mut hosts, seconds(2), 12);
    assert!(mean_peers(&hosts) < MANY / 2, "{}", mean_peers(&hosts));
    assert_eq!(hosts.expulsions(), [0; MANY]);
}

#[test]
fn hosts_that_have_found_their_peers_to_be_only_slow_start_no_more_repairs() {
    let mut hosts = many();
    let handles: Vec<_> = (0..MANY).map(|index| hosts.put(index)).collect();
    // At first it can't be told from silence. That may start repairs, but must cost nothing.
    for _ in 0..8 {
        overload(&mut hosts, seconds(2), 1);
        assert_eq!(hosts.expulsions(), [0; MANY]);
        for handle in &handles {
            assert!((0..MANY).filter(|it| hosts.has_copy(*it, handle.value)).count() >= 2);
        }
    }
    let view = hosts.view().number;
    overload(&mut hosts, seconds(2), 12);
    assert_eq!(hosts.view().number, view);
}

#[test]
fn a_death_just_after_an_overload_is_repaired_before_a_second_host_may_die() {
    let mut hosts = many();
    let handle = hosts.put(20);
    hosts.leave_in_ticket(20, &[handle]);
    overload(&mut hosts, seconds(3), 6);
    let dead = index(hosts.group(handle).owner.unwrap());
    hosts.paused.insert(dead);
    hosts.run(seconds(8));
    assert_eq!((0..MANY).filter(|it| *it != dead && hosts.has_copy(*it, handle.value)).count(), 2);
}

#[test]
fn hosts_that_the_leader_misses_are_not_expelled_while_it_misses_most_and_they_answer() {
    let mut hosts = many();
    hosts.cut_from_log.extend(10..MANY);
    hosts.run(seconds(36));
    assert_eq!(hosts.members().len(), MANY);
}
