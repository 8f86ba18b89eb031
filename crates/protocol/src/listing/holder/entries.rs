//! Who on this node holds one value, and how that differs from what its owner has been told.

use std::{collections::BTreeSet, num::NonZeroU32};

use serde::{Deserialize, Serialize};
use tinyvec::TinyVec;

/// An entry in a holder list, which pairs it with a node. Workers are named by their index there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Holder {
    /// The worker itself, its mailbox, or a handoff of its that is not yet covered.
    Worker(u32),
    /// Tickets that are addressed to this worker, or that it made reusable.
    Ticket(u32),
    /// An expelled node was handed the value, and may have passed it on.
    StandIn,
}

/// One holder of a value, as its own node knows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LocalHold {
    pub holder: Holder,
    pub handles: u32,
    pub in_transit: u32,
}

/// The two ways to hold a value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum HoldKind {
    /// The holder can use it, and it ends with the holder.
    Handle,
    /// The node holds it in the holder's name, for a handoff or a call. It outlasts the holder.
    Transit,
}

/// Twelve bytes, so that a value's hold with three holders is no larger than a cache line.
#[derive(Clone, Copy, Debug, Hash)]
struct Entry {
    /// From the top: the count in transit, the holder's kind, [`TOLD`], and a bit that is always set.
    packed: NonZeroU32,
    worker: u32,
    handles: u32,
}

/// An add has gone to the owner, and no delete after it.
const TOLD: u32 = 1 << 1;
const KIND_SHIFT: u32 = 2;
const TRANSIT_SHIFT: u32 = 4;

impl Holder {
    pub(crate) fn join((kind, worker): (u8, u32)) -> Self {
        match kind {
            0 => Self::Worker(worker),
            1 => Self::Ticket(worker),
            _ => Self::StandIn,
        }
    }

    /// A kind that fits two bits, and a worker. They sort as holders do.
    pub(crate) fn split(self) -> (u8, u32) {
        match self {
            Self::Worker(worker) => (0, worker),
            Self::Ticket(worker) => (1, worker),
            Self::StandIn => (2, 0),
        }
    }
}

/// One number is quicker to compare than a pair.
fn rank((kind, worker): (u8, u32)) -> u64 {
    u64::from(kind) << 32 | u64::from(worker)
}

impl Entry {
    fn new(holder: Holder) -> Self {
        let (kind, worker) = holder.split();
        Self { packed: NonZeroU32::MIN | u32::from(kind) << KIND_SHIFT, worker, handles: 0 }
    }

    fn holder(&self) -> Holder {
        Holder::join(self.key())
    }

    fn in_transit(&self) -> u32 {
        self.packed.get() >> TRANSIT_SHIFT
    }

    fn is_held(&self) -> bool {
        self.handles > 0 || self.in_transit() > 0
    }

    fn key(&self) -> (u8, u32) {
        ((self.packed.get() >> KIND_SHIFT) as u8 % 4, self.worker)
    }

    fn is_told(&self) -> bool {
        self.packed.get() & TOLD != 0
    }

    fn set_told(&mut self, told: bool) {
        self.packed = NonZeroU32::MIN | self.packed.get() & !TOLD | if told { TOLD } else { 0 };
    }

    fn add(&mut self, kind: HoldKind) {
        match kind {
            HoldKind::Handle => self.handles += 1,
            // Each has its handoff or its call, so 2^28 of them would take 8 GB.
            HoldKind::Transit => {
                self.packed =
                    self.packed.checked_add(1 << TRANSIT_SHIFT).expect("too many handoffs")
            }
        }
    }

    fn remove(&mut self, kind: HoldKind) {
        match kind {
            HoldKind::Handle => self.handles = self.handles.saturating_sub(1),
            HoldKind::Transit if self.in_transit() == 0 => {}
            HoldKind::Transit => {
                self.packed = NonZeroU32::MIN | (self.packed.get() - (1 << TRANSIT_SHIFT))
            }
        }
    }
}

/// Only fills the places that are not in use.
impl Default for Entry {
    fn default() -> Self {
        Self::new(Holder::StandIn)
    }
}

/// Sorted by holder. An entry stays for as long as it is held or the owner thinks so.
#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Entries(TinyVec<[Entry; 3]>);

impl Entries {
    /// Returns whether the owner has yet to be told of this holder.
    pub fn add(&mut self, holder: Holder, kind: HoldKind) -> bool {
        let index = self.find(holder).unwrap_or_else(|index| {
            self.0.insert(index, Entry::new(holder));
            index
        });
        let entry = &mut self.0[index];
        entry.add(kind);
        !entry.is_told()
    }

    /// Returns whether that was the last that this holder had.
    pub fn remove(&mut self, holder: Holder, kind: HoldKind) -> bool {
        self.reduce(holder, |entry| entry.remove(kind))
    }

    /// Returns whether those were the last that any of these workers had.
    pub fn remove_handles_of(&mut self, workers: &BTreeSet<u32>) -> bool {
        let mut has_let_go = false;
        for entry in self.0.iter_mut().filter(|entry| entry.handles > 0) {
            if matches!(entry.holder(), Holder::Worker(index) if workers.contains(&index)) {
                entry.handles = 0;
                has_let_go |= !entry.is_held();
            }
        }
        if has_let_go {
            self.0.retain(|entry| entry.is_held() || entry.is_told());
        }
        has_let_go
    }

    pub fn has_handle(&self, holder: Holder) -> bool {
        self.handles_of(holder) > 0
    }

    pub fn handles_of(&self, holder: Holder) -> u32 {
        self.find(holder).map_or(0, |index| self.0[index].handles)
    }

    pub fn is_held(&self) -> bool {
        self.0.iter().any(Entry::is_held)
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Reads a word from each cache line, up to a point. The result means nothing.
    pub fn sample(&self) -> u32 {
        self.0.iter().step_by(5).take(8).fold(0, |sum, entry| sum ^ entry.worker)
    }

    pub fn describe(&self) -> impl Iterator<Item = LocalHold> {
        self.0.iter().filter(|entry| entry.is_held()).map(|entry| LocalHold {
            holder: entry.holder(),
            handles: entry.handles,
            in_transit: entry.in_transit(),
        })
    }

    pub fn handles_of_workers(&self) -> u64 {
        let workers = self.0.iter().filter(|entry| matches!(entry.holder(), Holder::Worker(_)));
        workers.map(|entry| u64::from(entry.handles)).sum()
    }

    /// Rule 1: gives each holder that the owner must add (true) or delete, and counts it as told.
    pub fn take_changes(&mut self, mut change: impl FnMut(Holder, bool)) {
        for entry in self.0.iter_mut().filter(|entry| entry.is_told() != entry.is_held()) {
            entry.set_told(entry.is_held());
            change(entry.holder(), entry.is_held());
        }
        self.0.retain(Entry::is_held);
        if self.0.len() * 2 <= self.0.capacity() {
            self.0.shrink_to_fit();
        }
    }

    /// The value has a new owner, which has been told nothing.
    pub fn forget_told(&mut self) {
        self.0.retain(Entry::is_held);
        self.0.iter_mut().for_each(|entry| entry.set_told(false));
    }

    fn find(&self, holder: Holder) -> Result<usize, usize> {
        self.0.binary_search_by_key(&rank(holder.split()), |entry| rank(entry.key()))
    }

    fn reduce(&mut self, holder: Holder, reduce: impl FnOnce(&mut Entry)) -> bool {
        let Ok(index) = self.find(holder) else { return false };
        let entry = &mut self.0[index];
        reduce(entry);
        let released = !entry.is_held();
        if released && !entry.is_told() {
            self.0.remove(index);
        }
        released
    }
}
