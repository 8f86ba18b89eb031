//! Fetching a value as soon as its handle arrives.

use moorings_client::{Handle, Value, Worker};

use crate::cluster::*;

const LEN: usize = 300_000;

struct Trade {
    cluster: Cluster,
    maker: Worker,
    /// One on each other host, so that at least one is on no keeper.
    takers: [Worker; 2],
}

impl Trade {
    fn start(flags: &[(&str, &str)]) -> Self {
        let cluster = Cluster::start(3, flags);
        let takers = [cluster.worker(1, "one"), cluster.worker(2, "two")];
        Self { maker: cluster.worker(0, "maker"), takers, cluster }
    }

    fn hand_out(&self, site: &str, seed: u64) -> [Handle; 2] {
        let bytes = pattern(seed, LEN);
        let handle = self.maker.put(Value { site, ..Value::new(&[&bytes]) }, patient()).unwrap();
        self.takers.each_ref().map(|taker| hand(handle.duplicate().unwrap(), taker))
    }

    /// Enough that each host has been handed many values of which it had no copy.
    fn teach(&self, site: &str, is_fetched: bool) {
        for seed in 0..60 {
            for handle in self.hand_out(site, seed).iter().filter(|_| is_fetched) {
                assert_holds(handle, &pattern(seed, LEN));
            }
        }
        self.cluster.await_empty();
    }

    #[track_caller]
    fn assert_copies_of_next(&self, site: &str, copies: u64) {
        let handles = self.hand_out(site, 99);
        let_windows_pass();
        self.cluster.await_count("stored_bytes", copies * LEN as u64);
        drop(handles);
        self.cluster.await_empty();
    }
}

#[test]
fn only_what_is_usually_fetched_comes_ahead_and_a_wrong_guess_is_freed() {
    let trade = Trade::start(&[]);
    trade.assert_copies_of_next("read.py:1", 2);
    trade.teach("read.py:1", true);
    trade.teach("pass.py:1", false);
    trade.assert_copies_of_next("read.py:1", 3);
    trade.assert_copies_of_next("pass.py:1", 2);
    trade.teach("read.py:1", false);
    trade.teach("read.py:1", false);
    trade.assert_copies_of_next("read.py:1", 2);
}

#[test]
fn nothing_above_the_limit_comes_ahead() {
    let trade = Trade::start(&[("--fetch-ahead-limit", "200000")]);
    trade.teach("read.py:1", true);
    trade.assert_copies_of_next("read.py:1", 2);
}

#[test]
fn the_handles_of_one_message_together_fill_at_most_half_a_store() {
    let mut cluster = Cluster::start(2, &[]);
    let maker = cluster.worker(0, "maker");
    let put_many = |count, len| -> Vec<_> {
        (0..count).map(|seed| put(&maker, &pattern(seed, len))).collect()
    };
    // These are put before the small host joins, so that it keeps none of them.
    let (lessons, large) = (put_many(8, LEN), put_many(8, 3 * MB));
    cluster.add_host(&[("--memory", "16777216")]);
    let taker = cluster.worker(2, "taker");
    for lesson in lessons {
        hand(lesson, &taker).fetch(patient()).unwrap();
    }
    maker.send(taker.id(), b"", &large.iter().collect::<Vec<_>>(), patient()).unwrap();
    let _unfetched = taker.recv(patient()).unwrap();
    let_windows_pass();
    cluster.await_count("stored_bytes", (2 * 8 + 2) * 3 * MB as u64);
}

#[test]
fn hosts_that_send_ahead_to_each_other_get_the_right_bytes_whether_or_not_they_guess_right() {
    let cluster = Cluster::start(4, &[]);
    let workers = [0, 1, 2, 3].map(|host| cluster.worker(host, &format!("worker-{host}")));
    for seed in 0..400 {
        let (from, step) = (seed as usize % 4, 1 + seed as usize % 3);
        let bytes = pattern(seed, LEN);
        let handle = hand(put(&workers[from], &bytes), &workers[(from + step) % 4]);
        match seed % 7 {
            0 => drop(handle),
            1 => assert!(*handle.fetch_range(3..99, patient()).unwrap() == bytes[3..99]),
            _ => assert_holds(&handle, &bytes),
        }
    }
    cluster.await_empty();
}
