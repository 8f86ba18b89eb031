//! Which copies are on the disk, which are on their way there, and which should go next.
//!
//! Nothing is written until the store has been short of room. From then on a share of it is kept
//! free, so that puts need not wait for the disk, until the store has stopped growing. A copy that is
//! read back keeps its file, and so can leave memory again at no cost.
//!
//! Invariants: a copy ranks as written only while it has a file. Nothing here waits for the disk: other
//! threads do, and say so with a [`DiskEvent`].

use std::{
    io,
    path::{Path, PathBuf},
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use moorings_protocol::{Slab, Table, Time, ValueId};
use moorings_shm::{Blob, BlobMut, Usage, awake_time};
use moorings_spill::{Disk, ReadError, Spilled};
use rustc_hash::FxHashMap;
use tracing::{info, warn};

use crate::{
    Config,
    store::{
        reading::Reading,
        spill_order::{Rank, SpillOrder},
        threads::Threads,
    },
};

/// Each has one chunk in flight. Reads have threads of their own, so that none queues behind a write.
const WRITERS: usize = 2;
const READERS: usize = 4;
/// Another is started for each read that hangs.
const MOST_READERS: usize = 64;

/// Under pressure, this share of the store is freed whenever less than half of it is free.
const HEADROOM_SHARE: u64 = 8;
const PRESSURE_LASTS: Duration = Duration::from_secs(10);

/// A search for spares looks at every copy, so one for headroom that finds nothing is not repeated at once.
const SEARCH_AGAIN_AFTER: Duration = Duration::from_millis(20);
const WRITE_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// A disk that wrote this recently is making room.
const LATELY: Duration = Duration::from_secs(2);

/// A disk that has written nothing for this long has no room that anyone can use.
const WRITE_HUNG_AFTER: Duration = Duration::from_secs(8);

const MEASURE_EVERY: Duration = Duration::from_millis(500);

pub enum DiskEvent {
    Written {
        value: ValueId,
        outcome: io::Result<Option<Arc<Spilled>>>,
    },
    /// Some [`Reading`] has ended.
    Read,
    /// The disk gave errors, so it should have another turn.
    ReadFailed(Weak<Reading>),
    /// Its file is damaged, or a read of it has failed, or it reads again.
    Changed(ValueId),
}

pub struct Spills {
    directory: PathBuf,
    disk: Arc<Disk>,
    /// No value of up to this size is worth a file.
    small_bytes: u64,
    writers: Threads<(ValueId, Weak<Blob>)>,
    readers: Threads<Weak<Reading>>,
    /// As of the last [`Self::review`].
    is_out: bool,
    /// The copies in memory that are large enough, but for those that are being written.
    order: SpillOrder,
    /// Each with its size, and the rank that it had.
    writing: FxHashMap<ValueId, (u64, Rank)>,
    writing_bytes: u64,
    /// When that was last zero.
    writing_since: Time,
    /// Each with the latest reading of all of it, which other fetches may share.
    files: Table<ValueId, (Arc<Spilled>, Weak<Reading>)>,
    spilled_bytes: u64,
    /// The disk's, as last measured.
    free_bytes: Arc<AtomicU64>,
    damaged_copies: u64,
    pressed_until: Time,
    next_search: Time,
    /// Why the latest write failed, and when to try another.
    failure: Option<(io::Error, Time)>,
}

impl Spills {
    pub fn start(
        directory: &Path,
        config: &Config,
        tell: impl Fn(DiskEvent) + Clone + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let (small_bytes, bad_block_after) = (config.carry_limit, config.settings.expel_after);
        let [on_change, on_written, on_read] = [(); 3].map(|()| tell.clone());
        let disk = Disk::open(directory, bad_block_after, move |value| {
            on_change(DiskEvent::Changed(value))
        });
        let disk = Arc::new(disk.map_err(|error| {
            let directory = directory.display();
            io::Error::other(format!(
                "can't spill to {directory}: {error}; give --spill-directory a directory on a \
                 local disk that you can write to"
            ))
        })?);
        let for_writers = disk.clone();
        let writers = Threads::start("spill-write", WRITERS, move |(value, blob)| {
            on_written(DiskEvent::Written { value, outcome: for_writers.write(value, &blob) });
        })?;
        let readers = Threads::start("spill-read", READERS, move |reading| {
            on_read(match Reading::run(&reading) {
                Err(ReadError::Failed) => DiskEvent::ReadFailed(reading),
                Ok(()) | Err(ReadError::Damaged) => DiskEvent::Read,
            });
        })?;
        Ok(Self {
            directory: directory.to_owned(),
            order: SpillOrder::default(),
            writing: FxHashMap::default(),
            writing_bytes: 0,
            writing_since: Time::ZERO,
            files: Table::default(),
            spilled_bytes: 0,
            free_bytes: start_measuring(&disk)?,
            damaged_copies: 0,
            pressed_until: Time::ZERO,
            next_search: Time::ZERO,
            failure: None,
            disk,
            small_bytes,
            writers,
            readers,
            is_out: false,
        })
    }

    /// The copy has come into memory, or a worker has fetched it.
    pub fn note_use(&mut self, value: ValueId, size: u64, rank: Rank) {
        if size > self.small_bytes && !self.writing.contains_key(&value) {
            let is_written = self.files.contains_key(&value);
            self.order.put_last(value, if is_written { Rank::Written } else { rank });
        }
    }

    pub fn note_left_memory(&mut self, value: ValueId) {
        assert!(self.files.contains_key(&value), "{value} has no other copy on this host");
        self.order.remove(value);
    }

    /// The host has no copy any more.
    pub fn forget(&mut self, value: ValueId) {
        self.order.remove(value);
        self.writing_bytes -= self.writing.remove(&value).map_or(0, |(size, _)| size);
        self.remove_file(value);
    }

    pub fn file(&self, value: ValueId) -> Option<&Arc<Spilled>> {
        self.files.get(&value).map(|(spilled, _)| spilled)
    }

    /// Whether it has a file that should not be counted on.
    pub fn is_in_doubt(&self, value: ValueId) -> bool {
        self.file(value).is_some_and(|file| self.is_out || file.has_failed())
    }

    /// Makes up for readers that hang. Returns whether [`Self::is_in_doubt`] may have changed for every file.
    pub fn review(&mut self) -> bool {
        _ = self.readers.grow_to((READERS + self.disk.hung_reads()).min(MOST_READERS));
        let was_out = std::mem::replace(&mut self.is_out, self.disk.is_out());
        was_out != self.is_out
    }

    /// Whether a copy that comes into memory now could leave it again.
    pub fn is_working(&self) -> bool {
        self.can_write() && self.disk.is_trusted() && self.free_bytes() > 0
    }

    /// Those that have files.
    pub fn values(&self) -> impl Iterator<Item = ValueId> {
        self.files.keys().copied()
    }

    /// The copies in memory that are large enough to spill.
    pub fn large_in_memory(&self) -> impl Iterator<Item = ValueId> {
        self.order.iter().map(|(value, _)| value).chain(self.writing.keys().copied())
    }

    /// How much should leave memory for the sake of the next puts.
    pub fn headroom_missing(&self, Usage { used, capacity, .. }: Usage, now: Time) -> u64 {
        let headroom = capacity / HEADROOM_SHARE;
        let missing = (used + headroom).saturating_sub(capacity);
        let is_due = self.is_pressed(now) && missing > self.writing_bytes + headroom / 2;
        if is_due && now >= self.next_search { missing } else { 0 }
    }

    pub fn is_pressed(&self, now: Time) -> bool {
        now < self.pressed_until
    }

    /// Starts to write enough copies to free `bytes`, and gives those that need no writing.
    /// `idle_blob` gives the blob of each that may go.
    pub fn make_room<'a>(
        &mut self,
        bytes: u64,
        now: Time,
        idle_blob: impl Fn(ValueId) -> Option<&'a Arc<Blob>>,
    ) -> Vec<ValueId> {
        let may_write = self.failure.as_ref().is_none_or(|(_, again_at)| *again_at <= now);
        let (mut written, mut freed) = (Vec::new(), 0);
        let mut started = Vec::new();
        if self.writing_bytes == 0 {
            self.writing_since = now;
        }
        for (value, rank) in self.order.iter() {
            // What is being written does not excuse those that are written, since the disk may hang.
            let is_due = may_write && freed + self.writing_bytes < bytes;
            if freed >= bytes || (rank != Rank::Written && !is_due) {
                break;
            }
            let Some(blob) = idle_blob(value) else { continue };
            if rank == Rank::Written {
                freed += blob.len();
                written.push(value);
            } else {
                self.writing.insert(value, (blob.len(), rank));
                self.writing_bytes += blob.len();
                self.writers.send((value, Arc::downgrade(blob)));
                started.push(value);
            }
        }
        if written.is_empty() && started.is_empty() {
            self.next_search = now + SEARCH_AGAIN_AFTER;
        } else {
            self.pressed_until = now + PRESSURE_LASTS;
        }
        started.into_iter().for_each(|value| _ = self.order.remove(value));
        written
    }

    /// Gives the file, if there is one now.
    pub fn on_written(
        &mut self,
        value: ValueId,
        outcome: io::Result<Option<Arc<Spilled>>>,
        now: Time,
    ) -> Option<Arc<Spilled>> {
        let (size, rank) = self.writing.remove(&value)?;
        self.writing_bytes -= size;
        let directory = self.directory.display();
        match outcome {
            Ok(Some(spilled)) => {
                self.failure.take().inspect(|_| info!("spilling to {directory} works again"));
                self.spilled_bytes += size;
                self.files.insert(value, (spilled, Weak::new()));
            }
            Ok(None) => {}
            Err(error) => {
                if self.failure.is_none() {
                    warn!("can't spill to {directory}: {error}; the copies stay in memory");
                }
                self.failure = Some((error, now + WRITE_AGAIN_AFTER));
            }
        }
        // After a failure too, since a smaller one may fit.
        self.note_use(value, size, rank);
        self.file(value).cloned()
    }

    /// Starts to read part of a file, or joins a reading of all of it. `None` if there is no `room`.
    pub fn read(
        &mut self,
        value: ValueId,
        part: &Slab,
        now: Time,
        room: impl FnOnce() -> Option<BlobMut>,
    ) -> Option<Arc<Reading>> {
        let (spilled, latest) = self.files.get_mut(&value)?;
        let is_whole = part.packed_bytes() == spilled.size();
        if let Some(reading) = latest.upgrade().filter(|_| is_whole) {
            return Some(reading);
        }
        let reading = Reading::new(spilled, part.clone(), room()?, now);
        if is_whole {
            *latest = Arc::downgrade(&reading);
        }
        self.readers.send(Arc::downgrade(&reading));
        Some(reading)
    }

    pub fn read_again(&self, reading: Weak<Reading>) {
        self.readers.send(reading);
    }

    /// For a file that is damaged, or that has failed and whose bytes are in memory.
    pub fn give_up_file(&mut self, value: ValueId) {
        self.damaged_copies += 1;
        self.remove_file(value);
        self.order.remove(value).inspect(|_| self.order.put_last(value, Rank::Used));
    }

    /// False from a write that failed until one succeeds.
    pub fn can_write(&self) -> bool {
        self.failure.is_none()
    }

    pub fn is_making_room(&self, now: Time) -> bool {
        now < self.disk.wrote_at() + LATELY
    }

    pub fn spilled_bytes(&self) -> u64 {
        self.spilled_bytes
    }

    /// What is on the disk, and what more it would take.
    pub fn capacity(&self) -> u64 {
        self.spilled_bytes.saturating_add(self.free_bytes())
    }

    pub fn free_bytes(&self) -> u64 {
        let advanced_at = self.writing_since.max(self.disk.wrote_at());
        let has_hung = self.writing_bytes > 0 && advanced_at + WRITE_HUNG_AFTER <= awake_time();
        if self.can_write() && !has_hung { self.free_bytes.load(Relaxed) } else { 0 }
    }

    pub fn damaged_copies(&self) -> u64 {
        self.damaged_copies
    }

    /// For a put that has waited in vain.
    pub fn why_no_room(&self) -> String {
        let directory = self.directory.display();
        match &self.failure {
            Some((error, _)) => format!("it can't spill to {directory}: {error}"),
            None if self.writing_bytes > 0 => format!("spilling to {directory} is too slow"),
            None => "what is left can't be spilled, since it is in use or very small".into(),
        }
    }

    fn remove_file(&mut self, value: ValueId) {
        self.spilled_bytes -= self.files.remove(&value).map_or(0, |(spilled, _)| spilled.size());
    }
}

fn start_measuring(disk: &Arc<Disk>) -> io::Result<Arc<AtomicU64>> {
    let free_bytes = Arc::new(AtomicU64::new(disk.free_bytes()));
    let (disk, measured) = (disk.clone(), Arc::downgrade(&free_bytes));
    thread::Builder::new().name("spill-measure".into()).spawn(move || {
        while measured.upgrade().map(|it| it.store(disk.free_bytes(), Relaxed)).is_some() {
            thread::sleep(MEASURE_EVERY);
        }
    })?;
    Ok(free_bytes)
}
