//! When a long put goes round its backup, and when it must not.

use std::time::Duration;

use moorings_protocol::{CallId, Event, Settings, Time, ValueId};
use moorings_sim::cluster::{Cluster, Notice, Tag};

const SIZE: u64 = 2_000_000_000;
const OWNER: usize = 0;

struct Put {
    cluster: Cluster,
    began: Time,
    /// Each with its time since the put began, as is `saved_after`.
    attempts: Vec<(ValueId, Duration)>,
    saved_after: Option<Duration>,
}

impl Put {
    fn begin(bytes_per_s: f64, latency_ms: u64) -> Self {
        Self::begin_with(Settings::default(), bytes_per_s, latency_ms)
    }

    fn begin_with(settings: Settings, bytes_per_s: f64, latency_ms: u64) -> Self {
        let mut cluster = Cluster::started(1, 4, settings);
        cluster.network.bytes_per_s = bytes_per_s;
        cluster.network.latency = Duration::from_millis(latency_ms);
        let worker = cluster.add_worker(OWNER);
        cluster.write_draft(OWNER, worker, CallId(0), Tag(0));
        cluster.call(OWNER, |node| node.put(worker, CallId(0), SIZE)).unwrap();
        Self { began: cluster.now, cluster, attempts: Vec::new(), saved_after: None }
    }

    fn run(&mut self, seconds: f64) {
        let until = self.cluster.now + Duration::from_secs_f64(seconds);
        loop {
            let after = self.cluster.now - self.began;
            match self.cluster.notices.pop_front() {
                Some(Notice::Adopted { value, .. }) => self.attempts.push((value, after)),
                Some(Notice::ForWorker(Event::Done { result, .. }, _)) => {
                    self.saved_after = result.ok().map(|_| after);
                }
                None if !self.cluster.step(until) => return,
                _ => {}
            }
        }
    }

    fn first_backup(&self) -> usize {
        let view = self.cluster.node(OWNER).unwrap().view();
        let backup = view.group_of(self.attempts[0].0).unwrap().followers().next().unwrap();
        (0..).find(|&machine| self.cluster.node(machine).unwrap().id() == backup).unwrap()
    }

    #[track_caller]
    fn assert_saved_in_attempts(&self, count: usize) {
        assert!(self.attempts.len() == count && self.saved_after.is_some(), "{:?}", self.attempts);
    }

    fn pause(&mut self, machine: usize, seconds: u64) {
        self.cluster.machines[machine].paused_until =
            self.cluster.now + Duration::from_secs(seconds);
    }
}

#[test]
fn it_goes_round_a_backup_that_stops_at_any_moment_within_half_a_second() {
    for after_s in [0.0, 0.05, 0.3, 1.0, 1.95] {
        for is_cut_off in [false, true] {
            let mut put = Put::begin(1e9, 1);
            put.run(after_s);
            let backup = put.first_backup();
            match is_cut_off {
                true => _ = put.cluster.network.cut_until.insert((backup, OWNER), Time::MAX),
                false => put.pause(backup, 20),
            }
            put.run(2.5);
            let [_, (_, hedged_after)] = put.attempts[..] else { panic!("{:?}", put.attempts) };
            assert!(hedged_after.as_secs_f64() < after_s + 0.5 && put.saved_after.is_some());
        }
    }
}

#[test]
fn it_goes_round_a_backup_that_hears_of_it_and_then_gets_no_bytes() {
    let mut put = Put::begin(1e9, 100);
    put.run(0.1);
    let link = (OWNER, put.first_backup());
    put.cluster.network.cut_until.insert(link, Time::MAX);
    put.run(5.5);
    put.assert_saved_in_attempts(2);
}

#[test]
fn it_stays_with_a_backup_on_a_slow_link() {
    let mut put = Put::begin(6e6, 100);
    put.run(340.0);
    put.assert_saved_in_attempts(1);
}

#[test]
fn it_goes_round_a_backup_that_only_trickles() {
    let mut put = Put::begin(1e5, 1);
    put.run(1.0);
    put.cluster.network.bytes_per_s = 1e9;
    put.run(405.0);
    put.assert_saved_in_attempts(2);
}

#[test]
fn an_owner_does_not_blame_its_backup_for_its_own_pause() {
    // Neither pause is long enough for the backup to take over.
    let patient = Settings { repair_after: Duration::from_secs(10), ..Settings::default() };
    for (settings, pause_s) in [(patient, 3), (Settings::default(), 1)] {
        let mut put = Put::begin_with(settings, 2e8, 1);
        put.run(1.0);
        put.pause(OWNER, pause_s);
        put.run(10.0);
        put.assert_saved_in_attempts(1);
    }
}

#[test]
fn an_owner_that_was_replaced_while_it_paused_starts_again_just_once() {
    let mut put = Put::begin(2e8, 1);
    put.run(1.0);
    put.pause(OWNER, 3);
    put.run(14.0);
    put.assert_saved_in_attempts(2);
}

#[test]
fn it_goes_round_a_backup_as_soon_as_that_loses_a_trial_and_never_round_one_that_wins() {
    for (is_slow, attempts) in [(true, 2), (false, 1)] {
        let mut put = Put::begin(4e6, 1);
        put.run(1.0);
        let backup = put.cluster.node(put.first_backup()).unwrap().id();
        put.cluster.network.bytes_per_s = 1e9;
        put.cluster.call(OWNER, |node| node.note_trial(backup, is_slow));
        put.run(if is_slow { 2.5 } else { 505.0 });
        put.assert_saved_in_attempts(attempts);
    }
}
