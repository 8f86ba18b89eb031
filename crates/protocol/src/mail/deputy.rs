//! What a third host keeps of the mail that is slow to reach its receiver's, in case its sender's is lost.
//!
//! Invariants: a **deputy** takes a deposit whole or not at all, and lets go of mail only when its receiver
//! has it, or its sender says so. It asks the view to name each pair of hosts for as long as it has
//! their mail, or has forwarded that and has not been answered.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};

use crate::{Handle, NodeId, Parcel};

/// Both ends number a link's mail by counting.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Relay {
    /// Sender to deputy. Each listed handle is a handoff.
    Deposit(Deposit),
    /// The answer, with the serial under which the deputy keeps that mail, unless it has no room.
    Receipt { to: NodeId, token: u64, serial: Option<u64> },
    /// Sender to deputy: let go of all that is for this node.
    Release(NodeId),
    /// Deputy to receiver, as it installs the sender's expulsion. Each listed handle is a handoff.
    Forward { from: NodeId, number: u64, parcel: Parcel },
    /// After those: that was all.
    Forwarded(NodeId),
    /// The answer.
    Taken(NodeId),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Deposit {
    pub to: NodeId,
    pub token: u64,
    /// How much of the sender's mail `to` has had.
    pub handled: u64,
    /// The room to reserve: for all that `to` may lack, whether or not it has come yet.
    pub bytes: u64,
    /// The number of the first parcel. It follows the deputy's last, or `handled`.
    pub first: u64,
    pub parcels: Vec<Parcel>,
}

impl Relay {
    pub(crate) fn parcels(&self) -> &[Parcel] {
        match self {
            Self::Deposit(deposit) => &deposit.parcels,
            Self::Forward { parcel, .. } => std::slice::from_ref(parcel),
            _ => &[],
        }
    }
}

/// How a view says that a member keeps one node's mail for another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeptMail {
    pub from: NodeId,
    pub to: NodeId,
    /// A pair's is new each time, so a view that is about to forget the last makes no later mail safe.
    pub serial: u64,
}

/// How much memory a host with a store of this size gives to others' mail, beside that store.
pub(crate) fn allowance(store_bytes: u64) -> u64 {
    (store_bytes / 2).min(256 << 20)
}

/// One node's mail for another.
#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Deposits {
    serial: u64,
    reserved_bytes: u64,
    /// Each with its number. This node holds their listed handles in transit.
    pub parcels: VecDeque<(u64, Parcel)>,
}

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Deputy {
    /// By sender and receiver.
    pub deposits: BTreeMap<(NodeId, NodeId), Deposits>,
    last_serial: u64,
}

impl Deputy {
    /// Gives the pair's serial, unless that would take more than the `allowance`.
    pub fn reserve(&mut self, pair: (NodeId, NodeId), bytes: u64, allowance: u64) -> Option<u64> {
        let others = self.deposits.iter().filter(|(other, _)| **other != pair);
        if bytes > allowance.saturating_sub(others.map(|(_, it)| it.reserved_bytes).sum()) {
            return None;
        }
        let deposits = self.deposits.entry(pair).or_insert_with(|| {
            self.last_serial += 1;
            Deposits { serial: self.last_serial, ..Deposits::default() }
        });
        deposits.reserved_bytes = bytes;
        Some(deposits.serial)
    }

    /// What the view should say of this node.
    pub fn kept_mail(&self) -> Vec<KeptMail> {
        let name = |(&(from, to), it): (_, &Deposits)| KeptMail { from, to, serial: it.serial };
        self.deposits.iter().map(name).collect()
    }
}

impl Parcel {
    /// Those of its handles that are handoffs.
    pub(crate) fn listed(&self) -> impl Iterator<Item = Handle> {
        self.handles.iter().copied().filter(|handle| handle.has_value() && !handle.is_body)
    }
}
