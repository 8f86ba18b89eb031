//! Seeing who holds the memory: `moorings top`, and a node's page and metrics.
//!
//! All three ask a node the same questions as `moorings status`, `ls` and `why`, through its socket.
//! So the node keeps nothing for them, and does nothing while nobody looks.

pub mod http;
mod metrics;
pub mod top;
mod visitor;

use std::{path::Path, thread, time::Duration};

use anyhow::Result;
use moorings_client::{Operation, Wait, operate};
use moorings_daemon::report::{Inventory, Member, Roll, Status, Ticket, Value, Why};
use serde::{Serialize, de::DeserializeOwned};

const ANSWER_WITHIN: Duration = Duration::from_secs(8);

/// How many values and tickets are shown. Naming a value's holders costs a question to their hosts.
const ROWS: usize = 10;
const HOLDERS_KEPT: usize = 50;

#[derive(Serialize)]
struct Snapshot {
    status: Status,
    /// The largest, with their holders' names where those hosts answered.
    values: Vec<Value>,
    /// The oldest.
    tickets: Vec<Ticket>,
    workers: Vec<Member>,
}

impl Snapshot {
    /// Asks side by side, because every question waits its full time for a silent host.
    fn take(node: &Path) -> Result<Self> {
        thread::scope(|scope| {
            let status =
                thread::Builder::new().spawn_scoped(scope, || ask(node, Operation::Status))?;
            let roll =
                thread::Builder::new().spawn_scoped(scope, || ask(node, Operation::Workers))?;
            let Inventory { values, tickets, .. } = largest(node)?;
            let Roll { workers, .. } = roll.join().expect("asking does not panic")?;
            let status = status.join().expect("asking does not panic")?;
            Ok(Self { status, values, tickets, workers })
        })
    }
}

fn largest(node: &Path) -> Result<Inventory> {
    let mut inventory: Inventory = ask(node, Operation::List { limit: ROWS })?;
    thread::scope(|scope| {
        for value in &mut inventory.values {
            // Without a thread, its holders only go unnamed.
            _ = thread::Builder::new().spawn_scoped(scope, || name_holders(node, value));
        }
    });
    Ok(inventory)
}

fn name_holders(node: &Path, value: &mut Value) {
    if let Ok(Why { value: Some(named), .. }) =
        ask(node, Operation::Why { value: value.id.clone() })
    {
        *value = named;
        value.holders.truncate(HOLDERS_KEPT);
    }
}

fn ask<T: DeserializeOwned>(node: &Path, operation: Operation) -> Result<T> {
    Ok(serde_json::from_str(&operate(Some(node), operation, Wait::at_most(ANSWER_WITHIN))?)?)
}
