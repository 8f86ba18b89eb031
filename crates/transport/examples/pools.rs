//! How many connections, and how much memory, the pools keep under uneven traffic.
//!
//! 24 transports in this process pull from each other at random. One pull in 200 is a burst, such
//! as follows a stall. Run with `cargo run --release --example pools -- SECONDS`, and 20,000 open files.

use std::{
    fs,
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use moorings_protocol::{ClusterId, GroupId, NodeId, ValueId};
use moorings_shm::{Room, Store, heap};
use moorings_transport::{Config, Event, Peer, Transport};

#[global_allocator]
static HEAP: heap::Padding = heap::Padding;

const HOSTS: usize = 24;
const BYTES: u64 = 4096;
const PULLS_PER_S: u32 = 400;
const REPORT_EVERY_S: u32 = 30;

fn main() {
    let seconds: u32 = std::env::args().nth(1).map_or(240, |text| text.parse().unwrap());
    heap::keep_little_spare();
    let (store, value) = (Store::new(1 << 26).unwrap(), ValueId::new(GroupId(1), 1));
    let (sender, events) = mpsc::channel();
    let start_host = |index| {
        let (config, sender) =
            (Config { listen: ([127, 0, 0, 1], 0).into(), secret: None }, sender.clone());
        let host = Transport::start(config, move |event| drop(sender.send(event))).unwrap();
        host.set_identity(Some((ClusterId(1), NodeId(index as u32))));
        let mut blob = store.allocate(BYTES, Room::Saved).unwrap();
        blob.as_mut_slice().fill(index as u8);
        host.publish(value, blob.freeze());
        host
    };
    let hosts: Vec<_> = (0..HOSTS).map(start_host).collect();
    let pull = |to: usize, from: usize, count: usize| {
        let peer =
            Peer { node: NodeId(from as u32), address: hosts[from].local_addr().to_string() };
        let room = || store.allocate(BYTES, Room::Fetched).unwrap();
        let start = |_| hosts[to].pull(value, 0, room(), vec![peer.clone()]);
        for _pull in &(0..count).map(start).collect::<Vec<_>>() {
            let Ok(Event::Pulled { blob, .. }) = events.recv() else { panic!("a pull failed") };
            assert!(blob.as_slice() == [from as u8; BYTES as usize]);
        }
    };
    let pairs = (0..HOSTS).flat_map(|to| (0..HOSTS).map(move |from| (to, from)));
    let pairs: Vec<_> = pairs.filter(|(to, from)| to != from).collect();
    println!("seconds\tsockets\tprivate KB");
    report("none");
    pairs.iter().for_each(|&(to, from)| pull(to, from, 1));
    let start = Instant::now();
    for turn in 0..=seconds * PULLS_PER_S {
        if turn % (REPORT_EVERY_S * PULLS_PER_S) == 0 {
            report(&(turn / PULLS_PER_S).to_string());
        }
        let (to, from) = pairs[below(pairs.len())];
        pull(to, from, if below(200) == 0 { 2 + below(7) } else { 1 });
        let due = start + Duration::from_secs(turn.into()) / PULLS_PER_S;
        thread::sleep(due.saturating_duration_since(Instant::now()));
    }
}

fn below(bound: usize) -> usize {
    getrandom::u32().unwrap() as usize % bound
}

fn report(when: &str) {
    heap::trim();
    let links = fs::read_dir("/proc/self/fd").unwrap().flat_map(|fd| fs::read_link(fd?.path()));
    let sockets = links.filter(|link| link.to_string_lossy().starts_with("socket:")).count();
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let private = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
    println!("{when}\t{sockets}\t{}", private.trim().trim_end_matches(" kB"));
}
