//! A whole cluster of real [`moorings_protocol::Host`]s on one thread, replayable from a seed.
//!
//! - [`cluster`] plays everything around the protocol: time, the network, the log and bytes.
//! - [`trial`] draws a load and faults from a seed, and has an oracle judge every step.
//! - [`load`] runs a steady load at full size, and counts what it costs.
//! - [`queue`] has workers write and read streams, with a judge and faults of its own.

pub mod cluster;
pub mod load;
mod oracle;
pub mod queue;
pub mod trial;

use std::time::Duration;

pub use oracle::{Promise, Violation};

/// A duration between two numbers of seconds, with each order of magnitude equally likely.
fn seconds_between(rng: &mut fastrand::Rng, least: f64, most: f64) -> Duration {
    Duration::from_secs_f64(log_uniform(rng, least, most))
}

fn log_uniform(rng: &mut fastrand::Rng, least: f64, most: f64) -> f64 {
    least * (most / least).powf(rng.f64())
}
