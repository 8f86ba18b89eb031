//! Elections, and the choice and swapping of voters.

use std::time::Duration;

use moorings_control::{Command, Outcome};
use moorings_protocol::table::Loss;
use moorings_protocol::{Change, Flaw, table::ToLog};

use crate::values::Values;
use crate::{
    judge::Violation,
    world::{World, address, millis, seconds},
};

fn leader(world: &World) -> usize {
    let mut machines = world.processes.keys().copied();
    machines.find(|machine| world.leader(*machine) == Some(*machine)).expect("there is a leader")
}

fn has_live_voters(world: &World, count: usize) -> bool {
    world.processes.iter().all(|(machine, process)| {
        let voters = process.control.status().voters;
        let is_live = |store| world.processes.values().any(|it| it.profile.store == store);
        world.leader(*machine).is_some()
            && voters.len() == count
            && voters.iter().all(|voter| is_live(voter.store))
    })
}

fn resign(world: &mut World, machines: &[usize]) -> Duration {
    let now = world.now;
    machines.iter().for_each(|machine| world.at(*machine).resign(now));
    world.until(seconds(2), |world| machines.iter().all(|machine| world.status(*machine).may_stop))
}

fn spread(name: &str, mut times: Vec<Duration>) -> Duration {
    times.sort();
    let (least, median, most) = (times[0], times[times.len() / 2], times[times.len() - 1]);
    println!("{name}: least {least:?}, median {median:?}, most {most:?}");
    most
}

#[test]
fn names_work_on_every_host_within_three_seconds_of_the_leaders_death() {
    let outage = |seed| {
        let mut world = World::with_voters(seed, 8);
        world.run(millis(seed * 13 % 500));
        world.kill(leader(&world));
        world.processes.iter_mut().for_each(|(machine, it)| it.claim(&machine.to_string()));
        world.until(seconds(9), |world| world.processes.values().all(|it| it.confirmed.len() == 1))
    };
    assert!(spread("outage", (0..300).map(outage).collect()) < seconds(3));
}

#[test]
fn a_new_leaders_first_beat_does_not_wait_for_the_dead_one() {
    let wait = |seed| {
        let mut world = World::with_voters(seed, 8);
        world.run(millis(seed * 13 % 500));
        let old = leader(&world);
        world.kill(old);
        let is_elected = |it: &World| it.processes.keys().any(|m| it.leader(*m) == Some(*m));
        world.until(seconds(9), is_elected);
        let new = leader(&world);
        let last = world.table(new).liveness.beat;
        world.until(seconds(9), |world| world.table(new).liveness.beat > last)
    };
    assert!(spread("wait", (0..50).map(wait).collect()) < millis(600));
}

#[test]
fn two_voters_that_die_at_once_are_replaced() {
    let repair = |seed| {
        let mut world = World::with_voters(seed, 8);
        let first = leader(&world);
        let second = world.voters(first).into_iter().find(|voter| *voter != first).unwrap();
        [first, second].into_iter().for_each(|machine| world.kill(machine));
        world.until(seconds(6), |world| has_live_voters(world, 5))
    };
    spread("repair", (0..50).map(repair).collect());
}

#[test]
fn the_log_outlives_eight_leaders_that_die_three_seconds_apart() {
    for seed in 0..30 {
        let mut world = World::with_voters(seed, 12);
        for _ in 0..8 {
            world.kill(leader(&world));
            world.run(seconds(3));
        }
        world.until(seconds(5), |world| has_live_voters(world, 4));
        assert_eq!(world.expulsions(), 0);
    }
}

#[test]
fn a_pause_of_any_voter_for_29_seconds_expels_nobody() {
    for machine in 0..5 {
        let mut world = World::with_voters(machine as u64, 5);
        world.at(machine).is_paused = true;
        world.run(seconds(29));
        assert_eq!(world.voters((machine + 1) % 5).len(), 4);
        world.at(machine).is_paused = false;
        world.run(seconds(10));
        assert!(has_live_voters(&world, 5));
        assert_eq!(world.expulsions(), 0);
    }
}

#[test]
fn a_job_that_is_suspended_as_a_whole_keeps_its_voters() {
    let mut world = World::with_voters(1, 8);
    let before = world.table(0).roster.clone();
    world.processes.values_mut().for_each(|process| process.is_paused = true);
    world.run(seconds(100));
    world.processes.values_mut().for_each(|process| process.is_paused = false);
    world.run(seconds(10));
    assert_eq!((&world.table(0).roster, world.expulsions()), (&before, 0));
}

#[test]
fn a_silent_voter_of_three_stays_until_it_is_expelled() {
    let mut world = World::with_voters(1, 3);
    world.kill(2);
    world.run(seconds(25));
    assert_eq!(world.voters(0), [0, 1, 2]);
    world.until(seconds(10), |world| world.voters(0) == [0, 1]);
}

#[test]
fn a_voter_that_cannot_reach_the_leader_goes_on_through_another() {
    let mut world = World::with_voters(1, 3);
    world.cut(&[0], &[2]);
    world.run(seconds(60));
    assert!(world.claim(2, "relayed") < millis(30));
    assert_eq!((world.leader(2), world.expulsions()), (Some(0), 0));
}

#[test]
fn a_voter_that_can_no_longer_dial_the_leader_keeps_its_lease() {
    let mut world = World::with_voters(1, 3);
    world.walls.insert((2, 0));
    world.run(seconds(60));
    world.claim(2, "answered");
    assert_eq!(world.expulsions(), 0);
}

#[test]
fn a_voter_that_is_behind_the_leaders_log_catches_up_and_counts_again() {
    let mut world = World::with_voters(1, 3);
    world.cut_off(&[2]);
    (0..600).for_each(|turn| _ = world.claim(0, &format!("name {turn}")));
    world.cuts.clear();
    world.kill(1);
    assert!(world.claim(0, "needs its vote") < seconds(4));
}

#[test]
fn arbiters_vote_first_and_take_their_places_back() {
    let mut world = World::new(1, None);
    world.arbiters.extend([4, 5, 6]);
    let mut world = world.launch(7, 3);
    assert_eq!(world.voters(0), [4, 5, 6]);
    world.kill(5);
    world.until(seconds(4), |world| has_live_voters(world, 3));
    world.start(5);
    world.until(seconds(2), World::is_settled);
    world.run(seconds(1));
    assert_eq!((world.voters(0), world.status(0).arbiters.len()), (vec![4, 5, 6], 3));
}

#[test]
fn the_loss_of_any_one_of_three_racks_is_survived() {
    for lost in ["a", "b", "c"] {
        let mut world = World::new(1, None);
        world
            .racks
            .extend((0..12).map(|machine| (machine, ["a", "a", "a", "a", "b", "c"][machine / 2])));
        let mut world = world.launch(12, 5);
        assert_eq!(world.status(0).weak_spot, None);
        world.processes.retain(|_, process| process.profile.rack.as_deref() != Some(lost));
        world.until(seconds(6), |world| {
            world
                .processes
                .keys()
                .all(|it| world.leader(*it).is_some_and(|it| world.processes.contains_key(&it)))
        });
        let survivor = world.all_but(&[])[0];
        world.claim(survivor, "after");
    }
}

#[test]
fn status_names_a_rack_or_machine_that_can_stop_the_log() {
    let mut world = World::new(1, None);
    world.racks.extend([(0, "a"), (1, "a"), (2, "b")]);
    assert_eq!(world.launch(3, 5).status(2).weak_spot.as_deref(), Some("rack a"));
    assert_eq!(World::with_arbiter(1, 2).status(2).weak_spot.as_deref(), Some("machine m0"));
}

#[test]
fn a_host_that_some_voter_cannot_dial_gets_no_vote() {
    let mut world = World::with_voters(1, 3);
    world.walls.insert((1, 3));
    world.start(3);
    world.until(seconds(4), World::is_settled);
    for _ in 0..100 {
        world.run(seconds(1));
        assert_eq!(world.voters(0), [0, 1, 2]);
    }
    world.walls.clear();
    world.until(seconds(35), |world| world.voters(0).len() == 4);
}

#[test]
fn a_host_that_cannot_dial_the_leader_gets_no_vote() {
    let mut world = World::with_arbiter(1, 2);
    let now = world.now;
    let first = (1..3).min_by_key(|machine| world.processes[machine].id()).unwrap();
    world.walls.insert((first, 0));
    world.run(seconds(5));
    world.at(0).resign(now);
    world.run(seconds(3));
    assert_eq!((world.voters(first), world.leader(first)), (vec![3 - first], Some(3 - first)));
}

#[test]
fn a_leader_that_resigns_hands_over_with_no_election_timeout() {
    for hosts in [2, 3, 8] {
        let mut world = World::with_voters(1, hosts);
        let old = leader(&world);
        assert!(resign(&mut world, &[old]) < millis(300));
        world.kill(old);
        assert!(world.claim(1, "after") < millis(50));
    }
}

#[test]
fn all_voters_can_resign_at_once() {
    for hosts in [1, 2, 5, 8] {
        let mut world = World::with_voters(1, hosts);
        let everyone = world.all_but(&[]);
        assert!(resign(&mut world, &everyone) < millis(300));
    }
}

#[test]
fn a_new_leader_that_is_the_last_voter_looks_for_a_successor_before_it_stops() {
    for seed in 0..10 {
        let mut world = World::new(seed, None).launch(8, 1);
        for _ in 0..7 {
            world.until(seconds(1), |it| it.all_but(&[]).iter().any(|m| it.leader(*m) == Some(*m)));
            let old = leader(&world);
            resign(&mut world, &[old]);
            world.end_process(old);
        }
        world.claim(world.all_but(&[])[0], "last");
    }
}

#[test]
fn an_arbiter_that_resigns_leaves_the_roster() {
    let mut world = World::with_arbiter(1, 2);
    resign(&mut world, &[0]);
    world.kill(0);
    world.claim(2, "after");
    assert_eq!(world.status(2).arbiters, []);
}

#[test]
fn a_draining_host_gives_up_its_vote() {
    let mut world = World::with_voters(1, 6);
    let id = world.processes[&0].id().unwrap();
    world.at(0).host.as_mut().unwrap().order(Change::Drain(id));
    world.until(seconds(2), |world| world.voters(1) == [1, 2, 3, 4, 5]);
}

#[test]
fn a_draining_host_keeps_its_vote_while_two_others_have_only_just_died() {
    let mut world = World::with_voters(1, 5);
    assert_eq!(world.leader(0), Some(0));
    world.kill(3);
    world.kill(4);
    world.run(millis(500));
    let id = world.processes[&1].id().unwrap();
    world.at(1).host.as_mut().unwrap().order(Change::Drain(id));
    world.until(seconds(5), |world| world.voters(0) == [0, 2]);
    world.claim(2, "after");
}

#[test]
fn the_last_member_keeps_the_log_while_it_drains_and_the_other_host_leaves() {
    let mut world = World::with_voters(1, 2);
    let [draining, leaving] = [0, 1].map(|machine| world.processes[&machine].id().unwrap());
    world.at(0).host.as_mut().unwrap().order(Change::Drain(draining));
    world.until(seconds(3), |world| world.voters(0) == [1]);
    world.at(1).host.as_mut().unwrap().order(Change::Expel(leaving));
    world.until(seconds(3), |world| world.table(0).view.has_expelled(leaving));
    resign(&mut world, &[1]);
    world.until(seconds(1), |world| world.voters(0) == [0]);
    world.kill(1);
    world.claim(0, "after");
}

#[test]
fn hosts_can_be_killed_and_restarted_in_turn_as_soon_as_each_has_settled() {
    for (seed, hosts) in (0..40).zip([2, 3, 4, 5, 7].into_iter().cycle()) {
        let mut world = World::with_voters(seed, hosts);
        for machine in 0..hosts {
            world.start(machine);
            world.until(seconds(10), World::is_settled);
        }
        world.until(seconds(1), |world| has_live_voters(world, hosts.min(5)));
        assert!(!world.table(0).is_in_doubt);
    }
}

#[test]
fn arbiters_can_be_killed_and_restarted_in_turn_as_soon_as_each_has_settled() {
    for seed in 0..20 {
        let mut world = World::new(seed, None);
        world.arbiters.extend(0..3);
        let mut world = world.launch(5, 3);
        for machine in (0..3).cycle().skip(seed as usize).take(4) {
            world.start(machine);
            world.until(seconds(10), World::is_settled);
        }
        world.until(seconds(1), |world| has_live_voters(world, 3));
        assert_eq!((world.voters(3), world.status(3).recoveries), (vec![0, 1, 2], 0));
    }
}

#[test]
fn voters_are_called_missing_only_once_they_have_had_time_to_answer() {
    let mut world = World::with_voters(1, 8);
    let dead = leader(&world);
    world.kill(dead);
    for _ in 0..3000 {
        world.run(millis(1));
        let missing = world.processes.keys().flat_map(|machine| world.status(*machine).missing);
        assert!(missing.into_iter().all(|voter| voter.address == address(dead)));
    }
}

/// The old leader is cut off, and the others go on while it is paused.
fn deposed_leader(flaw: Option<Flaw>) -> Option<Violation> {
    let mut world = World::new(1, flaw).launch(3, 5);
    world.cut_off(&[0]);
    world.at(0).is_paused = true;
    world.claim(1, "elsewhere");
    world.at(0).is_paused = false;
    world.at(0).claim("here");
    world.processes.get_mut(&0).unwrap().read(&world.judge);
    world.run(seconds(5));
    world.cuts.clear();
    world.until(seconds(5), |it| {
        it.processes[&0].reads.is_empty() && it.processes[&0].claims.is_empty()
    });
    world.judge.violation.take()
}

#[test]
fn a_deposed_leader_answers_no_read_and_applies_nothing() {
    assert_eq!(deposed_leader(None), None);
    assert_eq!(deposed_leader(Some(Flaw::ReadWithoutQuorum)), Some(Violation::StaleRead));
    assert_eq!(deposed_leader(Some(Flaw::ApplyUncommitted)), Some(Violation::Disagreement));
}

#[test]
fn a_restarted_voter_is_a_stranger() {
    let restart = |flaw| {
        let mut world = World::new(1, flaw).launch(3, 5);
        world.start(2);
        world.run(seconds(5));
        world.judge.violation.take()
    };
    assert_eq!(restart(None), None);
    assert_eq!(restart(Some(Flaw::VoteAsPredecessor)), Some(Violation::SharedVoterId));
}

/// Bug 3012.
#[test]
fn a_host_that_failed_its_trial_in_a_cut_votes_as_soon_as_that_heals() {
    for hosts in [3, 5] {
        let mut world = World::with_voters(1, hosts);
        for machine in 2..hosts.min(4) {
            world.cut(&[machine], &[1]);
            world.start(machine);
            world.until(seconds(10), World::is_settled);
        }
        world.run(seconds(3));
        world.cuts.clear();
        world.until(seconds(1), |world| has_live_voters(world, hosts));
    }
}

/// Bug 3014.
#[test]
fn five_hosts_survive_two_deaths_and_a_third_three_seconds_later() {
    let shrink = |seed| {
        let mut world = World::with_voters(seed, 5);
        world.run(millis(seed * 13 % 500));
        let first = leader(&world);
        [first, (first + 1) % 5].into_iter().for_each(|machine| world.kill(machine));
        world.until(seconds(9), |world| has_live_voters(world, 3))
    };
    assert!(spread("shrink", (0..400).map(shrink).collect()) < seconds(3));
}

/// Bug 5871. All three that are left must agree, and packets take long enough to cross.
#[test]
fn voters_that_stand_at_once_do_not_split_the_vote() {
    let elect = |seed| {
        let mut world = World::with_voters(seed, 5);
        world.longest_delay_ms = 20;
        world.run(millis(seed * 13 % 500));
        let first = leader(&world);
        [first, (first + 1) % 5].into_iter().for_each(|machine| world.kill(machine));
        world.claim((first + 2) % 5, "later")
    };
    assert!(spread("elect", (0..400).map(elect).collect()) < millis(2200));
}

/// The log has three arbiters. Host 4 is paused and said to be dead, two arbiters are paused after so many
/// milliseconds, and the host returns before they do. Says whether it is struck only then.
fn struck_late(pause_after: u64) -> Option<World> {
    let mut world = World::new(1, None);
    world.settings.copies = 1;
    world.arbiters.extend(0..3);
    let mut world = world.launch(5, 3);
    let keeper = world.processes[&4].id().unwrap();
    Values::save(world.at(4).host.as_mut().unwrap().node_mut().unwrap());
    world.run(millis(2));
    world.at(4).is_paused = true;
    world.run(millis(2998));
    for tick in 0..7000 {
        if tick == pause_after {
            (1..3).for_each(|machine| world.at(machine).is_paused = true);
        }
        if tick % 20 == 0 {
            let (now, order) = (world.now, world.table(3).order(keeper, true));
            world.at(3).control.on_host(now, ToLog::Request(order));
        }
        world.run(millis(1));
    }
    let has_failed = world.table(0).may_run(keeper);
    for machines in [4..5, 1..3] {
        machines.for_each(|machine| world.at(machine).is_paused = false);
        world.run(seconds(4));
    }
    (has_failed && !world.table(0).may_run(keeper)).then_some(world)
}

/// Bug 3008. A packet takes a millisecond.
#[test]
fn no_death_is_appended_once_the_majority_has_been_gone_for_a_round_trip() {
    let late = Vec::from_iter((1900..2100).filter(|after| struck_late(*after).is_some()));
    assert!(late.len() <= 2, "{late:?}");
}

/// Some entry has to be the last, so a death can be committed after its host has returned.
#[test]
fn a_host_that_is_struck_late_freezes_with_its_copies() {
    let worlds = Vec::from_iter((1990..2100).filter_map(struck_late));
    assert!(!worlds.is_empty());
    for world in worlds {
        let keeper = &world.processes[&4];
        let last = keeper.host.as_ref().unwrap().last_copies();
        assert!(last.len() == 1 && keeper.values.bytes.contains(&last[0].value));
    }
}

/// Each ends as soon as a node would. Gives up on none.
fn stop(world: &mut World, machines: &[usize], time: Duration) {
    for _ in 0..time.as_millis() {
        let ends = |it: &usize| world.status(*it).may_stop && !world.status(*it).is_counted_on;
        let running = machines.iter().copied().filter(|it| world.processes.contains_key(it));
        Vec::from_iter(running.filter(ends)).into_iter().for_each(|it| world.end_process(it));
        world.run(millis(1));
    }
}

/// Bug 3563.
#[test]
fn a_voter_that_stops_just_after_another_has_died_leaves_the_log_running() {
    for (dead, stopped) in [(0, 1), (1, 0), (1, 2)] {
        let mut world = World::with_voters(1, 3);
        world.end_process(dead);
        world.run(millis(2));
        let now = world.now;
        world.at(stopped).control.begin_to_stop(now);
        stop(&mut world, &[stopped], seconds(4));
        assert_eq!(world.processes.len(), 1);
        world.claim(3 - dead - stopped, "after");
    }
}

/// Bug 5892.
#[test]
fn a_dead_voters_last_answer_may_reach_the_leader_after_anothers_resignation() {
    for seed in 0..40 {
        let mut world = World::with_voters(seed, 3);
        world.longest_delay_ms = 80;
        world.run(millis(200 + 5 * seed));
        world.end_process(1);
        let now = world.now;
        world.at(2).control.begin_to_stop(now);
        stop(&mut world, &[2], seconds(8));
        assert_eq!(world.processes.len(), 1, "seed {seed}");
        world.claim(0, "after");
    }
}

/// A voter leaves, and so half of the rest are dead. If they died first, the log must go on by itself.
#[test]
fn a_death_at_any_moment_of_another_voters_leaving_loses_no_entry() {
    for (hosts, drains) in [(3, false), (3, true), (5, false), (5, true)] {
        for moment in (0..12).chain([50, 200]) {
            let mut world = World::with_voters(1, hosts);
            let dead = Vec::from_iter(hosts / 2 + 1..hosts);
            world.claim(0, "before");
            dead[1..].iter().for_each(|machine| world.kill(*machine));
            world.run(millis(1300));
            let (id, now) = (world.processes[&1].id().unwrap(), world.now);
            match drains {
                true => world.at(1).host.as_mut().unwrap().order(Change::Drain(id)),
                false => world.at(1).control.begin_to_stop(now),
            }
            (0..moment).for_each(|_| world.run(millis(1)));
            world.kill(dead[0]);
            world.run(seconds(5));
            if moment > 0 && world.leader(0).is_none() {
                let without = dead.into_iter().map(address).collect();
                let outcome = world.command(0, Command::Recover { without, is_forced: true });
                assert_eq!(outcome, Ok(Outcome::Recovered(Loss::Nothing)));
            }
            world.claim(0, "after");
            assert!(world.table(0).names.holder("before").is_some());
        }
    }
}

/// Bug 3564.
#[test]
fn voters_that_stop_wait_for_a_paused_one_but_not_for_a_closed_port() {
    for (third, returns) in [(0, true), (2, true), (2, false)] {
        let mut world = World::with_voters(1, 3);
        let (stopped, now) = (world.all_but(&[third]), world.now);
        world.at(third).is_paused = true;
        stopped.iter().for_each(|machine| world.at(*machine).control.begin_to_stop(now));
        stop(&mut world, &stopped, seconds(20));
        world.at(third).is_paused = !returns;
        for machine in world.all_but(&[third]).into_iter().filter(|_| !returns) {
            world.at(machine).control.on_closed_port(&address(third));
        }
        stop(&mut world, &stopped, seconds(4));
        assert_eq!(world.processes.len(), 1);
        assert_eq!(world.leader(third) == Some(third), returns);
    }
}

/// Bug 3644.
#[test]
fn the_last_voter_gives_its_vote_to_a_newcomer_while_it_waits_for_a_paused_host() {
    let mut world = World::with_voters(1, 3);
    let now = world.now;
    world.at(2).is_paused = true;
    (0..2).for_each(|machine| world.at(machine).control.begin_to_stop(now));
    stop(&mut world, &[0, 1], seconds(5));
    world.start(3);
    stop(&mut world, &[0, 1], seconds(3));
    assert_eq!(world.all_but(&[]), [2, 3]);
    world.claim(3, "after");
}
