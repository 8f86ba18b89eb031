//! The Python modules that the extension calls. The package says which they are as it is imported.
//!
//! They are names and not modules, since a job's thousand processes each load only what they need.

use std::sync::OnceLock;

use pyo3::prelude::*;

/// `moorings._core._hooks` says what each is for.
#[derive(FromPyObject)]
#[pyo3(from_item_all)]
pub struct Hooks {
    pub classes: String,
    pub elements: String,
    pub fused: String,
    pub global_array: String,
    pub pickling: String,
    pub queues: String,
    pub signals: String,
    pub steps: String,
    pub unloaded: String,
    pub values: String,
    pub worker: String,
}

static HOOKS: OnceLock<Hooks> = OnceLock::new();

#[pyfunction]
pub fn register_hooks(hooks: Hooks) {
    HOOKS.get_or_init(|| hooks);
}

pub fn hooks() -> &'static Hooks {
    HOOKS.get().expect("importing the package registers its hooks")
}
