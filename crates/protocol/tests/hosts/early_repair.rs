//! A keeper that is silent is replaced long before anybody is expelled.

use super::*;

/// Each host puts a value in each of its groups.
fn put_everywhere(hosts: &mut Hosts) -> Vec<Handle> {
    let owners: Vec<NodeId> = hosts.view().groups.values().flat_map(|group| group.owner).collect();
    owners.into_iter().map(|owner| hosts.put(index(owner))).collect()
}

fn owners(hosts: &Hosts, values: &[Handle]) -> Vec<Option<NodeId>> {
    values.iter().map(|v| hosts.group(*v).owner).collect()
}

fn replace_slowly(settings: &Settings, silent: usize) {
    let mut hosts = Hosts::with(4, settings);
    let v = hosts.put(0);
    hosts.send(0, 3, &[v], Vec::new());
    hosts.run(seconds(1));
    hosts.are_pulls_held = true;
    hosts.paused.insert(silent);
    hosts.run_watching(seconds(20), |hosts| {
        assert_eq!(hosts.group(v).keepers[..], [node(0), node(1)], "a member is dropped early");
    });
    let newcomer = hosts.group(v).newcomer.unwrap();
    hosts.are_pulls_held = false;
    hosts.run(seconds(1));
    assert_eq!(hosts.group(v).keepers[..], [node(1 - silent), newcomer]);
    assert!(hosts.has_copy(index(newcomer), v.value) && hosts.members() == [1, 2, 3, 4]);
}

#[test]
fn a_keeper_that_is_a_member_is_dropped_only_once_its_replacement_has_everything() {
    (0..2).for_each(|silent| replace_slowly(&Settings::default(), silent));
}

#[test]
#[cfg(debug_assertions)]
#[should_panic(expected = "a member is dropped early")]
fn dropping_it_sooner_is_noticed() {
    replace_slowly(&flawed(Flaw::DropEarly), 1);
}

#[test]
fn a_take_over_names_its_newcomer_in_the_same_view() {
    let mut hosts = Hosts::new(4);
    let v = hosts.put(0);
    hosts.send(0, 3, &[v], Vec::new());
    hosts.run(seconds(1));
    hosts.are_pulls_held = true;
    hosts.paused.insert(0);
    hosts.run(seconds(10));
    assert_eq!(hosts.group(v).owner, Some(node(1)));
    assert_eq!(hosts.group(v).newcomer_since, hosts.group(v).owner_since);
}

#[test]
fn a_keeper_that_answers_again_in_time_stays_and_the_newcomer_goes() {
    let mut hosts = Hosts::new(4);
    let v = hosts.put(0);
    hosts.are_pulls_held = true;
    hosts.pause_for([1], seconds(10));
    assert!(hosts.group(v).newcomer.is_some());
    hosts.run(seconds(2));
    assert_eq!(hosts.group(v).named().collect::<Vec<_>>(), [node(0), node(1)]);
    assert!(hosts.pulls.is_empty());
}

#[test]
fn keepers_that_cannot_reach_each_other_do_not_depose_each_other() {
    for count in 2..6 {
        for ways in [&[(0, 1), (1, 0)][..], &[(0, 1)], &[(1, 0)]] {
            let mut hosts = Hosts::new(count);
            let values = put_everywhere(&mut hosts);
            let before = owners(&hosts, &values);
            hosts.stalled.extend(ways);
            [(0, 1), (1, 0)]
                .into_iter()
                .for_each(|(from, to)| hosts.send(from, to, &[], Vec::new()));
            hosts.run(seconds(5));
            let repaired = hosts.view().clone();
            hosts.run(seconds(60));
            assert_eq!(
                (hosts.view(), owners(&hosts, &values)),
                (&repaired, before),
                "{count} {ways:?}"
            );
            let has_both = |v: &Handle| (0..2).all(|host| hosts.group(*v).names(node(host)));
            assert_eq!(values.iter().any(has_both), count == 2, "{count} {ways:?}");
        }
    }
}

/// Host 1 still has the log.
fn isolate_a_backup(settings: &Settings, count: usize) {
    let mut hosts = Hosts::with(count, settings);
    let mut values = put_everywhere(&mut hosts);
    values.retain(|v| hosts.group(*v).owner != Some(node(1)));
    let before = owners(&hosts, &values);
    (0..count).for_each(|peer| hosts.cut(1, peer));
    hosts.send(1, 0, &[], Vec::new());
    hosts.run_watching(seconds(60), |hosts| {
        assert_eq!(owners(hosts, &values), before, "a healthy group is seized");
    });
}

#[test]
fn an_isolated_backup_seizes_nothing() {
    (3..6).for_each(|count| isolate_a_backup(&Settings::default(), count));
    #[cfg(debug_assertions)]
    (3..6).for_each(|n| isolate_a_backup(&flawed(Flaw::KeepStranded), n));
}

#[test]
#[cfg(debug_assertions)]
#[should_panic(expected = "a healthy group is seized")]
fn it_would_if_it_needed_nobodys_agreement() {
    isolate_a_backup(&flawed(Flaw::SeizeAlone), 4);
}

#[test]
fn a_promotion_is_not_starved_by_other_changes_to_the_view() {
    let mut hosts = Hosts::new(5);
    let v = hosts.put(0);
    hosts.paused.insert(1);
    // At every step, a group of two other hosts is made or changes hands.
    let churn = |hosts: &mut Hosts| {
        let is_theirs = |group: &Group| group.keepers[..] == [node(3), node(4)];
        let change = match hosts.view().groups.iter().find(|(_, group)| is_theirs(group)) {
            Some((&group, found)) => {
                let step = moorings_protocol::Step::TakeOver(found.followers().next().unwrap());
                Change::Step { group, epoch: found.epoch, step }
            }
            None => Change::Open(vec![node(3), node(4)]),
        };
        hosts.log.change([change]);
    };
    hosts.are_pulls_held = true;
    hosts.run_watching(seconds(5), churn);
    let (epoch, newcomer) = (hosts.group(v).epoch, hosts.group(v).newcomer.unwrap());
    hosts.are_pulls_held = false;
    hosts.run_watching(seconds(1), churn);
    assert!(hosts.view().number > epoch + 40);
    assert_eq!(hosts.group(v).keepers[..], [node(0), newcomer]);
}

#[test]
fn two_deaths_ten_seconds_apart_lose_nothing() {
    for (first, second) in (0..16).map(|n| (n / 4, n % 4)).filter(|(one, other)| one != other) {
        let mut hosts = Hosts::new(5);
        let values = put_everywhere(&mut hosts);
        values
            .iter()
            .for_each(|v| hosts.send(index(hosts.group(*v).keepers[0]), 4, &[*v], Vec::new()));
        // The cluster is idle, so only the beats show that anybody has gone.
        hosts.run(seconds(2));
        for dead in [first, second] {
            hosts.paused.insert(dead);
            hosts.run(seconds(10));
        }
        for v in values {
            let keepers = hosts.group(v).keepers.iter().map(|keeper| index(*keeper));
            let living =
                keepers.filter(|k| !hosts.paused.contains(k) && hosts.has_copy(*k, v.value));
            assert_eq!(living.count(), 2, "{first} {second}");
        }
        assert_eq!(hosts.members().len(), 5);
    }
}

#[test]
fn an_idle_cluster_replaces_a_silent_keeper_in_seconds_however_late_it_would_expel() {
    for silent in 0..2 {
        let mut hosts =
            Hosts::with(4, &Settings { expel_after: seconds(600), ..Settings::default() });
        let v = hosts.put(0);
        hosts.run(seconds(3));
        let keeper = hosts.group(v).keepers[silent];
        hosts.pause_for([index(keeper)], seconds(5));
        assert!(!hosts.group(v).names(keeper) && hosts.group(v).keepers.len() == 2);
    }
}

/// Bug 912.
#[test]
fn an_owner_that_hears_few_hosts_adds_a_keeper_beside_one_that_the_beats_miss() {
    let mut hosts = Hosts::new(7);
    let v = hosts.put(0);
    (3..7).for_each(|far| (0..3).for_each(|near| hosts.cut(near, far)));
    hosts.run(seconds(4));
    assert!(hosts.all[0].host.health().is_isolated);
    assert_eq!(hosts.group(v).keepers[..], [node(0), node(1)]);
    hosts.paused.insert(1);
    hosts.run(seconds(5));
    assert_eq!(hosts.group(v).keepers[..], [node(0), node(1), node(2)]);
    assert!(hosts.has_copy(2, v.value));
}

/// Bug 1610.
#[test]
fn a_larger_rack_that_comes_back_host_by_host_never_lacks_a_copy() {
    for (first, holds_pulls) in (2..5).flat_map(|first| [(first, false), (first, true)]) {
        let racks = ["small", "small", "large", "large", "large"].map(Some);
        let mut hosts = Hosts::in_racks(&racks, &Settings::default());
        let values = Vec::from_iter((0..12).map(|n| hosts.put(n % 2)));
        let has_far_copies = |hosts: &mut Hosts| {
            for v in &values {
                let mut keepers = hosts.group(*v).keepers.iter().map(|keeper| index(*keeper));
                assert!(keepers.any(|k| k >= 2 && hosts.has_copy(k, v.value)), "{first}");
            }
        };
        (hosts.paused, hosts.are_pulls_held) = ((2..5).collect(), holds_pulls);
        hosts.run_watching(seconds(8), has_far_copies);
        hosts.are_pulls_held = false;
        for waking in [first].into_iter().chain(2..5) {
            hosts.paused.remove(&waking);
            hosts.run_watching(seconds(1), has_far_copies);
        }
        hosts.run_watching(seconds(3), has_far_copies);
        assert!(values.iter().all(|v| hosts.group(*v).named().count() == 2));
    }
}
