//! A team's writer, and the body of one of its steps, for `moorings/_collectives/_steps.py`.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
};

use moorings_arrays::{self as arrays, Step, StepBody, StepTile, Whole};
use moorings_client::{self as client, Wait};
use moorings_streams::{Contents, Item};
use pyo3::{
    prelude::*,
    types::{PyBytes, PyDict},
};

use crate::{
    arrays::Tiling,
    body,
    buffers::elements_of,
    errors::{blocking, raise},
    forks::Found,
    hand_over::with_own_in_task,
    handle::Handle,
    hooks::hooks,
    streams::{How, run},
    teams::{Request, collective},
};

#[pyclass(frozen, module = "moorings._native")]
pub struct TeamWriter {
    pub worker: client::Worker,
    pub writer: Arc<arrays::TeamWriter>,
    #[pyo3(get)]
    pub last_step: Option<i64>,
}

/// Its field's name, its elements, their dtype's code and size, its offset, the field's shape, and the fill value.
type GivenTile<'py> =
    (String, Bound<'py, PyAny>, (String, usize), Vec<u64>, Vec<u64>, Option<Vec<u8>>);
/// The tiles, the other keys, rank 0's values of those, the step, and the caller's line.
type Fields<'py> =
    (Vec<GivenTile<'py>>, Vec<String>, Option<Bound<'py, PyDict>>, Option<i64>, String);

#[pymethods]
impl TeamWriter {
    #[pyo3(signature = (*request))]
    fn write<'py>(&self, request: Request<'py>) -> PyResult<Py<PyAny>> {
        let tile = |(name, array, dtype, offset, shape, fill): GivenTile| {
            let whole = Whole { name, dtype, shape: shape.into(), fill };
            Ok(StepTile {
                whole,
                offset: offset.into(),
                elements: elements_of(&array, &mut Vec::new())?,
            })
        };
        let parse = |given: &Bound<'py, PyAny>| {
            let (tiles, plain_keys, values, step, site): Fields = given.extract()?;
            let (bytes, handles) =
                values.map(|it| body::encode(&it)).transpose()?.unwrap_or_default();
            let tiles = tiles.into_iter().map(tile).collect::<PyResult<_>>()?;
            Ok((
                Step { tiles, plain_keys, plain: (bytes, Vec::new()), step, site },
                body::unbind(handles),
            ))
        };
        let (worker, writer) = (self.worker.clone(), self.writer.clone());
        let write = move |own: client::Result<(Step<'static>, Vec<_>)>, wait: Wait| {
            let own = own.and_then(|(mut step, handles)| {
                let duplicates =
                    |own: &[&client::Handle]| own.iter().map(|it| it.duplicate()).collect();
                step.plain.1 = with_own_in_task(&worker, &handles, wait, duplicates)?;
                Ok(step)
            });
            writer.write(own, wait)
        };
        collective(&self.worker, request, parse, write, drop)
    }

    fn flush(&self, py: Python, how: How) -> PyResult<Py<PyAny>> {
        run(
            py,
            &self.worker,
            how,
            self.writer.clone(),
            |it, wait| it.flush(wait),
            |()| None::<bool>,
        )
    }

    fn close(&self, py: Python, how: How) -> PyResult<Py<PyAny>> {
        run(
            py,
            &self.worker,
            how,
            self.writer.clone(),
            |it, wait| it.close(wait),
            |()| None::<bool>,
        )
    }

    fn abort(&self) {
        self.writer.abort();
    }
}

/// The ranks' values of one step. Each is held from when it is first read.
#[pyclass(frozen, module = "moorings._native")]
pub struct StepValues {
    item: Item,
    contents: Arc<Contents>,
    held: Mutex<BTreeMap<usize, Arc<client::Handle>>>,
}

impl StepValues {
    pub fn worker(&self) -> &client::Worker {
        self.item.worker()
    }

    pub fn held(&self, places: &[usize], wait: Wait) -> client::Result<Vec<Arc<client::Handle>>> {
        // First, since a forked child must take no lock.
        self.worker().check()?;
        let held = || self.held.lock().expect("nothing panics under it");
        let mut lacking =
            Vec::from_iter(places.iter().copied().filter(|it| !held().contains_key(it)));
        lacking.sort_unstable();
        lacking.dedup();
        if !lacking.is_empty() {
            let new = self.contents.hold(&lacking, wait)?;
            held().extend(lacking.into_iter().zip(new.into_iter().map(Arc::new)));
        }
        Ok(places.iter().map(|it| held()[it].clone()).collect())
    }

    fn handles(&self, py: Python, places: &[usize]) -> PyResult<Vec<client::Handle>> {
        blocking(py, None, |wait| {
            self.held(places, wait)?.iter().map(|it| it.duplicate()).collect()
        })
    }
}

#[pymethods]
impl StepValues {
    /// A new handle for each place.
    fn hold(&self, py: Python, places: Vec<usize>) -> PyResult<Vec<Handle>> {
        Ok(self.handles(py, &places)?.into_iter().map(Handle).collect())
    }

    /// Each field's name and tiling, and the place of each tile's value.
    #[staticmethod]
    fn fields_of(layout: &[u8]) -> PyResult<Vec<(String, Tiling, Vec<usize>)>> {
        let fields = arrays::fields_of(layout).map_err(raise)?.into_iter();
        Ok(fields.map(|(name, tiling, places)| (name, Tiling(tiling), places)).collect())
    }
}

pub fn step_body(py: Python, item: &Item, contents: Arc<Contents>) -> PyResult<Py<PyAny>> {
    static BODY: Found<PyAny> = Found::new();
    let values =
        StepValues { item: item.clone(), contents: contents.clone(), held: Mutex::default() };
    let StepBody { layout, rank_values, plain } =
        StepBody::from_bytes(contents.payload()).map_err(raise)?;
    let mut inner = values.handles(py, &Vec::from_iter(rank_values..contents.handle_count()))?;
    let plain = (!plain.is_empty()).then(|| body::decode(py, plain, &mut inner)).transpose()?;
    let given = (PyBytes::new(py, layout), values, plain.map(|it| it.object));
    Ok(BODY.import(py, &hooks().steps, "body")?.call1(given)?.unbind())
}
