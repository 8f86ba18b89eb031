//! An operator's word that a host is dead counts only while nothing shows otherwise.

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
