//! What a third host keeps of the mail that is slow to reach its receiver's, in case its sender's is lost.
//!
//! Invariants: a sender and a receiver name the same two **deputies**, in whatever views, but for any that has
//! been expelled. A deputy forwards only what an expelled node has left, as it installs that expulsion.
//! So nothing follows its answer to a question that was asked in that view.

use std::collections::{BTreeMap, BTreeSet};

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
    /// Deputy to sender: it has had no room for a long body that is for this node.
    NoRoomFor(NodeId),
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
            Content::Body(body) => Some(body),
            _ => None,
        }
    }

    pub(crate) fn is_message(&self) -> bool {
        self.body().is_some()
    }
}

/// The first, and the second, which is used only when the first is silent or full.
pub(crate) type Deputies = [Option<NodeId>; 2];

/// The nearest member before the receiver, or else after it; and the same from half of its id, since
/// neighbours often fall silent together. Ids only grow, so no joiner displaces one.
pub(crate) fn deputies_of(view: &View, receiver: NodeId, sender: Option<NodeId>) -> Deputies {
    let nearest = |to: NodeId, taken: Option<NodeId>| {
        let is_free = |id: &NodeId| ![Some(receiver), sender, taken].contains(&Some(*id));
        view.members
            .keys()
            .copied()
            .filter(is_free)
            .min_by_key(|id| (*id > to, id.0.abs_diff(to.0)))
    };
    let first = nearest(receiver, None);
    [first, nearest(NodeId(receiver.0 / 2), first)]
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
    /// The view in which this node has asked its own deputies, and those that have yet to answer.
    pub asked: Option<(u64, Deputies)>,
    /// The receivers for whose bodies a deputy has had no room, since the host last looked.
    pub crowded_out: BTreeSet<NodeId>,
}

impl Deputy {
    /// Entries in every table that empties.
    pub fn len(&self) -> usize {
        self.deposits.len() + usize::from(self.asked.is_some()) + self.crowded_out.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::*;

    #[test]
    fn a_receiver_asks_every_member_that_a_sender_chose_in_an_earlier_view() {
        let mut view = View::clone(context(A).view());
        let member = view.members[&A].clone();
        let mut choose = |members: u32, receiver, sender: Option<u32>| {
            view.members = Default::default();
            let ids = (0..9).filter(|id| members >> id & 1 == 1);
            ids.for_each(|id| view.members.insert(NodeId(id), member.clone()));
            deputies_of(&view, NodeId(receiver), sender.map(NodeId))
        };
        for (receiver, sender) in (0..49).map(|n| (n / 7, n % 7)).filter(|(r, s)| r != s) {
            for before in (0..128).map(|it| it | 1 << receiver | 1 << sender) {
                let chosen = choose(before, receiver, Some(sender));
                // Nodes 7 and 8 may join, and any may go.
                for kept in (0..512).filter(|it| it & 127 & !before == 0) {
                    let after = (kept | 1 << receiver) & !(1 << sender);
                    let asked = choose(after, receiver, None);
                    let mut left = chosen.iter().flatten().filter(|id| after >> id.0 & 1 == 1);
                    assert!(left.all(|id| asked.contains(&Some(*id))), "{chosen:?} {asked:?}");
                }
            }
        }
    }
}
