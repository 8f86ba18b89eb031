//! Long arrays, whose pages are lent to the socket.

use std::{collections::HashSet, sync::atomic::Ordering::SeqCst};

use crate::{
    harness::*,
    proxy::{Lane, Proxy},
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
            let mut room = source.store.allocate(len as u64, moorings_shm::Room::Saved).unwrap();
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
