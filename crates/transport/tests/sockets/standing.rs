//! Sending a value before it is asked for.

use std::{
    collections::HashMap,
    sync::atomic::Ordering::SeqCst,
    thread,
    time::{Duration, Instant},
};

use moorings_transport::{Errand, Event, Pull};
use moorings_types::ValueId;

use crate::{
    harness::*,
    proxy::{Lane, Proxy},
};

/// Only the standing connections pass through the proxy.
struct Pair {
    puller: Host,
    source: Host,
    proxy: Proxy,
}

impl Pair {
    fn new(values: Lane) -> Self {
        let (puller, source) = (Host::new(1), Host::new(2));
        let proxy = Proxy::new(puller.peer(), values, Lane::default());
        source.transport.introduce(proxy.peer.clone());
        Self { puller, source, proxy }
    }

    fn publish(&self, serial: u64, len: usize) -> (ValueId, Vec<u8>) {
        let (id, bytes) = value(serial, len);
        self.source.publish(id, &bytes);
        (id, bytes)
    }

    /// Each offer makes up for a little of what has been thrown away.
    fn send_ahead(&self, id: ValueId) {
        eventually(|| (0..64).any(|_| self.source.transport.send_ahead(id, self.puller.id)));
    }

    fn expect(&self, id: ValueId, len: usize) -> Pull {
        self.puller.transport.expect(id, self.source.id);
        self.puller.pull_for(Errand::Backup, id, len, &self.source.peer())
    }

    fn finish(&self, pull: Pull, bytes: &[u8]) {
        eventually(|| !pull.still_waits());
        self.puller.expect_bytes(pull, bytes);
    }

    fn passed(&self) -> usize {
        self.proxy.requests.bytes.load(SeqCst)
    }
}

#[test_fork::test]
fn a_value_that_is_expected_is_not_asked_for() {
    let pair = Pair::new(Lane::default());
    for (serial, len) in [(1, 1), (2, 300_001), (3, MIB), (4, 4 * MIB)] {
        let (id, bytes) = pair.publish(serial, len);
        let pull = pair.expect(id, len);
        pair.send_ahead(id);
        // The source would now say that it lacks the value, if it were asked.
        pair.source.transport.withdraw(id);
        pair.puller.expect_bytes(pull, &bytes);
    }
}

#[test_fork::test]
fn bytes_that_come_before_their_word_wait_for_it() {
    // On a busy machine they may have been thrown away by then.
    let travels_once = |serial| {
        let pair = Pair::new(Lane::default());
        let (id, bytes) = pair.publish(serial, MIB);
        let asked = Proxy::on_replies(pair.source.peer(), Lane::default());
        pair.send_ahead(id);
        eventually(|| pair.passed() > MIB / 32);
        pair.puller.transport.expect(id, pair.source.id);
        pair.finish(pair.puller.pull_for(Errand::Backup, id, MIB, &asked.peer), &bytes);
        asked.connections.load(SeqCst) == 0
    };
    assert!((1..20).any(travels_once));
}

#[test_fork::test]
fn one_that_never_comes_is_asked_for() {
    let pair = Pair::new(Lane::default());
    let (id, bytes) = pair.publish(1, MIB);
    pair.finish(pair.expect(id, MIB), &bytes);
}

#[test_fork::test]
fn one_that_is_damaged_cut_short_or_of_another_length_is_pulled_as_usual() {
    let place = Some(MIB / 2);
    for (lane, wanted) in [
        (Lane { flip_at: place, ..Lane::default() }, MIB),
        (Lane { cut_at: place, ..Lane::default() }, MIB),
        (Lane::default(), MIB / 2),
    ] {
        let pair = Pair::new(lane);
        let (id, bytes) = pair.publish(1, MIB);
        let pull = pair.expect(id, wanted);
        pair.send_ahead(id);
        eventually(|| pair.passed() > MIB / 2);
        pair.finish(pull, &bytes[..wanted]);
    }
}

#[test_fork::test]
fn a_source_that_falls_silent_is_gone_round() {
    for place in [1, MIB / 2] {
        let (pair, other) = (Pair::new(Lane::default()), Host::new(3));
        let (first, bytes) = pair.publish(1, 1);
        let pull = pair.expect(first, 1);
        pair.send_ahead(first);
        pair.puller.expect_bytes(pull, &bytes);

        pair.proxy.requests.hold_at.store(pair.passed() + place, SeqCst);
        let (id, bytes) = pair.publish(2, MIB);
        other.publish(id, &bytes);
        let pull = pair.expect(id, MIB);
        pair.send_ahead(id);
        pair.source.transport.withdraw(id);
        pull.set_sources(vec![pair.source.peer(), other.peer()]);
        pair.finish(pull, &bytes);
    }
}

#[test_fork::test]
fn only_a_source_of_the_pull_can_send_its_bytes() {
    let (pair, keeper) = (Pair::new(Lane::default()), Host::new(3));
    let ((id, _), (_, bytes)) = (pair.publish(1, MIB), value(2, MIB));
    keeper.publish(id, &bytes);
    pair.puller.transport.expect(id, pair.source.id);
    pair.send_ahead(id);
    let pull = pair.puller.pull_for(Errand::Backup, id, MIB, &keeper.peer());
    assert!(!pull.still_waits());
    pair.puller.expect_bytes(pull, &bytes);
}

#[test_fork::test]
fn one_that_nobody_wants_is_passed_over_and_keeps_no_memory() {
    let pair = Pair::new(Lane::default());
    let (unwanted, _) = pair.publish(1, 4 * MIB);
    drop(pair.expect(unwanted, 4 * MIB));
    assert_eq!(pair.puller.store.usage().used, 0);
    pair.send_ahead(unwanted);
    pair.source.transport.withdraw(unwanted);
    eventually(|| pair.passed() > 4 * MIB && pair.source.store.usage().used == 0);

    let (id, bytes) = pair.publish(2, MIB);
    let pull = pair.expect(id, MIB);
    pair.send_ahead(id);
    pair.source.transport.withdraw(id);
    pair.puller.expect_bytes(pull, &bytes);
    assert_eq!(pair.proxy.requests.ended.load(SeqCst), 0);
}

/// Bug 6464.
#[test_fork::test]
fn values_that_are_thrown_away_waste_few_bytes() {
    const OFFERS: usize = 400;
    let pair = Pair::new(Lane::default());
    let (mut sent, (id, _)) = (0, pair.publish(1, MIB));
    pair.send_ahead(id);
    for _ in 0..OFFERS {
        eventually(|| pair.passed() > (sent + 1) * MIB);
        pair.puller.transport.expect(id, pair.source.id);
        sent += usize::from(pair.source.transport.send_ahead(id, pair.puller.id));
        thread::sleep(Duration::from_millis(1));
    }
    assert!(sent <= 8 + OFFERS / 64, "{sent} were sent");
    pair.send_ahead(id);
}

#[test_fork::test]
fn a_peer_that_reads_nothing_is_sent_only_what_a_few_sockets_hold() {
    const TRIES: u64 = 400;
    let pair = Pair::new(Lane { counts_by_connection: true, holds_each: true, ..Lane::default() });
    pair.proxy.requests.hold_at.store(MIB / 32, SeqCst);
    let (id, _) = pair.publish(1, 4 * MIB);
    pair.send_ahead(id);
    let goes = |_: &u64| {
        thread::sleep(Duration::from_millis(1));
        pair.source.transport.send_ahead(id, pair.puller.id)
    };
    let sent = (0..TRIES).filter(goes).count();
    assert!(sent < 64, "{sent} were sent");
}

#[test_fork::test]
fn a_connection_that_has_ended_is_replaced() {
    let pair = Pair::new(Lane { cut_at: Some(MIB / 2), ..Lane::default() });
    for serial in 1..=3 {
        let (id, bytes) = pair.publish(serial, MIB);
        let pull = pair.expect(id, MIB);
        pair.send_ahead(id);
        pair.finish(pull, &bytes);
    }
    eventually(|| pair.passed() > 2 * MIB);
}

/// Bug 6461.
#[test_fork::test]
fn the_room_of_a_value_that_has_arrived_is_free_as_soon_as_it_is_withdrawn() {
    let (puller, source) = (Host::new(1), Host::new(2));
    source.transport.introduce(puller.peer());
    // On a busy machine the thread that sent it may not have finished.
    let is_free_at_once = |serial: &u64| {
        let (id, bytes) = value(*serial, MIB);
        eventually(|| source.store.usage().used == 0);
        source.publish(id, &bytes);
        puller.transport.expect(id, source.id);
        let pull = puller.pull_for(Errand::Backup, id, MIB, &source.peer());
        eventually(|| source.transport.send_ahead(id, puller.id));
        puller.expect_bytes(pull, &bytes);
        let warm = source.store.usage().warm;
        source.transport.withdraw(id);
        source.store.usage().used == 0 && source.store.usage().warm >= warm + MIB as u64
    };
    assert!((1..=20).filter(is_free_at_once).count() >= 10);
}

#[test_fork::test]
fn a_receipt_is_read_though_nothing_more_is_sent() {
    // Otherwise the room would come back with fresh pages. On a busy machine it may, now and then.
    let stays_warm = |serial| {
        let pair = Pair::new(Lane::default());
        let (id, bytes) = pair.publish(serial, MIB);
        let pull = pair.expect(id, MIB);
        pair.send_ahead(id);
        pair.source.transport.withdraw(id);
        pair.puller.expect_bytes(pull, &bytes);
        first_room_comes_back_with(&pair.source, &bytes)
    };
    assert!((1..5).any(stays_warm));
}

/// Words, pulls and bytes come in every order, on several connections at once. Some are missing or cancelled.
#[test_fork::test]
fn every_pull_gets_its_own_bytes_whatever_is_sent_ahead_and_when() {
    let (puller, source) = (Host::new(1), Host::new(2));
    source.transport.introduce(puller.peer());
    let contents = Vec::from_iter((0..5).map(|serial| value(serial, (64 << 10) << serial).1));
    let (mut serial, mut sent_ahead) = (0, 0);
    for round in 0..90 {
        let (mut pulls, first) = (HashMap::new(), serial + 1);
        for _ in 0..=round % 4 {
            serial += 1;
            let (id, bytes) = (value(serial, 0).0, &contents[serial as usize % 5]);
            source.publish(id, bytes);
            // A value that is thrown away makes the source rest, so that comes only in the last rounds.
            let is_odd = |every| round >= 60 && serial % every == 0;
            let send = || usize::from(source.transport.send_ahead(id, puller.id));
            let is_early = serial % 2 == 0;
            sent_ahead += if is_early { send() } else { 0 };
            if !is_odd(7) {
                puller.transport.expect(id, source.id);
            }
            let pull = puller.pull_for(Errand::Fetch, id, bytes.len(), &source.peer());
            sent_ahead += if is_early { 0 } else { send() };
            if !is_odd(11) {
                pulls.insert(pull.id(), (pull, bytes));
            }
        }
        eventually(|| pulls.values().all(|(pull, _)| !pull.still_waits()));
        while !pulls.is_empty() {
            let Event::Pulled { pull, blob } = puller.event() else { continue };
            assert!(pulls.remove(&pull).is_none_or(|(_, bytes)| blob.as_slice() == bytes));
        }
        (first..=serial).for_each(|serial| source.transport.withdraw(value(serial, 0).0));
    }
    assert!(sent_ahead > 10, "only {sent_ahead} were sent ahead");
}

/// The kernel can't free half of a huge page while a socket refers to it.
#[test_fork::test]
fn one_that_nobody_asks_for_leaves_no_memory_beside_a_value_that_lives_on() {
    const PULLERS: usize = 24;
    let source = Host::new(1);
    let pullers: Vec<_> = (2..).take(PULLERS).map(Host::new).collect();
    let mut ids = Vec::new();
    for (id, bytes) in (0..2 * PULLERS as u64).map(|serial| value(serial, MIB)) {
        source.publish(id, &bytes);
        ids.push(id);
        // Time for the store to make its next huge page.
        thread::sleep(Duration::from_millis(40));
    }
    for (puller, &id) in pullers.iter().zip(ids.iter().step_by(2)) {
        source.transport.introduce(puller.peer());
        eventually(|| source.transport.send_ahead(id, puller.id));
        source.transport.withdraw(id);
    }
    let freed_at = Instant::now();
    let resident_bytes = || rustix::fs::fstat(&source.store).unwrap().st_blocks as usize * 512;
    eventually(|| resident_bytes() <= (PULLERS + 8) * MIB);
    assert!(freed_at.elapsed() < Duration::from_secs(15));
}
