//! `moorings.Message`.

use moorings_client::{self as client, Tag, WorkerId};
use pyo3::{
    IntoPyObjectExt, PyTraverseError, PyVisit,
    exceptions::{PyOverflowError, PyTypeError},
    prelude::*,
    types::{PyBool, PyString},
};

use crate::{
    body,
    errors::{Refused, raise},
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
    pub fn open(py: Python, receiver: &client::Worker, message: client::Message) -> PyResult<Self> {
        let body = body::decode(py, &message.body, message.handles)?.unbind();
        Ok(Self { receiver: receiver.clone(), sender: message.sender, tag: message.tag, body })
    }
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
