//! An operator's word that a host is dead counts only while nothing shows otherwise.

use super::*;

/// What host 0 has against the death of host 1, ten seconds after it was told of it.
fn objection(hosts: &mut Hosts) -> Option<Objection> {
    hosts.all[0].host.order(Change::Dead(node(1)));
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
        (1..3).for_each(|dead| hosts.all[0].host.order(Change::Dead(node(dead))));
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
fn a_host_that_answers_any_member_is_not_dead() {
    shows(Flaw::StrikeTheLiving, "it has been taken for dead", |settings| {
        for is_accuser_cut_off in [false, true] {
            let mut hosts = Hosts::with(4, settings);
            hosts.cut_from_log.insert(1);
            (1..4).filter(|_| is_accuser_cut_off).for_each(|peer| hosts.cut(0, peer));
            assert_eq!(objection(&mut hosts), Some(Objection::Answers));
        }
    });
}

#[test]
fn an_absent_keeper_that_lacks_the_log_and_answers_is_not_dead() {
    let mut hosts = Hosts::new(2);
    hosts.put(1);
    hosts.cut_off(1);
    hosts.run(seconds(35));
    hosts.stalled.clear();
    assert!(hosts.view().absent.contains_key(&node(1)));
    assert_eq!(objection(&mut hosts), Some(Objection::Answers));
}

/// As a launcher does through its arbiter.
#[test]
fn the_last_host_can_be_called_dead_although_nobody_renews() {
    let mut hosts = Hosts::new(1);
    hosts.paused.insert(0);
    hosts.run(seconds(10));
    for _ in 0..8 {
        hosts.log.ask(hosts.now, hosts.log.table.order(node(0), true));
        hosts.run(hosts.settings.renew_every());
    }
    assert_eq!(hosts.view().profile_of(node(0)), None);
}

#[test]
fn a_host_that_comes_back_just_after_the_log_is_not_dead() {
    let mut hosts = Hosts::new(3);
    hosts.paused.insert(1);
    hosts.run(seconds(5));
    hosts.log.is_down = true;
    assert_eq!(objection(&mut hosts), Some(Objection::NoLeader));
    hosts.log.is_down = false;
    hosts.pause_for([1], seconds(1));
    hosts.run(seconds(5));
    assert_eq!(hosts.members(), [1, 2, 3]);
}

#[test]
fn a_leader_that_wakes_carries_out_no_order_that_has_been_withdrawn() {
    shows(Flaw::StaleOrder, "a withdrawn order is carried out", |settings| {
        let mut hosts = Hosts::with(3, settings);
        hosts.paused.extend([1, 2]);
        hosts.log.waiting = Some(Vec::new());
        let orders = [Change::Dead(node(1)), Change::Expel(node(2))];
        orders.iter().for_each(|order| hosts.all[0].host.order(order.clone()));
        hosts.run(seconds(5));
        orders.iter().for_each(|order| hosts.all[0].host.withdraw(order));
        hosts.log.resume(hosts.now);
        hosts.run(seconds(10));
        assert_eq!(hosts.members(), [1, 2, 3], "a withdrawn order is carried out");
    });
}

#[test]
fn an_expelled_host_that_reaches_only_the_log_is_not_dead_until_it_stops() {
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
}

/// With a leader that is paused while the last request is on its way, this is bug 6.
#[test]
fn a_death_that_is_all_but_due_is_called_off() {
    for why in ["nothing", "withdrawn", "answers", "renews", "paused leader", "election"] {
        let mut hosts = Hosts::new(2);
        hosts.paused.insert(1);
        hosts.run(seconds(5));
        hosts.all[0].host.order(Change::Dead(node(1)));
        hosts.run(seconds(2) - STEP * 20);
        assert_eq!(hosts.all[0].host.objection_to_death(node(1)), None);
        match why {
            "withdrawn" => hosts.all[0].host.withdraw(&Change::Dead(node(1))),
            "answers" => (hosts.paused, hosts.cut_from_log) = ([].into(), [1].into()),
            "renews" => {
                hosts.cut(0, 1);
                hosts.paused.clear();
            }
            "paused leader" => hosts.pause_leader(seconds(5)),
            "election" => hosts.elect(seconds(1)),
            _ => {}
        }
        hosts.run(seconds(1));
        hosts.paused.clear();
        hosts.run(seconds(5));
        assert_eq!(hosts.view().profile_of(node(1)).is_none(), why == "nothing", "{why}");
    }
}
