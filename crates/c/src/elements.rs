//! The caller's own array, or a section of it.

use std::ffi::c_void;

use moorings_arrays::{Dims, Elements};

use crate::{
    arguments::items,
    layout::{MOORINGS_MAX_RANK, moorings_layout},
    status::{Result, refused},
};

/// An array of the caller's, or a section of one.
#[repr(C)]
pub struct moorings_section {
    /// Its first element.
    pub data: *mut c_void,
    pub layout: moorings_layout,
    /// The bytes from one element to the next on each axis. If all are 0, it is contiguous.
    pub strides: [i64; MOORINGS_MAX_RANK],
}

impl moorings_section {
    /// # Safety
    /// As for [`elements`].
    pub(crate) unsafe fn elements<'a, const W: bool>(&self) -> Result<Elements<'a, W>> {
        if self.layout.lengths()?.contains(&u64::MAX) {
            return Err(refused(
                "the array's size is unknown; pass a(:n) for an array declared a(*), a(i:max(j, i - 1)) \
                 for a section that may be empty, and an allocatable variable for an expression that may be",
            ));
        }
        let has_gaps = self.strides.iter().any(|&stride| stride != 0);
        let strides = if has_gaps { self.strides.as_ptr() } else { std::ptr::null() };
        // SAFETY: the caller's promise.
        unsafe { elements(self.data, &self.layout, strides) }
    }
}

/// # Safety
/// `strides` is null or has the layout's rank. Every element stays valid while the result is used, and
/// writable if that is.
pub unsafe fn elements<'a, const IS_WRITABLE: bool>(
    data: *const c_void,
    layout: &moorings_layout,
    strides: *const i64,
) -> Result<Elements<'a, IS_WRITABLE>> {
    let nbytes = layout.nbytes()? as usize;
    if (data.is_null() && nbytes > 0) || nbytes > isize::MAX as usize {
        return Err(refused(format!("`data` is null, or can't have {nbytes} items")));
    }
    let (first, item, shape) = (data.cast_mut().cast(), layout.element()?.1, layout.lengths()?);
    // SAFETY: the caller's promise.
    unsafe {
        if strides.is_null() {
            return Ok(Elements::contiguous(first, item as usize, shape, layout.order()?));
        }
        let strides = items(strides, shape.len(), "strides")?.iter().map(|&by| by as isize);
        Ok(Elements::new(first, item as usize, shape, &Dims::from_iter(strides)))
    }
}

/// For Fortran: the `elem_len` of a `CFI_cdesc_t`, which the standard makes its second member.
/// cbindgen:ignore
#[unsafe(no_mangle)]
pub extern "C" fn moorings_described_bytes(descriptor: &[usize; 2]) -> usize {
    descriptor[1]
}
