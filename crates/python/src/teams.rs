//! What `moorings.Team` and its plans are built on.
//!
//! Each call takes its arguments, or else a text that says why this rank has none. With `is_async`, it gives a
//! [`Call`] in place of its result.

use std::sync::{Arc, Mutex};

use moorings_client::{
    self as client, ErrorKind, To, Wait,
    arrays::{self, Contribution, Cut, Field, Region, Wish},
};
use pyo3::{IntoPyObjectExt, prelude::*, types::PyString};

use crate::{
    arrays::Tiling,
    buffers::elements_of,
    call::Call,
    errors::{blocking, raise},
    handle::Handle,
    worker::Worker,
};

/// What only one call at a time may use.
struct Exclusive<T> {
    worker: client::Worker,
    state: Arc<Mutex<T>>,
}

impl<T: Send + 'static> Exclusive<T> {
    fn new(worker: &client::Worker, state: T) -> Self {
        Self { worker: worker.clone(), state: Arc::new(Mutex::new(state)) }
    }

    fn call<A: Sync + 'static, R: Send + 'static + for<'py> IntoPyObject<'py>>(
        &self,
        py: Python,
        (timeout, is_async): (Option<f64>, bool),
        kept: A,
        run: impl FnOnce(&mut T, &A, Wait) -> client::Result<R> + Send + 'static,
    ) -> PyResult<Py<PyAny>> {
        let state = self.state.clone();
        let run = move |kept: &A, wait: Wait| match state.try_lock() {
            Ok(mut state) => run(&mut state, kept, wait),
            Err(_) => Err(refused("another thread or task is in this collective call".into())),
        };
        match is_async {
            true => Call::new(Some(&self.worker), timeout, kept, run, |_, _, result| Ok(result))?
                .into_py_any(py),
            false => blocking(py, timeout, |wait| run(&kept, wait))?.into_py_any(py),
        }
    }
}

fn refused(why: String) -> client::Error {
    client::Error::new(ErrorKind::Refused, why)
}

fn unless_failed<'py, T: FromPyObjectOwned<'py>>(given: &Bound<'py, PyAny>) -> client::Result<T> {
    match given.cast::<PyString>() {
        Ok(why) => Err(refused(why.to_string())),
        Err(_) => given.extract::<T>().map_err(|error| refused(error.into().to_string())),
    }
}

#[pyclass(frozen, module = "moorings._native")]
pub struct Team(Exclusive<arrays::Team>);

/// The handle, its offset, the array's shape, the dtype's code and size, and the fill value.
type Tile = (Option<Py<Handle>>, Vec<u64>, Vec<u64>, (String, usize), Option<Vec<u8>>);
/// The tile's offset and shape, the wanted slices, the field's shape, and whether gaps are filled.
type Boxes = (Option<[Vec<u64>; 2]>, Option<Vec<[Option<i64>; 3]>>, Option<Vec<u64>>, bool);

#[pymethods]
impl Team {
    #[new]
    fn new(worker: &Worker, ids: Vec<String>) -> PyResult<Self> {
        let team = arrays::Team::new(&worker.worker, &Vec::from_iter(ids.iter().map(To::from)));
        Ok(Self(Exclusive::new(&worker.worker, team.map_err(raise)?)))
    }

    fn gather_tiles(
        &self,
        tile: &Bound<PyAny>,
        root: usize,
        timeout: Option<f64>,
        is_async: bool,
    ) -> PyResult<Py<PyAny>> {
        let (py, tile) = (tile.py(), unless_failed::<Tile>(tile));
        self.0.call(py, (timeout, is_async), tile, move |team, tile, wait| {
            let own = tile.as_ref().map(|(handle, offset, shape, dtype, fill)| {
                let (shape, offset) = (shape[..].into(), offset[..].into());
                let tile = Contribution { shape, offset, dtype: dtype.clone(), fill: fill.clone() };
                (tile, handle.as_ref().map(|handle| &handle.get().0))
            });
            Ok(team.gather_tiles(own.map_err(Clone::clone), root, wait)?.map(
                |(tiling, handles)| {
                    (Tiling(tiling), Vec::from_iter(handles.into_iter().map(Handle)))
                },
            ))
        })
    }

    fn plan(
        &self,
        boxes: &Bound<PyAny>,
        timeout: Option<f64>,
        is_async: bool,
    ) -> PyResult<Py<PyAny>> {
        let cut = |[start, stop, step]: [_; 3]| Cut { start, stop, step };
        let wish = unless_failed::<Boxes>(boxes).map(|(has, wants, shape, fills_gaps)| Wish {
            has: has.map(|[offset, shape]| Region { offset: offset.into(), shape: shape.into() }),
            wants: wants.map(|cuts| cuts.into_iter().map(cut).collect()),
            shape: shape.map(Into::into),
            fills_gaps,
        });
        self.0.call(boxes.py(), (timeout, is_async), self.0.worker.clone(), |team, worker, wait| {
            let plan = team.plan(wish, wait)?;
            Ok(Plan {
                shape: plan.shape().map(|it| it.to_vec()),
                plan: Exclusive::new(worker, plan),
            })
        })
    }
}

#[pyclass(frozen, module = "moorings._native")]
pub struct Plan {
    #[pyo3(get)]
    shape: Option<Vec<u64>>,
    plan: Exclusive<arrays::Plan>,
}

/// The tile, the array to fill, their dtype, the fill value, the caller's line, and what Python will return.
type Arrays<'py> = (
    Option<Bound<'py, PyAny>>,
    Option<Bound<'py, PyAny>>,
    String,
    Option<Vec<u8>>,
    String,
    Bound<'py, PyAny>,
);

#[pymethods]
impl Plan {
    fn run(
        &self,
        given: &Bound<PyAny>,
        timeout: Option<f64>,
        is_async: bool,
    ) -> PyResult<Py<PyAny>> {
        let mut kept = Vec::new();
        let found =
            unless_failed::<Arrays>(given).and_then(|(tile, into, dtype, fill, site, _)| {
                let why = |error: PyErr| refused(error.to_string());
                let tile =
                    tile.map(|tile| elements_of(&tile, &mut kept)).transpose().map_err(why)?;
                let into =
                    into.map(|into| elements_of(&into, &mut kept)).transpose().map_err(why)?;
                Ok((tile, into, dtype, fill, site))
            });
        self.plan.call(given.py(), (timeout, is_async), kept, |plan, _, wait| match found {
            Ok((tile, into, ref dtype, fill, ref site)) => {
                plan.run(Ok(&Field { dtype, tile, into, fill: fill.as_deref(), site }), wait)
            }
            Err(error) => plan.run(Err(error), wait),
        })
    }
}
