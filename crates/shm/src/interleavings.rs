//! The real ring and the real store under loom, which tries the orders in which their threads can
//! run, and the stale values that a weak memory could show them.

use std::{os::fd::AsFd, sync::Arc, time::Duration};

use loom::sync::Notify;

use crate::{
    Bellpull, BlobMut, Doorbell, NodeSession, Room, Shelf, Signal, Store, Wake, WorkerEnds,
    WorkerSession, page_bytes, ring::Ring, sync::thread,
};

const ANY_NUMBER: usize = u8::MAX as usize;

/// Every order in which running threads are interrupted at most `preemptions` times.
fn explore(preemptions: usize, scene: impl Fn() + Send + Sync + 'static) {
    let mut builder = loom::model::Builder::new();
    builder.preemption_bound.get_or_insert(preemptions);
    builder.check(scene);
}

fn sleep_until(signal: &Signal, mut is_ready: impl FnMut() -> bool) {
    loop {
        let key = signal.listen();
        if is_ready() {
            return;
        }
        signal.wait(key, Duration::MAX);
    }
}

#[test]
fn bytes_pass_through_a_ring_that_fills_and_wraps_while_both_ends_sleep() {
    explore(3, || {
        let (ring, room) = (Arc::new(Ring::default()), Arc::new(Signal::default()));
        let (writers_ring, writers_room) = (ring.clone(), room.clone());
        let writer = thread::spawn(move || {
            let (ring, mut written) = (writers_ring, 0);
            for mut rest in [b"tid".as_slice(), b"es"] {
                while !rest.is_empty() {
                    sleep_until(&writers_room, || ring.room(written) != Ok(0));
                    rest = &rest[ring.write(&mut written, rest).unwrap()..];
                    ring.reader.signal.notify();
                }
            }
        });
        let (mut received, mut read) = (Vec::new(), 0);
        while received.len() < 5 {
            sleep_until(&ring.reader.signal, || ring.read(&mut read, &mut received) != Ok(0));
            room.notify();
        }
        assert_eq!(received, b"tides");
        writer.join().unwrap();
    });
}

/// Without the signals, whose fences would hide a position that is published too weakly.
#[test]
fn the_positions_alone_keep_the_two_ends_off_each_others_bytes() {
    explore(ANY_NUMBER, || {
        let ring = Arc::new(Ring::default());
        let writers_ring = ring.clone();
        let writer = thread::spawn(move || {
            let mut written = 0;
            for _ in 0..3 {
                let rest = &b"high tide"[written as usize..];
                writers_ring.write(&mut written, &rest[..3]).unwrap();
            }
            written as usize
        });
        let (mut received, mut read) = (Vec::new(), 0);
        ring.read(&mut read, &mut received).unwrap();
        ring.read(&mut read, &mut received).unwrap();
        let written = writer.join().unwrap();
        ring.read(&mut read, &mut received).unwrap();
        assert_eq!(received, b"high tide"[..written]);
    });
}

#[test]
fn one_notification_wakes_every_listener() {
    explore(3, || {
        let ring = Arc::new(Ring::default());
        let listeners = [ring.clone(), ring.clone()].map(|ring| {
            let has_bytes = move |ring: &Ring| ring.read(&mut 0, &mut Vec::new()) == Ok(1);
            thread::spawn(move || sleep_until(&ring.reader.signal, || has_bytes(&ring)))
        });
        ring.write(&mut 0, b"!").unwrap();
        ring.reader.signal.notify();
        listeners.into_iter().for_each(|listener| listener.join().unwrap());
    });
}

fn session() -> (Doorbell, NodeSession, WorkerEnds) {
    let (doorbell, (node, file)) = (Doorbell::new().unwrap(), NodeSession::create().unwrap());
    let bell = Bellpull::open(doorbell.descriptors().map(|fd| fd.try_clone_to_owned().unwrap()));
    (doorbell, node, WorkerSession::open(file.as_fd(), bell.unwrap()).unwrap())
}

fn has_rung(doorbell: &Doorbell) -> bool {
    rustix::io::read(doorbell, &mut [0; 8]).is_ok()
}

#[test]
fn a_node_that_is_going_to_sleep_sees_a_request_or_is_rung() {
    for (wake, is_urgent) in [(Wake::Urgent, true), (Wake::Anything, false)] {
        explore(ANY_NUMBER, move || {
            let (doorbell, node, mut worker) = session();
            let worker = thread::spawn(move || worker.requests.write(b"!", is_urgent));
            doorbell.arm(wake);
            let has_seen = node.has_work(wake);
            assert_eq!(worker.join().unwrap(), Ok(1));
            assert!(has_seen || has_rung(&doorbell));
        });
    }
}

#[test]
fn a_node_that_has_filled_a_ring_sees_new_room_or_is_rung() {
    explore(ANY_NUMBER, || {
        let (doorbell, mut node, mut worker) = session();
        let worker = thread::spawn(move || worker.notices.read(&mut Vec::new()));
        assert_eq!(node.write_notices(b"tides").0, 4);
        doorbell.arm(Wake::Urgent);
        let has_seen = node.has_work(Wake::Urgent);
        assert!(worker.join().unwrap() == Ok(0) || has_seen || has_rung(&doorbell));
    });
}

#[test]
fn a_shelved_pin_goes_whole_to_the_worker_or_back_to_the_node() {
    explore(3, || {
        let (shelf, pin) = (Arc::new(Shelf::default()), |id| (id, [id; 3]));
        shelf.lay(2, pin(1));
        let workers = shelf.clone();
        let worker = thread::spawn(move || workers.take(2));
        // Another key has its place for a while, and then the first comes again.
        let is_first_back = shelf.take_back(2, 1);
        shelf.lay(4, pin(2));
        assert!(shelf.take_back(4, 2));
        shelf.lay(2, pin(3));
        let mut all = Vec::from_iter(worker.join().unwrap());
        all.extend(is_first_back.then_some(pin(1)));
        all.extend(shelf.take_back(2, 3).then_some(pin(3)));
        all.sort();
        assert_eq!(all, [pin(1), pin(3)]);
    });
}

fn pages(count: u64) -> u64 {
    count * page_bytes() as u64
}

/// Takes a page, waiting for the store's word that there is room if need be.
fn await_page(store: &Store) -> BlobMut {
    let freed = Arc::new(Notify::new());
    let for_store = freed.clone();
    store.on_release(move || for_store.notify());
    loop {
        match store.allocate(pages(1), Room::Saved) {
            Some(blob) => return blob,
            None => freed.wait(),
        }
    }
}

#[test]
fn no_value_is_overwritten_by_another_or_punched_out_by_the_reclaimer() {
    explore(3, || {
        let store = Store::new(pages(2)).unwrap();
        // The pool is now over its limit, so the reclaimer punches while the writers allocate.
        drop([2, 1].map(|count| store.allocate(pages(count), Room::Fetched).unwrap()));
        let fill_and_check = |store: &Store, mut blob: BlobMut, byte| {
            blob.as_mut_slice().fill(byte);
            // Loom changes threads only at a lock.
            store.usage();
            assert!(blob.freeze().as_slice().iter().all(|found| *found == byte));
        };
        let others = store.clone();
        let other = thread::spawn(move || {
            // It may be refused until the punch is over, and only one caller can be told of that.
            if let Some(blob) = others.allocate(pages(1), Room::Saved) {
                fill_and_check(&others, blob, 1);
            }
        });
        fill_and_check(&store, await_page(&store), 2);
        other.join().unwrap();
        assert_eq!(store.usage().used, 0);
    });
}

#[test]
fn whoever_was_refused_hears_when_there_is_room() {
    explore(4, || {
        let store = Store::new(pages(1)).unwrap();
        let only = store.allocate(pages(1), Room::Saved).unwrap();
        let dropper = thread::spawn(move || drop(only));
        await_page(&store);
        dropper.join().unwrap();
    });
}

#[test]
fn a_fenced_value_gives_back_its_memory_but_not_its_place() {
    explore(4, || {
        let store = Store::new(pages(1)).unwrap();
        let blob = store.allocate(pages(1), Room::Saved).unwrap().lend();
        let (_fence, place) = (blob.fence().unwrap(), blob.offset());
        let dropper = thread::spawn(move || drop(blob));
        assert_ne!(await_page(&store).offset(), place);
        dropper.join().unwrap();
    });
}
