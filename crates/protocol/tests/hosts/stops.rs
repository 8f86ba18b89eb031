//! When a node that has been asked to stop may go.

use moorings_protocol::leaving::Patience;

use super::*;

/// Each goes as soon as it may. Gives those that are still there after so long.
fn stop(hosts: &mut Hosts, stopping: &[usize], within: Duration) -> Vec<usize> {
    let (mut left, mut leaving) = (stopping.to_vec(), Vec::new());
    hosts.run_watching(within, |hosts| {
        let done = left.extract_if(.., |index| hosts.all[*index].host.hand_over().is_ok());
        for index in Vec::from_iter(done) {
            hosts.all[index].host.leave();
            leaving.push(index);
        }
        hosts.paused.extend(leaving.iter().filter(|index| hosts.all[**index].host.has_left()));
    });
    left
}

fn put_on_each(hosts: &mut Hosts) -> Vec<Handle> {
    let handles = Vec::from_iter((0..hosts.all.len()).map(|index| hosts.put(index)));
    handles.iter().enumerate().for_each(|(index, it)| _ = hosts.leave_in_ticket(index, &[*it]));
    handles
}

#[test]
fn a_host_whose_fellow_keepers_stay_goes_with_no_copying() {
    let mut hosts = Hosts::new(4);
    put_on_each(&mut hosts);
    hosts.are_pulls_held = true;
    assert_eq!(stop(&mut hosts, &[0], STEP * 4), [0; 0]);
}

#[test]
fn hosts_that_stop_at_any_pace_leave_everything_to_the_last() {
    for (copies, steps) in (1..=3).flat_map(|copies| (0..12).map(move |steps| (copies, steps))) {
        let mut hosts = Hosts::with(5, &Settings { copies, ..Settings::default() });
        let (handles, mut left) = (put_on_each(&mut hosts), Vec::new());
        let order = [0, 1, 2, 3, 4].map(|place| (place * 2 + steps as usize) % 5);
        for index in &order[..4] {
            left.push(*index);
            left = stop(&mut hosts, &left, STEP * steps);
        }
        assert_eq!(stop(&mut hosts, &left, seconds(5)), [0; 0], "{copies}, {steps}");
        for handle in handles {
            assert!(hosts.has_copy(order[4], handle.value), "{copies}, {steps}");
            assert_eq!(hosts.group(handle).keepers[..], [node(order[4])]);
        }
    }
}

#[test]
fn a_keeper_that_does_not_answer_is_no_heir() {
    let mut hosts = Hosts::new(3);
    let v = hosts.put(0);
    let backup = index(hosts.group(v).keepers[1]);
    hosts.paused.insert(backup);
    assert_eq!(stop(&mut hosts, &[0], seconds(5)), [0; 0]);
    assert!(hosts.has_copy(3 - backup, v.value));
}

#[test]
fn a_keeper_that_lacks_a_value_is_no_heir() {
    let mut hosts = Hosts::new(2);
    let v = hosts.put(0);
    hosts.are_pulls_held = true;
    hosts.all[1].node_mut().unreadable(v.value);
    assert_eq!(stop(&mut hosts, &[0], seconds(5)), [0]);
    hosts.are_pulls_held = false;
    assert_eq!(stop(&mut hosts, &[0], seconds(1)), [0; 0]);
}

#[test]
fn with_no_leader_only_the_first_of_two_keepers_goes() {
    let mut hosts = Hosts::new(2);
    hosts.put(0);
    hosts.log.is_down = true;
    assert_eq!(stop(&mut hosts, &[0], seconds(1)), [0; 0]);
    assert_eq!(stop(&mut hosts, &[1], seconds(5)), [1]);
}

#[test]
fn an_absent_last_keeper_joins_again_to_hand_over() {
    let mut hosts = Hosts::with(3, &Settings { copies: 1, ..Settings::default() });
    let v = put_on_each(&mut hosts)[0];
    hosts.pause_for([0], seconds(40));
    assert_eq!(stop(&mut hosts, &[0], seconds(5)), [0; 0]);
    assert!(hosts.has_copy(1, v.value) || hosts.has_copy(2, v.value));
}

#[test]
fn hosts_that_stop_in_order_leave_no_group_lost() {
    for (copies, steps) in (1..=3).flat_map(|copies| (0..6).map(move |steps| (copies, steps))) {
        let mut hosts = Hosts::with(5, &Settings { copies, ..Settings::default() });
        let (handle, mut left) = (hosts.put(4), Vec::new());
        hosts.leave_in_ticket(4, &[handle]);
        for index in 1..5 {
            left.push(index);
            left = stop(&mut hosts, &left, STEP * steps);
        }
        assert_eq!(stop(&mut hosts, &left, seconds(5)), [0; 0], "{copies}, {steps}");
        (1..5).for_each(|index| hosts.all[index].host.leave());
        hosts.run(seconds(1));
        assert_eq!(hosts.members(), [1], "{copies}, {steps}");
        assert!(
            hosts.view().lost.is_empty() && hosts.has_copy(0, handle.value),
            "{copies}, {steps}"
        );
    }
}

#[test]
fn a_host_that_leaves_with_a_last_copy_leaves_its_group_lost() {
    let mut hosts = Hosts::with(2, &Settings { copies: 1, ..Settings::default() });
    let handle = hosts.put(1);
    assert!(hosts.all[1].host.hand_over().is_err());
    hosts.all[1].host.leave();
    hosts.run(seconds(1));
    assert!(hosts.view().lost.contains(&handle.value.group()));
}

const PATIENCE: Duration = Duration::from_secs(60);

/// The hosts that give up with last copies in twice their patience. Those that may go do.
fn giving_up(hosts: &mut Hosts, stopping: &[usize]) -> Vec<usize> {
    let patience = Patience::new(PATIENCE, hosts.now).outlasting_company();
    let (mut left, mut given_up) =
        (BTreeMap::from_iter(stopping.iter().map(|it| (*it, patience))), Vec::new());
    hosts.run_watching(PATIENCE * 2, |hosts| {
        left.retain(|&index, patience| {
            let Err(copies) = hosts.all[index].host.hand_over() else { return true };
            let may_wait = patience.may_wait(hosts.now, copies, 0);
            given_up.extend((!may_wait).then_some(index));
            may_wait
        })
    });
    given_up
}

/// The second host has the only copy, and the third is drained.
fn last_copy_beside_a_drained_host() -> (Hosts, Handle) {
    let mut hosts = Hosts::new(3);
    hosts.all[2].host.order(Change::Drain(node(2)));
    hosts.run(seconds(2));
    let value = hosts.put(1);
    hosts.leave_in_ticket(1, &[value]);
    hosts.paused.insert(0);
    (hosts, value)
}

/// Bug 6164.
#[test]
fn last_copies_are_kept_beside_a_drained_host_until_another_joins() {
    let (mut hosts, value) = last_copy_beside_a_drained_host();
    assert_eq!(giving_up(&mut hosts, &[1]), [0; 0]);
    assert!(!hosts.has_copy(2, value.value), "a drained host takes nothing");
    let added = hosts.start(profile(3));
    assert_eq!(stop(&mut hosts, &[1], seconds(5)), [0; 0]);
    assert!(hosts.has_copy(added, value.value));
}

#[test]
fn they_are_not_kept_beside_a_host_that_is_silent_or_stops_too() {
    let (mut hosts, _) = last_copy_beside_a_drained_host();
    hosts.paused.insert(2);
    assert_eq!(giving_up(&mut hosts, &[1]), [1]);
    let (mut hosts, _) = last_copy_beside_a_drained_host();
    assert_eq!(giving_up(&mut hosts, &[1, 2]), [1]);
}

#[test]
fn hosts_that_all_stop_at_once_all_end() {
    let mut hosts = Hosts::new(6);
    put_on_each(&mut hosts);
    let all = Vec::from_iter(0..6);
    let given_up = giving_up(&mut hosts, &all);
    let has_ended = |it: &usize| given_up.contains(it) || hosts.all[*it].host.hand_over().is_ok();
    assert_eq!(all.iter().map(has_ended).collect::<Vec<_>>(), [true; 6]);
}

/// Bug 6168.
#[test]
fn last_copies_are_kept_until_the_log_has_a_leader_again() {
    let mut hosts = Hosts::new(3);
    let value = hosts.put(0);
    let backup = index(hosts.group(value).keepers[1]);
    hosts.paused.insert(backup);
    hosts.log.is_down = true;
    assert_eq!(giving_up(&mut hosts, &[0]), [0; 0]);
    hosts.elect(STEP);
    assert_eq!(stop(&mut hosts, &[0], seconds(10)), [0; 0]);
    assert!(hosts.has_copy(3 - backup, value.value));
}

#[test]
fn a_stop_that_is_cut_short_waits_for_no_company() {
    let (mut hosts, _) = last_copy_beside_a_drained_host();
    let mut patience = Patience::new(PATIENCE, hosts.now).outlasting_company();
    patience.shorten(seconds(2), hosts.now);
    let mut may_wait = true;
    hosts.run_watching(seconds(5), |hosts| {
        may_wait = patience.may_wait(hosts.now, hosts.all[1].host.hand_over().unwrap_err(), 0);
    });
    assert!(!may_wait);
}

/// The first host's worker sends the last's a put that is still to be saved.
fn send_a_put(hosts: &mut Hosts) {
    hosts.are_pulls_held = true;
    let node = hosts.all[0].node_mut();
    node.pledge(worker(0), CallId(0)).unwrap();
    node.put(worker(0), CallId(0), 100 << 20).unwrap();
    let pledge = Handle { value: ValueId::pledge(CallId(0)), size: 0, is_body: false };
    hosts.send(0, hosts.all.len() - 1, &[pledge], Vec::new());
    hosts.run(STEP * 2);
}

/// Bug 6205.
#[test]
fn a_sent_put_goes_round_a_backup_that_leaves() {
    let mut hosts = Hosts::new(5);
    send_a_put(&mut hosts);
    let backup = hosts.pulls.keys().next().unwrap().0;
    _ = hosts.all[0].host.hand_over();
    hosts.all[backup].host.leave();
    hosts.run_watching(seconds(3), |hosts| _ = hosts.all[0].host.hand_over());
    hosts.are_pulls_held = false;
    hosts.run(seconds(2));
    let result = hosts.take_result(0);
    assert!(matches!(result, Some(Ok(Outcome::Handle(_)))), "{result:?}");
}
