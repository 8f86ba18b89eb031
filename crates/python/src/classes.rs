//! What `moorings._core._classes` has found out about the classes in messages.
//!
//! A program may change or replace a class at any time, and pickle would notice. So whatever is
//! remembered here is checked before each use, and found out again if it no longer holds.

use std::{
    borrow::Borrow,
    collections::HashMap,
    hash::Hash,
    sync::{Arc, Mutex},
};

use pyo3::{
    prelude::*,
    pybacked::PyBackedBytes,
    types::{PyDict, PyString, PyTuple, PyType, PyWeakrefReference},
};
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::{
    buffers::ScalarMaker,
    forks::{Found, intern},
    hooks::hooks,
    lock,
};

/// There is only one of each, as there is only one empty tuple, so they stay shared by themselves.
pub const NUMPY_BOOL: &[u8] = b"|b1";

/// A class, and where pickle looks for it.
pub struct Name {
    pub class: Py<PyType>,
    module: Py<PyString>,
    qualname: Py<PyString>,
    /// The parts of `qualname`.
    path: Vec<Py<PyString>>,
    /// The keys that most instances' `__dict__` will have.
    pub fields: Vec<Py<PyString>>,
    /// A named tuple's own `__new__`, and how many items it takes.
    tuple_maker: Option<(Py<PyAny>, usize)>,
}

impl<'py> FromPyObject<'_, 'py> for Name {
    type Error = PyErr;

    fn extract(name: Borrowed<'_, 'py, PyAny>) -> PyResult<Self> {
        let py = name.py();
        let (class, module, qualname, fields): (_, _, Py<PyString>, Vec<String>) =
            name.extract()?;
        let intern = |text: &str| PyString::intern(py, text).unbind();
        let path = qualname.to_str(py)?.split('.').map(intern).collect();
        let fields = fields.iter().map(|field| intern(field)).collect();
        Ok(Self { class, module, qualname, path, fields, tuple_maker: None })
    }
}

impl Name {
    /// Whether the class's `new` does with so many arguments just what `tuple.__new__` does.
    pub fn only_makes_a_tuple(&self, new: &Bound<PyAny>, arguments: usize) -> bool {
        self.tuple_maker.as_ref().is_some_and(|(maker, len)| new.is(maker) && *len == arguments)
    }

    fn still_finds_class(&self, py: Python) -> PyResult<bool> {
        static MODULES: Found<PyDict> = Found::new();
        let module = MODULES.import(py, "sys", "modules")?.get_item(&self.module)?;
        // A worker that has just woken misses the cache a dozen times more in `getattr`.
        if let (Some(module), [name]) = (&module, &self.path[..])
            && let Ok(module) = module.cast_exact::<PyModule>()
            && module.dict().get_item(name)?.is_some_and(|found| found.is(&self.class))
        {
            return Ok(true);
        }
        let found = self.path.iter().fold(module, |outer, part| outer?.getattr(part).ok());
        Ok(found.is_some_and(|found| found.is(&self.class)))
    }
}

/// The fields are explained in `moorings._core._classes.Plan`.
pub struct Plan {
    pub name: Name,
    pub pickled_name: PyBackedBytes,
    pub is_called: bool,
    pub is_singleton: bool,
    pub is_tuple: bool,
    pub has_dict: bool,
    pub get_slots: Option<Py<PyAny>>,
    mro: Py<PyTuple>,
    hooks: Vec<Hook>,
}

/// As a tuple, since PyO3 would keep the fields' names in cells that a forked child can hang in.
impl<'py> FromPyObject<'_, 'py> for Plan {
    type Error = PyErr;

    fn extract(plan: Borrowed<'_, 'py, PyAny>) -> PyResult<Self> {
        let (
            name,
            pickled_name,
            mro,
            hooks,
            is_called,
            is_singleton,
            is_tuple,
            has_dict,
            get_slots,
        ) = plan.extract()?;
        Ok(Self {
            name,
            pickled_name,
            is_called,
            is_singleton,
            is_tuple,
            has_dict,
            get_slots,
            mro,
            hooks,
        })
    }
}

/// A namespace, a name, and what it had under that name.
#[derive(FromPyObject)]
struct Hook(Py<PyAny>, Py<PyString>, Option<Py<PyAny>>);

impl Plan {
    fn still_holds(&self, py: Python) -> PyResult<bool> {
        for Hook(namespace, name, hook) in &self.hooks {
            let is_unchanged = match hook {
                None => !namespace.bind(py).contains(name)?,
                Some(hook) => namespace.bind(py).get_item(name).is_ok_and(|now| now.is(hook)),
            };
            if !is_unchanged {
                return Ok(false);
            }
        }
        let class = self.name.class.bind(py);
        // Built-in classes have no hooks to watch, and can't be changed.
        let is_unchanged = self.hooks.is_empty()
            || class.getattr(intern!(py, "__mro__"))?.is(&self.mro)
                && class.getattr(intern!(py, "__module__"))?.is(&self.name.module)
                && class.getattr(intern!(py, "__qualname__"))?.is(&self.name.qualname);
        Ok(is_unchanged && self.name.still_finds_class(py)?)
    }
}

/// How a class's instances are written.
pub enum Form {
    Pickled,
    /// With this dtype.
    Scalar(PyBackedBytes),
    Instance(Plan),
}

pub struct Sendable {
    class: Py<PyType>,
    pub form: Form,
}

impl Sendable {
    fn new(instance: &Bound<PyAny>) -> PyResult<Self> {
        let (class, helpers) = (instance.get_type(), instance.py().import(&hooks().classes)?);
        let form = if has_reducer(&class)? {
            Form::Pickled
        } else if let Some(dtype) = helpers.call_method1("scalar_code", (instance,))?.extract()? {
            Form::Scalar(dtype)
        } else {
            let plan: Option<Plan> = helpers.call_method1("plan_for", (instance,))?.extract()?;
            plan.map_or(Form::Pickled, Form::Instance)
        };
        Ok(Self { class: class.unbind(), form })
    }

    pub fn is_class_of(&self, instance: &Bound<PyAny>) -> bool {
        self.class.as_ptr() == instance.get_type_ptr().cast()
    }

    fn still_holds(&self, py: Python) -> PyResult<bool> {
        Ok(match &self.form {
            Form::Pickled => true,
            Form::Scalar(_) => !has_reducer(self.class.bind(py))?,
            Form::Instance(plan) => !has_reducer(self.class.bind(py))? && plan.still_holds(py)?,
        })
    }
}

fn has_reducer(class: &Bound<PyType>) -> PyResult<bool> {
    static REDUCERS: Found<PyDict> = Found::new();
    REDUCERS.import(class.py(), "copyreg", "dispatch_table")?.contains(class)
}

/// Whether an instance with these attributes has its own say in how it is pickled.
pub fn has_hooks(attributes: &Bound<PyDict>) -> PyResult<bool> {
    static HOOKS: Found<PyTuple> = Found::new();
    let mut hooks = HOOKS.import(attributes.py(), &hooks().classes, "HOOKS")?.iter();
    hooks.try_fold(false, |found, hook| Ok(found || attributes.contains(hook)?))
}

/// An entry keeps its class alive, so no other can have that address.
static BY_ADDRESS: Cache<usize, Sendable> = Cache::new();

/// What [`of`] has found, if that still holds and needs no pickle.
pub fn known(instance: &Bound<PyAny>) -> PyResult<Option<Arc<Sendable>>> {
    match BY_ADDRESS.get(&instance.get_type_ptr().addr()) {
        Some(known) if known.still_holds(instance.py())? => Ok(Some(known)),
        _ => Ok(None),
    }
}

/// For a class that is not [`known`].
pub fn of(instance: &Bound<PyAny>) -> PyResult<Arc<Sendable>> {
    // No module need hold these classes, and they may have handles in them.
    static PICKLED: Cache<usize, Py<PyWeakrefReference>> = Cache::new();
    let (py, address) = (instance.py(), instance.get_type_ptr().addr());
    let class = instance.get_type();
    let pickled = PICKLED.get(&address).and_then(|weak| weak.bind(py).upgrade());
    if pickled.is_some_and(|pickled| pickled.is(&class)) {
        return Ok(Arc::new(Sendable { class: class.unbind(), form: Form::Pickled }));
    }
    let found = Sendable::new(instance)?;
    if matches!(found.form, Form::Pickled) {
        PICKLED.insert(address, PyWeakrefReference::new(&class)?.unbind());
        return Ok(Arc::new(found));
    }
    Ok(BY_ADDRESS.insert(address, found))
}

/// This process's class for a sender's [`Plan::pickled_name`].
pub fn named(py: Python, pickled_name: &[u8]) -> PyResult<Arc<Name>> {
    static NAMES: Cache<Box<[u8]>, Name> = Cache::new();
    match NAMES.get(pickled_name) {
        Some(name) if name.still_finds_class(py)? => Ok(name),
        _ => {
            let name = py.import(&hooks().pickling)?.call_method1("load_name", (pickled_name,))?;
            let mut name: Name = name.extract()?;
            name.tuple_maker = py
                .import(&hooks().classes)?
                .call_method1("tuple_maker", (&name.class,))?
                .extract()?;
            Ok(NAMES.insert(pickled_name.into(), name))
        }
    }
}

pub fn scalar<'py>(py: Python<'py>, dtype: &[u8], bytes: &[u8]) -> PyResult<Bound<'py, PyAny>> {
    static MAKERS: Cache<Box<[u8]>, ScalarMaker> = Cache::new();
    static TRUTHS: Found<PyTuple> = Found::new();
    if let (NUMPY_BOOL, [byte]) = (dtype, bytes) {
        let find =
            || py.import(&hooks().classes)?.call_method0("truths")?.extract().map_err(PyErr::from);
        return TRUTHS.by(py, find)?.get_item(usize::from(*byte != 0));
    }
    let maker = match MAKERS.get(dtype) {
        Some(maker) => maker,
        None => {
            let sample = py.import(&hooks().classes)?.call_method1("scalar_sample", (dtype,))?;
            MAKERS.insert(dtype.into(), ScalarMaker::of(&sample)?)
        }
    };
    maker.make(py, bytes)
}

/// Starts again when it is full, since a program may make classes without end.
struct Cache<K, V>(Mutex<FxHashMap<K, Arc<V>>>);

impl<K: Hash + Eq, V> Cache<K, V> {
    const CAPACITY: usize = 1024;

    const fn new() -> Self {
        Self(Mutex::new(HashMap::with_hasher(FxBuildHasher)))
    }

    fn get<Q: Hash + Eq + ?Sized>(&self, key: &Q) -> Option<Arc<V>>
    where
        K: Borrow<Q>,
    {
        lock(&self.0).get(key).cloned()
    }

    fn insert(&self, key: K, value: V) -> Arc<V> {
        let value = Arc::new(value);
        let mut entries = lock(&self.0);
        let _forgotten = (entries.len() >= Self::CAPACITY).then(|| std::mem::take(&mut *entries));
        let _replaced = entries.insert(key, value.clone());
        // First, because dropping an entry may run Python.
        drop(entries);
        value
    }
}
