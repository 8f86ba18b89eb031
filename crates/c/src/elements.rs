//! The caller's own array, or a section of it.

use std::{ffi::c_void, slice};

use crate::{
    arguments::items,
    layout::moorings_layout,
    status::{Result, refused},
};

/// Shorter runs are packed before a put, since a list of them would be nearly as large.
const LEAST_LISTED_RUN: usize = 128;

/// Runs of bytes, in the order of the layout.
pub struct Elements {
    start: *mut u8,
    nbytes: usize,
    run_bytes: usize,
    /// A count and a stride in bytes for each, the slowest first.
    axes: Vec<(u64, isize)>,
}

impl Elements {
    /// # Safety
    /// `strides` is null or has the layout's rank, and every element stays valid while this lives.
    pub unsafe fn new(
        data: *const c_void,
        layout: &moorings_layout,
        strides: *const i64,
    ) -> Result<Self> {
        let nbytes = layout.nbytes()? as usize;
        if (data.is_null() && nbytes > 0) || nbytes > isize::MAX as usize {
            return Err(refused(format!("`data` is null, or can't have {nbytes} items")));
        }
        let (mut run_bytes, mut axes) = (nbytes, Vec::new());
        if !strides.is_null() && nbytes > 0 {
            // SAFETY: the caller's promise.
            let strides = unsafe { items(strides, layout.rank as usize, "strides")? };
            run_bytes = layout.element()?.1 as usize;
            for axis in layout.fastest_first()? {
                let (count, stride) = (layout.shape[axis], strides[axis] as isize);
                if axes.is_empty() && stride == run_bytes as isize {
                    run_bytes *= count as usize;
                } else if count > 1 {
                    axes.insert(0, (count, stride));
                }
            }
        }
        Ok(Self { start: data.cast_mut().cast(), nbytes, run_bytes, axes })
    }

    /// Shows `read` the bytes, as parts to be joined.
    pub fn read<T>(&self, read: impl FnOnce(&[&[u8]]) -> T) -> T {
        let (mut parts, mut packed) = (Vec::new(), Vec::new());
        // SAFETY: the promise to `new`.
        let run = |start: *mut u8| unsafe { slice::from_raw_parts(start, self.run_bytes) };
        if self.run_bytes >= LEAST_LISTED_RUN {
            self.each_run(self.start, &self.axes, &mut |start| parts.push(run(start)));
        } else {
            packed.reserve_exact(self.nbytes);
            self.each_run(self.start, &self.axes, &mut |start| {
                packed.extend_from_slice(run(start))
            });
            parts.push(&packed);
        }
        read(&parts)
    }

    /// # Safety
    /// The elements must be writable, and apart from `bytes`.
    pub unsafe fn fill(&self, bytes: &[u8]) {
        assert_eq!(bytes.len(), self.nbytes);
        let mut runs = bytes.chunks(self.run_bytes.max(1));
        self.each_run(self.start, &self.axes, &mut |start| {
            let run = runs.next().expect("the sizes agree");
            // SAFETY: the caller's promise, and that to `new`.
            unsafe { start.copy_from_nonoverlapping(run.as_ptr(), run.len()) }
        });
    }

    fn each_run(&self, start: *mut u8, axes: &[(u64, isize)], visit: &mut impl FnMut(*mut u8)) {
        match axes {
            [] if self.nbytes == 0 => {}
            [] => visit(start),
            [(count, stride), faster @ ..] => (0..*count as isize)
                .for_each(|n| self.each_run(start.wrapping_offset(n * stride), faster, visit)),
        }
    }
}
