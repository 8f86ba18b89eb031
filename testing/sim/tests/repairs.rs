//! Moments in a repair or a drain that seeds have found, scripted so that no draw can move them.

use std::time::Duration;

use moorings_protocol::{CallId, Change, Event, NodeId, Outcome, Reason, Settings, Step, ValueId};
use moorings_sim::cluster::{Cluster, Notice, Tag};

const PUTTER: usize = 0;

fn node(cluster: &Cluster, machine: usize) -> NodeId {
    cluster.node(machine).unwrap().id()
}

fn order_and_wait(cluster: &mut Cluster, change: Change) {
    cluster.order(PUTTER, change);
    wait(cluster);
}

fn wait(cluster: &mut Cluster) {
    let until = cluster.now + Duration::from_secs(3);
    while cluster.step(until) {}
}

/// Returns the put's first id, if it has one.
fn begin_put(cluster: &mut Cluster) -> Option<ValueId> {
    let worker = cluster.add_worker(PUTTER);
    cluster.write_draft(PUTTER, worker, CallId(0), Tag(0));
    cluster.call(PUTTER, |node| node.put(worker, CallId(0), 1000)).unwrap();
    cluster.notices.iter().find_map(|notice| match notice {
        Notice::Adopted { value, .. } => Some(*value),
        _ => None,
    })
}

fn result(cluster: &Cluster) -> Option<&Result<Outcome, Reason>> {
    cluster.notices.iter().find_map(|notice| match notice {
        Notice::ForWorker(Event::Done { result, .. }, _) => Some(result),
        _ => None,
    })
}

#[test]
fn a_newcomer_replaces_nobody_in_the_view_that_calls_it_dead() {
    let cluster = Cluster::started(0, 2, Settings { copies: 1, ..Settings::default() });
    let (keeper, newcomer, view) = (node(&cluster, 0), node(&cluster, 1), &cluster.log.view);
    let (group, first) = view.open_groups_of(keeper).next().unwrap();
    let step = |epoch, step| Change::Step { group, epoch, step };
    let view = view.after([step(first.epoch, Step::Recruit(Some(newcomer)))]);

    let promotion = step(view.number, Step::Promote { replacing: Some(keeper) });
    let view = view.after([promotion, Change::Dead(newcomer)]);
    assert_eq!(view.groups[&group].keepers[..], [keeper]);
}

#[test]
fn a_put_fails_at_once_if_it_has_no_group_and_every_other_member_is_being_drained() {
    let mut cluster = Cluster::started(0, 2, Settings::default());
    let other = node(&cluster, 1);
    order_and_wait(&mut cluster, Change::Drain(other));
    cluster.boot_at(PUTTER, cluster.now);
    wait(&mut cluster);

    assert_eq!(begin_put(&mut cluster), None);
    assert_eq!(result(&cluster), Some(&Err(Reason::NoBackup)));
}

#[test]
fn a_put_goes_round_a_backup_that_is_called_dead_and_does_not_wait_for_the_repair() {
    let mut cluster = Cluster::started(0, 4, Settings::default());
    let first = begin_put(&mut cluster).unwrap();
    let backup = cluster.log.view.group_of(first).unwrap().followers().next().unwrap();
    cluster.crash(cluster.log.machine_of(backup));

    order_and_wait(&mut cluster, Change::Dead(backup));
    assert!(matches!(result(&cluster), Some(Ok(Outcome::Handle(saved))) if saved.value != first));
}
