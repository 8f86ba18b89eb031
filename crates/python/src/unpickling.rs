//! Loading the handles in a plain pickle.
//!
//! Each is a ticket of its own, and if the unpickling is interrupted, a retry needs them all. So none
//! is final until the call of the unpickler is seen to have ended, and not by an interruption.
//!
//! Nothing tells a handle of that, but there are two ways to see it. An unpickler remembers each object
//! that it has made, and `pickle.loads` frees them all as it ends. And the frame that called the
//! unpickler [goes on](crate::caller), which is the last word, as a signal may come in between. Loads
//! whose end is seen in neither way are taken back.

use std::{
    cell::RefCell,
    sync::{
        Arc, Mutex, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use moorings_client::{self as client, Loaded, Receipt, ticket_cluster};
use pyo3::{
    ffi,
    prelude::*,
    types::{PyBytes, PyTuple, PyType},
};

use crate::{
    body,
    caller::{Caller, Line, Waiter},
    errors::{HandleExpired, Handlers, blocking, is_interruption, raise},
    exit, lock,
    tail::raise_on_return,
    worker::Worker,
};

/// Those that one call of an unpickler has made.
pub struct Loads {
    line: Line,
    /// Absent once they are settled.
    receipts: Mutex<Option<Vec<Receipt>>>,
    /// The unpickler has ended well, and its caller has yet to go on.
    is_complete: AtomicBool,
    /// They are of `worker.loads`, and wait only for the look at its end.
    is_for_one_look: AtomicBool,
    handlers: Handlers,
}

thread_local! {
    /// Those that have returned, and wait for the end of an outer call.
    static PASSED_ON: RefCell<Vec<Weak<Loads>>> = const { RefCell::new(Vec::new()) };
}

/// For a worker that a pickle's code closes, which would take back loads that have returned.
pub fn keep_passed_on_loads_of(worker: &client::Worker) {
    let all: Vec<_> = PASSED_ON.with_borrow(|all| all.iter().filter_map(Weak::upgrade).collect());
    for loads in all {
        if let Some(receipts) = &mut *lock(&loads.receipts) {
            receipts.extract_if(.., |load| load.is_of(worker)).for_each(|load| _ = load.keep());
        }
    }
}

impl Drop for Loads {
    fn drop(&mut self) {
        self.settle(self.is_complete());
    }
}

impl Loads {
    fn new(py: Python, line: Line) -> PyResult<Arc<Self>> {
        Ok(Arc::new(Self {
            line,
            receipts: Mutex::new(Some(Vec::new())),
            is_complete: AtomicBool::new(false),
            is_for_one_look: AtomicBool::new(false),
            handlers: Handlers::now(py)?,
        }))
    }

    fn passed_on(py: Python) -> PyResult<Arc<Self>> {
        let loads = Self::new(py, None)?;
        PASSED_ON.with_borrow_mut(|all| {
            if all.len() == all.capacity() {
                all.retain(|earlier| earlier.strong_count() > 0);
            }
            all.push(Arc::downgrade(&loads));
        });
        Ok(loads)
    }

    /// Where a load must wait, if it is a plain pickle's own code that has called `worker.loads`.
    pub fn of_outer_pickle(py: Python) -> PyResult<Option<Arc<Self>>> {
        let Some(outer) = Caller::find(py)?.outer()? else { return Ok(None) };
        let loads = Self::passed_on(py)?;
        outer.watch(loads.clone())?;
        Ok(Some(loads))
    }

    /// Where a load must wait, if Python will look for signals before this frame has the result.
    pub fn of_indirect_call(frame: Bound<PyAny>) -> PyResult<Arc<Self>> {
        let loads = Self::passed_on(frame.py())?;
        // A caller that is written in C has had this result once it makes another call.
        loads.is_complete.store(true, Relaxed);
        loads.is_for_one_look.store(true, Relaxed);
        Caller::at(frame).watch(loads.clone())?;
        Ok(loads)
    }

    pub fn add(&self, receipts: impl IntoIterator<Item = Receipt>) {
        lock(&self.receipts).get_or_insert_default().extend(receipts);
    }

    fn settle(&self, is_kept: bool) {
        let receipts = lock(&self.receipts).take();
        if is_kept {
            body::keep_all(receipts.into_iter().flatten());
        }
    }

    /// The handles of a worker that has ended are void, and the pickle must not be returned with them.
    fn check(&self) -> PyResult<()> {
        lock(&self.receipts).iter().flatten().last().map_or(Ok(()), Receipt::check).map_err(raise)
    }
}

impl Waiter for Loads {
    fn is_waiting(&self) -> bool {
        lock(&self.receipts).is_some()
    }

    fn is_complete(&self) -> bool {
        self.is_complete.load(Relaxed)
    }

    fn is_for_one_look(&self) -> bool {
        self.is_for_one_look.load(Relaxed)
    }

    fn handlers(&self) -> &Handlers {
        &self.handlers
    }

    fn on_end(&self, is_interrupted: bool) {
        self.settle(!is_interrupted);
    }

    fn pass_on(&self, py: Python) -> PyResult<Arc<dyn Waiter>> {
        let outer = Self::passed_on(py)?;
        *lock(&outer.receipts) = lock(&self.receipts).take();
        Ok(outer)
    }
}

/// What a pickled handle calls. It is pickled as a new one, which all of one pickle's handles share.
#[pyclass(frozen, module = "moorings._native")]
#[derive(Default)]
pub struct Unpickling(Mutex<Option<Arc<Loads>>>);

#[pymethods]
impl Unpickling {
    #[new]
    fn new() -> Self {
        Self::default()
    }

    fn __reduce__<'py>(&self, py: Python<'py>) -> (Bound<'py, PyType>, Bound<'py, PyTuple>) {
        (py.get_type::<Self>(), PyTuple::empty(py))
    }

    /// A spawned child knows of no node but its parent's, at `makers_address`.
    #[allow(unsafe_code)]
    fn __call__<'py>(
        this: &Bound<'py, Self>,
        ticket: &Bound<'py, PyBytes>,
        makers_address: &Bound<'py, PyAny>,
    ) -> PyResult<Bound<'py, PyAny>> {
        exit::guard_this_thread();
        // SAFETY: the object is alive, and this thread has the GIL.
        let is_remembered = unsafe { ffi::Py_REFCNT(this.as_ptr()) } > 1;
        let loads = this.get().loads_of(this.py(), &Caller::find(this.py())?)?;
        // As after `pickletools.optimize`. It is then freed at once, which is no sign of the end.
        *lock(&this.get().0) = is_remembered.then(|| loads.clone());
        let loaded = load(&loads, ticket, makers_address);
        loaded.or_else(|error| load_for_pool(error, ticket, makers_address)).inspect_err(|error| {
            // No retry could get past a ticket that has expired.
            loads.settle(error.is_instance_of::<HandleExpired>(this.py()));
        })
    }
}

impl Unpickling {
    fn loads_of(&self, py: Python, caller: &Caller) -> PyResult<Arc<Loads>> {
        let (line, latest) = (caller.line()?, lock(&self.0).clone());
        if let Some(loads) = latest.filter(|loads| loads.line == line && loads.is_waiting()) {
            return Ok(loads);
        }
        let loads = Loads::new(py, line)?;
        caller.watch(loads.clone())?;
        Ok(loads)
    }
}

fn load<'py>(
    loads: &Loads,
    ticket: &Bound<'py, PyBytes>,
    makers_address: &Bound<'py, PyAny>,
) -> PyResult<Bound<'py, PyAny>> {
    let (py, data) = (ticket.py(), ticket.as_bytes());
    loads.check()?;
    let cluster = ticket_cluster(data).map_err(raise)?.to_string();
    let is_for_pool = is_pool_reading(py)?;
    let workers = py.import("moorings._worker")?;
    let worker = workers.call_method1("_worker_in", (cluster, makers_address))?;
    let worker = &worker.cast::<Worker>()?.get().worker;
    let Loaded { payload, handles, receipt } =
        blocking(py, None, |wait| worker.begin_load(data, false, wait))?;
    let handle = body::decode(py, payload, &body::into_python(py, handles)?)?;
    py.check_signals()?;
    // A pool never reads a pickle again, so nobody would spend a ticket whose load was taken back.
    if is_for_pool {
        receipt.keep().map_err(raise)?;
    } else {
        loads.add([receipt]);
    }
    Ok(handle)
}

fn is_pool_reading(py: Python) -> PyResult<bool> {
    py.import("moorings._worker")?.call_method0("_is_pool_reading")?.is_truthy()
}

/// A process pool does not survive an error in its pipe, so it is given none of ours.
fn load_for_pool<'py>(
    error: PyErr,
    ticket: &Bound<'py, PyBytes>,
    makers_address: &Bound<'py, PyAny>,
) -> PyResult<Bound<'py, PyAny>> {
    let py = ticket.py();
    let is_ours = error.is_instance(py, &py.import("moorings.errors")?.getattr("Error")?);
    let (true, Ok(cluster)) = (is_ours, ticket_cluster(ticket.as_bytes())) else {
        return Err(error);
    };
    if !is_pool_reading(py)? {
        return Err(error);
    }
    let pools = py.import("moorings._pools")?;
    pools.call_method1("load_again", (ticket, cluster.to_string(), makers_address))
}

impl Drop for Unpickling {
    /// If its unpickler is freed within the call, that has ended, and any exception is on its way now.
    fn drop(&mut self) {
        let Some(loads) = lock(&self.0).take().filter(|loads| loads.is_waiting()) else { return };
        Python::try_attach(|py| {
            let error = PyErr::take(py);
            let line = Caller::find(py).and_then(|caller| caller.line());
            if line.is_ok_and(|line| line == loads.line) {
                let is_interrupted = match &error {
                    Some(error) => is_interruption(py, error, error.traceback(py), &loads.handlers),
                    // An unpickler that is written in C does not look for signals.
                    None => py.check_signals().map_err(raise_on_return).is_err(),
                };
                if is_interrupted || error.is_some() || body::is_being_decoded() {
                    loads.on_end(is_interrupted);
                } else {
                    // It may have millions of objects still to let go of.
                    loads.is_complete.store(true, Relaxed);
                }
            }
            error.into_iter().for_each(|error| error.restore(py));
        });
    }
}
