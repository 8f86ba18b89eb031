//! Published names.

use std::ffi::c_char;

use crate::{
    arguments::{lendable, required, text, wait},
    messages::{borrow, moorings_body, moorings_message, pack, unpack},
    status::{Out, answer, guard, moorings_status},
    tables::{moorings_pin, moorings_worker},
};

/// Strings that stay valid until they are unpinned.
#[repr(C)]
#[derive(Default)]
pub struct moorings_names {
    pub names: *const *const c_char,
    pub count: usize,
    pub pin: moorings_pin,
}

/// Gives a name to a body, in place of whatever it meant. The handles stay alive, whatever becomes
/// of this worker or of any one host, until the name is published again or unpublished.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_publish(
    worker: moorings_worker,
    name: *const c_char,
    body: Option<&moorings_body>,
    timeout: f64,
) -> moorings_status {
    guard(|| {
        // SAFETY: the caller's promise.
        let (name, (bytes, handles)) = unsafe { (text(name, "name")?, pack(body)?) };
        let name = required(name, "name")?;
        Ok(worker.get()?.publish(name, &bytes, &borrow(&handles), wait(timeout))?)
    })
}

/// The body that was last published under this name in any language, with new handles. `timeout`
/// is how long to wait for a name that is unknown, before MOORINGS_NOT_FOUND.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_lookup(
    worker: moorings_worker,
    name: *const c_char,
    timeout: f64,
    message: *mut moorings_message,
) -> moorings_status {
    // SAFETY: the caller's promise.
    let message = unsafe { Out::new(message) };
    answer(message, || {
        // SAFETY: the caller's promise.
        let name = required(unsafe { text(name, "name")? }, "name")?;
        let (body, handles) = worker.get()?.lookup(name, wait(timeout))?;
        unpack(body, handles, "")
    })
}

/// Removes a name, if it is published, so that it keeps nothing alive.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_unpublish(
    worker: moorings_worker,
    name: *const c_char,
    timeout: f64,
) -> moorings_status {
    guard(|| {
        // SAFETY: the caller's promise.
        let name = required(unsafe { text(name, "name")? }, "name")?;
        Ok(worker.get()?.unpublish(name, wait(timeout)).map(drop)?)
    })
}

/// The published names that start with `prefix`, which may be null, sorted.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_published(
    worker: moorings_worker,
    prefix: *const c_char,
    timeout: f64,
    names: *mut moorings_names,
) -> moorings_status {
    // SAFETY: the caller's promise.
    let names = unsafe { Out::new(names) };
    answer(names, || {
        // SAFETY: the caller's promise.
        let prefix = unsafe { text(prefix, "prefix")? }.unwrap_or_default();
        let found = worker.get()?.published(prefix, wait(timeout))?;
        Ok(moorings_names::new(found.iter().map(String::as_str)))
    })
}

impl moorings_names {
    pub(crate) fn new<'a>(all: impl Iterator<Item = &'a str>) -> Self {
        let texts = Vec::from_iter(all.map(lendable));
        // As numbers, since a pin must be free to go to another thread.
        let starts: Vec<usize> = texts.iter().map(|t| t.as_ptr().expose_provenance()).collect();
        let (names, count) = (starts.as_ptr().cast(), starts.len());
        Self { names, count, pin: moorings_pin::new((texts, starts)) }
    }
}
