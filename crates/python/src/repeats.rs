//! A stream knows a repeat by its bytes, but one object need not pickle alike twice.
//!
//! So a call that may be a repeat is given the earlier call's bytes, if a reader would make the same object of both.

use std::sync::{Arc, Mutex};

use pyo3::prelude::*;

use crate::{
    body, errors::is_interruption, forks::Found, handle::Handle, hooks::hooks, lock,
    teams::is_from_a_handler,
};

/// The bytes of a writer's last object, with its step. It is locked only with the GIL.
#[derive(Clone, Default)]
pub struct LastBytes(Arc<Mutex<Option<Given>>>);

type Given = (Option<i64>, Arc<Vec<u8>>);

impl LastBytes {
    pub fn of_step(&self, step: Option<i64>) -> Option<Arc<Vec<u8>>> {
        lock(&self.0).as_ref().filter(|it| it.0 == step).map(|it| it.1.clone())
    }

    pub fn set(&self, step: Option<i64>, bytes: Arc<Vec<u8>>) {
        *lock(&self.0) = Some((step, bytes));
    }

    pub fn clear(&self) {
        *lock(&self.0) = None;
    }
}

/// Whether `earlier` is other bytes for the same object. One that can't be compared is taken to differ.
pub fn is_respelt(
    py: Python,
    earlier: &[u8],
    bytes: &[u8],
    handles: &[Bound<Handle>],
) -> PyResult<bool> {
    static LIKENESS: Found<PyAny> = Found::new();
    let likeness = |bytes| {
        let copies = &mut body::copies_of(handles.iter().map(|it| &it.get().0))?;
        let object = body::decode(py, bytes, copies)?.object;
        LIKENESS.import(py, &hooks().likeness, "likeness")?.call1((object,))
    };
    if earlier == bytes {
        return Ok(false);
    }
    match likeness(earlier).and_then(|earlier| earlier.eq(likeness(bytes)?)) {
        Err(error) if is_interruption(py, &error) || is_from_a_handler(py, &error)? => Err(error),
        is_same => Ok(is_same.unwrap_or(false)),
    }
}
