//! Serving a value whose writer is very quick, or has stopped.

use std::{
    thread,
    time::{Duration, Instant},
};

use moorings_shm::{Room, store::Prefix, stripes};
use tokio::sync::watch;

use crate::{
    harness::*,
    proxy::{Lane, Proxy},
};

/// Publishes a value of which all but the last `unwritten` bytes are in place.
fn begin(source: &Host, seed: u64, len: usize, unwritten: usize) -> watch::Sender<Prefix> {
    let (id, bytes) = value(seed, len);
    let mut filling = source.store.allocate(len as u64, Room::Saved).unwrap().fill(len).remove(0);
    filling.unfinished().copy_from_slice(&bytes);
    filling.advance(len - unwritten);
    let (progress, written) = watch::channel(filling.finished().clone());
    source.transport.publish_growing(id, vec![written]);
    progress
}

/// The writer is the node's loop. If it ever waits for good, the host is lost.
#[test_fork::test]
fn a_writer_that_reports_just_as_requests_arrive_is_never_stuck() {
    let (puller, source) = (Host::new(1), Host::new(2));
    let (progress, (id, bytes)) = (begin(&source, 1, 1000, 0), value(1, 1000));
    let began = Instant::now();
    let is_running = move || began.elapsed() < Duration::from_secs(3);
    // Several, so that one is often just going to sleep on the lock.
    let writers = [(); 4].map(|()| {
        let progress = progress.clone();
        thread::spawn(move || {
            while is_running() {
                progress.send_modify(|_| ());
            }
        })
    });
    // If the source's thread is stuck, dropping it would hang the test rather than fail it.
    let source = std::mem::ManuallyDrop::new(source);
    while is_running() {
        puller.fetch(id, &bytes, &[source.peer()]);
    }
    writers.into_iter().for_each(|writer| writer.join().unwrap());
}

#[test_fork::test]
fn writers_that_stop_half_way_do_not_keep_every_connection_for_long() {
    let (puller, source) = (Host::new(1), Host::new(2));
    let _stopped: Vec<_> = (1..=8)
        .map(|seed| {
            let progress = begin(&source, seed, MIB, MIB / 2);
            (progress, puller.pull(value(seed, 1).0, 0, MIB, &[source.peer()]))
        })
        .collect();
    thread::sleep(Duration::from_millis(300));
    let (id, bytes) = value(9, 1000);
    source.publish(id, &bytes);
    let took = puller.fetch(id, &bytes, &[source.peer()]);
    assert!(took < Duration::from_secs(3), "{took:?}");
}

#[test_fork::test]
fn however_many_writers_have_stopped_none_keeps_a_turn_and_each_can_go_on() {
    for (len, unwritten) in [(300_000, 300_000), (300_000, 100_000), (5 * MIB, 4 * MIB)] {
        let (puller, source) = (Host::new(1), Host::new(2));
        let (mut stopped, count) = (Vec::new(), if len < MIB { 160 } else { 32 });
        for seed in 1..=count {
            let (id, bytes) = value(seed, len);
            let room = source.store.allocate(len as u64, Room::Saved).unwrap();
            let mut filling = room.fill(len).remove(0);
            filling.unfinished().copy_from_slice(&bytes);
            filling.advance(len - unwritten);
            let (progress, written) = watch::channel(filling.finished().clone());
            source.transport.publish_growing(id, vec![written]);
            stopped.push((filling, progress, puller.pull(id, 0, len, &[source.peer()])));
        }
        let (id, bytes) = value(1000, len);
        source.publish(id, &bytes);
        let took = puller.fetch(id, &bytes, &[source.peer()]);
        assert!(took < Duration::from_secs(5), "{took:?}");
        for (seed, (mut filling, progress, pull)) in (1..).zip(stopped.drain(..3)) {
            filling.advance(len);
            progress.send_replace(filling.finished().clone());
            puller.expect_bytes(pull, &value(seed, len).1);
        }
    }
}

#[test_fork::test]
fn each_stripe_travels_as_it_is_written_whatever_the_stripes_before_it_do() {
    let ((id, bytes), puller, source) = (value(1, 16 * MIB - 3), Host::new(1), Host::new(2));
    let proxy = Proxy::on_replies(source.peer(), Lane::default());
    let room = source.store.allocate(bytes.len() as u64, Room::Saved).unwrap();
    let mut fillings = room.fill(stripes::len_for(bytes.len()));
    let (progress, written): (Vec<_>, _) =
        fillings.iter().map(|filling| watch::channel(filling.finished().clone())).unzip();
    source.transport.publish_growing(id, written);
    let pull = puller.pull(id, 0, bytes.len(), std::slice::from_ref(&proxy.peer));
    assert!(fillings.len() > 1);
    for (index, stripe) in Vec::from_iter(stripes::of(bytes.len()).enumerate()).into_iter().rev() {
        assert!(puller.events.try_recv().is_err());
        fillings[index].unfinished().copy_from_slice(&bytes[stripe.clone()]);
        fillings[index].advance(stripe.len());
        progress[index].send_replace(fillings[index].finished().clone());
        eventually(|| proxy.passed() >= bytes.len() - stripe.start);
    }
    puller.expect_bytes(pull, &bytes);
}
