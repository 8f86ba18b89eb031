//! A tenth of many hosts pause and then die, while each other one sends values to the next. `--nocapture` has the figures.

use std::{collections::BTreeMap, time::Duration};

use moorings_protocol::{CallId, Event, Handle, Outcome, Settings, Time, ValueId, WorkerId};
use moorings_sim::cluster::{Cluster, Notice, Tag, Voters};

const SECOND: Duration = Duration::from_secs(1);

struct Ring {
    cluster: Cluster,
    /// One on each host that is to survive, with its machine.
    workers: Vec<(usize, WorkerId)>,
    calls: u64,
    /// For each open call, when its exchange began, and whom a put's value is for.
    open: BTreeMap<CallId, (Time, WorkerId)>,
    written: BTreeMap<ValueId, (Tag, Time)>,
    held: Vec<(WorkerId, Handle)>,
    worst_wait: Duration,
}

impl Ring {
    fn begin(&mut self, began: Time, consumer: WorkerId) -> CallId {
        self.calls += 1;
        self.open.insert(CallId(self.calls), (began, consumer));
        CallId(self.calls)
    }

    fn put(&mut self, (machine, worker): (usize, WorkerId), consumer: WorkerId) {
        let call = self.begin(self.cluster.now, consumer);
        self.cluster.write_draft(machine, worker, call, Tag(call.0));
        self.cluster.call(machine, |node| node.put(worker, call, 128 << 10)).unwrap();
    }

    fn fetch(&mut self, worker: WorkerId, handle: Handle, began: Time) {
        let (call, machine) = (self.begin(began, worker), self.cluster.log.machine_of(worker.node));
        self.cluster.call(machine, |node| node.fetch(worker, call, handle)).unwrap();
    }

    fn exchange_for(&mut self, seconds: usize) {
        let count = self.workers.len();
        for turn in 0..seconds * count {
            self.put(self.workers[turn % count], self.workers[(turn + 1) % count].1);
            self.run(SECOND / count as u32);
        }
    }

    fn run(&mut self, length: Duration) {
        let until = self.cluster.now + length;
        while self.cluster.step(until) {
            while let Some(notice) = self.cluster.notices.pop_front() {
                if let Notice::ForWorker(event, bytes) = notice {
                    self.on_event(event, bytes);
                }
            }
        }
    }

    fn on_event(&mut self, event: Event, bytes: Option<Tag>) {
        match event {
            Event::Deliver { receiver, handles, .. } => {
                self.held.push((receiver, handles[0]));
                self.fetch(receiver, handles[0], self.written[&handles[0].value].1);
            }
            Event::Done { worker, call, result } => {
                let (began, consumer) = self.open.remove(&call).unwrap();
                match result.unwrap() {
                    Outcome::Handle(handle) => {
                        self.written.insert(handle.value, (Tag(call.0), began));
                        self.cluster.call(self.cluster.log.machine_of(worker.node), |node| {
                            node.send(worker, consumer, vec![handle], Vec::new()).unwrap();
                            node.drop_handle(worker, handle).unwrap();
                        });
                    }
                    Outcome::Fetched(value) => assert_eq!(bytes, Some(self.written[&value].0)),
                    other => panic!("{other:?}"),
                }
                self.worst_wait = self.worst_wait.max(self.cluster.now - began);
            }
            _ => {}
        }
    }

    fn messages_a_host(&self) -> u64 {
        let hosts = self.workers.iter().filter_map(|(machine, _)| self.cluster.host(*machine));
        hosts.map(|host| host.bookkeeping().messages).sum::<u64>() / self.workers.len() as u64
    }
}

fn started_together(hosts: usize) -> Cluster {
    let mut cluster = Cluster::new(0, hosts, Settings::default(), Voters::Arbiters(1));
    (0..hosts).for_each(|machine| cluster.boot_at(machine, Time::ZERO));
    while !(0..hosts).all(|machine| cluster.is_serving(machine)) {
        let until = cluster.now + SECOND / 2;
        assert!(until < SECOND * 25, "only {} have joined", cluster.log.view.members.len());
        while cluster.step(until) {
            cluster.notices.clear();
        }
    }
    println!("{hosts} hosts have started after {:.1?}", cluster.now);
    cluster
}

fn a_tenth_fail(hosts: usize) {
    let mut cluster = started_together(hosts);
    let mut workers = Vec::from_iter((0..hosts).map(|it| (it, cluster.add_worker(it))));
    fastrand::Rng::with_seed(0).shuffle(&mut workers);
    let doomed = workers.split_off(hosts - hosts / 10);
    let (calls, open, written, held, worst_wait) = Default::default();
    let mut ring = Ring { cluster, workers, calls, open, written, held, worst_wait };
    ring.run(SECOND * 3);
    for (index, maker) in doomed.iter().enumerate() {
        (0..3).for_each(|_| ring.put(*maker, ring.workers[index].1));
    }
    let at_first = ring.messages_a_host();
    ring.exchange_for(3);

    let (view, calm) = (ring.cluster.log.view.clone(), ring.messages_a_host());
    doomed
        .iter()
        .for_each(|(machine, _)| ring.cluster.pause(*machine, ring.cluster.now + SECOND * 6));
    ring.exchange_for(5);
    doomed.iter().for_each(|(machine, _)| ring.cluster.crash(*machine));
    ring.exchange_for(35);
    ring.run(SECOND);
    let last = ring.cluster.log.view.clone();
    println!(
        "{hosts} hosts: worst wait {:.2?}, {} views, {} messages a second from a host, and {} before",
        ring.worst_wait,
        last.number - view.number,
        (ring.messages_a_host() - calm) / 41,
        (calm - at_first) / 3,
    );
    assert!(ring.open.is_empty() && ring.held.len() == ring.written.len());
    assert!(ring.worst_wait < SECOND * 3);
    assert_eq!(last.members.len(), ring.workers.len());
    assert!(ring.workers.iter().all(|(_, worker)| last.members.contains_key(&worker.node)));

    for (worker, handle @ Handle { value, .. }) in std::mem::take(&mut ring.held) {
        let cluster = &mut ring.cluster;
        if view.group_of(value).is_none_or(|it| it.keepers.iter().any(|k| cluster.is_alive(*k))) {
            let keepers = last.group_of(value).unwrap().keepers.iter();
            assert_eq!(
                keepers.filter(|k| cluster.has(cluster.log.machine_of(**k), value)).count(),
                2
            );
        }
        let machine = cluster.log.machine_of(worker.node);
        cluster.call(machine, |node| node.drop_handle(worker, handle)).unwrap();
    }
    ring.run(SECOND * 5);
    let mut processes = ring.cluster.machines.iter().filter_map(|it| it.process.as_ref());
    assert!(processes.all(|process| process.store.is_empty()));
}

#[test]
fn a_tenth_of_two_hundred_hosts_fail_and_the_rest_go_on() {
    a_tenth_fail(200);
}

#[test]
#[ignore = "takes 20 minutes, and 13 GB"]
fn a_tenth_of_two_thousand_hosts_fail_and_the_rest_go_on() {
    a_tenth_fail(2000);
}
