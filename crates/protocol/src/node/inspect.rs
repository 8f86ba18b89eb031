//! Read-only answers, for operators and tests.
//!
//! Each group is described by one of its keepers, so that a total counts every value once. That is
//! its owner, unless the caller names that among the `silent` nodes, which it has found not to answer.

use std::{cmp::Reverse, time::Duration};

use super::Node;
use crate::{Group, GroupId, Handle, Holder, NodeId, TicketId, ValueId, holds::Entries};

/// How much this node has of everything that grows with the load.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Census {
    pub workers: usize,
    /// Those that workers have, or that wait in their mailboxes.
    pub handles: u64,
    /// The values in the groups that this node describes.
    pub values: usize,
    /// Of those, the ones that are saved and have too few keepers that answer.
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
    pub open_tickets: Vec<(TicketId, Duration)>,
}

/// One holder of a value, as its own node knows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LocalHold {
    pub holder: Holder,
    pub handles: u32,
    pub in_transit: u32,
    pub carried: bool,
}

impl Node {
    /// Takes time in proportion to the values that are kept here, but not to those that are held.
    pub fn census(&self, silent: &[NodeId]) -> Census {
        let holds = self.holds.values().map(|hold| &hold.entries);
        debug_assert_eq!(self.listed_handles, handles_of_workers(holds));
        let carried = handles_of_workers(self.copies.values().map(|copy| &copy.carriers));
        let complete = self.copies.values().filter(|copy| copy.is_complete());
        let is_short = |(value, _): &(ValueId, u64)| self.is_under_replicated(*value, silent);
        Census {
            workers: self.workers.len(),
            handles: self.listed_handles + carried,
            values: self.described_values(silent).count(),
            under_replicated: self.described_values(silent).filter(is_short).count(),
            copies: complete.clone().count(),
            copy_bytes: complete.map(|copy| copy.handle.size).sum(),
            entries: self.entries(),
        }
    }

    /// The values that this node describes, with their sizes, in no order.
    pub fn described_values(&self, silent: &[NodeId]) -> impl Iterator<Item = (ValueId, u64)> {
        let groups = self.view().groups.keys().filter(move |id| self.describes(**id, silent));
        groups.flat_map(|id| self.keeper.values_in(*id))
    }

    /// The largest of them, largest first.
    pub fn largest_values(&self, limit: usize, silent: &[NodeId]) -> Vec<ValueId> {
        let mut sizes: Vec<_> =
            self.described_values(silent).map(|(value, size)| (Reverse(size), value)).collect();
        if limit < sizes.len() {
            sizes.select_nth_unstable(limit);
            sizes.truncate(limit);
        }
        sizes.sort_unstable();
        sizes.into_iter().map(|(_, value)| value).collect()
    }

    /// Each open ticket of each value that this node describes, with its age.
    pub fn open_tickets(
        &self,
        silent: &[NodeId],
    ) -> impl Iterator<Item = (ValueId, TicketId, Duration)> {
        let entries = self.keeper.open_tickets(self.cx.now());
        entries.filter(move |(value, ..)| self.describes(value.group(), silent))
    }

    /// Absent unless this node keeps the value.
    pub fn size_of(&self, value: ValueId) -> Option<u64> {
        self.keeper.size_of(value)
    }

    /// Absent unless this node describes the value.
    pub fn listing(&self, value: ValueId, silent: &[NodeId]) -> Option<Listing> {
        Some(Listing {
            value,
            size: self.keeper.size_of(value).filter(|_| self.describes(value.group(), silent))?,
            under_replicated: self.is_under_replicated(value, silent),
            holders: self.keeper.holders(&self.cx, value),
            open_tickets: self.keeper.tickets_of(value, self.cx.now()),
        })
    }

    /// The values that are held here and that nobody describes: their groups are lost, down or silent.
    pub fn held_out_of_reach(&self, silent: &[NodeId]) -> Vec<ValueId> {
        let view = self.view();
        let groups = view.groups.iter().filter(|(_, g)| self.answering(g, silent).next().is_none());
        let groups: Vec<GroupId> = groups.map(|(id, _)| *id).collect();
        if groups.is_empty() && view.lost.is_empty() {
            return Vec::new();
        }
        let is_out = |group| groups.binary_search(&group).is_ok() || view.lost.contains(&group);
        self.holds.keys_where(|value, hold| is_out(value.group()) && hold.entries.is_held())
    }

    pub fn local_holds(&self, value: ValueId) -> Vec<LocalHold> {
        let listed = self.holds.get(&value).map(|hold| (&hold.entries, false));
        let carried = self.copies.get(&value).map(|copy| (&copy.carriers, true));
        (listed.into_iter().chain(carried))
            .flat_map(|(entries, carried)| {
                entries.iter().filter(|entry| entry.is_held()).map(move |entry| LocalHold {
                    holder: entry.holder(),
                    handles: entry.handles,
                    in_transit: entry.in_transit(),
                    carried,
                })
            })
            .collect()
    }

    /// Each addressed or reusable ticket on this node, with its worker's index, its handles and age.
    pub fn held_tickets(&self) -> impl Iterator<Item = (TicketId, u32, &[Handle], Duration)> {
        self.tickets.iter().map(|(&(worker, id), held)| {
            (id, worker, held.handles.as_slice(), self.cx.now().saturating_sub(held.since))
        })
    }

    fn describes(&self, group: GroupId, silent: &[NodeId]) -> bool {
        let group = self.view().groups.get(&group);
        group.is_some_and(|group| self.answering(group, silent).next() == Some(self.id()))
    }

    /// The group's keepers that are members and not silent, the owner first.
    fn answering(&self, group: &Group, silent: &[NodeId]) -> impl Iterator<Item = NodeId> {
        let backups = group.followers().filter(|node| Some(*node) != group.newcomer);
        let keepers = group.owner.into_iter().chain(backups);
        keepers.filter(move |node| self.cx.is_member(*node) && !silent.contains(node))
    }

    fn is_under_replicated(&self, value: ValueId, silent: &[NodeId]) -> bool {
        let (view, is_saved) = (self.view(), !self.keeper.is_saving(value));
        is_saved && self.answering(&view.groups[&value.group()], silent).count() < view.copies
    }

    fn entries(&self) -> usize {
        let for_peers = self.peers.values().map(|peer| {
            let (account, flow) = (&peer.account, &peer.flow);
            account.changed.len()
                + account.stand_ins.len()
                + account.in_flight.len()
                + account.batches_owed as usize
                + account.uncovered.len()
                + account.covered.len()
                + flow.congested.len()
                + flow.throttled.len()
        });
        let tables = [
            self.keeper.len(),
            self.ticket_calls.len(),
            self.calls.len(),
            self.attempts.len(),
            self.holds.len(),
            self.awaiting_listing.len(),
            self.copies.len(),
            self.held_back.len(),
            self.tickets.len(),
            self.timers.len(),
        ];
        for_peers.chain(tables).sum()
    }
}

fn handles_of_workers<'a>(values: impl Iterator<Item = &'a Entries>) -> u64 {
    let entries = values.flat_map(Entries::iter);
    entries.filter(|e| matches!(e.holder(), Holder::Worker(_))).map(|e| u64::from(e.handles)).sum()
}
