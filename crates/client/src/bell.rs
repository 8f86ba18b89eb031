//! Waking an event loop for a worker's paused [`Task`](crate::Task)s.
//!
//! The node wakes a worker by a futex, which no event loop can wait on. So one thread does, for all
//! of a worker's calls. It sleeps for as long as no task is listening.

use std::{
    io::{self, Read},
    os::{
        fd::{AsFd, BorrowedFd},
        unix::net::UnixStream,
    },
    process,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    thread,
};

use moorings_shm::{WorkerSession, clear_of_streams, socket};

use crate::{Error, ErrorKind, Result, Worker, layers::sleeper::Woken};

/// A descriptor that becomes readable when a task may be due.
pub struct Bell {
    heard: UnixStream,
    rung: Arc<UnixStream>,
    process: u32,
    is_dropped: Arc<AtomicBool>,
    shared: Arc<WorkerSession>,
    woken: Woken,
}

impl Bell {
    pub fn new(worker: &Worker) -> Result<Self> {
        Self::start(worker.session().shared.clone(), worker.session().woken.clone()).map_err(
            |error| {
                let message = format!("could not start a thread ({error}); check `ulimit -a`");
                Error::new(ErrorKind::Unavailable, message)
            },
        )
    }

    fn start(shared: Arc<WorkerSession>, woken: Woken) -> io::Result<Self> {
        let pair = || UnixStream::pair().map(|(heard, rung)| [heard.into(), rung.into()]);
        let [heard, rung] = clear_of_streams(pair)?.map(UnixStream::from);
        heard.set_nonblocking(true).and(rung.set_nonblocking(true))?;
        let (rung, process, is_dropped) = (Arc::new(rung), process::id(), Arc::default());
        let bell =
            Self { heard, rung: rung.clone(), process, is_dropped, shared: shared.clone(), woken };
        let (is_dropped, mut count) = (bell.is_dropped.clone(), shared.news_signal().wake_count());
        thread::Builder::new().name("moorings-bell".into()).spawn(move || {
            while !is_dropped.load(SeqCst) {
                count = shared.news_signal().overhear(count);
                // If it is full, it is readable already. If it is closed, this raises no signal.
                _ = socket::send(&rung, &[0], &[]);
            }
        })?;
        Ok(bell)
    }

    /// Makes it readable. A forked child may have put the descriptor to another use, and does nothing.
    pub fn ring(&self) {
        if self.process == process::id() {
            _ = socket::send(&self.rung, &[0], &[]);
        }
    }

    /// Those of the tasks that [sleep](crate::Task::sleeps_as) and are due. Each is listed until it has run.
    pub fn woken(&self) -> Vec<u64> {
        if self.process == process::id() { self.woken.numbers().clone() } else { Vec::new() }
    }

    /// Call this before asking the tasks whether they are due.
    pub fn silence(&self) {
        _ = (&self.heard).read(&mut [0; 256]);
    }
}

impl AsFd for Bell {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.heard.as_fd()
    }
}

impl Drop for Bell {
    fn drop(&mut self) {
        self.is_dropped.store(true, SeqCst);
        self.shared.news_signal().listen();
        self.shared.news_signal().notify();
    }
}
