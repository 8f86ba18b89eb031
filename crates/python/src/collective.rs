//! The entry to a collective of `moorings.mpi`.
//!
//! Python looks for signals as it enters a function, before any `try` of that function's. A rank that raised
//! there would miss the collective, and be out of step with the others from then on.
//!
//! Invariant: an interruption is raised from a [`Collective`] only once the rank has taken part. Until
//! [`take_part`] is called the function has sent nothing, so it is called again, to raise that itself.

use std::cell::RefCell;

use pyo3::{
    exceptions::{PyMemoryError, PyRecursionError},
    prelude::*,
    types::{PyDict, PyTuple},
};

use crate::{
    errors::{Handlers, is_interruption},
    forks::Found,
};

#[derive(Default)]
struct Attempt {
    has_taken_part: bool,
    /// What stopped the attempt before this one.
    interruption: Option<PyErr>,
}

thread_local! {
    static ATTEMPT: RefCell<Attempt> = RefCell::default();
}

/// Wraps a function or a method. No Python runs between the program's call and this.
#[pyclass(frozen, dict, weakref, module = "moorings._native")]
pub struct Collective(Py<PyAny>);

#[pymethods]
impl Collective {
    #[new]
    fn new(function: Py<PyAny>) -> Self {
        Self(function)
    }

    fn __get__<'py>(
        this: Bound<'py, Self>,
        instance: Option<Bound<'py, PyAny>>,
        _class: Option<Bound<'py, PyAny>>,
    ) -> PyResult<Bound<'py, PyAny>> {
        static METHOD: Found<PyAny> = Found::new();
        let method = METHOD.import(this.py(), "types", "MethodType")?;
        match instance {
            Some(instance) => method.call1((this, instance)),
            None => Ok(this.into_any()),
        }
    }

    /// By name, as a function is.
    fn __reduce__<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        self.0.bind(py).getattr("__qualname__")
    }

    #[pyo3(signature = (*arguments, **keywords))]
    fn __call__<'py>(
        &self,
        arguments: &Bound<'py, PyTuple>,
        keywords: Option<&Bound<'py, PyDict>>,
    ) -> PyResult<Bound<'py, PyAny>> {
        let py = arguments.py();
        let (handlers, mut interruption) = (Handlers::now(py)?, None);
        loop {
            // A handler may make a collective of its own, inside this one.
            let outer = ATTEMPT.replace(Attempt { has_taken_part: false, interruption });
            let result = self.0.bind(py).call(arguments, keywords);
            let attempt = ATTEMPT.replace(outer);
            match result {
                Err(error)
                    if !attempt.has_taken_part
                        && !would_recur(py, &error)
                        && is_interruption(py, &error, error.traceback(py), &handlers) =>
                {
                    interruption = Some(error);
                }
                result => return result,
            }
        }
    }
}

/// These also stop the look at a traceback, and so would pass for interruptions at every attempt.
fn would_recur(py: Python, error: &PyErr) -> bool {
    error.is_instance_of::<PyRecursionError>(py) || error.is_instance_of::<PyMemoryError>(py)
}

/// Call this in the same step as the collective's MPI calls, with no look for signals between.
#[pyfunction]
pub fn take_part() {
    ATTEMPT.with_borrow_mut(|attempt| attempt.has_taken_part = true);
}

/// Raises what stopped an earlier attempt, if anything did. Call it where an error still takes part.
#[pyfunction]
pub fn raise_early_interruption() -> PyResult<()> {
    ATTEMPT.with_borrow_mut(|attempt| attempt.interruption.take()).map_or(Ok(()), Err)
}
