//! New generations, by an operator's command or by proof of death.

use moorings_control::{Command, Outcome, Refusal};
use moorings_protocol::{Flaw, table::Loss};

use crate::{
    judge::Violation,
    world::{World, address, millis, seconds},
};

const WHOLE: Result<Outcome, Refusal> = Ok(Outcome::Recovered(Loss::Nothing));
const UNHEARD: Result<Outcome, Refusal> = Ok(Outcome::Recovered(Loss::Unheard));
const IN_DOUBT: Result<Outcome, Refusal> = Ok(Outcome::Recovered(Loss::MayBeHeard));

fn recover(machines: &[usize]) -> Command {
    Command::Recover { without: machines.iter().copied().map(address).collect(), is_forced: false }
}

fn force(machines: &[usize]) -> Command {
    Command::Recover { without: machines.iter().copied().map(address).collect(), is_forced: true }
}

/// Seven hosts, in the order of the leader, the other voters, and the followers.
fn seven(seed: u64, flaw: Option<Flaw>) -> (World, [usize; 7]) {
    let world = World::new(seed, flaw).launch(7, 5);
    let (mut order, voters, leader) = ([0, 1, 2, 3, 4, 5, 6], world.voters(0), world.leader(0));
    order.sort_by_key(|machine| (Some(*machine) != leader, !voters.contains(machine)));
    (world, order)
}

fn all_have_a_leader(world: &World) -> bool {
    world.processes.keys().all(|machine| world.leader(*machine).is_some())
}

#[test]
fn the_loss_of_most_voters_is_recovered_in_doubt_with_every_confirmed_name() {
    let (mut world, [a, b, c, d, _, f, g]) = seven(1, None);
    world.claim(g, "before");
    let (names, voters) = ([a, b, c].map(|it| world.name(it)), world.voters(f));
    [a, b, c].into_iter().for_each(|machine| world.kill(machine));
    world.run(seconds(60));
    assert_eq!((world.leader(f), world.status(f).missing.len()), (None, 3));
    assert_eq!(world.voters(f), voters);
    assert_eq!(
        world.command(f, Command::Recover { without: names.into(), is_forced: true }),
        IN_DOUBT
    );
    world.until(seconds(3), |world| all_have_a_leader(world) && world.voters(d).len() == 4);
    assert!(world.table(d).is_in_doubt && world.table(d).names.holder("before").is_some());
    assert_eq!(world.command(d, Command::Accept), Ok(Outcome::Accepted));
    world.run(seconds(25));
    assert_eq!((world.table(g).view.members.len(), world.table(g).is_in_doubt), (7, false));
    world.run(seconds(15));
    assert_eq!((world.table(g).view.members.len(), world.expulsions()), (4, 0));
}

#[test]
fn a_refused_recovery_says_why_and_seals_nobody() {
    let (mut world, [a, b, c, d, e, f, _]) = seven(1, None);
    assert_eq!(world.command(f, force(&[])), Err(Refusal::HasLeader));
    let before = world.table(d).roster.clone();
    [a, b, c].into_iter().for_each(|machine| world.at(machine).is_paused = true);
    assert_eq!(world.command(f, force(&[a, b])), Err(Refusal::Unnamed(vec![world.name(c)])));
    assert_eq!(world.command(f, force(&[a, b, c, d])), Err(Refusal::Answers(world.name(d))));
    assert_eq!(world.command(f, force(&[a, b, c, 9])), Err(Refusal::Unknown(address(9))));
    let mut silent = Vec::from([a, b, c].map(|it| world.name(it)));
    silent.sort();
    assert_eq!(world.command(f, recover(&[a, b, c])), Err(Refusal::Silent(silent)));
    assert!([d, e].iter().all(|voter| world.processes[voter].control.voter_id().is_some()));
    [a, b, c].into_iter().for_each(|machine| world.at(machine).is_paused = false);
    world.claim(f, "after");
    assert_eq!(world.table(f).roster.generations, before.generations);
}

#[test]
fn one_of_two_hosts_goes_on_when_the_other_is_restarted() {
    for restarted in 0..2 {
        let mut world = World::with_voters(1, 2);
        world.claim(1 - restarted, "before");
        world.start(restarted);
        world.until(seconds(5), World::is_settled);
        assert_eq!((world.voters(restarted), world.expulsions()), (vec![0, 1], 0));
        let table = world.table(restarted);
        assert!(!table.is_in_doubt && table.names.holder("before").is_some());
    }
}

#[test]
fn a_process_at_the_same_address_after_a_reboot_proves_nothing() {
    let mut world = World::with_voters(1, 2);
    let mut config = world.config(1);
    config.profile.seat += 100;
    let control = moorings_control::Control::new(world.now, config.clone());
    world.processes.insert(1, crate::process::Process::new(&config, control));
    world.run(seconds(60));
    assert_eq!(world.leader(0), None);
    assert!(matches!(world.command(0, recover(&[1])), Err(Refusal::Silent(_))));
    assert_eq!(world.command(0, force(&[1])), WHOLE);
    world.until(seconds(5), World::is_settled);
}

#[test]
fn two_hosts_that_are_cut_apart_both_wait() {
    let cut = |flaw| {
        let mut world = World::new(1, flaw).launch(2, 5);
        world.cut_off(&[0]);
        world.run(seconds(100));
        world.cuts.clear();
        world.claim(1, "after");
        world.judge.violation.take()
    };
    assert_eq!(cut(None), None);
    assert!(matches!(
        cut(Some(Flaw::RecoverOnSilence)),
        Some(Violation::Split | Violation::LostEntry)
    ));
}

#[test]
fn a_whole_recovery_keeps_an_entry_that_only_the_dead_leader_knew_to_be_committed() {
    let scene = |flaw| {
        let mut world = World::new(1, flaw).launch(2, 5);
        world.claim(0, "confirmed");
        world.cut_off(&[0]);
        world.kill(0);
        assert!(world.table(1).names.holder("confirmed").is_none());
        _ = world.command(1, force(&[0]));
        assert!(flaw.is_some() || world.table(1).names.holder("confirmed").is_some());
        world.judge.violation.take()
    };
    assert_eq!(scene(None), None);
    assert_eq!(scene(Some(Flaw::DropTail)), Some(Violation::LostEntry));
}

/// A deposed leader survives with a long tail, which the voters that die had overruled.
fn tail_that_was_overruled(flaw: Option<Flaw>) -> Option<Violation> {
    let (mut world, [a, b, c, d, e, f, g]) = seven(1, flaw);
    world.cut_off(&[a]);
    world.at(a).claim("overruled");
    world.run(millis(10));
    world.at(a).is_paused = true;
    world.cut_off(&[f, g]);
    world.claim(b, "committed");
    [b, c, d, e].into_iter().for_each(|machine| world.kill(machine));
    world.run(millis(10));
    world.cuts.clear();
    world.at(a).is_paused = false;
    world.run(seconds(3));
    let verdict = world.command(f, force(&[b, c, d, e]));
    assert!(flaw.is_some() || verdict == IN_DOUBT);
    world.judge.violation.take()
}

#[test]
fn a_recovery_that_is_not_whole_adopts_no_entry_that_was_never_committed() {
    assert_eq!(tail_that_was_overruled(None), None);
    assert_eq!(tail_that_was_overruled(Some(Flaw::AdoptAnyTail)), Some(Violation::Disagreement));
}

/// Three voters and a follower go on alone for a moment, and are then left out with another follower.
fn left_out(flaw: Option<Flaw>) -> (World, usize, usize) {
    let (mut world, [a, b, c, d, e, f, g]) = seven(1, flaw);
    world.at(g).is_paused = true;
    world.cut_off(&[g]);
    world.run(seconds(1));
    world.cut_off(&[d, e]);
    world.claim(f, "lost");
    world.at(f).is_paused = true;
    [a, b, c].into_iter().for_each(|machine| world.kill(machine));
    assert_eq!(world.command(d, force(&[a, b, c, f, g])), IN_DOUBT);
    world.run(seconds(5));
    world.cuts.clear();
    [f, g].into_iter().for_each(|machine| world.at(machine).is_paused = false);
    world.run(seconds(10));
    (world, f, g)
}

#[test]
fn a_node_that_was_left_out_keeps_its_workers_only_if_it_had_applied_nothing_that_was_lost() {
    let (mut world, ahead, behind) = left_out(None);
    assert_eq!((world.status(ahead).is_left_out, world.leader(ahead)), (true, None));
    assert_eq!(world.command(behind, Command::Accept), Ok(Outcome::Accepted));
    world.run(seconds(5));
    let returned = &world.processes[&ahead];
    assert!(returned.expulsions == 1 && returned.id().is_some() && world.leader(ahead).is_some());
    for table in [world.table(ahead), returned.host.as_ref().unwrap().table().unwrap()] {
        assert_eq!((table.names.holder("lost"), table.roster.generations.len()), (None, 2));
    }
    assert!(world.leader(behind).is_some() && world.processes[&behind].expulsions == 0);
    let (mut world, ..) = left_out(Some(Flaw::FollowAnyFork));
    assert_eq!(world.judge.violation.take(), Some(Violation::Disagreement));
}

#[test]
fn of_recoveries_that_are_run_at_once_one_begins() {
    for lag in 0..40 {
        let (mut world, [a, b, c, d, _, f, g]) = seven(lag, None);
        [a, b, c].into_iter().for_each(|machine| world.kill(machine));
        world.longest_delay_ms = 20;
        for machine in [d, f, g] {
            world.begin(machine, force(&[a, b, c]));
            world.run(millis(lag));
        }
        let verdicts = [d, f, g].map(|machine| world.verdict(machine));
        assert_eq!(verdicts.iter().filter(|verdict| verdict.is_ok()).count(), 1, "{verdicts:?}");
        world.until(seconds(3), all_have_a_leader);
    }
}

/// Its node dies just as it has sealed the two voters that answer.
fn interrupted() -> (World, [usize; 7]) {
    let (mut world, order @ [a, b, c, d, e, f, _]) = seven(1, None);
    [a, b, c].into_iter().for_each(|machine| world.at(machine).is_paused = true);
    world.cut_off(&[a, b, c]);
    world.begin(f, force(&[a, b, c]));
    world.until(seconds(4), |it| {
        [d, e].iter().all(|voter| it.processes[voter].control.voter_id().is_none())
    });
    world.kill(f);
    world.run(seconds(5));
    (world, order)
}

#[test]
fn an_interrupted_recovery_can_be_run_again() {
    let (mut world, [a, b, c, d, _, f, g]) = interrupted();
    assert!(matches!(world.command(d, force(&[a, b, c])), Err(Refusal::Unnamed(_))));
    assert_eq!(world.command(d, force(&[a, b, c, f])), IN_DOUBT);
    world.claim(g, "after");
}

#[test]
fn sealed_voters_vote_again_if_the_others_return_after_an_interrupted_recovery() {
    let (mut world, [a, b, c, d, ..]) = interrupted();
    world.cuts.clear();
    [a, b, c].into_iter().for_each(|machine| world.at(machine).is_paused = false);
    world.run(seconds(10));
    let votes = |voter: &usize| world.processes[voter].control.voter_id().is_some();
    assert_eq!(world.voters(d).into_iter().filter(votes).count(), 5);
    assert_eq!(world.status(d).recoveries, 0);
}

#[test]
fn hosts_recover_from_the_loss_of_their_only_arbiter() {
    let mut world = World::with_arbiter(1, 3);
    world.claim(3, "before");
    world.start(0);
    world.run(seconds(10));
    assert_eq!(world.leader(1), None);
    assert_eq!(world.command(1, recover(&[])), UNHEARD);
    assert!(!world.table(1).is_in_doubt);
    world.until(seconds(5), |world| world.is_settled() && world.leader(3) == Some(0));
    assert!(world.table(0).names.holder("before").is_some());
}

#[test]
fn a_recovery_is_not_whole_if_a_dead_node_may_have_made_one_before() {
    let mut world = World::new(1, None).launch(3, 2);
    let voters = world.voters(0);
    let (sealer, [left, dead]) = (world.all_but(&voters)[0], voters.try_into().unwrap());
    world.kill(dead);
    world.begin(sealer, force(&[dead]));
    world.until(seconds(4), |world| world.processes[&left].control.voter_id().is_none());
    world.at(left).is_paused = true;
    assert_eq!(world.verdict(sealer), WHOLE);
    world.claim(sealer, "confirmed alone");
    world.cut_off(&[sealer]);
    world.kill(sealer);
    world.at(left).inbox.clear();
    world.at(left).is_paused = false;
    assert_eq!(world.command(left, force(&[dead, sealer])), IN_DOUBT);
}

#[test]
fn nodes_that_never_joined_cannot_each_recover_a_cluster_that_has_no_survivor() {
    let mut world = World::with_voters(1, 3);
    world.kill(1);
    world.start(2);
    world.run(seconds(2));
    [0, 1].into_iter().for_each(|machine| world.start(machine));
    world.run(seconds(2));
    [0, 1].into_iter().for_each(|machine| world.begin(machine, recover(&[])));
    assert_eq!([0, 1].map(|it| world.verdict(it)), [const { Err(Refusal::NoSurvivor) }; 2]);
}

#[test]
fn an_absent_keeper_that_is_the_only_survivor_can_recover() {
    let mut world = World::with_arbiter(1, 2);
    world.cut_off(&[2]);
    world.at(2).is_paused = true;
    world.until(seconds(40), |world| world.table(1).view.absent.len() == 1);
    world.cuts.clear();
    world.cut(&[2], &[1]);
    world.at(2).is_paused = false;
    world.until(seconds(3), |world| world.table(2).view.absent.len() == 1);
    [0, 1].into_iter().for_each(|machine| world.kill(machine));
    assert_eq!(world.command(2, force(&[0, 1])), IN_DOUBT);
    world.until(seconds(45), |world| world.processes[&2].id().is_some());
}

/// Host 0 goes on without host 1, which is only cut off. It hands the log to host 2, and stops.
fn two_hosts_after_a_false_death(seed: u64) -> World {
    let mut world = World::with_voters(seed, 2);
    world.cut(&[1], &[0, 2]);
    world.run(seconds(3));
    assert_eq!(world.command(0, force(&[1])), WHOLE);
    world.join = vec![address(0)];
    world.start(2);
    world.run(seconds(40));
    world.claim(2, "after");
    let now = world.now;
    world.at(0).control.begin_to_stop(now);
    world.until(seconds(5), |world| world.status(0).may_stop);
    world.kill(0);
    world
}

/// Bug 3006.
#[test]
fn a_host_that_was_left_out_does_not_recover_by_itself_when_the_other_is_restarted() {
    for seed in 0..20 {
        let mut world = two_hosts_after_a_false_death(seed);
        world.run(millis(seed * 130));
        world.cuts.clear();
        world.start(0);
        world.run(seconds(15));
        assert_eq!(world.judge.violation, None);
        assert_eq!(world.table(0).roster.generations, world.table(2).roster.generations);
        assert!(world.leader(1).is_none() || world.table(1).names.holder("after").is_some());
    }
}

#[test]
fn a_host_that_was_left_out_hears_of_it_from_voters_that_it_never_knew() {
    let mut world = two_hosts_after_a_false_death(1);
    world.cuts.clear();
    world.until(seconds(3), |world| world.table(1).names.holder("after").is_some());
}

/// Bug 3283.
#[test]
fn a_restarted_node_recalls_that_it_had_gone_on_without_the_other() {
    let scene = |recalls: bool| {
        let mut world = two_hosts_after_a_false_death(1);
        world.at(2).is_paused = true;
        world.cuts.clear();
        world.outlived.retain(|_, _| recalls);
        world.start(0);
        world.run(seconds(15));
        assert!(!recalls || world.leader(1).is_none());
        world.at(2).is_paused = false;
        world.until(seconds(5), |it| (0..2).all(|m| it.table(m).names.holder("after").is_some()));
        world.judge.violation.take()
    };
    assert_eq!(scene(true), None);
    assert!(matches!(scene(false), Some(Violation::Split | Violation::LostEntry)));
}

/// Bug 3007.
#[test]
fn a_paused_host_returns_after_many_recoveries() {
    let mut world = World::new(1, None).launch(3, 2);
    let voters = world.voters(0);
    let sleeper = world.all_but(&voters)[0];
    world.at(sleeper).is_paused = true;
    for _ in 0..20 {
        world.start(voters[1]);
        world.until(seconds(10), World::is_settled);
    }
    assert_eq!(world.status(voters[0]).recoveries, 20);
    world.at(sleeper).is_paused = false;
    world.run(seconds(5));
    world.claim(sleeper, "after");
}

/// Bug 3009. Those that go on are soon far ahead, in entries, views and voters' ids.
#[test]
fn hosts_that_were_left_out_and_went_on_join_the_recovered_log() {
    for seed in 0..10 {
        let (mut world, [.., e, _, g]) = seven(seed, None);
        let others = world.all_but(&[e, g]);
        world.cut_off(&[e, g]);
        world.run(seconds(3 + seed * 5));
        assert_eq!(world.command(e, force(&others)), IN_DOUBT);
        world.cuts.clear();
        world.run(seconds(seed % 2 * 10));
        assert!(seed % 2 == 0 || others.iter().all(|machine| world.leader(*machine).is_none()));
        let verdict = world.command(e, Command::Accept);
        assert_eq!(
            (verdict, world.judge.violation),
            (Ok(Outcome::Accepted), None),
            "{seed} {}",
            world.describe()
        );
        world.run(seconds(45));
        for machine in others {
            assert_eq!(world.status(machine).recoveries, 1, "{}", world.describe());
            world.claim(machine, &machine.to_string());
        }
        let votes = |voter: &usize| world.processes[voter].control.voter_id().is_some();
        assert_eq!(world.voters(e).into_iter().filter(votes).count(), 5);
    }
}

#[test]
fn neither_half_of_a_cut_cluster_recovers_on_an_operators_word() {
    for half in 1..=2 {
        let mut world = World::with_voters(1, half * 2);
        let (one, other) = (Vec::from_iter(0..half), Vec::from_iter(half..half * 2));
        world.cut_off(&one);
        world.run(seconds(3));
        for (side, named) in [(&one, &other), (&other, &one)] {
            assert!(matches!(world.command(side[0], recover(named)), Err(Refusal::Silent(_))));
        }
        world.cuts.clear();
        world.claim(0, "after");
        assert_eq!((world.status(0).recoveries, world.expulsions()), (0, 0));
    }
}

#[test]
fn a_whole_recovery_needs_no_answer_from_a_host_or_from_a_few_voters() {
    let mut world = World::new(1, None).launch(5, 4);
    let (voters, sleeper) = (world.voters(0), world.all_but(&world.voters(0))[0]);
    [sleeper, voters[3]].into_iter().for_each(|machine| world.at(machine).is_paused = true);
    world.start(voters[2]);
    world.run(seconds(5));
    assert_eq!(world.command(voters[0], recover(&[])), WHOLE);
    [sleeper, voters[3]].into_iter().for_each(|machine| world.at(machine).is_paused = false);
    world.claim(sleeper, "after");
    assert_eq!(world.expulsions(), 0);
}

#[test]
fn a_new_arbiter_recovers_with_no_doubt_once_every_host_answers() {
    let mut world = World::with_arbiter(1, 3);
    world.cut(&[0, 3], &[1, 2]);
    world.claim(3, "known to one host");
    world.at(3).is_paused = true;
    world.start(0);
    world.cuts.clear();
    world.run(seconds(2));
    for _ in 0..3 {
        assert_eq!(world.command(0, recover(&[3])), Err(Refusal::Silent(vec![world.name(3)])));
    }
    world.at(3).is_paused = false;
    assert_eq!(world.command(0, recover(&[])), UNHEARD);
    world.claim(1, "after");
    assert!(world.table(1).names.holder("known to one host").is_some());
    assert_eq!((world.table(1).is_in_doubt, world.expulsions()), (false, 0));
}

#[test]
fn a_recovery_waits_for_a_host_that_joined_in_entries_which_no_other_has() {
    let mut world = World::with_arbiter(1, 2);
    world.cut(&[0, 3], &[1, 2]);
    world.start(3);
    world.until(seconds(5), |world| world.processes[&3].id().is_some());
    world.claim(3, "known to the newcomer");
    world.cuts.clear();
    world.cut_off(&[3]);
    world.start(0);
    world.run(seconds(2));
    assert_eq!(world.command(1, recover(&[])), Err(Refusal::Silent(vec![address(3)])));
    world.cuts.clear();
    assert_eq!(world.command(1, recover(&[])), UNHEARD);
    assert!(world.table(1).names.holder("known to the newcomer").is_some());
}

/// The dead arbiter's last entries reach host 2 between its last report and the first entry of the new generation.
#[test]
fn a_sealed_host_applies_no_entry_that_was_still_on_its_way() {
    let scene = |flaw| {
        let mut world = World::new(1, flaw);
        world.arbiters.insert(0);
        let mut world = world.launch(3, 1);
        world.cut(&[0], &[1]);
        world.at(2).claim("late");
        world.run(millis(1));
        world.at(2).is_paused = true;
        world.run(millis(100));
        let late = std::mem::take(&mut world.at(2).inbox);
        world.at(2).is_paused = false;
        world.start(0);
        world.cuts.clear();
        world.run(seconds(2));
        world.begin(1, recover(&[]));
        world.until(seconds(5), |world| world.status(1).recoveries == 1);
        world.at(2).inbox.extend(late);
        world.run(seconds(5));
        world.judge.violation = None;
        world.expulsions()
    };
    assert_eq!(scene(None), 0);
    assert_eq!(scene(Some(Flaw::ApplyWhenSealed)), 1);
}
