//! What stands behind the future of a blocking worker's put.

use moorings_client as client;
use pyo3::{prelude::*, types::PyDict};

use crate::{errors::raise, exit, handle::Handle, worker::settle};

/// Neither method runs Python code while it changes anything, so each can be called again, by any thread.
#[pyclass(frozen, module = "moorings._native")]
pub struct StartedPut(std::sync::Mutex<State>);

#[derive(Default)]
enum State {
    Open(client::StartedPut),
    Saved(Py<Handle>),
    Failed(client::Error),
    /// The worker's background thread has it.
    #[default]
    Watched,
}

impl From<client::StartedPut> for StartedPut {
    fn from(put: client::StartedPut) -> Self {
        Self(State::Open(put).into())
    }
}

#[pymethods]
impl StartedPut {
    /// Its handle or its error, if it has ended unwatched.
    fn outcome(&self, py: Python) -> PyResult<Option<Py<PyAny>>> {
        let mut state = self.0.lock().expect("nothing panics under this lock");
        *state = match std::mem::take(&mut *state) {
            State::Open(put) => match put.try_finish() {
                Ok(Ok(saved)) => State::Saved(Py::new(py, Handle(saved))?),
                Ok(Err(error)) => State::Failed(error),
                Err(put) => State::Open(put),
            },
            other => other,
        };
        let result = match &*state {
            State::Saved(handle) => Ok(Some(handle.clone_ref(py).into_any())),
            State::Failed(error) => Err(error.clone()),
            State::Open(_) | State::Watched => Ok(None),
        };
        drop(state);
        Ok(result.unwrap_or_else(|error| Some(raise(error).into_value(py).into_any())))
    }

    /// If it is open, gives the future these attributes, and has it settled when the put ends.
    fn watch(&self, future: Bound<PyAny>, running: &Bound<PyDict>) -> PyResult<()> {
        let attributes = future.getattr("__dict__")?.cast_into::<PyDict>()?;
        let future = future.unbind();
        let done = move |saved: client::Result<client::Handle>| {
            exit::attach(|py| settle(future.into_bound(py), saved.map(Handle).map_err(raise)));
        };
        let mut state = self.0.lock().expect("nothing panics under this lock");
        match std::mem::take(&mut *state) {
            State::Open(put) => match put.then(done) {
                Ok(()) => attributes.update(running.as_mapping())?,
                Err(error) => *state = State::Failed(error),
            },
            other => *state = other,
        }
        Ok(())
    }
}
