//! `init`, joining, and invitations.

use moorings_control::{Command, Control, Halt, Outcome, Refusal};
use moorings_protocol::Flaw;

use crate::{
    judge::Violation,
    process::Process,
    world::{World, address, seconds},
};

const INIT: Command = Command::Init { voters: 5 };

/// The first three machines are the join addresses.
fn waiting(machines: usize, flaw: Option<Flaw>) -> World {
    let mut world = World::new(1, flaw);
    world.join = (0..3).map(address).collect();
    (0..machines).for_each(|machine| world.start(machine));
    world.run(seconds(2));
    world
}

fn have_no_cluster(world: &World) -> bool {
    world.processes.values().all(|process| process.control.table().is_none())
}

#[test]
fn nodes_wait_until_init_and_then_all_join() {
    let mut world = waiting(6, None);
    world.run(seconds(60));
    assert!(have_no_cluster(&world));
    assert_eq!(world.command(0, INIT), Ok(Outcome::Founded));
    world.until(seconds(3), World::is_settled);
    assert_eq!(world.voters(5).len(), 5);
    assert_eq!(world.command(0, INIT), Err(Refusal::InCluster));
}

#[test]
fn init_is_refused_with_its_cause() {
    let mut world = waiting(2, None);
    assert_eq!(world.command(0, INIT), Err(Refusal::NoAnswer(vec![address(2)])));
    world.settings.copies = 3;
    world.start(2);
    assert_eq!(world.command(0, INIT), Err(Refusal::OtherSettings(address(2))));
    assert_eq!(world.command(1, INIT), Err(Refusal::NotFirst(address(0))));
    assert_eq!(world.command(0, Command::Init { voters: 0 }), Err(Refusal::VoterCount));
    assert_eq!(world.command(0, Command::Accept), Err(Refusal::NoCluster));
    assert!(have_no_cluster(&world));
}

#[test]
fn two_inits_on_lists_in_different_orders_found_one_cluster_at_most() {
    for lag in 0..8 {
        let mut world = waiting(3, None);
        world.join.swap(0, 1);
        world.start(1);
        world.begin(0, INIT);
        world.run(seconds(lag) / 2);
        world.begin(1, INIT);
        assert!(world.verdict(0).is_err() | world.verdict(1).is_err());
    }
}

fn init_beside_a_cluster_that_is_cut_off(flaw: Option<Flaw>) -> Option<Violation> {
    let mut world = waiting(3, flaw);
    world.command(0, INIT).unwrap();
    world.until(seconds(3), World::is_settled);
    world.cut_off(&[0]);
    world.start(0);
    let verdict = world.command(0, INIT);
    assert!(flaw.is_some() || verdict == Err(Refusal::NoAnswer(vec![address(1), address(2)])));
    world.judge.violation.take()
}

#[test]
fn a_restarted_founder_that_is_cut_off_founds_no_second_cluster() {
    assert_eq!(init_beside_a_cluster_that_is_cut_off(None), None);
    let flaw = Some(Flaw::FoundUnanswered);
    assert_eq!(init_beside_a_cluster_that_is_cut_off(flaw), Some(Violation::TwoClusters));
}

#[test]
fn nodes_restarted_at_all_the_join_addresses_are_invited_back() {
    for voters in [3, 9] {
        let mut world = waiting(8, None);
        world.command(0, Command::Init { voters }).unwrap();
        world.until(seconds(5), World::is_settled);
        (0..3).for_each(|machine| world.start(machine));
        assert_eq!(world.command(0, INIT), Err(Refusal::InCluster));
        world.until(seconds(2), |world| (0..3).all(|machine| world.status(machine).has_cluster));
    }
}

#[test]
fn a_node_that_is_stopping_takes_in_no_newcomer() {
    let mut world = waiting(3, None);
    world.command(0, INIT).unwrap();
    world.until(seconds(3), World::is_settled);
    let now = world.now;
    (0..3).for_each(|machine| world.at(machine).control.begin_to_stop(now));
    world.run(seconds(1));
    (0..2).for_each(|machine| world.start(machine));
    world.run(seconds(2));
    world.start(2);
    world.judge.allows_other_clusters = true;
    assert_eq!(world.command(0, INIT), Ok(Outcome::Founded));
}

#[test]
fn init_in_a_cluster_with_no_leader_names_the_ways_out() {
    let mut world = World::with_arbiter(1, 2);
    world.kill(0);
    world.run(seconds(2));
    assert_eq!(world.command(1, INIT), Err(Refusal::InLeaderlessCluster));
}

#[test]
fn a_node_that_is_not_at_a_join_address_of_its_own_takes_no_invitation() {
    let mut world = World::new(1, None);
    world.join = vec![address(1)];
    let mut world = world.launch(1, 1);
    world.join = vec![address(7)];
    world.start(1);
    world.run(seconds(10));
    assert!(!world.status(1).has_cluster);
}

#[test]
fn a_joiner_with_other_settings_is_refused_and_changes_nothing() {
    let mut world = World::with_voters(1, 3);
    let before = world.table(0).clone();
    world.settings.expel_after = seconds(10);
    world.arbiters.insert(4);
    [3, 4].into_iter().for_each(|machine| world.start(machine));
    world.run(seconds(5));
    assert!([3, 4].iter().all(|it| matches!(world.status(*it).halt, Some(Halt::Settings(_)))));
    assert_eq!((&world.table(0).view, &world.table(0).roster), (&before.view, &before.roster));
}

#[test]
fn followers_refuse_a_new_cluster_at_their_arbiters_address() {
    let mut world = World::with_arbiter(1, 2);
    let config = world.config(0);
    let founder = Control::found(world.now, config.clone(), 1);
    world.processes.insert(0, Process::new(&config, founder));
    world.judge.allows_other_clusters = true;
    let before = world.table(1).view.clone();
    world.run(seconds(10));
    assert_eq!((world.leader(1), world.status(1).stranger), (None, Some(address(0))));
    assert_eq!(world.table(1).view.cluster, before.cluster);
    assert!(world.table(0).view.members.is_empty());
}

/// Bug 3230.
#[test]
fn a_node_of_an_earlier_cluster_invites_nobody_where_it_has_met_a_later_one() {
    for old in [1..2, 1..3] {
        let mut world = World::new(1, None).launch(old.end, 5);
        (world.join, world.judge.allows_other_clusters) = (vec![address(0)], true);
        old.clone().for_each(|machine| world.at(machine).is_paused = true);
        [0, 4, 5].into_iter().for_each(|machine| world.start(machine));
        assert_eq!(world.command(0, INIT), Ok(Outcome::Founded));
        old.for_each(|machine| world.at(machine).is_paused = false);
        world.run(seconds(10));
        world.cut(&[0], &[4, 5]);
        world.start(0);
        world.run(seconds(10));
        world.cuts.clear();
        world.until(seconds(5), |world| world.status(0).is_settled);
        assert_eq!(world.table(0).view.cluster, world.table(4).view.cluster);
    }
}

/// Bug 3013.
#[test]
fn nodes_that_only_copied_the_table_of_an_ended_cluster_can_found_another() {
    let mut world = waiting(3, None);
    world.command(0, INIT).unwrap();
    world.until(seconds(3), World::is_settled);
    world.start(2);
    world.until(seconds(3), |world| world.status(2).has_cluster);
    world.cut_off(&[2]);
    (0..2).for_each(|machine| world.start(machine));
    world.run(seconds(1));
    world.cuts.clear();
    world.run(seconds(1));
    assert!((0..3).all(|machine| world.status(machine).has_cluster));
    world.judge.forget_cluster();
    assert_eq!(world.command(0, INIT), Ok(Outcome::Founded));
    world.until(seconds(3), World::is_settled);
    (0..3).for_each(|machine| _ = world.claim(machine, &machine.to_string()));
}

/// Bug 3013.
#[test]
fn nodes_that_restart_together_carry_on_or_can_be_founded_anew() {
    for gap in 0..40 {
        let mut world = waiting(3, None);
        world.command(0, INIT).unwrap();
        world.until(seconds(3), World::is_settled);
        let mut old = vec![0, 1, 2];
        for tick in 0..3000 {
            for machine in old.clone() {
                let (now, since) = (world.now, tick - gap * machine as i64);
                if since == 0 {
                    world.at(machine).control.begin_to_stop(now);
                } else if world.status(machine).may_stop || since == 2000 {
                    world.end_process(machine);
                    world.start(machine);
                    old.retain(|it| *it != machine);
                }
            }
            world.run(crate::world::millis(1));
        }
        world.run(seconds(2));
        world.judge.forget_cluster();
        _ = world.command(0, INIT);
        world.until(seconds(10), World::is_settled);
    }
}

/// Bug 3643.
#[test]
fn a_node_that_founded_a_cluster_by_mistake_is_invited_back_after_a_restart() {
    let mut world = World::with_voters(1, 3);
    (world.join, world.judge.allows_other_clusters) = (vec![address(0)], true);
    world.cut_off(&[0]);
    world.start(0);
    assert_eq!(world.command(0, INIT), Ok(Outcome::Founded));
    world.cuts.clear();
    world.run(seconds(5));
    world.start(0);
    world.until(seconds(5), World::is_settled);
}

/// Bug 3747. One of two goes on by itself, and one of three has no leader.
#[test]
fn a_leftover_node_invites_nobody_where_it_has_met_a_later_cluster_of_one() {
    for machines in [2, 3] {
        let mut world = World::new(1, None).launch(machines, 5);
        (world.join, world.judge.allows_other_clusters) = (vec![address(0)], true);
        (1..machines).for_each(|machine| world.at(machine).is_paused = true);
        world.start(0);
        assert_eq!(world.command(0, INIT), Ok(Outcome::Founded));
        world.at(1).is_paused = false;
        world.run(seconds(10));
        world.start(0);
        world.run(seconds(10));
        assert!(!world.status(0).has_cluster, "{machines}");
    }
}
