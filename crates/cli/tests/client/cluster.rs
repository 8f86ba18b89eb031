//! A few node processes on this machine, and what the tests have in common.

use std::{
    fmt::Debug,
    fs::{self, File},
    io::{BufRead, BufReader},
    path::PathBuf,
    process::{Child, Command, Stdio},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::{Duration, Instant},
};

use moorings_client::{ErrorKind, Handle, Operation, Result, Value, Wait, Worker, operate};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

pub const MB: usize = 1 << 20;

/// The promised limit on reclaiming.
pub const RECLAIM: Duration = Duration::from_secs(15);

const SHARED_FLAGS: [&str; 5] =
    ["--expel-after", "--copies", "--no-backups", "--encrypt-values", "--secret-file"];

pub struct Cluster {
    nodes: Vec<Child>,
    arbiter: Option<Child>,
    /// Where the arbiter listens.
    pub join: String,
    directory: TempDir,
    first_was_expelled: AtomicBool,
}

impl Cluster {
    pub fn start(hosts: usize, flags: &[(&str, &str)]) -> Self {
        let mut cluster = Self {
            nodes: Vec::new(),
            arbiter: None,
            join: String::new(),
            directory: TempDir::new().unwrap(),
            first_was_expelled: false.into(),
        };
        let shared = flags.iter().filter(|(name, _)| SHARED_FLAGS.contains(name)).copied();
        let own = [("--arbiter", ""), ("--found", ""), ("--voters", "1")];
        let socket = cluster.directory.path().join("arbiter.sock");
        let (arbiter, join) = cluster.launch(socket, shared.chain(own));
        (cluster.arbiter, cluster.join) = (Some(arbiter), join);
        (0..hosts).for_each(|_| cluster.add_host(flags));
        cluster
    }

    /// It carries nothing and has 256 MB, unless `flags` say otherwise. A switch's value is empty.
    pub fn add_host(&mut self, flags: &[(&str, &str)]) {
        let usual = [("--memory", "268435456"), ("--carry-limit", "0")];
        let usual = usual.iter().filter(|(name, _)| flags.iter().all(|flag| flag.0 != *name));
        let flags = usual.chain(flags).copied().chain([("--join", &*self.join)]);
        let (node, _) = self.launch(self.address(self.nodes.len()), flags);
        self.nodes.push(node);
    }

    /// Also gives where it listens.
    fn launch<'a>(
        &self,
        socket: PathBuf,
        flags: impl Iterator<Item = (&'a str, &'a str)>,
    ) -> (Child, String) {
        let mut node = Command::new(env!("CARGO_BIN_EXE_moorings"))
            .args(["node", "--listen", "127.0.0.1:0", "--exit-with-stdin", "--socket"])
            .arg(socket)
            .args(flags.flat_map(|(name, value)| [name, value]).filter(|word| !word.is_empty()))
            // Where the nodes make up their secret.
            .env("XDG_CONFIG_HOME", self.directory.path())
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        let mut ready = String::new();
        BufReader::new(node.stdout.as_mut().unwrap()).read_line(&mut ready).unwrap();
        let ready: serde_json::Value =
            serde_json::from_str(&ready).expect("the node did not start");
        (node, ready["listen"].as_str().unwrap().into())
    }

    pub fn address(&self, host: usize) -> PathBuf {
        self.directory.path().join(format!("{host}.sock"))
    }

    pub fn worker(&self, host: usize, name: &str) -> Worker {
        Worker::connect(Some(&self.address(host)), Some(name), patient()).unwrap()
    }

    pub fn signal(&self, host: usize, signal: Signal) {
        send_signal(&self.nodes[host], signal);
    }

    pub fn await_exit(&mut self, host: usize) {
        self.nodes[host].wait().unwrap();
    }

    /// The file that holds the host's values.
    pub fn arena(&self, host: usize) -> File {
        let open = fs::read_dir(format!("/proc/{}/fd", self.nodes[host].id())).unwrap();
        let is_arena = |path: &PathBuf| {
            fs::read_link(path).is_ok_and(|file| file.to_string_lossy().contains("moorings-arena"))
        };
        File::open(open.map(|entry| entry.unwrap().path()).find(is_arena).unwrap()).unwrap()
    }

    /// Returns once the host `by` has the new view. Nodes' ids count up in the order of joining.
    pub fn expel(&self, host: usize, by: usize) {
        self.first_was_expelled.fetch_or(host == 0, Relaxed);
        let expel = Operation::Expel { node: format!("n{}", host + 1), is_dead: false };
        operate(Some(&self.address(by)), expel, patient()).unwrap();
    }

    /// How often the thread with the node's loop has gone to sleep.
    pub fn sleeps(&self, host: usize) -> u64 {
        let status = fs::read_to_string(format!("/proc/{}/status", self.nodes[host].id())).unwrap();
        let count = status.lines().find_map(|line| line.strip_prefix("voluntary_ctxt_switches:"));
        count.unwrap().trim().parse().unwrap()
    }

    pub fn count(&self, what: &str) -> u64 {
        self.try_count(what).unwrap()
    }

    fn try_count(&self, what: &str) -> moorings_client::Result<u64> {
        let status = operate(Some(&self.address(0)), Operation::Status, patient())?;
        Ok(serde_json::from_str::<serde_json::Value>(&status).unwrap()[what].as_u64().unwrap())
    }

    #[track_caller]
    pub fn await_count(&self, what: &str, expected: u64) {
        let start = Instant::now();
        // If the test expelled the first host, that can't be asked until it has joined again.
        let may_be_out = self.first_was_expelled.load(Relaxed);
        let is_there = || match self.try_count(what) {
            Err(error) if may_be_out && error.message.contains("not in a cluster now") => false,
            count => count.unwrap() == expected,
        };
        while !is_there() && start.elapsed() < RECLAIM {
            thread::sleep(Duration::from_millis(50));
        }
        assert_eq!(self.count(what), expected, "{what}");
    }

    #[track_caller]
    pub fn await_empty(&self) {
        for what in ["handles", "values", "stored_bytes"] {
            self.await_count(what, 0);
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        for node in self.nodes.iter_mut().chain(&mut self.arbiter) {
            let _ = node.kill().and_then(|()| node.wait());
        }
    }
}

/// Returns only once a `STOP` has taken hold.
pub fn send_signal(process: &Child, signal: Signal) {
    kill_process(Pid::from_child(process), signal).unwrap();
    let threads = || fs::read_dir(format!("/proc/{}/task", process.id())).unwrap().flatten();
    let can_run = |thread: fs::DirEntry| {
        fs::read_to_string(thread.path().join("stat")).is_ok_and(|stat| !stat.contains(") T "))
    };
    while signal == Signal::STOP && threads().any(can_run) {
        thread::yield_now();
    }
}

/// Long enough for anything that should succeed.
pub fn patient() -> Wait<'static> {
    Wait::at_most(Duration::from_secs(60))
}

pub fn within_ms(ms: u64) -> Wait<'static> {
    Wait::at_most(Duration::from_millis(ms))
}

/// Long enough for several windows to pass, and so for anything unprotected to be freed.
pub fn let_windows_pass() {
    thread::sleep(Duration::from_millis(1500));
}

/// Differs from seed to seed and from place to place.
pub fn pattern(seed: u64, len: usize) -> Vec<u8> {
    let word = |i: u64| (i ^ seed << 32).wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (0..).flat_map(|i| word(i).to_be_bytes()).take(len).collect()
}

pub fn put(worker: &Worker, bytes: &[u8]) -> Handle {
    worker.put(Value::new(&[bytes]), patient()).unwrap()
}

#[track_caller]
pub fn assert_holds(handle: &Handle, bytes: &[u8]) {
    assert!(*handle.fetch(patient()).unwrap().buffer == *bytes, "{handle:?} has the wrong bytes");
}

/// Sends the handle, drops it at once, and returns the receiver's.
pub fn hand(handle: Handle, to: &Worker) -> Handle {
    handle.worker().send(to.id(), b"", &[&handle], patient()).unwrap();
    drop(handle);
    to.recv(patient()).unwrap().handles.remove(0)
}

#[track_caller]
pub fn kind<T: Debug>(result: Result<T>) -> ErrorKind {
    result.unwrap_err().kind
}
