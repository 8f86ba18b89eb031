//! Joining, leaving, restarts, drains, and two processes with one address.

use moorings_protocol::table::Join;

use super::*;

#[test]
fn a_host_has_a_lease_and_can_leave_without_waiting_for_a_beat() {
    let mut hosts = Hosts::with(0, &Settings::default());
    for offset in offsets(8) {
        hosts.run(offset);
        let new = hosts.start(profile(hosts.all.len()));
        hosts.run(STEP * 2);
        assert!(hosts.has_lease(new), "{offset:?}");
    }
    hosts.all[3].host.leave();
    hosts.run(STEP);
    assert!(hosts.all[3].host.has_left() && hosts.all[3].expulsions == 1);
    assert_eq!(hosts.view().profile_of(node(3)), None);
}

#[test]
fn forty_hosts_that_start_together_join_in_a_few_views() {
    let mut hosts = Hosts::new(2);
    let before = hosts.view().number;
    (2..42).for_each(|index| _ = hosts.start(profile(index)));
    hosts.run(STEP * 12);
    assert!((0..42).all(|index| hosts.has_lease(index)));
    assert!((3..=6).contains(&(hosts.view().number - before)), "{}", hosts.view().number);
}

#[test]
fn a_host_with_other_settings_is_refused() {
    let mut hosts = Hosts::new(2);
    hosts.all.push(Station::new(profile(2), &Settings { copies: 1, ..Settings::default() }));
    hosts.run(seconds(1));
    assert_eq!((hosts.all[2].mismatch, hosts.members()), (Some(Mismatch::Settings), vec![1, 2]));
}

#[test]
fn a_host_that_leaves_does_not_come_back() {
    let mut hosts = Hosts::new(3);
    hosts.all[1].host.order(Change::Expel(node(1)));
    hosts.run(seconds(5));
    assert_eq!((hosts.members(), hosts.all[1].id()), (vec![1, 3], None));
}

#[test]
fn a_join_that_arrives_again_after_its_host_has_left_does_nothing() {
    shows(Flaw::StaleJoin, "a ghost has joined", |settings| {
        let mut hosts = Hosts::with(3, settings);
        hosts.all[2].host.leave();
        hosts.run(seconds(1));
        let mut asked = hosts.all[2].asked.clone().into_iter();
        hosts.paused.insert(2);
        hosts.log.ask(hosts.now, asked.find(|it| matches!(it, Request::Join(_))).unwrap());
        hosts.run(seconds(1));
        assert_eq!(hosts.members(), [1, 2], "a ghost has joined");
    });
}

fn successor_of(index: usize, number: usize) -> Profile {
    Profile { address: profile(index).address, ..profile(index + 100 * number) }
}

/// The owner is restarted while its backup is expelled and has the only other copy.
#[test]
fn a_new_process_at_a_keepers_address_does_not_take_its_place() {
    shows(Flaw::SameStoreAfterRestart, "an empty store is believed", |settings| {
        let mut hosts = Hosts::with(3, settings);
        let v = hosts.put(0);
        hosts.send(0, 2, &[v], Vec::new());
        hosts.run(seconds(1));
        hosts.are_pulls_held = true;
        hosts.pause_for([1], seconds(33));
        hosts.paused.insert(1);
        hosts.all[0] = Station::new(successor_of(0, 1), settings);
        hosts.run(seconds(2));
        (hosts.are_pulls_held, hosts.paused) = Default::default();
        hosts.run(seconds(2));
        hosts.all[2].node_mut().fetch(worker(2), CallId(0), v).unwrap();
        hosts.run(seconds(1));
        let fetched = Some(Ok(Outcome::Fetched(v.value)));
        assert_eq!(hosts.take_result(2), fetched, "an empty store is believed");
    });
}

#[test]
fn a_restart_at_the_same_seat_strikes_the_old_store_at_once() {
    let mut hosts = Hosts::new(3);
    hosts.all[1] = Station::new(successor_of(1, 1), &hosts.settings);
    hosts.run(STEP * 2);
    assert!(hosts.members() == [1, 3, 4] && hosts.view().absent.is_empty() && hosts.has_lease(1));
}

/// As when the image of a paused machine is started twice.
#[test]
fn a_process_that_wakes_never_strikes_its_successor() {
    let mut hosts = Hosts::new(3);
    hosts.paused.insert(1);
    let new = hosts.start(successor_of(1, 1));
    hosts.run(seconds(3));
    hosts.paused.clear();
    hosts.run(seconds(5));
    assert_eq!((hosts.all[new].id(), hosts.all[new].expulsions), (Some(NodeId(4)), 0));
}

#[test]
fn a_join_that_lands_after_its_process_has_died_does_not_strike_the_next() {
    let mut hosts = Hosts::new(3);
    hosts.all[1] = Station::new(successor_of(1, 1), &hosts.settings);
    let (profile, departures) = (successor_of(1, 2), hosts.view().departures() + 1);
    hosts.run(seconds(1));
    let predecessors = vec![self::profile(1).store];
    let (is_draining, has_reached_members) = (false, true);
    let late =
        Join { profile, predecessors, departures, is_draining, has_reached_members, former: None };
    hosts.log.ask(hosts.now, Request::Join(late));
    hosts.run(seconds(40));
    assert_eq!((hosts.members(), hosts.all[1].expulsions), (vec![1, 3, 4], 0));
}

/// Bug 864. The namesake runs on another machine, while the host lacks the log.
#[test]
fn a_namesake_strikes_no_host_whether_or_not_anybody_can_speak_for_it() {
    shows(Flaw::StrikeNamesake, "a host that runs is struck", |settings| {
        for (count, starts_after, outage) in
            [(1, 0, 4), (3, 0, 4), (3, 10, 20), (3, 10, 45), (3, 40, 45)]
        {
            let mut hosts = Hosts::with(count, &Settings { copies: 1, ..settings.clone() });
            let value = hosts.put(0);
            let ticket = hosts.leave_in_ticket(0, &[value]);
            hosts.cut_from_log.insert(0);
            hosts.run(seconds(starts_after));
            let namesake = hosts.start(Profile { seat: 1, ..successor_of(0, 1) });
            hosts.run(seconds(outage - starts_after));
            hosts.heal();
            hosts.run(seconds(5));
            assert!(hosts.has_copy(0, value.value), "a host that runs is struck");
            assert!(hosts.has_lease(0) && hosts.has_lease(namesake));
            let loaded = hosts.load_within(seconds(2), count - 1, ticket);
            assert_eq!(loaded, Some(Ok(Outcome::Nothing)));
        }
    });
}

#[test]
fn after_a_reboot_the_old_store_is_absent_until_an_operator_says_that_it_is_dead() {
    let mut hosts = Hosts::with(2, &Settings { copies: 1, ..Settings::default() });
    let group = hosts.put(1).value.group();
    hosts.all[1] = Station::new(Profile { seat: 1, ..successor_of(1, 1) }, &hosts.settings);
    hosts.run(seconds(40));
    assert!(hosts.members() == [1, 3] && hosts.view().is_down(group));
    hosts.all[0].host.order(Change::Dead(node(1)));
    hosts.run(seconds(4));
    assert!(hosts.members() == [1, 3] && hosts.view().lost.contains(&group));
}

#[test]
fn a_drain_moves_every_copy_and_then_lets_the_host_go() {
    let mut hosts = Hosts::new(3);
    let v = hosts.put(0);
    hosts.all[2].host.order(Change::Drain(node(0)));
    hosts.run(seconds(5));
    let copies = hosts.all.iter().map(|host| host.host.node().unwrap().has_copy(v.value));
    assert_eq!(copies.skip(1).collect::<Vec<_>>(), [true, true]);
    let view = hosts.view();
    assert!(view.groups.values().all(|group| !group.keepers.contains(&node(0))));
}

#[test]
fn a_drained_host_is_still_drained_when_it_returns_from_an_expulsion() {
    let mut hosts = Hosts::new(3);
    hosts.all[0].host.order(Change::Drain(node(0)));
    hosts.run(seconds(5));
    hosts.pause_for([0], seconds(33));
    hosts.run(seconds(5));
    let returned = hosts.all[0].id().unwrap();
    assert!(returned != node(0) && hosts.view().members[&returned].draining);
    assert!(hosts.view().groups.values().all(|group| !group.names(returned)));
}

/// Bug 2000. It would be the only host to back up the other's values, and would never be asked.
#[test]
fn a_drain_that_an_expulsion_cuts_short_is_undone() {
    let mut hosts = Hosts::new(2);
    hosts.put(0);
    hosts.all[0].host.order(Change::Drain(node(0)));
    hosts.run(seconds(5));
    assert!(hosts.view().members[&node(0)].draining);
    hosts.pause_for([0], seconds(33));
    hosts.run(seconds(5));
    let returned = hosts.all[0].id().unwrap();
    assert!(returned != node(0) && hosts.view().is_staying(returned));
}
