//! An operator's word that a host is dead counts only while nothing shows otherwise.

use moorings_protocol::RegistryRequest;

use super::*;

/// What host 0 has against the death of host 1, ten seconds after it was told of it.
fn objection(hosts: &mut Hosts) -> Option<Objection> {
    hosts.all[0].host.report_death(node(1));
    hosts.run(seconds(10));
    assert!(hosts.view().profile_of(node(1)).is_some(), "it has been taken for dead");
    hosts.all[0].host.objection_to_death(node(1))
}

fn each_expel_after() -> [Settings; 2] {
    [30, 600].map(|limit| Settings { expel_after: seconds(limit), ..Settings::default() })
}

#[test]
fn hosts_that_show_no_sign_of_life_are_dead_within_seconds() {
    for settings in each_expel_after() {
        let mut hosts = Hosts::with(3, &settings);
        hosts.paused.extend([1, 2]);
        (1..3).for_each(|dead| hosts.all[0].host.report_death(node(dead)));
        hosts.run(seconds(4));
        assert!(hosts.members() == [1] && hosts.view().absent.is_empty());
    }
}

#[test]
fn a_host_that_renews_its_lease_is_not_dead() {
    for settings in each_expel_after() {
        let mut hosts = Hosts::with(2, &settings);
        hosts.cut(0, 1);
        assert_eq!(objection(&mut hosts), Some(Objection::RenewsLease));
    }
}

#[test]
fn a_host_that_answers_is_not_dead() {
    let mut hosts = Hosts::new(3);
    hosts.cut_from_registry.insert(1);
    assert_eq!(objection(&mut hosts), Some(Objection::Answers));
}

#[test]
fn a_host_that_is_cut_off_calls_nobody_dead() {
    let mut hosts = Hosts::new(4);
    hosts.cut_from_registry.insert(1);
    (1..4).for_each(|peer| hosts.cut(0, peer));
    assert_eq!(objection(&mut hosts), Some(Objection::CutOff));
}

#[test]
fn a_host_that_comes_back_just_after_the_registry_is_not_dead() {
    let mut hosts = Hosts::new(3);
    hosts.paused.insert(1);
    hosts.run(seconds(5));
    hosts.registry_is_down = true;
    assert_eq!(objection(&mut hosts), Some(Objection::NoRegistry));
    hosts.registry_is_down = false;
    hosts.pause_for([1], seconds(1));
    hosts.run(seconds(5));
    assert_eq!(hosts.members(), [1, 2, 3]);
}

#[test]
fn what_has_been_withdrawn_is_not_carried_out() {
    let mut hosts = Hosts::new(3);
    hosts.paused.extend([1, 2]);
    hosts.registry_is_down = true;
    hosts.all[0].host.report_death(node(1));
    hosts.all[0].host.order(Change::Expel(node(2)));
    hosts.run(seconds(5));
    hosts.all[0].host.withdraw(&Change::Dead(node(1)));
    hosts.all[0].host.withdraw(&Change::Expel(node(2)));
    hosts.registry_is_down = false;
    hosts.run(seconds(10));
    assert_eq!(hosts.members(), [1, 2, 3]);
}

#[test]
fn an_expelled_host_that_reaches_only_the_registry_is_not_dead_until_it_stops() {
    // Nobody can take its copies, so it stays a keeper.
    let mut hosts = Hosts::with(3, &Settings { copies: 3, ..Settings::default() });
    hosts.put(1);
    (0..3).for_each(|peer| hosts.cut(1, peer));
    hosts.run(seconds(35));
    assert!(hosts.view().absent.contains_key(&node(1)));
    // Nor does host 0 reach its address.
    hosts.cut(0, 2);
    hosts.paused.insert(2);
    assert_eq!(objection(&mut hosts), Some(Objection::RenewsLease));
    hosts.pause_for([1], seconds(4));
    assert_eq!(hosts.view().profile_of(node(1)), None);
    hosts.pause_for([1], seconds(2));
    assert!(!hosts.store.leases.contains_key(&node(1)));
}

/// Host 0 has found host 1 dead, and will say so when the renewal that it has asked for is answered.
fn about_to_declare_a_death() -> Hosts {
    let mut hosts = Hosts::new(2);
    hosts.paused.insert(1);
    hosts.run(seconds(5));
    let station = &mut hosts.all[0];
    station.host.report_death(node(1));
    station.tick(hosts.now);
    station.reply(hosts.store.serve(&RegistryRequest::Read));
    assert_eq!(station.host.objection_to_death(node(1)), None);
    assert!(matches!(station.request, Some(RegistryRequest::SwapLease { .. })));
    hosts
}

#[test]
fn a_death_that_has_yet_to_be_sent_to_the_registry_is_called_off() {
    for why in ["nothing", "withdrawn", "answers", "old evidence"] {
        let mut hosts = about_to_declare_a_death();
        match why {
            "withdrawn" => hosts.all[0].host.withdraw(&Change::Dead(node(1))),
            "answers" => {
                hosts.cut_from_registry.insert(1);
                let probes = hosts.write(0, 1);
                hosts.read(0, 1, &probes).unwrap();
                hosts.paused = [0].into();
                hosts.run(seconds(1));
                let answers = hosts.write(1, 0);
                hosts.read(1, 0, &answers).unwrap();
            }
            "old evidence" => {
                hosts.pause_for([0], seconds(20));
                hosts.pause_for([0], STEP * 4);
            }
            _ => {}
        }
        hosts.paused = [1].into();
        hosts.run(STEP);
        assert_eq!(hosts.members() == [1], why == "nothing", "{why}");
    }
}

/// Bug 6 is open this far: no registry lets a write that has been sent be called back.
#[test]
#[should_panic(expected = "a host that is back is taken for dead")]
fn a_death_that_is_on_its_way_to_the_registry_is_called_off() {
    let mut hosts = about_to_declare_a_death();
    let station = &mut hosts.all[0];
    station.reply(hosts.store.serve(station.request.as_ref().unwrap()));
    let late = station.request.clone().unwrap();
    station.host.withdraw(&Change::Dead(node(1)));
    (hosts.registry_is_down, hosts.paused) = (true, [].into());
    hosts.run(seconds(5));
    hosts.store.serve(&late);
    assert_eq!(hosts.members(), [1, 2], "a host that is back is taken for dead");
}
