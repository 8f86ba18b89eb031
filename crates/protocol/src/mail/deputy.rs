//! What a third host keeps of the mail that is slow to reach its receiver's, in case its sender's is lost.
//!
//! Invariants: a sender and a receiver name the same **deputy**, in whatever views, unless that has been
//! expelled. A deputy forwards only what an expelled node has left, as it installs that expulsion. So
//! nothing follows its answer to a question that was asked in that view.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Body, Content, Handle, NodeId, Parcel, Table, View};

/// Both ends number a link's messages between workers by counting.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Relay {
    /// Sender to deputy. Each of its listed handles is a handoff.
    Deposit {
        to: NodeId,
        number: u64,
        parcel: Parcel,
    },
    /// Sender to deputy: `to` has had so many messages, and may lack just these long bodies.
    Outstanding {
        to: NodeId,
        handled: u64,
        bodies: Vec<Handle>,
    },
    /// Deputy to receiver. Each of its listed handles is a handoff.
    Forward {
        from: NodeId,
        number: u64,
        parcel: Parcel,
    },
    /// Deputy to receiver, after those: the handoff of a long body.
    Body(Handle),
    /// Receiver to deputy, in this view, which has expelled somebody. Answered at once.
    AskForwarded(u64),
    Forwarded(u64),
}

impl Relay {
    pub(crate) fn parcel(&self) -> Option<&Parcel> {
        match self {
            Self::Deposit { parcel, .. } | Self::Forward { parcel, .. } => Some(parcel),
            _ => None,
        }
    }

    /// Whether it is lost if its sender stops now.
    pub(crate) fn is_last_copy(&self) -> bool {
        matches!(self, Self::Forward { .. } | Self::Body(_))
    }
}

impl Parcel {
    /// Absent unless it is a message between workers. No other parcel is relayed.
    pub(crate) fn body(&self) -> Option<&Body> {
        match &self.content {
            Content::Body(body) | Content::Copy { body, .. } => Some(body),
            _ => None,
        }
    }

    pub(crate) fn is_message(&self) -> bool {
        self.body().is_some()
    }
}

/// The nearest member before the receiver, or else after it. Ids only grow, so no joiner displaces one.
pub(crate) fn deputy_of(view: &View, receiver: NodeId, sender: Option<NodeId>) -> Option<NodeId> {
    let others = view.members.keys().copied().filter(|id| *id != receiver && Some(*id) != sender);
    others.min_by_key(|id| (*id > receiver, id.0.abs_diff(receiver.0)))
}

/// One node's mail for another.
#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Deposits {
    /// This node holds their listed handles in transit.
    pub parcels: BTreeMap<u64, Parcel>,
    /// These are only expected, so they take no room that anything else wants.
    pub bodies: Vec<Handle>,
}

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Deputy {
    /// Only a host makes deposits, so among bare nodes nothing is ever forwarded.
    pub is_in_use: bool,
    /// By sender and receiver.
    pub deposits: BTreeMap<(NodeId, NodeId), Deposits>,
    /// How many messages this node has had of each peer's, for as long as more can come.
    pub received: Table<NodeId, u64>,
    /// The view in which this node has asked its own deputy, until that answers.
    pub asked_in: Option<u64>,
}

impl Deputy {
    /// Entries in every table that empties.
    pub fn len(&self) -> usize {
        self.deposits.len() + usize::from(self.asked_in.is_some())
    }
}
