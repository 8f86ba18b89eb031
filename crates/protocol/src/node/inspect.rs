//! Read-only answers, for operators and tests.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Description, Node};
use crate::{
    Handle, Holder, LocalHold, NodeId, Purpose, TicketId, ValueId,
    placement::copies::keepers_to_ask,
};

/// A member that has not answered the caller, so that another keeper must describe its groups.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Missing {
    pub node: NodeId,
    /// If not, it is only late, and its copies count.
    pub is_silent: bool,
}

/// How much this node has of everything that grows with the load.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Census {
    pub workers: usize,
    /// Those that workers have, or that wait in their mailboxes.
    pub handles: u64,
    /// The values in the groups that this node describes.
    pub values: usize,
    /// Of those, the ones that are saved and have too few keepers that are not silent.
    pub under_replicated: usize,
    pub copies: usize,
    pub copy_bytes: u64,
    /// Entries in every table and queue, the above included. Zero once nothing is held anywhere.
    pub entries: usize,
}

/// A value as one of its keepers knows it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listing {
    pub value: ValueId,
    pub size: u64,
    pub under_replicated: bool,
    /// Each with how long it has been listed. Only the owner knows any.
    pub holders: Vec<(NodeId, Holder, Duration)>,
    /// A new owner does not, until every member has reported.
    pub knows_all_holders: bool,
    pub open_tickets: Vec<(TicketId, Duration)>,
}

impl Node {
    /// By its own view.
    pub fn description<'a>(&'a self, missing: &'a [Missing]) -> Description<'a> {
        Description { node: self, view: self.view(), missing }
    }

    pub fn census(&self, missing: &[Missing]) -> Census {
        self.description(missing).census()
    }

    /// As in the census.
    pub fn copy_bytes(&self) -> u64 {
        self.copies.totals().1
    }

    pub fn described_values<'a>(
        &'a self,
        missing: &'a [Missing],
    ) -> impl Iterator<Item = (ValueId, u64)> {
        self.description(missing).values()
    }

    /// No value of up to this size is ever spilled.
    pub fn small_bytes(&self) -> u64 {
        self.cx.settings().small_bytes
    }

    /// How many more bytes this host could keep, once its spares had made way.
    pub fn room_to_keep(&self, disk_bytes: u64) -> u64 {
        let settings = self.cx.settings();
        let capacity = settings.capacity.min(settings.store_bytes.saturating_add(disk_bytes));
        capacity.saturating_sub(self.room_of_kept_copies())
    }

    pub fn open_tickets<'a>(
        &'a self,
        missing: &'a [Missing],
    ) -> impl Iterator<Item = (ValueId, TicketId, Duration)> {
        self.description(missing).open_tickets()
    }

    pub(crate) fn kept_tickets(&self) -> Vec<(ValueId, TicketId)> {
        self.keeper.open_tickets(self.cx.now()).map(|(value, id, _)| (value, id)).collect()
    }

    /// Absent unless this node keeps the value.
    pub fn size_of(&self, value: ValueId) -> Option<u64> {
        self.keeper.size_of(value)
    }

    pub fn listing(&self, value: ValueId, missing: &[Missing]) -> Option<Listing> {
        self.description(missing).listing(value)
    }

    pub fn local_holds(&self, value: ValueId) -> Vec<LocalHold> {
        self.holdings.holders_of(value).chain(self.copies.holders_of_body(value)).collect()
    }

    pub fn has_copy(&self, value: ValueId) -> bool {
        self.copies.has(value)
    }

    /// Whether this node has called the value lost. The driver must then read none of it for this handle.
    pub fn refuses_to_fetch(&self, handle: Handle) -> bool {
        self.copies.refuses(handle)
    }

    /// Whether a fetch through this handle needs no other host.
    pub fn can_fetch_alone(&self, handle: Handle) -> bool {
        self.copies.has(handle.value) && !self.copies.refuses(handle)
    }

    /// False if the handle is a long body, its group is lost, or a `publish` here has found that no keeper
    /// can read the value.
    pub fn has_keepers(&self, handle: Handle) -> bool {
        !handle.is_body
            && !self.view().lost.contains(&handle.value.group())
            && !self.copies.is_lost_on_disk(handle.value)
    }

    /// Copies that are here only to make the next fetch quick.
    pub fn spares(&self) -> Vec<ValueId> {
        self.copies.spares()
    }

    /// Whether a repair is to replace this host's copy. That may be the last good one, and has the room
    /// that its replacement will. So it must not be evicted for a repair of its own group.
    pub fn awaits_replacement(&self, value: ValueId) -> bool {
        self.copies.awaits_replacement(value)
    }

    /// Why this host is to keep a value whose bytes have yet to come.
    pub fn kept_for(&self, value: ValueId) -> Option<Purpose> {
        self.copies.kept_for(value)
    }

    /// Whether this host's copy is a long body. It may be the only one.
    pub fn is_body(&self, value: ValueId) -> bool {
        self.copies.is_body(value)
    }

    /// The host to whose workers this long body can be sent.
    pub fn host_for_body(&self, value: ValueId) -> Option<NodeId> {
        self.copies.host_for_body(value)
    }

    pub(crate) fn unconfirmed_ends(&self) -> usize {
        self.ticket_calls.unconfirmed_ends(self.view())
    }

    /// The nodes to ask for a listed value that is not on this host.
    pub fn hosts_to_ask(&self, value: ValueId) -> Vec<NodeId> {
        keepers_to_ask(&self.cx, value)
    }

    /// Each addressed or reusable ticket on this node, with its worker's index, its handles and age.
    pub fn held_tickets(&self) -> impl Iterator<Item = (TicketId, u32, &[Handle], Duration)> {
        self.held_tickets.iter(self.cx.now())
    }

    pub(super) fn entries(&self) -> usize {
        let tickets = self.held_tickets.len() + self.ticket_calls.len() + self.withdrawals.len();
        self.mail.len()
            + self.deputy.deposits.len()
            + self.wraps.len()
            + self.grants.len()
            + self.pledges.len()
            + self.holdings.len()
            + self.copies.len()
            + self.puts.len()
            + self.keeper.len()
            + tickets
    }
}
