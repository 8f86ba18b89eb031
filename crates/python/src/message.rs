//! `moorings.Message`.

use std::mem::take;

use moorings_client::{self as client, Receipt, Select, Tag, WorkerId};
use pyo3::{
    IntoPyObjectExt, PyTraverseError, PyVisit,
    exceptions::{PyOverflowError, PyTypeError},
    prelude::*,
    types::{PyBool, PyString},
};

use crate::{
    body,
    errors::{BadMessage, Refused, raise},
};

/// What one `send` sent.
#[pyclass(frozen, module = "moorings")]
pub struct Message {
    receiver: client::Worker,
    sender: WorkerId,
    tag: Option<Tag>,
    /// The object that was sent. The handles in it are the receiver's own.
    #[pyo3(get)]
    body: Py<PyAny>,
}

impl Message {
    /// Unless it raises `BadMessage`, a failure leaves the message to be received again.
    pub fn open(py: Python, receiver: &client::Worker, message: client::Message) -> PyResult<Self> {
        let (opening, body) = Opening::begin(py, receiver, message)?;
        match py.check_signals() {
            Ok(()) => Ok(opening.finish(body)),
            Err(interruption) => Err(opening.put_back_after(interruption)),
        }
    }

    /// The same for `first` and the matching messages that are at hand, up to `max` in all. It stops
    /// short of a later one that is bad, which is for the next call that wants it to report.
    pub fn open_many(
        py: Python,
        receiver: &client::Worker,
        first: client::Message,
        select: Select,
        max: usize,
    ) -> PyResult<Vec<Self>> {
        let mut opened = vec![Opening::begin(py, receiver, first)?];
        let mut open_the_rest = || {
            while opened.len() < max
                && let Some(next) = Opening::begin_another(py, receiver, select)?
            {
                opened.push(next);
            }
            py.check_signals()
        };
        match open_the_rest() {
            Ok(()) => Ok(opened.into_iter().map(|(opening, body)| opening.finish(body)).collect()),
            Err(error) => Err(opened.into_iter().fold(error, |e, (it, _)| it.put_back_after(e))),
        }
    }

    /// One more for a caller who has messages to return.
    pub fn open_another(
        py: Python,
        receiver: &client::Worker,
        select: Select,
    ) -> PyResult<Option<Self>> {
        Ok(Opening::begin_another(py, receiver, select)?
            .map(|(opening, body)| opening.finish(body)))
    }
}

/// A message that has been taken, and can still be put back.
struct Opening<'a, 'py> {
    receiver: &'a client::Worker,
    /// It keeps its handles if decoding runs the program's own code, which is given copies.
    message: client::Message,
    given: body::Handles<'py>,
    /// Of the tickets that the program's own code has loaded. It will need them again if this is put back.
    loads: Vec<Receipt>,
}

/// With its body.
type Opened<'a, 'py> = (Opening<'a, 'py>, Bound<'py, PyAny>);

impl<'a, 'py> Opening<'a, 'py> {
    fn new(
        py: Python<'py>,
        receiver: &'a client::Worker,
        mut message: client::Message,
    ) -> PyResult<Self> {
        let given = match !message.handles.is_empty() && body::runs_python(&message.body) {
            true => duplicates(&message.handles).map_err(raise)?,
            false => take(&mut message.handles),
        };
        Ok(Self { receiver, message, given: body::into_python(py, given)?, loads: Vec::new() })
    }

    fn decode(&mut self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        let body;
        (body, self.loads) = body::decode_undoably(py, &self.message.body, &self.given);
        body
    }

    fn begin(
        py: Python<'py>,
        receiver: &'a client::Worker,
        message: client::Message,
    ) -> PyResult<Opened<'a, 'py>> {
        let mut opening = Self::new(py, receiver, message)?;
        match opening.decode(py) {
            Ok(body) => Ok((opening, body)),
            Err(error) if error.is_instance_of::<BadMessage>(py) => {
                body::keep_all(opening.loads);
                Err(error)
            }
            Err(interruption) => Err(opening.put_back_after(interruption)),
        }
    }

    /// Fails only if it is interrupted.
    fn begin_another(
        py: Python<'py>,
        receiver: &'a client::Worker,
        select: Select,
    ) -> PyResult<Option<Opened<'a, 'py>>> {
        let Some(message) = receiver.try_recv_more(select) else { return Ok(None) };
        // Only the worker's end makes this fail, and the next call says so.
        let Ok(mut opening) = Self::new(py, receiver, message) else { return Ok(None) };
        match opening.decode(py) {
            Ok(body) => Ok(Some((opening, body))),
            Err(error) => match opening.put_back_after(error) {
                error if error.is_instance_of::<BadMessage>(py) => Ok(None),
                interruption => Err(interruption),
            },
        }
    }

    fn finish(self, body: Bound<PyAny>) -> Message {
        body::keep_all(self.loads);
        let client::Message { sender, tag, .. } = self.message;
        Message { receiver: self.receiver.clone(), sender, tag, body: body.unbind() }
    }

    /// Gives `error` back. The message of a worker that has ended is gone in any case.
    fn put_back_after(mut self, error: PyErr) -> PyErr {
        if self.message.handles.is_empty() {
            let given = self.given.iter().map(|handle| &handle.get().0);
            // Only a body that makes no sense has dropped them, and it will make none the next time.
            self.message.handles = duplicates(given).unwrap_or_default();
        }
        let _ = self.receiver.put_back(self.message);
        error
    }
}

fn duplicates<'a>(
    handles: impl IntoIterator<Item = &'a client::Handle>,
) -> client::Result<Vec<client::Handle>> {
    handles.into_iter().map(client::Handle::duplicate).collect()
}

#[pymethods]
impl Message {
    /// The id of the worker that sent it.
    #[getter]
    fn sender(&self) -> String {
        self.receiver.id_of(self.sender)
    }

    /// The tag that it was sent with, or `None`.
    #[getter]
    fn tag<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        match &self.tag {
            None => py.None().into_bound_py_any(py),
            Some(Tag::Number(number)) => number.into_bound_py_any(py),
            Some(Tag::Text(text)) => text.into_bound_py_any(py),
        }
    }

    fn __repr__(&self, py: Python) -> PyResult<String> {
        let tag = match self.tag {
            Some(_) => format!(", tagged {}", self.tag(py)?.repr()?),
            None => String::new(),
        };
        Ok(format!("<Message from {}{tag}: {}>", self.sender(), self.body.bind(py).repr()?))
    }

    fn __traverse__(&self, visit: PyVisit) -> Result<(), PyTraverseError> {
        visit.call(&self.body)
    }
}

/// A tag as the program gave it. NumPy's integers count, and truth values don't.
pub fn tag(given: &Bound<PyAny>) -> PyResult<Tag> {
    if let Ok(text) = given.cast::<PyString>() {
        return Tag::text(text.to_str()?).map_err(raise);
    }
    match given.extract() {
        Ok(number) if !given.is_instance_of::<PyBool>() => Ok(Tag::Number(number)),
        Err(error) if error.is_instance_of::<PyOverflowError>(given.py()) => {
            Err(Refused::new_err("this tag does not fit in a signed 64-bit integer; use a string"))
        }
        _ => Err(PyTypeError::new_err(format!(
            "a tag is a string or an integer, not {}",
            given.get_type().name()?
        ))),
    }
}
