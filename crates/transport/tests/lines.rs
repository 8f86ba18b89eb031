//! Many hosts that want one value at once.
//!
//! The hosts share one address space, and so its lock, as real ones don't. With several crowds
//! faulting in pages together, a handshake took long enough to pass for silence. So these tests have
//! a process of their own, and take turns.

#[allow(dead_code)]
#[path = "sockets/harness.rs"]
mod harness;
#[allow(dead_code)]
#[path = "sockets/proxy.rs"]
mod proxy;

use std::{
    sync::{Mutex, MutexGuard, PoisonError, atomic::Ordering::SeqCst},
    thread,
    time::{Duration, Instant},
};

use moorings_shm::{Room, stripes};
use moorings_transport::{Errand, Event, Pull};
use moorings_types::ValueId;

use crate::{
    harness::*,
    proxy::{FRAME_BYTES, Lane, Proxy},
};

const LARGE: usize = 40 * MIB + 5;

/// Host 0 has the value. All that hosts send passes through proxies, and is counted there.
struct Crowd {
    hosts: Vec<Host>,
    /// In front of each host, for those that follow it.
    proxies: Vec<Proxy>,
    /// Each host's own way to host 0.
    sources: Vec<Proxy>,
    value: ValueId,
    bytes: Vec<u8>,
    _turn: MutexGuard<'static, ()>,
}

impl Crowd {
    fn new(count: u32, len: usize, lane: impl Fn(u32) -> Lane) -> Self {
        static TURN: Mutex<()> = Mutex::new(());
        let _turn = TURN.lock().unwrap_or_else(PoisonError::into_inner);
        let (value, bytes) = value(1, len);
        let hosts: Vec<_> = (0..count).map(Host::new).collect();
        let proxies: Vec<_> =
            hosts.iter().map(|host| Proxy::on_replies(host.peer(), lane(host.id.0))).collect();
        let sources = hosts.iter().map(|_| Proxy::on_replies(hosts[0].peer(), lane(0))).collect();
        for host in &hosts[1..] {
            // A virtual machine's fresh pages can take long enough to pass for silence too.
            let room = host.store.allocate(len as u64, Room::Fetched).unwrap();
            room.prefaulter().prefault(0..len as u64);
            proxies.iter().for_each(|proxy| host.transport.warm(proxy.peer.clone()));
        }
        hosts[0].publish(value, &bytes);
        Self { hosts, proxies, sources, value, bytes, _turn }
    }

    /// A chain from host 1 to the last, which can't get beyond 3 MiB until it is released.
    fn chain(count: u32, lane: impl Fn(u32) -> Lane) -> (Self, Vec<Pull>) {
        Self::new(count, LARGE, lane).in_a_chain()
    }

    fn in_a_chain(self) -> (Self, Vec<Pull>) {
        let (count, crowd) = (self.hosts.len(), self);
        crowd.sources[1].replies.hold_at.store(3 * MIB, SeqCst);
        let join = |host: usize| {
            let pull = crowd.pull(host);
            eventually(|| crowd.bytes_sent(host - 1) > MIB);
            pull
        };
        let pulls = (1..count).map(join).collect();
        (crowd, pulls)
    }

    fn release(&self) {
        self.sources[1].release();
    }

    fn pull(&self, host: usize) -> Pull {
        let Host { store, transport, .. } = &self.hosts[host];
        let into = store.allocate(self.bytes.len() as u64, Room::Fetched).unwrap();
        transport.pull_for(Errand::Fetch, self.value, into, vec![self.sources[host].peer.clone()])
    }

    fn expect_bytes(&self, host: usize) {
        loop {
            match self.hosts[host].event() {
                Event::Pulled { blob, .. } => return assert!(blob.as_slice() == self.bytes),
                Event::Lacking { source, .. } => assert_ne!(source.0, 0),
                other => panic!("{other:?}"),
            }
        }
    }

    fn bytes_sent(&self, host: usize) -> usize {
        match host {
            0 => self.sources.iter().map(Proxy::passed).sum(),
            _ => self.proxies[host].passed(),
        }
    }

    fn copies_sent(&self, host: usize) -> f64 {
        self.bytes_sent(host) as f64 / self.bytes.len() as f64
    }

    fn expect_no_memory_kept(&self) {
        eventually(|| self.hosts[1..].iter().all(|host| host.store.usage().used == 0));
    }
}

fn sound(_: u32) -> Lane {
    Lane::default()
}

#[test]
fn each_host_sends_a_large_value_once_and_before_it_has_it_all() {
    let crowd = Crowd::new(6, LARGE, sound);
    crowd.hosts.iter().for_each(|host| host.transport.keep_places_in_lines());
    let (crowd, pulls) = crowd.in_a_chain();
    crowd.release();
    (1..6).for_each(|host| crowd.expect_bytes(host));
    let sent = Vec::from_iter((0..5).map(|host| crowd.copies_sent(host)));
    assert!(sent.iter().all(|copies| (1.0..1.2).contains(copies)), "{sent:?}");
    drop(pulls);
    crowd.expect_no_memory_kept();
}

#[test]
fn each_stripe_of_a_very_large_value_has_a_chain_that_outlasts_a_lie() {
    let slow = || Lane { rest: Duration::from_millis(2), ..Lane::default() };
    let lane = |host| Lane { flip_at: (host > 0).then_some(50 * MIB), ..slow() };
    let crowd = Crowd::new(4, 136 * MIB + 5, lane);
    let pulls: Vec<_> = (1..4).map(|host| crowd.pull(host)).collect();
    (1..4).for_each(|host| crowd.expect_bytes(host));
    // One copy, and part of a stripe again for each host whose bytes were altered.
    assert!((1.0..1.8).contains(&crowd.copies_sent(0)), "{}", crowd.copies_sent(0));
    drop(pulls);
    crowd.expect_no_memory_kept();
}

#[test]
fn a_shorter_value_spreads_in_a_tree() {
    let lane = |host| Lane {
        rest: Duration::from_millis(2),
        // The source stays busy until all have joined its line.
        hold_at: if host == 0 { MIB } else { 0 }.into(),
        counts_by_connection: true,
        holds_each: true,
        ..Lane::default()
    };
    let crowd = Crowd::new(8, 24 * MIB, lane);
    crowd.hosts.iter().for_each(|host| host.transport.keep_places_in_lines());
    let (handshake, stripes) = (proxy::handshake_bytes().1, stripes::of(24 * MIB).len());
    let has_answered_each_stripe = |source: &Proxy| {
        source.passed() >= source.connections.load(SeqCst) * handshake + stripes * FRAME_BYTES
    };
    let _pulls: Vec<_> = (1..8).map(|host| crowd.pull(host)).collect();
    eventually(|| crowd.sources[1..].iter().all(has_answered_each_stripe));
    crowd.sources.iter().for_each(Proxy::release);
    (1..8).for_each(|host| crowd.expect_bytes(host));
    let tenths = |host| (crowd.copies_sent(host) * 10.0).round() as u32;
    let mut sent: Vec<_> = (0..8).map(tenths).collect();
    sent[1..].sort_unstable();
    assert_eq!(sent, [20, 0, 0, 0, 0, 10, 20, 20]);
}

#[test]
fn only_the_host_behind_a_broken_silent_or_lying_one_goes_back_to_the_source() {
    let faults: [fn(usize) -> Lane; 3] = [
        |place| Lane { cut_at: Some(place), ..Lane::default() },
        |place| Lane { hold_at: place.into(), ..Lane::default() },
        |place| Lane { flip_at: Some(place), ..Lane::default() },
    ];
    let stripes = stripes::of(LARGE).len();
    for fault in faults {
        let fault = || Lane {
            counts_by_connection: true,
            further_strikes: stripes - 1,
            ..fault(9 * MIB / stripes)
        };
        let (crowd, pulls) =
            Crowd::chain(6, |host| if host == 2 { fault() } else { Lane::default() });
        crowd.release();
        (1..6).for_each(|host| crowd.expect_bytes(host));
        assert!((1.5..2.0).contains(&crowd.copies_sent(0)), "{}", crowd.copies_sent(0));
        drop(pulls);
        crowd.expect_no_memory_kept();
    }
}

#[test]
fn a_cancelled_pull_frees_its_memory_at_once_and_those_behind_carry_on() {
    let (crowd, mut pulls) = Crowd::chain(4, sound);
    let cancelled_at = Instant::now();
    drop(pulls.remove(1));
    eventually(|| crowd.hosts[2].store.usage().used == 0);
    assert!(cancelled_at.elapsed() < Duration::from_secs(1));
    // Its place in line is not its new pull's, or the two last would wait for each other.
    pulls.push(crowd.pull(2));
    crowd.release();
    (1..4).for_each(|host| crowd.expect_bytes(host));
}

#[test]
fn a_host_that_gets_nothing_does_not_keep_others_waiting() {
    let (crowd, _pulls) = Crowd::chain(3, sound);
    crowd.expect_bytes(2);
    crowd.release();
    crowd.expect_bytes(1);
}

#[test]
fn a_source_that_is_idle_again_serves_the_next_host_itself() {
    let crowd = Crowd::new(3, LARGE, sound);
    for host in 1..3 {
        let _pull = crowd.pull(host);
        crowd.expect_bytes(host);
        thread::sleep(Duration::from_millis(200));
    }
    assert!(crowd.copies_sent(0) >= 2.0 && crowd.hosts[2].events.try_recv().is_err());
    assert!(crowd.proxies[1].passed() <= 2 * proxy::handshake_bytes().1);
}
