//! Reading a spilled copy, or a part of it, into the store.
//!
//! Invariant: the thread that reads holds the room only while it copies a chunk in. So dropping a
//! [`Reading`] frees the room at once, even if the disk has hung.

use std::{
    sync::{Arc, Mutex, OnceLock, Weak},
    time::Duration,
};

use moorings_protocol::{Slab, Time};
use moorings_shm::{Blob, BlobMut};
use moorings_spill::Spilled;

/// A disk that takes longer than this, plus the time at this rate, is slow.
const PATIENCE: Duration = Duration::from_millis(500);
const SLOWEST_BYTES_PER_S: f64 = 50e6;

pub struct Reading {
    spilled: Weak<Spilled>,
    part: Slab,
    due: Time,
    /// Taken when it is full.
    room: Mutex<Option<BlobMut>>,
    blob: OnceLock<Arc<Blob>>,
}

impl Reading {
    pub fn new(spilled: &Arc<Spilled>, part: Slab, room: BlobMut, now: Time) -> Arc<Self> {
        let due = now + PATIENCE + Duration::from_secs_f64(room.len() as f64 / SLOWEST_BYTES_PER_S);
        let (spilled, room) = (Arc::downgrade(spilled), Mutex::new(Some(room)));
        Arc::new(Self { spilled, part, due, room, blob: OnceLock::new() })
    }

    /// Blocks on the disk. Gives up if the copy is damaged, or if either it or the reading is dropped.
    pub fn run(reading: &Weak<Self>) -> Option<()> {
        let (spilled, part) = reading.upgrade().map(|r| (r.spilled.upgrade(), r.part.clone()))?;
        let (spilled, len, mut filled) = (spilled?, part.packed_bytes(), 0);
        for chunk in spilled.clone().read(part, 0..len) {
            let (chunk, reading) = (chunk.ok()?, reading.upgrade()?);
            let mut room = reading.room.lock().ok()?;
            room.as_mut()?.as_mut_slice()[filled..][..chunk.len()].copy_from_slice(&chunk);
            filled += chunk.len();
        }
        let reading = reading.upgrade()?;
        let blob = reading.room.lock().ok()?.take()?.freeze();
        if len == spilled.size() {
            spilled.restore_traits(&blob);
        }
        reading.blob.set(Arc::new(blob)).ok()
    }

    /// The packed bytes, once they are all there.
    pub fn blob(&self) -> Option<Arc<Blob>> {
        self.blob.get().cloned()
    }

    pub fn is_of(&self, spilled: &Arc<Spilled>) -> bool {
        self.spilled.as_ptr() == Arc::as_ptr(spilled)
    }

    pub fn is_late(&self, now: Time) -> bool {
        self.due <= now
    }
}
