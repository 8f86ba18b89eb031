//! Reading a spilled copy, or a part of it, into the store.
//!
//! Invariant: the thread that reads holds the room only while it copies a chunk in. So dropping a
//! [`Reading`] frees the room at once, even if the disk has hung.

use std::{
    sync::{Arc, Mutex, MutexGuard, OnceLock, Weak},
    time::Duration,
};

use moorings_protocol::{Slab, Time};
use moorings_shm::{Blob, BlobMut, awake_time};
use moorings_spill::{Chunks, ReadError, Spilled};

/// A disk that takes longer than this, plus the time at this rate, is slow.
const PATIENCE: Duration = Duration::from_millis(500);
const SLOWEST_BYTES_PER_S: f64 = 50e6;

pub struct Reading {
    spilled: Weak<Spilled>,
    part: Slab,
    due: Time,
    progress: Mutex<Progress>,
    blob: OnceLock<Arc<Blob>>,
}

struct Progress {
    /// Taken when it is full.
    room: Option<BlobMut>,
    filled: usize,
    reported: usize,
    advanced_at: Time,
}

impl Reading {
    pub fn new(spilled: &Arc<Spilled>, part: Slab, room: BlobMut, now: Time) -> Arc<Self> {
        let due = now + PATIENCE + Duration::from_secs_f64(room.len() as f64 / SLOWEST_BYTES_PER_S);
        let progress =
            Mutex::new(Progress { room: Some(room), filled: 0, reported: 0, advanced_at: now });
        let spilled = Arc::downgrade(spilled);
        Arc::new(Self { spilled, part, due, progress, blob: OnceLock::new() })
    }

    /// Blocks on the disk. Gives up if the copy or the reading is dropped. After
    /// [`ReadError::Failed`] it may be run again, and carries on from there.
    pub fn run(reading: &Weak<Self>) -> Result<(), ReadError> {
        let Some(chunks) = reading.upgrade().and_then(|reading| reading.rest()) else {
            return Ok(());
        };
        for chunk in chunks {
            let (chunk, Some(reading)) = (chunk?, reading.upgrade()) else { return Ok(()) };
            reading.append(&chunk);
        }
        reading.upgrade().inspect(|reading| reading.finish());
        Ok(())
    }

    fn rest(&self) -> Option<Chunks> {
        let rest = self.progress().filled as u64..self.part.packed_bytes();
        Some(self.spilled.upgrade()?.read(self.part.clone(), rest))
    }

    fn append(&self, chunk: &[u8]) {
        let Progress { room, filled, advanced_at, .. } = &mut *self.progress();
        let room = room.as_mut().expect("it is not yet full");
        room.as_mut_slice()[*filled..][..chunk.len()].copy_from_slice(chunk);
        (*filled, *advanced_at) = (*filled + chunk.len(), awake_time());
    }

    fn finish(&self) {
        let Some(spilled) = self.spilled.upgrade() else { return };
        let blob = self.progress().room.take().expect("it finishes once").freeze();
        if blob.len() == spilled.size() {
            spilled.restore_traits(&blob);
        }
        _ = self.blob.set(Arc::new(blob));
    }

    fn progress(&self) -> MutexGuard<'_, Progress> {
        self.progress.lock().expect("a panic aborts the node")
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

    /// Whether it has had bytes since this was last asked.
    pub fn take_advance(&self) -> bool {
        let Progress { filled, reported, .. } = &mut *self.progress();
        std::mem::replace(reported, *filled) < *filled
    }

    /// Since it began, or last got bytes.
    pub fn quiet_for(&self, now: Time) -> Duration {
        now.saturating_sub(self.progress().advanced_at)
    }
}
