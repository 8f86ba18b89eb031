//! The native worker of `moorings bench relay --native`, which starts one of these for each worker.
//!
//! It prints `ready` once it has found its peers. It then takes one word a line on stdin: `go`
//! starts its chains, `stop` ends each chain at its next hop, and `count` prints the handoffs
//! received and the errors met so far. It leaves when stdin closes.

use std::{
    error::Error,
    io,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use moorings_client::{ErrorKind, Handle, Message, Result, Value, Wait, Worker, WorkerId};

use crate::{BATCH, patience};

const VALUE_BYTES: usize = 1024;
const TICK: Duration = Duration::from_millis(100);

#[derive(Debug, clap::Args)]
pub struct Relay {
    #[arg(long)]
    node: PathBuf,
    /// Also names the run's workers.
    #[arg(long)]
    seed: u64,
    /// This worker is on host `index % hosts`.
    #[arg(long)]
    index: usize,
    #[arg(long)]
    workers: usize,
    #[arg(long)]
    hosts: usize,
    #[arg(long)]
    chains: usize,
    #[arg(long)]
    hops: u64,
}

#[derive(Default)]
struct Progress {
    started: AtomicBool,
    stopped: AtomicBool,
    dismissed: AtomicBool,
    handoffs: AtomicU64,
    errors: AtomicU64,
}

impl Relay {
    pub fn run(&self) -> std::result::Result<(), Box<dyn Error>> {
        let name = |index: usize| format!("relay-{}-{index}", self.seed);
        let worker = Worker::connect(Some(&self.node), Some(&name(self.index)), patience())?;
        let peers = (0..self.workers)
            .filter(|index| index % self.hosts != self.index % self.hosts)
            .map(|index| worker.resolve(&name(index), patience()))
            .collect::<Result<_>>()?;
        let rng = fastrand::Rng::with_seed(self.seed ^ (self.index as u64) << 32);
        let progress = Arc::new(Progress::default());
        let for_stdin = Arc::clone(&progress);
        thread::spawn(move || follow_stdin(&for_stdin));
        let mut player = Player { options: self, worker: &worker, peers, rng, progress: &progress };
        println!("ready");
        player.play();
        Ok(worker.close(patience())?)
    }
}

fn follow_stdin(progress: &Progress) {
    for line in io::stdin().lines().map_while(io::Result::ok) {
        match line.as_str() {
            "go" => progress.started.store(true, Relaxed),
            "stop" => progress.stopped.store(true, Relaxed),
            _ => println!("{} {}", progress.handoffs.load(Relaxed), progress.errors.load(Relaxed)),
        }
    }
    progress.dismissed.store(true, Relaxed);
}

/// A value's bytes follow from a seed, which travels with its handle.
fn contents(seed: u64) -> [u8; VALUE_BYTES] {
    let mut bytes = [0; VALUE_BYTES];
    fastrand::Rng::with_seed(seed).fill(&mut bytes);
    bytes
}

struct Player<'a> {
    options: &'a Relay,
    worker: &'a Worker,
    peers: Vec<WorkerId>,
    rng: fastrand::Rng,
    progress: &'a Progress,
}

impl Player<'_> {
    fn play(&mut self) {
        let progress = self.progress;
        let mut unstarted = self.options.chains;
        while !progress.dismissed.load(Relaxed) {
            if unstarted > 0 && progress.started.load(Relaxed) {
                unstarted -= 1;
                let hops = self.rng.u64(1..=self.options.hops);
                let outcome = self.start_chain(hops);
                self.note(outcome);
                continue;
            }
            match self.worker.recv_many(BATCH, Wait::at_most(TICK)) {
                Ok(messages) => {
                    progress.handoffs.fetch_add(messages.len() as u64, Relaxed);
                    for message in messages {
                        let outcome = self.take(&message);
                        self.note(outcome);
                    }
                }
                Err(error) if error.kind == ErrorKind::Timeout => {}
                Err(error) => return self.note(Err(error)),
            }
        }
    }

    fn note(&self, outcome: Result<()>) {
        if let Err(error) = outcome
            && self.progress.errors.fetch_add(1, Relaxed) == 0
        {
            eprintln!("worker {}: {error}", self.options.index);
        }
    }

    fn start_chain(&mut self, hops: u64) -> Result<()> {
        let seed = self.rng.u64(..);
        let handle = self.worker.put(Value::new(&[&contents(seed)]), patience())?;
        self.pass_on(&handle, seed, hops)
    }

    fn pass_on(&mut self, handle: &Handle, seed: u64, hops: u64) -> Result<()> {
        let to = self.peers[self.rng.usize(..self.peers.len())];
        let body = [seed.to_le_bytes(), (hops - 1).to_le_bytes()];
        self.worker.send(to, body.as_flattened(), &[handle], Wait::FOREVER)
    }

    fn take(&mut self, message: &Message) -> Result<()> {
        let (&[seed, hops], [handle]) = (message.body.as_chunks().0, &message.handles[..]) else {
            panic!("a message came back changed: {message:?}");
        };
        let (seed, hops) = (u64::from_le_bytes(seed), u64::from_le_bytes(hops));
        let running = !self.progress.stopped.load(Relaxed);
        if hops > 0 && running {
            return self.pass_on(handle, seed, hops);
        }
        let fetched = handle.fetch(patience())?.buffer;
        assert!(fetched[..] == contents(seed), "value {} came back changed", handle.id());
        if running { self.start_chain(self.options.hops) } else { Ok(()) }
    }
}
