//! A direct encoding for the commonest bodies: trees of `None`, `bool`, `int`, `float`, `str`,
//! `bytes`, `tuple`, `list`, `dict` and handles. Anything else, or anything that is reached twice
//! and so has an identity to keep, is left to pickle. See `journal/python-messages.md`.

use moorings_client::plain::Token;
use pyo3::prelude::*;
use pyo3::types::{PyBool, PyBytes, PyDict, PyFloat, PyInt, PyList, PyString, PyTuple};
use rustc_hash::FxHashSet;

use crate::errors::BadMessage;
use crate::handle::Handle;

const MAX_DEPTH: usize = 32;
/// Repeating a longer string could make the encoding far larger than the object.
const MAX_REPEATED_BYTES: usize = 256;

/// Appends `body` to `out` and returns its handles, or `None` if it is not plain.
pub fn encode<'py>(body: &Bound<'py, PyAny>, out: &mut Vec<u8>) -> Option<Vec<Bound<'py, Handle>>> {
    let mut encoder = Encoder { out, handles: Vec::new(), seen: FxHashSet::default() };
    encoder.object(body, 0)?;
    Some(encoder.handles)
}

struct Encoder<'a, 'py> {
    out: &'a mut Vec<u8>,
    handles: Vec<Bound<'py, Handle>>,
    seen: FxHashSet<usize>,
}

impl<'py> Encoder<'_, 'py> {
    fn object(&mut self, object: &Bound<'py, PyAny>, depth: usize) -> Option<()> {
        if let Ok(handle) = object.cast_exact::<Handle>() {
            Token::Handle.write(self.out);
            self.handles.push(handle.clone());
        } else if let Ok(text) = object.cast_exact::<PyString>() {
            Token::Str(self.string(text.to_str().ok()?.as_bytes(), object, depth)?).write(self.out);
        } else if let Ok(int) = object.cast_exact::<PyInt>() {
            Token::Int(int.extract().ok()?).write(self.out);
        } else if let Ok(float) = object.cast_exact::<PyFloat>() {
            Token::Float(float.value()).write(self.out);
        } else if object.is_none() {
            Token::None.write(self.out);
        } else if let Ok(flag) = object.cast_exact::<PyBool>() {
            if flag.is_true() { Token::True } else { Token::False }.write(self.out);
        } else if let Ok(bytes) = object.cast_exact::<PyBytes>() {
            Token::Bytes(self.string(bytes.as_bytes(), object, depth)?).write(self.out);
        } else if let Ok(tuple) = object.cast_exact::<PyTuple>() {
            self.first_visit(object, depth)?;
            Token::Tuple(tuple.len()).write(self.out);
            tuple.iter().try_for_each(|item| self.object(&item, depth + 1))?;
        } else if let Ok(list) = object.cast_exact::<PyList>() {
            self.first_visit(object, depth)?;
            Token::List(list.len()).write(self.out);
            list.iter().try_for_each(|item| self.object(&item, depth + 1))?;
        } else {
            let dict = object.cast_exact::<PyDict>().ok()?;
            self.first_visit(object, depth)?;
            Token::Dict(dict.len()).write(self.out);
            for (key, value) in dict {
                self.object(&key, depth + 1)?;
                self.object(&value, depth + 1)?;
            }
        }
        Some(())
    }

    fn string<'b>(&mut self, bytes: &'b [u8], of: &Bound<PyAny>, depth: usize) -> Option<&'b [u8]> {
        if bytes.len() > MAX_REPEATED_BYTES {
            self.first_visit(of, depth)?;
        }
        Some(bytes)
    }

    /// The root is not recorded, which spares a flat body the allocation. A cycle through the root
    /// is caught on its second lap.
    fn first_visit(&mut self, object: &Bound<PyAny>, depth: usize) -> Option<()> {
        (depth == 0 || depth < MAX_DEPTH && self.seen.insert(object.as_ptr().addr())).then_some(())
    }
}

pub fn decode<'py>(
    py: Python<'py>,
    bytes: &[u8],
    handles: impl Iterator<Item = Handle>,
) -> PyResult<Bound<'py, PyAny>> {
    Decoder { py, bytes, handles }.object(0)
}

struct Decoder<'a, 'py, Handles> {
    py: Python<'py>,
    bytes: &'a [u8],
    handles: Handles,
}

impl<'py, Handles: Iterator<Item = Handle>> Decoder<'_, 'py, Handles> {
    fn object(&mut self, depth: usize) -> PyResult<Bound<'py, PyAny>> {
        let py = self.py;
        Ok(match Token::read(&mut self.bytes).ok_or_else(malformed)? {
            _ if depth > MAX_DEPTH => return Err(malformed()),
            Token::None => py.None().into_bound(py),
            Token::False => PyBool::new(py, false).to_owned().into_any(),
            Token::True => PyBool::new(py, true).to_owned().into_any(),
            Token::Int(int) => PyInt::new(py, int).into_any(),
            Token::Float(float) => PyFloat::new(py, float).into_any(),
            Token::Str(text) => PyString::from_bytes(py, text)?.into_any(),
            Token::Bytes(bytes) => PyBytes::new(py, bytes).into_any(),
            Token::Tuple(len) => PyTuple::new(py, self.items(len, depth)?)?.into_any(),
            Token::List(len) => PyList::new(py, self.items(len, depth)?)?.into_any(),
            Token::Dict(len) => {
                let dict = PyDict::new(py);
                for _ in 0..len {
                    dict.set_item(self.object(depth + 1)?, self.object(depth + 1)?)?;
                }
                dict.into_any()
            }
            Token::Handle => Bound::new(py, self.handles.next().ok_or_else(malformed)?)?.into_any(),
        })
    }

    fn items(&mut self, len: usize, depth: usize) -> PyResult<Vec<Bound<'py, PyAny>>> {
        (0..len).map(|_| self.object(depth + 1)).collect()
    }
}

pub fn malformed() -> PyErr {
    BadMessage::new_err("the body is malformed; check that its sender runs this version")
}
