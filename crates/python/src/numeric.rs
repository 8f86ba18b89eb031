//! The commonest value, a contiguous NumPy array of plain numbers, packed and unpacked without Python.
//!
//! A rank has usually just woken, so each line that the interpreter runs misses the cache.
//!
//! Invariant: it gives what `moorings._core._values` would, or nothing.

use std::sync::OnceLock;

use moorings_client::{Description, Order};
use pyo3::{
    buffer::PyUntypedBuffer,
    prelude::*,
    types::{PyDict, PyTuple},
};

use crate::{
    buffers::Buffer,
    forks::{Found, intern},
};

/// The commonest first.
const TYPE_CHARACTERS: [&str; 14] =
    ["d", "f", "B", "l", "i", "D", "F", "?", "b", "h", "H", "I", "L", "e"];

struct NumPy {
    ndarray: Py<PyAny>,
    /// Each is the one object that NumPy has for it, and comes with its `str`.
    dtypes: Vec<(Py<PyAny>, String)>,
}

impl NumPy {
    /// Only if the program has imported it.
    fn get(py: Python) -> Option<&'static Self> {
        static NUMPY: OnceLock<NumPy> = OnceLock::new();
        if NUMPY.get().is_none() {
            _ = NUMPY.set(Self::find(py).ok()?);
        }
        NUMPY.get()
    }

    /// It runs no Python code, so it swallows no interruption.
    fn find(py: Python) -> PyResult<Self> {
        let numpy = MODULES.import(py, "sys", "modules")?.as_any().get_item("numpy")?;
        let dtype = |character| {
            let dtype = numpy.call_method1("dtype", (character,))?;
            let code = dtype.getattr("str")?.extract()?;
            Ok((dtype.unbind(), code))
        };
        let dtypes = TYPE_CHARACTERS.into_iter().map(dtype).collect::<PyResult<_>>()?;
        Ok(Self { ndarray: numpy.getattr("ndarray")?.unbind(), dtypes })
    }
}

/// It is found on import, since importing may run Python code.
static MODULES: Found<PyDict> = Found::new();

pub fn find_modules(py: Python) -> PyResult<()> {
    MODULES.import(py, "sys", "modules").map(drop)
}

/// Its elements as one part, and its meta.
#[pyfunction]
pub fn pack_numeric(value: Bound<PyAny>) -> Option<(Bound<PyAny>, Vec<u8>)> {
    let py = value.py();
    let numpy = NumPy::get(py).filter(|numpy| value.is_exact_instance(numpy.ndarray.bind(py)))?;
    let own = value.getattr(intern!(py, "dtype")).ok()?;
    let (_, dtype) = numpy.dtypes.iter().find(|(dtype, _)| own.is(dtype))?;
    let buffer = PyUntypedBuffer::get(&value).ok()?;
    // Only the strides tell the order of a single row.
    if buffer.shape().is_empty() || buffer.shape().iter().any(|length| *length < 2) {
        return None;
    }
    let (part, order) = match buffer.is_c_contiguous() {
        true => (value, Order::C),
        false if buffer.is_fortran_contiguous() => {
            (value.getattr(intern!(py, "T")).ok()?, Order::Fortran)
        }
        false => return None,
    };
    let shape = buffer.shape().iter().map(|length| *length as u64).collect();
    Some((part, Description::Array { dtype, shape, order }.to_meta()))
}

/// What makes a value's bytes into the array that its meta describes.
pub fn unpacker<'py>(
    py: Python<'py>,
    meta: &[u8],
) -> Option<impl FnOnce(Buffer) -> PyResult<Bound<'py, PyAny>> + use<'py>> {
    let description = Description::from_meta(meta).ok().filter(|it| it.to_meta() == meta)?;
    let Description::Array { dtype, shape, order } = description else { return None };
    // These may be pivots, which Python sees to.
    let numpy = NumPy::get(py).filter(|_| !dtype.ends_with("i4"))?;
    let (dtype, _) = numpy.dtypes.iter().find(|(_, code)| code == dtype)?;
    let order = if order == Order::C { intern!(py, "C") } else { intern!(py, "F") };
    Some(move |buffer| {
        numpy.ndarray.bind(py).call1((PyTuple::new(py, shape)?, dtype, buffer, 0, py.None(), order))
    })
}
