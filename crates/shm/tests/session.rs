//! Both ends of a session, on threads of one process.

use std::{
    fs::File,
    os::{
        fd::{AsFd, AsRawFd},
        unix::fs::FileExt,
    },
    thread,
    time::{Duration, Instant},
};

use moorings_shm::{
    Bellpull, Corrupt, Doorbell, NodeSession, PinIds, RING_BYTES, Signal, Wake, WorkerEnds,
    WorkerSession,
};
use rustix::event::{EventfdFlags, PollFd, PollFlags, Timespec, eventfd, poll};

/// A sleep this long means that a wake-up was lost.
const STUCK: Duration = Duration::from_secs(30);

fn session() -> (Doorbell, NodeSession, WorkerEnds, File) {
    let bell = Doorbell::new().unwrap();
    let (node, file) = NodeSession::create().unwrap();
    let pull = Bellpull::open(bell.descriptors().map(|fd| fd.try_clone_to_owned().unwrap()));
    let worker = WorkerSession::open(file.as_fd(), pull.unwrap()).unwrap();
    (bell, node, worker, file.into())
}

fn rings_within(bell: &Doorbell, timeout: Duration) -> bool {
    let timeout = Timespec::try_from(timeout).unwrap();
    let rung = poll(&mut [PollFd::new(bell, PollFlags::IN)], Some(&timeout)).unwrap() == 1;
    bell.clear();
    rung
}

fn until(signal: &Signal, mut done: impl FnMut() -> bool) {
    loop {
        let (key, start) = (signal.listen(), Instant::now());
        if done() {
            return;
        }
        signal.wait(key, STUCK);
        assert!(start.elapsed() < STUCK, "the worker was not woken");
    }
}

fn noise(mut state: u64) -> impl FnMut() -> u64 {
    move || {
        state = state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        state >> 33
    }
}

/// Sends `total` bytes back, and sleeps whenever it can.
fn echo(bell: &Doorbell, mut node: NodeSession, total: usize) {
    let (mut queue, mut echoed) = (Vec::new(), 0);
    while echoed < total {
        bell.arm(Wake::Urgent);
        assert!(node.has_work(Wake::Urgent) || rings_within(bell, STUCK), "the node was not woken");
        bell.disarm();
        node.read_requests(&mut queue).unwrap();
        let len = node.write_deliveries(&queue).0;
        queue.drain(..len);
        echoed += len;
    }
}

#[test]
fn pieces_of_any_size_come_back_whole_and_no_wake_up_is_lost() {
    let (bell, node, mut worker, _) = session();
    let mut random = noise(1);
    let mut piece = |index| {
        let len = 1 + random() as usize % if index % 500 == 0 { 5 * RING_BYTES } else { 100 };
        (0..len).map(|_| random() as u8).collect()
    };
    let pieces: Vec<Vec<u8>> = (0..20_000).map(&mut piece).collect();
    thread::scope(|scope| {
        scope.spawn(|| echo(&bell, node, pieces.iter().map(Vec::len).sum()));
        for piece in &pieces {
            let (mut sent, mut back) = (0, Vec::new());
            until(worker.session.room_signal(), || {
                sent += worker.requests.write(&piece[sent..], true).unwrap();
                sent == piece.len()
            });
            until(worker.session.delivery_signal(), || {
                worker.deliveries.read(&mut back).unwrap();
                back.len() >= piece.len()
            });
            assert_eq!(&back, piece);
        }
    });
}

#[test]
fn the_bell_rings_only_for_what_the_node_asked_to_hear() {
    let (bell, mut node, mut worker, _) = session();
    let mut rings_for = |len: usize, urgent| {
        worker.requests.write(&vec![0; len], urgent).unwrap();
        rings_within(&bell, Duration::ZERO)
    };
    assert!(!rings_for(1, true), "the node is awake");
    node.read_requests(&mut Vec::new()).unwrap();
    bell.arm(Wake::Urgent);
    assert!(!rings_for(1, false));
    assert!(!node.has_work(Wake::Urgent) && node.has_work(Wake::Anything));
    assert!(rings_for(1, true));
    assert!(!rings_for(1, true), "once for each sleep is enough");
    bell.arm(Wake::Anything);
    assert!(rings_for(1, false));
    bell.arm(Wake::Urgent);
    assert!(rings_for(RING_BYTES / 2, false), "the ring is filling up");
}

#[test]
fn nothing_that_a_worker_writes_harms_the_node() {
    let (mut random, mut refusals) = (noise(2), 0);
    for _ in 0..500 {
        let (_bell, mut node, _worker, file) = session();
        assert!(file.set_len(0).is_err());
        // The table of pins comes last. Its first 8,192 slots stand for the rest.
        let words = file.metadata().unwrap().len() / 8 - ((1 << 24) - 8192);
        // Small numbers pass for positions, and large ones don't.
        let limit = 1 << (random() % 31);
        let garbage: Vec<u8> = (0..words).flat_map(|_| (random() % limit).to_le_bytes()).collect();
        file.write_all_at(&garbage, 0).unwrap();
        assert!(node.write_deliveries(&garbage).0 <= RING_BYTES);
        assert!(node.write_notices(&garbage).0 <= RING_BYTES);
        match node.read_requests(&mut Vec::new()) {
            Ok(len) => assert!(len <= RING_BYTES),
            Err(Corrupt) => refusals += 1,
        }
        node.expel();
    }
    assert!(refusals > 0 && refusals < 500);
}

#[test]
fn a_worker_can_tell_whether_its_last_write_beat_its_expulsion() {
    let (_bell, mut node, mut worker, _) = session();
    worker.requests.write(b"in time", true).unwrap();
    node.read_requests(&mut Vec::new()).unwrap();
    node.expel();
    assert!(worker.session.is_expelled() && !worker.requests.was_cut_off());
    worker.requests.write(b"!", true).unwrap();
    assert!(worker.requests.was_cut_off());
}

#[test]
fn the_nodes_last_look_gets_what_the_worker_takes_to_have_counted() {
    let (_bell, mut node, mut worker, _) = session();
    worker.requests.write(b"in time", true).unwrap();
    node.expel();
    assert!(!worker.requests.was_cut_off());
    worker.requests.write(b"!", true).unwrap();
    assert!(worker.requests.was_cut_off());
    let mut read = Vec::new();
    node.read_requests(&mut read).unwrap();
    assert_eq!(read, b"in time");
}

#[test]
fn both_sides_agree_on_writes_that_race_the_expulsion() {
    for round in 0..2000 {
        let (_bell, mut node, WorkerEnds { mut requests, .. }, _file) = session();
        let writer = thread::spawn(move || {
            let counts = |_: &u32| requests.write(b"x", false) == Ok(1) && !requests.was_cut_off();
            (0..1000).take_while(counts).count()
        });
        let mut read = Vec::new();
        while read.len() < round % 7 {
            node.read_requests(&mut read).unwrap();
            thread::yield_now();
        }
        node.expel();
        node.read_requests(&mut read).unwrap();
        assert_eq!(writer.join().unwrap(), read.len());
    }
}

#[test]
fn a_pin_that_the_node_finds_untaken_after_expelling_is_never_taken() {
    for round in 0..2000 {
        let (_bell, mut node, WorkerEnds { session, .. }, _file) = session();
        let taker = thread::spawn(move || (1..).take_while(|&pin| session.take_pin(pin)).count());
        while node.last_taken_in_slot_of(1) < round % 7 {
            thread::yield_now();
        }
        node.expel();
        let seen = node.last_taken_in_slot_of(1);
        assert!(taker.join().unwrap() as u64 <= seen);
    }
}

#[test]
fn the_node_knows_which_pins_are_taken_in_whatever_order_and_however_many() {
    for at_once in [8000, 20_000] {
        let (_bell, node, WorkerEnds { session, .. }, _file) = session();
        let (mut ids, mut random, mut pins) = (PinIds::default(), noise(3), Vec::new());
        for _ in 0..100_000 {
            pins.push((ids.begin(), false));
            let [taken, ended] = [(); 2].map(|()| random() as usize % pins.len());
            pins[taken].1 = session.take_pin(pins[taken].0);
            if pins.len() > at_once {
                ids.end(pins.swap_remove(ended).0);
            }
        }
        assert!(pins.iter().filter(|(_, is_taken)| !is_taken).count() > at_once / 4);
        for (pin, is_taken) in pins {
            let is_kept = pin <= node.last_taken_in_slot_of(pin);
            assert_eq!(is_kept, is_taken, "{pin:x} among {at_once}");
        }
    }
}

#[test]
fn an_eventfd_that_takes_only_the_doorbells_number_is_not_rung() {
    let bell = Doorbell::new().unwrap();
    let (_node, file) = NodeSession::create().unwrap();
    let descriptors = bell.descriptors().map(|fd| fd.try_clone_to_owned().unwrap());
    let number = descriptors[0].as_raw_fd();
    let pull = Bellpull::open(descriptors).unwrap();
    let mut worker = WorkerSession::open(file.as_fd(), pull).unwrap();
    let programs = eventfd(0, EventfdFlags::NONBLOCK).unwrap();
    #[allow(unsafe_code)]
    // SAFETY: both are open, and the worker's number stays taken until the worker closes it.
    let taken = unsafe { libc::dup2(programs.as_raw_fd(), number) };
    assert_eq!(taken, number);
    bell.arm(Wake::Anything);
    worker.requests.write(b"tide", true).unwrap();
    assert_eq!(rustix::io::read(&programs, &mut [0; 8]), Err(rustix::io::Errno::AGAIN));
}
