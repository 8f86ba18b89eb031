//! What `fetch_parts` and `moorings.GlobalArray` are built on.

use std::{mem, sync::Arc};

use moorings_arrays::{self as arrays, Dims, Part, ReceivedStep, Span, StepParts};
use moorings_client::{self as client, Order, Wait};
use pyo3::{
    prelude::*,
    types::{PyRange, PyRangeMethods, PyTuple},
};

use crate::{
    buffers::elements_of,
    call::Call,
    errors::{blocking, raise},
    forks::{Found, intern},
    hand_over::with_own_in_task,
    handle::Handle,
    hooks::hooks,
    steps::StepField,
    worker::Worker,
};

pub fn module(py: Python<'_>) -> PyResult<&Bound<'_, PyModule>> {
    static MODULE: Found<PyModule> = Found::new();
    MODULE.by(py, || py.import(&hooks().global_array))
}

pub fn is_global(object: &Bound<PyAny>) -> PyResult<bool> {
    static CLASS: Found<PyAny> = Found::new();
    Ok(object.get_type().is(CLASS.import(object.py(), &hooks().global_array, "GlobalArray")?))
}

/// Where the tiles of a global array lie.
#[pyclass(frozen, module = "moorings._native")]
pub struct Tiling(pub Arc<arrays::Tiling>);

#[pymethods]
impl Tiling {
    /// Each tile is an offset and its handle's meta.
    #[new]
    fn new(
        shape: Vec<u64>,
        dtype: (String, usize),
        tiles: Vec<(Vec<u64>, Vec<u8>)>,
        fill: Option<Vec<u8>>,
    ) -> PyResult<Self> {
        let tiles = tiles.iter().map(|(offset, meta)| (Dims::from_slice(offset), &meta[..]));
        arrays::Tiling::new(&shape, (&dtype.0, dtype.1), tiles, fill)
            .map(|it| Self(it.into()))
            .map_err(raise)
    }

    #[staticmethod]
    fn from_text(text: &[u8]) -> PyResult<Self> {
        arrays::Tiling::from_text(text).map(|it| Self(it.into())).map_err(raise)
    }

    #[getter]
    fn text(&self) -> &[u8] {
        self.0.text()
    }

    #[getter]
    fn shape<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyTuple>> {
        PyTuple::new(py, self.0.shape())
    }

    #[getter]
    fn dtype(&self) -> &str {
        self.0.dtype()
    }

    #[getter]
    fn order(&self) -> &str {
        if self.0.order() == Order::C { "C" } else { "F" }
    }

    #[getter]
    fn fill(&self) -> Option<&[u8]> {
        self.0.fill()
    }

    /// Each tile's offset and shape.
    #[getter]
    fn tiles<'py>(&self, py: Python<'py>) -> PyResult<Vec<[Bound<'py, PyTuple>; 2]>> {
        let tiles = self.0.tiles().iter();
        tiles.map(|it| Ok([PyTuple::new(py, &it.offset)?, PyTuple::new(py, &it.shape)?])).collect()
    }

    #[getter]
    fn is_packed(&self) -> bool {
        self.0.is_packed()
    }

    fn with_only(&self, tiles: Vec<usize>) -> Option<Self> {
        self.0.with_only(&tiles).map(|it| Self(it.into()))
    }

    fn tiles_of(&self, ranges: Ranges) -> PyResult<Vec<usize>> {
        self.0.tiles_of(&spans(ranges)?).map_err(raise)
    }

    fn __len__(&self) -> usize {
        self.0.tiles().len()
    }
}

/// One for each axis, ascending.
type Ranges<'py> = Vec<Bound<'py, PyRange>>;

fn spans(ranges: Ranges) -> PyResult<Dims<Span>> {
    let span = |range: &Bound<PyRange>| {
        let count = range.len()? as u64;
        let start = if count > 0 { range.start()? as u64 } else { 0 };
        Ok(Span { start, count, step: if count > 1 { range.step()? as u64 } else { 1 } })
    };
    ranges.iter().map(span).collect()
}

/// Parts to fetch together, and the arrays that they go to. It is used once.
#[pyclass(module = "moorings._native")]
#[derive(Default)]
pub struct Reading {
    handles: Vec<Py<Handle>>,
    parts: Vec<Part<'static>>,
    arrays: Vec<Py<PyAny>>,
    /// In place of `handles` and `parts`.
    step: Option<(Arc<ReceivedStep>, StepParts<'static>)>,
}

#[pymethods]
impl Reading {
    #[new]
    fn new() -> Self {
        Self::default()
    }

    /// `stored` is the array's first byte in the value, its shape, and its order.
    fn add(
        &mut self,
        handle: Py<Handle>,
        stored: (u64, Vec<u64>, char),
        ranges: Ranges,
        into: &Bound<PyAny>,
    ) -> PyResult<()> {
        let ((start, shape, order), into) = (stored, elements_of(into, &mut self.arrays)?);
        let order = if order == 'F' { Order::Fortran } else { Order::C };
        self.parts.push(Part::new((start, &shape, order), &spans(ranges)?, into).map_err(raise)?);
        self.handles.push(handle);
        Ok(())
    }

    /// Any gaps are filled at once. A handle may be a pool's or Dask's stand-in.
    fn add_global(
        &mut self,
        tiling: &Tiling,
        handles: &Bound<PyTuple>,
        ranges: Ranges,
        into: &Bound<PyAny>,
    ) -> PyResult<()> {
        let real = |tile| match handles.get_item(tile)?.cast_into::<Handle>() {
            Ok(handle) => Ok(handle.unbind()),
            Err(other) => {
                let loaded = other.into_inner().call_method0(intern!(into.py(), "_loaded"))?;
                Ok(loaded.cast_into::<Handle>()?.unbind())
            }
        };
        let spans = spans(ranges)?;
        let tiles = tiling.0.tiles_of(&spans).map_err(raise)?;
        let needed = tiles.into_iter().map(real).collect::<PyResult<Vec<_>>>()?;
        let own = Vec::from_iter(needed.iter().map(|handle| &handle.get().0));
        let into = elements_of(into, &mut self.arrays)?;
        self.parts.extend(tiling.0.parts(&spans, &own, &into).map_err(raise)?);
        self.handles.extend(needed);
        Ok(())
    }

    /// The same for a field of a step, as all that is to be read.
    fn add_step(&mut self, field: &StepField, ranges: Ranges, into: &Bound<PyAny>) -> PyResult<()> {
        let parts = field.field().parts(&spans(ranges)?, &elements_of(into, &mut self.arrays)?);
        self.step = Some((field.step.clone(), parts.map_err(raise)?));
        Ok(())
    }

    /// With no worker, it is the first handle's.
    fn run(&mut self, py: Python, worker: Option<&Worker>, timeout: Option<f64>) -> PyResult<()> {
        let this = mem::take(self);
        let holder = this.handles.first().map(|handle| handle.get().0.worker());
        let holder = holder.or(this.step.as_ref().map(|(step, _)| step.worker()));
        match worker.map(|it| &it.worker).or(holder) {
            Some(worker) => blocking(py, timeout, |wait| this.fetch(worker, wait)),
            None => Ok(()),
        }
    }

    fn start(&mut self, worker: &Worker, timeout: Option<f64>) -> PyResult<Call> {
        let own = worker.worker.clone();
        let run = move |this: &Self, wait: Wait| this.fetch(&own, wait);
        Call::new(Some(&worker.worker), timeout, mem::take(self), run, |_, _, ()| Ok(()))
    }
}

impl Reading {
    fn fetch(&self, worker: &client::Worker, wait: Wait) -> client::Result<()> {
        if let Some((step, parts)) = &self.step {
            return step.fetch(parts, wait);
        }
        with_own_in_task(worker, &self.handles, wait, |own| {
            moorings_arrays::fetch_parts(worker, own, &self.parts, wait)
        })
    }
}
