//! Joining and leaving.

use std::{
    ffi::{OsStr, c_char},
    mem::MaybeUninit,
    os::unix::ffi::OsStrExt,
    path::Path,
};

use moorings_client::{Wait, Worker};

use crate::{
    arguments::{c_string, text, wait},
    status::{answer, guard, moorings_status},
    tables::{moorings_id, moorings_worker},
};

/// Joins the cluster as a new worker, through this host's node.
///
/// `address` is the node's socket; null means $MOORINGS_NODE, or else the usual one. Others can
/// reach the worker by its `name`, which may be null.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_connect(
    address: *const c_char,
    name: *const c_char,
    timeout: f64,
    worker: Option<&mut MaybeUninit<moorings_worker>>,
) -> moorings_status {
    answer(worker, || {
        // SAFETY: the caller's promise.
        let (address, name) = unsafe { (c_string(address), text(name, "name")?) };
        let address = address.map(|address| Path::new(OsStr::from_bytes(address.to_bytes())));
        Ok(moorings_worker::new(Worker::connect(address, name, wait(timeout))?))
    })
}

/// The id by which others can address this worker.
#[unsafe(no_mangle)]
pub extern "C" fn moorings_worker_id(
    worker: moorings_worker,
    id: Option<&mut MaybeUninit<moorings_id>>,
) -> moorings_status {
    answer(id, || Ok(moorings_id::new(worker.get()?.id())))
}

/// Drops every handle and leaves, as the end of the process does. Closing again does nothing.
#[unsafe(no_mangle)]
pub extern "C" fn moorings_close(worker: moorings_worker) {
    guard(|| match worker.take() {
        Some((worker, _handles)) => worker.close(Wait::at_most(Worker::CLOSE_PATIENCE)).or(Ok(())),
        None => Ok(()),
    });
}
