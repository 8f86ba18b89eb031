//! Values that are being copied back after a loss.

use std::{
    thread,
    time::{Duration, Instant},
};

use moorings_client::{ErrorKind, Value};
use rustix::process::Signal;

use crate::cluster::*;

/// Its job has no more memory, so no repair can overdraw it.
const SMALL_STORE: [(&str, &str); 2] = [("--memory", "8388608"), ("--job-memory", "8388608")];

/// The new owner has no room to take the value back, but a fetch may go beyond its capacity.
#[test]
fn part_of_a_value_can_be_fetched_while_its_owner_is_recovering_it() {
    let mut cluster = Cluster::start(2, &[]);
    let (bytes, putter) = (pattern(1, 4 * MB), cluster.worker(0, "a"));
    let inner = put(&putter, b"inside");
    let outer = putter.put(Value { inner: &[&inner], ..Value::new(&[&bytes]) }, patient()).unwrap();
    cluster.add_host(&SMALL_STORE);
    let reader = cluster.worker(2, "b");
    let handle = hand(outer, &reader);
    let filling = reader.create(7 * MB, patient()).unwrap();
    let_windows_pass();

    (0..2).for_each(|host| cluster.signal(host, Signal::STOP));
    (0..2).for_each(|host| cluster.expel(host, 2));
    assert_eq!(kind(handle.fetch_range(5..999, patient())), ErrorKind::Unavailable);
    (0..2).for_each(|host| cluster.signal(host, Signal::CONT));
    let returned = Instant::now();
    let part = loop {
        match handle.fetch_range(5..999, patient()) {
            Err(_) if returned.elapsed() < RECLAIM => thread::sleep(Duration::from_millis(100)),
            part => break part.unwrap(),
        }
    };
    assert!(*part == bytes[5..999]);
    drop((part, handle, filling));
    cluster.await_empty();
}

/// Racks make `new` the next backup of both owners. It hears from the silent one first.
#[test]
fn repairs_from_a_silent_host_do_not_hold_up_the_others() {
    let (healthy, silent, lost, new) = (0, 1, 2, 3);
    let mut cluster = Cluster::start(2, &[("--rack", "a")]);
    cluster.add_host(&[("--rack", "b")]);
    let_windows_pass();
    let owners = [cluster.worker(healthy, "healthy"), cluster.worker(silent, "silent")];
    let _handles = owners.each_ref().map(|owner| [(); 8].map(|()| put(owner, &pattern(1, MB))));
    cluster.add_host(&[("--rack", "b")]);
    let newcomer = cluster.worker(new, "new");
    owners.iter().for_each(|owner| drop(hand(put(owner, b"to open the link"), &newcomer)));
    let_windows_pass();

    [healthy, lost, new].into_iter().for_each(|host| cluster.signal(host, Signal::STOP));
    cluster.expel(lost, silent);
    cluster.signal(silent, Signal::STOP);
    for host in [new, healthy] {
        cluster.signal(host, Signal::CONT);
        let_windows_pass();
    }
    cluster.await_count("under_replicated", 0);
}

#[test]
fn repairs_without_room_let_the_node_sleep_and_go_on_once_there_is_some() {
    let mut cluster = Cluster::start(2, &[]);
    let owner = cluster.worker(0, "a");
    let handles: Vec<_> = (0..6).map(|seed| put(&owner, &pattern(seed, MB))).collect();
    cluster.add_host(&SMALL_STORE);
    let filling = cluster.worker(2, "b");
    let draft = filling.create(8 * MB, patient()).unwrap();
    cluster.signal(1, Signal::TERM);
    cluster.await_count("under_replicated", handles.len() as u64);
    let_windows_pass();

    let before = cluster.sleeps(2);
    thread::sleep(Duration::from_secs(4));
    let sleeps = cluster.sleeps(2) - before;
    assert!(sleeps < 100, "it woke {sleeps} times");
    drop(draft);
    cluster.await_count("under_replicated", 0);
}
