//! What a host and the log say to each other.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};

use super::{Entry, Op, ReadId, Stamp, Table};
use crate::{Change, GroupId, NodeId, Profile};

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
    /// One that [departs from](Table::departs_from) the host's table ends its membership.
    Snapshot(Box<Table>),
    /// The next committed entry, with its index.
    Entry(u64, Arc<Entry>),
    /// The entries that follow at once lead to the view with this number. Those on the way are over, so
    /// the host need not act on them.
    Upcoming(u64),
    /// The host has been given every entry that was committed before it first asked for this read.
    Read(ReadId),
    /// There is a new leader, or a new way to it, so what was asked before should be asked again.
    Leader,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Request {
    Batch(Batch),
    Renewal(Renewal),
    Join(Join),
    Changes(Changes),
    /// This member has ended its workers, so nobody need wait for its lease.
    Resign(NodeId),
    /// The process with this store is ending.
    Leave {
        store: u64,
        /// Its groups that have no value, each with the view since which it has owned it.
        empty: Vec<(GroupId, u64)>,
    },
    /// This node has given up its copies, and joins again once it has no place.
    Emptied(NodeId),
    /// The node at this address is frozen.
    Frozen(String),
    /// See [`Table::order`].
    Order(Order),
}

impl Request {
    /// Whether a call waits for the entry, so that it should be fed to the asker at once.
    pub fn is_awaited(&self) -> bool {
        !matches!(self, Self::Renewal(Renewal { lacks_lease: false, .. }) | Self::Frozen(_))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Batch {
    pub node: NodeId,
    /// Counts from one in each membership.
    pub number: u64,
    pub ops: Vec<Op>,
}

/// From a member, or an absent keeper.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Renewal {
    pub node: NodeId,
    pub sent: Stamp,
    /// Only a member gives one.
    pub report: Option<Report>,
    /// Its workers wait for the next beat.
    pub lacks_lease: bool,
    /// It owns a value that some keeper lacks.
    pub has_damage: bool,
    /// The members that have stopped answering it.
    pub doubts: BTreeSet<NodeId>,
    /// The nodes that the beats have had it try, and that have just answered.
    pub reaches: BTreeSet<NodeId>,
}

/// A member's word on the time. It leaves out its own stops.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Report {
    /// What it takes cluster time to be.
    pub time: Duration,
    /// The last beat that it has applied, and how long it has run since.
    pub beat: u64,
    pub since_beat: Duration,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Join {
    pub profile: Profile,
    /// The stores that had its seat and address when it first read the log.
    pub predecessors: Vec<u64>,
    /// Of the view that it has. It is void once another node has left.
    pub departures: usize,
    pub is_draining: bool,
    /// If not, it has been expelled, and is let in only if no member runs.
    pub has_reached_members: bool,
    /// Its last id. The join is void once that is declared dead, since it may then have to freeze.
    pub former: Option<NodeId>,
}

/// What one member asks of the view.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Changes {
    pub node: NodeId,
    /// One more than [`Table::changes_settled`].
    pub number: u64,
    pub changes: Vec<Change>,
}

/// An operator's `expel`, with the last beat that its sender had applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Order {
    pub node: NodeId,
    pub is_dead: bool,
    pub beat: u64,
    pub time: Duration,
}
