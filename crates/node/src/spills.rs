//! Which copies are on the disk, which are on their way there, and which should go next.
//!
//! Nothing is written until the store has been short of room. From then on a share of it is kept
//! free, so that puts need not wait for the disk, until the store has stopped growing. A copy that is
//! read back keeps its file, and so can leave memory again at no cost.
//!
//! Invariant: nothing here waits for the disk. Other threads do, and say so with a [`DiskEvent`].

use std::{
    io,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, Weak, mpsc},
    thread,
    time::Duration,
};

use moorings_protocol::{Slab, Table, Time, ValueId};
use moorings_shm::{Blob, BlobMut, Usage, awake_time};
use moorings_spill::{Disk, Spilled};
use rustc_hash::FxHashMap;
use tracing::{info, warn};

use crate::{
    inbox::{Inbox, Input},
    reading::Reading,
};

/// Each has one chunk in flight. Reads have threads of their own, so that none queues behind a write.
const WRITERS: usize = 2;
const READERS: usize = 4;

/// Under pressure, this share of the store is freed whenever less than half of it is free.
const HEADROOM_SHARE: u64 = 8;
const PRESSURE_LASTS: Duration = Duration::from_secs(10);

/// A search takes a look at every copy, so one that finds too little is not repeated at once.
const SEARCH_AGAIN_AFTER: Duration = Duration::from_millis(20);
const WRITE_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// A disk that wrote this recently is making room.
const LATELY: Duration = Duration::from_secs(2);

pub enum DiskEvent {
    Written {
        value: ValueId,
        outcome: io::Result<Option<Spilled>>,
    },
    /// Some [`Reading`] has ended.
    Read,
    Damaged(ValueId),
}

pub struct Spills {
    directory: PathBuf,
    disk: Arc<Disk>,
    /// A value of up to this size can travel with its handle, and may then have no other copy.
    carry_limit: u64,
    to_write: mpsc::Sender<(ValueId, Weak<Blob>)>,
    to_read: mpsc::Sender<Weak<Reading>>,
    /// The copies in memory that are large enough, and when each was last used.
    used_at: Table<ValueId, Time>,
    /// Each with its size.
    writing: FxHashMap<ValueId, u64>,
    writing_bytes: u64,
    /// Each with the latest reading of all of it, which other fetches may share.
    files: Table<ValueId, (Arc<Spilled>, Weak<Reading>)>,
    spilled_bytes: u64,
    damaged_copies: u64,
    pressed_until: Time,
    next_search: Time,
    /// Why the latest write failed, and when to try another.
    failure: Option<(io::Error, Time)>,
}

impl Spills {
    pub fn start(directory: &Path, carry_limit: u64, inbox: &Inbox) -> io::Result<Self> {
        let tell = |inbox: Inbox| move |event| inbox.send(Input::Disk(event));
        let [on_damage, on_written, on_read] = [(); 3].map(|()| tell(inbox.clone()));
        let disk = Disk::open(directory, move |value| on_damage(DiskEvent::Damaged(value)));
        let disk = Arc::new(disk.map_err(|error| {
            let directory = directory.display();
            io::Error::other(format!(
                "can't spill to {directory}: {error}; give --spill-directory a directory on a \
                 local disk that you can write to"
            ))
        })?);
        let for_writers = disk.clone();
        let to_write = start_threads("spill-write", WRITERS, move |(value, blob)| {
            on_written(DiskEvent::Written { value, outcome: for_writers.write(value, &blob) });
        })?;
        let to_read = start_threads("spill-read", READERS, move |reading| {
            Reading::run(&reading);
            on_read(DiskEvent::Read);
        })?;
        Ok(Self {
            directory: directory.to_owned(),
            used_at: Table::default(),
            writing: FxHashMap::default(),
            writing_bytes: 0,
            files: Table::default(),
            spilled_bytes: 0,
            damaged_copies: 0,
            pressed_until: Time::ZERO,
            next_search: Time::ZERO,
            failure: None,
            disk,
            carry_limit,
            to_write,
            to_read,
        })
    }

    /// The copy has come into memory, or a worker has fetched it.
    pub fn note_use(&mut self, value: ValueId, size: u64) {
        if size > self.carry_limit {
            self.used_at.insert(value, awake_time());
        }
    }

    pub fn note_left_memory(&mut self, value: ValueId) {
        self.used_at.remove(&value);
    }

    /// The host has no copy any more.
    pub fn forget(&mut self, value: ValueId) {
        self.used_at.remove(&value);
        self.writing_bytes -= self.writing.remove(&value).unwrap_or(0);
        self.remove_file(value);
    }

    pub fn file(&self, value: ValueId) -> Option<&Arc<Spilled>> {
        self.files.get(&value).map(|(spilled, _)| spilled)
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
    /// `describe` gives the blob of each that may go, and whether it is only a backup.
    pub fn make_room<'a>(
        &mut self,
        bytes: u64,
        now: Time,
        describe: impl Fn(ValueId) -> Option<(&'a Arc<Blob>, bool)>,
    ) -> Vec<ValueId> {
        self.pressed_until = now + PRESSURE_LASTS;
        if now < self.next_search {
            return Vec::new();
        }
        let unwritten = self.used_at.iter().filter(|(value, _)| !self.writing.contains_key(value));
        let mut order: Vec<_> = (unwritten.filter_map(|(&value, &used_at)| {
            let (blob, is_backup) = describe(value)?;
            Some(((self.file(value).is_none(), !is_backup, used_at), value, blob))
        }))
        .collect();
        order.sort_unstable_by_key(|(rank, ..)| *rank);

        let may_write = self.failure.as_ref().is_none_or(|(_, again_at)| *again_at <= now);
        let (mut written, mut freed) = (Vec::new(), 0);
        for ((needs_writing, ..), value, blob) in order {
            // What is being written does not excuse the others, since the disk may have hung.
            if !needs_writing && freed < bytes {
                freed += blob.len();
                written.push(value);
            } else if needs_writing && may_write && freed + self.writing_bytes < bytes {
                self.writing.insert(value, blob.len());
                self.writing_bytes += blob.len();
                _ = self.to_write.send((value, Arc::downgrade(blob)));
            }
        }
        if freed < bytes {
            self.next_search = now + SEARCH_AGAIN_AFTER;
        }
        written
    }

    /// Gives the file, if there is one now.
    pub fn on_written(
        &mut self,
        value: ValueId,
        outcome: io::Result<Option<Spilled>>,
        now: Time,
    ) -> Option<Arc<Spilled>> {
        self.writing_bytes -= self.writing.remove(&value)?;
        let directory = self.directory.display();
        match outcome {
            Ok(spilled) => {
                let spilled = Arc::new(spilled?);
                self.failure.take().inspect(|_| info!("spilling to {directory} works again"));
                self.spilled_bytes += spilled.size();
                self.files.insert(value, (spilled.clone(), Weak::new()));
                Some(spilled)
            }
            Err(error) => {
                if self.failure.is_none() {
                    warn!("can't spill to {directory}: {error}; the copies stay in memory");
                }
                self.failure = Some((error, now + WRITE_AGAIN_AFTER));
                // A smaller one may fit, so this one goes to the back.
                self.used_at.entry(value).and_modify(|used_at| *used_at = now);
                None
            }
        }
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
        _ = self.to_read.send(Arc::downgrade(&reading));
        Some(reading)
    }

    /// Returns whether it was. The report may be of an earlier file.
    pub fn remove_if_damaged(&mut self, value: ValueId) -> bool {
        let is_damaged = self.file(value).is_some_and(|spilled| spilled.is_damaged());
        if is_damaged {
            self.damaged_copies += 1;
            self.remove_file(value);
        }
        is_damaged
    }

    pub fn is_making_room(&self, now: Time) -> bool {
        now < self.disk.wrote_at() + LATELY
    }

    pub fn spilled_bytes(&self) -> u64 {
        self.spilled_bytes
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

fn start_threads<T: Send + 'static>(
    name: &str,
    count: usize,
    work: impl Fn(T) + Send + Sync + 'static,
) -> io::Result<mpsc::Sender<T>> {
    let (sender, jobs) = mpsc::channel();
    let shared = Arc::new((Mutex::new(jobs), work));
    for shared in std::iter::repeat_n(shared, count) {
        thread::Builder::new().name(name.into()).spawn(move || {
            let next = || shared.0.lock().ok()?.recv().ok();
            std::iter::from_fn(next).for_each(&shared.1);
        })?;
    }
    Ok(sender)
}
