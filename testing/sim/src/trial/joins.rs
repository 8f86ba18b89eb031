//! Joins that the log has and the joiner never reads, or reads too late. Few seeds draw them, and
//! the oracle must not blame the cluster for them.

use std::time::Duration;

use moorings_protocol::{NodeId, Settings, Time};

use super::{Options, Trial, actions::Action};
use crate::{
    Promise,
    cluster::{Cluster, Voters},
    oracle::Oracle,
};

const LATENCY: Duration = Duration::from_millis(1);

const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// No fault comes by itself. All machines but the last have joined, and that one is starting.
fn with_a_joiner(machines: usize, voters: Voters) -> Trial {
    let mut trial = Trial::new(0, Options::default());
    trial.cluster = Cluster::new(0, machines, Settings::default(), voters);
    trial.cluster.network.latency = LATENCY;
    (trial.oracle, trial.calm_at, trial.next_fault) = (Oracle::default(), Time::ZERO, Time::MAX);
    (trial.shape.machines, trial.shape.settings) = (machines, Settings::default());
    trial.shape.actions = vec![(Action::Put, 1.0), (Action::Drop, 0.5)];
    (trial.shape.action_gap, trial.shape.largest_value) = (Duration::from_millis(50), 1e5);
    (0..machines - 1).for_each(|machine| trial.boot_at(machine, Time::ZERO));
    trial.work_until(seconds(5)).unwrap();
    trial.boot_at(machines - 1, trial.cluster.now);
    trial
}

/// Each moment of a join, from before it is asked for until after it has been read.
fn moments() -> impl Iterator<Item = Duration> {
    (0..30).map(|step| LATENCY * step / 2).chain([seconds(1)])
}

fn member_on(trial: &Trial, machine: usize) -> Option<NodeId> {
    let log = &trial.cluster.log;
    log.view.members.keys().copied().find(|node| log.machine_of(*node) == machine)
}

#[test]
fn a_joiner_outlives_the_only_voter_if_it_has_read_its_join() {
    let (mut unread, mut read) = (0, 0);
    for moment in moments() {
        let mut trial = with_a_joiner(2, Voters::Hosts(1));
        trial.run_until(trial.cluster.now + moment).unwrap();
        trial.cut_from_log(1, trial.cluster.now + seconds(1));
        trial.run_until(trial.cluster.now + LATENCY * 10).unwrap();
        let is_in_the_log = member_on(&trial, 1).is_some();
        trial.cluster.crash(0);
        trial.note_trouble(None, seconds(120), true);
        let has_read_it = trial.cluster.node(1).is_some();
        let broken = trial.run_until(seconds(120)).err().map(|violation| violation.promise);
        if has_read_it {
            assert_eq!((broken, trial.report.recoveries), (None, 1), "{moment:?}");
            read += 1;
        } else {
            assert_eq!((broken, trial.report.died_out), (Some(Promise::Progress), 1), "{moment:?}");
            unread += usize::from(is_in_the_log);
        }
    }
    assert!(unread > 0 && read > 0, "{unread} unread and {read} read");
}

#[test]
fn a_joiner_may_end_itself_when_it_reads_its_join_and_its_long_silence_at_once() {
    let mut ended_itself = 0;
    for moment in moments() {
        let mut trial = with_a_joiner(3, Voters::Arbiters(1));
        trial.run_until(trial.cluster.now + moment).unwrap();
        let began = trial.cluster.now;
        // With the second machine cut off too, only a minority renews.
        trial.cut_from_log(1, began + seconds(80));
        trial.cut_from_log(2, began + seconds(60));
        trial.run_until(began + seconds(1)).unwrap();
        let unread = member_on(&trial, 2).filter(|_| trial.cluster.node(2).is_none());
        trial.run_until(began + Duration::from_millis(29_700)).unwrap();
        trial.cut_from_log(0, began + seconds(80));
        trial.run_until(began + seconds(79)).unwrap_or_else(|why| panic!("{moment:?}: {why}"));
        ended_itself += usize::from(unread.is_some_and(|node| trial.oracle.is_lost(node)));
    }
    assert!(ended_itself > 0);
}

#[test]
fn a_new_owner_may_wait_for_a_member_that_died_before_its_join_landed() {
    let mut landed_late = 0;
    for moment in moments() {
        let mut trial = with_a_joiner(4, Voters::Arbiters(1));
        trial.run_until(trial.cluster.now + moment).unwrap();
        let was_member = member_on(&trial, 3).is_some();
        trial.cluster.crash(3);
        trial.work_until(seconds(6)).unwrap();
        landed_late += usize::from(!was_member && member_on(&trial, 3).is_some());
        trial.expel(0, member_on(&trial, 0).unwrap());
        trial.work_until(seconds(60)).unwrap_or_else(|why| panic!("{moment:?}: {why}"));
    }
    assert!(landed_late > 0);
}
