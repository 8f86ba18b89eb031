//! Joining and leaving, and who else has.

use std::{
    ffi::{CString, OsStr, c_char},
    os::unix::ffi::OsStrExt,
    path::Path,
    ptr,
};

use moorings_client::{ErrorKind, To, Wait, Worker};

use crate::{
    arguments::{c_string, lendable, required, text, wait},
    status::{Out, answer, guard, moorings_status},
    tables::{moorings_id, moorings_pin, moorings_worker},
};

/// A live worker.
#[repr(C)]
pub struct moorings_worker_info {
    pub id: *const c_char,
    /// Null if it has none.
    pub name: *const c_char,
    /// Its node's id, as `moorings status` shows it.
    pub host: *const c_char,
    pub pid: i64,
}

/// Valid until it is unpinned.
#[repr(C)]
#[derive(Default)]
pub struct moorings_worker_list {
    pub workers: *const moorings_worker_info,
    pub count: usize,
    pub pin: moorings_pin,
}

/// Joins the cluster as a new worker, through this host's node.
///
/// `address` is the node's socket; null means $MOORINGS_NODE, or else the usual one. Others can
/// reach the worker by its `name`, which may be null.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_connect(
    address: *const c_char,
    name: *const c_char,
    timeout: f64,
    worker: *mut moorings_worker,
) -> moorings_status {
    // SAFETY: the caller's promise.
    let worker = unsafe { Out::new(worker) };
    answer(worker, || {
        // SAFETY: the caller's promise.
        let (address, name) = unsafe { (path(address), text(name, "name")?) };
        Ok(moorings_worker::new(Worker::connect(address, name, wait(timeout))?))
    })
}

/// The same, but takes the name at once, even from a worker on a silent host. That worker stays in
/// the cluster without a name, and senders switch within a second.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_take_over(
    address: *const c_char,
    name: *const c_char,
    timeout: f64,
    worker: *mut moorings_worker,
) -> moorings_status {
    // SAFETY: the caller's promise.
    let worker = unsafe { Out::new(worker) };
    answer(worker, || {
        // SAFETY: the caller's promise.
        let (address, name) = unsafe { (path(address), text(name, "name")?) };
        let taken = Worker::take_over(address, required(name, "name")?, wait(timeout))?;
        Ok(moorings_worker::new(taken))
    })
}

unsafe fn path<'a>(start: *const c_char) -> Option<&'a Path> {
    // SAFETY: the caller's promise.
    unsafe { c_string(start) }.map(|text| Path::new(OsStr::from_bytes(text.to_bytes())))
}

/// Returns once the worker with this id has left or been expelled, and otherwise gives
/// MOORINGS_TIMEOUT. A `timeout` of 0 polls. A name stands for its holder at the time of the call,
/// and one that nobody has counts as gone.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_watch(
    worker: moorings_worker,
    other: *const c_char,
    timeout: f64,
) -> moorings_status {
    guard(|| {
        // SAFETY: the caller's promise.
        let other = To::Text(required(unsafe { text(other, "other")? }, "other")?);
        let (worker, wait) = (worker.get()?, wait(timeout));
        match worker.present_holder(other, wait) {
            Err(error) if error.kind == ErrorKind::PeerGone => Ok(()),
            other => Ok(worker.await_gone(other?, wait)?),
        }
    })
}

/// The live workers, this one included. It waits until a silent host is expelled.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_workers(
    worker: moorings_worker,
    timeout: f64,
    list: *mut moorings_worker_list,
) -> moorings_status {
    /// The list, and the strings that it points to.
    struct Lender(Vec<moorings_worker_info>, Vec<CString>);
    // SAFETY: it owns all that it points to, and is only ever dropped.
    unsafe impl Send for Lender {}

    // SAFETY: the caller's promise.
    let list = unsafe { Out::new(list) };
    answer(list, || {
        let mut lender = Lender(Vec::new(), Vec::new());
        for info in worker.get()?.workers(wait(timeout))? {
            let mut lend = |text: &str| {
                lender.1.push(lendable(text));
                lender.1[lender.1.len() - 1].as_ptr()
            };
            let name = info.name.as_deref().map_or(ptr::null(), &mut lend);
            let (id, host, pid) = (lend(&info.id), lend(&info.host), info.pid.into());
            lender.0.push(moorings_worker_info { id, name, host, pid });
        }
        let (workers, count) = (lender.0.as_ptr(), lender.0.len());
        Ok(moorings_worker_list { workers, count, pin: moorings_pin::new(lender) })
    })
}

/// The id by which others can address this worker.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_worker_id(
    worker: moorings_worker,
    id: *mut moorings_id,
) -> moorings_status {
    // SAFETY: the caller's promise.
    let id = unsafe { Out::new(id) };
    answer(id, || Ok(moorings_id::new(worker.get()?.id())))
}

/// For Fortran: the length of the text that `moorings_worker_id` gives, or 0 if that would fail.
#[unsafe(no_mangle)]
pub extern "C" fn moorings_worker_id_length(worker: moorings_worker) -> usize {
    worker.get().map_or(0, |worker| worker.id().len())
}

/// Drops every handle and leaves, as the end of the process does. Closing again does nothing.
#[unsafe(no_mangle)]
pub extern "C" fn moorings_close(worker: moorings_worker) {
    guard(|| {
        if let Some((worker, _handles)) = worker.take() {
            worker.close_or_complain(Wait::at_most(Worker::CLOSE_PATIENCE));
        }
        Ok(())
    });
}
