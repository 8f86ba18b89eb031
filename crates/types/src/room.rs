//! How much of a store is in use, and the limits that an allocation can be held to.
//!
//! Which limit a request gets is for the protocol's `admission` to say. A real store and a simulated
//! one both count with this.

/// Which limit an allocation must respect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Room {
    /// A keeper's copy, which must fit within the capacity.
    Saved,
    /// The same, for a draft, whose bytes lie elsewhere until it is sealed. It leaves warm pages to others.
    Cold,
    /// The same, and only in pages that are mostly warm.
    Warm,
    /// A keeper's copy that may go this many bytes beyond. Only one that starts within the capacity may
    /// go beyond it by over a quarter, and that excess does not count against a reader's copy.
    Overdrawn(u64),
    /// A keeper's copy that has nowhere else to go. The store may go so many bytes beyond the capacity, but
    /// never to over twice that. The caller has made sure that the memory is free.
    LastResort(u64),
    /// A reader's copy. One of any size up to the capacity is admitted unless the store is already
    /// over a quarter beyond it. So a full host can fetch, and resident memory never passes 2.25
    /// times the capacity.
    Fetched,
    /// The same, as if the store had so many bytes fewer.
    FetchedBesides(u64),
    /// A short copy that passes a huge one. It may go as far as a reader's copy can take the store, and
    /// the caller keeps the total of these small.
    Passing,
    /// Admitted however full the store is. The caller keeps the total of these small.
    Reserved,
}

#[derive(Clone, Copy, Debug)]
pub struct Budget {
    capacity: u64,
    used: u64,
    /// How far a keeper's copy has taken `used` beyond the overdraft limit, and it has not come back since.
    excused: u64,
}

impl Budget {
    pub fn new(capacity: u64) -> Self {
        Self { capacity, used: 0, excused: 0 }
    }

    pub fn capacity(&self) -> u64 {
        self.capacity
    }

    pub fn used(&self) -> u64 {
        self.used
    }

    pub fn overdraft_limit(&self) -> u64 {
        self.capacity + self.capacity / 4
    }

    /// How far beyond the capacity so many more bytes would go.
    pub fn excess_with(&self, bytes: u64) -> u64 {
        self.used.saturating_add(bytes).saturating_sub(self.capacity)
    }

    pub fn admits(&self, bytes: u64, room: Room) -> bool {
        bytes <= self.capacity
            && match room {
                Room::Saved | Room::Cold | Room::Warm => self.excess_with(bytes) == 0,
                Room::Overdrawn(by) if self.used > self.capacity => {
                    self.excess_with(bytes) <= by.min(self.capacity / 4)
                }
                Room::Overdrawn(by) => self.excess_with(bytes) <= by,
                Room::LastResort(by) => self.excess_with(bytes) <= by.min(self.capacity),
                Room::Fetched => self.admits(bytes, Room::FetchedBesides(0)),
                Room::FetchedBesides(besides) => {
                    self.used <= self.overdraft_limit() + self.excused + besides
                        && self.excess_with(bytes) <= self.overdraft_limit() + besides
                }
                Room::Passing => self.excess_with(bytes) <= self.overdraft_limit(),
                Room::Reserved => true,
            }
    }

    /// Counts what [`Self::admits`] has allowed.
    pub fn take(&mut self, bytes: u64, room: Room) {
        self.used += bytes;
        if matches!(room, Room::Overdrawn(_) | Room::LastResort(_)) {
            self.excused = self.used.saturating_sub(self.overdraft_limit());
        }
    }

    pub fn give_back(&mut self, bytes: u64) {
        self.used -= bytes;
        self.excused = self.excused.min(self.used.saturating_sub(self.overdraft_limit()));
    }
}
