//! The races that broke other systems, each as a script. An oracle checks every step, so a script
//! fails at the moment of an early free. The traps that need a clock or a link are in
//! `../hosts.rs`.
//!
//! A value is owned by the node of the worker that puts it. Values put by `o` are backed up on `b`.

mod coalescing;
mod deaths;
mod failover;
mod fetching;
mod gaps;
mod putting;
mod tickets;
mod transit;
mod witnesses;

use std::time::Duration;

use moorings_model::{Cluster, Op, Step};
use moorings_protocol::{
    CallId, Handle, Holder, NodeId, Outcome, Reason, Settings, TicketKind, ValueId, WorkerId,
};

fn cluster<const N: usize>() -> (Cluster, [WorkerId; N]) {
    let cluster = Cluster::new(N, Settings::default());
    let workers = cluster.workers();
    (cluster, workers)
}

fn entry(worker: WorkerId) -> (NodeId, Holder) {
    (worker.node, Holder::Worker(worker.index))
}
