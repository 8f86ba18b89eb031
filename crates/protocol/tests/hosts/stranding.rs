//! Members that the log hears, and no other member does.

use super::*;

/// Host 1 still has the log, and is owed a message.
fn strand(count: usize) -> Hosts {
    let mut hosts = Hosts::new(count);
    (0..count).for_each(|peer| hosts.cut(1, peer));
    hosts.send(0, 1, &[], Vec::new());
    hosts
}

#[test]
fn a_member_that_reaches_only_the_log_is_expelled_and_stays_out_until_that_changes() {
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

#[test]
fn a_host_that_joins_meanwhile_does_not_save_a_stranded_member() {
    let mut hosts = strand(4);
    hosts.run(seconds(10));
    hosts.start(profile(4));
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
fn a_stranded_member_is_not_saved_by_losing_the_log_too() {
    for loses_log_after in [8, 15, 28] {
        let mut hosts = strand(3);
        hosts.run(seconds(loses_log_after));
        hosts.cut_from_log.insert(1);
        hosts.run(seconds(33 - loses_log_after));
        (hosts.cut_from_log, hosts.stalled) = Default::default();
        hosts.run(seconds(2));
        assert_eq!(hosts.members(), [1, 3, 4], "{loses_log_after}");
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
    for loses_log_after in (0..24).map(|steps| seconds(28) + STEP * 8 * steps) {
        let mut hosts = strand(3);
        let at = hosts.now + loses_log_after;
        hosts.run_watching(seconds(66), |hosts| {
            hosts.cut_from_log.extend((hosts.now >= at).then_some(1));
            assert!(hosts.members().contains(&2) || !hosts.has_lease(1));
        });
        assert_eq!(hosts.members(), [1, 3]);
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
            hosts.run(seconds(1) + offset);
            (0..count).for_each(|peer| hosts.cut(1, peer));
            hosts.run(seconds(32));
            assert!(!hosts.members().contains(&2), "{count}, {phase:?}, {offset:?}");
        }
    }
}

/// Bug 59.
#[test]
fn a_stranded_member_that_then_loses_the_log_is_expelled_within_36_seconds() {
    shows(Flaw::KeepStranded, "it is still a member", |settings| {
        for offset in offsets(10) {
            let mut hosts = Hosts::with(3, settings);
            hosts.run(offset);
            (0..3).for_each(|peer| hosts.cut(1, peer));
            hosts.run(seconds(28));
            hosts.cut_from_log.insert(1);
            hosts.run(seconds(8));
            assert_eq!(hosts.members(), [1, 3], "it is still a member");
        }
    });
}

#[test]
fn an_expelled_host_stays_out_while_it_reaches_no_member() {
    shows(Flaw::RejoinStranded, "it is back", |settings| {
        let mut hosts = Hosts::with(3, settings);
        (0..3).for_each(|peer| hosts.cut(1, peer));
        hosts.run(seconds(40));
        assert_eq!(hosts.members(), [1, 3], "it is back");
    });
}

#[test]
fn two_racks_that_are_cut_apart_strand_nobody_on_the_larger_side() {
    let mut hosts = Hosts::new(7);
    (0..4).for_each(|one| (4..7).for_each(|other| hosts.cut(one, other)));
    hosts.run(seconds(90));
    assert_eq!((hosts.members(), &hosts.expulsions()[..4]), (vec![1, 2, 3, 4], &[0; 4][..]));
}

#[test]
fn a_joiner_that_has_yet_to_try_a_stranded_member_does_not_renew_its_lease() {
    let mut hosts = strand(4);
    hosts.run(seconds(10));
    let lease = hosts.all[1].lease_until;
    hosts.start(profile(4));
    hosts.cut(1, 4);
    hosts.run(seconds(10));
    assert_eq!(hosts.all[1].lease_until, lease);
}

#[test]
fn a_host_survives_a_short_cut_that_follows_its_only_peers_pause() {
    let mut hosts = Hosts::new(2);
    hosts.paused.insert(1);
    hosts.send(0, 1, &[], Vec::new());
    hosts.run(seconds(20));
    for joiner in 2..5 {
        hosts.start(profile(joiner));
        hosts.cut(0, joiner);
    }
    hosts.run(seconds(24));
    hosts.stalled.clear();
    hosts.run(seconds(5));
    assert!(hosts.all[0].expulsions == 0 && hosts.has_lease(0));
}
