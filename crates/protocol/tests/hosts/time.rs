//! Leases, and who is expelled after a pause, a cut, a suspension or a time with no leader.

use super::*;

/// With no leader for that long, as a paused arbiter or as an election.
const OUTAGES: [fn(&mut Hosts, Duration); 2] = [Hosts::pause_leader, Hosts::elect];

#[test]
fn a_pause_of_29_seconds_is_survived_whenever_it_begins() {
    for offset in offsets(40) {
        let mut hosts = Hosts::new(3);
        hosts.run(offset);
        hosts.pause_for([1], seconds(29));
        hosts.run(seconds(5));
        assert_eq!(hosts.members(), [1, 2, 3], "{offset:?}");
    }
}

#[test]
fn a_pause_of_33_seconds_is_expulsion_and_the_host_returns_as_a_new_member() {
    for offset in offsets(40) {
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
fn a_host_survives_a_pause_of_over_29_seconds_and_is_out_from_the_first_instant_after_30() {
    shows(Flaw::SurviveStop, "it answers after 30 s", |settings| {
        for (count, offset) in [2, 5].into_iter().flat_map(|n| offsets(20).map(move |at| (n, at))) {
            for (pause, expulsions) in [(seconds(29) + STEP * 16, 0), (seconds(30), 1)] {
                let mut hosts = Hosts::with(count, settings);
                hosts.run(offset);
                hosts.pause_for([1], pause);
                hosts.run_watching(seconds(5), |hosts| {
                    assert!(expulsions == 0 || !answers_as_before(hosts), "it answers after 30 s");
                });
                assert_eq!(hosts.all[1].expulsions, expulsions, "{pause:?}, {offset:?}");
                assert!(hosts.members().len() == count && hosts.has_lease(1));
            }
        }
    });
}

fn answers_as_before(hosts: &Hosts) -> bool {
    hosts.all[1].id() == Some(node(1)) && hosts.has_lease(1)
}

/// With no time before it, this is bug 863.
#[test]
fn a_pause_of_30_seconds_expels_and_one_of_29_does_not_wherever_in_it_an_outage_falls() {
    let scenes = [(0, 24), (3, 24), (10, 15), (22, 1), (22, 5), (25, 3), (0, 29)];
    for ((before, outage), offset) in
        scenes.into_iter().flat_map(|s| offsets(5).map(move |at| (s, at)))
    {
        for (lose_leader, pause) in OUTAGES.into_iter().flat_map(|it| [(it, 29), (it, 30)]) {
            let mut hosts = Hosts::new(3);
            hosts.run(offset);
            hosts.paused.insert(1);
            hosts.run(seconds(before));
            lose_leader(&mut hosts, seconds(outage));
            hosts.pause_for([1], seconds(pause - before - outage));
            hosts.run(seconds(5));
            let expected = [0, u32::from(pause == 30), 0];
            assert_eq!(hosts.expulsions(), expected, "{outage} s after {before} s, {offset:?}");
        }
    }
}

#[test]
fn a_pause_is_timed_although_the_last_beat_before_an_outage_is_committed_after_it() {
    let mut hosts = Hosts::new(3);
    hosts.paused.insert(1);
    hosts.run(seconds(2));
    let late = loop {
        let entries = hosts.log.poll(hosts.now + STEP);
        if !entries.is_empty() {
            break entries;
        }
        hosts.run(STEP);
    };
    hosts.log.is_down = true;
    hosts.run(seconds(24));
    late.into_iter().for_each(|entry| hosts.log.append(entry));
    hosts.elect(Duration::ZERO);
    hosts.pause_for([1], seconds(4));
    hosts.run(seconds(5));
    assert_eq!(hosts.expulsions(), [0, 1, 0]);
}

#[test]
fn a_pause_that_follows_an_outage_is_judged_like_any_other() {
    for (count, paused) in [(2, &[1][..]), (5, &[1]), (5, &[1, 2, 3])] {
        for (outage, offset) in
            [1, 6, 40].into_iter().flat_map(|s| offsets(5).map(move |at| (s, at)))
        {
            for (lose_leader, pause) in OUTAGES.into_iter().flat_map(|it| [(it, 29), (it, 30)]) {
                let mut hosts = Hosts::new(count);
                hosts.run(offset);
                lose_leader(&mut hosts, seconds(outage));
                hosts.pause_for(paused.iter().copied(), seconds(pause));
                hosts.run_watching(seconds(5), |hosts| {
                    assert!(pause == 29 || !answers_as_before(hosts));
                });
                let expected = u32::from(pause == 30);
                assert_eq!(hosts.all[1].expulsions, expected, "{count}, {outage} s, {offset:?}");
            }
        }
    }
}

#[test]
fn a_pause_of_30_seconds_expels_though_it_begins_just_after_the_host_lost_the_log() {
    for (cut, outage) in (0..8).flat_map(|n| [0, 1, 10].map(|outage| (STEP * 20 * n, outage))) {
        let mut hosts = Hosts::new(3);
        hosts.cut_from_log.insert(1);
        hosts.run(cut);
        hosts.cut_from_log.clear();
        hosts.paused.insert(1);
        hosts.run(seconds(10));
        hosts.pause_leader(seconds(outage));
        hosts.pause_for([1], seconds(20 - outage));
        hosts.run(seconds(5));
        assert_eq!(hosts.expulsions(), [0, 1, 0], "{cut:?}, {outage} s");
    }
}

/// Host 1 is paused, and stays so. In the first 20 s of that, there are `count` slow elections.
fn pause_through_elections(count: u32, offset: Duration, pause: Duration) -> Hosts {
    let mut hosts = Hosts::new(3);
    hosts.run(offset);
    let end = hosts.now + pause;
    hosts.paused.insert(1);
    for _ in 0..count {
        hosts.elect(Duration::from_millis(3200));
        hosts.run(Duration::from_millis(1800));
    }
    hosts.run(end - hosts.now);
    hosts
}

#[test]
fn a_pause_of_30_seconds_expels_through_any_number_of_elections() {
    for (count, offset) in (1..=4).flat_map(|count| offsets(5).map(move |at| (count, at))) {
        let mut hosts = pause_through_elections(count, offset, seconds(30));
        hosts.paused.clear();
        hosts.run(seconds(5));
        assert_eq!(hosts.expulsions(), [0, 1, 0], "{count} elections, {offset:?}");
    }
}

#[test]
fn a_new_leader_inherits_a_silence() {
    for offset in offsets(5) {
        assert_eq!(pause_through_elections(4, offset, seconds(37)).members(), [1, 3], "{offset:?}");
    }
}

/// Host 1 lacks the log for `cut`, and is then the first of a job to be suspended. The leader runs on.
fn suspend_unevenly(settings: &Settings, cut: Duration, skew: Duration) {
    for offset in offsets(5) {
        let mut hosts = Hosts::with(3, settings);
        hosts.run(offset);
        hosts.cut_from_log.insert(1);
        hosts.run(cut);
        hosts.cut_from_log.clear();
        hosts.pause_for([1], skew);
        hosts.pause_for(0..3, seconds(300));
        hosts.run(seconds(5));
        assert_eq!(hosts.expulsions(), [0; 3], "a suspended host is expelled: {cut:?}, {skew:?}");
    }
}

#[test]
fn a_suspension_spares_a_host_that_stops_26_seconds_early() {
    shows(Flaw::LeaderClock, "a suspended host is expelled", |settings| {
        suspend_unevenly(settings, Duration::ZERO, seconds(26));
    });
}

/// Bugs 1571 and 1620.
#[test]
fn a_suspension_spares_a_host_whose_cut_and_early_stop_come_to_29_seconds() {
    for (cut, skew) in
        [(2800, 25_500), (3600, 22_000), (5000, 24_000), (10_000, 19_000), (27_000, 0)]
    {
        let [cut, skew] = [cut, skew].map(Duration::from_millis);
        suspend_unevenly(&Settings::default(), cut, skew);
    }
}

/// Bug 800, as far as it concerns hosts.
#[test]
fn a_suspension_of_any_length_spares_a_lone_host() {
    for leader_stops_too in [false, true] {
        let mut hosts = Hosts::new(1);
        hosts.paused.insert(0);
        if leader_stops_too {
            hosts.pause_leader(seconds(300))
        } else {
            hosts.run(seconds(300))
        }
        hosts.paused.clear();
        hosts.run(seconds(1));
        assert!(hosts.expulsions() == [0] && hosts.has_lease(0));
    }
}

#[test]
fn a_long_suspension_does_not_count_against_a_host_that_lacks_the_log_before_or_after_it() {
    for (before, after) in [(0, 26), (27, 0), (20, 6)] {
        let mut hosts = Hosts::new(3);
        hosts.cut_from_log.insert(1);
        hosts.run(seconds(before));
        hosts.pause_for(0..3, seconds(300));
        hosts.run(seconds(after));
        hosts.cut_from_log.clear();
        hosts.run(seconds(5));
        assert_eq!(hosts.expulsions(), [0; 3], "{before} s before, and {after} s after");
    }
}

/// Bug 920.
#[test]
fn a_job_that_is_suspended_as_one_hosts_outage_ends_loses_no_host() {
    for offset in (0..5).map(|steps| STEP * 8 * steps) {
        let mut hosts = Hosts::new(5);
        hosts.run(offset);
        hosts.cut_from_log.insert(1);
        hosts.run(seconds(23));
        hosts.pause_for([3, 4], seconds(1));
        hosts.cut_from_log.clear();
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
    hosts.log.change([Change::Join(profile(2))]);
    hosts.start(profile(2));
    hosts.cut_from_log.insert(2);
    hosts.run(seconds(22));
    hosts.cut_from_log.clear();
    hosts.run(seconds(2));
    assert!(hosts.has_lease(2));
    hosts.pause_for([2], seconds(12));
    hosts.pause_for(0..3, seconds(23));
    hosts.run(seconds(5));
    assert_eq!(hosts.expulsions(), [0; 3]);
}

/// Bug 109.
#[test]
fn a_cut_of_30_seconds_expels_before_the_host_takes_another_lease() {
    shows(Flaw::SurviveCut, "a cut of 30 s is survived", |settings| {
        for (offset, takes_snapshots) in offsets(40).flat_map(|at| [(at, false), (at, true)]) {
            let mut hosts = Hosts::with(3, settings);
            hosts.all[1].takes_snapshots = takes_snapshots;
            hosts.run(offset);
            hosts.cut_off(1);
            hosts.run(seconds(30));
            hosts.heal();
            hosts.run_watching(seconds(5), |hosts| {
                assert!(!answers_as_before(hosts), "a cut of 30 s is survived, {offset:?}");
            });
            assert_eq!((hosts.expulsions(), hosts.members()), (vec![0, 1, 0], vec![1, 3, 4]));
        }
    });
}

/// Linux asks for a lost neighbour's address once a second, and a new connection must then be tried.
#[test]
fn a_cut_of_27_seconds_is_survived_though_the_way_to_the_log_takes_a_while_to_find() {
    for offset in offsets(40) {
        let mut hosts = Hosts::new(3);
        hosts.run(offset);
        hosts.cut_off(1);
        hosts.run(seconds(27));
        hosts.stalled.clear();
        hosts.run(Duration::from_millis(1250));
        hosts.cut_from_log.clear();
        hosts.run(seconds(5));
        assert_eq!(hosts.members(), [1, 2, 3], "{offset:?}");
    }
}

#[test]
fn a_host_that_stays_cut_off_is_expelled_after_its_lease_and_before_33_seconds() {
    shows(Flaw::ExpelUnderLease, "it is expelled under its lease", |settings| {
        for (offset, shift) in offsets(8).flat_map(|one| offsets(8).map(move |other| (one, other)))
        {
            let mut hosts = Hosts::with(3, settings);
            hosts.pause_for([0, 2], seconds(1) + shift);
            hosts.run(seconds(1) + offset);
            hosts.cut_off(1);
            hosts.run(seconds(30) + STEP * 16);
            assert_eq!(hosts.members(), [1, 2, 3], "it is expelled under its lease");
            assert!(!hosts.has_lease(1));
            hosts.run(seconds(2) + STEP * 8);
            assert_eq!(hosts.members(), [1, 3], "{offset:?} {shift:?}");
        }
    });
}

#[test]
fn every_time_scales_with_expel_after() {
    for limit in [3, 600].map(seconds) {
        for (pause, expulsions) in [(limit * 29 / 30, 0), (limit, 1)] {
            let mut hosts = Hosts::with(3, &Settings { expel_after: limit, ..Settings::default() });
            hosts.pause_for([1], pause);
            hosts.run(seconds(2));
            assert_eq!(hosts.expulsions(), [0, expulsions, 0], "{pause:?}");
            hosts.paused.insert(2);
            hosts.run(limit * 11 / 10);
            assert!(!hosts.members().contains(&3), "{limit:?}");
        }
    }
}

#[test]
fn a_host_has_time_to_get_through_after_an_outage_that_follows_its_cut() {
    shows(Flaw::NoCalm, "it had no time", |settings| {
        let mut hosts = Hosts::with(3, settings);
        hosts.cut_off(1);
        hosts.run(seconds(26));
        (0..2).for_each(|_| {
            hosts.elect(seconds(30));
            hosts.run(seconds(1));
        });
        hosts.heal();
        hosts.run(seconds(5));
        assert_eq!(hosts.members(), [1, 2, 3], "it had no time");
    });
}

#[test]
fn an_outage_ends_every_lease_and_expels_nobody() {
    shows(Flaw::CountOwnPause, "an outage is blamed", |settings| {
        for lose_leader in OUTAGES {
            let mut hosts = Hosts::with(3, settings);
            // One host takes a while longer to reach the log again.
            hosts.cut_from_log.insert(2);
            lose_leader(&mut hosts, seconds(100));
            assert!((0..3).all(|index| !hosts.has_lease(index)));
            hosts.run(seconds(5));
            hosts.heal();
            hosts.run(seconds(1));
            assert_eq!(hosts.members(), [1, 2, 3], "an outage is blamed");
            assert!((0..3).all(|index| hosts.has_lease(index)));
        }
    });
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

/// Bug 442 too, since a reset is only silence.
#[test]
fn a_leader_that_misses_most_members_expels_none_that_answer_unless_an_operator_says_so() {
    shows(Flaw::ExpelInMinority, "hosts that answer are expelled", |settings| {
        let mut hosts = Hosts::with(3, settings);
        hosts.cut_from_log.extend([1, 2]);
        hosts.run(seconds(100));
        assert_eq!(hosts.members(), [1, 2, 3], "hosts that answer are expelled");
        hosts.all[0].host.order(Change::Expel(node(1)));
        hosts.run(seconds(1));
        assert_eq!(hosts.members(), [1, 3]);
    });
}

#[test]
fn a_pause_of_29_seconds_is_survived_while_most_hosts_lack_the_log() {
    for begins_after in (0..50).map(|steps| STEP * 41 * steps) {
        for (pause, members) in [(29, vec![1, 2, 3]), (33, vec![1, 3])] {
            let mut hosts = Hosts::new(3);
            hosts.cut_from_log.extend([1, 2]);
            hosts.run(begins_after);
            hosts.pause_for([1], seconds(pause));
            hosts.run(seconds(5));
            assert_eq!(hosts.members(), members, "{pause} s, after {begins_after:?}");
        }
    }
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
    let moments = || offsets(40);
    for (stop, look) in moments().flat_map(|stop| moments().map(move |look| (stop, look / 5))) {
        let expelled =
            [59, 60].map(|n| is_worker_expelled(seconds(2) + stop, seconds(n) / 2, look));
        assert_eq!(expelled, [false, true], "{stop:?}, {look:?}");
    }
}
