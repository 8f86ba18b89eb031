use std::time::Duration;

use moorings_shm::Room;
use moorings_transport::{Event, Peer, Pull};
use moorings_types::{Axis, Slab, ValueId};

use crate::{
    harness::{Host, MIB, SUMMINGS, Summing, eventually, value},
    proxy::{FRAME_BYTES, Lane, Proxy, handshake_bytes},
};

const TAG_BYTES: usize = 16;

/// The first `run` bytes of every `stride` from byte 3 on, and what those are in `bytes`.
fn columns(bytes: &[u8], run: usize, stride: usize) -> (Slab, Vec<u8>) {
    let rows = bytes[3..].chunks_exact(stride);
    let axis = Axis { count: rows.len() as u64, stride_bytes: stride as u64 };
    let slab = Slab::new(3, run as u64, vec![axis]).unwrap();
    (slab, rows.flat_map(|row| &row[..run]).copied().collect())
}

fn pull(puller: &Host, id: ValueId, slab: &Slab, sources: &[Peer]) -> Pull {
    let into = puller.store.allocate(slab.packed_bytes(), Room::Fetched).unwrap();
    puller.transport.pull_slab(id, slab.clone(), into, sources.to_vec())
}

#[test_fork::test]
fn only_the_runs_travel_whatever_their_length() {
    for start in [Host::new, Host::encrypting] {
        let ([puller, source], (id, bytes)) = ([1, 2].map(start), value(1, 9 * MIB));
        source.publish(id, &bytes);
        let proxy = Proxy::on_replies(source.peer(), Lane::default());
        for (run, stride) in [(0, 9), (1, 7), (8, 4096), (24, 25), (9, 9), (MIB + 1, 3 * MIB)] {
            let ((slab, packed), before) = (columns(&bytes, run, stride), proxy.passed());
            let sources = std::slice::from_ref(&proxy.peer);
            puller.expect_bytes(pull(&puller, id, &slab, sources), &packed);
            assert!(proxy.passed() - before < packed.len() * 102 / 100 + 4096);
        }
        source.transport.withdraw(id);
        eventually(|| source.store.usage().used == 0 && puller.store.usage().used == 0);
    }
}

#[test_fork::test]
fn a_slab_of_several_stripes_is_whole() {
    let ([puller, source], (id, bytes)) = ([1, 2].map(Host::new), value(1, 72 * MIB));
    source.publish(id, &bytes);
    let (slab, packed) = columns(&bytes, 999, 1001);
    puller.expect_bytes(pull(&puller, id, &slab, &[source.peer()]), &packed);
}

#[test_fork::test]
fn a_flipped_bit_in_the_request_or_the_reply_is_caught() {
    let ((id, bytes), (asked, answered)) = (value(1, MIB), handshake_bytes());
    let (slab, packed) = columns(&bytes, 8, 64);
    let request_bytes = FRAME_BYTES + postcard::to_stdvec(&slab).unwrap().len() + TAG_BYTES;
    let requests = (0..request_bytes).step_by(3).map(|place| (Some(asked + place), None));
    let replies = [1, 80, 150, 70_000, packed.len()].map(|place| (None, Some(answered + place)));
    for flips in requests.chain(replies) {
        let [puller, source] = [1, 2].map(Host::new);
        source.publish(id, &bytes);
        let flip = |flip_at| Lane { flip_at, ..Lane::default() };
        let proxy = Proxy::new(source.peer(), flip(flips.0), flip(flips.1));
        puller.expect_bytes(pull(&puller, id, &slab, std::slice::from_ref(&proxy.peer)), &packed);
        assert!(proxy.connections.load(std::sync::atomic::Ordering::SeqCst) > 1, "{flips:?}");
    }
}

#[test_fork::test]
fn another_source_sends_only_the_rest_when_one_dies_half_way() {
    let ([puller, first, second], (id, bytes)) = ([1, 2, 3].map(Host::new), value(1, 24 * MIB));
    [&first, &second].iter().for_each(|host| host.publish(id, &bytes));
    // No chunk ends where a run does.
    let (slab, packed) = columns(&bytes, 7, 21);
    let hold = Lane { hold_at: (5 * MIB + MIB / 2).into(), ..Lane::default() };
    let (dying, other) = (Proxy::on_replies(first.peer(), hold), second.peer());
    let other = Proxy::on_replies(other, Lane::default());
    other.hold();
    let pull = pull(&puller, id, &slab, &[dying.peer.clone(), other.peer.clone()]);
    eventually(|| dying.passed() > 5 * MIB + MIB / 2);
    drop(first);
    other.release();
    puller.expect_bytes(pull, &packed);
    assert!(other.passed() < packed.len());
    dying.release();
}

#[test_fork::test]
fn no_part_is_taken_from_a_copy_that_no_longer_matches_its_checksums() {
    SUMMINGS.into_iter().for_each(pull_parts_of_a_spoiled_copy);
}

fn pull_parts_of_a_spoiled_copy(sum: Summing) {
    let ([puller, spoiled, sound], (id, bytes)) = ([1, 2, 3].map(Host::new), value(1, 2 * MIB + 5));
    for host in [&spoiled, &sound] {
        let mut own = bytes.clone();
        own[MIB + 3] ^= u8::from(host.id == spoiled.id);
        let blob = host.blob(&own);
        sum(&blob, &bytes);
        host.transport.publish(id, blob);
    }
    let range = (Slab::range(MIB as u64..MIB as u64 + 9), bytes[MIB..MIB + 9].to_vec());
    for (slab, packed) in [columns(&bytes, 1, 1024), range] {
        let pull = pull(&puller, id, &slab, &[spoiled.peer()]);
        assert!(puller.events.recv_timeout(Duration::from_millis(200)).is_err());
        pull.set_sources(vec![spoiled.peer(), sound.peer()]);
        puller.expect_bytes(pull, &packed);
    }
}

#[test_fork::test]
fn a_slab_that_reaches_beyond_the_value_is_never_served() {
    let ([puller, source], (id, bytes)) = ([1, 2].map(Host::new), value(1, 100));
    source.publish(id, &bytes);
    let slab = Slab::new(0, 1, vec![Axis { count: 2, stride_bytes: 100 }]).unwrap();
    let _pull = pull(&puller, id, &slab, &[source.peer()]);
    assert!(matches!(puller.event(), Event::Lacking { .. }));
}
