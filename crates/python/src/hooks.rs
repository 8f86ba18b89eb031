//! The Python modules that the extension calls. The package says which they are as it is imported.
//!
//! They are names and not modules, since a job's thousand processes each load only what they need.

use std::sync::OnceLock;

use pyo3::prelude::*;

/// `moorings._core._hooks` says what each is for.
pub struct Hooks {
    pub classes: String,
    pub elements: String,
    pub fused: String,
    pub global_array: String,
    pub likeness: String,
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
pub fn register_hooks(modules: &Bound<PyAny>) -> PyResult<()> {
    let name = |role| modules.get_item(role)?.extract::<String>();
    let hooks = Hooks {
        classes: name("classes")?,
        elements: name("elements")?,
        fused: name("fused")?,
        global_array: name("global_array")?,
        likeness: name("likeness")?,
        pickling: name("pickling")?,
        queues: name("queues")?,
        signals: name("signals")?,
        steps: name("steps")?,
        unloaded: name("unloaded")?,
        values: name("values")?,
        worker: name("worker")?,
    };
    HOOKS.get_or_init(|| hooks);
    Ok(())
}

pub fn hooks() -> &'static Hooks {
    HOOKS.get().expect("importing the package registers its hooks")
}
