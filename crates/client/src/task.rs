//! Running any of this library's blocking calls on an event loop.
//!
//! A [`Task`] has a stack of its own. Wherever its call would sleep, it returns to whoever resumed it.
//! So each call is written once, and cancelling one is the same as interrupting it.
//!
//! Invariant: a call advances only inside [`Task::resume`], so its result goes straight to its caller.
//! No lock is held while it is paused, as none is while a thread sleeps. A forked child never goes on with a call
//! that its parent had paused, since that may wait for threads which the child lacks.

#![allow(unsafe_code)]

use std::{
    cell::Cell,
    fs, mem, ptr,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use corosensei::{Coroutine, CoroutineResult, Yielder, stack::DefaultStack};
use moorings_shm::fork;

use crate::{Error, ErrorKind, Result, Worker, session::Session};

/// Only the pages that are touched take memory. No call recurses, or runs its caller's code.
const STACK_BYTES: usize = 256 << 10;

/// How often a task looks at what no [`Bell`](crate::Bell) rings for.
pub const POLL_INTERVAL: Duration = Duration::from_millis(1);

thread_local! {
    /// The task whose stack this thread is on, or null.
    static RUNNING: Cell<*const Running<'static>> = const { Cell::new(ptr::null()) };
    /// From a task that is pausing, to whoever resumed it.
    static SLEEPS_AS: Cell<Option<u64>> = const { Cell::new(None) };
    /// Mapping a stack costs more than all the rest of a task.
    static SPARE_STACK: Cell<Option<DefaultStack>> = const { Cell::new(None) };
}

enum Order {
    Run,
    Cancel,
    /// Only say whether running would be of any use.
    Scout,
}

/// The longest that a paused task should be left. Zero if it is due.
type Pause = Duration;

struct Running<'a> {
    yielder: &'a Yielder<Order, Pause>,
    /// Whose news the event loop hears. Only ever compared.
    session: *const Session,
    is_cancelled: Cell<bool>,
}

pub enum Progress<T> {
    Done(T),
    /// Resume it when this much time has passed, or sooner if the worker's bell rings and it is due.
    Paused(Duration),
}

/// One call. Dropping this cancels it.
pub struct Task<T> {
    coroutine: Option<Coroutine<Order, Pause, T>>,
    /// Of the process that made it.
    generation: u64,
    sleeps_as: Option<u64>,
    _counted: Counted,
}

/// One of the process's tasks. Each takes two mappings, and any allocation aborts once those have run out.
struct Counted(());

static TASKS: AtomicUsize = AtomicUsize::new(0);

impl Counted {
    fn new() -> Result<Self> {
        let (before, counted, most) = (TASKS.fetch_add(1, Relaxed), Self(()), most_tasks());
        if before < most {
            return Ok(counted);
        }
        let message =
            format!("{most} calls are under way; await fewer at once, or raise vm.max_map_count");
        Err(Error::new(ErrorKind::Unavailable, message))
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        TASKS.fetch_sub(1, Relaxed);
    }
}

/// It leaves an eighth of the mappings to the rest of the process.
fn most_tasks() -> usize {
    const LINUX_DEFAULT: usize = 65530;
    static MOST: AtomicUsize = AtomicUsize::new(0);
    if MOST.load(Relaxed) == 0 {
        let setting = fs::read_to_string("/proc/sys/vm/max_map_count").unwrap_or_default();
        MOST.store(setting.trim().parse().unwrap_or(LINUX_DEFAULT) / 16 * 7, Relaxed);
    }
    MOST.load(Relaxed)
}

impl<T: 'static> Task<T> {
    /// `worker` is the one whose bell the caller listens to.
    pub fn new(worker: Option<&Worker>, call: impl FnOnce() -> T + 'static) -> Result<Self> {
        let _counted = Counted::new()?;
        let stack = SPARE_STACK.take().map_or_else(|| DefaultStack::new(STACK_BYTES), Ok);
        let stack = stack.map_err(|error| {
            let message = format!("no memory for one more call ({error}); await fewer at once");
            Error::new(ErrorKind::Unavailable, message)
        })?;
        let session = worker.map_or(ptr::null(), |worker| Arc::as_ptr(worker.session()));
        let coroutine = Coroutine::with_stack(stack, move |yielder, order| {
            let is_cancelled = Cell::new(matches!(order, Order::Cancel));
            let running = Running { yielder, session, is_cancelled };
            RUNNING.set(ptr::from_ref(&running).cast());
            call()
        });
        Ok(Self {
            coroutine: Some(coroutine),
            generation: fork::generation(),
            sleeps_as: None,
            _counted,
        })
    }
}

impl<T> Task<T> {
    /// Whether this is a forked child's copy, which can only be dropped.
    pub fn is_inherited(&self) -> bool {
        self.generation != fork::generation()
    }

    /// Panics if it is done or inherited.
    pub fn resume(&mut self) -> Progress<T> {
        let progress = self.give(Order::Run);
        self.sleeps_as = SLEEPS_AS.take();
        progress
    }

    /// If it has a number, it is due only once the bell [lists](crate::Bell::woken) that.
    pub fn sleeps_as(&self) -> Option<u64> {
        self.sleeps_as
    }

    /// Whether the bell may have rung for this task. That is quicker to ask than to wake its caller.
    pub fn is_due(&mut self) -> bool {
        !self.is_paused()
            || self.is_inherited()
            || matches!(self.give(Order::Scout), Progress::Paused(Duration::ZERO))
    }

    fn is_paused(&self) -> bool {
        self.coroutine.as_ref().is_some_and(|coroutine| coroutine.started() && !coroutine.done())
    }

    fn give(&mut self, order: Order) -> Progress<T> {
        /// Even if the call panics.
        struct Leave;
        impl Drop for Leave {
            fn drop(&mut self) {
                RUNNING.set(ptr::null());
            }
        }
        assert!(!is_running(), "a task resumes no other");
        assert!(!self.is_inherited(), "a child does not resume its parent's call");
        let _leave = Leave;
        match self.coroutine.as_mut().expect("a task that is done is not resumed").resume(order) {
            CoroutineResult::Yield(pause) => Progress::Paused(pause),
            CoroutineResult::Return(result) => {
                SPARE_STACK.set(self.coroutine.take().map(Coroutine::into_stack));
                Progress::Done(result)
            }
        }
    }
}

impl<T> Drop for Task<T> {
    fn drop(&mut self) {
        if self.is_paused() && self.is_inherited() {
            mem::forget(self.coroutine.take());
        } else if self.is_paused() {
            let progress = self.give(Order::Cancel);
            assert!(matches!(progress, Progress::Done(_)), "a cancelled task pauses no more");
        }
    }
}

pub fn is_running() -> bool {
    !RUNNING.get().is_null()
}

/// For a call that is about to wait for its node. A task has none, since its thread goes on with other work.
/// Nor has a bound rank, which would only pass its own node.
pub(crate) fn haste() -> Option<moorings_shm::Haste> {
    (!is_running() && !crate::copy::is_bound_to_a_core()).then(moorings_shm::Haste::begin)?
}

fn with_running<T>(then: impl FnOnce(&Running) -> T) -> Option<T> {
    // SAFETY: it is set only while this thread is on the stack where it lies, below its maker.
    unsafe { RUNNING.get().as_ref() }.map(then)
}

/// Whether this is a task whose event loop hears this session's bell.
pub(crate) fn hears(session: &Session) -> bool {
    with_running(|running| ptr::eq(running.session, session)).unwrap_or(false)
}

/// If this is a task, lets the event loop run for at most so long. It may return early.
/// `is_due` is asked when the bell rings, and must take nothing that a cancellation would lose.
pub(crate) fn pause(longest: Duration, is_due: &mut dyn FnMut() -> bool) -> Result<()> {
    let paused = with_running(|running| {
        let mut answer = longest;
        while !running.is_cancelled.get() {
            let order = running.yielder.suspend(answer);
            RUNNING.set(ptr::from_ref(running).cast());
            match order {
                Order::Run => return Ok(()),
                Order::Cancel => running.is_cancelled.set(true),
                Order::Scout => answer = if is_due() { Duration::ZERO } else { longest },
            }
        }
        Err(Error::new(ErrorKind::Interrupted, "the call was cancelled"))
    });
    paused.unwrap_or(Ok(()))
}

/// The same, until the bell lists this number.
pub(crate) fn pause_as(number: u64, longest: Duration) -> Result<()> {
    SLEEPS_AS.set(Some(number));
    let paused = pause(longest, &mut || false);
    SLEEPS_AS.set(None);
    paused
}

/// Runs `step` as a thread would. If this is a task, it holds up the event loop, and so can't be cancelled.
pub fn without_pausing<T>(step: impl FnOnce() -> T) -> T {
    let running = RUNNING.replace(ptr::null());
    let result = step();
    RUNNING.set(running);
    result
}

/// Sleeps, or pauses if this is a task.
pub fn sleep(duration: Duration) -> Result<()> {
    if is_running() {
        return pause(duration, &mut || false);
    }
    std::thread::sleep(duration);
    Ok(())
}
