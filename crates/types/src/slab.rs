//! A regular part of a value's bytes, such as the face of an array.
//!
//! Invariant: a slab's runs ascend, never overlap, and end below `u64::MAX`. So it is never longer
//! than its span, and has fewer than 64 axes. Decoding checks this.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// One run of bytes, repeated along each axis. *Packed*, the runs follow each other without gaps.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Unchecked")]
pub struct Slab {
    start: u64,
    run_bytes: u64,
    /// The one that varies fastest is first.
    axes: Vec<Axis>,
}

/// All that is inside this axis comes `count` times, each `stride_bytes` after the last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Axis {
    pub count: u64,
    pub stride_bytes: u64,
}

#[derive(Deserialize)]
struct Unchecked(u64, u64, Vec<Axis>);

impl TryFrom<Unchecked> for Slab {
    type Error = &'static str;

    fn try_from(Unchecked(start, run_bytes, axes): Unchecked) -> Result<Self, Self::Error> {
        Self::new(start, run_bytes, axes).ok_or("a slab's runs overlap, or lie beyond any value")
    }
}

impl Slab {
    /// Takes the axis that varies fastest first. `None` if the runs would overlap or overflow.
    pub fn new(start: u64, run_bytes: u64, axes: Vec<Axis>) -> Option<Self> {
        if run_bytes == 0 || axes.iter().any(|axis| axis.count == 0) {
            return Some(Self::range(start..start));
        }
        let (mut slab, mut span) = (Self { start, run_bytes, axes: Vec::new() }, run_bytes);
        for axis in axes.into_iter().filter(|axis| axis.count > 1) {
            if axis.stride_bytes < span {
                return None;
            }
            span = span.checked_add(axis.stride_bytes.checked_mul(axis.count - 1)?)?;
            if axis.stride_bytes == slab.run_bytes {
                slab.run_bytes = span;
            } else {
                slab.axes.push(axis);
            }
        }
        start.checked_add(span).map(|_| slab)
    }

    /// One run.
    pub fn range(Range { start, end }: Range<u64>) -> Self {
        Self { start, run_bytes: end.saturating_sub(start), axes: Vec::new() }
    }

    pub fn run_bytes(&self) -> u64 {
        self.run_bytes
    }

    pub fn runs(&self) -> u64 {
        self.axes.iter().map(|axis| axis.count).product()
    }

    pub fn packed_bytes(&self) -> u64 {
        self.run_bytes * self.runs()
    }

    /// From its first byte to its last.
    pub fn span(&self) -> Range<u64> {
        let to_last: u64 = self.axes.iter().map(|axis| (axis.count - 1) * axis.stride_bytes).sum();
        self.start..self.start + to_last + self.run_bytes
    }

    /// Fills `into` with the packed bytes from `offset` on. `span` is the value's bytes in
    /// [`Self::span`]. Panics if that is too short, or if the slab ends before `into` is full.
    pub fn gather(&self, span: &[u8], offset: u64, mut into: &mut [u8]) {
        assert!(offset + into.len() as u64 <= self.packed_bytes(), "that is beyond the slab");
        let run = self.run_bytes as usize;
        let Axis { count, stride_bytes } = self.axes.first().copied().unwrap_or(Axis::ONCE);
        let mut offset = offset as usize;
        while !into.is_empty() {
            let (index, skipped) = (offset / run, offset % run);
            let from = &span[self.place_of(index as u64) as usize + skipped..];
            let whole_runs = (into.len() / run).min(count as usize - index % count as usize);
            let is_partial = skipped > 0 || whole_runs == 0;
            let len = if is_partial { into.len().min(run - skipped) } else { whole_runs * run };
            let (now, later) = into.split_at_mut(len);
            match (run, stride_bytes as usize) {
                _ if is_partial => now.copy_from_slice(&from[..len]),
                // With a constant length, each run is one instruction and not a call.
                (1, stride) => copy_runs(from, 1, stride, now),
                (2, stride) => copy_runs(from, 2, stride, now),
                (4, stride) => copy_runs(from, 4, stride, now),
                (8, stride) => copy_runs(from, 8, stride, now),
                (run, stride) => copy_runs(from, run, stride, now),
            }
            (offset, into) = (offset + len, later);
        }
    }

    /// Where in the value the packed byte at `offset` lies, with those that follow it without a gap.
    pub fn rest_of_run(&self, offset: u64) -> Range<u64> {
        let run_start = self.start + self.place_of(offset / self.run_bytes);
        run_start + offset % self.run_bytes..run_start + self.run_bytes
    }

    /// Where this run begins in the span.
    fn place_of(&self, mut run: u64) -> u64 {
        let mut place = 0;
        for axis in &self.axes {
            place += run % axis.count * axis.stride_bytes;
            run /= axis.count;
        }
        place
    }
}

impl Axis {
    const ONCE: Self = Self { count: 1, stride_bytes: 0 };
}

#[inline(always)]
fn copy_runs(from: &[u8], run: usize, stride: usize, into: &mut [u8]) {
    for (index, into) in into.chunks_exact_mut(run).enumerate() {
        into.copy_from_slice(&from[index * stride..][..run]);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn axes(pairs: &[(u64, u64)]) -> Vec<Axis> {
        pairs.iter().map(|&(count, stride_bytes)| Axis { count, stride_bytes }).collect()
    }

    #[test]
    fn any_stretch_of_the_packed_bytes_is_gathered() {
        let value: Vec<u8> = (0..=255).collect();
        for (run, gap) in [(1, 0), (1, 2), (2, 1), (3, 0), (3, 4), (4, 1), (8, 3)] {
            let slab =
                Slab::new(5, run, axes(&[(3, run + gap), (1, 0), (2, 40), (2, 90)])).unwrap();
            let rows = [5, 45, 95, 135].into_iter();
            let starts = rows.flat_map(|row| (0..3).map(move |index| row + index * (run + gap)));
            let packed: Vec<u8> = starts.flat_map(|at| at as u8..(at + run) as u8).collect();
            assert_eq!(slab.packed_bytes(), packed.len() as u64);
            assert_eq!(slab.span(), 5..u64::from(packed[packed.len() - 1]) + 1);
            for (start, end) in (0..=packed.len()).flat_map(|e| (0..=e).map(move |s| (s, e))) {
                let mut into = vec![0; end - start];
                slab.gather(&value[5..slab.span().end as usize], start as u64, &mut into);
                assert_eq!(into, packed[start..end]);
            }
        }
    }

    #[test]
    fn runs_that_touch_are_one() {
        assert_eq!(Slab::new(8, 4, axes(&[(5, 4), (3, 20)])), Some(Slab::range(8..68)));
        assert_eq!(Slab::new(8, 4, axes(&[(5, 9), (0, 1)])), Some(Slab::range(8..8)));
    }

    #[test]
    fn runs_that_overlap_or_overflow_are_refused_even_from_the_wire() {
        for (start, pairs) in [
            (0, &[(2, 3)][..]),
            (0, &[(2, 10), (2, 13)]),
            (0, &[(u64::MAX, 8)]),
            (u64::MAX - 11, &[(2, 8)]),
        ] {
            let bytes = postcard::to_stdvec(&(start, 4u64, axes(pairs))).unwrap();
            assert!(postcard::from_bytes::<Slab>(&bytes).is_err(), "{pairs:?}");
        }
    }
}
