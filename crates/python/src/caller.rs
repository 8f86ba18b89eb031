//! Seeing how the call of an unpickler ends, from inside it.
//!
//! Only a trace function is told of that: the next event in the calling frame is either the call's
//! exception or the instruction after it. So the thread is traced until then. A debugger or a coverage
//! tool that was tracing it is passed every event meanwhile, and is put back afterwards.
//!
//! An unpickler may be at work for an outer one, which has no handle of its own, and leaves no frame. But it
//! can call nothing that it has not looked up, and an audit hook is told of that. So its caller is [`Tagged`],
//! until the [`Lookup`] shows that it has ended.
//!
//! Python 3.11 reads a trace function, may then run a finalizer, and only then calls the function, with no
//! reference of its own. That finalizer may come here. So none is freed for having been replaced.
//!
//! None of this is Python, so no signal's handler runs in the middle of it, but only once a watch is set.

use std::{
    iter, mem, process,
    sync::{
        Arc, Mutex, Weak,
        atomic::{AtomicI64, AtomicU32, AtomicU64, Ordering::Relaxed},
    },
};

use pyo3::{
    exceptions::{PyMemoryError, PyTypeError},
    ffi,
    prelude::*,
    types::{PyDict, PyList, PyString},
};

use crate::{
    body,
    errors::{Handlers, has_waited_in_vain, is_from_look, is_interruption},
    exit, find_class,
    forks::{Found, intern},
    lock,
};

/// Python 3.13 lets a process turn tracing on and off only 2^23 times. After most of those, it stays on.
static STOPS_LEFT: AtomicU64 = AtomicU64::new(u64::MAX);
const STOPS_SINCE_3_13: u64 = 8_000_000;

/// The process that has imported this module, which a forked child has not.
static IMPORTED_BY: AtomicU32 = AtomicU32::new(0);

/// Wants to know how a call ends. It is dropped untold if a debugger takes the frame over meanwhile.
pub trait Waiter: Send + Sync {
    fn is_waiting(&self) -> bool;
    /// Its unpickler has ended well, though the call that it was in may not have.
    fn is_complete(&self) -> bool;
    /// It has made its result, which only Python's look at the end of the call can throw away.
    fn is_for_one_look(&self) -> bool {
        false
    }
    fn handlers(&self) -> &Handlers;
    fn on_end(&self, is_interrupted: bool);
    /// Gives all that it waits with to one that waits for an outer call.
    fn pass_on(&self, py: Python) -> PyResult<Arc<dyn Waiter>>;
}

/// A frame's address, and the instruction that it is at.
pub type Line = Option<(usize, i64)>;

/// That of the frame which is so many calls above the running one. This runs no Python, and no audit hook.
#[allow(unsafe_code)]
pub fn line_above(py: Python, calls: usize) -> Line {
    // SAFETY: this thread has the GIL, and the result is null or a borrowed frame.
    let running = unsafe { Bound::from_borrowed_ptr_or_opt(py, ffi::PyEval_GetFrame().cast()) };
    let frame = (0..calls).try_fold(running?, |frame, _| {
        frame.getattr(intern!(py, "f_back")).ok().filter(|above| !above.is_none())
    })?;
    Some((frame.as_ptr().addr(), instruction_of(&frame).ok()?))
}

/// Whether a frame above the running one is at that line. This runs no Python either.
#[allow(unsafe_code)]
pub fn is_called_from(py: Python, line: Line) -> bool {
    // SAFETY: as in `line_above`.
    let running = unsafe { Bound::from_borrowed_ptr_or_opt(py, ffi::PyEval_GetFrame().cast()) };
    let above = |frame: &Bound<PyAny>| {
        let above = frame.getattr(intern!(py, "f_back")).ok().filter(|above| !above.is_none());
        above.map(|above| above.unbind().into_bound(py))
    };
    let Some((address, instruction)) = line else { return false };
    iter::successors(running, above)
        .skip(1)
        .find(|frame| frame.as_ptr().addr() == address)
        .is_some_and(|frame| instruction_of(&frame).is_ok_and(|at| at == instruction))
}

/// The frame that has called the unpickler which is at work, if Python has.
pub struct Caller<'py>(Option<Bound<'py, PyAny>>);

impl<'py> Caller<'py> {
    pub fn find(py: Python<'py>) -> PyResult<Self> {
        sys(py)?.call_method0("_getframe").map_or(Ok(Self(None)), Self::at_or_above)
    }

    pub fn at(frame: Bound<'py, PyAny>) -> Self {
        Self(Some(frame))
    }

    /// That of an unpickler which this frame is running for.
    pub fn outer(&self) -> PyResult<Option<Self>> {
        let Some(mut frame) = self.0.clone() else { return Ok(None) };
        let py = frame.py();
        loop {
            let name = name_of(&frame)?;
            frame = frame.getattr(intern!(py, "f_back"))?;
            if frame.is_none() {
                return Ok(None);
            }
            // The name serves for an unpickler that began before this module was imported.
            if name.eq(intern!(py, "__setstate__"))? || process_unpickling_in(&frame)?.is_some() {
                let Self(Some(outer)) = Self::at_or_above(frame)? else { return Ok(None) };
                // A child that a pickle's code forks may never return to it.
                let process = process_unpickling_in(&outer)?.unwrap_or(IMPORTED_BY.load(Relaxed));
                return Ok((process == process::id()).then_some(Self(Some(outer))));
            }
        }
    }

    fn tag(&self, lookup: Lookup) -> PyResult<()> {
        let Some(frame) = &self.0 else { return Ok(()) };
        if let Some((latest, _)) = latest_lookup_in(frame)? {
            let mut latest = lock(&latest);
            // Until that unpickler ends, any other is inside it.
            if !latest.as_ref().is_some_and(Lookup::calls_unpicklers) {
                *latest = Some(lookup);
            }
            return Ok(());
        }
        let local = frame.getattr(intern!(frame.py(), "f_trace"))?;
        let (instruction, process) = (instruction_of(frame)?, process::id());
        if let Ok(stale) = local.cast::<Tagged>().map(Bound::get) {
            stale.instruction.store(instruction, Relaxed);
            stale.process.store(process, Relaxed);
            let _earlier = lock(&stale.latest).replace(lookup);
            return Ok(());
        }
        let (instruction, process) = (instruction.into(), process.into());
        let latest = Arc::new(Mutex::new(Some(lookup)));
        frame.setattr("f_trace", Tagged { previous: local.unbind(), instruction, latest, process })
    }

    fn at_or_above(mut frame: Bound<'py, PyAny>) -> PyResult<Self> {
        while !frame.is_none() {
            let module = frame.getattr("f_globals")?.get_item("__name__");
            if !matches!(
                module.as_ref().map(|name| name.extract()),
                Ok(Ok("pickle" | "moorings._pickling"))
            ) {
                return Ok(Self(Some(frame)));
            }
            frame = frame.getattr("f_back")?;
        }
        Ok(Self(None))
    }

    pub fn line(&self) -> PyResult<Line> {
        let Some(frame) = &self.0 else { return Ok(None) };
        Ok(Some((frame.as_ptr().addr(), instruction_of(frame)?)))
    }

    pub fn watch(&self, waiter: Arc<dyn Waiter>) -> PyResult<()> {
        let Some(frame) = &self.0 else { return Ok(()) };
        let (py, local) = (frame.py(), frame.getattr("f_trace")?);
        if let Ok(watch) = local.cast::<Watch>() {
            let mut waiters = lock(&watch.get().waiters);
            // A caller that is written in C has gone on to its next pickle.
            let is_loop = !lock(&watch.get().latest).as_ref().is_some_and(Lookup::calls_unpicklers);
            let earlier =
                waiters.pop_if(|last| !last.is_waiting() || is_loop && last.is_complete());
            waiters.push(waiter);
            drop(waiters);
            earlier.inspect(|earlier| earlier.on_end(false));
            return Ok(());
        }
        let global = sys(py)?.call_method0("gettrace")?;
        let tracer = global.cast::<Tracer>().ok().map(Bound::get);
        let in_use = tracer.and_then(|tracer| tracer.in_use().upgrade()).unwrap_or_default();
        let is_another_tracing = tracer.is_none() && !global.is_none();
        let previous = tracer.map_or_else(|| global.clone(), |tracer| tracer.previous(py));
        let latest = match Tagged::on(frame)? {
            Some(tag) => tag.get().latest.clone(),
            None => Arc::new(Mutex::new((!waiter.is_complete()).then(Lookup::default))),
        };
        let watch = Watch {
            process: process::id(),
            latest,
            is_heard: !previous.is_none() && !local.is_none(),
            previous: local.unbind(),
            had_opcodes: frame.getattr("f_trace_opcodes")?.is_truthy()?,
            waiters: Mutex::new(vec![waiter]),
            in_use: Mutex::new(Some(in_use.clone())),
        };
        let tracer = Tracer::spare(previous, Arc::downgrade(&in_use))?;
        // Python 3.12 looks at these as tracing starts.
        frame.setattr("f_trace", watch)?;
        frame.setattr("f_trace_opcodes", true)?;
        set_trace(&tracer)?;
        if is_another_tracing {
            // Only an event shows whether it can be called, and so whether it may be put back.
            py.import("moorings._signals")?.call_method0("do_nothing")?;
        }
        Ok(())
    }
}

fn process_unpickling_in(frame: &Bound<PyAny>) -> PyResult<Option<u32>> {
    let is_at_work = |latest: &Latest| lock(latest).as_ref().is_some_and(Lookup::may_be_at_work);
    Ok(latest_lookup_in(frame)?
        .filter(|(latest, _)| is_at_work(latest))
        .map(|(_, process)| process))
}

/// With the process that has tagged or watched the frame, if any has.
fn latest_lookup_in(frame: &Bound<PyAny>) -> PyResult<Option<(Latest, u32)>> {
    Ok(match frame.getattr(intern!(frame.py(), "f_trace"))?.cast::<Watch>() {
        Ok(watch) => Some((watch.get().latest.clone(), watch.get().process)),
        Err(_) => Tagged::on(frame)?
            .map(|tag| (tag.get().latest.clone(), tag.get().process.load(Relaxed))),
    })
}

pub fn name_of<'py>(frame: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
    code_of(frame).getattr(intern!(frame.py(), "co_name"))
}

/// Unlike `f_code`, this runs no audit hook.
#[allow(unsafe_code)]
pub fn code_of<'py>(frame: &Bound<'py, PyAny>) -> Bound<'py, PyAny> {
    let py = frame.py();
    // SAFETY: this thread has the GIL. All callers pass what Python gave as a frame, and that gives a new reference that is never null.
    unsafe { Bound::from_owned_ptr(py, ffi::PyFrame_GetCode(frame.as_ptr().cast()).cast()) }
}

fn instruction_of(frame: &Bound<PyAny>) -> PyResult<i64> {
    frame.getattr(intern!(frame.py(), "f_lasti"))?.extract()
}

/// An unpickler has looked something up.
///
/// Native code may go on to call other functions from the same instruction, as `map` does. But from protocol 4
/// an unpickler remembers the module's name until it ends. So it has ended once nothing else has that string.
#[derive(Default)]
struct Lookup {
    /// Absent unless the unpickler is known to remember it.
    module: Option<Py<PyAny>>,
    is_of_loads: bool,
}

/// Of one frame. It is shared, so that we have only one reference to the name.
type Latest = Arc<Mutex<Option<Lookup>>>;

impl Lookup {
    fn may_be_at_work(&self) -> bool {
        self.module.as_ref().is_none_or(|module| references_to(module) > 1)
    }

    /// The pickle names `pickle.loads`, so the pickles that end within this call are inside it.
    fn calls_unpicklers(&self) -> bool {
        self.is_of_loads && self.may_be_at_work()
    }
}

#[allow(unsafe_code)]
fn references_to(object: &Py<PyAny>) -> isize {
    // SAFETY: the object is alive, and all of this file runs with the GIL.
    unsafe { ffi::Py_REFCNT(object.as_ptr()) }
}

/// Says that a frame has called an unpickler. It stands as the frame's trace function, so as to end with it.
#[pyclass(frozen, module = "moorings._native")]
struct Tagged {
    previous: Py<PyAny>,
    instruction: AtomicI64,
    process: AtomicU32,
    latest: Latest,
}

impl Tagged {
    /// Unless the frame has moved on.
    fn on<'py>(frame: &Bound<'py, PyAny>) -> PyResult<Option<Bound<'py, Self>>> {
        let local = frame.getattr(intern!(frame.py(), "f_trace"))?;
        let Ok(tag) = local.cast_into::<Self>() else { return Ok(None) };
        Ok((tag.get().instruction.load(Relaxed) == instruction_of(frame)?).then_some(tag))
    }
}

#[pymethods]
impl Tagged {
    fn __call__<'py>(
        this: Bound<'py, Self>,
        frame: &Bound<'py, PyAny>,
        event: &Bound<'py, PyAny>,
        argument: &Bound<'py, PyAny>,
    ) -> PyResult<Option<Bound<'py, PyAny>>> {
        let previous = this.get().previous.bind(this.py());
        frame.setattr("f_trace", previous)?;
        (!previous.is_none()).then(|| previous.call1((frame, event, argument))).transpose()
    }
}

#[pyfunction]
fn audit_hook(event: &Bound<PyString>, arguments: &Bound<PyAny>) -> PyResult<()> {
    if event != "pickle.find_class" {
        return Ok(());
    }
    exit::guard_this_thread();
    /// The unpickler's own, that of the arguments, and ours.
    const REFERENCES_WITHOUT_MEMO: isize = 3;
    let Ok((module, name)) = arguments.extract::<(Bound<PyString>, Bound<PyString>)>() else {
        return Ok(());
    };
    let is_of_loads = (module == "pickle" || module == "_pickle")
        && ["loads", "_loads", "load", "_load"].iter().any(|loads| name == *loads);
    let py = event.py();
    let Ok(frame) = sys(py)?.call_method0("_getframe") else { return Ok(()) };
    let entries = find_class::entries_above(&frame);
    // One `find_class` may work for another. A tag on a frame in between does no harm, as that ends at once.
    for entry in &entries {
        let caller = Caller::at_or_above(entry.getattr(intern!(py, "f_back"))?)?;
        caller.tag(Lookup { module: None, is_of_loads })?;
    }
    let module = Some(module.into_any().unbind())
        .filter(|module| entries.is_empty() && references_to(module) > REFERENCES_WITHOUT_MEMO);
    Caller::at_or_above(frame)?.tag(Lookup { module, is_of_loads })
}

pub fn tag_callers_from_now_on(py: Python) -> PyResult<()> {
    IMPORTED_BY.store(process::id(), Relaxed);
    find_class::unpicklers(py)?;
    sys(py)?.call_method1("addaudithook", (wrap_pyfunction!(audit_hook, py)?,)).map(drop)
}

/// The thread's trace function, for as long as any of its frames is watched.
#[pyclass(frozen, module = "moorings._native")]
struct Tracer {
    previous: Mutex<Py<PyAny>>,
    in_use: Mutex<Weak<()>>,
}

impl Tracer {
    /// A thread keeps its own until it ends, and uses again one that nothing else refers to.
    fn spare(previous: Bound<'_, PyAny>, in_use: Weak<()>) -> PyResult<Bound<'_, Self>> {
        /// The list's, and ours.
        const REFERENCES_TO_A_SPARE: isize = 2;
        let py = previous.py();
        let all = Self::all_of_this_thread(py)?;
        let Some(spare) =
            all.iter().find(|it| references_to(it.as_unbound()) == REFERENCES_TO_A_SPARE)
        else {
            let new = Self { previous: Mutex::new(previous.unbind()), in_use: Mutex::new(in_use) };
            let new = Bound::new(py, new)?;
            return all.append(&new).map(|()| new);
        };
        let spare = spare.cast_into::<Self>()?;
        *lock(&spare.get().in_use) = in_use;
        // It is freed outside the lock, since that may run Python.
        let _earlier = mem::replace(&mut *lock(&spare.get().previous), previous.unbind());
        Ok(spare)
    }

    #[allow(unsafe_code)]
    fn all_of_this_thread(py: Python<'_>) -> PyResult<Bound<'_, PyList>> {
        // SAFETY: this thread has the GIL, and the result is null or a borrowed dictionary.
        let own = unsafe { Bound::from_borrowed_ptr_or_opt(py, ffi::PyThreadState_GetDict()) };
        let own = own.ok_or_else(|| PyMemoryError::new_err(()))?.cast_into::<PyDict>()?;
        let arguments = (intern!(py, "moorings.tracers"), PyList::empty(py));
        Ok(own.call_method1(intern!(py, "setdefault"), arguments)?.cast_into()?)
    }

    fn previous<'py>(&self, py: Python<'py>) -> Bound<'py, PyAny> {
        lock(&self.previous).bind(py).clone()
    }

    fn in_use(&self) -> Weak<()> {
        lock(&self.in_use).clone()
    }
}

#[pymethods]
impl Tracer {
    /// It owns `this`, since Python keeps no reference to a trace function that is replaced as it runs.
    fn __call__<'py>(
        this: Bound<'py, Self>,
        frame: &Bound<'py, PyAny>,
        event: &Bound<'py, PyAny>,
        argument: &Bound<'py, PyAny>,
    ) -> PyResult<Option<Bound<'py, PyAny>>> {
        let (py, previous) = (this.py(), this.get().previous(this.py()));
        let mut local = None;
        if !previous.is_none() {
            local = match previous.call1((frame, event, argument)) {
                // It is only the data of one that is written in C, which nothing can put back.
                Err(error)
                    if error.is_instance_of::<PyTypeError>(py) && error.traceback(py).is_none() =>
                {
                    let alone = Self::spare(py.None().into_bound(py), this.get().in_use())?;
                    set_trace(&alone)?;
                    None
                }
                local => Some(local?),
            };
            // One that is written in C puts itself back when it is called.
            if sys(py)?.call_method0("gettrace")?.is(&previous) {
                set_trace(&this)?;
            }
        }
        if this.get().in_use().strong_count() == 0 {
            stop_tracing_if_unused(py)?;
        }
        Ok(local)
    }
}

/// With no collection meanwhile: Python 3.11 would refuse its finalizers, and any other thread, a trace function.
#[allow(unsafe_code)]
fn set_trace(function: &Bound<PyAny>) -> PyResult<()> {
    let sys = sys(function.py())?;
    // SAFETY: this thread has the GIL.
    let was_collecting = unsafe { ffi::PyGC_Disable() } != 0;
    let set = sys.call_method1("settrace", (function,));
    if was_collecting {
        // SAFETY: as above.
        unsafe { ffi::PyGC_Enable() };
    }
    set.map(drop)
}

fn stop_tracing_if_unused(py: Python) -> PyResult<()> {
    if let Ok(tracer) = sys(py)?.call_method0("gettrace")?.cast::<Tracer>()
        && tracer.get().in_use().strong_count() == 0
        && (!tracer.get().previous(py).is_none()
            || STOPS_LEFT.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1)).is_ok())
    {
        set_trace(&tracer.get().previous(py))?;
    }
    Ok(())
}

/// A frame's trace function, for one event.
#[pyclass(frozen, module = "moorings._native")]
struct Watch {
    previous: Py<PyAny>,
    /// Whether that would have been called.
    is_heard: bool,
    had_opcodes: bool,
    process: u32,
    /// Empty for an indirect call of ours.
    latest: Latest,
    waiters: Mutex<Vec<Arc<dyn Waiter>>>,
    in_use: Mutex<Option<Arc<()>>>,
}

#[pymethods]
impl Watch {
    fn __call__<'py>(
        this: Bound<'py, Self>,
        frame: &Bound<'py, PyAny>,
        event: &str,
        argument: &Bound<'py, PyAny>,
    ) -> PyResult<Option<Bound<'py, PyAny>>> {
        let (py, watch) = (frame.py(), this.get());
        let waiters = mem::take(&mut *lock(&watch.waiters));
        // A retry of the outer pickle needs these too. A body that is being decoded sees to that itself.
        if event != "exception"
            && !body::is_being_decoded()
            && let Some(outer) = Caller(Some(frame.clone())).outer()?
        {
            for waiter in waiters.iter().filter(|waiter| waiter.is_waiting()) {
                outer.watch(waiter.pass_on(py)?)?;
            }
        }
        lock(&watch.in_use).take();
        frame.setattr("f_trace_opcodes", watch.had_opcodes)?;
        frame.setattr("f_trace", &watch.previous)?;
        stop_tracing_if_unused(py)?;
        let (is_interrupted, is_from_look) = match waiters.iter().find(|it| it.is_waiting()) {
            Some(first) if event == "exception" => interruption(frame, argument, first.handlers())?,
            _ => (false, false),
        };
        for waiter in &waiters {
            waiter.on_end(if waiter.is_for_one_look() { is_from_look } else { is_interrupted });
        }
        let is_wanted = watch.is_heard && (event != "opcode" || watch.had_opcodes);
        is_wanted.then(|| watch.previous.bind(py).call1((frame, event, argument))).transpose()
    }
}

/// Whether it is one, and whether it may have thrown a result away, or makes an outer pickle start again.
fn interruption(
    frame: &Bound<PyAny>,
    exception: &Bound<PyAny>,
    handlers: &Handlers,
) -> PyResult<(bool, bool)> {
    let (_, error, traceback): (Bound<PyAny>, _, Bound<PyAny>) = exception.extract()?;
    // Looking at the variables of a frame that still runs would keep their present values alive.
    let below = traceback.getattr("tb_next").ok().and_then(|below| below.cast_into().ok());
    let error = PyErr::from_value(error);
    if !is_interruption(frame.py(), &error, below.clone(), handlers) {
        return Ok((false, false));
    }
    // A native call that times out leaves no frame either, but a handler would.
    let is_from_call = below.is_none() && has_waited_in_vain(frame.py(), &error);
    let is_from_look = !is_from_call && is_from_look(below, handlers);
    Ok((true, is_from_look || Caller::at(frame.clone()).outer()?.is_some()))
}

/// At import, since a fork must not find PyO3 making one: see `forks.rs`.
pub fn find_classes(py: Python) {
    py.get_type::<Tracer>();
    py.get_type::<Watch>();
    py.get_type::<Tagged>();
    if py.version_info() >= (3, 13) {
        STOPS_LEFT.store(STOPS_SINCE_3_13, Relaxed);
    }
}

fn sys(py: Python<'_>) -> PyResult<&Bound<'_, PyModule>> {
    static SYS: Found<PyModule> = Found::new();
    SYS.by(py, || py.import("sys"))
}
