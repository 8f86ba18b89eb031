//! The base class of `moorings.Worker`.

use std::{ffi::OsStr, path::PathBuf, sync::Mutex};

use moorings_client::{self as client, Terms, To, Value};
use pyo3::{
    exceptions::PyTypeError,
    prelude::*,
    types::{PyBytes, PyString},
};

use crate::{
    body,
    buffers::{Borrowed, Draft},
    errors::{Refused, blocking, duration, raise},
    exit,
    handle::Handle,
    lock,
    message::Message,
    own::with_own,
};

#[pyclass(frozen, subclass, module = "moorings._native")]
pub struct Worker {
    worker: client::Worker,
    /// Met by `recv_many` after it had messages to return, and left for the next call to raise.
    failures: Mutex<Vec<PyErr>>,
}

#[pymethods]
impl Worker {
    #[new]
    fn new(
        py: Python,
        address: Option<PathBuf>,
        name: Option<&str>,
        timeout: Option<f64>,
    ) -> PyResult<Self> {
        let worker =
            blocking(py, timeout, |wait| client::Worker::connect(address.as_deref(), name, wait))?;
        exit::remember(&worker);
        Ok(Self { worker, failures: Mutex::default() })
    }

    /// Names this worker, and never any other.
    #[getter]
    fn id(&self) -> &str {
        self.worker.id()
    }

    /// The name that it connected with.
    #[getter]
    fn name(&self) -> Option<&str> {
        self.worker.name()
    }

    /// Its node's socket.
    #[getter]
    fn address(&self) -> &OsStr {
        self.worker.address().as_os_str()
    }

    /// False once it is closed or known to be expelled, and in a forked child.
    #[getter]
    fn alive(&self) -> bool {
        self.worker.check().is_ok()
    }

    /// Hands any picklable object, with the handles in it, to the worker with this id or name.
    ///
    /// The sender keeps its own handles, and may drop them or exit at once. Messages from one
    /// sender arrive once and in order. It waits only for a slow receiver, or for a name that is
    /// not yet known, in which case it raises `PeerGone` in the end.
    #[pyo3(signature = (to, body, *, timeout=None))]
    fn send(&self, to: &Bound<PyAny>, body: &Bound<PyAny>, timeout: Option<f64>) -> PyResult<()> {
        let (py, to) = (body.py(), addressee(to)?);
        let (bytes, handles) = body::encode(body)?;
        with_own(py, &self.worker, &handles, timeout, |handles| {
            if self.worker.try_send(to, &bytes, handles).map_err(raise)? {
                return Ok(());
            }
            blocking(py, timeout, |wait| self.worker.send(to, &bytes, handles, wait))
        })
    }

    /// The next message. `timeout=0` polls, raising `Timeout` if there is none.
    #[pyo3(signature = (*, timeout=None))]
    fn recv(&self, py: Python, timeout: Option<f64>) -> PyResult<Message> {
        match self.message_at_hand(py) {
            Some(message) => message,
            None => {
                let message = blocking(py, timeout, |wait| self.worker.recv(wait))?;
                Message::open(py, &self.worker, message)
            }
        }
    }

    /// Waits for one message, and returns it with any that are already here, up to `max`.
    #[pyo3(signature = (max, *, timeout=None))]
    fn recv_many(&self, py: Python, max: i64, timeout: Option<f64>) -> PyResult<Vec<Message>> {
        if max < 1 {
            return Err(Refused::new_err(format!("ask for at least one message, not {max}")));
        }
        let mut messages = vec![self.recv(py, timeout)?];
        while messages.len() < max as usize {
            match self.message_at_hand(py) {
                Some(Ok(message)) => messages.push(message),
                Some(Err(error)) => {
                    lock(&self.failures).push(error);
                    break;
                }
                None => break,
            }
        }
        Ok(messages)
    }

    /// Returns once everything sent so far has reached its receiver's host, or raises `PeerGone`.
    #[pyo3(signature = (*, timeout=None))]
    fn flush(&self, py: Python, timeout: Option<f64>) -> PyResult<()> {
        blocking(py, timeout, |wait| self.worker.flush(wait))
    }

    /// The values of all these handles, fetched in parallel.
    #[pyo3(signature = (handles, *, timeout=None))]
    fn fetch_many<'py>(
        &self,
        handles: &Bound<'py, PyAny>,
        timeout: Option<f64>,
    ) -> PyResult<Vec<Bound<'py, PyAny>>> {
        let py = handles.py();
        let handles = handles.try_iter()?.map(|handle| Ok(handle?.cast_into::<Handle>()?));
        let handles = handles.collect::<PyResult<Vec<_>>>()?;
        let fetched = with_own(py, &self.worker, &handles, timeout, |handles| {
            blocking(py, timeout, |wait| self.worker.fetch_many(handles, wait))
        })?;
        handles.iter().zip(fetched).map(|(handle, value)| handle.get().unpack(py, value)).collect()
    }

    fn _put(&self, py: Python, packed: Packed, timeout: Option<f64>) -> PyResult<Handle> {
        packed.lend(py, &self.worker, timeout, |value| {
            blocking(py, timeout, |wait| self.worker.put(value, wait)).map(Handle)
        })
    }

    fn _put_async(
        &self,
        py: Python,
        packed: Packed,
        timeout: Option<f64>,
        future: Py<PyAny>,
    ) -> PyResult<()> {
        let done = move |saved: client::Result<client::Handle>| {
            Python::try_attach(|py| {
                settle(future.into_bound(py), saved.map(Handle).map_err(raise))
            });
        };
        packed.lend(py, &self.worker, timeout, |value| {
            blocking(py, timeout, |wait| self.worker.put_async(value, wait, done))
        })
    }

    fn _create(&self, py: Python, nbytes: usize, timeout: Option<f64>) -> PyResult<Draft> {
        blocking(py, timeout, |wait| self.worker.create(nbytes, wait)).map(Draft::from)
    }

    fn _dumps<'py>(
        &self,
        object: &Bound<'py, PyAny>,
        to: Option<Vec<Bound<PyAny>>>,
        reusable: bool,
        ttl: Option<f64>,
        timeout: Option<f64>,
    ) -> PyResult<Bound<'py, PyBytes>> {
        let to = to.as_deref().map(addressees).transpose()?;
        let terms = Terms { to: to.as_deref(), reusable, ttl: duration(ttl)? };
        dumps(&self.worker, object, terms, timeout)
    }

    /// The object that `dumps` packed, with handles that are this worker's own.
    ///
    /// Loading again gives valid handles or `HandleExpired`. A worker that was not addressed gets
    /// `BadHandle`. As with pickle, load only what you trust.
    #[pyo3(signature = (data, *, timeout=None))]
    fn loads<'py>(
        &self,
        data: &Bound<'py, PyAny>,
        timeout: Option<f64>,
    ) -> PyResult<Bound<'py, PyAny>> {
        let (py, data) = (data.py(), Borrowed::new(data)?);
        let (bytes, handles) = blocking(py, timeout, |wait| self.worker.loads(data.bytes(), wait))?;
        body::decode(py, bytes, handles)
    }

    /// Withdraws a ticket that `dumps` made, so that it keeps nothing alive.
    #[pyo3(signature = (data, *, timeout=None))]
    fn cancel(&self, data: &Bound<PyAny>, timeout: Option<f64>) -> PyResult<()> {
        let (py, data) = (data.py(), Borrowed::new(data)?);
        blocking(py, timeout, |wait| self.worker.cancel(data.bytes(), wait))
    }

    fn _stats(&self, py: Python, timeout: Option<f64>) -> PyResult<String> {
        blocking(py, timeout, |wait| self.worker.stats(wait))
    }

    /// Drops every handle and leaves the cluster. Fetched arrays stay correct.
    fn close(&self, py: Python) -> PyResult<()> {
        exit::forget(&self.worker);
        let patience = client::Worker::CLOSE_PATIENCE.as_secs_f64();
        blocking(py, Some(patience), |wait| self.worker.close(wait).or(Ok(())))
    }
}

impl Worker {
    /// The next message, if it needs no waiting. That is quicker than letting go of the GIL.
    fn message_at_hand(&self, py: Python) -> Option<PyResult<Message>> {
        if let Some(failure) = lock(&self.failures).pop() {
            return Some(Err(failure));
        }
        let message = self.worker.try_recv().map_err(raise).transpose()?;
        Some(message.and_then(|message| Message::open(py, &self.worker, message)))
    }
}

/// A value as `moorings._values.pack` gives it: its parts, inner handles and meta; then its site, and its consumers.
#[derive(FromPyObject)]
struct Packed<'py>(
    Vec<Bound<'py, PyAny>>,
    Vec<Bound<'py, Handle>>,
    Bound<'py, PyBytes>,
    String,
    Vec<Bound<'py, PyAny>>,
);

impl Packed<'_> {
    fn lend<T>(
        &self,
        py: Python,
        worker: &client::Worker,
        timeout: Option<f64>,
        put: impl FnOnce(Value) -> PyResult<T>,
    ) -> PyResult<T> {
        let Self(parts, inner, meta, site, to) = self;
        let to = addressees(to)?;
        let parts = parts.iter().map(Borrowed::new).collect::<PyResult<Vec<_>>>()?;
        let parts: Vec<_> = parts.iter().map(Borrowed::bytes).collect();
        with_own(py, worker, inner, timeout, |inner| {
            put(Value { parts: &parts, inner, meta: meta.as_bytes(), site, to: &to })
        })
    }
}

pub fn settle<'py>(future: Bound<'py, PyAny>, result: PyResult<impl IntoPyObject<'py>>) {
    let settled = match result {
        Ok(value) => future.call_method1("set_result", (value,)),
        Err(error) => future.call_method1("set_exception", (error,)),
    };
    if let Err(error) = settled {
        error.write_unraisable(future.py(), Some(&future));
    }
}

pub fn dumps<'py>(
    worker: &client::Worker,
    object: &Bound<'py, PyAny>,
    terms: Terms,
    timeout: Option<f64>,
) -> PyResult<Bound<'py, PyBytes>> {
    let (py, (bytes, handles)) = (object.py(), body::encode(object)?);
    let ticket = with_own(py, worker, &handles, timeout, |handles| {
        blocking(py, timeout, |wait| worker.dumps(&bytes, handles, terms, wait))
    })?;
    Ok(PyBytes::new(py, &ticket))
}

pub fn addressees<'a>(to: &'a [Bound<PyAny>]) -> PyResult<Vec<To<'a>>> {
    to.iter().map(addressee).collect()
}

fn addressee<'a>(to: &'a Bound<PyAny>) -> PyResult<To<'a>> {
    if let Ok(text) = to.cast::<PyString>() {
        return text.to_str().map(To::Text);
    }
    match to.cast::<Worker>() {
        Ok(worker) => Ok(To::Text(worker.get().id())),
        Err(_) => Err(PyTypeError::new_err(format!("{to:?} is not a worker's id or name"))),
    }
}
