//! Waiting, after the registry has failed, to learn whether it has come back with all that it had.
//!
//! If it lost its last writes, only their writers can tell. Each of those then stalls, and tells the
//! others. So a node that has renewed its lease since has lost nothing.

use std::{
    collections::BTreeMap,
    sync::Mutex,
    time::{Duration, Instant},
};

use moorings_protocol::{Lease, NodeId};

use crate::registry::{self, Records, Result};

/// A node that has not renewed by then has been consulted, or is silent. A call tries for longer.
const LONGEST_WAIT: Duration = Duration::from_secs(8);

/// When the registry last came back, and the leases as they were first read after that.
#[derive(Default)]
pub struct Comeback(Mutex<Option<(Instant, BTreeMap<NodeId, Lease>)>>);

impl Comeback {
    pub fn is_in_doubt(&self, records: &Records) -> Result<bool> {
        let Some(since) = records.root.back_since().filter(|at| at.elapsed() < LONGEST_WAIT) else {
            return Ok(false);
        };
        let leases = registry::read_leases(records.of_this_cluster())?;
        let mut noted = self.0.lock().expect("a panic ends the node");
        noted.take_if(|(at, _)| *at < since);
        let (_, first) = noted.get_or_insert_with(|| (since, leases.clone()));
        let is_still =
            |node, lease: &Lease| leases.get(node).is_some_and(|now| *now <= lease.missed());
        Ok(first.iter().any(|(node, lease)| lease.can_be_renewed() && is_still(node, lease)))
    }
}
