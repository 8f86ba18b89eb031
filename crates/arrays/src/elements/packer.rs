//! Copying strided arrays straight into the store, with no list of their rows.
//!
//! It writes past the caches, since this core will not read those bytes. See journal/decisions/steps-beside-sst.md.

use std::{ptr, slice};

use moorings_client::Order;

use super::{Dims, LEAST_LISTED_RUN, Source, Walk, packed_strides};

/// Gives the bytes of some arrays, each packed in one order, a stretch at a time.
pub(crate) struct Packer<'a> {
    unstarted: slice::Iter<'a, Source<'a>>,
    order: Order,
    /// Of the array that has been started. If its runs are short, this is of `packed`.
    walk: Walk,
    packed: Vec<u8>,
    /// The run that is next, on each axis.
    indices: Dims<usize>,
    run: *const u8,
    taken_of_run: usize,
    bytes_left: usize,
}

impl<'a> Packer<'a> {
    pub fn new(all: &'a [Source<'a>], order: Order) -> Self {
        Self {
            unstarted: all.iter(),
            order,
            walk: Walk { run_bytes: 0, axes: Dims::new() },
            packed: Vec::new(),
            indices: Dims::new(),
            run: ptr::null(),
            taken_of_run: 0,
            bytes_left: 0,
        }
    }

    /// # Panics
    /// If it has too few bytes left.
    pub fn fill(&mut self, mut place: &mut [u8]) {
        while !place.is_empty() {
            while self.bytes_left == 0 {
                self.start_next();
            }
            let len = place.len().min(self.walk.run_bytes - self.taken_of_run);
            let part = place.split_off_mut(..len).expect("it is that long");
            // SAFETY: a run is elements that follow each other.
            let from = unsafe { slice::from_raw_parts(self.run.add(self.taken_of_run), len) };
            copy_past_caches(part, from);
            (self.taken_of_run, self.bytes_left) = (self.taken_of_run + len, self.bytes_left - len);
            if self.taken_of_run == self.walk.run_bytes {
                self.next_run();
            }
        }
        #[cfg(target_arch = "x86_64")]
        // SAFETY: every x86-64 has SSE.
        unsafe {
            std::arch::x86_64::_mm_sfence()
        }
    }

    fn start_next(&mut self) {
        let source = self.unstarted.next().expect("the arrays have that many bytes");
        let strides = packed_strides(source.item_bytes, &source.shape, self.order);
        (self.walk, self.run) = (Walk::new(source, &strides), source.first);
        self.bytes_left = source.nbytes();
        if self.walk.run_bytes < LEAST_LISTED_RUN {
            self.packed = source.to_vec(self.order);
            self.walk = Walk { run_bytes: self.bytes_left, axes: Dims::new() };
            self.run = self.packed.as_ptr();
        }
        self.indices = Dims::from_elem(0, self.walk.axes.len());
    }

    fn next_run(&mut self) {
        self.taken_of_run = 0;
        for (axis, index) in self.walk.axes.iter().zip(&mut self.indices).rev() {
            (*index, self.run) = (*index + 1, self.run.wrapping_offset(axis.from));
            if *index < axis.count {
                return;
            }
            (*index, self.run) = (0, self.run.wrapping_offset(-axis.from * axis.count as isize));
        }
    }
}

#[cfg(not(target_arch = "x86_64"))]
fn copy_past_caches(to: &mut [u8], from: &[u8]) {
    to.copy_from_slice(from);
}

/// A fence must follow. An ordinary store would flush a line that is half written, so a row's ends go by words.
#[cfg(target_arch = "x86_64")]
fn copy_past_caches(to: &mut [u8], from: &[u8]) {
    use std::arch::x86_64::{_mm_loadu_si128, _mm_stream_si32, _mm_stream_si128};
    let len = from.len();
    assert_eq!(to.len(), len);
    if !(len | to.as_ptr().addr()).is_multiple_of(4) {
        return to.copy_from_slice(from);
    }
    let (to, from) = (to.as_mut_ptr(), from.as_ptr());
    let head = to.align_offset(16).min(len);
    let tail = head + (len - head) / 16 * 16;
    // SAFETY: both have that length.
    unsafe {
        let word =
            |at| _mm_stream_si32(to.add(at).cast(), from.add(at).cast::<i32>().read_unaligned());
        (0..head).step_by(4).for_each(word);
        for at in (head..tail).step_by(16) {
            _mm_stream_si128(to.add(at).cast(), _mm_loadu_si128(from.add(at).cast()));
        }
        (tail..len).step_by(4).for_each(word);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_stretches_of_any_arrays_have_their_packed_bytes() {
        let bytes = Vec::from_iter((0..40_000u32).map(|n| (n % 251) as u8));
        let view = |item, shape: &[u64], by: &[isize]| {
            Source::within(&bytes[3..], item, shape, by).unwrap()
        };
        let all = [
            view(4, &[3, 5, 37], &[2000, 160, 4]),
            view(4, &[0, 500], &[2000, 4]),
            view(1, &[7, 131], &[140, 1]),
            view(8, &[20, 30], &[8, 200]),
            view(2, &[], &[]),
            view(4, &[2, 3, 1000], &[0, 4000, 4]),
        ];
        for order in [Order::C, Order::Fortran] {
            let expected = Vec::from_iter(all.iter().flat_map(|it| it.to_vec(order)));
            for stretch in [1, 4, 148, 1001, 4096, expected.len()] {
                let (mut packer, mut found) = (Packer::new(&all, order), vec![0; expected.len()]);
                found.chunks_mut(stretch).for_each(|place| packer.fill(place));
                assert!(found == expected, "{order:?} by {stretch}");
            }
        }
    }
}
