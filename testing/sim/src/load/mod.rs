//! A steady load at a real cluster's size, to count what the protocol costs.
//!
//! A fixed number of values are alive, each with a fixed number of handles. A new value replaces the
//! oldest, whose holders all drop, and its maker sends out its handles. Every other handoff takes
//! a random handle to a worker on another host that does not have the value, and its sender drops.
//!
//! The oracle traces too slowly for millions of handles, so this counts each value's holders instead.

mod figures;
mod rivals;
mod traffic;

use std::time::{Duration, Instant};

use fastrand::Rng;
use moorings_protocol::{Settings, Time};

use crate::{
    Violation,
    cluster::Cluster,
    oracle::{RECLAIM_WITHIN, Verdict},
};
pub use figures::{Cost, Figures};
use traffic::{PAUSE, Traffic};

#[derive(Clone, Debug, clap::Args)]
pub struct Load {
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    #[arg(long, default_value_t = 60)]
    pub hosts: usize,
    #[arg(long, default_value_t = 1000)]
    pub workers: usize,
    /// How many are alive at once.
    #[arg(long, default_value_t = 30_000)]
    pub values: usize,
    #[arg(long, default_value_t = 100)]
    pub handles_per_value: usize,
    #[arg(long, default_value_t = 200_000.0)]
    pub handoffs_per_s: f64,
    /// There are as many fetches.
    #[arg(long, default_value_t = 460.0)]
    pub puts_per_s: f64,
    /// How long to measure for, once all the values are alive.
    #[arg(long, default_value_t = 10.0)]
    pub seconds: f64,
    #[arg(long, default_value_t = Settings::default().window.as_millis() as u64)]
    pub window_ms: u64,
    #[arg(long, default_value_t = Settings::default().early_flushes_per_s)]
    pub early_flushes_per_s: u32,
    // These three gain figures for crashes, faults and rival designs; what they add to a run's time
    // was not measured. They are off, since the default measures the healthy load alone. Turn one
    // on to repeat its figures, which are in journal/decisions/listing-or-weights.md and
    // journal/decisions/simulation.md.
    /// What to kill a twentieth of, after measuring.
    #[arg(long)]
    pub crash: Option<Crash>,
    /// After measuring, and with the load going on, kill a twentieth of the workers and one host
    /// in 200, and pause as many hosts for 20 s.
    #[arg(long, conflicts_with_all = ["crash", "rivals"])]
    pub faults: bool,
    /// Also count what other designs would pay for the same handoffs.
    #[arg(long)]
    pub rivals: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Crash {
    Workers,
    Hosts,
}

/// From when the last of the first values is put until measuring starts.
const WARM_UP: Duration = Duration::from_secs(3);

/// From when a lost host's 30 s are up until its values must have two copies again.
const TIME_TO_REPAIR: Duration = Duration::from_secs(5);

impl Load {
    /// Fails if a value is freed early or late or fetched wrong, or if anything is left at the end.
    pub fn run(&self) -> Result<Figures, Violation> {
        let settings = Settings {
            window: Duration::from_millis(self.window_ms),
            early_flushes_per_s: self.early_flushes_per_s,
            ..Settings::default()
        };
        let mut traffic = Traffic::new(self, Cluster::started(self.seed, self.hosts, settings));
        let mut rng = Rng::with_seed(self.seed);
        let first_puts_per_s = self.handoffs_per_s / self.handles_per_value as f64;
        for _ in 0..self.values {
            traffic
                .run_for(Duration::from_secs_f64(1.0 / first_puts_per_s.min(self.values as f64)))?;
            traffic.replace_oldest();
        }
        self.keep_up(&mut traffic, &mut rng, WARM_UP)?;

        let began = Instant::now();
        traffic.start_measuring();
        self.keep_up(&mut traffic, &mut rng, Duration::from_secs_f64(self.seconds))?;
        traffic.stop_measuring();
        traffic.figures.real_time = began.elapsed();
        // The load goes on, so that the slowest frees are not the ones left out.
        self.keep_up(&mut traffic, &mut rng, Duration::from_secs(2))?;

        if let Some(crash) = self.crash {
            traffic.run_for(Duration::from_secs(2))?;
            traffic.crash(crash);
            traffic.run_for(traffic.cluster.settings.expel_after + RECLAIM_WITHIN)?;
        }
        if self.faults {
            traffic.strike()?;
            self.keep_up(&mut traffic, &mut rng, PAUSE)?;
            traffic.wake();
            let rest = traffic.cluster.settings.expel_after + TIME_TO_REPAIR - PAUSE;
            self.keep_up(&mut traffic, &mut rng, rest)?;
            traffic.check_repaired()?;
        }
        // Ten times as fast as they were made.
        for _ in 0..self.values {
            traffic.run_for(Duration::from_secs_f64(0.1 / first_puts_per_s))?;
            traffic.retire_oldest();
        }
        traffic.run_for(RECLAIM_WITHIN)?;
        traffic.finish()
    }

    fn keep_up(&self, traffic: &mut Traffic, rng: &mut Rng, length: Duration) -> Verdict {
        let first_handoffs_per_s = self.puts_per_s * (self.handles_per_value - 1) as f64;
        let per_s = self.handoffs_per_s - first_handoffs_per_s + 2.0 * self.puts_per_s;
        let end: Time = traffic.cluster.now + length;
        while traffic.cluster.now < end {
            traffic.run_for(Duration::from_secs_f64(-(1.0 - rng.f64()).ln() / per_s))?;
            match rng.f64() * per_s / self.puts_per_s {
                ..1.0 => traffic.replace_oldest(),
                1.0..2.0 => traffic.fetch(),
                _ => traffic.relay(),
            }
        }
        Ok(())
    }
}
