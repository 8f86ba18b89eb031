//! Putting, fetching and letting go.

use std::ffi::{CStr, c_char, c_void};

use moorings_arrays::Source;
use moorings_client::{Buffer, Slab, Value};

use crate::{
    arguments::{c_string, items, required, wait, workers},
    elements::elements,
    layout::{MOORINGS_MAX_RANK, moorings_layout},
    status::{Out, Result, answer, guard, moorings_status, refused},
    tables::{moorings_handle, moorings_id, moorings_pin, moorings_worker},
};

/// A fetched value, in this host's shared memory. It must not be written to.
#[repr(C)]
#[derive(Default)]
pub struct moorings_array {
    pub data: *const c_void,
    pub nbytes: usize,
    pub layout: moorings_layout,
    pub pin: moorings_pin,
}

impl moorings_array {
    pub(crate) fn new(buffer: Buffer, layout: moorings_layout) -> Self {
        let (data, nbytes) = (buffer.as_ptr().cast(), buffer.len());
        Self { data, nbytes, layout, pin: moorings_pin::new(buffer) }
    }

    /// For a slab whose whole value is on this host.
    fn gathered(span: &[u8], slab: &Slab, layout: moorings_layout) -> Self {
        const ALIGNMENT: usize = 64;
        let nbytes = slab.packed_bytes() as usize;
        let mut room = vec![0u8; nbytes + ALIGNMENT];
        let padding = room.as_ptr().addr().wrapping_neg() % ALIGNMENT;
        slab.gather(span, 0, &mut room[padding..][..nbytes]);
        Self { data: room[padding..].as_ptr().cast(), nbytes, layout, pin: moorings_pin::new(room) }
    }
}

/// Copies a contiguous array into the store, and returns once its backups have it.
///
/// `site` is what `moorings ls` shows as the value's origin: MOORINGS_HERE, any text, or null.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_put(
    worker: moorings_worker,
    data: *const c_void,
    layout: Option<&moorings_layout>,
    site: *const c_char,
    timeout: f64,
    handle: *mut moorings_handle,
) -> moorings_status {
    // SAFETY: the caller's promise.
    unsafe { moorings_put_to(worker, data, layout, std::ptr::null(), 0, site, timeout, handle) }
}

/// The same, with the names or ids of the workers that will fetch it, so that the bytes go there at
/// once. That is only a hint: the handle must still be sent, and an unknown worker is no error.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_put_to(
    worker: moorings_worker,
    data: *const c_void,
    layout: Option<&moorings_layout>,
    to: *const *const c_char,
    to_count: usize,
    site: *const c_char,
    timeout: f64,
    handle: *mut moorings_handle,
) -> moorings_status {
    // SAFETY: the caller's promise.
    unsafe {
        moorings_put_section(
            worker,
            data,
            layout,
            std::ptr::null(),
            to,
            to_count,
            site,
            timeout,
            handle,
        )
    }
}

/// The same for a section of an array. `data` is its first element, and `strides` has the bytes from
/// one element to the next on each axis. Null means that it is contiguous.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_put_section(
    worker: moorings_worker,
    data: *const c_void,
    layout: Option<&moorings_layout>,
    strides: *const i64,
    to: *const *const c_char,
    to_count: usize,
    site: *const c_char,
    timeout: f64,
    handle: *mut moorings_handle,
) -> moorings_status {
    let put = |value: Value| Ok(moorings_handle::new(worker.get()?.put(value, wait(timeout))?));
    // SAFETY: the caller's promise.
    unsafe {
        answer(Out::new(handle), || with_value(data, layout, strides, (to, to_count), site, put))
    }
}

/// The arguments of a put, as its value.
pub(crate) unsafe fn with_value<T>(
    data: *const c_void,
    layout: Option<&moorings_layout>,
    strides: *const i64,
    (to, to_count): (*const *const c_char, usize),
    site: *const c_char,
    put: impl FnOnce(Value) -> Result<T>,
) -> Result<T> {
    // SAFETY: the caller's promise.
    let (to, site) = unsafe { (workers(to, to_count)?, c_string(site)) };
    let (layout, site) =
        (required(layout, "layout")?, site.map(CStr::to_string_lossy).unwrap_or_default());
    let meta = layout.description()?.to_meta();
    // SAFETY: the caller's promise.
    let elements = unsafe { elements(data, layout, strides)? };
    Source::joined(&[elements], layout.order()?, |parts| {
        put(Value { parts, inner: &[], meta: &meta, site: &site, to: &to })
    })
}

/// Copies the whole value into the caller's array, or a section of it as in `moorings_put_section`.
/// `layout` must be the value's, or have the other order and the shape reversed.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_fetch_into(
    handle: moorings_handle,
    data: *mut c_void,
    layout: Option<&moorings_layout>,
    strides: *const i64,
    timeout: f64,
) -> moorings_status {
    guard(|| {
        let (handle, layout) = (handle.get()?, required(layout, "layout")?);
        let (value, array) = (moorings_layout::of(&handle)?.in_memory()?, layout.in_memory()?);
        if value != array {
            return Err(refused(format!(
                "the value is {} {:?} with the fastest index first, but the array is {} {:?}",
                value.0, value.1, array.0, array.1
            )));
        }
        // SAFETY: the caller's promise. What is fetched is read-only, and so is not the caller's array.
        let into = unsafe { elements::<true>(data, layout, strides)? };
        let bytes = handle.fetch(wait(timeout))?.buffer;
        let value = Source::packed(&bytes, into.item_bytes(), into.shape(), layout.order()?);
        into.copy_from(&value.expect("the shapes agree"));
        Ok(())
    })
}

/// The value's type and shape, without a fetch. MOORINGS_REFUSED if only Python can read it.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_describe(
    handle: moorings_handle,
    layout: *mut moorings_layout,
) -> moorings_status {
    // SAFETY: the caller's promise.
    let layout = unsafe { Out::new(layout) };
    answer(layout, || moorings_layout::of(&*handle.get()?))
}

/// The value's id, as `moorings why` takes it.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_value_id(
    handle: moorings_handle,
    id: *mut moorings_id,
) -> moorings_status {
    // SAFETY: the caller's promise.
    let id = unsafe { Out::new(id) };
    answer(id, || Ok(moorings_id::new(&handle.get()?.id())))
}

/// For Fortran: the length of the text that `moorings_value_id` gives, or 0 if that would fail.
#[unsafe(no_mangle)]
pub extern "C" fn moorings_value_id_length(handle: moorings_handle) -> usize {
    handle.get().map_or(0, |handle| handle.id().len())
}

/// The whole value, with no copy once it is on this host. Unpin it after its last use.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_fetch(
    handle: moorings_handle,
    timeout: f64,
    array: *mut moorings_array,
) -> moorings_status {
    // SAFETY: the caller's promise.
    let array = unsafe { Out::new(array) };
    answer(array, || {
        let handle = handle.get()?;
        let layout = moorings_layout::of(&handle)?;
        Ok(moorings_array::new(handle.fetch(wait(timeout))?.buffer, layout))
    })
}

/// Moves only the part from `start` up to, but not including, `stop`, along the axis that varies
/// slowest: the first in C order, and the last in Fortran order. Unpin it after its last use.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_fetch_slice(
    handle: moorings_handle,
    start: u64,
    stop: u64,
    timeout: f64,
    array: *mut moorings_array,
) -> moorings_status {
    // SAFETY: the caller's promise.
    let array = unsafe { Out::new(array) };
    answer(array, || {
        let handle = handle.get()?;
        let whole = moorings_layout::of(&handle)?;
        let (part, length) = whole.resized(stop.saturating_sub(start))?;
        if start > stop || stop > length {
            return Err(refused(format!("the slice is not within an axis of length {length}")));
        }
        let offset = whole.resized(start)?.0.nbytes()?;
        let buffer = handle.fetch_range(offset..offset + part.nbytes()?, wait(timeout))?;
        Ok(moorings_array::new(buffer, part))
    })
}

/// Moves only the elements from `start` up to, but not including, `stop`, in steps of `step`, on every
/// axis. Each has `rank` numbers, in the order of the value's shape, and a null `step` is all ones.
/// The part is contiguous, with the value's rank and order. Unpin it after its last use.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_fetch_slab(
    handle: moorings_handle,
    rank: usize,
    start: *const u64,
    stop: *const u64,
    step: *const u64,
    timeout: f64,
    array: *mut moorings_array,
) -> moorings_status {
    // SAFETY: the caller's promise.
    let array = unsafe { Out::new(array) };
    answer(array, || {
        let handle = handle.get()?;
        let whole = moorings_layout::of(&handle)?;
        if rank != whole.rank as usize {
            return Err(refused(format!("the value has rank {}, not {rank}", whole.rank)));
        }
        // SAFETY: the caller's promise.
        let (start, stop, step) = unsafe {
            let ones = &[1; MOORINGS_MAX_RANK][..rank];
            let step = if step.is_null() { ones } else { items(step, rank, "step")? };
            (items(start, rank, "start")?, items(stop, rank, "stop")?, step)
        };
        let (part, slab) = whole.slab(start, stop, step)?;
        let buffer = handle.fetch_slab(&slab, wait(timeout))?;
        Ok(match buffer.len() as u64 == slab.packed_bytes() {
            true => moorings_array::new(buffer, part),
            false => moorings_array::gathered(&buffer, &slab, part),
        })
    })
}

/// Gives back the memory of an array, a message or a ticket. Doing so again does nothing.
#[unsafe(no_mangle)]
pub extern "C" fn moorings_unpin(pin: moorings_pin) {
    guard(|| {
        drop(pin.take());
        Ok(())
    });
}

/// Lets go of the value. What was fetched stays correct. Doing so again does nothing.
#[unsafe(no_mangle)]
pub extern "C" fn moorings_drop(handle: moorings_handle) {
    guard(|| {
        handle.take().inspect(|handle| handle.release());
        Ok(())
    });
}
