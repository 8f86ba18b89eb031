//! Sending a value before it is asked for.

use std::sync::atomic::Ordering::SeqCst;

use moorings_protocol::ValueId;

use crate::{
    harness::*,
    proxy::{Lane, Proxy},
};

struct Pair {
    puller: Host,
    source: Host,
    proxy: Proxy,
}

impl Pair {
    fn new(replies: Lane) -> Self {
        let (puller, source) = (Host::new(1), Host::new(2));
        let proxy = Proxy::on_replies(source.peer(), replies);
        puller.transport.warm(proxy.peer.clone());
        Self { puller, source, proxy }
    }

    /// Returns once its first bytes are on their way.
    fn send_ahead(&self, serial: u64, len: usize) -> (ValueId, Vec<u8>) {
        let (id, bytes) = value(serial, len);
        let before = self.proxy.passed();
        self.source.publish(id, &bytes);
        eventually(|| self.source.transport.send_ahead(id, self.puller.id));
        eventually(|| self.proxy.passed() > before + 10_000);
        (id, bytes)
    }

    fn fetch(&self, id: ValueId, bytes: &[u8]) {
        self.puller.fetch(id, bytes, std::slice::from_ref(&self.proxy.peer));
    }
}

#[test]
fn a_value_that_came_ahead_travels_once_and_from_the_source_that_sent_it() {
    let (pair, other) = (Pair::new(Lane::default()), Host::new(3));
    for serial in 1..=3 {
        let (id, bytes) = pair.send_ahead(serial, MIB);
        pair.source.transport.withdraw(id);
        pair.puller.transport.expect_ahead(id, pair.source.id);
        let pull = pair.puller.pull(id, 0, MIB, &[other.peer(), pair.proxy.peer.clone()]);
        // Either host would say that it lacks the value, if it were asked.
        let moorings_transport::Event::Pulled { blob, .. } = pair.puller.event() else { panic!() };
        assert!(blob.as_slice() == bytes);
        drop(pull);
    }
    assert!(pair.proxy.passed() < 3 * MIB + 10_000);
    assert_eq!(pair.proxy.connections.load(SeqCst), 1);
}

#[test]
fn a_pull_of_anything_else_passes_over_it() {
    let pair = Pair::new(Lane::default());
    let (wanted, bytes) = value(9, MIB);
    pair.source.publish(wanted, &bytes);
    for (serial, len) in [(1, MIB), (2, 300_001), (3, 4 * MIB)] {
        pair.send_ahead(serial, len);
        pair.fetch(wanted, &bytes);
    }
    let (id, bytes) = pair.send_ahead(4, MIB);
    let part = pair.puller.pull(id, 5, 1000, std::slice::from_ref(&pair.proxy.peer));
    pair.puller.expect_bytes(part, &bytes[5..1005]);
    pair.fetch(id, &bytes);
    assert_eq!(pair.proxy.connections.load(SeqCst), 1);
}

#[test]
fn one_that_is_damaged_or_cut_short_is_pulled_as_usual() {
    let place = Some(MIB / 2);
    for lane in
        [Lane { flip_at: place, ..Lane::default() }, Lane { cut_at: place, ..Lane::default() }]
    {
        let pair = Pair::new(lane);
        let (id, bytes) = pair.send_ahead(1, MIB);
        pair.fetch(id, &bytes);
    }
}

#[test]
fn one_that_nobody_asks_for_does_not_stay_in_memory() {
    let pair = Pair::new(Lane::default());
    let (id, _) = pair.send_ahead(1, 4 * MIB);
    pair.source.transport.withdraw(id);
    eventually(|| pair.source.store.usage().used == 0);
    eventually(|| pair.proxy.replies.ended.load(SeqCst) == 1);
    let (id, bytes) = value(2, MIB);
    pair.source.publish(id, &bytes);
    pair.fetch(id, &bytes);
}
