//! Times pulls from another process, taking turns with a plain TCP request and reply.
//!
//! `cargo run --release -p moorings-transport --example transfer -- [small|cold|large|mixed|paused]...`

use std::{
    env, fs,
    io::{self, BufRead, BufReader, Read, Write},
    net::{TcpListener, TcpStream},
    process::{Child, Command, Stdio},
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use moorings_shm::{Blob, BlobMut, Room, Store};
use moorings_transport::{Config, Event, Peer, Pull, Transport};
use moorings_types::{ClusterId, GroupId, NodeId, ValueId};
use rustix::process::{Pid, Signal, kill_process};

const MB: u64 = 1_000_000;
const VALUE_BYTES: u64 = 2000 * MB;

fn value() -> ValueId {
    ValueId::new(GroupId(1), 1)
}

fn word_at(offset: u64) -> [u8; 8] {
    offset.wrapping_mul(0x9e37_79b9_7f4a_7c15).to_le_bytes()
}

fn verify(blob: &Blob, offset: u64) {
    let mut words = blob.as_slice().chunks(8).zip((offset..).step_by(8));
    assert!(words.all(|(word, offset)| word == word_at(offset)), "wrong bytes");
}

fn new_blob(len: u64) -> BlobMut {
    Store::new(len * 2).unwrap().allocate(len, Room::Saved).unwrap()
}

fn start(node: u32) -> (Transport, mpsc::Receiver<Event>) {
    let (sender, events) = mpsc::channel();
    let config = Config {
        listen: "127.0.0.1:0".parse().unwrap(),
        secret: b"only a benchmark".into(),
        encrypts_values: false,
        store: 0,
    };
    let transport = Transport::start(config, move |event| drop(sender.send(event))).unwrap();
    transport.set_identity(Some((ClusterId(1), NodeId(node))));
    (transport, events)
}

/// Offers one large value both ways, until stdin closes.
fn serve(node: u32) {
    let mut blob = new_blob(VALUE_BYTES);
    for (word, offset) in blob.as_mut_slice().chunks_mut(8).zip((0..).step_by(8)) {
        word.copy_from_slice(&word_at(offset));
    }
    let blob = blob.freeze();
    let (transport, _events) = start(node);
    transport.publish(value(), blob.clone());
    let plain = TcpListener::bind("127.0.0.1:0").unwrap();
    println!("{} {}", transport.local_addr(), plain.local_addr().unwrap());
    thread::spawn(move || -> io::Result<()> {
        let mut stream = plain.accept()?.0;
        stream.set_nodelay(true)?;
        let mut request = [[0; 8]; 2];
        loop {
            stream.read_exact(request.as_flattened_mut())?;
            let [offset, len] = request.map(usize::from_le_bytes);
            stream.write_all(&blob.as_slice()[offset..offset + len])?;
        }
    });
    let _ = io::stdin().read(&mut [0]);
}

struct Source {
    process: Child,
    peer: Peer,
    plain: TcpStream,
}

impl Source {
    fn spawn(node: u32) -> Self {
        let mut command = Command::new(env::current_exe().unwrap());
        command.args(["serve", &node.to_string()]).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut process = command.spawn().unwrap();
        let line = BufReader::new(process.stdout.take().unwrap()).lines().next().unwrap().unwrap();
        let (address, plain) = line.split_once(' ').unwrap();
        let plain = TcpStream::connect(plain).unwrap();
        plain.set_nodelay(true).unwrap();
        Self { process, peer: Peer { node: NodeId(node), address: address.into() }, plain }
    }

    fn time_plain(&self, offset: u64, mut into: BlobMut) -> Duration {
        let start = Instant::now();
        (&self.plain).write_all([offset, into.len()].map(u64::to_le_bytes).as_flattened()).unwrap();
        (&self.plain).read_exact(into.as_mut_slice()).unwrap();
        let time = start.elapsed();
        verify(&into.freeze(), offset);
        time
    }

    fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.process), signal).unwrap();
    }
}

struct Bench {
    transport: Transport,
    events: mpsc::Receiver<Event>,
    store: Store,
    source: Source,
}

impl Bench {
    fn warm_blob(&self, len: u64) -> BlobMut {
        self.store.allocate(len, Room::Saved).unwrap()
    }

    fn pull(&self, offset: u64, into: BlobMut) -> Pull {
        self.transport.pull(value(), offset, into, vec![self.source.peer.clone()])
    }

    fn time_pull(&self, offset: u64, into: BlobMut) -> Duration {
        let start = Instant::now();
        self.finish(self.pull(offset, into), offset) - start
    }

    fn finish(&self, pull: Pull, offset: u64) -> Instant {
        let Ok(Event::Pulled { pull: id, blob }) = self.events.recv() else { panic!("no bytes") };
        let end = Instant::now();
        assert_eq!(id, pull.id());
        verify(&blob, offset);
        end
    }

    fn transport_cpu(&self) -> Duration {
        let threads = |pid| fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
        let read = |thread: &fs::DirEntry, name| fs::read_to_string(thread.path().join(name)).ok();
        [std::process::id(), self.source.process.id()]
            .into_iter()
            .flat_map(threads)
            .filter(|thread| read(thread, "comm").is_some_and(|name| name.starts_with("transport")))
            .filter_map(|thread| read(&thread, "schedstat")?.split(' ').next()?.parse().ok())
            .map(Duration::from_nanos)
            .sum()
    }

    /// Each pull takes bytes that no cache holds, after a gap in which both sides fall asleep.
    fn small(&self, len: u64) {
        let (mut plain, mut pulled, cpu) = (Vec::new(), Vec::new(), self.transport_cpu());
        for round in 0..1000 {
            let offset = round * 2 * MB;
            thread::sleep(Duration::from_millis(1));
            plain.push(self.source.time_plain(offset, self.warm_blob(len)));
            thread::sleep(Duration::from_millis(1));
            pulled.push(self.time_pull(offset + MB, self.warm_blob(len)));
        }
        report(&format!("{len} B, plain"), plain);
        report(&format!("{len} B, pull"), pulled);
        println!("CPU for each pull, both sides: {:.2?}", (self.transport_cpu() - cpu) / 1000);
    }

    /// The first pull on a connection, and a pull into pages that were never used.
    fn cold(&self) {
        let (mut first, mut plain, mut fresh) = (Vec::new(), Vec::new(), Vec::new());
        for offset in (0..300).map(|round| round * 3 * MB) {
            self.transport.forget(self.source.peer.node);
            self.transport.warm(self.source.peer.clone());
            thread::sleep(Duration::from_millis(3));
            first.push(self.time_pull(offset, self.warm_blob(MB)));
            plain.push(self.source.time_plain(offset + MB, new_blob(MB)));
            fresh.push(self.time_pull(offset + 2 * MB, new_blob(MB)));
        }
        report("1 MB, a connection's first pull", first);
        report("1 MB into fresh pages, plain", plain);
        report("1 MB into fresh pages, pull", fresh);
    }

    fn large(&self) {
        for _ in 0..3 {
            let plain = self.source.time_plain(0, new_blob(VALUE_BYTES));
            let pulled = self.time_pull(0, new_blob(VALUE_BYTES));
            println!("2 GB into fresh pages: plain {plain:.2?}, pull {pulled:.2?}");
        }
    }

    fn mixed(&self) {
        let (mut times, start) = (Vec::new(), Instant::now());
        for _ in 0..3 {
            let _large = self.pull(0, self.store.allocate(VALUE_BYTES, Room::Saved).unwrap());
            let mut large_blob = None;
            while large_blob.is_none() {
                thread::sleep(Duration::from_millis(1));
                let (offset, start) = (times.len() as u64 % 2000 * MB, Instant::now());
                let small = self.pull(offset, self.warm_blob(MB));
                while let Ok(Event::Pulled { pull, blob }) = self.events.recv() {
                    if pull == small.id() {
                        times.push(start.elapsed());
                        verify(&blob, offset);
                        break;
                    }
                    large_blob = Some(blob);
                }
            }
            verify(&large_blob.unwrap(), 0);
        }
        report(&format!("1 MB beside 2 GB ({:.1?} in all)", start.elapsed()), times);
    }

    fn paused(&self) {
        let other = Source::spawn(3);
        let time = || {
            let (start, sources) =
                (Instant::now(), vec![self.source.peer.clone(), other.peer.clone()]);
            self.finish(self.transport.pull(value(), 0, self.warm_blob(MB), sources), 0) - start
        };
        for _ in 0..3 {
            self.time_pull(0, self.warm_blob(MB));
            self.source.signal(Signal::STOP);
            thread::sleep(Duration::from_millis(20));
            let times = [time(), time(), time()];
            self.source.signal(Signal::CONT);
            println!("three pulls of 1 MB whose first source is stopped: {times:.1?}");
        }
    }
}

fn report(name: &str, mut times: Vec<Duration>) {
    times.sort();
    let [p50, p90, p99, max] = [50, 90, 99, 100].map(|p| times[(times.len() - 1) * p / 100]);
    println!("{name}: p50 {p50:.2?}, p90 {p90:.2?}, p99 {p99:.2?}, max {max:.2?}");
}

fn main() {
    let arguments: Vec<String> = env::args().skip(1).collect();
    if let [command, node] = &arguments[..]
        && command == "serve"
    {
        return serve(node.parse().unwrap());
    }
    let (transport, events) = start(1);
    let store = Store::new(2 * VALUE_BYTES).unwrap();
    let bench = Bench { transport, events, store, source: Source::spawn(2) };
    for name in &arguments {
        match name.as_str() {
            "small" => [1000, MB].into_iter().for_each(|len| bench.small(len)),
            "cold" => bench.cold(),
            "large" => bench.large(),
            "mixed" => bench.mixed(),
            "paused" => bench.paused(),
            _ => eprintln!("{name} is none of small, cold, large, mixed and paused"),
        }
    }
}
