//! Who gets room in the store, and how much is missing.

use std::{
    io,
    mem::take,
    sync::{Arc, Weak},
    time::Duration,
};

use moorings_ipc::MAX_CARRIED_BYTES;
use moorings_protocol::{CallId, Time, WorkerId};
use moorings_shm::{
    Blob, BlobMut, Room, Store, page_bytes,
    store::{Usage, Warmth},
};

use crate::{
    Config,
    store::{
        memory::Limits,
        precedence::{Claimant, Precedence, Request},
    },
};

/// A put or a backup that has waited this long no longer counts the room of what is still arriving.
const WAIT_FOR_ARRIVALS: Duration = Duration::from_secs(2);

/// Memory must be back 15 s after the last drop. Learning of that takes a few windows, and warm pages
/// may have the rest of this. What is left is for a busy host, and for links that must open again.
const BACK_WITHIN: Duration = Duration::from_secs(10);
const WINDOWS_TO_FREE: u32 = 4;

/// Long bodies may take this much beyond a full store, so that a worker can always send what it carries.
/// It keeps no fetch out, or two hosts could each wait for the other to pull its body.
const RESERVE_BYTES: u64 = 2 * MAX_CARRIED_BYTES;

pub fn open_store(config: &Config) -> io::Result<Store> {
    let limits = Limits::of_this_process();
    let warmth = Warmth {
        reserve_bytes: config.reserve_bytes,
        lasts: BACK_WITHIN.saturating_sub(config.settings.window * WINDOWS_TO_FREE),
        is_memory_short: Box::new(move || limits.is_memory_short()),
    };
    Store::with_warmth(config.memory_bytes, warmth)
}

pub struct Allocator {
    store: Store,
    capacity: u64,
    /// The most that an allocation has been short of since the last eviction.
    shortfall: u64,
    reserved: Vec<Weak<Blob>>,
    pub precedence: Precedence,
    /// As of the latest chores during which anything waited for room. It is zero without a disk.
    pub arriving_bytes: u64,
}

/// A worker's call for room.
#[derive(Clone, Copy)]
pub struct RoomRequest {
    pub call: (WorkerId, CallId),
    pub len: u64,
    pub since: Time,
}

impl Allocator {
    pub fn new(store: Store) -> Self {
        Self {
            capacity: store.usage().capacity,
            store,
            shortfall: 0,
            reserved: Vec::new(),
            precedence: Precedence::default(),
            arriving_bytes: 0,
        }
    }

    pub fn capacity(&self) -> u64 {
        self.capacity
    }

    pub fn usage(&self) -> Usage {
        self.store.usage()
    }

    /// Room for a long body that a full store has refused, if the reserve has that.
    pub fn lend_from_reserve(&mut self, len: u64) -> Option<Arc<Blob>> {
        let fits = self.reserved_bytes() + len.next_multiple_of(page_bytes() as u64)
            <= RESERVE_BYTES.min(self.capacity / 2);
        let blob = Arc::new(fits.then(|| self.store.allocate(len, Room::Reserved))??.lend());
        self.reserved.push(Arc::downgrade(&blob));
        Some(blob)
    }

    fn reserved_bytes(&mut self) -> u64 {
        self.reserved.retain(|blob| blob.strong_count() > 0);
        let blobs = self.reserved.iter().filter_map(Weak::upgrade);
        blobs.map(|blob| blob.len().next_multiple_of(page_bytes() as u64)).sum()
    }

    pub fn allocate(&mut self, len: u64, room: Room) -> Option<BlobMut> {
        self.note_shortfall(self.usage().used.saturating_add(len).saturating_sub(self.capacity));
        let room =
            if room == Room::Fetched { Room::FetchedBesides(self.reserved_bytes()) } else { room };
        let blob = self.store.allocate(len, room);
        if blob.is_none() {
            // Lengths are rounded up, so a refusal can come without a shortfall.
            self.note_shortfall(len);
        }
        blob
    }

    /// The same for a caller who sees to the making of room.
    pub fn allocate_if_free(&self, len: u64, room: Room) -> Option<BlobMut> {
        self.store.allocate(len, room)
    }

    /// Room for a put, unless it must wait. `is_open` says whether a call is still waiting.
    pub fn grant(
        &mut self,
        request: RoomRequest,
        now: Time,
        is_open: impl Fn((WorkerId, CallId)) -> bool,
    ) -> Option<BlobMut> {
        self.precedence.forget_unless(is_open);
        let RoomRequest { call, len, since } = request;
        self.allocate_in_turn(Request { by: Claimant::Put(call), len, since }, Room::Saved, now)
    }

    /// Room for a value that is to be kept, unless it must give way to a larger one.
    pub fn allocate_in_turn(&mut self, request: Request, room: Room, now: Time) -> Option<BlobMut> {
        if self.precedence.holds_back(&request, now) {
            return None;
        }
        let blob =
            self.allocate(request.len, room).or_else(|| self.overtake_arrivals(request, now));
        let usage = self.usage();
        if blob.is_some() {
            self.precedence.forget(request.by);
        } else if request.len <= usage.capacity {
            let missing = (usage.used + request.len).saturating_sub(usage.capacity);
            self.precedence.note_refusal(request, missing, now);
        }
        blob
    }

    /// The overdraft is the one that those fetches would have had, so it has the same limit.
    fn overtake_arrivals(&self, Request { len, since, .. }: Request, now: Time) -> Option<BlobMut> {
        let settled_bytes = self.usage().used.saturating_sub(self.arriving_bytes);
        let may_overtake = self.arriving_bytes > 0
            && since + WAIT_FOR_ARRIVALS <= now
            && settled_bytes.saturating_add(len) <= self.capacity;
        may_overtake.then(|| self.store.allocate(len, Room::Fetched))?
    }

    pub fn note_shortfall(&mut self, bytes: u64) {
        self.shortfall = self.shortfall.max(bytes);
    }

    /// How many bytes of spare copies should be evicted.
    pub fn take_shortfall(&mut self) -> u64 {
        take(&mut self.shortfall)
    }

    pub fn give_free_memory_back(&self) {
        self.store.empty_pool();
    }
}
