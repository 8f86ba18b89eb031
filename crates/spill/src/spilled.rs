//! One copy on the disk, and reading it.
//!
//! Invariant: no byte is given out unless its whole chunk matched its checksum. Once one read has
//! failed, every read does.

use std::{
    io,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use moorings_shm::{
    Blob,
    sums::{self, CHUNK_BYTES},
};
use moorings_types::{Slab, ValueId};

use crate::files::{Buffer, Stretch};

/// This may be the value's last copy, so a passing error must not condemn it.
const READ_AGAIN_AFTER: [Duration; 2] = [Duration::from_millis(10), Duration::from_millis(200)];

pub(crate) type OnDamage = Arc<dyn Fn(ValueId) + Send + Sync>;

/// What a blob has besides its bytes.
pub(crate) struct Traits {
    pub len: u64,
    has_sums: bool,
    is_allowed_in_clear: bool,
}

impl Traits {
    pub fn of(blob: &Blob) -> Self {
        assert!(blob.is_whole(), "a blob that is still being written can't be spilled");
        let is_allowed_in_clear = blob.prefix(0).is_allowed_in_clear();
        Self { len: blob.len(), has_sums: blob.sums().is_some(), is_allowed_in_clear }
    }
}

pub struct Spilled {
    value: ValueId,
    traits: Traits,
    stretch: Stretch,
    sums: Vec<u64>,
    is_damaged: AtomicBool,
    on_damage: OnDamage,
}

#[derive(Debug, PartialEq, Eq)]
pub struct Damaged;

impl Spilled {
    pub(crate) fn new(
        value: ValueId,
        traits: Traits,
        stretch: Stretch,
        sums: Vec<u64>,
        on_damage: OnDamage,
    ) -> Self {
        Self { value, traits, stretch, sums, is_damaged: false.into(), on_damage }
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

    /// Reads this `part` of the slab's packed bytes. The slab must lie within the value.
    pub fn read(self: Arc<Self>, slab: Slab, part: Range<u64>) -> Chunks {
        assert!(slab.span().end <= self.size() && part.end <= slab.packed_bytes());
        Chunks { spilled: self, slab, rest: part, buffer: Buffer::default(), buffered: None }
    }

    /// Makes a blob that was read back whole like the one that was written.
    pub fn restore_traits(&self, blob: &Blob) {
        if self.traits.has_sums {
            blob.set_sums(self.sums.clone());
        }
        if self.traits.is_allowed_in_clear {
            blob.prefix(0).allow_in_clear();
        }
    }

    fn load(&self, index: usize, buffer: &mut Buffer) -> Result<(), Damaged> {
        buffer.resize(CHUNK_BYTES.min(self.size() as usize - index * CHUNK_BYTES));
        let mut pauses = READ_AGAIN_AFTER.into_iter();
        while !self.is_damaged() {
            let Err(error) = self.read_and_check(index, buffer) else { return Ok(()) };
            match pauses.next() {
                Some(pause) => thread::sleep(pause),
                None if self.is_damaged.swap(true, Relaxed) => {}
                None => tracing::warn!("the spilled copy of {} is damaged: {error}", self.value),
            }
        }
        (self.on_damage)(self.value);
        Err(Damaged)
    }

    fn read_and_check(&self, index: usize, buffer: &mut Buffer) -> io::Result<()> {
        self.stretch.read(index, buffer)?;
        match sums::of_chunk(buffer.bytes()) == self.sums[index] {
            true => Ok(()),
            false => Err(io::Error::other("it does not match its checksum")),
        }
    }
}

/// The bytes that were asked for, [`CHUNK_BYTES`] at a time. Only the chunks that they lie in are read.
pub struct Chunks {
    spilled: Arc<Spilled>,
    slab: Slab,
    rest: Range<u64>,
    buffer: Buffer,
    /// Which of the value's chunks is in the buffer.
    buffered: Option<usize>,
}

impl Chunks {
    pub fn is_finished(&self) -> bool {
        self.rest.is_empty()
    }

    fn gather(&mut self, len: usize) -> Result<Vec<u8>, Damaged> {
        let mut bytes = Vec::with_capacity(len);
        while bytes.len() < len {
            let run = self.slab.rest_of_run(self.rest.start + bytes.len() as u64);
            let index = run.start as usize / CHUNK_BYTES;
            if self.buffered.take() != Some(index) {
                self.spilled.load(index, &mut self.buffer)?;
            }
            self.buffered = Some(index);
            let from = &self.buffer.bytes()[run.start as usize % CHUNK_BYTES..];
            let count = from.len().min((run.end - run.start) as usize).min(len - bytes.len());
            bytes.extend_from_slice(&from[..count]);
        }
        self.rest.start += len as u64;
        Ok(bytes)
    }
}

impl Iterator for Chunks {
    type Item = Result<Vec<u8>, Damaged>;

    fn next(&mut self) -> Option<Self::Item> {
        let len = CHUNK_BYTES.min(self.rest.end.saturating_sub(self.rest.start) as usize);
        (len > 0).then(|| self.gather(len))
    }
}
