//! Where plain puts go when their values are fetched in a pattern. `--nocapture` has the figures.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use moorings_protocol::{CallId, Event, Flaw, Handle, Outcome, Settings, Time, WorkerId};
use moorings_sim::cluster::{Cluster, Notice, Tag, Voters};

const MB: u64 = 1 << 20;
const STEP: Duration = Duration::from_millis(500);

/// The putter's host, the consumer's, and the size.
type Exchange = (usize, usize, u64);

/// One rank on each host. A consumer fetches each value and drops it, and the putter keeps it until told.
struct Ranks {
    cluster: Cluster,
    workers: Vec<WorkerId>,
    calls: u64,
    /// Each open put's consumer, and when it began.
    puts: BTreeMap<CallId, (usize, Time)>,
    /// Each open fetch's handle, and the bytes that it must give.
    fetches: BTreeMap<CallId, (Handle, Tag)>,
    held: Vec<(WorkerId, Handle)>,
    /// Of the last step: how many values their consumers lacked, and the longest put.
    second_transfers: usize,
    longest_put: Duration,
}

impl Ranks {
    fn new(hosts: usize, settings: Settings) -> Self {
        Self::on(Cluster::started(0, hosts, settings))
    }

    fn on(mut cluster: Cluster) -> Self {
        let workers = (0..cluster.machines.len()).map(|host| cluster.add_worker(host)).collect();
        let (calls, puts, fetches, held, second_transfers, longest_put) = Default::default();
        Self { cluster, workers, calls, puts, fetches, held, second_transfers, longest_put }
    }

    fn call_id(&mut self) -> CallId {
        self.calls += 1;
        CallId(self.calls)
    }

    fn step(&mut self, exchanges: &[Exchange]) {
        (self.second_transfers, self.longest_put) = Default::default();
        for &(host, consumer, size) in exchanges {
            let (worker, call) = (self.workers[host], self.call_id());
            self.puts.insert(call, (consumer, self.cluster.now));
            self.cluster.write_draft(host, worker, call, Tag(call.0));
            self.cluster.call(host, |node| node.put(worker, call, size)).unwrap();
        }
        let until = self.cluster.now + STEP;
        while self.cluster.step(until) {
            while let Some(notice) = self.cluster.notices.pop_front() {
                if let Notice::ForWorker(event, bytes) = notice {
                    self.on_event(event, bytes);
                }
            }
        }
        assert!(self.puts.is_empty());
    }

    fn on_event(&mut self, event: Event, bytes: Option<Tag>) {
        match event {
            Event::Done { worker, call, result } => {
                let host = self.cluster.log.machine_of(worker.node);
                if let Outcome::Handle(handle) = result.unwrap() {
                    let (consumer, began) = self.puts.remove(&call).unwrap();
                    self.longest_put = self.longest_put.max(self.cluster.now - began);
                    self.second_transfers += usize::from(!self.cluster.has(consumer, handle.value));
                    self.held.push((worker, handle));
                    let (to, body) = (self.workers[consumer], call.0.to_le_bytes().to_vec());
                    self.cluster.call(host, |it| it.send(worker, to, vec![handle], body)).unwrap();
                } else {
                    let (handle, expected) = self.fetches.remove(&call).unwrap();
                    assert_eq!(bytes, Some(expected));
                    self.cluster.call(host, |node| node.drop_handle(worker, handle)).unwrap();
                }
            }
            Event::Deliver { receiver, handles, body, .. } => {
                let (host, call) = (self.cluster.log.machine_of(receiver.node), self.call_id());
                let expected = Tag(u64::from_le_bytes(*body.first_chunk().unwrap()));
                self.fetches.insert(call, (handles[0], expected));
                self.cluster.call(host, |node| node.fetch(receiver, call, handles[0])).unwrap();
            }
            _ => {}
        }
    }

    fn drop_all(&mut self) {
        for (worker, handle) in std::mem::take(&mut self.held) {
            let host = self.cluster.log.machine_of(worker.node);
            self.cluster.call(host, |node| node.drop_handle(worker, handle)).unwrap();
        }
    }

    fn repeat(&mut self, steps: usize, exchanges: &[Exchange]) {
        for _ in 0..steps {
            self.drop_all();
            self.step(exchanges);
        }
    }

    /// The pairs of hosts whose deaths together would lose a value that is held.
    fn fatal_pairs(&self) -> usize {
        let keepers = |(_, handle): &(WorkerId, Handle)| {
            BTreeSet::from_iter(self.cluster.log.view.group_of(handle.value).unwrap().named())
        };
        BTreeSet::from_iter(self.held.iter().map(keepers)).len()
    }

    /// The most that any one host has.
    fn aimed_groups(&self) -> usize {
        let view = &self.cluster.log.view;
        let of =
            |it: &WorkerId| view.open_groups_of(it.node).filter(|it| it.1.aim.is_some()).count();
        self.workers.iter().map(of).max().unwrap()
    }

    fn bytes_kept_by(&self, host: usize) -> u64 {
        let (view, node) = (&self.cluster.log.view, self.workers[host].node);
        let held = self.held.iter().map(|(_, handle)| handle);
        held.filter(|it| view.group_of(it.value).unwrap().names(node)).map(|it| it.size).sum()
    }
}

/// Each host puts a tile for the first of these neighbours, and a field for each of the rest.
fn grid(hosts: usize, shifts: &[usize]) -> Vec<Exchange> {
    let of = |host| {
        let sizes = [MB].into_iter().chain([16 << 10].repeat(shifts.len()));
        shifts.iter().zip(sizes).map(move |(shift, size)| (host, (host + shift) % hosts, size))
    };
    (0..hosts).flat_map(of).collect()
}

#[test]
fn each_put_of_a_step_goes_to_its_own_neighbour_and_all_is_freed() {
    for (hosts, copies) in [(4, 2), (12, 2), (12, 3)] {
        let mut ranks = Ranks::new(hosts, Settings { copies, ..Settings::default() });
        ranks.repeat(12, &grid(hosts, &[1, hosts - 1, hosts / 2, hosts / 2, hosts / 2 + 1]));
        assert_eq!((ranks.second_transfers, ranks.fetches.len()), (0, 0), "{hosts} hosts");
        ranks.repeat(4, &[]);
        ranks.cluster.check_empty().unwrap();
    }
}

#[test]
fn a_host_learns_no_more_than_six_neighbours() {
    let (mut ranks, all) = (Ranks::new(16, Settings::default()), Vec::from_iter(1..16));
    ranks.repeat(20, &grid(16, &all));
    assert_eq!(ranks.aimed_groups(), 6);
}

#[test]
fn former_neighbours_make_way_only_once_they_keep_nothing() {
    let to = |hosts: &[usize]| Vec::from_iter(hosts.iter().map(|host| (0, *host, MB)));
    let mut ranks = Ranks::new(16, Settings::default());
    let groups = ranks.cluster.log.view.open_groups_of(ranks.workers[0].node);
    let backups = BTreeSet::from_iter(groups.flat_map(|(_, group)| group.named()));
    let others = Vec::from_iter((1..16).filter(|it| !backups.contains(&ranks.workers[*it].node)));
    let (first, second) = (to(&others[..6]), to(&others[6..12]));
    ranks.repeat(20, &first);
    assert_eq!((ranks.second_transfers, ranks.fatal_pairs()), (0, 6));

    let kept = std::mem::take(&mut ranks.held);
    ranks.repeat(150, &second);
    assert_eq!((ranks.second_transfers, ranks.aimed_groups()), (6, 6));
    ranks.held.extend(kept);
    ranks.repeat(30, &second);
    assert_eq!((ranks.second_transfers, ranks.fatal_pairs()), (0, 6));
}

#[test]
fn random_consumers_open_no_groups() {
    let (mut ranks, mut rng) = (Ranks::new(20, Settings::default()), fastrand::Rng::with_seed(0));
    for _ in 0..60 {
        ranks.repeat(1, &Vec::from_iter((0..20).map(|host| (host, rng.usize(..20), MB))));
    }
    assert_eq!(ranks.aimed_groups(), 0);
}

#[test]
fn a_host_that_many_feed_does_not_become_their_backup() {
    let mut ranks = Ranks::new(20, Settings::default());
    ranks.repeat(20, &Vec::from_iter((1..20).map(|host| (host, 0, MB))));
    assert_eq!(ranks.aimed_groups(), 0);
}

#[test]
fn a_neighbour_in_the_same_rack_is_never_the_backup() {
    let mut cluster = Cluster::new(0, 6, Settings::default(), Voters::Arbiters(1));
    for host in 0..6 {
        cluster.machines[host].rack = Some((host % 3).to_string());
        cluster.boot_at(host, STEP * host as u32);
    }
    while cluster.step(STEP * 20) {}
    let mut ranks = Ranks::on(cluster);
    ranks.repeat(12, &grid(6, &[3, 1]));
    let view = &ranks.cluster.log.view;
    let spans = |it: &Handle| view.spans_racks(&view.group_of(it.value).unwrap().keepers);
    assert!(ranks.held.iter().all(|(_, handle)| spans(handle)));
    assert_eq!(ranks.second_transfers, 6);
}

#[test]
fn only_one_put_waits_for_a_neighbour_that_falls_silent() {
    let (mut ranks, exchange) = (Ranks::new(8, Settings::default()), [(1, 6, MB)]);
    ranks.repeat(12, &exchange);
    let (usual, now) = (ranks.longest_put, ranks.cluster.now);
    assert_eq!(ranks.second_transfers, 0);
    ranks.cluster.pause(6, now + STEP * 20);
    ranks.repeat(1, &exchange);
    assert!(ranks.longest_put < Duration::from_millis(200));
    for _ in 0..18 {
        ranks.repeat(1, &exchange);
        assert!(ranks.longest_put < usual + Duration::from_millis(20), "{:?}", ranks.longest_put);
    }
    ranks.repeat(20, &exchange);
    assert_eq!((ranks.second_transfers, ranks.fetches.len()), (0, 0));
}

#[test]
fn values_that_their_putter_keeps_do_not_fill_the_consumer() {
    const STORE_BYTES: u64 = 400 * MB;
    let kept_by_the_consumer = |flaw| {
        let mut ranks =
            Ranks::new(4, Settings { store_bytes: STORE_BYTES, flaw, ..<_>::default() });
        (0..180).for_each(|_| ranks.step(&[(0, 1, MB)]));
        ranks.bytes_kept_by(1)
    };
    assert!(kept_by_the_consumer(None) <= STORE_BYTES / 4);
    assert!(kept_by_the_consumer(Some(Flaw::GuessBeyondShare)) > STORE_BYTES / 4);
}

#[test]
fn the_pairs_of_hosts_that_must_not_die_together_stay_few() {
    let patterns: [&[usize]; 3] = [&[7], &[7, 53, 18, 42], &[7, 53, 18, 42, 5, 11, 13, 21, 29, 33]];
    for shifts in patterns {
        let (mut ranks, exchanges) = (Ranks::new(60, Settings::default()), grid(60, shifts));
        (0..3).for_each(|_| ranks.step(&exchanges));
        let (before, views) = (ranks.fatal_pairs(), ranks.cluster.log.view.number);
        (0..20).for_each(|_| ranks.step(&exchanges));
        let at_most = ranks.fatal_pairs();
        ranks.repeat(1, &exchanges);
        println!(
            "{} neighbours: {before} pairs before, {at_most} with old values, {} without; {} views",
            shifts.len(),
            ranks.fatal_pairs(),
            ranks.cluster.log.view.number - views,
        );
        assert!(at_most <= 60 * (3 + shifts.len().min(6)));
    }
}
