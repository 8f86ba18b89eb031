//! One of `moorings.aio`'s calls, which Python resumes until it has ended.
//!
//! Invariant: no Python code runs on a task's stack. Its Python arguments are taken apart before it
//! starts and freed after it ends, and its result becomes a Python object outside it. A call that is closed
//! before its result is taken has taken nothing.

use std::{any::Any, rc::Rc};

use moorings_client::{self as client, Progress, Task, Wait};
use pyo3::{IntoPyObjectExt, prelude::*};
use send_wrapper::SendWrapper;

use crate::errors::{BadHandle, duration, raise, raise_after};

/// Makes a task's result into Python's.
type Ending = Box<dyn FnOnce(Python) -> PyResult<Py<PyAny>>>;

/// It belongs to one thread until it is closed. After that, any may collect it.
#[pyclass(module = "moorings._native")]
pub struct Call(Option<SendWrapper<Open>>);

struct Open {
    task: Task<Ending>,
    ending: Option<Ending>,
    /// After `task`, so that they are dropped later.
    _arguments: Rc<dyn Any>,
    caller: Option<client::Caller>,
}

impl Call {
    pub fn new<A: 'static, T: 'static, R: for<'py> IntoPyObject<'py>>(
        worker: Option<&client::Worker>,
        timeout: Option<f64>,
        arguments: A,
        run: impl FnOnce(&A, Wait) -> client::Result<T> + 'static,
        finish: impl FnOnce(Python, &A, T) -> PyResult<R> + 'static,
    ) -> PyResult<Self> {
        let (timeout, kept) = (duration(timeout)?, Rc::new(arguments));
        let arguments = kept.clone();
        let task = Task::new(worker, move || -> Ending {
            let wait = Wait::new(timeout);
            let (result, has_run_out) = (run(&arguments, wait), wait.has_run_out());
            Box::new(move |py| {
                let value = result.map_err(|error| raise_after(py, error, has_run_out))?;
                finish(py, &arguments, value)?.into_py_any(py)
            })
        });
        let open =
            Open { task: task.map_err(raise)?, ending: None, _arguments: kept, caller: None };
        Ok(Self(Some(SendWrapper::new(open))))
    }

    pub fn made_by(mut self, caller: &client::Caller) -> Self {
        self.0.as_mut().expect("it is new").caller = Some(caller.clone());
        self
    }
}

#[pymethods]
impl Call {
    /// The most seconds until the next resumption, or `None` if it has ended.
    fn resume(&mut self) -> Option<f64> {
        let open = &mut **self.0.as_mut().expect("a closed call is not resumed");
        if open.task.is_inherited() {
            let why =
                "this call belongs to the process that this one was forked from; connect again";
            open.ending = Some(Box::new(move |_| Err(BadHandle::new_err(why))));
            return None;
        }
        let progress = match &open.caller {
            Some(caller) => caller.act(|| open.task.resume()),
            None => open.task.resume(),
        };
        match progress {
            Progress::Paused(longest) => return Some(longest.as_secs_f64()),
            Progress::Done(ending) => open.ending = Some(ending),
        }
        None
    }

    /// Closes a call that has ended.
    #[getter]
    fn result(&mut self, py: Python) -> PyResult<Py<PyAny>> {
        let ending = self.0.take().and_then(|open| open.take().ending);
        ending.expect("a result is taken once, after the call has ended")(py)
    }

    #[getter]
    fn sleeps_as(&self) -> Option<u64> {
        self.0.as_ref()?.task.sleeps_as()
    }

    fn is_due(&mut self) -> bool {
        self.0.as_mut().is_none_or(|open| open.task.is_due())
    }

    /// Cancels it unless it has ended, and lets go of its arguments.
    fn close(&mut self) {
        // Only a loop that was closed with its tasks unfinished leaves this to another thread.
        if let Some(stranded) = self.0.take().filter(|open| !open.valid()) {
            std::mem::forget(stranded);
        }
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        self.close();
    }
}
