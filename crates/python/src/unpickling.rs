//! Loading the handles in a plain pickle.
//!
//! Each is a ticket of its own, and if one load fails, a retry needs the earlier ones too. So none is
//! final until the whole pickle has been read. Nothing tells a handle of that. But an unpickler
//! remembers each object that it has made, and `pickle.loads` frees them all as it ends. An
//! `Unpickler` that is kept has finished once the line that called it is seen not to be running.

use std::sync::{
    Mutex,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use moorings_client::{Loaded, Receipt, ticket_cluster};
use pyo3::{
    prelude::*,
    types::{PyBytes, PyTuple, PyType},
};

use crate::{
    body,
    errors::{HandleExpired, Timeout, Unavailable, blocking, is_from_signal, raise},
    exit, lock,
    worker::Worker,
};

static UNSETTLED: Mutex<Vec<Loads>> = Mutex::new(Vec::new());

/// Those that one line has made through one [`Unpickling`], and that are not yet final.
struct Loads {
    unpickling: u64,
    /// As `moorings._pickling.calling_line` gives it.
    line: Line,
    receipts: Vec<Receipt>,
}

type Line = (u64, u64, i64);

/// What a pickled handle calls. It is pickled as a new one, which all of one pickle's handles share.
#[pyclass(frozen, module = "moorings._native")]
pub struct Unpickling(u64);

#[pymethods]
impl Unpickling {
    #[new]
    fn new() -> Self {
        static NEXT: AtomicU64 = AtomicU64::new(0);
        Self(NEXT.fetch_add(1, Relaxed))
    }

    fn __reduce__<'py>(&self, py: Python<'py>) -> (Bound<'py, PyType>, Bound<'py, PyTuple>) {
        (py.get_type::<Self>(), PyTuple::empty(py))
    }

    /// A spawned child knows of no node but its parent's, at `makers_address`.
    fn __call__<'py>(
        &self,
        ticket: &Bound<'py, PyBytes>,
        makers_address: &Bound<'py, PyAny>,
    ) -> PyResult<Bound<'py, PyAny>> {
        self.load(ticket, makers_address).inspect_err(|error| {
            // No retry could get past a ticket that has expired.
            let is_final = error.is_instance_of::<HandleExpired>(ticket.py());
            settle(|loads| loads.unpickling == self.0, is_final);
        })
    }
}

impl Unpickling {
    fn load<'py>(
        &self,
        ticket: &Bound<'py, PyBytes>,
        makers_address: &Bound<'py, PyAny>,
    ) -> PyResult<Bound<'py, PyAny>> {
        let (py, data) = (ticket.py(), ticket.as_bytes());
        keep_finished(py)?;
        self.check_earlier_loads()?;
        let line = py.import("moorings._pickling")?.call_method0("calling_line")?.extract()?;
        let cluster = ticket_cluster(data).map_err(raise)?.to_string();
        let workers = py.import("moorings._worker")?;
        let worker = workers.call_method1("_worker_in", (cluster, makers_address))?;
        let worker = &worker.cast::<Worker>()?.get().worker;
        let Loaded { payload, handles, receipt } =
            blocking(py, None, |wait| worker.begin_load(data, false, wait))?;
        let handle = body::decode(py, payload, &body::into_python(py, handles)?)?;
        py.check_signals()?;
        let mut unsettled = lock(&UNSETTLED);
        match unsettled.iter_mut().find(|loads| (loads.unpickling, loads.line) == (self.0, line)) {
            Some(loads) => loads.receipts.push(receipt),
            None => unsettled.push(Loads { unpickling: self.0, line, receipts: vec![receipt] }),
        }
        Ok(handle)
    }

    /// The handles of a worker that has ended are void, and the pickle must not be returned with them.
    fn check_earlier_loads(&self) -> PyResult<()> {
        let unsettled = lock(&UNSETTLED);
        let own = unsettled.iter().filter(|loads| loads.unpickling == self.0);
        own.filter_map(|loads| loads.receipts.last()).try_for_each(Receipt::check).map_err(raise)
    }
}

impl Drop for Unpickling {
    /// If a signal or a wait has stopped `pickle.loads` in some other object, its exception is on its
    /// way now, and the program may try again.
    fn drop(&mut self) {
        let is_interrupted = Python::try_attach(|py| {
            let error = PyErr::take(py)?;
            let is_interrupted = error.is_instance_of::<Unavailable>(py)
                || error.is_instance_of::<Timeout>(py)
                || is_from_signal(py, &error);
            error.restore(py);
            Some(is_interrupted)
        });
        let receipts = take(|loads| loads.unpickling == self.0);
        if is_interrupted != Some(Some(true)) {
            body::keep_all(receipts);
        }
    }
}

/// Makes final the loads of every pickle that is no longer being read.
pub fn keep_finished(py: Python) -> PyResult<()> {
    exit::guard_this_thread();
    let all: Vec<_> = lock(&UNSETTLED).iter().map(|loads| (loads.unpickling, loads.line)).collect();
    for (unpickling, line) in all {
        if !py.import("moorings._pickling")?.call_method1("is_running", (line,))?.is_truthy()? {
            settle(|loads| (loads.unpickling, loads.line) == (unpickling, line), true);
        }
    }
    Ok(())
}

/// For when the interpreter has ended.
pub fn keep_all() {
    settle(|_| true, true);
}

fn settle(test: impl Fn(&Loads) -> bool, is_kept: bool) {
    let receipts = take(test);
    if is_kept {
        receipts.into_iter().for_each(|receipt| _ = receipt.keep());
    }
}

fn take(test: impl Fn(&Loads) -> bool) -> Vec<Receipt> {
    lock(&UNSETTLED).extract_if(.., |loads| test(loads)).flat_map(|loads| loads.receipts).collect()
}
