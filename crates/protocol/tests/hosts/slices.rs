//! No input makes a node work through all of its values.

use super::*;

const SLICE: usize = 16;
const VALUES: usize = 50 * SLICE;

/// Host 0 has put and holds them, and host 1 is their backup.
fn hoard() -> (Hosts, Vec<Handle>) {
    let mut hosts = Hosts::with(2, &Settings { slice_limit: SLICE, ..Settings::default() });
    for call in 0..VALUES {
        hosts.all[0].node_mut().put(worker(0), CallId(call as u64), 1000).unwrap();
    }
    hosts.run(seconds(1));
    let handles = Vec::from_iter(hosts.all[0].events.drain(..).filter_map(|event| match event {
        Event::Done { result: Ok(Outcome::Handle(handle)), .. } => Some(handle),
        _ => None,
    }));
    assert_eq!(handles.len(), VALUES);
    (hosts, handles)
}

fn copies(hosts: &Hosts, index: usize) -> usize {
    hosts.all[index].host.node().map_or(0, |node| node.census(&[]).copies)
}

/// Demands that this host frees every copy, and at most a few slices of them in one step.
fn assert_freed_in_slices(hosts: &mut Hosts, index: usize) {
    let mut left = VALUES;
    hosts.run_watching(seconds(15), |hosts| {
        let before = std::mem::replace(&mut left, copies(hosts, index));
        assert!(before - left <= 4 * SLICE, "{} were freed at once", before - left);
    });
    assert_eq!(left, 0);
}

fn hand_over(hosts: &mut Hosts, handles: &[Handle]) {
    hosts.send(0, 1, handles, Vec::new());
    handles.iter().for_each(|handle| hosts.drop(0, *handle));
    hosts.run(seconds(5));
}

#[test]
fn a_departed_workers_handles_are_released_in_slices() {
    let (mut hosts, _) = hoard();
    hosts.all[0].node_mut().remove_worker(worker(0));
    assert_freed_in_slices(&mut hosts, 0);
}

#[test]
fn changes_that_piled_up_for_a_paused_owner_go_in_short_batches() {
    let (mut hosts, handles) = hoard();
    hand_over(&mut hosts, &handles);
    hosts.all[1].node_mut().remove_worker(worker(1));
    hosts.pause_for([0], seconds(2));
    assert_freed_in_slices(&mut hosts, 0);
}

#[test]
fn what_a_dead_host_held_is_freed_in_slices() {
    let (mut hosts, handles) = hoard();
    hand_over(&mut hosts, &handles);
    hosts.all[1].host.leave();
    assert_freed_in_slices(&mut hosts, 0);
}

#[test]
fn a_drained_host_wipes_its_groups_in_slices() {
    let (mut hosts, _) = hoard();
    hosts.start(profile(2));
    hosts.all[1].host.order(Change::Drain(node(1)));
    assert_freed_in_slices(&mut hosts, 1);
    assert_eq!(copies(&hosts, 2), VALUES);
}

#[test]
fn an_inventory_comes_as_fast_as_it_is_pulled_and_agrees_with_the_frees_meanwhile() {
    let (mut hosts, handles) = hoard();
    hosts.are_pulls_held = true;
    hosts.all[1].host.leave();
    hosts.start(profile(2));
    hosts.run(seconds(5));
    let groups = BTreeSet::from_iter(handles.iter().map(|handle| handle.value.group())).len();
    assert!((1..=2 * SLICE * groups).contains(&hosts.pulls.len()), "{}", hosts.pulls.len());

    handles.iter().step_by(2).for_each(|handle| hosts.drop(0, *handle));
    hosts.are_pulls_held = false;
    let kept = Vec::from_iter(handles.iter().skip(1).step_by(2));
    hosts.run_watching(seconds(5), |hosts| {
        let mut promised = kept.iter().filter(|it| hosts.group(***it).keepers.contains(&node(2)));
        assert!(promised.all(|handle| hosts.has_copy(2, handle.value)));
    });
    assert_eq!((copies(&hosts, 2), hosts.group(handles[1]).keepers.len()), (kept.len(), 2));
}

#[test]
fn a_new_owner_is_told_the_holders_in_slices_and_frees_nothing_before_the_last() {
    for holder in [1, 2] {
        let (mut hosts, handles) = hoard();
        hosts.start(profile(2));
        hosts.run(seconds(1));
        hosts.all[2].node_mut().add_worker();
        hosts.send(0, holder, &handles, Vec::new());
        hosts.run(seconds(5));
        hosts.all[0].host.leave();
        let mut listed = 0;
        hosts.run_watching(seconds(10), |hosts| {
            let now = handles.iter().filter(|it| !hosts.holders(1, **it).is_empty()).count();
            assert!(now - std::mem::replace(&mut listed, now) <= 4 * SLICE);
        });
        assert_eq!((listed, copies(&hosts, 1)), (VALUES, VALUES));
    }
}
