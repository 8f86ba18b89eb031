//! A Python object as the bytes and handles of a message or a ticket.
//!
//! The first byte says whether the rest is [`plain`] or a pickle.

use std::{
    cell::RefCell,
    mem,
    sync::{Arc, Mutex},
};

use moorings_client::{self as client, Receipt, plain::MARK as PLAIN};
use pyo3::{
    prelude::*,
    types::{PyByteArray, PyBytes, PyString, PyType},
};
use smallvec::SmallVec;

use crate::{
    buffers::Borrowed,
    errors::{BadMessage, Handlers, is_interruption, raise},
    exit,
    forks::Found,
    handle::Handle,
    lock, plain, tail,
    unpickling::Loads,
};

const PICKLE: u8 = PLAIN + 1;

/// Room for a typical body, so that it takes one allocation.
const USUAL_BYTES: usize = 512;

type Encoded<'py> = (Vec<u8>, Vec<Bound<'py, Handle>>);

/// For a ticket or a published name, which may be loaded many times.
pub fn encode<'py>(body: &Bound<'py, PyAny>, timeout: Option<f64>) -> PyResult<Encoded<'py>> {
    encode_with(body, "dump", timeout)
}

pub fn encode_message<'py>(
    body: &Bound<'py, PyAny>,
    timeout: Option<f64>,
) -> PyResult<Encoded<'py>> {
    encode_with(body, "dump_message", timeout)
}

/// `dump` names the function of `moorings._pickling` for what is not plain.
pub fn encode_with<'py>(
    body: &Bound<'py, PyAny>,
    dump: &str,
    timeout: Option<f64>,
) -> PyResult<Encoded<'py>> {
    exit::guard_this_thread();
    let mut bytes = Vec::with_capacity(USUAL_BYTES);
    bytes.push(PLAIN);
    if let Some(handles) = plain::encode(body, &mut bytes)? {
        return Ok((bytes, handles));
    }
    let dump = body.py().import("moorings._pickling")?.getattr(dump)?;
    let (pickle, handles): (Bound<PyAny>, _) = dump.call1((body, timeout))?.extract()?;
    Ok(([&[PICKLE], Borrowed::new(&pickle)?.bytes()].concat(), handles))
}

pub type Handles<'py> = SmallVec<[Bound<'py, Handle>; 4]>;

pub fn into_python(
    py: Python<'_>,
    handles: impl IntoIterator<Item = client::Handle>,
) -> PyResult<Handles<'_>> {
    handles.into_iter().map(|handle| Bound::new(py, Handle(handle))).collect()
}

pub fn unbind<'py>(handles: impl IntoIterator<Item = Bound<'py, Handle>>) -> Vec<Py<Handle>> {
    handles.into_iter().map(Bound::unbind).collect()
}

/// Whether decoding it may run code that can be interrupted, or can drop its handles.
pub fn runs_python(bytes: &[u8]) -> bool {
    !matches!(bytes, [PLAIN, rest @ ..] if !plain::has_classes(rest))
}

/// If this fails, the handles are dropped. It raises `BadMessage` unless it was interrupted.
pub fn decode<'py>(
    py: Python<'py>,
    bytes: &[u8],
    handles: &[Bound<'py, Handle>],
) -> PyResult<Bound<'py, PyAny>> {
    static LOAD: Found<PyAny> = Found::new();
    exit::guard_this_thread();
    let handlers = if runs_python(bytes) { Handlers::now(py)? } else { Handlers::default() };
    let body = match bytes {
        [PLAIN, rest @ ..] => plain::decode(py, rest, handles),
        [PICKLE, rest @ ..] => LOAD
            .import(py, "moorings._pickling", "load")
            .and_then(|load| load.call1((PyBytes::new(py, rest), handles))),
        _ => Err(plain::malformed()),
    };
    body.map_err(|cause| {
        // They would otherwise last as long as the traceback of a class's own code.
        handles.iter().for_each(|handle| handle.get().0.release());
        unpickling_failed(py, cause, &handlers)
    })
}

/// The object in a ticket. If that can't be given to the program, the load is taken back.
pub fn open_ticket<'py>(
    py: Python<'py>,
    payload: &[u8],
    handles: Vec<client::Handle>,
    receipt: Receipt,
    indirect: Option<Arc<Loads>>,
) -> PyResult<Bound<'py, PyAny>> {
    let (object, inner) = decode_undoably(py, payload, &into_python(py, handles)?);
    let object = object?;
    let may_wait = (receipt.has_spent() || !inner.is_empty()) && !is_being_decoded();
    let outer = match indirect {
        None if may_wait => Loads::of_outer_pickle(py)?,
        indirect => indirect,
    };
    tail::last_look(py)?;
    if let Some(outer) = outer {
        receipt.check().map_err(raise)?;
        outer.add(inner.into_iter().chain([receipt]));
    } else {
        keep(receipt).map_err(raise)?;
        keep_all(inner);
    }
    Ok(object)
}

thread_local! {
    /// The loads made by the code of each body that this thread is decoding, the innermost last.
    static INNER_LOADS: RefCell<Vec<Vec<Receipt>>> = const { RefCell::new(Vec::new()) };
}

/// Like [`decode`], but tickets that the body's own code loads are not final until they are kept.
pub fn decode_undoably<'py>(
    py: Python<'py>,
    bytes: &[u8],
    handles: &[Bound<'py, Handle>],
) -> (PyResult<Bound<'py, PyAny>>, Vec<Receipt>) {
    if !runs_python(bytes) {
        return (decode(py, bytes, handles), Vec::new());
    }
    INNER_LOADS.with_borrow_mut(|bodies| bodies.push(Vec::new()));
    let body = decode(py, bytes, handles);
    (body, INNER_LOADS.with_borrow_mut(Vec::pop).unwrap_or_default())
}

/// Whether this thread is running the code of a body, whose call has yet to take its last look.
pub fn is_being_decoded() -> bool {
    INNER_LOADS.with_borrow(|bodies| !bodies.is_empty())
}

/// For a worker that a body's code closes, which would take back loads that have returned.
pub fn keep_inner_loads_of(worker: &client::Worker) {
    INNER_LOADS.with_borrow_mut(|bodies| {
        for loads in bodies {
            loads.extract_if(.., |load| load.is_of(worker)).for_each(|load| _ = load.keep());
        }
    });
}

/// A child that a body's code forks may never return from it, and must not wait for that.
pub fn forget_parents_bodies() {
    mem::forget(INNER_LOADS.take());
}

/// Makes a load final, or leaves that to the body whose code made it.
fn keep(receipt: Receipt) -> client::Result<()> {
    INNER_LOADS.with_borrow_mut(|bodies| match bodies.last_mut() {
        Some(inner) => receipt.check().map(|()| inner.push(receipt)),
        None => receipt.keep(),
    })
}

/// The load of a worker that has ended is taken back in any case.
pub fn keep_all(receipts: impl IntoIterator<Item = Receipt>) {
    receipts.into_iter().for_each(|receipt| _ = keep(receipt));
}

fn unpickling_failed(py: Python, cause: PyErr, handlers: &Handlers) -> PyErr {
    if cause.is_instance_of::<BadMessage>(py)
        || is_interruption(py, &cause, cause.traceback(py), handlers)
    {
        return cause;
    }
    let error = BadMessage::new_err(format!(
        "a body could not be unpickled ({cause}); \
        check that this process can import every class that its senders use"
    ));
    error.set_cause(py, Some(cause));
    error
}

/// Takes the handles out of a pickle as it is written, and notes where an inner pickle may lie.
#[pyclass(frozen, module = "moorings._native")]
#[derive(Default)]
pub struct Collector {
    handles: Mutex<Vec<Py<Handle>>>,
    strings: Mutex<Vec<Py<PyAny>>>,
}

#[pymethods]
impl Collector {
    #[new]
    fn new() -> Self {
        Self::default()
    }

    fn persistent_id(&self, object: &Bound<PyAny>) -> PyResult<Option<usize>> {
        if may_have_inner_pickle(object)? {
            lock(&self.strings).push(object.clone().unbind());
        }
        let Ok(handle) = object.cast_exact::<Handle>() else { return Ok(None) };
        let mut handles = lock(&self.handles);
        handles.push(handle.clone().unbind());
        Ok(Some(handles.len() - 1))
    }

    fn take(&self) -> (Vec<Py<Handle>>, Vec<Py<PyAny>>) {
        (mem::take(&mut lock(&self.handles)), mem::take(&mut lock(&self.strings)))
    }
}

fn may_have_inner_pickle(object: &Bound<PyAny>) -> PyResult<bool> {
    /// However it is compressed, a mark is longer.
    const SHORTEST_BYTES: usize = 48;
    static BUFFER: Found<PyType> = Found::new();
    if object.is_exact_instance_of::<PyString>()
        || object.is_exact_instance_of::<PyBytes>()
        || object.is_exact_instance_of::<PyByteArray>()
    {
        return Ok(object.len()? >= SHORTEST_BYTES);
    }
    Ok(object.is_exact_instance(BUFFER.import(object.py(), "pickle", "PickleBuffer")?))
}
