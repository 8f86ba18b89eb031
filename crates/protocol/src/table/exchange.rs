//! What a host and the log say to each other.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Entry, Op, ReadId, Table};
use crate::NodeId;

/// Any of these may be lost, repeated or late. The host asks until the table shows that it is done.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum ToLog {
    /// For the leader's [`Sequencer`](super::Sequencer).
    Request(Request),
    Read(ReadId),
    /// A peer's message waits for entries that this host has not had.
    CatchUp,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum FromLog {
    /// Takes the place of every entry up to its index. It is the first thing that a host is given.
    Snapshot(Box<Table>),
    /// The next committed entry, with its index.
    Entry(u64, Arc<Entry>),
    /// The host has been given every entry that was committed before it first asked for this read.
    Read(ReadId),
    /// There is a new leader, or a new way to it, so what was asked before should be asked again.
    Leader,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Request {
    Batch(Batch),
}

impl Request {
    /// Whether a call waits for the entry, so that it should be fed to the asker at once.
    pub fn is_awaited(&self) -> bool {
        matches!(self, Self::Batch(_))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Batch {
    pub node: NodeId,
    /// Counts from one in each membership.
    pub number: u64,
    pub ops: Vec<Op>,
}
