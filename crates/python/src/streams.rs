//! Writers, readers and items of streams, for `moorings/_core/_streams.py`.
//!
//! Each call that can wait takes `is_async`, and then gives a [`Call`] in place of its result.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use moorings_arrays::{KnownLayouts, ReceivedStep};
use moorings_client::{self as client, ErrorKind, Wait};
use moorings_streams::{self as streams, Contents, Terms, WhenFull};
use pyo3::{IntoPyObjectExt, prelude::*};

use crate::{
    body::{self, unbind},
    call::Call,
    errors::{blocking, raise},
    hand_over::with_own_in_task,
    repeats::{LastBytes, is_respelt},
    steps::step_body,
    worker::Worker,
};

/// A timeout, and `is_async`.
pub type How = (Option<f64>, bool);

/// `finish` makes Python's result. A result that it is not given is dropped.
pub fn run<A: Sync + 'static, T: Send + 'static, R: for<'py> IntoPyObject<'py>>(
    py: Python,
    worker: &client::Worker,
    (timeout, is_async): How,
    arguments: A,
    call: impl FnOnce(&A, Wait) -> client::Result<T> + Send + 'static,
    finish: impl FnOnce(T) -> R + 'static,
) -> PyResult<Py<PyAny>> {
    if is_async {
        let finish = |_: Python, _: &A, value| Ok(finish(value));
        return Call::new(Some(worker), timeout, arguments, call, finish)?.into_py_any(py);
    }
    py.check_signals()?;
    let value = blocking(py, timeout, |wait| call(&arguments, wait))?;
    py.check_signals()?;
    finish(value).into_py_any(py)
}

/// What to do if a signal or a cancellation takes away the result of a call that has succeeded.
struct IfRaised<F: FnOnce()>(Option<F>);

impl<F: FnOnce()> IfRaised<F> {
    fn forget(mut self) {
        self.0 = None;
    }
}

impl<F: FnOnce()> Drop for IfRaised<F> {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(|then| then());
    }
}

#[pyfunction]
pub fn open_writer(
    worker: &Bound<Worker>,
    name: String,
    terms: (u32, bool, Vec<String>, bool, bool),
    how: How,
) -> PyResult<Py<PyAny>> {
    let (keep, drops, cursors, end, resume) = terms;
    let when_full = if drops { WhenFull::Drop } else { WhenFull::Wait };
    let terms = Terms { keep, when_full, cursors, end, resume, is_team: false };
    let (py, worker) = (worker.py(), &worker.get().worker);
    let open = move |worker: &_, wait: Wait| streams::Writer::open(worker, &name, &terms, wait);
    run(py, worker, how, worker.clone(), open, |writer| {
        StreamWriter(Arc::new(writer), LastBytes::default())
    })
}

#[pyfunction]
pub fn open_reader(
    worker: &Bound<Worker>,
    name: String,
    cursor: Option<String>,
    hold: u32,
    how: How,
) -> PyResult<Py<PyAny>> {
    let (py, worker) = (worker.py(), &worker.get().worker);
    let open = move |worker: &_, wait: Wait| {
        streams::Reader::open(worker, &name, cursor.as_deref(), hold, wait)
    };
    run(py, worker, how, worker.clone(), open, |reader| StreamReader(reader.into(), Arc::default()))
}

#[pyfunction]
pub fn remove_cursor(
    worker: &Bound<Worker>,
    name: String,
    cursor: String,
    how: How,
) -> PyResult<Py<PyAny>> {
    let (py, worker) = (worker.py(), &worker.get().worker);
    let remove = move |worker: &_, wait: Wait| streams::remove_cursor(worker, &name, &cursor, wait);
    run(py, worker, how, worker.clone(), remove, |was_there| was_there)
}

#[pyclass(frozen, module = "moorings._native")]
pub struct StreamWriter(Arc<streams::Writer>, LastBytes);

#[pymethods]
impl StreamWriter {
    #[getter]
    fn last_step(&self) -> Option<i64> {
        self.0.last_step()
    }

    fn append(&self, obj: &Bound<PyAny>, step: Option<i64>, how: How) -> PyResult<Py<PyAny>> {
        let ((bytes, handles), writer) = (body::encode(obj)?, self.0.clone());
        let bytes = match self.1.of_step(step) {
            Some(earlier) if is_respelt(obj.py(), &earlier, &bytes, &handles)? => earlier,
            _ => Arc::new(bytes),
        };
        let (last, given) = (self.1.clone(), step.map(|_| bytes.clone()));
        let append = move |handles: &Vec<_>, wait: Wait| {
            let number = with_own_in_task(writer.worker(), handles, wait, |handles| {
                writer.append(&bytes, handles, step, wait)
            })?;
            Ok((number, IfRaised(step.map(|step| move || writer.note_raised(step)))))
        };
        run(obj.py(), self.0.worker(), how, unbind(handles), append, move |(number, if_raised)| {
            if_raised.forget();
            given.filter(|_| number.is_some()).into_iter().for_each(|it| last.set(step, it));
            number
        })
    }

    fn flush(&self, py: Python, how: How) -> PyResult<Py<PyAny>> {
        run(py, self.0.worker(), how, self.0.clone(), |it, wait| it.flush(wait), |()| None::<bool>)
    }

    fn close(&self, py: Python, how: How) -> PyResult<Py<PyAny>> {
        let last = self.1.clone();
        let finish = move |()| {
            last.clear();
            None::<bool>
        };
        run(py, self.0.worker(), how, self.0.clone(), |it, wait| it.close(wait), finish)
    }

    fn abort(&self) {
        self.0.abort();
        self.1.clear();
    }
}

#[pyclass(frozen, module = "moorings._native")]
pub struct StreamReader(Arc<streams::Reader>, Arc<KnownLayouts>);

#[pymethods]
impl StreamReader {
    fn state(&self, py: Python) -> PyResult<Py<PyAny>> {
        self.0.state().map_err(raise)?.map_or(Ok(py.None()), |state| decode(py, &state))
    }

    /// The body is loaded too, as far as that can be done, since a property can't wait.
    fn read(&self, py: Python, how: How) -> PyResult<Py<PyAny>> {
        let (layouts, (_, is_async)) = (self.1.clone(), how);
        let read = move |reader: &Arc<streams::Reader>, wait: Wait| {
            let Some(item) = reader.read(wait)? else { return Ok(None) };
            let unseen = Unseen(item.clone(), AtomicBool::new(true));
            // An event loop's `body` can't try again, so it gets the time that a blocking one would have.
            let wait =
                if is_async { Wait::FOREVER } else { wait.for_at_least(Duration::from_secs(1)) };
            match load(&item, &layouts, wait) {
                Err(error) if error.kind == ErrorKind::Interrupted => Err(error),
                contents => Ok(Some(StreamItem { item, contents, layouts, unseen })),
            }
        };
        run(py, self.0.worker(), how, self.0.clone(), read, |read| read)
    }

    fn close(&self, py: Python, how: How) -> PyResult<Py<PyAny>> {
        run(py, self.0.worker(), how, self.0.clone(), |it, wait| it.close(wait), |()| None::<bool>)
    }

    fn abort(&self) {
        self.0.abort();
    }
}

/// A loan, and whether the program has yet to use it. A signal or a cancellation can take a read's
/// result away at any point before that, and nothing else could then end the loan.
struct Unseen(streams::Item, AtomicBool);

impl Unseen {
    fn see(&self) {
        self.1.store(false, Relaxed);
    }
}

impl Drop for Unseen {
    fn drop(&mut self) {
        if *self.1.get_mut() {
            self.0.unread();
        }
    }
}

#[pyclass(frozen, module = "moorings._native")]
pub struct StreamItem {
    item: streams::Item,
    contents: client::Result<Loaded>,
    layouts: Arc<KnownLayouts>,
    unseen: Unseen,
}

#[pymethods]
impl StreamItem {
    /// Reading this ends a `read`. It is an attribute, since Python looks for signals after a call and not after this.
    #[getter]
    fn is_returned(&self) -> bool {
        // A plot may read only to wait for the next item.
        self.unseen.1.store(!self.item.is_a_plots(), Relaxed);
        true
    }

    fn unread(&self) {
        self.item.unread();
    }

    /// Its number, step, attempt and missed.
    fn facts(&self) -> (u64, Option<i64>, u32, u64) {
        self.unseen.see();
        (self.item.number(), self.item.step(), self.item.attempt(), self.item.missed())
    }

    /// One that `read` could not load is tried again, unless that would hold up an event loop.
    fn body(&self, py: Python, is_async: bool) -> PyResult<Py<PyAny>> {
        self.unseen.see();
        let contents = match &self.contents {
            Err(_) if !is_async => {
                blocking(py, None, |wait| load(&self.item, &self.layouts, wait))?
            }
            contents => contents.clone().map_err(raise)?,
        };
        match contents {
            Loaded::Object(contents) => decode(py, &contents),
            Loaded::Step(step) => step_body(py, &step),
        }
    }

    /// `state` is in a tuple, since `None` can be stored too.
    fn done(&self, py: Python, state: Option<(Bound<PyAny>,)>, how: How) -> PyResult<Py<PyAny>> {
        let mut state = state.map(|(it,)| body::encode(&it)).transpose()?;
        if let Some((bytes, handles)) = &mut state
            && let Some(earlier) = self.item.readers_state().map_err(raise)?
            && !self.item.is_open()
            && is_respelt(py, earlier.payload(), bytes, handles)?
        {
            *bytes = earlier.payload().into();
        }
        let (bytes, handles) = state.unzip();
        self.unseen.see();
        let item = self.item.clone();
        let done = move |handles: &Vec<_>, wait: Wait| {
            with_own_in_task(item.worker(), handles, wait, |handles| {
                item.done(bytes.as_deref().map(|bytes| (bytes, handles)), wait)
            })?;
            Ok(IfRaised(bytes.map(|_| move || item.note_raised())))
        };
        let handles = unbind(handles.unwrap_or_default());
        run(py, self.item.worker(), how, handles, done, |if_raised| {
            if_raised.forget();
            None::<bool>
        })
    }

    fn give_back(&self) {
        self.item.give_back();
    }

    fn is_open(&self) -> bool {
        self.item.is_open()
    }
}

#[derive(Clone)]
enum Loaded {
    Object(Arc<Contents>),
    /// Its tiles are held only when they are read.
    Step(Arc<ReceivedStep>),
}

fn load(item: &streams::Item, layouts: &KnownLayouts, wait: Wait) -> client::Result<Loaded> {
    let contents = item.contents(wait)?;
    Ok(match ReceivedStep::is_one(&contents) {
        true => Loaded::Step(ReceivedStep::open(item, contents, layouts, wait)?.into()),
        false => Loaded::Object(contents.held(wait)?.into()),
    })
}

/// Its values are held already.
fn decode(py: Python, contents: &Contents) -> PyResult<Py<PyAny>> {
    let mut handles = contents.hold_all(Wait::FOREVER).map_err(raise)?;
    Ok(body::decode(py, contents.payload(), &mut handles)?.object.unbind())
}
