//! A worker's calls as subscripts, such as `Last.RECV[worker, sender, tag, timeout]`.
//!
//! Python runs signals' handlers as a native call returns, and one that raises throws the result away.
//! It runs none after a subscript. `moorings._core._mail` makes the methods that programs use out of these.

use pyo3::{prelude::*, types::PyTuple};

use crate::worker::Worker;

#[pyclass(frozen, module = "moorings._native")]
pub struct Last(Method);

enum Method {
    Send,
    Recv,
    RecvMany,
    Loads,
}

#[pymethods]
impl Last {
    #[classattr]
    const SEND: Self = Self(Method::Send);
    #[classattr]
    const RECV: Self = Self(Method::Recv);
    #[classattr]
    const RECV_MANY: Self = Self(Method::RecvMany);
    #[classattr]
    const LOADS: Self = Self(Method::Loads);

    /// The worker, and then all of the method's arguments, in order.
    fn __getitem__(&self, arguments: &Bound<PyTuple>) -> PyResult<Py<PyAny>> {
        let py = arguments.py();
        let given = |index| arguments.get_borrowed_item(index);
        let optional = |index| given(index).map(|it| (!it.is_none()).then_some(it));
        let worker = given(0)?.cast::<Worker>()?;
        let worker = worker.get();
        let timeout = named("timeout", given(arguments.len() - 1)?)?;
        match self.0 {
            Method::Send => worker
                .send(&*given(1)?, &*given(2)?, optional(3)?.as_deref(), timeout)
                .map(|()| py.None()),
            Method::Recv => worker
                .recv(py, optional(1)?.as_deref(), optional(2)?.as_deref(), timeout)
                .map(Py::into_any),
            Method::RecvMany => {
                let (max, sender, tag) = (named("max", given(1)?)?, optional(2)?, optional(3)?);
                worker
                    .recv_many(py, max, sender.as_deref(), tag.as_deref(), timeout)
                    .map(Py::into_any)
            }
            Method::Loads => worker.loads(&*given(1)?, timeout).map(Bound::unbind),
        }
    }
}

fn named<'a, 'py, T>(name: &str, argument: Borrowed<'a, 'py, PyAny>) -> PyResult<T>
where
    T: FromPyObject<'a, 'py, Error = PyErr>,
{
    let note = || format!("while processing '{name}'");
    argument.extract().inspect_err(|error: &PyErr| _ = error.add_note(argument.py(), note()))
}
