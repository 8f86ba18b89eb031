//! Leases, expulsion, a registry that fails or goes back, restarts and drains.

use moorings_protocol::Lease;

use super::*;

#[test]
fn a_pause_of_29_seconds_is_survived_whenever_it_begins() {
    for offset in (0..40).map(|steps| STEP * steps) {
        let mut hosts = Hosts::new(3);
        hosts.run(offset);
        hosts.pause_for([1], seconds(29));
        hosts.run(seconds(5));
        assert_eq!(hosts.members(), [1, 2, 3], "{offset:?}");
    }
}

#[test]
fn a_pause_of_33_seconds_is_expulsion_and_the_host_returns_as_a_new_member() {
    for offset in (0..40).map(|steps| STEP * steps) {
        let mut hosts = Hosts::new(3);
        hosts.run(offset);
        hosts.pause_for([1], seconds(33));
        assert_eq!((hosts.members(), hosts.has_lease(1)), (vec![1, 3], false), "{offset:?}");
        hosts.run(seconds(1));
        assert_eq!((hosts.members(), hosts.has_lease(1)), (vec![1, 3, 4], true));
        assert!(!hosts.all[1].node_mut().has_worker(worker(1)));
    }
}

#[test]
fn a_host_survives_no_pause_of_over_30_seconds() {
    for offset in (0..40).map(|steps| STEP * steps) {
        let mut hosts = Hosts::new(3);
        hosts.run(offset);
        hosts.pause_for([1], seconds(30) + STEP * 8);
        hosts.run(seconds(5));
        assert_eq!(hosts.all[1].expulsions, 1, "a pause of over 30 s is survived");
    }
}

/// The peers saw nothing in the outage, and the host's last renewal was before it.
#[test]
fn a_host_survives_no_pause_of_over_30_seconds_that_follows_an_outage() {
    for offset in (0..40).map(|steps| STEP * steps) {
        let mut hosts = Hosts::new(3);
        // It renews once more after its peers' last look.
        hosts.cut_from_registry.extend([0, 2]);
        hosts.run(seconds(1) + offset);
        hosts.cut_from_registry.insert(1);
        hosts.run(seconds(6));
        hosts.cut_from_registry.clear();
        hosts.pause_for([1], seconds(30));
        hosts.run(seconds(5));
        assert_eq!(hosts.all[1].expulsions, 1, "a pause of over 30 s is survived");
    }
}

#[test]
fn a_host_survives_a_pause_of_over_29_seconds_and_is_out_from_the_first_instant_after_30() {
    for count in [2, 5] {
        for offset in (0..20).map(|steps| STEP * 2 * steps) {
            // A longer one may be judged by its lease, which can be a second old when it begins.
            for (pause, expulsions) in [(seconds(29) + STEP * 16, 0), (seconds(30), 1)] {
                let mut hosts = Hosts::new(count);
                hosts.run(offset);
                hosts.all[0].host.catch_up();
                hosts.run(offset / 2);
                hosts.pause_for([1], pause);
                hosts.run_watching(seconds(5), |hosts| {
                    assert!(expulsions == 0 || hosts.all[1].id() != Some(node(1)));
                });
                assert_eq!(hosts.all[1].expulsions, expulsions, "{pause:?}, {offset:?}");
                assert!(hosts.members().len() == count && hosts.has_lease(1));
            }
        }
    }
}

#[test]
fn a_long_suspension_of_every_host_does_not_count_against_one_that_is_missed_later() {
    let mut hosts = Hosts::new(3);
    hosts.pause_for(0..3, seconds(300));
    hosts.cut_from_registry.insert(1);
    hosts.run(seconds(26));
    assert!(matches!(hosts.store.leases[&node(1)], Lease::Missed(_)));
    hosts.cut_from_registry.clear();
    hosts.run(seconds(5));
    assert_eq!(hosts.members(), [1, 2, 3]);
}

#[test]
fn nor_against_one_that_had_lost_the_registry_before_it() {
    for (before, after) in [(27, 0), (20, 6)] {
        let mut hosts = Hosts::new(3);
        hosts.cut_from_registry.insert(1);
        hosts.run(seconds(before));
        hosts.pause_for(0..3, seconds(300));
        hosts.run(seconds(after));
        assert!(matches!(hosts.store.leases[&node(1)], Lease::Missed(_)));
        hosts.cut_from_registry.clear();
        hosts.run(seconds(5));
        assert_eq!(hosts.all[1].expulsions, 0, "{before} s before, and {after} s after");
    }
}

#[test]
fn nor_is_such_a_pause_survived_by_most_hosts_or_for_an_instant_and_one_of_27_seconds_is() {
    for (count, paused) in [(2, &[1][..]), (5, &[1]), (5, &[1, 2, 3])] {
        for offset in (0..10).map(|steps| STEP * 4 * steps) {
            for (pause, expulsions) in [(27, 0), (30, 1)] {
                let mut hosts = Hosts::new(count);
                hosts.cut_from_registry.extend((0..count).filter(|n| !paused.contains(n)));
                hosts.run(seconds(1) + offset);
                hosts.registry_is_down = true;
                hosts.run(seconds(6));
                (hosts.cut_from_registry, hosts.registry_is_down) = Default::default();
                hosts.pause_for(paused.iter().copied(), seconds(pause));
                hosts.run_watching(seconds(5), |hosts| {
                    let answers = hosts.all[1].id() == Some(node(1)) && hosts.has_lease(1);
                    assert!(expulsions == 0 || !answers, "{count}, {paused:?}, {offset:?}");
                });
                assert_eq!(hosts.all[1].expulsions, expulsions, "{count}, {pause} s, {offset:?}");
            }
        }
    }
}

#[test]
fn a_host_that_was_missed_for_a_cut_survives_a_pause_while_the_registry_is_down() {
    let mut hosts = Hosts::new(3);
    hosts.cut_from_registry.insert(1);
    hosts.run(seconds(28));
    hosts.registry_is_down = true;
    hosts.pause_for([1], seconds(40));
    (hosts.cut_from_registry, hosts.registry_is_down) = Default::default();
    hosts.run(seconds(3));
    assert!(hosts.members() == [1, 2, 3] && hosts.has_lease(1));
}

#[test]
fn a_pause_of_29_seconds_is_survived_though_it_follows_an_outage() {
    for outage in [1, 6, 40] {
        for offset in (0..10).map(|steps| STEP * 4 * steps) {
            let mut hosts = Hosts::new(3);
            hosts.run(offset);
            hosts.all[0].host.catch_up();
            hosts.run(offset / 2);
            hosts.registry_is_down = true;
            hosts.run(seconds(outage));
            hosts.registry_is_down = false;
            hosts.pause_for([1], seconds(29));
            hosts.run(seconds(5));
            assert_eq!(hosts.all[1].expulsions, 0, "{outage} s, {offset:?}");
        }
    }
}

/// Nothing fails, but everybody waits for the registry until the pause begins.
#[test]
fn a_pause_of_29_seconds_is_survived_though_it_follows_a_hang() {
    for offset in (0..40).map(|steps| STEP * steps) {
        let mut hosts = Hosts::new(3);
        hosts.pause_for([0, 2], seconds(1) + STEP * 4);
        hosts.run(seconds(1) + offset);
        hosts.pause_for(0..3, Duration::from_millis(1900));
        hosts.all[1].host.note_running(hosts.now);
        hosts.pause_for([1], seconds(29));
        hosts.run(seconds(5));
        assert_eq!(hosts.all[1].expulsions, 0, "a hang is blamed, {offset:?}");
    }
}

/// Host 1 is paused, and stays so. In the first 20 s of that, requests time out `count` times.
fn pause_through_outages(count: u32, offset: Duration, pause: Duration) -> Hosts {
    let mut hosts = Hosts::new(3);
    hosts.run(offset);
    let end = hosts.now + pause;
    hosts.paused.insert(1);
    for _ in 0..count {
        hosts.registry_is_down = true;
        hosts.run(Duration::from_millis(3200));
        hosts.registry_is_down = false;
        hosts.run(Duration::from_millis(1800));
    }
    hosts.run(end.saturating_sub(hosts.now));
    hosts
}

#[test]
fn a_host_survives_no_pause_of_30_seconds_that_begins_with_outages() {
    for (count, steps) in (1..=3).flat_map(|count| (0..5).map(move |steps| (count, steps * 8))) {
        let mut hosts = pause_through_outages(count, STEP * steps, seconds(30));
        hosts.paused.clear();
        hosts.run(seconds(5));
        assert_eq!(hosts.all[1].expulsions, 1, "{count} outages, {steps}");
    }
}

#[test]
fn a_host_survives_no_pause_of_30_seconds_that_begins_with_four_outages() {
    for offset in (0..5).map(|steps| STEP * 8 * steps) {
        let mut hosts = pause_through_outages(4, offset, seconds(30));
        hosts.paused.clear();
        hosts.run(seconds(5));
        assert_eq!(hosts.all[1].expulsions, 1, "a pause of 30 s is survived");
    }
}

#[test]
fn a_host_survives_no_pause_of_30_seconds_wherever_in_it_an_outage_falls() {
    for (before, outage) in [(0, 24), (3, 24), (10, 15), (22, 1), (22, 5), (25, 3)] {
        for offset in (0..5).map(|steps| STEP * 8 * steps) {
            let mut hosts = pause_through_outages(0, offset, seconds(before));
            hosts.registry_is_down = true;
            hosts.run(seconds(outage));
            hosts.registry_is_down = false;
            hosts.run(seconds(30 - before - outage));
            hosts.paused.clear();
            hosts.run(seconds(5));
            let expulsions = Vec::from_iter(hosts.all.iter().map(|it| it.expulsions));
            assert_eq!(expulsions, [0, 1, 0], "{outage} s after {before} s, {offset:?}");
        }
    }
}

/// Bug 920.
#[test]
fn a_job_that_is_suspended_as_one_hosts_outage_ends_loses_no_host() {
    for offset in (0..5).map(|steps| STEP * 8 * steps) {
        let mut hosts = Hosts::new(5);
        hosts.run(offset);
        hosts.cut_from_registry.insert(1);
        hosts.run(seconds(23));
        hosts.pause_for([3, 4], seconds(1));
        hosts.cut_from_registry.clear();
        hosts.pause_for([3, 4], seconds(5));
        hosts.pause_for(0..5, seconds(32));
        hosts.run(seconds(6));
        assert!(hosts.all.iter().all(|it| it.expulsions == 0), "{offset:?}");
    }
}

/// Bug 1570.
#[test]
fn a_suspension_spares_a_newcomer_whose_first_renewal_was_late() {
    let mut hosts = Hosts::new(2);
    let mut newcomer = Station::new(3, &Settings::default());
    newcomer.tick(hosts.now);
    while hosts.members() != [1, 2, 3] {
        let reply = hosts.store.serve(newcomer.request.as_ref().unwrap());
        newcomer.reply(reply);
    }
    hosts.all.push(newcomer);
    hosts.cut_from_registry.insert(2);
    hosts.run(seconds(22));
    assert!(!hosts.store.leases.contains_key(&node(2)));
    hosts.cut_from_registry.clear();
    hosts.run(seconds(2));
    assert!(hosts.has_lease(2));

    hosts.pause_for([2], seconds(12));
    hosts.pause_for(0..3, seconds(23));
    hosts.run(seconds(5));
    assert!(hosts.all.iter().all(|it| it.expulsions == 0), "a suspended host is expelled");
}

/// Host 1 lacks the registry for `cut`, and is then the first of a job to be suspended.
fn suspend_unevenly(cut: Duration, skew: Duration) {
    for offset in (0..5).map(|steps| STEP * 8 * steps) {
        let mut hosts = Hosts::new(3);
        hosts.run(offset);
        hosts.cut_from_registry.insert(1);
        hosts.run(cut);
        hosts.cut_from_registry.clear();
        hosts.pause_for([1], skew);
        // All stop for 12 s, which only the clock that goes on in a pause shows.
        hosts.all.iter_mut().for_each(|it| it.host.note_running(hosts.now + seconds(12)));
        hosts.run(seconds(5));
        assert!(hosts.all.iter().all(|it| it.expulsions == 0), "a suspended host is expelled");
    }
}

#[test]
fn a_suspension_spares_a_host_that_stops_25_seconds_early_or_22_if_it_had_lost_the_registry() {
    suspend_unevenly(Duration::ZERO, seconds(25));
    (0..10).for_each(|steps| suspend_unevenly(STEP * 16 * steps, seconds(22)));
}

/// Bug 1620.
#[test]
fn a_suspension_spares_a_host_whose_cut_and_early_stop_come_to_29_seconds() {
    for cut in [5, 10] {
        suspend_unevenly(seconds(cut), seconds(29 - cut));
    }
}

/// Bug 1571.
#[test]
#[should_panic(expected = "a suspended host is expelled")]
fn a_suspension_spares_a_host_that_had_just_lost_the_registry() {
    suspend_unevenly(Duration::from_millis(2800), Duration::from_millis(25_500));
}

#[test]
fn a_host_survives_no_pause_of_30_seconds_that_begins_just_after_it_lost_the_registry() {
    let mut survived = Vec::new();
    for (cut, outage) in (0..8).flat_map(|n| [0, 1, 10].map(|outage| (STEP * 20 * n, outage))) {
        let mut hosts = Hosts::new(3);
        hosts.cut_from_registry.insert(1);
        hosts.run(cut);
        hosts.cut_from_registry.clear();
        hosts.pause_for([1], seconds(10));
        hosts.registry_is_down = true;
        hosts.pause_for([1], seconds(outage));
        hosts.registry_is_down = false;
        hosts.pause_for([1], seconds(20 - outage));
        hosts.run(seconds(5));
        survived.extend((hosts.all[1].expulsions == 0).then_some((cut, outage)));
    }
    assert_eq!(survived, [], "the pause is survived");
}

/// Bug 863.
#[test]
#[should_panic(expected = "the pause is survived")]
fn a_host_survives_no_pause_of_30_seconds_whose_last_renewal_is_read_after_an_outage() {
    let mut of_the_paused = Vec::new();
    for offset in (0..5).map(|steps| STEP * 8 * steps) {
        let mut hosts = Hosts::new(3);
        hosts.run(offset);
        let lease = hosts.store.leases[&node(1)];
        hosts.paused.extend([0, 2]);
        while hosts.store.leases[&node(1)] == lease {
            hosts.run(STEP);
        }
        (hosts.paused, hosts.registry_is_down) = ([1].into(), true);
        hosts.run(seconds(24));
        hosts.registry_is_down = false;
        hosts.pause_for([1], seconds(6));
        hosts.run(seconds(5));
        let expulsions = Vec::from_iter(hosts.all.iter().map(|it| it.expulsions));
        assert_eq!((expulsions[0], expulsions[2]), (0, 0), "{offset:?}");
        of_the_paused.push(expulsions[1]);
    }
    assert_eq!(of_the_paused, [1; 5], "the pause is survived");
}

#[test]
fn only_the_first_outages_of_a_silence_put_off_an_expulsion() {
    for offset in (0..5).map(|steps| STEP * 8 * steps) {
        assert_eq!(pause_through_outages(4, offset, seconds(42)).members(), [1, 3], "{offset:?}");
    }
}

/// What is left of bug 109: only requests that fail show a cut, and so not when it began or ended.
#[test]
#[should_panic(expected = "a cut of over 30 s is survived")]
fn a_host_survives_no_cut_of_over_30_seconds() {
    for offset in (0..40).map(|steps| STEP * steps) {
        let mut hosts = Hosts::new(3);
        hosts.run(offset);
        hosts.cut_from_registry.insert(1);
        (0..3).for_each(|peer| hosts.cut(1, peer));
        hosts.run(seconds(30) + STEP * 8);
        (hosts.cut_from_registry, hosts.stalled) = Default::default();
        hosts.run(seconds(5));
        assert_eq!(hosts.all[1].expulsions, 1, "a cut of over 30 s is survived");
    }
}

/// Linux asks for a lost neighbour's address once a second, and a new connection must then be tried.
#[test]
fn a_cut_of_29_seconds_is_survived_though_the_way_to_the_registry_takes_a_while_to_find() {
    for offset in (0..40).map(|steps| STEP * steps) {
        let mut hosts = Hosts::new(3);
        hosts.run(offset);
        hosts.cut_from_registry.insert(1);
        (0..3).for_each(|peer| hosts.cut(1, peer));
        hosts.run(seconds(29));
        hosts.stalled.clear();
        hosts.run(Duration::from_millis(1250));
        hosts.cut_from_registry.clear();
        hosts.run(seconds(5));
        assert_eq!(hosts.members(), [1, 2, 3], "{offset:?}");
    }
}

/// The watchers' rounds fall at any time after its last renewal, and shift during its silence.
#[test]
fn a_host_that_stays_cut_off_is_expelled_after_30_seconds_and_before_33() {
    for (offset, shift) in (0..8).flat_map(|one| (0..8).map(move |other| (one * 5, other * 5))) {
        let mut hosts = Hosts::new(3);
        hosts.pause_for([0, 2], seconds(1) + STEP * shift);
        hosts.run(seconds(1) + STEP * offset);
        hosts.cut_from_registry.insert(1);
        (0..3).for_each(|peer| hosts.cut(1, peer));
        hosts.run(seconds(10));
        hosts.pause_for([0, 2], seconds(1) + STEP * offset);
        hosts.run(seconds(19) + STEP * 16 - STEP * offset);
        assert_eq!(hosts.members(), [1, 2, 3], "{offset} {shift}");
        hosts.run(seconds(2) + STEP * 8);
        assert_eq!(hosts.members(), [1, 3], "{offset} {shift}");
    }
}

/// Host 1 still has the registry, and is owed a message.
fn strand(count: usize) -> Hosts {
    let mut hosts = Hosts::new(count);
    (0..count).for_each(|peer| hosts.cut(1, peer));
    hosts.send(0, 1, &[], Vec::new());
    hosts
}

#[test]
fn a_member_that_reaches_only_the_registry_is_expelled_and_stays_out_until_that_changes() {
    for count in 3..7 {
        let mut hosts = strand(count);
        hosts.run(seconds(29));
        assert!(hosts.members().contains(&2) && hosts.has_lease(1));
        hosts.run(seconds(4));
        assert!(!hosts.members().contains(&2) && !hosts.has_lease(1));
        hosts.run_watching(seconds(90), |hosts| assert_eq!(hosts.members().len(), count - 1));
        hosts.stalled.clear();
        hosts.run(seconds(2));
        assert_eq!((hosts.members().len(), hosts.all[1].expulsions), (count, 1));
    }
}

#[test]
fn a_stranded_member_is_expelled_although_nobody_has_anything_to_tell_it() {
    for (count, copies) in [(3, 2), (6, 2), (6, 1)] {
        for offset in (0..8).map(|steps| STEP * 5 * steps) {
            let mut hosts = Hosts::with(count, &Settings { copies, ..Settings::default() });
            hosts.run(offset);
            (0..count).for_each(|peer| hosts.cut(1, peer));
            hosts.run(seconds(29));
            assert!(hosts.members().contains(&2) && hosts.has_lease(1));
            hosts.run(seconds(4));
            assert!(!hosts.members().contains(&2) && !hosts.has_lease(1), "{count}, {offset:?}");
        }
    }
}

/// Of the 33 s that it may take, a busy machine needs some for itself.
#[test]
fn a_stranded_member_is_expelled_with_a_second_to_spare() {
    for (count, copies) in [(3, 2), (6, 2), (6, 1)] {
        let moments = || (0..5).map(|steps| STEP * 8 * steps);
        for (phase, offset) in moments().flat_map(|phase| moments().map(move |at| (phase, at))) {
            let mut hosts = Hosts::with(count, &Settings { copies, ..Settings::default() });
            hosts.run(phase);
            hosts.all[1].host.catch_up();
            hosts.run(seconds(1) + offset);
            (0..count).for_each(|peer| hosts.cut(1, peer));
            hosts.run(seconds(32));
            assert!(!hosts.members().contains(&2), "{count}, {phase:?}, {offset:?}");
        }
    }
}

#[test]
fn a_host_that_joins_meanwhile_does_not_save_a_stranded_member() {
    let mut hosts = strand(4);
    hosts.run(seconds(10));
    hosts.all.push(Station::new(5, &Settings::default()));
    hosts.cut(1, 4);
    hosts.run(seconds(25));
    assert_eq!(hosts.members(), [1, 3, 4, 5]);
}

#[test]
fn a_stranded_host_does_not_wait_for_members_that_have_died() {
    let mut hosts = strand(3);
    hosts.run(seconds(40));
    hosts.pause_for([0, 2], seconds(5));
    assert_eq!(hosts.members(), [1, 3, 4]);
}

#[test]
fn nobody_is_stranded_while_one_member_hears_it_or_no_majority_hears_each_other() {
    let mut heard_by_one = strand(5);
    heard_by_one.stalled.retain(|way| *way != (1, 4) && *way != (4, 1));
    let mut all_apart = strand(5);
    all_apart.stalled.extend((0..5).flat_map(|one| (0..5).map(move |other| (one, other))));
    (1..5).for_each(|host| all_apart.send(host, 0, &[], Vec::new()));
    for mut hosts in [heard_by_one, all_apart, strand(2)] {
        let before = hosts.members();
        hosts.run(seconds(90));
        assert_eq!(hosts.members(), before);
    }
}

#[test]
fn nobody_is_expelled_on_the_old_word_of_peers_that_have_since_been_cut_off() {
    let mut hosts = strand(6);
    hosts.run(seconds(10));
    hosts.stalled.clear();
    [0, 4, 5].into_iter().for_each(|one| (1..4).for_each(|other| hosts.cut(one, other)));
    hosts.run(seconds(60));
    assert_eq!(hosts.members(), [1, 2, 3, 4, 5, 6]);
}

#[test]
fn a_node_that_wakes_unheard_does_not_replace_its_groups_as_fast_as_they_are_taken() {
    for paused_for in (200..240).map(|steps| STEP * steps) {
        let mut hosts = Hosts::new(5);
        hosts.send(1, 0, &[], Vec::new());
        hosts.pause_for([0], paused_for);
        hosts.stalled.extend((1..5).map(|peer| (0, peer)));
        let before = hosts.view().number;
        hosts.run(seconds(2));
        let views = hosts.view().number - before;
        // One opens its groups, and any others take them.
        assert!((2..25).contains(&views), "{views} views were written");
        hosts.stalled.clear();
        hosts.put(0);
    }
}

#[test]
fn a_paused_node_does_not_wake_and_expel_everyone() {
    // All are paused, as when a machine sleeps, and the first to wake sees no lease move.
    let mut hosts = Hosts::new(2);
    hosts.pause_for([0, 1], seconds(300));
    hosts.pause_for([1], seconds(5));
    hosts.run(seconds(40));
    assert_eq!(hosts.members(), [1, 2]);
}

#[test]
fn a_busy_worker_is_not_taken_for_dead() {
    // Its heart beats on a thread of its own, but it shares the machine's pauses with its node.
    let mut silence = Silence::new(&Settings::default());
    let (busy, dead) = ("busy", "dead");
    silence.observe(seconds(0), [(busy, 0), (dead, 0)]);
    silence.observe(seconds(300), [(busy, 0), (dead, 0)]);
    assert_eq!(silence.overdue().count(), 0);
    (1..=30).for_each(|beat| silence.observe(seconds(300 + beat), [(busy, beat), (dead, 0)]));
    assert_eq!(silence.overdue().collect::<Vec<_>>(), [dead]);
}

/// Whether a worker that stops at this moment is expelled before it resumes.
fn is_worker_expelled(stops_at: Time, pause: Duration, first_look: Time) -> bool {
    let settings = Settings::default();
    let (mut silence, heartbeat) = (Silence::of_workers(&settings), settings.heartbeat());
    let looks = (0..).map(|look| first_look + heartbeat * look);
    looks.take_while(|now| *now < stops_at + pause).any(|now| {
        silence.observe(now, [((), now.min(stops_at).div_duration_f64(heartbeat) as u64)]);
        silence.overdue().count() > 0
    })
}

#[test]
fn a_worker_survives_a_pause_of_29_and_a_half_seconds_and_none_of_30() {
    let moments = || (0..40).map(|steps| STEP * steps);
    for (stop, look) in moments().flat_map(|stop| moments().map(move |look| (stop, look / 5))) {
        let expelled =
            [59, 60].map(|n| is_worker_expelled(seconds(2) + stop, seconds(n) / 2, look));
        assert_eq!(expelled, [false, true], "{stop:?}, {look:?}");
    }
}

#[test]
fn a_link_that_is_full_does_not_starve_renewals() {
    let mut hosts = Hosts::new(2);
    hosts.stalled.extend([(0, 1), (1, 0)]);
    (0..8).for_each(|_| hosts.send(0, 1, &[], vec![0; 1 << 20]));
    hosts.run(seconds(60));
    assert!(hosts.members() == [1, 2] && hosts.has_lease(0));
}

#[test]
fn a_mass_expulsion_costs_the_survivors_no_renewal() {
    let mut hosts = Hosts::new(12);
    hosts.paused.extend(0..6);
    for _ in 0..34 {
        hosts.run(seconds(1));
        assert!(hosts.all[6..].iter().all(|host| host.lease_until >= hosts.now + seconds(28)));
    }
    assert_eq!(hosts.members(), [7, 8, 9, 10, 11, 12]);
    assert_eq!(hosts.store.leases.len(), 6);
}

#[test]
fn an_outage_ends_every_lease_and_expels_nobody() {
    let mut hosts = Hosts::new(3);
    hosts.registry_is_down = true;
    hosts.run(seconds(100));
    assert!((0..3).all(|index| !hosts.has_lease(index)));
    hosts.registry_is_down = false;
    // One host takes a while longer to reach the registry again.
    hosts.pause_for([2], seconds(5));
    hosts.run(seconds(1));
    assert!(hosts.members() == [1, 2, 3] && (0..3).all(|index| hosts.has_lease(index)));
}

#[test]
fn a_minority_expels_the_rest_when_they_have_been_silent_for_as_long_as_any_host() {
    let mut hosts = Hosts::new(5);
    hosts.paused.extend([1, 2, 3]);
    hosts.run(seconds(29));
    assert_eq!(hosts.members(), [1, 2, 3, 4, 5]);
    hosts.run(seconds(4));
    assert_eq!(hosts.members(), [1, 5]);
}

fn cut_most_from_the_registry(settings: &Settings) {
    let mut hosts = Hosts::with(3, settings);
    hosts.cut_from_registry.extend([1, 2]);
    hosts.run(seconds(100));
    assert_eq!(hosts.members(), [1, 2, 3], "hosts that answer are expelled");
    hosts.all[0].host.order(Change::Expel(node(1)));
    hosts.run(seconds(1));
    assert_eq!(hosts.members(), [1, 3]);
}

#[test]
fn a_minority_expels_nobody_that_answers_unless_an_operator_says_so() {
    cut_most_from_the_registry(&Settings::default());
}

#[test]
#[cfg(debug_assertions)]
#[should_panic(expected = "hosts that answer are expelled")]
fn most_hosts_losing_the_registry_must_count_as_its_outage() {
    cut_most_from_the_registry(&flawed(moorings_protocol::Flaw::ExpelInMinority));
}

#[test]
fn a_pause_of_29_seconds_is_survived_while_most_hosts_lack_the_registry() {
    for begins_after in (0..50).map(|steps| STEP * 41 * steps) {
        for (pause, members) in [(29, vec![1, 2, 3]), (33, vec![1, 3])] {
            let mut hosts = Hosts::new(3);
            hosts.cut_from_registry.extend([1, 2]);
            hosts.run(begins_after);
            hosts.pause_for([1], seconds(pause));
            hosts.run(seconds(5));
            assert_eq!(hosts.members(), members, "{pause} s, after {begins_after:?}");
        }
    }
}

/// What is left of bug 59: nobody can tell that it has stopped its workers until its lease has run out.
#[test]
#[should_panic(expected = "it is still a member")]
fn a_stranded_member_that_then_loses_the_registry_is_expelled_on_time() {
    let mut hosts = strand(3);
    hosts.run(seconds(28));
    hosts.cut_from_registry.insert(1);
    hosts.run(seconds(5));
    assert_eq!(hosts.members(), [1, 3], "it is still a member");
}

/// The host can't tell this from the last, and so must answer its workers for as long there too.
#[test]
fn a_stranded_member_keeps_its_lease_through_an_outage_of_the_registry() {
    let mut hosts = strand(3);
    hosts.run(seconds(28));
    hosts.registry_is_down = true;
    hosts.run(seconds(28));
    assert!(hosts.has_lease(1));
}

#[test]
fn a_stranded_member_is_not_saved_by_losing_the_registry_too() {
    for loses_registry_after in [8, 15, 28] {
        let mut hosts = strand(3);
        hosts.run(seconds(loses_registry_after));
        hosts.cut_from_registry.insert(1);
        hosts.run(seconds(33 - loses_registry_after));
        (hosts.cut_from_registry, hosts.stalled) = Default::default();
        hosts.run(seconds(2));
        assert_eq!(hosts.members(), [1, 3, 4], "{loses_registry_after}");
    }
}

/// One of its links stays cut throughout.
#[test]
fn a_stranding_that_has_ended_does_not_shorten_the_next() {
    for heard_for in [seconds(1), seconds(10)] {
        for (length, members) in [(8, [1, 2, 3]), (29, [1, 2, 3]), (33, [1, 3, 4])] {
            let mut hosts = strand(3);
            hosts.run(seconds(27));
            hosts.stalled.clear();
            hosts.cut(0, 1);
            hosts.run(heard_for);
            hosts.cut(1, 2);
            hosts.run(seconds(length));
            hosts.stalled.clear();
            hosts.run(seconds(2));
            assert_eq!(hosts.members(), members, "{length} s, after {heard_for:?}");
        }
    }
}

#[test]
fn a_stranding_of_29_seconds_is_survived_though_one_link_was_cut_before() {
    for begins_after in (0..10).map(|steps| seconds(10) + STEP * 7 * steps) {
        let mut hosts = Hosts::new(3);
        hosts.cut(0, 1);
        hosts.run(begins_after);
        hosts.cut(1, 2);
        hosts.run(seconds(29));
        hosts.stalled.clear();
        hosts.run(seconds(2));
        assert_eq!(hosts.members(), [1, 2, 3], "after {begins_after:?}");
    }
}

#[test]
fn a_stranding_ends_while_a_member_that_never_doubted_the_host_hears_it() {
    let mut hosts = Hosts::new(5);
    // The last host hears it throughout, but is twice cut off from the other three.
    for (length, cut_off) in [(27, &[1, 4][..]), (10, &[1]), (10, &[1, 4])] {
        hosts.stalled.clear();
        cut_off.iter().for_each(|one| [0, 2, 3].into_iter().for_each(|n| hosts.cut(*one, n)));
        hosts.run(seconds(length));
    }
    assert_eq!(hosts.members(), [1, 2, 3, 4, 5]);
}

#[test]
fn short_pauses_do_not_add_up_to_a_stranding() {
    let mut hosts = Hosts::new(3);
    hosts.cut(0, 1);
    for _ in 0..100 {
        hosts.run(seconds(2));
        hosts.pause_for([1], seconds(2) + STEP * 7);
    }
    assert_eq!(hosts.members(), [1, 2, 3]);
}

#[test]
fn a_stranded_member_is_expelled_only_when_it_has_stopped_answering_its_workers() {
    for loses_registry_after in (0..24).map(|steps| seconds(28) + STEP * 8 * steps) {
        let mut hosts = strand(3);
        let at = hosts.now + loses_registry_after;
        hosts.run_watching(seconds(66), |hosts| {
            hosts.cut_from_registry.extend((hosts.now >= at).then_some(1));
            assert!(hosts.members().contains(&2) || !hosts.has_lease(1));
        });
        assert_eq!(hosts.members(), [1, 3]);
    }
}

#[test]
fn a_registry_that_goes_back_stalls_every_host_until_it_catches_up() {
    for damage in ["emptied", "restored", "one lease deleted"] {
        let mut hosts = Hosts::new(3);
        let mut damaged = hosts.store.clone();
        hosts.run(seconds(3));
        let latest = hosts.store.clone();
        match damage {
            "emptied" => damaged = Store::default(),
            "restored" => {}
            _ => {
                damaged = latest.clone();
                damaged.leases.remove(&node(1));
            }
        }
        hosts.store = damaged.clone();
        hosts.run(seconds(100));
        assert_eq!(hosts.store, damaged, "{damage}");
        for (index, station) in hosts.all.iter().enumerate() {
            assert!(station.host.stall().is_some() && !hosts.has_lease(index), "{damage}");
        }
        hosts.store = latest;
        hosts.run(seconds(1));
        for (index, station) in hosts.all.iter().enumerate() {
            assert!(hosts.has_lease(index) && station.expulsions == 0, "{damage}");
        }
    }
}

#[test]
fn a_host_that_is_shown_two_views_of_one_number_waits_for_an_operator() {
    let mut hosts = Hosts::new(2);
    let before = hosts.store.view.clone().unwrap();
    hosts.store.view = Some(before.after([]).into());
    hosts.run(seconds(2));
    let (genuine, rival) = (hosts.store.clone(), before.after([Change::Expel(node(1))]));
    let later = rival.after([]);
    let stall = Some(Stall::TwoViews(rival.number));
    for view in [Some(rival.into()), Some(later.into()), None, genuine.view] {
        hosts.store.view = view;
        hosts.run(seconds(2));
        assert!(hosts.all.iter().all(|s| s.host.stall() == stall && s.expulsions == 0));
        assert_eq!(hosts.store.leases, genuine.leases);
    }
    for (index, station) in hosts.all.iter().enumerate() {
        hosts.store.leases.insert(node(index), station.host.seen().leases[&node(index)]);
    }
    hosts.run(seconds(1));
    assert!(hosts.all.iter().all(|station| station.host.stall().is_none()));
}

#[test]
fn a_host_does_not_obey_a_later_view_that_gives_its_id_to_another() {
    let mut hosts = Hosts::new(3);
    let mut fork = Hosts::new(1).store.view.unwrap().after([]);
    let genuine = hosts.store.clone();
    let seen = genuine.view.clone().unwrap();
    fork.cluster = seen.cluster;
    for stranger in 10..14 {
        let address = format!("stranger-{stranger}");
        let profile = Profile { address, rack: None, token: stranger, store: stranger, seat: 0 };
        fork = fork.after([Change::Join(profile)]);
    }
    fork.number += seen.number;
    hosts.store.view = Some(fork.into());
    hosts.run(seconds(60));
    let is_stalled = |s: &Station| s.host.stall() == Some(Stall::OtherHistory);
    assert!(hosts.all.iter().all(|s| is_stalled(s) && s.expulsions == 0));
    hosts.store = genuine;
    hosts.run(seconds(1));
    assert!(hosts.all.iter().all(|station| station.host.stall().is_none()));
}

#[test]
fn a_host_with_other_settings_is_refused() {
    let mut hosts = Hosts::new(2);
    hosts.all.push(Station::new(3, &Settings { copies: 1, ..Settings::default() }));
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

fn restart(hosts: &mut Hosts, index: usize, settings: &Settings) {
    let profile = Profile { address: profile(index + 1).address, ..profile(index + 100) };
    hosts.all[index] = Station::with_profile(profile, settings);
    hosts.run(seconds(2));
}

/// The owner is restarted while its backup is expelled and has the only other copy.
fn restart_the_owner(settings: &Settings) {
    let mut hosts = Hosts::with(3, settings);
    let v = hosts.put(0);
    hosts.send(0, 2, &[v], Vec::new());
    hosts.run(seconds(1));
    hosts.are_pulls_held = true;
    hosts.pause_for([1], seconds(33));
    hosts.paused.insert(1);
    restart(&mut hosts, 0, settings);
    (hosts.are_pulls_held, hosts.paused) = Default::default();
    hosts.run(seconds(2));
    hosts.all[2].node_mut().fetch(worker(2), CallId(0), v).unwrap();
    hosts.run(seconds(1));
    let fetched = Some(Ok(Outcome::Fetched(v.value)));
    assert_eq!(hosts.take_result(2), fetched, "an empty store is believed");
}

#[test]
fn a_new_process_at_a_keepers_address_does_not_take_its_place() {
    restart_the_owner(&Settings::default());
}

#[test]
#[cfg(debug_assertions)]
#[should_panic(expected = "an empty store is believed")]
fn a_store_must_be_named_by_more_than_its_address() {
    restart_the_owner(&flawed(moorings_protocol::Flaw::SameStoreAfterRestart));
}

#[test]
fn a_drain_moves_every_copy_and_then_lets_the_host_go() {
    let mut hosts = Hosts::new(3);
    let v = hosts.put(0);
    hosts.all[2].host.order(Change::Drain(node(0)));
    hosts.run(seconds(5));
    let copies = hosts.all.iter().map(|host| host.host.node().unwrap().has_copy(v.value));
    assert_eq!(copies.skip(1).collect::<Vec<_>>(), [true, true]);
    let view = hosts.store.view.as_ref().unwrap();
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

#[test]
fn a_view_written_just_before_the_registry_fails_reaches_the_others_from_its_writer() {
    let mut hosts = Hosts::new(4);
    let (old, drained) = (hosts.all[1].node_mut().view().number, hosts.all[3].id().unwrap());
    hosts.all[0].host.order(Change::Drain(drained));
    hosts.pause_for(1..4, STEP * 4);
    assert!(hosts.all[0].node_mut().view().number > old);
    assert_eq!(hosts.all[1].node_mut().view().number, old);

    hosts.registry_is_down = true;
    hosts.all[0].node_mut().put(worker(0), CallId(0), 1000).unwrap();
    hosts.run(seconds(3));
    assert!(matches!(hosts.all[0].events.pop(), Some(Event::Done { result: Ok(_), .. })));
}
