//! Writing copies.
//!
//! Invariant: a write that returns a [`Spilled`] has reached the disk, so the memory may go. One that
//! fails leaves nothing behind.

use std::{
    fs, io,
    path::Path,
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use moorings_shm::{
    Blob, awake_time,
    sums::{self, CHUNK_BYTES},
};
use moorings_types::ValueId;

use crate::{
    Spilled,
    files::{Buffer, Files},
    scrub::{self, Errand},
    spilled::{Home, Traits},
};

const TMPFS_MAGIC: u32 = 0x0102_1994;

pub struct Disk {
    home: Arc<Home>,
    wrote_at_ms: AtomicU64,
}

impl Disk {
    /// Makes the directory if need be. `on_change` is called by each read that fails, on its thread, and
    /// when a copy that had failed has been read whole.
    /// A chunk is damaged once it has given errors for `bad_block_after`, while the disk worked.
    pub fn open(
        directory: &Path,
        bad_block_after: Duration,
        on_change: impl Fn(ValueId) + Send + Sync + 'static,
    ) -> io::Result<Self> {
        fs::create_dir_all(directory)?;
        if rustix::fs::statfs(directory)?.f_type as u32 == TMPFS_MAGIC {
            let directory = directory.display();
            tracing::warn!("{directory} is in memory itself, so spilling there frees none");
        }
        let is_out = Arc::default();
        let home = Arc::new(Home {
            files: Files::new(directory.to_owned())?,
            reads: Default::default(),
            scrub: scrub::start(Arc::clone(&is_out))?,
            is_out,
            needs_trial: false.into(),
            bad_block_after,
            on_change: Box::new(on_change),
        });
        Ok(Self { home, wrote_at_ms: AtomicU64::default() })
    }

    /// Gives `None` if the blob is dropped meanwhile. It is held only while a chunk is copied out of
    /// it, so a disk that hangs keeps no memory from being freed.
    pub fn write(&self, value: ValueId, blob: &Weak<Blob>) -> io::Result<Option<Arc<Spilled>>> {
        let Some(traits) = blob.upgrade().map(|blob| Traits::of(&blob)) else { return Ok(None) };
        let (stretch, mut buffer) = (self.home.files.reserve(traits.len)?, Buffer::default());
        if !self.is_trusted() && !self.home.passes_trial() {
            return Err(io::Error::other("it does not give back what is written to it"));
        }
        let mut sums = Vec::new();
        for index in 0..(traits.len as usize).div_ceil(CHUNK_BYTES) {
            let Some(blob) = blob.upgrade() else { return Ok(None) };
            let chunk = blob.as_slice().chunks(CHUNK_BYTES).nth(index).expect("the blob is whole");
            buffer.resize(chunk.len());
            buffer.bytes().copy_from_slice(chunk);
            // What was harmed in memory must not pass for sound on the disk.
            let (sum, start) = (sums::plain(buffer.bytes()), index * CHUNK_BYTES);
            sums.push(if blob.is_sound(start..start + chunk.len()) { sum } else { !sum });
            drop(blob);
            stretch.write(index, &mut buffer)?;
            self.wrote_at_ms.store(awake_time().as_millis() as u64, Relaxed);
        }
        let spilled = Arc::new(Spilled::new(value, traits, stretch, sums, self.home.clone()));
        _ = self.home.scrub.send(Errand::Written(Arc::downgrade(&spilled)));
        Ok(Some(spilled))
    }

    /// False from a read that goes wrong, until the disk has taken a new block and given it back.
    pub fn is_trusted(&self) -> bool {
        !self.home.needs_trial.load(Relaxed)
    }

    /// Whether every copy that has lately been checked was bad, so that none should be counted on.
    pub fn is_out(&self) -> bool {
        self.home.is_out.load(Relaxed)
    }

    /// Each keeps its thread.
    pub fn hung_reads(&self) -> usize {
        self.home.reads.hung()
    }

    /// How much more could be written. It is 0 if the disk won't say.
    pub fn free_bytes(&self) -> u64 {
        self.home.files.free_bytes().unwrap_or(0)
    }

    /// When a chunk was last written, by [`awake_time`].
    pub fn wrote_at(&self) -> Duration {
        Duration::from_millis(self.wrote_at_ms.load(Relaxed))
    }
}
