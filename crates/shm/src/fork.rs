//! Tells objects that the process is forking, so that a child can't harm what it inherits.

use std::{
    cell::{Cell, RefCell},
    io,
    mem::{self, ManuallyDrop},
    sync::{
        Arc, Mutex, MutexGuard, Once, PoisonError, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use rustix::{process::getpid, thread::gettid};

use crate::{Anchor, mapping::Headroom};

pub trait Watcher: Send + Sync {
    /// Runs in the parent. These anchors last at least until the child has them.
    fn before_fork(&self) -> Vec<Arc<Anchor>> {
        Vec::new()
    }

    /// Runs in the child, where a lock may be held by a thread that no longer exists.
    fn in_child(&self);
}

type Watchers = Vec<Weak<dyn Watcher>>;

type Prepared = (Arc<dyn Watcher>, Vec<Arc<Anchor>>);

static WATCHERS: Mutex<Watchers> = Mutex::new(Vec::new());

/// Given up for each fork, whose handlers must allocate and can't fail. Locked only after `WATCHERS`.
static HEADROOM: Mutex<Headroom> = Mutex::new(Headroom::NONE);

fn headroom() -> MutexGuard<'static, Headroom> {
    HEADROOM.lock().unwrap_or_else(PoisonError::into_inner)
}

struct Forking {
    registered: MutexGuard<'static, Watchers>,
    watchers: Vec<Prepared>,
}

thread_local! {
    /// It has no destructor, since a thread can fork after those have run.
    static FORKING: ManuallyDrop<RefCell<Option<Forking>>> =
        const { ManuallyDrop::new(RefCell::new(None)) };

    static IS_MAIN: Cell<Option<bool>> = const { Cell::new(None) };
}

/// Whether this is the process's first thread, as one that forks becomes in the child.
pub fn is_main_thread() -> bool {
    IS_MAIN.get().unwrap_or_else(|| {
        install_handlers();
        let is_main = gettid() == getpid();
        IS_MAIN.set(Some(is_main));
        is_main
    })
}

static GENERATION: AtomicU64 = AtomicU64::new(0);

/// It is higher in a child than it ever was in its parent.
pub fn generation() -> u64 {
    install_handlers();
    GENERATION.load(Relaxed)
}

/// No thread forks while this lives, so whoever has it must not wait for anything.
pub struct Postponement(MutexGuard<'static, Watchers>);

/// It comes before any lock that a [`Watcher`] takes.
pub fn postpone() -> Postponement {
    install_handlers();
    Postponement(WATCHERS.lock().unwrap_or_else(PoisonError::into_inner))
}

fn install_handlers() {
    static INSTALL: Once = Once::new();
    INSTALL.call_once(|| {
        // SAFETY: the handlers are safe functions that live as long as this library does.
        unsafe { libc::pthread_atfork(Some(before), Some(in_parent), Some(in_child)) };
    });
}

/// Makes an object and watches forks for it for as long as it lives. No fork can come in between.
pub fn watched<T: Watcher + 'static>(make: impl FnOnce() -> io::Result<T>) -> io::Result<Arc<T>> {
    let Postponement(mut registered) = postpone();
    let watcher = Arc::new(make()?);
    let _ = headroom().fill();
    if registered.len() == registered.capacity() {
        registered.retain(|watcher| watcher.strong_count() > 0);
    }
    registered.push(Arc::downgrade(&watcher) as Weak<dyn Watcher>);
    Ok(watcher)
}

extern "C" fn before() {
    let registered = WATCHERS.lock().unwrap_or_else(PoisonError::into_inner);
    *headroom() = Headroom::NONE;
    let prepare = |watcher: Arc<dyn Watcher>| {
        let for_child = watcher.before_fork();
        (watcher, for_child)
    };
    let watchers = registered.iter().filter_map(Weak::upgrade).map(prepare).collect();
    FORKING.with(|forking| forking.replace(Some(Forking { registered, watchers })));
}

extern "C" fn in_parent() {
    let Some(Forking { registered, watchers }) = FORKING.with(|forking| forking.take()) else {
        return;
    };
    let _ = headroom().fill();
    // The last reference to a watcher may be here, and its end may postpone forks.
    drop(registered);
    drop(watchers);
}

extern "C" fn in_child() {
    IS_MAIN.set(None);
    GENERATION.fetch_add(1, Relaxed);
    let Some(mut forking) = FORKING.with(|forking| forking.take()) else { return };
    // They are inert from here on, so the child's own forks need not hear of them.
    forking.registered.clear();
    forking.watchers.iter().for_each(|(watcher, _)| watcher.in_child());
    mem::forget(forking.watchers);
}
