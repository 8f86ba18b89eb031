//! Runs seeds by the thousand, replays one, or measures a steady load.

use std::{process::ExitCode, time::Instant};

use clap::Parser;
use moorings_sim::{
    load::Load,
    trial::{self, Options, Report},
};
use rayon::prelude::*;

#[derive(Parser)]
#[command(about = "A whole Moorings cluster on one thread, replayable from a seed")]
enum Command {
    /// Runs seeds with faults on every core (or RAYON_NUM_THREADS), and names those that fail.
    Seeds {
        #[arg(long, default_value_t = 0)]
        first: u64,
        #[arg(long, default_value_t = 1000)]
        count: u64,
        #[command(flatten)]
        options: Options,
    },
    /// Prints all that happens in one seed.
    Replay {
        seed: u64,
        #[command(flatten)]
        options: Options,
    },
    /// Measures a steady load. The defaults are Tidewater's.
    Load(Load),
}

fn main() -> ExitCode {
    let passed = match Command::parse() {
        Command::Seeds { first, count, options } => run_seeds(first..first + count, options),
        Command::Replay { seed, options } => {
            run_seeds(seed..seed + 1, Options { trace: true, ..options })
        }
        Command::Load(load) => {
            load.run().map(|figures| print!("{figures}")).map_err(|why| println!("{why}")).is_ok()
        }
    };
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn run_seeds(seeds: std::ops::Range<u64>, options: Options) -> bool {
    let began = Instant::now();
    let run = |seed| trial::run(seed, options).inspect_err(|why| println!("seed {seed}: {why}"));
    let results: Vec<_> = seeds.into_par_iter().map(run).collect();
    let mut total = Report::default();
    results.iter().flatten().for_each(|report| total += *report);
    let failed = results.iter().filter(|result| result.is_err()).count();
    println!("{} seeds, {failed} failed, in {:.0?}: {total:?}", results.len(), began.elapsed());
    failed == 0
}
