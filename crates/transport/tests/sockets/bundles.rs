use std::{collections::HashMap, sync::atomic::Ordering::SeqCst};

use moorings_shm::Room;
use moorings_transport::{Bundle, Bundles, Event, Peer, Pull, PullId};
use moorings_types::{Axis, Slab};

use crate::{
    harness::*,
    proxy::{FRAME_BYTES, Lane, Proxy},
};

const COUNT: usize = 40;

type Open = HashMap<PullId, (Pull, Vec<u8>)>;

/// The source lacks the value with that serial.
fn pull_bundle(puller: &Host, source: &Host, through: &Peer, lacked: u64) -> Open {
    let mut bundle = Bundle::default();
    let pull = |serial| {
        let (id, bytes) = value(serial, serial as usize * 997);
        if serial != lacked {
            source.publish(id, &bytes);
        }
        let into = puller.store.allocate(bytes.len() as u64, Room::Saved).unwrap();
        let pull = puller.transport.pull_in(&mut bundle, id, into, vec![through.clone()]);
        (pull.id(), (pull, bytes))
    };
    (0..COUNT as u64).map(pull).collect()
}

/// Until so few are left. Returns how many were given back.
fn await_ends(puller: &Host, open: &mut Open, left: usize) -> usize {
    let mut given_back = 0;
    while open.len() > left {
        match puller.event() {
            Event::Pulled { pull, blob } => {
                assert!(blob.as_slice() == open.remove(&pull).unwrap().1)
            }
            Event::GivenBack { pull } => given_back += open.remove(&pull).map(|_| 1).unwrap(),
            Event::Lacking { .. } => {}
            other => panic!("{other:?}"),
        }
    }
    given_back
}

#[test_fork::test]
fn all_of_a_bundle_is_asked_for_before_any_reply_and_is_given_back_if_none_comes() {
    let (puller, source) = (Host::new(1), Host::new(2));
    let proxy = Proxy::on_replies(source.peer(), Lane::default());
    let (id, bytes) = value(1000, 10);
    source.publish(id, &bytes);
    puller.fetch(id, &bytes, std::slice::from_ref(&proxy.peer));
    let before = proxy.requests.bytes.load(SeqCst);
    proxy.hold();

    let mut open = pull_bundle(&puller, &source, &proxy.peer, u64::MAX);
    assert_eq!(await_ends(&puller, &mut open, 0), COUNT);
    eventually(|| proxy.requests.bytes.load(SeqCst) == before + COUNT * FRAME_BYTES);
    assert_eq!(proxy.connections.load(SeqCst), 1);
    eventually(|| puller.store.usage().used == 0);
}

#[test_fork::test]
fn a_value_that_the_source_lacks_holds_up_none_of_its_bundle_and_is_asked_for_again() {
    let (puller, source) = (Host::new(1), Host::new(2));
    let mut open = pull_bundle(&puller, &source, &source.peer(), 7);
    assert_eq!(await_ends(&puller, &mut open, 1), 0);
    let (id, bytes) = value(7, 7 * 997);
    source.publish(id, &bytes);
    assert_eq!(await_ends(&puller, &mut open, 0), 0);
}

#[test_fork::test]
fn a_bundle_that_is_damaged_on_the_way_gives_back_the_rest() {
    let (puller, source) = (Host::new(1), Host::new(2));
    let lane = Lane { flip_at: Some(200_000), ..Lane::default() };
    let proxy = Proxy::on_replies(source.peer(), lane);
    let mut open = pull_bundle(&puller, &source, &proxy.peer, u64::MAX);
    assert!((1..COUNT).contains(&await_ends(&puller, &mut open, 0)));
    eventually(|| puller.store.usage().used == 0);
}

/// Every other byte of each value.
fn pull_slabs(puller: &Host, source: &Host, through: &Peer) -> Open {
    let mut bundles = Bundles::default();
    let slab = Slab::new(0, 1, vec![Axis { count: 5000, stride_bytes: 2 }]).unwrap();
    let pull = |serial| {
        let ((id, bytes), sources) = (value(serial, 10_000), vec![through.clone()]);
        source.publish(id, &bytes);
        let into = puller.store.allocate(slab.packed_bytes(), Room::Saved).unwrap();
        let pull = puller.transport.pull_slab_in(&mut bundles, id, slab.clone(), into, sources);
        (pull.id(), (pull, bytes.into_iter().step_by(2).collect()))
    };
    (0..COUNT as u64).map(pull).collect()
}

#[test_fork::test]
fn all_the_slabs_of_one_source_are_asked_for_on_one_connection_before_any_reply() {
    let (puller, source) = (Host::new(1), Host::new(2));
    let proxy = Proxy::on_replies(source.peer(), Lane::default());
    let (id, bytes) = value(1000, 10);
    source.publish(id, &bytes);
    puller.fetch(id, &bytes, std::slice::from_ref(&proxy.peer));
    let before = proxy.requests.bytes.load(SeqCst);
    proxy.hold();

    let mut open = pull_slabs(&puller, &source, &proxy.peer);
    assert_eq!(await_ends(&puller, &mut open, 0), COUNT);
    eventually(|| proxy.requests.bytes.load(SeqCst) > before + COUNT * FRAME_BYTES);
    assert_eq!(proxy.connections.load(SeqCst), 1);
    eventually(|| puller.store.usage().used == 0);
}

#[test_fork::test]
fn a_slab_that_is_damaged_in_its_bundle_is_given_back_with_those_behind_it() {
    let (puller, source) = (Host::new(1), Host::new(2));
    let lane = Lane { flip_at: Some(100_000), ..Lane::default() };
    let proxy = Proxy::on_replies(source.peer(), lane);
    let mut open = pull_slabs(&puller, &source, &proxy.peer);
    assert!(await_ends(&puller, &mut open, 0) >= COUNT / 2);
    eventually(|| puller.store.usage().used == 0);
}

#[test_fork::test]
fn a_pull_that_is_hurried_leaves_a_silent_bundle_and_the_rest_keep_their_own_bytes() {
    let [puller, silent, other] = [1, 2, 3].map(Host::new);
    let hurried = [0, 7, 8, COUNT - 1].map(|serial| value(serial as u64, serial * 997));
    hurried.iter().for_each(|(id, bytes)| other.publish(*id, bytes));
    let proxy = Proxy::on_replies(silent.peer(), Lane::default());
    proxy.hold();
    let open = pull_bundle(&puller, &silent, &proxy.peer, u64::MAX);
    let (mut awaited, mut rest): (Open, Open) =
        open.into_iter().partition(|(_, (_, bytes))| hurried.iter().any(|it| it.1 == *bytes));
    for (pull, _) in awaited.values() {
        pull.set_sources(vec![other.peer(), proxy.peer.clone()]);
        pull.hurry();
    }
    while !awaited.is_empty() {
        match puller.event() {
            Event::Pulled { pull, blob } => {
                assert!(blob.as_slice() == awaited.remove(&pull).unwrap().1)
            }
            Event::GivenBack { pull } => assert!(rest.remove(&pull).is_some()),
            other => panic!("{other:?}"),
        }
    }
    proxy.release();
    await_ends(&puller, &mut rest, 0);
    eventually(|| puller.store.usage().used == 0);
}
