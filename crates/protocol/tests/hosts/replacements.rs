//! Two processes with one address: the older never has the newer taken for dead.

use moorings_protocol::RegistryRequest;

use super::*;

/// Starts a process with the address of host `old`, and returns its index.
fn start_at_address_of(hosts: &mut Hosts, old: usize) -> usize {
    let new = Profile { address: profile(old + 1).address, ..profile(hosts.all.len() + 100) };
    hosts.all.push(Station::with_profile(new, &Settings::default()));
    hosts.all.len() - 1
}

/// Starts a host, which reads the view and is paused as it asks to join.
fn start_and_pause(hosts: &mut Hosts) -> usize {
    let index = hosts.all.len();
    let mut station = Station::new(index + 1, &Settings::default());
    station.tick(hosts.now);
    while station.request == Some(RegistryRequest::Read) {
        station.reply(hosts.store.serve(&RegistryRequest::Read));
    }
    hosts.all.push(station);
    hosts.paused.insert(index);
    index
}

fn assert_gives_way(hosts: &mut Hosts, old: usize) {
    let new = start_at_address_of(hosts, old);
    hosts.run(seconds(3));
    let members = hosts.members();
    hosts.paused.clear();
    hosts.run(seconds(5));
    assert_eq!((hosts.members(), hosts.all[new].expulsions), (members, 0));
    assert_eq!((hosts.all[old].mismatch, hosts.all[old].id()), (Some(Mismatch::Replaced), None));
}

#[test]
fn a_replaced_node_that_wakes_stops() {
    let mut hosts = Hosts::new(3);
    hosts.paused.insert(1);
    assert_gives_way(&mut hosts, 1);
}

#[test]
fn a_node_that_was_replaced_before_it_knew_itself_a_member_stops() {
    for has_landed in [false, true] {
        let mut hosts = Hosts::new(3);
        let old = start_and_pause(&mut hosts);
        if has_landed {
            hosts.store.serve(hosts.all[old].request.as_ref().unwrap());
        }
        assert_gives_way(&mut hosts, old);
    }
}

/// It was restarted on a host that had been replaced, or had never reached the registry before.
#[test]
fn a_node_stops_if_another_answers_at_its_address() {
    let mut hosts = Hosts::new(3);
    let late = start_at_address_of(&mut hosts, 1);
    hosts.all[late].consulting = Some(Vec::new());
    hosts.run(seconds(3));
    assert_eq!(
        (hosts.members(), hosts.all[late].mismatch),
        (vec![1, 2, 3], Some(Mismatch::Replaced))
    );
}

#[test]
fn a_replaced_node_leaves_an_expelled_successor_its_place() {
    let mut hosts = Hosts::new(2);
    hosts.paused.insert(1);
    let new = start_at_address_of(&mut hosts, 1);
    hosts.run(seconds(3));
    let (v, successor) = (hosts.put(0), hosts.all[new].id().unwrap());
    hosts.pause_for([new], seconds(33));
    hosts.pause_for([new], seconds(5));
    assert_eq!(hosts.group(v).keepers, [node(0), successor]);
}

#[test]
fn a_join_that_lands_after_its_process_has_died_does_not_stop_the_next() {
    let mut hosts = Hosts::new(3);
    let old = start_and_pause(&mut hosts);
    let new = start_at_address_of(&mut hosts, old);
    hosts.all[new].tick(hosts.now);
    let first_view = hosts.store.serve(hosts.all[new].request.as_ref().unwrap());
    hosts.all[new].reply(first_view);
    hosts.store.serve(hosts.all[old].request.as_ref().unwrap());
    hosts.run(seconds(1));
    assert_eq!((hosts.members(), hosts.all[new].id()), (vec![1, 2, 3, 5], Some(NodeId(5))));
}

/// Starts a process with that address on another machine. It has the members to ask, and finds only itself there.
fn start_namesake(hosts: &mut Hosts, old: usize) -> usize {
    let (address, index) = (profile(old + 1).address, hosts.all.len());
    let new = Profile { address, seat: 1, ..profile(index + 100) };
    let settings = Settings { copies: hosts.view().copies, ..Settings::default() };
    hosts.all.push(Station::with_profile(new, &settings));
    hosts.all.iter_mut().for_each(|station| station.consulting = Some(Vec::new()));
    hosts.namesakes.insert(index, old);
    index
}

fn assert_outlasts_a_namesake(copies: usize, without_registry: Duration, namesake_after: Duration) {
    let mut hosts = Hosts::with(3, &Settings { copies, ..Settings::default() });
    let value = hosts.put(1);
    hosts.send(1, 0, &[value], Vec::new());
    hosts.run(seconds(1));
    hosts.cut_from_registry.insert(1);
    hosts.run(namesake_after);
    let new = start_namesake(&mut hosts, 1);
    hosts.run(without_registry - namesake_after);
    hosts.cut_from_registry.clear();
    hosts.run(seconds(5));
    assert_eq!(hosts.all[1].mismatch, None, "a host that answers is struck");
    assert_eq!(hosts.all[new].mismatch, Some(Mismatch::Replaced));
    assert!(hosts.all[1].id().is_some() && !hosts.group(value).keepers.is_empty());
}

#[test]
fn a_namesake_leaves_a_member_that_answers_its_peers_and_lacks_the_registry() {
    for (outage, start) in [(4, 0), (20, 0), (20, 10)] {
        assert_outlasts_a_namesake(2, seconds(outage), seconds(start));
    }
}

#[test]
fn a_namesake_leaves_a_host_that_has_lacked_the_registry_until_it_was_expelled() {
    assert_outlasts_a_namesake(1, seconds(45), seconds(40));
}

#[test]
fn so_does_one_that_was_already_waiting() {
    assert_outlasts_a_namesake(1, seconds(45), seconds(10));
}

#[test]
fn the_address_of_an_expelled_host_is_free_once_it_keeps_nothing() {
    let mut hosts = Hosts::new(3);
    let value = hosts.put(1);
    hosts.cut_from_registry.insert(1);
    hosts.run(seconds(40));
    assert_eq!(hosts.view().profile_of(node(1)), None);
    let new = start_namesake(&mut hosts, 1);
    hosts.run(seconds(5));
    assert_eq!(
        (hosts.all[new].id(), hosts.view().lost.contains(&value.value.group())),
        (Some(NodeId(4)), false)
    );
}

#[test]
fn a_silent_absent_keeper_is_replaced_from_another_machine() {
    for falls_silent_late in [false, true] {
        let mut hosts = Hosts::new(2);
        hosts.put(1);
        hosts.cut_from_registry.insert(1);
        hosts.run(seconds(40));
        assert!(hosts.view().absent.contains_key(&node(1)));
        let new = start_namesake(&mut hosts, 1);
        if falls_silent_late {
            hosts.run(seconds(10));
            assert_eq!(hosts.all[new].id(), None);
        }
        hosts.paused.insert(1);
        hosts.run(seconds(4));
        assert_eq!(hosts.all[new].id(), Some(NodeId(3)));
    }
}

/// What is left of bug 864: the namesake can't tell this from the lone member's death.
#[test]
#[should_panic(expected = "a host that runs is struck")]
fn a_namesake_leaves_a_lone_member_that_lacks_the_registry() {
    let mut hosts = Hosts::new(1);
    hosts.cut_from_registry.insert(0);
    start_namesake(&mut hosts, 0);
    hosts.run(seconds(4));
    hosts.cut_from_registry.clear();
    hosts.run(seconds(5));
    assert_eq!(hosts.all[0].mismatch, None, "a host that runs is struck");
}

#[test]
fn a_silent_member_is_replaced_from_another_machine_though_a_witness_falls_silent_too() {
    for pauses_witness in [false, true] {
        let mut hosts = Hosts::new(5);
        hosts.paused.insert(1);
        let new = start_namesake(&mut hosts, 1);
        hosts.run(STEP * 8);
        hosts.paused.extend(pauses_witness.then_some(3));
        hosts.run(seconds(5));
        assert_eq!((hosts.members(), hosts.all[new].id()), (vec![1, 3, 4, 5, 6], Some(NodeId(6))));
    }
}
