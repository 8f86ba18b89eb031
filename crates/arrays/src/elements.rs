//! The caller's own array, or a section of it, and copying between any two layouts.
//!
//! These are pointers and not slices, because the sections that one call is given may interleave.

#![allow(unsafe_code)]

mod packer;

use std::{marker::PhantomData, ops::Range, ptr, slice};

use moorings_client::Order;

pub(super) use self::packer::Packer;
use super::regions::{Dims, Span, are_within, counts};

/// Shorter runs are packed before a put, since a list of them would be nearly as large.
const LEAST_LISTED_RUN: usize = 128;

/// A copy that changes the order reads so many rows side by side, which stay in the cache.
const ROWS_OF_A_BAND: usize = 32;

const LINE_BYTES: usize = 64;
const BYTES_AHEAD: usize = 2048;

#[derive(Clone)]
pub struct Elements<'a, const IS_WRITABLE: bool> {
    first: *mut u8,
    item_bytes: usize,
    shape: Dims<u64>,
    strides: Dims<isize>,
    memory: PhantomData<&'a [u8]>,
}

pub type Source<'a> = Elements<'a, false>;
pub type Target<'a> = Elements<'a, true>;

// SAFETY: whoever calls `new` answers for all that is done with the memory, on any thread.
unsafe impl<const W: bool> Send for Elements<'_, W> {}
// SAFETY: the same.
unsafe impl<const W: bool> Sync for Elements<'_, W> {}

pub(super) fn fastest_first(rank: usize, order: Order) -> impl Iterator<Item = usize> {
    (0..rank).map(move |n| if order == Order::C { rank - 1 - n } else { n })
}

/// They are right unless the array is too large to exist.
pub(super) fn packed_strides(item_bytes: usize, shape: &[u64], order: Order) -> Dims<isize> {
    let (mut strides, mut stride) = (Dims::from_elem(0, shape.len()), item_bytes as isize);
    for axis in fastest_first(shape.len(), order) {
        (strides[axis], stride) = (stride, stride.saturating_mul(shape[axis] as isize));
    }
    strides
}

impl<const W: bool> Elements<'_, W> {
    /// `strides` are in bytes.
    ///
    /// # Safety
    /// Every element must stay valid for as long as this or anything made of it is used, and a target's
    /// writable. Nothing else may write to them during such a use.
    pub unsafe fn new(first: *mut u8, item_bytes: usize, shape: &[u64], strides: &[isize]) -> Self {
        assert_eq!(shape.len(), strides.len());
        let (shape, strides) = (Dims::from_slice(shape), Dims::from_slice(strides));
        Self { first, item_bytes, shape, strides, memory: PhantomData }
    }

    /// # Safety
    /// As for [`Self::new`].
    pub unsafe fn contiguous(first: *mut u8, item: usize, shape: &[u64], order: Order) -> Self {
        // SAFETY: the caller's promise.
        unsafe { Self::new(first, item, shape, &packed_strides(item, shape, order)) }
    }

    pub fn shape(&self) -> &[u64] {
        &self.shape
    }

    pub fn item_bytes(&self) -> usize {
        self.item_bytes
    }

    pub fn nbytes(&self) -> usize {
        self.shape.iter().fold(self.item_bytes, |bytes, &n| bytes.saturating_mul(n as usize))
    }

    /// The same memory, with the axes in reverse.
    pub fn transposed(mut self) -> Self {
        self.shape.reverse();
        self.strides.reverse();
        self
    }

    pub(super) fn section(&self, spans: &[Span]) -> Self {
        assert!(are_within(spans, &self.shape), "{spans:?} are beyond {:?}", self.shape);
        let mut section = Self { shape: counts(spans), ..self.clone() };
        for (span, stride) in spans.iter().zip(&mut section.strides) {
            // These wrap only where they don't count: with one element, or none.
            section.first = section.first.wrapping_offset(stride.wrapping_mul(span.start as isize));
            *stride = stride.wrapping_mul(span.step as isize);
        }
        section
    }

    /// The order in which it is quickest to read.
    pub fn order(&self) -> Order {
        let long = self.shape.iter().zip(&self.strides).filter(|(count, _)| **count > 1);
        let mut strides = long.map(|(_, stride)| stride.unsigned_abs());
        let ends = strides.next().zip(strides.next_back());
        if ends.is_some_and(|(first, last)| first < last) { Order::Fortran } else { Order::C }
    }

    /// Its lengths, with 1 along an axis that is broadcast.
    pub(super) fn distinct_lengths(&self) -> impl Iterator<Item = u64> + Clone {
        self.shape.iter().zip(&self.strides).map(|(&n, &by)| if by == 0 { n.min(1) } else { n })
    }

    /// Whether those are the very same elements, in the same order.
    pub(super) fn is_at(&self, other: &Target) -> bool {
        let mut axes = self.shape.iter().zip(self.strides.iter().zip(&other.strides));
        (self.first, &self.shape) == (other.first, &other.shape)
            && axes.all(|(&n, (a, b))| n < 2 || a == b)
    }

    /// From its lowest byte to its highest.
    pub(super) fn addresses(&self) -> Range<usize> {
        if self.nbytes() == 0 {
            return 0..0;
        }
        let reaches = self.shape.iter().zip(&self.strides).map(|(&n, by)| (n as isize - 1) * by);
        reaches.fold(self.first.addr()..self.first.addr() + self.item_bytes, |all, reach| {
            all.start.wrapping_add_signed(reach.min(0))..all.end.wrapping_add_signed(reach.max(0))
        })
    }
}

impl<'a> Source<'a> {
    /// `None` unless the strides ascend from the start of `bytes`, and stay within them.
    pub(super) fn within(
        bytes: &'a [u8],
        item: usize,
        shape: &[u64],
        by: &[isize],
    ) -> Option<Self> {
        let end = shape.iter().zip(by).try_fold(item, |end, (&count, &stride)| {
            let stride = usize::try_from(stride).ok()?;
            end.checked_add((count as usize).saturating_sub(1).checked_mul(stride)?)
        });
        let fits = shape.contains(&0) || end? <= bytes.len();
        // SAFETY: every element is within the slice, and a source is only read.
        fits.then(|| unsafe { Self::new(bytes.as_ptr().cast_mut(), item, shape, by) })
    }

    /// `None` if there are too few bytes.
    pub fn packed(bytes: &'a [u8], item_bytes: usize, shape: &[u64], order: Order) -> Option<Self> {
        Self::within(bytes, item_bytes, shape, &packed_strides(item_bytes, shape, order))
    }

    pub(super) fn to_vec(&self, order: Order) -> Vec<u8> {
        let mut bytes = vec![0; self.nbytes()];
        self.pack_into(&mut bytes, order);
        bytes
    }

    pub(super) fn append_to(&self, bytes: &mut Vec<u8>, order: Order) {
        let start = bytes.len();
        bytes.resize(start + self.nbytes(), 0);
        self.pack_into(&mut bytes[start..], order);
    }

    fn pack_into(&self, bytes: &mut [u8], order: Order) {
        assert_eq!(bytes.len(), self.nbytes());
        // SAFETY: the slice has room for exactly these elements.
        unsafe { Target::contiguous(bytes.as_mut_ptr(), self.item_bytes, &self.shape, order) }
            .copy_from(self);
    }

    /// Shows `read` the bytes of all these, each packed in this order, as parts to be joined.
    pub fn joined<T>(all: &[Self], order: Order, read: impl FnOnce(&[&[u8]]) -> T) -> T {
        let prepare = |source: &Self| {
            let walk = Walk::new(source, &packed_strides(source.item_bytes, &source.shape, order));
            let is_listed = walk.run_bytes >= LEAST_LISTED_RUN && source.nbytes() > 0;
            if is_listed { Ok(walk) } else { Err(source.to_vec(order)) }
        };
        let (prepared, mut parts) = (Vec::from_iter(all.iter().map(prepare)), Vec::new());
        for (source, prepared) in all.iter().zip(&prepared) {
            match prepared {
                Ok(Walk { run_bytes, axes }) => {
                    visit(axes, source.first, ptr::null_mut(), &mut |run, _| {
                        // SAFETY: a run is elements that follow each other.
                        parts.push(unsafe { slice::from_raw_parts(run, *run_bytes) })
                    })
                }
                Err(packed) => parts.push(packed),
            }
        }
        read(&parts)
    }
}

impl Target<'_> {
    /// If the two share memory, what is copied there is unspecified.
    pub fn copy_from(&self, source: &Source) {
        assert_eq!((self.item_bytes, &self.shape), (source.item_bytes, &source.shape));
        if self.nbytes() == 0 {
            return;
        }
        let Walk { run_bytes, mut axes } = Walk::new(source, &self.strides);
        let row = axes.pop().unwrap_or(Axis { count: 1, from: 0, to: 0 });
        let mut band = row.count;
        if let Some(closest) = (0..axes.len()).min_by_key(|&n| axes[n].from.unsigned_abs())
            && axes[closest].from.unsigned_abs() < row.from.unsigned_abs()
        {
            axes[closest..].rotate_left(1);
            band = ROWS_OF_A_BAND;
        }
        for start in (0..row.count).step_by(band) {
            let (from, to) = row.advance(start, source.first, self.first);
            let row = Axis { count: band.min(row.count - start), ..row };
            // SAFETY: each run is within both arrays, for which `new` has its caller's promise.
            visit(&axes, from, to, &mut |from, to| unsafe {
                // With a constant length, each run is one instruction and not a call.
                match run_bytes {
                    1 => row.copy(1, from, to),
                    2 => row.copy(2, from, to),
                    4 => row.copy(4, from, to),
                    8 => row.copy(8, from, to),
                    16 => row.copy(16, from, to),
                    LINE_BYTES..BYTES_AHEAD => {
                        row.copy_prefetching(run_bytes, axes.last().copied(), from, to)
                    }
                    _ => row.copy(run_bytes, from, to),
                }
            });
        }
    }

    /// Gives every element these bytes.
    pub(super) fn fill(&self, item: &[u8]) {
        let still = Dims::from_elem(0, self.shape.len());
        let item = Source::within(item, item.len(), &self.shape, &still);
        self.copy_from(&item.expect("it has no strides"));
    }
}

/// With its stride in the source and in the target.
#[derive(Clone, Copy)]
struct Axis {
    count: usize,
    from: isize,
    to: isize,
}

impl Axis {
    fn advance(self, by: usize, from: *const u8, to: *mut u8) -> (*const u8, *mut u8) {
        (from.wrapping_offset(by as isize * self.from), to.wrapping_offset(by as isize * self.to))
    }

    /// The processor does not foresee short runs. Past this row's end come those of the `outer` axis's next.
    unsafe fn copy_prefetching(
        self,
        run_bytes: usize,
        outer: Option<Self>,
        from: *const u8,
        to: *mut u8,
    ) {
        let lead = (BYTES_AHEAD / run_bytes.max(LINE_BYTES)).min(self.count);
        let next_row = outer.map_or((from, to), |outer| outer.advance(1, from, to));
        for n in 0..self.count {
            let later = match (n + lead).checked_sub(self.count) {
                None => self.advance(n + lead, from, to),
                Some(n) => self.advance(n, next_row.0, next_row.1),
            };
            for line in (0..run_bytes + LINE_BYTES - 1).step_by(LINE_BYTES) {
                prefetch(later.0.wrapping_add(line));
                prefetch(later.1.wrapping_add(line));
            }
            let (from, to) = self.advance(n, from, to);
            // SAFETY: the caller's promise.
            unsafe { ptr::copy(from, to, run_bytes) }
        }
    }

    #[inline(always)]
    unsafe fn copy(self, run_bytes: usize, from: *const u8, to: *mut u8) {
        for (from, to) in (0..self.count).map(|n| self.advance(n, from, to)) {
            // SAFETY: the caller's promise.
            unsafe { ptr::copy(from, to, run_bytes) }
        }
    }
}

/// The longest runs that a source and a target have in common, in the target's order.
struct Walk {
    run_bytes: usize,
    /// The slowest is first.
    axes: Dims<Axis>,
}

impl Walk {
    fn new(source: &Source, target_strides: &[isize]) -> Self {
        let all = source.shape.iter().zip(&source.strides).zip(target_strides);
        let all = all.map(|((&count, &from), &to)| Axis { count: count as usize, from, to });
        let mut axes = Dims::from_iter(all.filter(|axis| axis.count > 1));
        axes.sort_by_key(|axis| std::cmp::Reverse(axis.to.unsigned_abs()));
        let mut run_bytes = source.item_bytes;
        while let Some(axis) = axes.last().filter(|it| [it.from, it.to] == [run_bytes as isize; 2])
        {
            run_bytes *= axis.count;
            axes.pop();
        }
        Self { run_bytes, axes }
    }
}

fn visit(axes: &[Axis], from: *const u8, to: *mut u8, each: &mut impl FnMut(*const u8, *mut u8)) {
    let Some((axis, faster)) = axes.split_first() else { return each(from, to) };
    for (from, to) in (0..axis.count).map(|n| axis.advance(n, from, to)) {
        if faster.is_empty() { each(from, to) } else { visit(faster, from, to, each) }
    }
}

fn prefetch(_line: *const u8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: it is only a hint, whatever the address.
    unsafe {
        std::arch::x86_64::_mm_prefetch(_line.cast(), std::arch::x86_64::_MM_HINT_T1)
    }
}
