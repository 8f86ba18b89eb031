//! Saving published names to disk, and loading them again.

use std::{
    ffi::{CStr, OsStr, c_char},
    os::unix::ffi::OsStrExt,
    path::Path,
};

use crate::{
    arguments::{c_string, required, text, wait},
    status::{Result, guard, moorings_status},
    tables::moorings_worker,
};

/// Writes the published names that start with `prefix`, which may be null, with every value that they
/// hold, to a directory that all hosts share. One worker calls it, and the others go on meanwhile.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_save(
    worker: moorings_worker,
    directory: *const c_char,
    prefix: *const c_char,
    timeout: f64,
) -> moorings_status {
    guard(|| {
        // SAFETY: the caller's promise.
        let (directory, prefix) = unsafe { (c_string(directory), text(prefix, "prefix")?) };
        Ok(moorings_saves::save(
            &worker.get()?,
            path(directory)?,
            prefix.unwrap_or_default(),
            wait(timeout),
        )
        .map(drop)?)
    })
}

/// Checks every byte of a save, and publishes its names again, all or none. If the directory has no
/// save, it gives MOORINGS_NOT_FOUND.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_load(
    worker: moorings_worker,
    directory: *const c_char,
    timeout: f64,
) -> moorings_status {
    guard(|| {
        // SAFETY: the caller's promise.
        let directory = unsafe { c_string(directory) };
        Ok(moorings_saves::load(&worker.get()?, path(directory)?, wait(timeout)).map(drop)?)
    })
}

fn path(directory: Option<&CStr>) -> Result<&Path> {
    Ok(Path::new(OsStr::from_bytes(required(directory, "directory")?.to_bytes())))
}
