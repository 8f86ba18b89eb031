//! The shared memory from which the protocol's `admission` gives room.

use std::{io, num::NonZeroU64, time::Duration};

use moorings_protocol::{Budget, Time, admission};
use moorings_shm::{
    BlobMut, Room, Store, awake_time, page_bytes,
    store::{Usage, Warmth, WeakBlob},
};

use crate::{Config, store::memory::Limits};

/// Memory must be back 15 s after the last drop. Learning of that takes a few windows, and warm pages
/// may have the rest of this. What is left is for a busy host, and for links that must open again.
const BACK_WITHIN: Duration = Duration::from_secs(10);
const WINDOWS_TO_FREE: u32 = 4;

/// A repair that has no room asks in every turn.
const MEASURE_EVERY: Duration = Duration::from_millis(100);

pub fn open_store(config: &Config) -> io::Result<Store> {
    let limits = Limits::of_this_process();
    let warmth = Warmth {
        reserve_bytes: config.reserve_bytes,
        lasts: BACK_WITHIN.saturating_sub(config.settings.window * WINDOWS_TO_FREE),
        is_memory_short: Box::new(move || limits.is_memory_short()),
    };
    let store = Store::with_warmth(config.memory_bytes, warmth)?;
    store.limit_resident(config.most_resident_bytes);
    Ok(store)
}

pub struct Space {
    store: Store,
    /// What was given as [`Room::Reserved`], each with its size in whole pages.
    reserved: Vec<(WeakBlob, u64)>,
    limits: Limits,
    nodes_here: NonZeroU64,
    /// What a store may take of its job's share, if no control group measures that.
    most_of_the_job: u64,
    /// The last answer of [`admission::Space::most_possible`], and until when that stands.
    most_possible: (u64, Time),
}

impl Space {
    pub fn new(store: Store, config: &Config) -> Self {
        let limits = Limits::of_this_process();
        let most_of_the_job = match limits.of_control_groups() <= config.job_bytes {
            true => u64::MAX,
            false => Limits::most_resident(config.job_bytes / 2),
        };
        let (reserved, most_possible) = Default::default();
        let nodes_here = config.nodes_here;
        Self { store, reserved, limits, nodes_here, most_of_the_job, most_possible }
    }

    pub fn usage(&self) -> Usage {
        self.store.usage()
    }

    pub fn give_free_memory_back(&self) {
        self.store.empty_pool();
    }
}

impl admission::Space for Space {
    type Stretch = BlobMut;

    fn budget(&self) -> Budget {
        self.store.budget()
    }

    fn allocate(&mut self, len: u64, limit: Room) -> Option<BlobMut> {
        let blob = self.store.allocate(len, limit)?;
        self.reserved.extend((limit == Room::Reserved).then(|| (blob.downgrade(), in_pages(len))));
        Some(blob)
    }

    /// Room that has been given out takes no memory until it is written, so it is not counted as the store's.
    fn most_possible(&mut self) -> u64 {
        if self.most_possible.1 <= awake_time() {
            let free = self.limits.free_bytes(self.nodes_here);
            let bytes = self.store.resident_bytes().saturating_add(free);
            let bytes = bytes.min(self.store.most_resident()).min(self.most_of_the_job);
            self.most_possible = (bytes, awake_time() + MEASURE_EVERY);
        }
        self.most_possible.0
    }

    fn most_resident(&self) -> u64 {
        self.store.most_resident()
    }

    fn reserved_with(&mut self, len: u64) -> u64 {
        self.reserved.retain(|(blob, _)| blob.is_in_use());
        self.reserved.iter().map(|(_, bytes)| bytes).sum::<u64>() + in_pages(len)
    }
}

fn in_pages(len: u64) -> u64 {
    len.next_multiple_of(page_bytes() as u64)
}
