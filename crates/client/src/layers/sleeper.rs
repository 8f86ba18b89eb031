//! A call that sleeps until another call of its worker wakes it, whether it is a thread's or a task's.
//!
//! An event loop asks all its paused tasks whether they are due each time its bell rings. It is told which sleepers
//! are due instead, so that a long line of them costs nothing.

use std::{
    sync::{
        Arc, Mutex, MutexGuard, PoisonError,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    thread::{self, Thread, ThreadId},
    time::Duration,
};

use crate::{Worker, task};

static LAST_NUMBER: AtomicU64 = AtomicU64::new(0);

/// The numbers of a worker's tasks that have been woken, and have yet to run.
#[derive(Clone, Default)]
pub(crate) struct Woken(Arc<Mutex<Vec<u64>>>);

impl Woken {
    pub fn numbers(&self) -> MutexGuard<'_, Vec<u64>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// The thread or task that made it.
#[derive(Clone)]
pub struct Sleeper {
    thread: Thread,
    task: Option<u64>,
}

impl Sleeper {
    pub fn this_caller() -> Self {
        let task = task::is_running().then(|| LAST_NUMBER.fetch_add(1, Relaxed));
        Self { thread: thread::current(), task }
    }

    pub fn thread(&self) -> ThreadId {
        self.thread.id()
    }

    pub fn is_a_task(&self) -> bool {
        self.task.is_some()
    }

    /// It may return early. It returns at once if it has been woken since it last slept.
    pub fn sleep(&self, worker: &Worker, longest: Duration) -> crate::Result<()> {
        match self.task {
            None => thread::park_timeout(longest),
            Some(number) if task::hears(worker.session()) => {
                let slept = task::pause_as(number, longest);
                self.forget_waking(worker);
                slept?
            }
            Some(_) => task::sleep(longest.min(task::POLL_INTERVAL))?,
        }
        Ok(())
    }

    pub fn wake(&self, worker: &Worker) {
        let Some(number) = self.task else { return self.thread.unpark() };
        let session = worker.session();
        session.woken.numbers().push(number);
        session.shared.news_signal().listen();
        session.shared.news_signal().notify();
    }

    /// For one that will sleep no more.
    pub fn forget_waking(&self, worker: &Worker) {
        if let Some(number) = self.task {
            worker.session().woken.numbers().retain(|it| *it != number);
        }
    }
}
