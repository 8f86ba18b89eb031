//! What `moorings.Team` and its plans are built on.
//!
//! Each call is `given` its arguments, or else the exception that making them raised. `finish` makes what Python
//! returns, of those and the native result. A call gives a [`Ready`], or with `is_async` a [`Call`] that gives one.

use std::sync::Mutex;

use moorings_arrays::{self as arrays, Contribution, Cut, Field, Region, Tile, Turn, Wish};
use moorings_client::{self as client, ErrorKind, Order, To, Wait};
use moorings_streams::{Terms, WhenFull};
use pyo3::{IntoPyObjectExt, exceptions::PyBaseException, prelude::*, pybacked::PyBackedStr};

use crate::{
    arrays::Tiling,
    buffers::elements_of,
    call::Call,
    errors::{Refused, blocking, duration, is_interruption, raise},
    handle::Handle,
    hooks::hooks,
    steps::TeamWriter,
    worker::Worker,
};

/// A call that has its result. It is not over until that is read, so a signal can't part the two.
#[pyclass(frozen, module = "moorings._native")]
pub struct Ready(Mutex<Option<Unread>>);

struct Unread {
    native: PyResult<Py<PyAny>>,
    turn: Turn<'static>,
    /// After `turn`, which may read their memory as it is dropped.
    arguments: Arguments,
}

struct Arguments {
    /// It has every array that the call uses.
    given: Py<PyAny>,
    finish: Py<PyAny>,
}

#[pymethods]
impl Ready {
    /// An attribute, since Python looks for signals after a call and not after this.
    #[getter]
    fn result(&self, py: Python) -> PyResult<Py<PyAny>> {
        let unread = self.0.lock().ok().and_then(|mut it| it.take());
        let Unread { arguments, turn, native } = unread.expect("a result is read once");
        let result = match native.map(|it| arguments.finish.call1(py, (&arguments.given, it))) {
            Ok(Err(error)) if error.is_instance_of::<Refused>(py) => {
                turn.refuse(&cause_of(py, &error));
                return Err(error);
            }
            Ok(Err(interruption)) => return Err(interruption),
            Ok(result) => result,
            Err(error) => Err(error),
        };
        py.check_signals()?;
        turn.close();
        result
    }
}

/// Only a refusal is sure to come again with the same arguments.
fn cause_of(py: Python, error: &PyErr) -> client::Error {
    let is_refusal = error.is_instance_of::<Refused>(py);
    let kind = if is_refusal { ErrorKind::Refused } else { ErrorKind::NotSaved };
    client::Error::new(kind, error.value(py).to_string())
}

/// Pickling runs Python code, in which a signal's handler may raise anything.
pub fn is_from_a_handler(py: Python, error: &PyErr) -> PyResult<bool> {
    let error = error.clone_ref(py).into_value(py);
    py.import(&hooks().signals)?.call_method1("is_from_a_handler", (error,))?.extract()
}

/// `given`, `finish`, `timeout` and `is_async`.
pub type Request<'py> = (Bound<'py, PyAny>, Py<PyAny>, Bound<'py, PyAny>, bool);

/// Whatever is wrong with the request, the rank takes part in the call.
pub fn collective<'py, A: Send + 'static, T: Send + 'static, R: for<'any> IntoPyObject<'any>>(
    worker: &client::Worker,
    (given, finish, timeout, is_async): Request<'py>,
    parse: impl FnOnce(&Bound<'py, PyAny>) -> PyResult<A>,
    run: impl FnOnce(client::Result<A>, Wait) -> client::Result<arrays::Ready<'static, T>>
    + Send
    + 'static,
    convert: impl FnOnce(T) -> R + 'static,
) -> PyResult<Py<PyAny>> {
    let py = given.py();
    let seconds = timeout.extract().and_then(|seconds| duration(seconds).map(|_| seconds));
    let timeout = *seconds.as_ref().unwrap_or(&None);
    let own = match given.is_instance_of::<PyBaseException>() {
        true => Err(PyErr::from_value(given.clone())),
        false => match parse(&given) {
            Err(error) if is_interruption(py, &error) || is_from_a_handler(py, &error)? => {
                return Err(error);
            }
            parsed => parsed.map_err(|error| Refused::new_err(error.to_string())),
        },
    };
    let (own, failure) = match seconds.and(own) {
        Ok(own) => (Ok(own), None),
        Err(error) => {
            let cause = cause_of(py, &error);
            (Err(cause.clone()), Some((cause, error)))
        }
    };
    let kept = (Arguments { given: given.unbind(), finish }, failure);
    let ready = |py: Python, kept: &(Arguments, Option<(client::Error, PyErr)>), ready| {
        let ((Arguments { given, finish }, failure), arrays::Ready { result, turn }) =
            (kept, ready);
        let native = match (result, failure) {
            (Ok(result), _) => convert(result).into_py_any(py),
            (Err(error), Some((cause, own))) if error.message == cause.message => {
                Err(own.clone_ref(py))
            }
            (Err(error), _) => Err(raise(error)),
        };
        let arguments = Arguments { given: given.clone_ref(py), finish: finish.clone_ref(py) };
        Ok(Ready(Mutex::new(Some(Unread { native, turn, arguments }))))
    };
    if is_async {
        return Call::new(Some(worker), timeout, kept, |_, wait| run(own, wait), ready)?
            .into_py_any(py);
    }
    ready(py, &kept, blocking(py, timeout, |wait| run(own, wait))?)?.into_py_any(py)
}

#[pyclass(frozen, module = "moorings._native")]
pub struct Team {
    worker: client::Worker,
    team: arrays::Team,
}

/// The tile's bytes, significant bits, meta and site; the root, the step, its offset, the array's shape, the dtype's code and size,
/// and the fill value.
type Share<'py> = (
    Option<(Bound<'py, PyAny>, Vec<u8>, Vec<u8>, String)>,
    i64,
    Option<i64>,
    Vec<u64>,
    Vec<u64>,
    (String, usize),
    Option<Vec<u8>>,
);
/// Each tile's offset and shape, each wanted box's slices, the field's shape, its periodic axes, and whether gaps are filled.
type Boxes = (Vec<[Vec<u64>; 2]>, Vec<Vec<[Option<i64>; 3]>>, Option<Vec<u64>>, Vec<i64>, bool);

#[pymethods]
impl Team {
    #[new]
    fn new(worker: &Worker, ids: Vec<PyBackedStr>, name: &str) -> PyResult<Self> {
        let ids = Vec::from_iter(ids.iter().map(|id| To::Text(id)));
        let team = arrays::Team::new(&worker.worker, &ids, name);
        Ok(Self { worker: worker.worker.clone(), team: team.map_err(raise)? })
    }

    /// Gives a team, or with `is_async` a [`Call`] that gives one.
    #[staticmethod]
    fn join(
        py: Python,
        worker: &Worker,
        place: (String, i64, i64),
        timeout: Option<f64>,
        is_async: bool,
    ) -> PyResult<Py<PyAny>> {
        let (own, (name, rank, size)) = (worker.worker.clone(), place);
        let join = move |wait: Wait| {
            let team = arrays::Team::join(&own, &name, rank, size, wait)?;
            Ok(Self { worker: own.clone(), team })
        };
        if is_async {
            let run = move |_: &(), wait: Wait| join(wait);
            return Call::new(Some(&worker.worker), timeout, (), run, |_, _, it| Ok(it))?
                .into_py_any(py);
        }
        blocking(py, timeout, join)?.into_py_any(py)
    }

    #[getter]
    fn rank_and_size(&self) -> (usize, usize) {
        (self.team.rank(), self.team.ids().len())
    }

    #[getter]
    fn ids(&self) -> Vec<String> {
        self.team.ids().iter().map(|&id| self.worker.id_of(id)).collect()
    }

    #[pyo3(signature = (*request))]
    fn put_global<'py>(&self, request: Request<'py>) -> PyResult<Py<PyAny>> {
        let parse = |given: &Bound<'py, PyAny>| {
            let (tile, root, step, offset, shape, dtype, fill): Share = given.extract()?;
            let tile = tile.map(|(bytes, significant, meta, site)| {
                let elements = elements_of(&bytes, &mut Vec::new());
                elements.map(|elements| Tile { elements, significant, order: Order::C, meta, site })
            });
            let (shape, offset) = (shape.into(), offset.into());
            Ok((Contribution { root, shape, offset, dtype, fill, step }, tile.transpose()?))
        };
        let convert = |array: Option<arrays::Gathered>| {
            array.map(|(tiling, all)| {
                (Tiling(tiling.into()), Vec::from_iter(all.into_iter().map(Handle)))
            })
        };
        let team = self.team.clone();
        collective(
            &self.worker,
            request,
            parse,
            move |own, wait| team.put_global(own, wait),
            convert,
        )
    }

    #[pyo3(signature = (*request))]
    fn writer<'py>(&self, request: Request<'py>) -> PyResult<Py<PyAny>> {
        let parse = |given: &Bound<'py, PyAny>| {
            let (name, (keep, drops, cursors, end, resume)) = given.extract()?;
            let when_full = if drops { WhenFull::Drop } else { WhenFull::Wait };
            Ok((name, Terms { keep, when_full, cursors, end, resume, ..Terms::default() }))
        };
        let (team, worker) = (self.team.clone(), self.worker.clone());
        let convert = |(writer, last_step)| TeamWriter {
            worker,
            writer,
            last_step,
            last_values: Default::default(),
        };
        collective(&self.worker, request, parse, move |own, wait| team.writer(own, wait), convert)
    }

    #[pyo3(signature = (*request))]
    fn plan<'py>(&self, request: Request<'py>) -> PyResult<Py<PyAny>> {
        let cut = |[start, stop, step]: [_; 3]| Cut { start, stop, step };
        let parse = |given: &Bound<'py, PyAny>| {
            let (has, wants, shape, periodic, fills_gaps): Boxes = given.extract()?;
            Ok(Wish {
                has: has
                    .into_iter()
                    .map(|[at, shape]| Region { offset: at.into(), shape: shape.into() })
                    .collect(),
                wants: wants.into_iter().map(|cuts| cuts.into_iter().map(cut).collect()).collect(),
                periodic,
                shape: shape.map(Into::into),
                fills_gaps,
            })
        };
        let (team, worker) = (self.team.clone(), self.worker.clone());
        let convert = |plan| Plan { worker, plan };
        collective(&self.worker, request, parse, move |wish, wait| team.plan(wish, wait), convert)
    }
}

#[pyclass(frozen, module = "moorings._native")]
pub struct Plan {
    worker: client::Worker,
    plan: arrays::Plan,
}

/// The tiles, the arrays to fill, their dtype and its significant bits, the fill value, the step, the caller's line,
/// and what Python will return.
type Arrays<'py> = (
    Vec<Bound<'py, PyAny>>,
    Vec<Bound<'py, PyAny>>,
    String,
    Vec<u8>,
    Option<Vec<u8>>,
    Option<i64>,
    String,
    Bound<'py, PyAny>,
);

#[pymethods]
impl Plan {
    #[getter]
    fn shapes(&self) -> Vec<Vec<u64>> {
        self.plan.shapes().iter().map(|it| it.to_vec()).collect()
    }

    #[pyo3(signature = (*request))]
    fn run<'py>(&self, request: Request<'py>) -> PyResult<Py<PyAny>> {
        let parse = |given: &Bound<'py, PyAny>| {
            let (tiles, into, dtype, significant, fill, step, site, _): Arrays = given.extract()?;
            let tiles =
                tiles.iter().map(|it| elements_of(it, &mut Vec::new())).collect::<PyResult<_>>()?;
            let into =
                into.iter().map(|it| elements_of(it, &mut Vec::new())).collect::<PyResult<_>>()?;
            Ok(Field { dtype, tiles, into, significant, fill, site, step })
        };
        let plan = self.plan.clone();
        collective(&self.worker, request, parse, move |field, wait| plan.run(field, wait), drop)
    }
}
