//! What C passes in, as Rust's types.
//!
//! Callers promise that each pointer is null, or valid for the whole call: up to a terminating zero
//! for a string, and otherwise for the length that comes with it.

use std::{
    ffi::{CStr, CString, c_char},
    slice,
    time::Duration,
};

use moorings_client::{To, Wait};

use crate::status::{Result, refused};

/// A `timeout` that never runs out. The node still bounds puts, fetches and waits for a name.
pub const MOORINGS_FOREVER: f64 = -1.0;

/// Any other negative time is a deadline that has passed, as when it was computed from a clock.
pub fn limit(timeout: f64) -> Option<Duration> {
    (timeout != MOORINGS_FOREVER).then(|| Wait::duration_of(timeout))
}

pub fn wait(timeout: f64) -> Wait<'static> {
    Wait::new(limit(timeout))
}

pub fn required<T>(argument: Option<T>, name: &str) -> Result<T> {
    argument.ok_or_else(|| refused(format!("`{name}` is null")))
}

pub unsafe fn c_string<'a>(start: *const c_char) -> Option<&'a CStr> {
    // SAFETY: the caller's promise.
    (!start.is_null()).then(|| unsafe { CStr::from_ptr(start) })
}

pub unsafe fn text<'a>(start: *const c_char, name: &str) -> Result<Option<&'a str>> {
    // SAFETY: the caller's promise.
    let text = unsafe { c_string(start) }.map(CStr::to_str).transpose();
    text.map_err(|_| refused(format!("`{name}` is not UTF-8")))
}

/// Python's strings may contain a zero, which is written `\0` for C.
pub fn lendable(text: &str) -> CString {
    CString::new(text.replace('\0', "\\0")).expect("no zero is left")
}

pub unsafe fn items<'a, T>(start: *const T, count: usize, name: &str) -> Result<&'a [T]> {
    if count == 0 {
        return Ok(&[]);
    }
    if start.is_null() || count > isize::MAX as usize / size_of::<T>() {
        return Err(refused(format!("`{name}` is null, or can't have {count} items")));
    }
    // SAFETY: the caller's promise, and the checks above.
    Ok(unsafe { slice::from_raw_parts(start, count) })
}

/// The names or ids in the argument `to`.
pub unsafe fn workers<'a>(to: *const *const c_char, count: usize) -> Result<Vec<To<'a>>> {
    // SAFETY: the caller's promise.
    let names = unsafe { items(to, count, "to")? };
    // SAFETY: the same.
    names.iter().map(|&name| required(unsafe { text(name, "to")? }, "to").map(To::Text)).collect()
}
