//! Which running frames are those of an unpickler's `find_class`, so that their callers are its caller.
//!
//! The audit event does not say whose look-up it is. So a frame is known by its name, or by running what some
//! unpickler has as its `find_class`.
//!
//! Invariant: a frame's variables are read only if its code suggests that it works for a `find_class`. Before
//! Python 3.13, that keeps their present values alive until the frame ends.

use std::iter;

use pyo3::{
    prelude::*,
    types::{PyDict, PyFunction, PyTuple, PyType},
};

use crate::{
    caller::{code_of, name_of},
    forks::{Found, intern},
};

/// The frames, from this one up, that an unpickler has called as its `find_class`. Some may come twice.
pub fn entries_above<'py>(frame: &Bound<'py, PyAny>) -> Vec<Bound<'py, PyAny>> {
    let py = frame.py();
    let named = iter::successors(entry_to_find_class(frame), |entry| {
        entry_to_find_class(&entry.getattr(intern!(py, "f_back")).ok()?)
    });
    let known = [of_classes(py), of_instances_in(frame)].into_iter().flatten().flatten();
    let known = Vec::from_iter(known.filter_map(Entry::of));
    let runs_one = |frame: &Bound<PyAny>| {
        let code = code_of(frame);
        known.iter().any(|entry| entry.code.is(&code) && entry.is_run_by(frame).unwrap_or(false))
    };
    named.chain(stack_from(frame).filter(runs_one)).collect()
}

/// The one in C, and the one in Python.
pub fn unpicklers(py: Python<'_>) -> PyResult<&Bound<'_, PyTuple>> {
    static UNPICKLERS: Found<PyTuple> = Found::new();
    UNPICKLERS.by(py, || {
        let pickle = py.import("pickle")?;
        PyTuple::new(py, [pickle.getattr("Unpickler")?, pickle.getattr("_Unpickler")?])
    })
}

/// What each subclass of those has as its `find_class`. No descriptor is asked, as that could run Python.
fn of_classes(py: Python<'_>) -> PyResult<Vec<Bound<'_, PyAny>>> {
    let subclasses = py.get_type::<PyType>().getattr(intern!(py, "__subclasses__"))?;
    let (mut bases, mut found) = (Vec::from_iter(unpicklers(py)?), Vec::new());
    while let Some(base) = bases.pop() {
        for class in subclasses.call1((base,))?.try_iter()? {
            let class = class?.cast_into::<PyType>()?;
            found.extend(class.mro().iter().find_map(|class| {
                let own = class.getattr(intern!(py, "__dict__")).ok()?;
                own.get_item(intern!(py, "find_class")).ok()
            }));
            bases.push(class.into_any());
        }
    }
    Ok(found)
}

/// What the unpicklers in this frame's variables have as theirs, if it calls a `find_class` and no unpickler.
fn of_instances_in<'py>(frame: &Bound<'py, PyAny>) -> PyResult<Vec<Bound<'py, PyAny>>> {
    let (py, name) = (frame.py(), intern!(frame.py(), "find_class"));
    let names = code_of(frame).getattr(intern!(py, "co_names"))?;
    if !names.contains(name)? || names.contains("load")? || names.contains("loads")? {
        return Ok(Vec::new());
    }
    let mut found = Vec::new();
    let variables = frame.getattr("f_locals")?.call_method0("values")?;
    for variable in variables.try_iter()?.collect::<PyResult<Vec<_>>>()? {
        if variable.get_type().is_subclass(unpicklers(py)?)? {
            found.push(variable.getattr(name)?);
        }
    }
    Ok(found)
}

/// The first Python that runs when some `find_class` is called.
struct Entry<'py> {
    function: Bound<'py, PyAny>,
    code: Bound<'py, PyAny>,
    /// If the function is the `__call__` of this.
    object: Option<Bound<'py, PyAny>>,
}

impl<'py> Entry<'py> {
    /// It looks through methods, partial applications and native decorators.
    fn of(callable: Bound<'py, PyAny>) -> Option<Self> {
        /// Or an object that wraps itself would never end.
        const MOST_LAYERS: usize = 16;
        let py = callable.py();
        let inside = |outer: &Bound<'py, PyAny>| {
            ["__func__", "func", "__wrapped__"].iter().find_map(|name| outer.getattr(name).ok())
        };
        let (mut layer, mut object) = (callable, None);
        for _ in 0..MOST_LAYERS {
            if layer.is_instance_of::<PyFunction>() {
                let code = layer.getattr(intern!(py, "__code__")).ok()?;
                return Some(Self { function: layer, code, object });
            }
            match layer.get_type().getattr(intern!(py, "__call__")) {
                Ok(call) if call.is_instance_of::<PyFunction>() => {
                    (layer, object) = (call, Some(layer));
                }
                _ => layer = inside(&layer)?,
            }
        }
        None
    }

    /// For a frame that has its code, as all that one decorator has wrapped do.
    fn is_run_by(&self, frame: &Bound<PyAny>) -> PyResult<bool> {
        match &self.object {
            Some(object) => Ok(first_argument_in(frame)?.is(object)),
            None => wraps_the_same(frame, &self.function),
        }
    }
}

fn stack_from<'py>(frame: &Bound<'py, PyAny>) -> impl Iterator<Item = Bound<'py, PyAny>> {
    let py = frame.py();
    iter::successors(Some(frame.clone()), move |frame| frame.getattr(intern!(py, "f_back")).ok())
        .take_while(|frame| !frame.is_none())
}

/// This frame, and the few that are next above it.
fn frames_from<'py>(frame: &Bound<'py, PyAny>) -> impl Iterator<Item = Bound<'py, PyAny>> {
    /// Further up, a function of that name may have nothing to do with unpicklers.
    const MOST_FRAMES: usize = 8;
    stack_from(frame).take(MOST_FRAMES)
}

/// The frame of what an unpickler has as its `find_class`, if this frame is that or works for it.
///
/// With a decorator it has another name, but the method that it wraps shows whose it is.
fn entry_to_find_class<'py>(frame: &Bound<'py, PyAny>) -> Option<Bound<'py, PyAny>> {
    let name = intern!(frame.py(), "find_class");
    let method = frames_from(frame)
        .find(|frame| name_of(frame).and_then(|its| its.eq(name)).unwrap_or(false))?;
    let entry = first_argument_in(&method).and_then(|unpickler| unpickler.getattr(name));
    Some(entry.ok().and_then(|entry| frame_of(&entry, &method)).unwrap_or(method))
}

fn first_argument_in<'py>(frame: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
    let (code, variables) = (frame.getattr("f_code")?, frame.getattr("f_locals")?);
    let names = code.getattr("co_varnames")?;
    if code.getattr("co_argcount")?.is_truthy()? {
        return variables.get_item(names.get_item(0)?);
    }
    variables.get_item(names.get_item(code.getattr("co_kwonlyargcount")?)?)?.get_item(0)
}

/// The nearest that runs this function. All of one decorator's wrappers have the same code.
fn frame_of<'py>(
    function: &Bound<'py, PyAny>,
    from: &Bound<'py, PyAny>,
) -> Option<Bound<'py, PyAny>> {
    let code = function.getattr("__code__").ok()?;
    let with_code = || frames_from(from).filter(|frame| code_of(frame).is(&code));
    with_code()
        .find(|frame| wraps_the_same(frame, function).unwrap_or(false))
        .or_else(|| with_code().next())
}

/// Whether a frame with this function's code has its closure, and the callables of its defaults.
fn wraps_the_same(frame: &Bound<PyAny>, function: &Bound<PyAny>) -> PyResult<bool> {
    let (py, code) = (frame.py(), code_of(frame));
    let items = |of: &Bound<'_, PyAny>, name| -> PyResult<Vec<Py<PyAny>>> {
        Ok(of.getattr(name)?.extract::<Option<_>>()?.unwrap_or_default())
    };
    let (defaults, own) = (PyDict::new(py), PyDict::new(py));
    let positional = items(&code, "co_varnames")?;
    let positional = positional.iter().take(code.getattr("co_argcount")?.extract()?);
    for (name, default) in
        iter::zip(positional.rev(), items(function, "__defaults__")?.iter().rev())
    {
        defaults.set_item(name, default)?;
    }
    if let Ok(by_keyword) = function.getattr("__kwdefaults__")?.cast::<PyDict>() {
        defaults.update(by_keyword.as_mapping())?;
    }
    for (name, default) in defaults.iter().filter(|(_, value)| value.is_callable()) {
        own.set_item(name, default)?;
    }
    for (name, cell) in iter::zip(items(&code, "co_freevars")?, items(function, "__closure__")?) {
        if let Ok(content) = cell.getattr(py, "cell_contents") {
            own.set_item(name, content)?;
        }
    }
    let variables = frame.getattr("f_locals")?;
    Ok(own.iter().all(|(name, value)| variables.get_item(name).is_ok_and(|its| its.is(&value))))
}
