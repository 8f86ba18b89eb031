//! Sending a value before it is asked for.

use std::{
    collections::HashMap,
    sync::atomic::Ordering::SeqCst,
    thread,
    time::{Duration, Instant},
};

use moorings_transport::Event;
use moorings_types::ValueId;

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
        // Nothing shows when `warm` has ended, and a pull before then would dial again.
        let (id, bytes) = value(0, 1);
        source.publish(id, &bytes);
        puller.fetch(id, &bytes, std::slice::from_ref(&proxy.peer));
        source.transport.withdraw(id);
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

#[test_fork::test]
fn a_value_that_came_ahead_travels_once() {
    let pair = Pair::new(Lane::default());
    for serial in 1..=3 {
        let (id, bytes) = pair.send_ahead(serial, MIB);
        // The source would now say that it lacks the value, if it were asked.
        pair.source.transport.withdraw(id);
        pair.fetch(id, &bytes);
    }
    assert!(pair.proxy.passed() < 3 * MIB + 10_000);
    assert_eq!(pair.proxy.connections.load(SeqCst), 1);
}

#[test_fork::test]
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

#[test_fork::test]
fn wrong_guesses_waste_few_bytes_and_right_ones_cost_nothing() {
    const PUTS: usize = 200;
    let pair = Pair::new(Lane::default());
    let [(guess, bytes), (other, other_bytes)] = [value(1, MIB), value(2, 100)];
    pair.source.publish(guess, &bytes);
    pair.source.publish(other, &other_bytes);
    let offer_soon = || {
        // The source may not yet be waiting for the next request.
        thread::sleep(Duration::from_millis(2));
        pair.source.transport.send_ahead(guess, pair.puller.id)
    };
    // Far more than would go if these counted as wasted.
    let taken = (0..PUTS).filter(|_| (offer_soon(), pair.fetch(guess, &bytes)).0).count();
    assert!(taken > PUTS / 4, "only {taken} went ahead");

    let before = pair.proxy.passed();
    for _ in 0..PUTS {
        offer_soon();
        pair.fetch(other, &other_bytes);
    }
    let wasted = pair.proxy.passed() - before;
    assert!(wasted < (8 + PUTS / 64 + 1) * MIB, "{wasted} bytes were wasted");
}

#[test_fork::test]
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

#[test_fork::test]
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

/// Requests cross with what is sent ahead, on several connections at once, and some are cancelled.
#[test_fork::test]
fn both_ends_stay_in_step_whatever_is_sent_ahead_and_when() {
    let (puller, source) = (Host::new(1), Host::new(2));
    let values: Vec<_> = (0..5).map(|serial| value(serial, (256 << 10) << serial)).collect();
    values.iter().for_each(|(id, bytes)| source.publish(*id, bytes));
    let mut sent_ahead = 0;
    for round in 0..300 {
        let mut pulls = HashMap::new();
        for turn in 0..=round % 4 {
            let (guess, _) = values[(round + turn) % 5];
            // Each offer earns a little of what wrong guesses have used up.
            let is_sent = (0..100).any(|_| source.transport.send_ahead(guess, puller.id));
            sent_ahead += usize::from(is_sent);
            let (id, bytes) = &values[(round + turn + round / 5 % 2) % 5];
            let offset = usize::from(round % 7 == 0);
            let pull = puller.pull(*id, offset, bytes.len() - offset, &[source.peer()]);
            if (round + turn) % 11 > 0 {
                pulls.insert(pull.id(), (pull, &bytes[offset..]));
            }
        }
        while !pulls.is_empty() {
            let Event::Pulled { pull, blob } = puller.event() else { panic!("it was published") };
            assert!(pulls.remove(&pull).is_none_or(|(_, bytes)| blob.as_slice() == bytes));
        }
    }
    assert!(sent_ahead > 100, "only {sent_ahead} were sent ahead");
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
        puller.transport.warm(source.peer());
        eventually(|| source.transport.send_ahead(id, puller.id));
        source.transport.withdraw(id);
    }
    let freed_at = Instant::now();
    let resident_bytes = || rustix::fs::fstat(&source.store).unwrap().st_blocks as usize * 512;
    eventually(|| resident_bytes() <= (PULLERS + 8) * MIB);
    assert!(freed_at.elapsed() < Duration::from_secs(15));
}

#[test_fork::test]
fn a_source_that_lost_a_race_can_send_ahead_again() {
    let (pair, quicker) = (Pair::new(Lane::default()), Host::new(3));
    let (id, bytes) = pair.send_ahead(1, MIB);
    pair.fetch(id, &bytes);
    quicker.publish(id, &bytes);
    pair.proxy.hold();
    pair.puller.fetch(id, &bytes, &[pair.proxy.peer.clone(), quicker.peer()]);
    eventually(|| pair.proxy.connections.load(SeqCst) == 2);
    pair.proxy.release();
    eventually(|| pair.proxy.replies.ended.load(SeqCst) == 1);
    let before = pair.proxy.passed();
    // The source may first try the old connection, whose end it has yet to see.
    eventually(|| {
        pair.source.transport.send_ahead(id, pair.puller.id);
        pair.proxy.passed() > before + 10_000
    });
    pair.fetch(id, &bytes);
}
