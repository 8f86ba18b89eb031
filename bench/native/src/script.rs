//! What `native.py` hands to each worker. Times are seconds since the origin.

use std::path::PathBuf;

use serde::Deserialize;

#[derive(Deserialize)]
pub struct Script {
    pub node: PathBuf,
    /// This worker is on host `index % hosts`.
    pub index: usize,
    pub hosts: usize,
    pub workers: usize,
    /// The run's random bytes. Every value is a stretch of them.
    pub payload: PathBuf,
    /// The pipe to the process that follows values until they are freed.
    pub frees: PathBuf,
    pub warm_up_s: f64,
    pub duration_s: f64,
    pub load_ends_s: f64,
    /// The exchanges that this worker starts.
    pub starts: Vec<Exchange>,
    /// How many end at this worker.
    pub expected: usize,
    /// Only in `counts`.
    pub load: Option<Load>,
}

#[derive(Deserialize)]
pub struct Exchange {
    /// Its place in the plan. The set-up's exchange has none.
    pub number: Option<usize>,
    pub start: f64,
    pub size: u64,
    pub offset: u64,
    pub watched: bool,
    /// Each names any relays, and then a consumer.
    pub paths: Vec<Vec<usize>>,
}

#[derive(Deserialize)]
pub struct Load {
    pub seed: u64,
    pub life_s: f64,
    pub mean_hold_s: f64,
    /// All the workers, in the order that the walks follow.
    pub ring: Vec<usize>,
    /// The values that this worker owns.
    pub births: Vec<Birth>,
}

#[derive(Deserialize)]
pub struct Birth {
    pub start: f64,
    pub size: u64,
    pub offset: u64,
    pub holders: usize,
    pub stride: usize,
    pub fetches_per_handoff: f64,
    pub watched: bool,
}
