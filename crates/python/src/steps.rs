//! A team's writer, and the body of one of its steps, for `moorings/_collectives/_steps.py`.

use std::{cell::Cell, rc::Rc, sync::Arc};

use moorings_arrays::{self as arrays, ReceivedStep, Step, StepTile, Whole};
use moorings_client::{self as client, Order, Wait};
use pyo3::{prelude::*, types::PyDict};

use crate::{
    arrays::Tiling,
    body,
    buffers::elements_of,
    errors::blocking,
    forks::Found,
    hand_over::with_own_in_task,
    handle::Handle,
    hooks::hooks,
    repeats::{LastBytes, is_respelt},
    streams::{How, run},
    teams::{Request, collective},
};

#[pyclass(frozen, module = "moorings._native")]
pub struct TeamWriter {
    pub worker: client::Worker,
    pub writer: Arc<arrays::TeamWriter>,
    #[pyo3(get)]
    pub last_step: Option<i64>,
    /// Rank 0's. With no step, they are kept only while their `write` is unfinished.
    pub last_values: LastBytes,
}

/// Its field's name, its elements, whether they are in Fortran order, their dtype's code and size and significant bits, its offset, the field's shape, and the fill value.
type GivenTile<'py> = (
    String,
    Bound<'py, PyAny>,
    bool,
    (String, usize),
    Vec<u8>,
    Vec<u64>,
    Vec<u64>,
    Option<Vec<u8>>,
);
/// The tiles, the other keys and those with empty lists, rank 0's values of those, the step, and the caller's line.
type Fields<'py> =
    (Vec<GivenTile<'py>>, [Vec<String>; 2], Option<Bound<'py, PyDict>>, Option<i64>, String);

#[pymethods]
impl TeamWriter {
    #[pyo3(signature = (*request))]
    fn write<'py>(&self, request: Request<'py>) -> PyResult<Py<PyAny>> {
        let tile =
            |(name, array, is_fortran, dtype, significant, offset, shape, fill): GivenTile| {
                let whole = Whole { name, dtype, shape: shape.into(), fill };
                let elements = elements_of(&array, &mut Vec::new())?;
                let order = if is_fortran { Order::Fortran } else { Order::C };
                Ok(StepTile { whole, offset: offset.into(), elements, significant, order })
            };
        let given_now = Rc::new(Cell::new(None));
        let parse = |given: &Bound<'py, PyAny>| {
            let (tiles, [plain_keys, empty_keys], values, step, site): Fields = given.extract()?;
            let (mut bytes, handles) =
                values.map(|it| body::encode(&it)).transpose()?.unwrap_or_default();
            match self.last_values.of_step(step) {
                Some(earlier) if is_respelt(given.py(), &earlier, &bytes, &handles)? => {
                    bytes = earlier.to_vec();
                }
                None if step.is_none() && !bytes.is_empty() => {
                    self.last_values.set(None, bytes.clone().into());
                }
                _ => {}
            }
            given_now.set(step.map(|_| (step, bytes.clone())));
            let tiles = tiles.into_iter().map(tile).collect::<PyResult<_>>()?;
            Ok((
                Step { tiles, plain_keys, empty_keys, plain: (bytes, Vec::new()), step, site },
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
        let (last, given) = (self.last_values.clone(), given_now.clone());
        let note_returned = move |()| match given.take() {
            Some((step, bytes)) => last.set(step, bytes.into()),
            None => last.clear(),
        };
        collective(&self.worker, request, parse, write, note_returned)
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
        let last = self.last_values.clone();
        let finish = move |()| {
            last.clear();
            None::<bool>
        };
        run(py, &self.worker, how, self.writer.clone(), |it, wait| it.close(wait), finish)
    }

    fn abort(&self) {
        self.writer.abort();
        self.last_values.clear();
    }
}

/// One field of a step that has been read.
#[pyclass(frozen, module = "moorings._native")]
pub struct StepField {
    pub step: Arc<ReceivedStep>,
    index: usize,
}

impl StepField {
    pub fn field(&self) -> &arrays::StepField {
        &self.step.fields()[self.index]
    }
}

#[pymethods]
impl StepField {
    /// A new handle for each tile.
    fn hold(&self, py: Python) -> PyResult<Vec<Handle>> {
        let tiles = blocking(py, None, |wait| self.step.tiles(self.field(), wait))?;
        Ok(tiles.into_iter().map(Handle).collect())
    }
}

pub fn step_body(py: Python, step: &Arc<ReceivedStep>) -> PyResult<Py<PyAny>> {
    static BODY: Found<PyAny> = Found::new();
    let (plain, mut inner) = (step.plain(), blocking(py, None, |wait| step.plain_handles(wait))?);
    let plain = (!plain.is_empty()).then(|| body::decode(py, plain, &mut inner)).transpose()?;
    let fields = step.fields().iter().enumerate().map(|(index, field)| {
        (&field.name, Tiling(field.tiling.clone()), StepField { step: step.clone(), index })
    });
    let given = (Vec::from_iter(fields), plain.map(|it| it.object));
    Ok(BODY.import(py, &hooks().steps, "body")?.call1(given)?.unbind())
}
