//! When a node that has just started says that the next can be restarted.

use moorings_protocol::Unrepaired;

use super::*;

/// Kills a host's process, and gives the index of the next. That proves the death only from seat 0.
fn restart(hosts: &mut Hosts, old: usize, seat: u64) -> usize {
    hosts.paused.insert(old);
    hosts.start(Profile { address: profile(old).address, seat, ..profile(hosts.all.len()) })
}

fn verdict(hosts: &mut Hosts, new: usize, within: Duration) -> Option<Result<(), Unrepaired>> {
    (0..within.as_millis() / STEP.as_millis()).find_map(|_| {
        hosts.run(STEP);
        hosts.all[new].host.await_backups()
    })
}

fn copies(hosts: &Hosts, handle: Handle) -> usize {
    let running = (0..hosts.all.len()).filter(|index| !hosts.paused.contains(index));
    running.filter(|index| hosts.has_copy(*index, handle.value)).count()
}

#[test]
fn each_successor_waits_for_the_backups_whether_or_not_it_proves_a_death() {
    for (count, seat) in [(2, 0), (5, 0), (2, 1), (5, 1)] {
        let mut hosts = Hosts::new(count);
        let handles = Vec::from_iter((0..count).map(|index| hosts.put(index)));
        (0..count).for_each(|index| _ = hosts.leave_in_ticket(index, &[handles[index]]));
        for old in 0..count {
            let new = restart(&mut hosts, old, seat);
            assert_eq!(verdict(&mut hosts, new, seconds(10)), Some(Ok(())), "{count}, {seat}");
            assert!(handles.iter().all(|it| copies(&hosts, *it) >= 2), "{count}, {seat}");
        }
    }
}

#[test]
fn a_host_that_joins_a_sound_cluster_is_ready_at_once() {
    let mut hosts = Hosts::new(3);
    hosts.put(0);
    let new = hosts.start(profile(3));
    assert_eq!(verdict(&mut hosts, new, STEP * 5), Some(Ok(())));
}

/// Bug 3874.
#[test]
fn the_copies_of_a_stopping_host_are_no_backups() {
    for (count, expected) in [(2, Err(Unrepaired::NoHost(1))), (3, Ok(()))] {
        let mut hosts = Hosts::new(count);
        let handle = hosts.put(0);
        hosts.leave_in_ticket(0, &[handle]);
        _ = hosts.all[0].host.hand_over();
        let new = restart(&mut hosts, 1, 0);
        assert_eq!(verdict(&mut hosts, new, seconds(5)), None, "{count}");
        hosts.all[0].host.leave();
        hosts.run(STEP * 2);
        hosts.paused.insert(0);
        assert_eq!(verdict(&mut hosts, new, seconds(5)), Some(expected));
        assert_eq!(copies(&hosts, handle), count - 1);
    }
}

#[test]
fn a_repair_is_awaited_for_as_long_as_it_advances_and_no_longer() {
    let mut hosts = Hosts::new(2);
    hosts.put(0);
    hosts.are_pulls_held = true;
    let new = restart(&mut hosts, 1, 0);
    for _ in 0..3 {
        assert_eq!(verdict(&mut hosts, new, seconds(40)), None);
        hosts.all[new].node_mut().note_repair_progress();
    }
    assert_eq!(verdict(&mut hosts, new, seconds(50)), Some(Err(Unrepaired::Stalled)));
}

#[test]
fn a_new_keeper_that_lacks_a_value_is_no_backup_of_it() {
    let mut hosts = Hosts::new(2);
    let v = hosts.put(0);
    hosts.are_pulls_held = true;
    let new = restart(&mut hosts, 1, 0);
    assert_eq!(verdict(&mut hosts, new, seconds(2)), None);
    hosts.all[new].node_mut().stalled(v.value);
    assert_eq!(verdict(&mut hosts, new, seconds(5)), None);
    assert_eq!(hosts.group(v).keepers.len(), 2);
    hosts.are_pulls_held = false;
    assert_eq!(verdict(&mut hosts, new, seconds(1)), Some(Ok(())));
}

#[test]
fn a_last_keeper_that_is_paused_is_awaited() {
    let mut hosts = Hosts::new(2);
    let v = hosts.put(0);
    hosts.paused.insert(0);
    let new = restart(&mut hosts, 1, 0);
    assert_eq!(verdict(&mut hosts, new, seconds(20)), None);
    hosts.paused.remove(&0);
    assert_eq!((verdict(&mut hosts, new, seconds(5)), copies(&hosts, v)), (Some(Ok(())), 2));
}

#[test]
fn a_successor_says_so_if_there_are_too_few_hosts() {
    let mut hosts = Hosts::with(3, &Settings { copies: 3, ..Settings::default() });
    let v = hosts.put(0);
    hosts.all[2].host.leave();
    let new = restart(&mut hosts, 1, 0);
    assert_eq!(verdict(&mut hosts, new, seconds(2)), Some(Err(Unrepaired::NoHost(1))));
    assert_eq!(copies(&hosts, v), 2);
}

/// Gives the value, and the successor of its group's opener. Only a ticket lets the value outlast that.
fn restart_beside_the_paused_keeper_of_an_unrecorded_group(
    has_ticket: bool,
) -> (Hosts, Handle, usize) {
    let mut hosts = Hosts::new(7);
    let view = hosts.all[0].node_mut().view().clone();
    hosts.paused.extend(view.open_groups_of(node(0)).map(|(_, it)| index(it.keepers[1])));
    hosts.log.is_down = true;
    hosts.run(seconds(1));
    let v = hosts.put(0);
    if has_ticket {
        hosts.leave_in_ticket(0, &[v]);
    }
    let backup = hosts.all[0].node_mut().view().group_of(v.value).unwrap().keepers[1];
    hosts.paused = [index(backup)].into();
    let new = restart(&mut hosts, 0, 0);
    hosts.elect(STEP);
    (hosts, v, new)
}

/// Bug 2901.
#[test]
fn the_paused_last_keeper_of_an_unrecorded_group_is_awaited() {
    let (mut hosts, _, new) = restart_beside_the_paused_keeper_of_an_unrecorded_group(false);
    assert_ne!(verdict(&mut hosts, new, seconds(10)), Some(Ok(())), "ready with one copy");
}

#[test]
fn a_successor_is_ready_once_the_last_keeper_of_an_unrecorded_group_has_repaired_it() {
    let (mut hosts, v, new) = restart_beside_the_paused_keeper_of_an_unrecorded_group(true);
    assert_eq!(verdict(&mut hosts, new, seconds(10)), None);
    hosts.paused = [0].into();
    assert_eq!((verdict(&mut hosts, new, seconds(10)), copies(&hosts, v)), (Some(Ok(())), 2));
}

#[test]
fn a_successor_warns_once_the_last_keeper_of_an_unrecorded_group_is_expelled() {
    let (mut hosts, _, new) = restart_beside_the_paused_keeper_of_an_unrecorded_group(true);
    assert_eq!(verdict(&mut hosts, new, seconds(40)), Some(Err(Unrepaired::OutOfReach)));
}

#[test]
fn a_successor_does_not_wait_for_a_host_that_died_before_its_predecessor() {
    let mut hosts = Hosts::new(7);
    let v = hosts.put(0);
    let dead = hosts.group(v).keepers[1];
    hosts.paused.insert(index(dead));
    hosts.run(seconds(4));
    let new = restart(&mut hosts, 0, 0);
    hosts.elect(seconds(1));
    assert_eq!(verdict(&mut hosts, new, seconds(8)), Some(Err(Unrepaired::Silent(dead))));
    assert_eq!(copies(&hosts, v), 2);
}

#[test]
fn a_successor_warns_of_an_expelled_host_until_that_is_said_to_be_dead() {
    let mut hosts = Hosts::new(7);
    hosts.paused.insert(3);
    hosts.run(seconds(40));
    let new = restart(&mut hosts, 0, 0);
    assert_eq!(verdict(&mut hosts, new, seconds(8)), Some(Err(Unrepaired::Silent(node(3)))));
    hosts.all[1].host.order(Change::Dead(node(3)));
    hosts.run(seconds(4));
    assert_eq!(verdict(&mut hosts, new, seconds(8)), Some(Ok(())));
}

/// Gives a value of host 0 in an unrecorded group, and its backup, which the log had lost first. Both are now paused.
fn hide_a_value_on_a_host_that_the_log_had_lost() -> (Hosts, Handle, NodeId) {
    let mut hosts = Hosts::new(7);
    let view = hosts.all[0].node_mut().view().clone();
    let shares_none =
        |n: &usize| !view.groups.values().any(|it| it.names(node(0)) && it.names(node(*n)));
    let backup = (1..7).find(shares_none).expect("a host that shares no group");
    hosts.cut_from_log.insert(backup);
    hosts.run(seconds(4));
    hosts.log.is_down = true;
    hosts.paused = (1..7).filter(|n| *n != backup).collect();
    hosts.run(seconds(1));
    let v = hosts.put(0);
    hosts.leave_in_ticket(0, &[v]);
    hosts.paused = [0, backup].into();
    hosts.cut_from_log.clear();
    hosts.elect(STEP);
    (hosts, v, node(backup))
}

#[test]
fn a_successor_warns_of_a_silent_keeper_however_long_ago_the_log_lost_it() {
    // By then neither has been expelled, or the backup has, or both.
    for wait in [0, 29, 60] {
        let (mut hosts, v, backup) = hide_a_value_on_a_host_that_the_log_had_lost();
        hosts.run(seconds(wait));
        let new = restart(&mut hosts, 0, 0);
        let said = verdict(&mut hosts, new, seconds(10));
        assert_eq!((said, copies(&hosts, v)), (Some(Err(Unrepaired::Silent(backup))), 0), "{wait}");
        hosts.paused = [0].into();
        hosts.run(seconds(10));
        let said = verdict(&mut hosts, new, seconds(10));
        assert_eq!((said, copies(&hosts, v)), (Some(Ok(())), 2), "{wait}");
    }
}

/// Bug 3003.
#[test]
fn a_successor_after_a_reboot_warns_of_an_absent_last_keeper() {
    let mut hosts = Hosts::new(2);
    let v = hosts.put(0);
    hosts.leave_in_ticket(0, &[v]);
    hosts.paused.insert(1);
    hosts.run(seconds(40));
    let new = restart(&mut hosts, 0, 1);
    assert!(matches!(verdict(&mut hosts, new, seconds(50)), Some(Err(_))));
}

#[test]
fn a_successor_after_a_reboot_does_not_count_its_predecessor_beside_a_keeper_that_it_cannot_ask() {
    let mut hosts = Hosts::new(2);
    let v = hosts.put(0);
    hosts.leave_in_ticket(0, &[v]);
    let new = restart(&mut hosts, 0, 1);
    hosts.cut(new, 1);
    assert!(matches!(verdict(&mut hosts, new, seconds(50)), Some(Err(_))));
}

/// Bug 3004.
#[test]
fn a_successor_warns_of_a_keeper_that_an_operator_has_expelled() {
    let (mut hosts, _, backup) = hide_a_value_on_a_host_that_the_log_had_lost();
    let witness = (1..7).find(|it| node(*it) != backup).unwrap();
    hosts.all[witness].host.order(Change::Expel(backup));
    hosts.run(seconds(4));
    assert!(hosts.view().has_expelled(backup));
    let new = restart(&mut hosts, 0, 0);
    assert_eq!(verdict(&mut hosts, new, seconds(10)), Some(Err(Unrepaired::Silent(backup))));
}

#[test]
fn a_successor_at_another_address_warns_of_a_silent_keeper() {
    for wait in [0, 60] {
        let (mut hosts, ..) = hide_a_value_on_a_host_that_the_log_had_lost();
        hosts.run(seconds(wait));
        let new = hosts.start(profile(7));
        let said = verdict(&mut hosts, new, seconds(10));
        assert!(matches!(said, Some(Err(Unrepaired::Silent(_)))), "{wait}: {said:?}");
    }
}

#[test]
fn a_second_restart_does_not_clear_the_warning() {
    let (mut hosts, _, backup) = hide_a_value_on_a_host_that_the_log_had_lost();
    let first = restart(&mut hosts, 0, 0);
    hosts.run(seconds(60));
    hosts.paused.insert(first);
    let second = restart(&mut hosts, 0, 0);
    assert_eq!(verdict(&mut hosts, second, seconds(10)), Some(Err(Unrepaired::Silent(backup))));
}
