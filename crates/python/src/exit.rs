//! Closing the workers that are still open when the process exits normally.

use std::sync::Mutex;

use moorings_client::{Wait, Worker};

use crate::{lock, unpickling};

static OPEN_WORKERS: Mutex<Vec<Worker>> = Mutex::new(Vec::new());

pub fn remember(worker: &Worker) {
    let mut open = lock(&OPEN_WORKERS);
    open.retain(|worker| worker.check().is_ok());
    open.push(worker.clone());
}

pub fn forget(worker: &Worker) {
    lock(&OPEN_WORKERS).retain(|open| open != worker);
}

/// Python's own `atexit` is too early: other hooks, such as the one that flushes a
/// `multiprocessing.Queue`, may still need to pickle handles.
#[allow(unsafe_code)]
pub fn close_workers_after_the_interpreter() {
    // SAFETY: this only records the pointer, and Python never unloads an extension. If the table
    // is full, the node sees the process die instead, which lets go of as much.
    unsafe { pyo3::ffi::Py_AtExit(Some(close_all)) };
}

extern "C" fn close_all() {
    unpickling::keep_all();
    let wait = Wait::at_most(Worker::CLOSE_PATIENCE);
    for worker in lock(&OPEN_WORKERS).iter() {
        let _ = worker.close(wait);
    }
}
