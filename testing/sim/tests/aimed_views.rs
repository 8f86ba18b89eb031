//! What aimed groups cost the view when every host aims at every other. `--nocapture` has the figures.

use std::{collections::BTreeMap, time::Duration};

use moorings_protocol::{
    CallId, Event, Handle, NodeId, Outcome, Settings, Ticket, TicketId, TicketKind, Time, WorkerId,
};
use moorings_sim::cluster::{Cluster, Notice, Tag};

/// A cluster with one worker on each host.
struct Crowd {
    cluster: Cluster,
    workers: Vec<WorkerId>,
    calls: u64,
    /// The host that has made each call that has yet to end.
    open: BTreeMap<CallId, usize>,
    handles: Vec<(usize, Handle)>,
    last_view_at: Time,
}

impl Crowd {
    fn new(hosts: usize, copies: usize) -> Self {
        let mut cluster = Cluster::started(0, hosts, Settings { copies, ..Settings::default() });
        let workers = (0..hosts).map(|host| cluster.add_worker(host)).collect();
        let (open, handles) = Default::default();
        Self { cluster, workers, calls: 0, open, handles, last_view_at: Time::ZERO }
    }

    fn begin(&mut self, host: usize) -> (WorkerId, CallId) {
        self.calls += 1;
        self.open.insert(CallId(self.calls), host);
        (self.workers[host], CallId(self.calls))
    }

    /// Each host aims one put at each of the hosts that follow it, ten times a second.
    fn aim_at_the_next(&mut self, count: usize) {
        self.aim_every(Duration::from_millis(100), count);
    }

    fn aim_every(&mut self, period: Duration, count: usize) {
        let hosts = self.workers.len();
        for (step, host) in (1..=count).flat_map(|step| (0..hosts).map(move |host| (step, host))) {
            let (worker, call) = self.begin(host);
            let consumer = [self.workers[(host + step) % hosts].node];
            self.cluster.write_draft(host, worker, call, Tag(call.0));
            self.cluster.call(host, |node| node.put_to(worker, call, 1 << 20, &consumer)).unwrap();
            self.run(period / hosts as u32, |_| false);
        }
        self.run(Duration::from_secs(2), |_| false);
        assert!(self.open.is_empty());
    }

    /// Stops early when `is_over`, which is asked after each view and each end of a call.
    fn run(&mut self, length: Duration, is_over: impl Fn(&Self) -> bool) {
        let until = self.cluster.now + length;
        while self.cluster.step(until) {
            let mut is_news = false;
            while let Some(notice) = self.cluster.notices.pop_front() {
                match notice {
                    Notice::ForWorker(Event::Done { call, result, .. }, _) => {
                        let host = self.open.remove(&call).unwrap();
                        if let Outcome::Handle(handle) = result.unwrap() {
                            self.handles.push((host, handle));
                        }
                    }
                    Notice::ViewAfter(_) => self.last_view_at = self.cluster.now,
                    _ => continue,
                }
                is_news = true;
            }
            if is_news && is_over(self) {
                return;
            }
        }
    }

    fn aimed_groups(&self) -> usize {
        self.cluster.log.view.groups.values().filter(|group| group.aim.is_some()).count()
    }

    fn view_bytes(&self) -> usize {
        postcard::to_stdvec(&self.cluster.log.view).unwrap().len()
    }

    fn views(&self) -> u64 {
        self.cluster.log.view.number
    }

    /// Returns how many views there have been since the mark.
    fn report(&self, what: &str, (began, before): (Time, u64)) -> u64 {
        let views = self.views() - before;
        println!(
            "{} hosts, {what}: {views} views, the last after {:.2?}; \
             {} aimed groups, {} bytes",
            self.workers.len(),
            self.last_view_at.saturating_sub(began),
            self.aimed_groups(),
            self.view_bytes(),
        );
        views
    }

    fn mark(&self) -> (Time, u64) {
        (self.cluster.now, self.views())
    }

    /// How many groups name each member.
    fn loads(&self) -> BTreeMap<NodeId, usize> {
        let mut loads = BTreeMap::new();
        for node in self.cluster.log.view.groups.values().flat_map(|group| group.named()) {
            *loads.entry(node).or_default() += 1;
        }
        loads
    }

    /// Kills a host, and asks at once for a ticket in every group that it backed up. Returns how long
    /// the slowest waited, and the most groups that any one host took on.
    fn lose_a_host(&mut self) -> (Duration, usize) {
        let (dead, mark, loads) = (self.workers[0].node, self.mark(), self.loads());
        let view = self.cluster.log.view.clone();
        self.cluster.crash(0);
        for (host, handle) in self.handles.clone() {
            if host != 0 && view.group_of(handle.value).unwrap().names(dead) {
                let (maker, call) = self.begin(host);
                let id = TicketId { maker, serial: call.0 };
                let ticket = Ticket { id, kind: TicketKind::Open, handles: vec![handle] };
                self.cluster.call(host, |n| n.make_ticket(maker, call, ticket, 1, None)).unwrap();
            }
        }
        assert!(!self.open.is_empty());
        self.run(Duration::from_secs(20), |crowd| crowd.open.is_empty());
        let waited = self.cluster.now - mark.0;
        self.run(Duration::from_secs(20), |crowd| !crowd.loads().contains_key(&dead));
        assert!(self.open.is_empty() && !self.loads().contains_key(&dead));
        self.report("repair", mark);
        let taken_on = self.loads().into_iter().map(|(n, load)| load.saturating_sub(loads[&n]));
        let most = taken_on.max().unwrap();
        println!("tickets waited {waited:.2?}; one host took on {most} of {} groups", loads[&dead]);
        (waited, most)
    }
}

#[test]
fn sixty_hosts_that_all_aim_at_each_other_open_their_groups_and_share_a_repair() {
    let mut crowd = Crowd::new(60, 2);
    let mark = crowd.mark();
    crowd.aim_at_the_next(59);
    assert!(crowd.report("opening", mark) <= 60);
    assert!(crowd.aimed_groups() > 60 * 50);
    // The first values came before their groups.
    crowd.aim_at_the_next(59);

    let before = crowd.views();
    let (waited, most_taken_on) = crowd.lose_a_host();
    assert!(waited < Duration::from_secs(5) && most_taken_on <= 8);
    assert!(crowd.views() - before <= 2 * 60);
}

#[test]
fn hosts_that_find_their_consumers_one_by_one_open_their_groups_in_few_views() {
    let mut crowd = Crowd::new(60, 2);
    let mark = crowd.mark();
    crowd.aim_every(Duration::from_millis(750), 20);
    assert!(crowd.report("opening slowly", mark) <= 10);
    assert!(crowd.aimed_groups() > 60 * 50);
}

/// Each host aims at more others than its share of the view allows.
fn assert_view_stays_small(hosts: usize) -> Crowd {
    let mut crowd = Crowd::new(hosts, 2);
    let mark = crowd.mark();
    crowd.report("at first", mark);
    crowd.aim_at_the_next(4096 / hosts + 6);
    crowd.report("opening", mark);
    assert!((3000..=4096).contains(&crowd.aimed_groups()) && crowd.view_bytes() < 150_000);
    crowd
}

#[test]
fn the_view_stays_small_when_more_hosts_aim_than_it_has_groups_for() {
    assert_view_stays_small(100);
}

#[test]
#[ignore = "takes minutes"]
fn the_view_stays_small_among_six_hundred_hosts() {
    assert!(assert_view_stays_small(600).lose_a_host().0 < Duration::from_secs(5));
}

#[test]
fn the_third_keepers_of_aimed_groups_are_spread() {
    let mut crowd = Crowd::new(20, 3);
    crowd.aim_at_the_next(19);
    let loads = crowd.loads();
    assert!(loads.values().max().unwrap() < &(2 * loads.values().min().unwrap()), "{loads:?}");
}
