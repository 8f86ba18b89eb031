//! A direct encoding for the commonest bodies: trees of `None`, `bool`, `int`, `float`, `str`,
//! `bytes`, `tuple`, `list`, `dict`, handles, NumPy's numbers, enumerations, dates, sets, and
//! instances of classes that leave their pickling to Python, such as dataclasses and named tuples.
//!
//! What arrives is what pickle would give. Anything else is left to pickle. So is anything but a tuple or a list
//! that is reached twice, and so has an identity to keep. See
//! `journal/decisions/python-classes.md`.

mod decode;
mod encode;

use pyo3::prelude::*;
use smallvec::SmallVec;

pub use self::{decode::decode, encode::encode};
use crate::errors::BadMessage;

const MAX_DEPTH: usize = 32;

type Items<'py> = SmallVec<[Bound<'py, PyAny>; 12]>;

pub fn malformed() -> PyErr {
    BadMessage::new_err("the body is malformed; check that its sender runs this version")
}
