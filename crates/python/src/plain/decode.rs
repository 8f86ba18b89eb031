//! Reading a body. An instance is made as by pickle's `NEWOBJ` and `BUILD`.
//!
//! Invariant: the program's own code, which may drop a handle, gets nothing of the body until `exposing` has
//! been called. A plain dataclass or named tuple is made without any.

use std::{iter::once, slice};

use moorings_client::plain::Token;
use pyo3::{
    exceptions::PyTypeError,
    prelude::*,
    types::{PyBool, PyDict, PyFloat, PyInt, PyList, PyString, PyTuple},
};

use super::{Items, MAX_DEPTH, malformed};
use crate::{
    buffers::copy_of,
    classes::{self, Name},
    forks::{Found, intern},
    handle::Handle,
};

/// `exposing` may be called more than once. It is also called before any failure that Python code may have
/// had a part in.
pub fn decode<'py>(
    py: Python<'py>,
    bytes: &[u8],
    handles: &[Bound<'py, Handle>],
    exposing: &mut dyn FnMut() -> PyResult<()>,
) -> PyResult<Bound<'py, PyAny>> {
    let (sequences, instances) = (Items::new(), Items::new());
    let handles = handles.iter();
    let mut decoder =
        Decoder { py, bytes, handles, exposing, has_classes: false, sequences, instances };
    let object = decoder.object(0);
    if object.is_err() && decoder.has_classes {
        (decoder.exposing)()?;
    }
    object
}

struct Decoder<'a, 'py> {
    py: Python<'py>,
    bytes: &'a [u8],
    handles: slice::Iter<'a, Bound<'py, Handle>>,
    exposing: &'a mut dyn FnMut() -> PyResult<()>,
    /// So far. Merely finding one may run Python code, and so a signal's handler.
    has_classes: bool,
    /// The tuples and lists that have ended.
    sequences: Items<'py>,
    /// Kept so that a failure runs no finalizer before `exposing`.
    instances: Items<'py>,
}

impl<'py> Decoder<'_, 'py> {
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
            Token::Bytes(bytes) => copy_of(py, bytes)?,
            Token::Tuple(len) => {
                let tuple = PyTuple::new(py, self.items(len, depth)?)?;
                self.ended(tuple.into_any())
            }
            Token::List(len) => {
                let list = PyList::new(py, self.items(len, depth)?)?;
                self.ended(list.into_any())
            }
            Token::Again(number) => self.sequences.get(number).ok_or_else(malformed)?.clone(),
            Token::Dict(len) => {
                let dict = PyDict::new(py);
                for _ in 0..len {
                    let key = self.object(depth + 1)?;
                    if self.has_classes && !key.is_exact_instance_of::<PyString>() {
                        // It may have its own way to be hashed.
                        (self.exposing)()?;
                    }
                    dict.set_item(key, self.object(depth + 1)?)?;
                }
                dict.into_any()
            }
            Token::Handle => self.handles.next().ok_or_else(malformed)?.clone().into_any(),
            token => self.other(token, depth)?,
        })
    }

    #[inline(never)]
    fn other(&mut self, token: Token, depth: usize) -> PyResult<Bound<'py, PyAny>> {
        let py = self.py;
        self.has_classes = true;
        match token {
            Token::Scalar(dtype) => match Token::read(&mut self.bytes) {
                Some(Token::Bytes(bytes)) => classes::scalar(py, dtype, bytes),
                _ => Err(malformed()),
            },
            Token::Instance(name, arguments) => self.instance(name, arguments, depth),
            Token::Call(name, arguments) => {
                (self.exposing)()?;
                let name = classes::named(py, name)?;
                name.class.bind(py).call1(PyTuple::new(py, self.items(arguments, depth)?)?)
            }
            Token::Global(text) => {
                (self.exposing)()?;
                crate::arrays::module(py)?.call_method1("load", (text, self.object(depth + 1)?))
            }
            _ => Err(malformed()),
        }
    }

    fn ended(&mut self, sequence: Bound<'py, PyAny>) -> Bound<'py, PyAny> {
        self.sequences.push(sequence.clone());
        sequence
    }

    fn items(&mut self, len: usize, depth: usize) -> PyResult<Items<'py>> {
        let mut items = Items::new();
        for _ in 0..len {
            items.push(self.object(depth + 1)?);
        }
        Ok(items)
    }

    fn instance(
        &mut self,
        name: &[u8],
        arguments: usize,
        depth: usize,
    ) -> PyResult<Bound<'py, PyAny>> {
        let py = self.py;
        let name = classes::named(py, name)?;
        let instance = self.new_instance(&name, arguments, depth)?;
        self.instances.push(instance.clone());
        let mut rest = self.bytes;
        if Token::read(&mut rest) != Some(Token::Fields) {
            let state = self.object(depth + 1)?;
            if !state.is_none() {
                (self.exposing)()?;
                set_state(&instance, &state)?;
            }
            return Ok(instance);
        }
        self.bytes = rest;
        let values = self.items(name.fields.len(), depth + 1)?;
        let fill = |dict: &Bound<PyAny>| {
            name.fields.iter().zip(&values).try_for_each(|(key, value)| dict.set_item(key, value))
        };
        match own_setter(&instance)? {
            None => {
                let dict = instance.getattr(intern!(py, "__dict__"))?;
                if !dict.is_exact_instance_of::<PyDict>() {
                    (self.exposing)()?;
                }
                fill(&dict)?
            }
            Some(setter) => {
                (self.exposing)()?;
                let state = PyDict::new(py);
                fill(&state)?;
                setter.call1((state,))?;
            }
        }
        Ok(instance)
    }

    fn new_instance(
        &mut self,
        name: &Name,
        arguments: usize,
        depth: usize,
    ) -> PyResult<Bound<'py, PyAny>> {
        static NEW_OBJECT: Found<PyAny> = Found::new();
        static NEW_TUPLE: Found<PyAny> = Found::new();
        let (py, arguments) = (self.py, self.items(arguments, depth)?);
        let class = name.class.bind(py);
        let new = class.getattr(intern!(py, "__new__"))?;
        let find = || py.get_type::<PyAny>().getattr("__new__");
        if arguments.is_empty() && new.is(NEW_OBJECT.by(py, find)?) {
            return new.call1((class,));
        }
        if name.only_makes_a_tuple(&new, arguments.len()) {
            let find = || py.get_type::<PyTuple>().getattr("__new__");
            return NEW_TUPLE.by(py, find)?.call1((class, PyTuple::new(py, arguments)?));
        }
        (self.exposing)()?;
        let arguments: Items = once(class.clone().into_any()).chain(arguments).collect();
        new.call1(PyTuple::new(py, arguments)?)
    }
}

fn set_state(instance: &Bound<PyAny>, state: &Bound<PyAny>) -> PyResult<()> {
    static INTERN: Found<PyAny> = Found::new();
    let py = instance.py();
    if let Some(setter) = own_setter(instance)? {
        return setter.call1((state,)).map(drop);
    }
    let (attributes, slots) = match state.cast::<PyTuple>() {
        Ok(pair) if pair.len() == 2 => (pair.get_item(0)?, Some(pair.get_item(1)?)),
        _ => (state.clone(), None),
    };
    if !attributes.is_none() {
        let (attributes, dict) =
            (as_dict(&attributes)?, instance.getattr(intern!(py, "__dict__"))?);
        for (mut key, value) in attributes {
            if key.is_exact_instance_of::<PyString>() {
                key = INTERN.import(py, "sys", "intern")?.call1((key,))?;
            }
            dict.set_item(key, value)?;
        }
    }
    let Some(slots) = slots else { return Ok(()) };
    as_dict(&slots)?
        .iter()
        .try_for_each(|(key, value)| instance.setattr(key.cast::<PyString>()?, value))
}

fn as_dict<'a, 'py>(state: &'a Bound<'py, PyAny>) -> PyResult<&'a Bound<'py, PyDict>> {
    state.cast().map_err(|_| PyTypeError::new_err("state is not a dictionary"))
}

/// Through Python's `getattr`, which alone can find nothing without making an exception.
fn own_setter<'py>(instance: &Bound<'py, PyAny>) -> PyResult<Option<Bound<'py, PyAny>>> {
    static GETATTR: Found<PyAny> = Found::new();
    let py = instance.py();
    let (getattr, missing) = (GETATTR.import(py, "builtins", "getattr")?, py.NotImplemented());
    let setter = getattr.call1((instance, intern!(py, "__setstate__"), &missing))?;
    Ok((!setter.is(&missing)).then_some(setter))
}
