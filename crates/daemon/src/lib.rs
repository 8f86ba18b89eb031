//! The daemon on each host: sockets and memory around the protocol.
//!
//! One thread owns the protocol and never blocks. It reads workers' rings and peers' links, and acts
//! on the protocol's events. All else has other threads, which reach it as an `Input`: every transfer
//! of a value, the disk, the cluster's log, and each new connection to the Unix socket.
//!
//! `daemon` sleeps and `dispatcher` takes a turn. The other folders know nothing of those two, and each
//! uses only those before it: `control`, `peers`, `store`, `workers`, `admin`.

mod admin;
mod arbiter;
mod commander;
mod control;
mod daemon;
mod dispatcher;
mod failures;
mod inbox;
mod listener;
mod pacing;
mod peers;
mod poller;
pub mod report;
mod startup;
mod store;
mod vigil;
mod workers;

use std::{net::SocketAddr, num::NonZeroU64, path::PathBuf};

pub use arbiter::Arbiter;
pub use control::survives_panic;
pub use daemon::Daemon;
pub use dispatcher::Stage;
pub use inbox::Stopper;
use moorings_protocol::Settings;
pub use moorings_shm::janitor::run as run_janitor;
pub use store::memory;

#[derive(Clone, Copy)]
pub enum Start {
    Join,
    /// Founds a cluster at once, which only a launcher may do.
    Found {
        voters: usize,
    },
}

pub struct Config {
    pub listen: SocketAddr,
    /// The `host:port` at which peers reach this node, if it is not the one that it listens on.
    pub advertise: Option<String>,
    /// What every node of the cluster knows, and nobody else.
    pub secret: Vec<u8>,
    /// The `host:port` of some of the cluster's nodes.
    pub join: Vec<String>,
    pub start: Start,
    /// It has no store and no workers.
    pub is_arbiter: bool,
    /// Where workers connect.
    pub socket: PathBuf,
    /// Where it remembers its cluster through a reboot.
    pub state_directory: Option<PathBuf>,
    pub memory_bytes: u64,
    /// How much of that is kept ready from the start, and never given back.
    pub reserve_bytes: u64,
    /// Fetches and backups may take the store beyond its memory, but not beyond this.
    pub most_resident_bytes: u64,
    /// This node's share of what a batch system has given its job, or `u64::MAX`.
    pub job_bytes: u64,
    /// How many nodes share this machine's memory.
    pub nodes_here: NonZeroU64,
    /// Where copies go when that memory is full.
    pub spill_directory: Option<PathBuf>,
    /// After a whole fetch, a value up to this size travels with its handle.
    pub carry_limit: u64,
    /// The loop, a thread for short transfers, and workers that wait all spin instead of sleeping.
    pub polls: bool,
    pub rack: Option<String>,
    pub settings: Settings,
}

impl Config {
    /// The store gives out whole pages.
    fn store_bytes(&self) -> u64 {
        self.memory_bytes - self.memory_bytes % rustix::param::page_size() as u64
    }
}
