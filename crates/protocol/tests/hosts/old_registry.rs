//! Nodes that start on a registry that has gone back, and views of another history.

use moorings_protocol::{Lease, RegistryRequest};

use super::*;

/// Replaces the host's process. The new one consults the others for real.
fn restart(hosts: &mut Hosts, index: usize) {
    let profile = Profile { address: profile(index + 1).address, ..profile(index + 100) };
    hosts.all[index] = Station::with_profile(profile, &Settings::default());
    hosts.all[index].consulting = Some(Vec::new());
}

/// The registry loses three seconds of renewals. Also gives what it held.
fn rolled_back(count: usize) -> (Hosts, Store) {
    let mut hosts = Hosts::new(count);
    let backup = hosts.store.clone();
    hosts.run(seconds(3));
    let latest = std::mem::replace(&mut hosts.store, backup);
    (hosts, latest)
}

#[test]
fn a_node_that_starts_on_an_old_registry_writes_nothing_even_if_its_witnesses_then_pause() {
    let (mut hosts, latest) = rolled_back(3);
    let backup = hosts.store.clone();
    restart(&mut hosts, 2);
    hosts.run(seconds(5));
    hosts.pause_for([0, 1], seconds(60));
    assert_eq!(hosts.store, backup);
    assert_eq!(hosts.all[2].host.stall(), Some(Stall::BehindWitness));
    hosts.store = latest;
    hosts.run(seconds(2));
    assert!(hosts.members() == [1, 2, 4] && hosts.has_lease(2));
}

#[test]
fn nodes_that_joined_unawares_do_not_expel_those_that_know_better() {
    let (mut hosts, _) = rolled_back(4);
    (2..4).for_each(|index| restart(&mut hosts, index));
    hosts.pause_for([0, 1], seconds(3));
    assert_eq!(hosts.members(), [1, 2, 5, 6]);
    hosts.run(seconds(90));
    assert_eq!(hosts.members(), [1, 2, 5, 6]);
    assert!(hosts.all.iter().all(|station| station.host.stall().is_some()));
}

#[test]
fn a_paused_member_holds_up_no_restart_on_a_sound_registry() {
    let mut hosts = Hosts::new(3);
    restart(&mut hosts, 2);
    hosts.pause_for([0], seconds(1));
    assert!(hosts.has_lease(2));
}

#[test]
fn a_later_view_of_another_history_is_not_obeyed_though_no_id_gives_it_away() {
    for later_by in [1, 2, 200, 1000] {
        let mut hosts = Hosts::new(3);
        let before = hosts.store.view.clone().unwrap();
        hosts.store.view = Some(before.after([Change::Drain(node(2))]).into());
        hosts.run(seconds(3));
        let (value, genuine) = (hosts.put(0), hosts.store.clone());
        let mut fork = before.after([Change::Dead(node(0)), Change::Dead(node(1))]);
        if later_by == 1000 {
            // It is too far ahead to tell, but the hosts have seen the registry go back.
            hosts.store.view = Some(before);
            hosts.run(seconds(2));
        }
        while fork.number < genuine.view.as_ref().unwrap().number + later_by {
            fork = fork.after(vec![Change::Open(vec![node(2)]); 8 * usize::from(fork.number < 20)]);
        }
        hosts.store.view = Some(fork.into());
        hosts.run(seconds(60));
        assert!(hosts.all.iter().all(|s| s.host.stall().is_some() && s.expulsions == 0));
        assert!(hosts.has_copy(0, value.value) && hosts.has_copy(1, value.value));
    }
}

/// Others write so many views, with no change in them.
fn add_views(store: &mut Store, count: u64) {
    for _ in 0..count {
        let from = store.view.clone();
        let to = from.as_ref().unwrap().after([]).into();
        store.serve(&RegistryRequest::SwapView { from, to });
    }
}

#[test]
fn a_host_that_has_slept_through_more_views_than_are_remembered_goes_on() {
    let mut hosts = Hosts::new(2);
    for count in [1000, 256, 257, 383, 384, 385, 5000] {
        add_views(&mut hosts.store, count);
        hosts.run_watching(seconds(40), |hosts| assert_eq!(hosts.all[0].host.stall(), None));
        assert!(hosts.has_lease(0) && hosts.has_lease(1));
        assert_eq!(hosts.all[0].host.node().unwrap().view().number, hosts.view().number);
    }
}

#[test]
fn a_host_that_sleeps_far_into_another_history_wipes_nothing() {
    for are_annals_deleted in [false, true] {
        let mut hosts = Hosts::new(3);
        let before = hosts.store.view.clone().unwrap();
        hosts.store.view = Some(before.after([Change::Drain(node(2))]).into());
        hosts.run(seconds(3));
        let value = hosts.put(0).value;
        let reopened = vec![Change::Open(vec![node(2)]); 100];
        let fork = before.after([Change::Dead(node(0)), Change::Dead(node(1))]).after(reopened);
        hosts.store.view = Some(fork.into());
        add_views(&mut hosts.store, 1000);
        hosts.store.annals.retain(|_, _| !are_annals_deleted);
        hosts.run(seconds(60));
        assert!(hosts.has_copy(0, value) && hosts.has_copy(1, value));
        assert!(hosts.all.iter().all(|s| s.host.stall() == Some(Stall::Untraced)));
    }
}

#[test]
fn annals_that_are_begun_afresh_reach_back_before_their_beginning() {
    for offset in 0..256 {
        let mut store = Station::joined(1, &Settings::default()).1;
        add_views(&mut store, offset);
        let back_to = store.view.clone().unwrap();
        add_views(&mut store, 128);
        store.annals.clear();
        add_views(&mut store, 300);
        let request = RegistryRequest::Trace { view: store.view.clone().unwrap(), back_to };
        assert_eq!(store.serve(&request), RegistryReply::Traced(true), "from view {offset}");
    }
}

/// Of four hosts, any but the first may be restarted on the old registry, while any others are paused.
#[test]
fn whoever_restarts_or_sleeps_through_a_rollback_no_store_is_wiped_and_all_stall() {
    let among = |set: u32| (0..4).filter(move |index| set & (1 << index) != 0);
    for (restarted, asleep) in (0..16).step_by(2).flat_map(|r| (0..16).map(move |a| (r, a))) {
        if restarted & asleep != 0 {
            continue;
        }
        let mut hosts = Hosts::new(4);
        let backup = hosts.store.clone();
        hosts.all[0].host.order(Change::Drain(node(3)));
        hosts.run(seconds(3));
        let value = hosts.put(0).value;
        let keepers = Vec::from_iter(among(!restarted).filter(|n| hosts.has_copy(*n, value)));
        hosts.store = backup;
        among(restarted).for_each(|index| restart(&mut hosts, index));
        hosts.pause_for(among(asleep), seconds(10));
        hosts.run(seconds(40));
        let case = format!("restarted {restarted:04b}, asleep {asleep:04b}");
        assert!(keepers.iter().all(|index| hosts.has_copy(*index, value)), "{case}");
        assert!(hosts.all.iter().all(|s| s.host.stall().is_some() && s.expulsions == 0), "{case}");
    }
}

#[test]
fn a_late_word_of_an_earlier_renewal_does_not_undo_a_later_one() {
    let mut hosts = Hosts::new(2);
    let peer = hosts.all[1].id().unwrap();
    [11, 10].into_iter().for_each(|count| hosts.all[0].host.note_renewals(peer, count));
    assert_eq!(hosts.all[0].host.told_leases()[&peer], Lease::Renewed(11));
}
