//! Who on this node holds one value, and how that differs from what its owner has been told.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// An entry in a holder list, which pairs it with a node. Workers are named by their index there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Holder {
    /// The worker itself, its mailbox, or a handoff of its that is not yet covered.
    Worker(u32),
    /// Tickets that are addressed to this worker, or that it made reusable.
    Ticket(u32),
    /// Copies of values that contain the handle, and witnesses that have stepped in for them.
    Contained,
    /// An expelled node was handed the value, and may have passed it on.
    StandIn,
}

/// The two ways to hold a value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Grip {
    /// The holder can use it, and it ends with the holder.
    Handle,
    /// The node holds it in the holder's name, for a handoff or a call. It outlasts the holder.
    Transit,
}

/// The holder is in two fields, which makes this 16 bytes and not 20.
#[derive(Clone, Copy, Debug, Hash)]
pub(crate) struct Entry {
    kind: u8,
    worker: u32,
    pub handles: u32,
    pub in_transit: u32,
    /// An add has gone to the owner, and no delete after it.
    told: bool,
}

impl Holder {
    pub(crate) fn join((kind, worker): (u8, u32)) -> Self {
        match kind {
            0 => Self::Worker(worker),
            1 => Self::Ticket(worker),
            2 => Self::Contained,
            _ => Self::StandIn,
        }
    }

    /// A kind that fits two bits, and a worker. They sort as holders do.
    pub(crate) fn split(self) -> (u8, u32) {
        match self {
            Self::Worker(worker) => (0, worker),
            Self::Ticket(worker) => (1, worker),
            Self::Contained => (2, 0),
            Self::StandIn => (3, 0),
        }
    }
}

impl Entry {
    pub fn holder(&self) -> Holder {
        Holder::join((self.kind, self.worker))
    }

    pub fn is_held(&self) -> bool {
        self.handles > 0 || self.in_transit > 0
    }

    fn count(&mut self, grip: Grip) -> &mut u32 {
        match grip {
            Grip::Handle => &mut self.handles,
            Grip::Transit => &mut self.in_transit,
        }
    }
}

/// Sorted by holder. An entry stays for as long as it is held or the owner thinks so.
#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Entries(SmallVec<[Entry; 3]>);

impl Entries {
    /// Returns whether the owner has yet to be told of this holder.
    pub fn add(&mut self, holder: Holder, grip: Grip) -> bool {
        let index = self.find(holder).unwrap_or_else(|index| {
            let (kind, worker) = holder.split();
            self.0.insert(index, Entry { kind, worker, handles: 0, in_transit: 0, told: false });
            index
        });
        *self.0[index].count(grip) += 1;
        !self.0[index].told
    }

    /// Returns whether that was the last that this holder had.
    pub fn remove(&mut self, holder: Holder, grip: Grip) -> bool {
        self.reduce(holder, |entry| *entry.count(grip) = entry.count(grip).saturating_sub(1))
    }

    pub fn remove_handles(&mut self, holder: Holder) -> bool {
        self.reduce(holder, |entry| entry.handles = 0)
    }

    pub fn has_handle(&self, holder: Holder) -> bool {
        self.find(holder).is_ok_and(|index| self.0[index].handles > 0)
    }

    pub fn is_held(&self) -> bool {
        self.0.iter().any(Entry::is_held)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Entry> {
        self.0.iter()
    }

    /// Rule 1: gives each holder that the owner must add (true) or delete, and counts it as told.
    pub fn take_changes(&mut self, mut change: impl FnMut(Holder, bool)) {
        self.0.retain(|entry| {
            if entry.told != entry.is_held() {
                entry.told = entry.is_held();
                change(entry.holder(), entry.told);
            }
            entry.told
        });
        if self.0.len() * 2 <= self.0.capacity() {
            self.0.shrink_to_fit();
        }
    }

    /// The value has a new owner, which has been told nothing.
    pub fn forget_told(&mut self) {
        self.0.retain(|entry| {
            entry.told = false;
            entry.is_held()
        });
    }

    fn find(&self, holder: Holder) -> Result<usize, usize> {
        self.0.binary_search_by_key(&holder.split(), |entry| (entry.kind, entry.worker))
    }

    fn reduce(&mut self, holder: Holder, reduce: impl FnOnce(&mut Entry)) -> bool {
        let Ok(index) = self.find(holder) else { return false };
        let entry = &mut self.0[index];
        reduce(entry);
        let released = !entry.is_held();
        if released && !entry.told {
            self.0.remove(index);
        }
        released
    }
}
