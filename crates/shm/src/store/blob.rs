//! Stretches of a store that give themselves back when they are dropped.

use std::{
    fmt,
    ops::Range,
    sync::{
        Arc, OnceLock, Weak,
        atomic::{
            AtomicBool, AtomicU64,
            Ordering::{Acquire, Relaxed, Release},
        },
    },
    time::{Duration, Instant},
};

use super::{
    Room, Store,
    loan::{Debt, Loans},
};
use crate::sums::{GUARDED_BYTES, Kept, PIECE_BYTES};

pub(super) struct Lease {
    pub store: Store,
    pub offset: u64,
    len: u64,
    is_draft: bool,
    /// No slice of a [`Blob`] reaches beyond this. It is short of `len` only for room that was lent.
    readable: AtomicU64,
    sums: OnceLock<Box<Kept>>,
    fence: OnceLock<Fence>,
    is_allowed_in_clear: AtomicBool,
    pub loans: OnceLock<Arc<Loans>>,
}

impl Lease {
    fn sums(&self) -> Option<&Kept> {
        let len = self.len as usize;
        (len >= PIECE_BYTES).then(|| &**self.sums.get_or_init(|| Kept::new(len).into()))
    }

    fn fence(&self) -> Option<Fence> {
        let pages = self.store.shared().lock().space_map.own_pages(self.offset, self.len)?;
        let (store, is_lent) = (self.store.clone(), false.into());
        let new = || Fence(Arc::new(FencedPages { store, pages, is_lent }));
        Some(self.fence.get_or_init(new).clone())
    }

    fn pointer(&self) -> *mut [u8] {
        self.store.shared().file.pointer(self.offset, self.len)
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        if let Some(loans) = self.loans.take().filter(|loans| !loans.are_all_ended()) {
            self.fence();
            loans.inherit(self.fence.take().expect("what is lent has pages of its own"));
        } else if let Some(fence) = self.fence.take() {
            self.store.shared().clear_soon(fence);
        } else if self.len > 0 && self.is_draft {
            self.store.shared().release_draft(self.offset, self.len);
        } else if self.len > 0 {
            self.store.shared().release(self.offset, self.len);
        }
    }
}

/// Keeps a stretch's addresses from being used again, without keeping its memory.
#[derive(Clone)]
pub struct Fence(Arc<FencedPages>);

struct FencedPages {
    store: Store,
    pages: Range<u64>,
    /// A socket may still refer to them.
    is_lent: AtomicBool,
}

impl Fence {
    pub(super) fn pages(&self) -> Range<u64> {
        self.0.pages.clone()
    }

    pub(super) fn note_lent(&self) {
        self.0.is_lent.store(true, Relaxed);
    }

    pub(super) fn is_shared(&self) -> bool {
        Arc::strong_count(&self.0) > 1
    }
}

impl Drop for FencedPages {
    fn drop(&mut self) {
        let (shared, pages) = (self.store.shared(), self.pages.clone());
        match *self.is_lent.get_mut() {
            true => shared.note_debt(Duration::ZERO, pages.start, Debt::Pages(pages)),
            false => shared.unfence(pages),
        }
    }
}

/// A stretch that is still being written. It starts with whatever its last user left there.
pub struct BlobMut(Arc<Lease>);

/// A stretch whose readable part will not change again. Clones share it.
#[derive(Clone)]
pub struct Blob(Arc<Lease>);

/// A stretch, or one stripe of it, that is written from the front. Its finished part can be read
/// meanwhile.
pub struct Filling {
    finished: Prefix,
    end: usize,
}

/// The part of a stretch or a stripe that was finished at some moment.
#[derive(Clone)]
pub struct Prefix {
    pub(super) lease: Arc<Lease>,
    start: usize,
    end: usize,
    grew_at: Instant,
}

/// Lets another thread take a [`BlobMut`]'s page faults ahead of the writer. It keeps the stretch
/// allocated, or it could make free pages resident behind the store's back.
pub struct Prefaulter(Arc<Lease>);

/// Tells whether a stretch has gone back, without keeping it.
pub struct WeakBlob(Weak<Lease>);

impl WeakBlob {
    pub fn is_in_use(&self) -> bool {
        self.0.strong_count() > 0
    }
}

macro_rules! stretch {
    ($($name:ident)*) => {$(
        impl $name {
            /// Where it starts in the store's file.
            pub fn offset(&self) -> u64 {
                self.0.offset
            }

            pub fn len(&self) -> u64 {
                self.0.len
            }

            pub fn is_empty(&self) -> bool {
                self.0.len == 0
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, "{}({} bytes at {})", stringify!($name), self.len(), self.offset())
            }
        }
    )*};
}

stretch!(BlobMut Blob);

impl BlobMut {
    pub(super) fn new(store: Store, offset: u64, len: u64, room: Room) -> Self {
        Self(Arc::new(Lease {
            store,
            is_draft: room == Room::Cold,
            offset,
            len,
            readable: len.into(),
            sums: OnceLock::new(),
            fence: OnceLock::new(),
            is_allowed_in_clear: false.into(),
            loans: OnceLock::new(),
        }))
    }

    pub fn as_mut_slice(&mut self) -> &mut [u8] {
        // SAFETY: the lease keeps the stretch mapped and overlaps no other. It has one `BlobMut`
        // and as yet no `Blob`, and a `Prefaulter` neither reads nor writes.
        unsafe { &mut *self.0.pointer() }
    }

    pub fn downgrade(&self) -> WeakBlob {
        WeakBlob(Arc::downgrade(&self.0))
    }

    pub fn prefaulter(&self) -> Prefaulter {
        Prefaulter(self.0.clone())
    }

    /// Cuts it into stripes of this length that can be written side by side. There is at least one.
    pub fn fill(self, stripe_len: usize) -> Vec<Filling> {
        let len = self.0.len as usize;
        let stripe = |start: usize| Filling {
            finished: Prefix { lease: self.0.clone(), start, end: start, grew_at: Instant::now() },
            end: len.min(start.saturating_add(stripe_len)),
        };
        (0..len.max(1)).step_by(stripe_len).map(stripe).collect()
    }

    /// Ends the writing.
    pub fn freeze(self) -> Blob {
        Blob(self.0)
    }

    /// For room that another process will write. None of it can be read until [`Blob::note_written`].
    ///
    /// ```compile_fail,E0133
    /// fn peek(room: moorings_shm::BlobMut) { room.lend().note_written(1) }
    /// ```
    pub fn lend(self) -> Blob {
        self.0.readable.store(0, Release);
        Blob(self.0)
    }
}

impl Blob {
    /// All of it, unless it was lent and its writer has yet to finish.
    pub fn as_slice(&self) -> &[u8] {
        // SAFETY: the lease keeps the stretch mapped and overlaps no other, its only `BlobMut` is
        // gone, and any other writer has left this part for good.
        unsafe { &*self.0.store.shared().file.pointer(self.0.offset, self.readable()) }
    }

    /// Makes the first `len` bytes of a lent stretch readable.
    ///
    /// # Safety
    ///
    /// Nobody may write to those bytes again.
    pub unsafe fn note_written(&self, len: u64) {
        self.0.readable.fetch_max(len.min(self.0.len), Release);
    }

    /// The start of one stripe of a lent stretch, which is being written beside the others.
    ///
    /// # Safety
    ///
    /// Nobody may write to those bytes again.
    pub unsafe fn written_part(&self, part: Range<usize>) -> Prefix {
        assert!(part.start <= part.end && part.end as u64 <= self.0.len);
        Prefix { lease: self.0.clone(), start: part.start, end: part.end, grew_at: Instant::now() }
    }

    pub fn is_whole(&self) -> bool {
        self.readable() == self.0.len
    }

    fn readable(&self) -> u64 {
        self.0.readable.load(Acquire)
    }

    /// A value of less than a piece keeps none.
    pub fn sums(&self) -> Option<&Kept> {
        self.0.sums()
    }

    /// For a new copy of the blob that had these.
    pub fn set_sums(&self, sums: Kept) {
        _ = self.0.sums.set(sums.into());
    }

    /// False if this part of a [guarded](GUARDED_BYTES) value has been harmed.
    pub fn is_sound(&self, part: Range<usize>) -> bool {
        let sums = self.0.sums.get().filter(|_| GUARDED_BYTES.contains(&self.0.len));
        sums.is_none_or(|sums| sums.vouch_for(self.as_slice(), part))
    }

    /// Its first `len` bytes, or as many as are readable.
    pub fn prefix(&self, len: u64) -> Prefix {
        let end = len.min(self.readable()) as usize;
        Prefix { lease: self.0.clone(), start: 0, end, grew_at: Instant::now() }
    }

    /// For a stretch that another process may yet write to, but will never read. Its memory comes
    /// back with the last reference as usual, and its addresses only once the fence has gone too.
    /// `None` if it shares a page with others.
    pub fn fence(&self) -> Option<Fence> {
        self.0.fence()
    }

    /// Whether the memory would stay in use if this reference were dropped.
    pub fn is_shared(&self) -> bool {
        Arc::strong_count(&self.0) > 1
    }
}

impl Filling {
    pub fn finished(&self) -> &Prefix {
        &self.finished
    }

    pub fn unfinished(&mut self) -> &mut [u8] {
        let (Lease { store, offset, .. }, start) = (&*self.finished.lease, self.finished.end);
        // SAFETY: as for a `BlobMut`, which the stripes replace. They don't overlap, and no `Prefix`
        // reaches beyond what its stripe has finished.
        unsafe {
            &mut *store.shared().file.pointer(offset + start as u64, (self.end - start) as u64)
        }
    }

    /// Finishes the next `count` bytes, or all that are left.
    pub fn advance(&mut self, count: usize) {
        self.finished.end += count.min(self.end - self.finished.end);
        self.finished.grew_at = Instant::now();
    }

    /// Ends the writing. It takes all the stripes of one stretch, in order, so that none can go on.
    pub fn freeze(stripes: Vec<Self>) -> Blob {
        let lease = stripes[0].finished.lease.clone();
        let end = stripes.iter().try_fold(0, |start, Self { finished, end }| {
            (Arc::ptr_eq(&finished.lease, &lease) && finished.start == start).then_some(*end)
        });
        assert_eq!(end, Some(lease.len as usize), "these are not the stripes of one stretch");
        Blob(lease)
    }
}

impl Prefix {
    /// How long it has had this length.
    pub fn age(&self) -> Duration {
        self.grew_at.elapsed()
    }

    /// Lets the whole stretch travel between hosts unencrypted. No stretch starts so.
    pub fn allow_in_clear(&self) {
        self.lease.is_allowed_in_clear.store(true, Relaxed);
    }

    pub fn is_allowed_in_clear(&self) -> bool {
        self.lease.is_allowed_in_clear.load(Relaxed)
    }

    /// Of the whole stretch.
    pub fn sums(&self) -> Option<&Kept> {
        self.lease.sums()
    }

    /// How long it will be.
    pub fn whole_len(&self) -> u64 {
        self.lease.len
    }

    pub fn whole(&self) -> Option<Blob> {
        (self.range() == (0..self.lease.len as usize)).then(|| Blob(self.lease.clone()))
    }

    /// Where it lies in the stretch.
    pub fn range(&self) -> Range<usize> {
        self.start..self.end
    }

    pub fn as_slice(&self) -> &[u8] {
        let Lease { store, offset, .. } = &*self.lease;
        // SAFETY: the lease keeps the stretch mapped, and its writer has left this part for good.
        unsafe {
            &*store.shared().file.pointer(offset + self.start as u64, self.range().len() as u64)
        }
    }
}

impl Prefaulter {
    /// Makes this part of the blob resident and mapped, without changing it.
    pub fn prefault(&self, part: Range<u64>) {
        let Lease { store, offset, len, .. } = &*self.0;
        let end = part.end.min(*len);
        if part.start < end {
            store.shared().file.prefault(offset + part.start..offset + end);
        }
    }

    /// Whether that would do nothing. The part must be within the blob, and not empty.
    pub fn is_needless(&self, part: Range<u64>) -> bool {
        let Lease { store, offset, .. } = &*self.0;
        store.shared().file.is_warm(&(offset + part.start..offset + part.end))
    }
}
