//! What C holds by number. Fortran copies its variables freely, so pointers would be freed twice.

use std::{
    any::Any,
    ffi::c_char,
    sync::{
        Arc, Mutex, Once, PoisonError,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use moorings_arrays::{Plan, Team};
use moorings_client::{Handle, Wait, Worker, postpone_forks};
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::{
    requests::Request,
    status::{Error, Result, moorings_status::*, refused},
};

/// Room for the id of any worker or value, with its terminating zero.
pub const MOORINGS_ID_BYTES: usize = 80;

/// One member of a cluster.
#[repr(C)]
#[derive(Clone, Copy, Default)]
pub struct moorings_worker {
    pub number: u64,
}

/// Keeps one value alive until it is dropped. It means nothing in another process: send it, or
/// make a ticket. A copy of this struct is the same handle, not a second one.
#[repr(C)]
#[derive(Clone, Copy, Default)]
pub struct moorings_handle {
    pub number: u64,
}

/// Keeps memory that the library has lent valid until moorings_unpin, whatever becomes of the
/// handle, the worker or the node.
#[repr(C)]
#[derive(Clone, Copy, Default)]
pub struct moorings_pin {
    pub number: u64,
}

/// A put or a fetch that has started.
#[repr(C)]
#[derive(Clone, Copy, Default)]
pub struct moorings_request {
    pub number: u64,
    /// Only of a put.
    pub handle: moorings_handle,
}

/// Workers that make the same collective calls in the same order.
#[repr(C)]
#[derive(Clone, Copy, Default)]
pub struct moorings_team {
    pub number: u64,
}

/// Moves a field from one decomposition to another.
#[repr(C)]
#[derive(Clone, Copy, Default)]
pub struct moorings_plan_t {
    pub number: u64,
}

/// Names one worker or value in every language, and is never reused.
#[repr(C)]
pub struct moorings_id {
    pub text: [c_char; MOORINGS_ID_BYTES],
}

impl Default for moorings_id {
    fn default() -> Self {
        Self { text: [0; MOORINGS_ID_BYTES] }
    }
}

impl moorings_id {
    pub fn new(text: &str) -> Self {
        assert!(text.len() < MOORINGS_ID_BYTES);
        let mut id = Self::default();
        id.text.iter_mut().zip(text.bytes()).for_each(|(slot, byte)| *slot = byte as c_char);
        id
    }
}

static WORKERS: Table<Worker> = Table::new();
static HANDLES: Table<Arc<Handle>> = Table::new();
static REQUESTS: Table<Request> = Table::new();
static TEAMS: Table<(Worker, Team)> = Table::new();
static PLANS: Table<(Worker, Plan)> = Table::new();
static PINS: Table<Box<dyn Any + Send>> = Table::new();

/// Nothing waits, and nothing is dropped, under a table's lock. No child is forked with it held.
pub(crate) struct Table<T>(Mutex<FxHashMap<u64, T>>);

impl<T> Table<T> {
    pub const fn new() -> Self {
        Self(Mutex::new(FxHashMap::with_hasher(FxBuildHasher)))
    }

    fn with<R>(&self, step: impl FnOnce(&mut FxHashMap<u64, T>) -> R) -> R {
        let _no_fork = postpone_forks();
        step(&mut self.0.lock().unwrap_or_else(PoisonError::into_inner))
    }

    pub fn insert(&self, item: T) -> u64 {
        static NEXT: AtomicU64 = AtomicU64::new(1);
        let number = NEXT.fetch_add(1, Relaxed);
        self.with(|all| all.insert(number, item));
        number
    }

    pub fn remove(&self, number: u64) -> Option<T> {
        self.with(|all| all.remove(&number))
    }
}

impl<T: Clone> Table<(Worker, T)> {
    pub fn get(&self, number: u64) -> Result<(Worker, T)> {
        let found = self.with(|all| all.get(&number).cloned());
        found
            .ok_or_else(|| refused("this team or plan was never made, or has been freed or closed"))
    }

    pub fn remove_all_of(&self, worker: &Worker) {
        drop(self.with(|all| Vec::from_iter(all.extract_if(|_, it| it.0 == *worker))));
    }
}

impl moorings_team {
    pub fn new(worker: &Worker, team: Team) -> Self {
        Self { number: TEAMS.insert((worker.clone(), team)) }
    }

    pub fn worker(self) -> Result<Worker> {
        Ok(TEAMS.get(self.number)?.0)
    }

    pub fn get(self) -> Result<Team> {
        Ok(TEAMS.get(self.number)?.1)
    }
}

impl moorings_plan_t {
    pub fn new(worker: &Worker, plan: Plan) -> Self {
        Self { number: PLANS.insert((worker.clone(), plan)) }
    }

    pub fn get(self) -> Result<Plan> {
        Ok(PLANS.get(self.number)?.1)
    }

    pub fn forget(self) {
        drop(PLANS.remove(self.number));
    }
}

/// The workers stay open, since the program's own hooks may still use them.
extern "C" fn secure_all_mail() {
    let wait = Wait::at_most(Worker::CLOSE_PATIENCE);
    for worker in WORKERS.with(|all| Vec::from_iter(all.values().cloned())) {
        worker.secure_mail_at_exit(wait);
    }
}

impl moorings_worker {
    pub fn new(worker: Worker) -> Self {
        static HOOK: Once = Once::new();
        // SAFETY: the C library only records the pointer, and runs it before this library is unloaded.
        HOOK.call_once(|| _ = unsafe { libc::atexit(secure_all_mail) });
        Self { number: WORKERS.insert(worker) }
    }

    pub fn get(self) -> Result<Worker> {
        let worker = WORKERS.with(|all| all.get(&self.number).cloned());
        worker.ok_or_else(|| refused("this worker was closed, or never connected; connect again"))
    }

    /// Takes the worker out, and its handles.
    pub fn take(self) -> Option<(Worker, Vec<Arc<Handle>>)> {
        let worker = WORKERS.remove(self.number)?;
        let handles = HANDLES.with(|all| {
            let own = all.extract_if(|_, handle| *handle.worker() == worker);
            own.map(|(_, handle)| handle).collect()
        });
        drop(REQUESTS.with(|all| Vec::from_iter(all.extract_if(|_, it| it.worker == worker))));
        TEAMS.remove_all_of(&worker);
        PLANS.remove_all_of(&worker);
        crate::streams::remove_all_of(&worker);
        Some((worker, handles))
    }
}

impl moorings_handle {
    pub fn new(handle: Handle) -> Self {
        Self { number: HANDLES.insert(Arc::new(handle)) }
    }

    pub fn get(self) -> Result<Arc<Handle>> {
        let handle = HANDLES.with(|all| all.get(&self.number).cloned());
        handle.ok_or_else(|| {
            let (status, message) = match self.number {
                0 => {
                    (MOORINGS_BAD_HANDLE, "this handle was never set; check the call that gave it")
                }
                _ => (
                    MOORINGS_HANDLE_DROPPED,
                    "this handle was dropped, or its worker closed; do that after its last use",
                ),
            };
            Error { status, message: message.into() }
        })
    }

    /// Swaps a put's pledge for its handle, unless it has been dropped.
    pub fn replace(self, saved: Handle) {
        let mut spare = Arc::new(saved);
        HANDLES.with(|all| all.get_mut(&self.number).map(|it| std::mem::swap(it, &mut spare)));
    }

    /// A put's request has the same number, and goes too.
    pub fn take(self) -> Option<Arc<Handle>> {
        drop(REQUESTS.remove(self.number));
        HANDLES.remove(self.number)
    }
}

impl moorings_request {
    pub fn new(request: Request) -> Self {
        Self { number: REQUESTS.insert(request), ..Self::default() }
    }

    pub fn keep(self, request: Request) {
        REQUESTS.with(|all| all.insert(self.number, request));
    }

    pub fn take(self) -> Option<Request> {
        REQUESTS.remove(self.number)
    }
}

impl moorings_pin {
    /// What is lent must be memory that `lender` points to, because `lender` itself moves.
    pub fn new(lender: impl Any + Send) -> Self {
        Self { number: PINS.insert(Box::new(lender)) }
    }

    pub fn take(self) -> Option<Box<dyn Any + Send>> {
        PINS.remove(self.number)
    }
}
