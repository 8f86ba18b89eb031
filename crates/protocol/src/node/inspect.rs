//! Read-only answers, for operators and tests.

use std::{cmp::Reverse, time::Duration};

use super::{Node, owner::Record, tickets::StrandedTickets};
use crate::{Handle, Holder, NodeId, TicketId, ValueId, holds::Entries};

/// How much this node has of everything that grows with the load.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Census {
    pub workers: usize,
    /// Those that workers have, or that wait in their mailboxes.
    pub handles: u64,
    /// Stored values that this node owns.
    pub values: usize,
    /// Of those, the ones that are saved and short of a backup.
    pub under_replicated: usize,
    /// Values that are listed here and that no keeper has.
    pub lost: usize,
    pub copies: usize,
    pub copy_bytes: u64,
    /// Entries in every table and queue, the above included. Zero once nothing is held anywhere.
    pub entries: usize,
}

/// A value as its owner knows it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listing {
    pub value: ValueId,
    /// Absent if the value is lost.
    pub size: Option<u64>,
    pub under_replicated: bool,
    /// Each with how long it has been listed.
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
    pub fn census(&self) -> Census {
        let holds = self.holds.values().map(|hold| &hold.entries);
        debug_assert_eq!(self.listed_handles, handles_of_workers(holds));
        let carried = handles_of_workers(self.copies.values().map(|copy| &copy.carriers));
        let complete = self.copies.values().filter(|copy| copy.is_complete());
        let (mut values, mut under_replicated, mut lost) = (0, 0, 0);
        for (&value, record) in self.owned_records() {
            if self.keeps(value) {
                values += 1;
                under_replicated += usize::from(self.lacks_backup(value, record));
            } else {
                lost += usize::from(self.is_lost(value));
            }
        }
        Census {
            workers: self.workers.len(),
            handles: self.listed_handles + carried,
            values,
            under_replicated,
            lost,
            copies: complete.clone().count(),
            copy_bytes: complete.map(|copy| copy.handle.size).sum(),
            entries: self.entries(),
        }
    }

    /// The values that this node lists as their owner, in no order.
    pub fn owned_values(&self) -> impl Iterator<Item = ValueId> {
        self.owned_records().map(|(value, _)| *value)
    }

    /// The largest of them that are stored, largest first.
    pub fn largest_values(&self, limit: usize) -> Vec<ValueId> {
        let size = |value| self.keeps(value).then(|| self.copies[&value].handle.size);
        let mut sizes: Vec<_> =
            self.owned_values().filter_map(|value| Some((Reverse(size(value)?), value))).collect();
        if limit < sizes.len() {
            sizes.select_nth_unstable(limit);
            sizes.truncate(limit);
        }
        sizes.sort_unstable();
        sizes.into_iter().map(|(_, value)| value).collect()
    }

    pub fn values_with_open_tickets(&self) -> impl Iterator<Item = ValueId> {
        self.owned_records().filter(|(_, record)| !record.tickets.is_empty()).map(|(v, _)| *v)
    }

    /// The nodes that this keeper takes for a container's witnesses, whether they have heard or not.
    pub fn witnesses_of(&self, value: ValueId) -> impl Iterator<Item = NodeId> {
        self.record(value).into_iter().flat_map(|record| record.witnesses.keys().copied())
    }

    /// Absent unless this node owns the value.
    pub fn listing(&self, value: ValueId) -> Option<Listing> {
        let record = self.record(value).filter(|_| self.owns(value.group()))?;
        let age = |since| self.now.saturating_sub(since);
        let holders = (record.holders.iter())
            .map(|((node, holder), since)| (node, holder, age(Duration::from_secs(since.into()))))
            .collect();
        Some(Listing {
            value,
            size: self.keeps(value).then(|| self.copies[&value].handle.size),
            under_replicated: self.keeps(value) && self.lacks_backup(value, record),
            holders,
            open_tickets: record.tickets.iter().map(|(id, t)| (*id, age(t.since))).collect(),
        })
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

    /// The values that contain this one, of which this host has a copy or is a witness.
    pub fn containers_of(&self, value: ValueId) -> Vec<ValueId> {
        let has_it = |inner: &Vec<Handle>| inner.iter().any(|handle| handle.value == value);
        let mut containers = self.copies.keys_where(|_, copy| copy.inner.iter().any(has_it));
        containers.extend(self.witnessed.keys_where(|_, w| w.has_stepped_in && has_it(&w.inner)));
        containers.sort_unstable();
        containers.dedup();
        containers
    }

    /// Each addressed or reusable ticket on this node, with its worker's index, its handles and age.
    pub fn held_tickets(&self) -> impl Iterator<Item = (TicketId, u32, &[Handle], Duration)> {
        self.tickets.iter().map(|(&(worker, id), held)| {
            (id, worker, held.handles.as_slice(), self.now.saturating_sub(held.since))
        })
    }

    fn owned_records(&self) -> impl Iterator<Item = (&ValueId, &Record)> {
        let owned = self.ledgers.iter().filter(|(group, _)| self.owns(**group));
        owned.flat_map(|(_, ledger)| ledger.records.iter())
    }

    /// A group's creator loses nothing, so there a record with no copy is only a late load's.
    fn is_lost(&self, value: ValueId) -> bool {
        !self.keeps(value) && self.view.group_of(value).is_some_and(|g| g.creator != self.me)
    }

    fn lacks_backup(&self, value: ValueId, record: &Record) -> bool {
        // The first backup would take over, and its inventory would clear out a copy on the second.
        let heir = self.view.groups[&value.group()].backups().first();
        self.view.backups
            && record.put.is_none()
            && heir.is_none_or(|heir| record.unsaved_on.contains(heir))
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
                + peer.stranded.len()
        });
        let records = self.ledgers.values().map(|l| l.records.len() + l.postponed.len());
        let tables = [
            self.calls.len(),
            self.holds.len(),
            self.awaiting_listing.len(),
            self.copies.len(),
            self.witnessed.len(),
            self.held_back.len(),
            self.tickets.len(),
            self.stranded_tickets.iter().map(StrandedTickets::len).sum(),
            self.asks.len(),
            self.mirrorings.len(),
            self.withheld.len(),
            self.probations.len(),
            self.timers.len(),
        ];
        for_peers.chain(records).chain(tables).sum()
    }
}

fn handles_of_workers<'a>(values: impl Iterator<Item = &'a Entries>) -> u64 {
    let entries = values.flat_map(Entries::iter);
    entries.filter(|e| matches!(e.holder(), Holder::Worker(_))).map(|e| u64::from(e.handles)).sum()
}
