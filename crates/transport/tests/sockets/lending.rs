//! Arrays, whose pages are lent to the socket.

use std::{collections::HashSet, sync::atomic::Ordering::SeqCst};

use moorings_shm::{Blob, Room};
use moorings_types::ValueId;

use crate::{
    harness::*,
    proxy::{FRAME_BYTES, Lane, Proxy, handshake_bytes},
};

const LEN: usize = 8 * MIB;

#[test_fork::test]
fn pages_that_a_paused_puller_has_yet_to_read_never_carry_another_value() {
    // The second value ends inside a huge page.
    for len in [LEN, LEN + MIB + 4096] {
        let (puller, source) = (Host::new(1), Host::new(2));
        let stripes = moorings_shm::stripes::of(len).len();
        let hold = Lane { counts_by_connection: true, holds_each: true, ..Lane::recorded() };
        hold.hold_at.store(32 << 10, SeqCst);
        let proxy = Proxy::on_replies(source.peer(), hold);
        let ((id, bytes), (_, secret)) = (value(1, len), value(2, len));
        let place = {
            let mut room = source.store.allocate(len as u64, Room::Saved).unwrap();
            room.prefaulter().prefault(0..len as u64);
            room.as_mut_slice().copy_from_slice(&bytes);
            let blob = room.freeze();
            blob.prefix(0).allow_in_clear();
            let place = blob.offset();
            source.transport.publish(id, blob);
            place
        };
        let _pull = puller.pull(id, 0, len, std::slice::from_ref(&proxy.peer));
        eventually(|| proxy.replies.held.load(SeqCst) >= stripes);

        source.transport.withdraw(id);
        source.transport.set_identity(None);
        eventually(|| source.store.usage().used == 0 && source.store.usage().warm >= len as u64);
        let successor = source.blob(&secret);
        assert_eq!(successor.offset(), place);

        // The proxy has read at most 96 KiB of each stripe, and a whole piece of each is in its socket.
        proxy.release();
        let recording = proxy.replies.recording.as_ref().unwrap();
        eventually(|| recording.lock().unwrap().len() >= stripes * MIB / 4);
        let (seen, words) = (
            proxy.replies.take_recording(),
            HashSet::<_>::from_iter(secret.chunks(4096).map(|page| &page[..16])),
        );
        assert!(!seen.windows(16).any(|run| words.contains(run)));
    }
}

#[test_fork::test]
fn pages_stay_warm_after_a_receipt() {
    let (puller, source) = (Host::new(1), Host::new(2));
    // On a busy machine a stripe may be asked for twice, and the reply that loses gets no receipt.
    let stays_warm = |serial| {
        let (id, bytes) = value(serial, LEN);
        source.publish(id, &bytes);
        puller.fetch(id, &bytes, &[source.peer()]);
        source.transport.withdraw(id);
        eventually(|| source.store.usage().used == 0);
        source.store.resident_bytes() >= LEN as u64
    };
    assert!((1..50).any(stays_warm));
}

/// Puts a short array where it shares a huge page, if the kernel can make one, and gives its neighbour.
fn publish_beside_another(source: &Host, id: ValueId, bytes: &[u8]) -> Blob {
    let huge = 2 * MIB as u64;
    source.store.allocate(huge, Room::Saved).unwrap().prefaulter().prefault(0..huge);
    source.publish(id, bytes);
    let neighbour = source.blob(&[7; MIB]);
    assert_eq!(neighbour.offset(), MIB as u64);
    neighbour
}

#[test_fork::test]
fn a_paused_puller_keeps_no_room_of_a_short_array_and_gets_no_other_value_from_it() {
    let (puller, source) = (Host::new(1), Host::new(2));
    let hold = Lane { counts_by_connection: true, holds_each: true, ..Lane::recorded() };
    hold.hold_at.store(32 << 10, SeqCst);
    let proxy = Proxy::on_replies(source.peer(), hold);
    let ((id, bytes), (_, secret)) = (value(1, MIB), value(2, MIB));
    let neighbour = publish_beside_another(&source, id, &bytes);
    let _pull = puller.pull(id, 0, MIB, std::slice::from_ref(&proxy.peer));
    eventually(|| proxy.replies.held.load(SeqCst) > 0);

    source.transport.withdraw(id);
    eventually(|| source.store.usage().used == MIB as u64 && is_first_room_punched(&source));
    let _successors = [(); 8].map(|()| source.blob(&secret));

    proxy.release();
    let recording = proxy.replies.recording.as_ref().unwrap();
    eventually(|| {
        recording.lock().unwrap().len() >= MIB / 2 || proxy.replies.ended.load(SeqCst) > 0
    });
    let words = HashSet::<_>::from_iter(secret.chunks(4096).map(|page| &page[..16]));
    assert!(!proxy.replies.take_recording().windows(16).any(|run| words.contains(run)));
    assert!(neighbour.as_slice() == [7; MIB]);
}

/// Whether the room of a short array that has been fetched through a proxy, and freed, still has its bytes.
fn is_left_untouched(serial: u64, requests: Lane) -> bool {
    let (puller, source) = (Host::new(1), Host::new(2));
    let proxy = Proxy::new(source.peer(), requests, Lane::default());
    let (id, bytes) = value(serial, MIB);
    let _neighbour = publish_beside_another(&source, id, &bytes);
    puller.fetch(id, &bytes, &[proxy.peer]);
    source.transport.withdraw(id);
    first_room_comes_back_with(&source, &bytes)
}

#[test_fork::test]
fn an_altered_receipt_ends_no_loan() {
    // The last byte of its count, which would cover every loan.
    let place = handshake_bytes().0 + 2 * FRAME_BYTES - 17;
    assert!(!is_left_untouched(1, Lane { flip_at: Some(place), ..Lane::default() }));
}

#[test_fork::test]
fn a_short_arrays_receipt_comes_though_nothing_more_is_asked() {
    // On a busy machine it may be asked for twice, and the reply that loses gets no receipt.
    assert!((1..10).any(|serial| is_left_untouched(serial, Lane::default())));
}
