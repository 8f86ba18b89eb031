//! A pipe of bytes with one writer and one reader, neither of which trusts the other.
//!
//! Each side keeps its own position in private memory and only publishes a copy. The other side's
//! position is checked on every use, and bytes are copied out before anyone looks at them.

use std::{
    cell::UnsafeCell,
    ptr,
    sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst},
    time::Duration,
};

use crate::sync::{Accesses, AtomicU32, AtomicU64, fence, futex};

/// Under loom it is tiny, so that a few writes fill it and wrap.
pub const RING_BYTES: usize = if cfg!(test) { 4 } else { 64 << 10 };

/// The other process wrote a position that cannot be right.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a ring in shared memory was overwritten")]
pub struct Corrupt;

/// Lets any number of threads sleep until something changes, and costs nothing while none does.
///
/// The lowest bit says that someone may be asleep. The rest count the wake-ups, so that one which
/// comes between [`listen`](Self::listen) and [`wait`](Self::wait) is not lost.
#[derive(Default)]
#[repr(C)]
pub struct Signal(AtomicU32);

impl Signal {
    /// Call this, then look for the change, and only then `wait` with the key.
    pub fn listen(&self) -> u32 {
        let key = self.0.fetch_or(1, SeqCst) | 1;
        fence(SeqCst);
        key
    }

    /// May return early.
    pub fn wait(&self, key: u32, timeout: Duration) {
        let timeout = futex::Timespec::try_from(timeout).ok();
        let _ = futex::wait(&self.0, futex::Flags::empty(), key, timeout.as_ref());
    }

    /// How often listeners have been woken, modulo 2³¹.
    pub fn wake_count(&self) -> u32 {
        self.0.load(SeqCst) >> 1
    }

    /// Sleeps, without being a listener, until the count of wake-ups is another. Returns that.
    pub fn overhear(&self, count: u32) -> u32 {
        loop {
            let key = self.0.load(SeqCst);
            if key >> 1 != count {
                return key >> 1;
            }
            let _ = futex::wait(&self.0, futex::Flags::empty(), key, None);
        }
    }

    /// Whether a change that has been made needs [`notify`](Self::notify), now or later.
    pub(crate) fn any_has_listeners(signals: [&Self; 2]) -> bool {
        fence(SeqCst);
        signals.iter().any(|signal| signal.0.load(Relaxed) & 1 == 1)
    }

    /// Call this after making the change.
    pub fn notify(&self) {
        Self::notify_all([self]);
    }

    pub(crate) fn notify_all<const N: usize>(signals: [&Self; N]) {
        fence(SeqCst);
        signals.into_iter().for_each(Self::wake_listeners);
    }

    fn wake_listeners(&self) {
        let key = self.0.load(Relaxed);
        if key & 1 == 1
            && self.0.compare_exchange(key, key.wrapping_add(1), SeqCst, Relaxed).is_ok()
        {
            let _ = futex::wake(&self.0, futex::Flags::empty(), i32::MAX as u32);
        }
    }
}

#[cfg_attr(test, derive(Default))]
#[repr(C, align(64))]
pub(crate) struct WriterLine {
    pub written: AtomicU64,
    /// Bytes up to here should not wait for the reader's next look.
    pub urgent: AtomicU64,
    /// The writer has more than would fit, and wants the doorbell rung when there is room.
    pub stalled: AtomicU32,
}

#[cfg_attr(test, derive(Default))]
#[repr(C, align(64))]
pub(crate) struct ReaderLine {
    read: AtomicU64,
    /// Where the worker sleeps, whichever end it has.
    pub signal: Signal,
}

#[cfg_attr(test, derive(Default))]
#[repr(C)]
pub(crate) struct Ring {
    pub writer: WriterLine,
    pub reader: ReaderLine,
    bytes: UnsafeCell<[u8; RING_BYTES]>,
    accesses: Accesses,
}

// SAFETY: `bytes` is only ever copied through raw pointers, within stretches that the positions
// give to one side. A peer that breaks that rule garbles the copy, and nothing else.
unsafe impl Sync for Ring {}

fn distance(from: u64, to: u64) -> Result<usize, Corrupt> {
    let bytes = to.wrapping_sub(from);
    if bytes <= RING_BYTES as u64 { Ok(bytes as usize) } else { Err(Corrupt) }
}

/// Where `len` bytes at `position` start, and how many of them come before the ring wraps.
fn split(position: u64, len: usize) -> (usize, usize) {
    let start = position as usize % RING_BYTES;
    (start, len.min(RING_BYTES - start))
}

impl Ring {
    pub fn room(&self, written: u64) -> Result<usize, Corrupt> {
        Ok(RING_BYTES - distance(self.reader.read.load(Acquire), written)?)
    }

    /// Writes as much as fits, and says how much that was.
    pub fn write(&self, written: &mut u64, bytes: &[u8]) -> Result<usize, Corrupt> {
        let len = bytes.len().min(self.room(*written)?);
        let (start, first) = split(*written, len);
        self.accesses.note_write(start, len);
        let ring = self.bytes.get().cast::<u8>();
        // SAFETY: `len` is at most the size of the ring and of `bytes`, and `split` keeps both
        // pieces inside the ring.
        unsafe {
            ptr::copy_nonoverlapping(bytes.as_ptr(), ring.add(start), first);
            ptr::copy_nonoverlapping(bytes.as_ptr().add(first), ring, len - first);
        }
        *written += len as u64;
        self.writer.written.store(*written, Release);
        Ok(len)
    }

    /// Appends all that has been written to `out`, and says how much that was.
    pub fn read(&self, read: &mut u64, out: &mut Vec<u8>) -> Result<usize, Corrupt> {
        self.read_up_to(u64::MAX, read, out)
    }

    /// The same, as far as a position.
    pub fn read_up_to(
        &self,
        end: u64,
        read: &mut u64,
        out: &mut Vec<u8>,
    ) -> Result<usize, Corrupt> {
        let len = distance(*read, self.writer.written.load(Acquire))?;
        let len = if end == u64::MAX { len } else { len.min(distance(*read, end)?) };
        if len == 0 {
            return Ok(0);
        }
        out.reserve(len);
        let (start, first) = split(*read, len);
        self.accesses.note_read(start, len);
        let ring = self.bytes.get().cast::<u8>();
        // SAFETY: `out` has room for `len` more bytes, all of which are filled. `len` is at most
        // the size of the ring, and `split` keeps both pieces inside it.
        unsafe {
            let end = out.as_mut_ptr().add(out.len());
            ptr::copy_nonoverlapping(ring.add(start), end, first);
            ptr::copy_nonoverlapping(ring, end.add(first), len - first);
            out.set_len(out.len() + len);
        }
        *read += len as u64;
        self.reader.read.store(*read, Release);
        Ok(len)
    }
}
