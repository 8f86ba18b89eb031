//! How soon memory comes back, and what the bookkeeping costs, on a healthy cluster.

use std::time::Duration;

use clap::Parser;
use moorings_protocol::{CallId, Event, Handle, Outcome, Settings, WorkerId};
use moorings_sim::{
    cluster::{Cluster, Notice, Tag},
    load::Load,
};

const IN_TIME: Duration = Duration::from_secs(2);

/// A cluster with one worker on each host.
struct Ring {
    cluster: Cluster,
    workers: Vec<WorkerId>,
}

impl Ring {
    fn new(hosts: usize) -> Self {
        let mut cluster = Cluster::started(hosts as u64, hosts, Settings::default());
        Self { workers: (0..hosts).map(|host| cluster.add_worker(host)).collect(), cluster }
    }

    fn next_event(&mut self) -> Event {
        let deadline = self.cluster.now + IN_TIME;
        loop {
            match self.cluster.notices.pop_front() {
                Some(Notice::ForWorker(event, _)) => return event,
                Some(Notice::Discarded { value, .. }) => panic!("{value} was freed early"),
                Some(_) => {}
                None => assert!(self.cluster.step(deadline), "the worker was never answered"),
            }
        }
    }

    fn put(&mut self, host: usize) -> Handle {
        let (worker, call) = (self.workers[host], CallId(0));
        self.cluster.write_draft(host, worker, call, Tag(0));
        self.cluster.call(host, |node| node.put(worker, call, 1000)).unwrap();
        match self.next_event() {
            Event::Done { result: Ok(Outcome::Handle(handle)), .. } => handle,
            other => panic!("a put ended with {other:?}"),
        }
    }

    fn drop(&mut self, host: usize, handles: &[Handle]) {
        for handle in handles {
            self.cluster.call(host, |node| node.drop_handle(self.workers[host], *handle)).unwrap();
        }
    }

    /// Returns the host that has the handles now.
    fn pass_on(&mut self, host: usize, handles: &[Handle]) -> usize {
        let next = (host + 1) % self.workers.len();
        let (from, to) = (self.workers[host], self.workers[next]);
        self.cluster.call(host, |node| node.send(from, to, handles, Vec::new())).unwrap();
        self.drop(host, handles);
        assert!(matches!(self.next_event(), Event::Deliver { receiver, .. } if receiver == to));
        next
    }

    fn assert_freed_in_time(&mut self) {
        let dropped_at = self.cluster.now;
        let has_bytes = |cluster: &Cluster| {
            cluster.machines.iter().flat_map(|m| &m.process).any(|p| !p.store.is_empty())
        };
        while has_bytes(&self.cluster) {
            assert!(self.cluster.step(dropped_at + IN_TIME), "with {} hosts", self.workers.len());
        }
        println!("{} hosts: freed in {:.0?}", self.workers.len(), self.cluster.now - dropped_at);
        while self.cluster.step(dropped_at + IN_TIME * 2) {}
        self.cluster.check_empty().unwrap();
    }
}

#[test]
fn a_chain_of_ten_thousand_hops_is_freed_within_two_seconds() {
    for hosts in [2, 3, 8, 60, 200] {
        let mut ring = Ring::new(hosts);
        let handle = ring.put(0);
        let last = (0..10_000).fold(0, |host, _| ring.pass_on(host, &[handle]));
        ring.drop(last, &[handle]);
        ring.assert_freed_in_time();
    }
}

#[test]
fn a_nest_a_hundred_deep_is_freed_within_two_seconds() {
    for hosts in [2, 3, 8, 60] {
        let mut ring = Ring::new(hosts);
        let (mut host, mut nest) = (0, vec![ring.put(0)]);
        for _ in 1..100 {
            host = ring.pass_on(host, &nest);
            nest.push(ring.put(host));
        }
        ring.drop(host, &nest);
        ring.assert_freed_in_time();
    }
}

fn load(arguments: &str) -> Load {
    #[derive(Parser)]
    struct Command {
        #[command(flatten)]
        load: Load,
    }
    Command::parse_from(["load"].into_iter().chain(arguments.split_whitespace())).load
}

#[test]
fn the_full_load_costs_a_tenth_of_a_message_and_forty_bytes_a_handoff() {
    let figures = load("--seconds 5").run().unwrap();
    println!("{figures}");
    assert!(figures.handoffs > 5 * 195_000 && figures.live_handles > 2_950_000);
    let (messages, bytes) = figures.per_handoff(figures.bookkeeping);
    assert!(messages <= 0.1 && bytes <= 40.0);
    assert!(figures.time_to_free(0.99, 0) <= IN_TIME);
}

#[test]
fn a_crash_pins_nothing_where_weights_would_pin_most() {
    let small = "--hosts 20 --workers 200 --values 2000 --handles-per-value 50 --seconds 1 \
                 --handoffs-per-s 20000 --puts-per-s 100 --rivals";
    for (crash, pins) in [("", false), ("--crash workers", true), ("--crash hosts", true)] {
        let figures = load(&format!("{small} {crash}")).run().unwrap();
        assert_eq!(figures.bytes_left, 0);
        for pinned in figures.rivals.iter().filter_map(|(_, _, pinned)| *pinned) {
            assert_eq!(pinned > figures.bytes_at_crash / 2, pins, "{figures}");
        }
    }
}

#[test]
fn a_load_with_crashes_and_pauses_frees_nothing_early_or_late() {
    let small = "--hosts 40 --workers 400 --values 3000 --handles-per-value 20 --seconds 1 \
                 --handoffs-per-s 10000 --puts-per-s 100 --faults";
    let figures = load(small).run().unwrap();
    assert!(figures.frees_after_faults.iter().all(|frees| frees.len() > 100), "{figures}");
}
