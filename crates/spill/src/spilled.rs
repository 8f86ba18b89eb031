//! One copy on the disk, and reading it.
//!
//! Invariant: no byte is given out unless its whole chunk matched its checksum. A copy is damaged, for
//! good, only if the disk keeps giving other bytes, or keeps giving errors for one chunk while it shows
//! that it works elsewhere. An error of the whole disk says nothing about the bytes.

use std::{
    collections::BTreeMap,
    io,
    ops::Range,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc,
    },
    thread,
    time::Duration,
};

use moorings_shm::{
    Blob, awake_time,
    sums::{self, CHUNK_BYTES},
};
use moorings_types::{Slab, ValueId};
use tracing::warn;

use crate::{
    files::{Buffer, Files, Stretch},
    reads::Reads,
    scrub::{Errand, Look, Verdict},
};

/// This may be the value's last copy, so one bad read must not condemn it.
pub(crate) const READ_AGAIN_AFTER: [Duration; 2] =
    [Duration::from_millis(10), Duration::from_millis(200)];

/// A chunk that goes unread for longer than this may have been sound meanwhile. Nor does one slow try
/// count for more, since this process may have been paused in it.
const FAILURES_WITHIN: Duration = Duration::from_secs(3);

/// What the copies on one disk share.
pub(crate) struct Home {
    pub files: Files,
    pub reads: Reads,
    pub scrub: mpsc::Sender<Errand>,
    pub is_out: Arc<AtomicBool>,
    pub needs_trial: AtomicBool,
    pub bad_block_after: Duration,
    pub on_change: Box<dyn Fn(ValueId) + Send + Sync>,
}

impl Home {
    pub fn passes_trial(&self) -> bool {
        self.needs_trial.store(true, Relaxed);
        // Trials take turns like the reads of one chunk, since they too may hang.
        let passes = self.reads.in_turn((0, 0), || self.files.passes_trial()) == Some(true);
        self.needs_trial.store(!passes, Relaxed);
        passes
    }
}

/// What a blob has besides its bytes.
pub(crate) struct Traits {
    pub len: u64,
    sums: Option<sums::Kept>,
    is_allowed_in_clear: bool,
}

impl Traits {
    pub fn of(blob: &Blob) -> Self {
        assert!(blob.is_whole(), "a blob that is still being written can't be spilled");
        let is_allowed_in_clear = blob.prefix(0).is_allowed_in_clear();
        Self { len: blob.len(), sums: blob.sums().cloned(), is_allowed_in_clear }
    }
}

pub struct Spilled {
    value: ValueId,
    traits: Traits,
    stretch: Stretch,
    sums: Vec<u64>,
    is_damaged: AtomicBool,
    has_failed: AtomicBool,
    /// The chunks that give errors though the disk works, each from when until when.
    suspects: Mutex<BTreeMap<usize, Range<Duration>>>,
    home: Arc<Home>,
}

#[derive(Debug, PartialEq, Eq)]
pub enum ReadError {
    /// So will every later read be.
    Damaged,
    /// The disk gave errors, or hangs there. A later read may succeed.
    Failed,
}

impl Spilled {
    pub(crate) fn new(
        value: ValueId,
        traits: Traits,
        stretch: Stretch,
        sums: Vec<u64>,
        home: Arc<Home>,
    ) -> Self {
        let (is_damaged, has_failed, suspects) = Default::default();
        Self { value, traits, stretch, sums, is_damaged, has_failed, suspects, home }
    }

    pub fn size(&self) -> u64 {
        self.traits.len
    }

    pub fn is_allowed_in_clear(&self) -> bool {
        self.traits.is_allowed_in_clear
    }

    pub fn is_damaged(&self) -> bool {
        self.is_damaged.load(Relaxed)
    }

    /// Whether a read has given errors or hung, and no check has read the whole copy since.
    pub fn has_failed(&self) -> bool {
        self.has_failed.load(Relaxed)
    }

    /// Reads this `part` of the slab's packed bytes. The slab must lie within the value.
    pub fn read(self: Arc<Self>, slab: Slab, part: Range<u64>) -> Chunks {
        assert!(slab.span().end <= self.size() && part.end <= slab.packed_bytes());
        let (start, buffer) = (part.start, Buffer::default());
        Chunks { spilled: self, slab, start, rest: part, buffer, buffered: None }
    }

    /// Makes a blob that was read back whole like the one that was written.
    pub fn restore_traits(&self, blob: &Blob) {
        if let Some(sums) = &self.traits.sums {
            blob.set_sums(sums.clone());
        }
        if self.traits.is_allowed_in_clear {
            blob.prefix(0).allow_in_clear();
        }
    }

    /// Nobody needs the chunk now, so an error does not count towards a bad block.
    pub(crate) fn check(
        self: &Arc<Self>,
        index: usize,
        look: Look,
        buffer: &mut Buffer,
    ) -> Verdict {
        match self.read_once(index, buffer) {
            Some(Ok(true)) => return Verdict::Sound,
            Some(Ok(false)) if look == Look::First => return Verdict::Differs,
            Some(Ok(false)) => {
                if self.load_with(index, buffer, &[Duration::ZERO]).is_ok() {
                    return Verdict::Sound;
                }
            }
            Some(Err(error)) => {
                if !self.has_failed() {
                    self.home.passes_trial();
                }
                self.note_failure(Some(error), false);
                (self.home.on_change)(self.value);
            }
            None => self.note_hang(),
        }
        Verdict::Bad
    }

    pub(crate) fn note_hang(self: &Arc<Self>) {
        self.home.needs_trial.fetch_or(!self.has_failed(), Relaxed);
        self.note_failure(Some(io::ErrorKind::TimedOut.into()), false);
        (self.home.on_change)(self.value);
    }

    pub(crate) fn note_recovery(&self) {
        self.has_failed.store(false, Relaxed);
        (self.home.on_change)(self.value);
    }

    pub(crate) fn hung_reads(&self) -> usize {
        self.home.reads.hung()
    }

    /// Whether the disk gives the bytes that were written. `None` if it hangs there.
    fn read_once(&self, index: usize, buffer: &mut Buffer) -> Option<io::Result<bool>> {
        buffer.resize(CHUNK_BYTES.min(self.size() as usize - index * CHUNK_BYTES));
        let chunk = (std::ptr::from_ref(self).addr(), index);
        Some(match self.home.reads.in_turn(chunk, || self.stretch.read(index, buffer))? {
            Ok(()) if sums::plain(buffer.bytes()) == self.sums[index] => {
                self.suspects().remove(&index);
                Ok(true)
            }
            Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => Err(error),
            _other_bytes_or_too_few => Ok(false),
        })
    }

    fn load(self: &Arc<Self>, index: usize, buffer: &mut Buffer) -> Result<(), ReadError> {
        self.load_with(index, buffer, &READ_AGAIN_AFTER)
    }

    fn load_with(
        self: &Arc<Self>,
        index: usize,
        buffer: &mut Buffer,
        pauses: &[Duration],
    ) -> Result<(), ReadError> {
        let (mut pauses, mut disk_error) = (pauses.iter().copied(), None);
        let began = awake_time();
        while !self.is_damaged() {
            match self.read_once(index, buffer) {
                Some(Ok(true)) => return Ok(()),
                Some(Ok(false)) => {}
                Some(Err(error)) => disk_error = Some(error),
                None => {
                    self.note_hang();
                    return Err(ReadError::Failed);
                }
            }
            let Some(pause) = pauses.next() else {
                let is_on_bad_block =
                    disk_error.is_some() && self.is_on_bad_block(index, buffer, began);
                self.note_failure(disk_error, is_on_bad_block);
                break;
            };
            thread::sleep(pause);
        }
        (self.home.on_change)(self.value);
        Err(if self.is_damaged() { ReadError::Damaged } else { ReadError::Failed })
    }

    /// The chunk is read once more after the trial, since an outage may have ended just then.
    fn is_on_bad_block(&self, index: usize, buffer: &mut Buffer, began: Duration) -> bool {
        let fails_alone =
            self.home.passes_trial() && matches!(self.read_once(index, buffer), Some(Err(_)));
        let (mut suspects, now) = (self.suspects(), awake_time());
        let so_far = suspects.remove(&index).filter(|so_far| began <= so_far.end + FAILURES_WITHIN);
        let uncounted = |until| now.saturating_sub(until + FAILURES_WITHIN);
        let since = so_far.map_or(now, |so_far| so_far.start + uncounted(so_far.end));
        suspects.extend(fails_alone.then_some((index, since..now)));
        fails_alone && since + self.home.bad_block_after <= now
    }

    fn suspects(&self) -> MutexGuard<'_, BTreeMap<usize, Range<Duration>>> {
        self.suspects.lock().expect("nothing here panics")
    }

    fn note_failure(self: &Arc<Self>, disk_error: Option<io::Error>, is_on_bad_block: bool) {
        let value = self.value;
        match disk_error {
            Some(error) if is_on_bad_block && !self.is_damaged.swap(true, Relaxed) => {
                warn!("the spilled copy of {value} is damaged: it lies on a bad block: {error}");
            }
            Some(error) if !self.has_failed.swap(true, Relaxed) => {
                warn!("the spilled copy of {value} can't be read just now, and is kept: {error}");
                _ = self.home.scrub.send(Errand::Failed(Arc::downgrade(self)));
            }
            None if !self.is_damaged.swap(true, Relaxed) => {
                // It may be keeping nothing that is written, and must then get no mended copy.
                self.home.passes_trial();
                warn!("the spilled copy of {value} is damaged: it does not match its checksum");
            }
            _ => return,
        }
        _ = self.home.scrub.send(Errand::Hurry);
    }
}

/// The bytes that were asked for. Only the chunks that they lie in are read.
///
/// Each item costs at most one read of the disk, however thin the slab is, so a slow disk is never taken
/// for a silent one. None crosses a multiple of [`CHUNK_BYTES`], counted from the first byte.
pub struct Chunks {
    spilled: Arc<Spilled>,
    slab: Slab,
    start: u64,
    rest: Range<u64>,
    buffer: Buffer,
    /// Which of the value's chunks is in the buffer.
    buffered: Option<usize>,
}

impl Chunks {
    pub fn is_finished(&self) -> bool {
        self.rest.is_empty()
    }

    fn gather(&mut self, len: usize) -> Result<Vec<u8>, ReadError> {
        let mut bytes = Vec::with_capacity(len);
        while bytes.len() < len {
            let run = self.slab.rest_of_run(self.rest.start + bytes.len() as u64);
            let index = run.start as usize / CHUNK_BYTES;
            if self.buffered != Some(index) {
                if !bytes.is_empty() {
                    break;
                }
                self.buffered = None;
                self.spilled.load(index, &mut self.buffer)?;
                self.buffered = Some(index);
            }
            let from = &self.buffer.bytes()[run.start as usize % CHUNK_BYTES..];
            let count = from.len().min((run.end - run.start) as usize).min(len - bytes.len());
            bytes.extend_from_slice(&from[..count]);
        }
        self.rest.start += bytes.len() as u64;
        Ok(bytes)
    }
}

impl Iterator for Chunks {
    type Item = Result<Vec<u8>, ReadError>;

    fn next(&mut self) -> Option<Self::Item> {
        let rest_of_chunk = CHUNK_BYTES - (self.rest.start - self.start) as usize % CHUNK_BYTES;
        let len = rest_of_chunk.min(self.rest.end.saturating_sub(self.rest.start) as usize);
        (len > 0).then(|| self.gather(len))
    }
}
