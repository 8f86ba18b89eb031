//! Short transfers that run on the node's own loop, which decides them and awaits their end.
//!
//! Another thread would have to be woken to begin each, and would have to wake the loop to end it. They
//! are the same tasks as on any thread, but wait for their sockets here. See
//! journal/decisions/fewer-hops.md.
//!
//! Invariant: nothing here blocks, and a run moves no more than [`SLICE_BYTES`] and a piece for each task.

use std::{
    cell::RefCell,
    collections::HashMap,
    future::poll_fn,
    io,
    mem::{MaybeUninit, replace, take},
    os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd},
    sync::{
        Arc, Mutex, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed, Ordering::SeqCst},
    },
    task::{Context, Poll, Wake, Waker},
    thread::{self, ThreadId},
};

use futures_util::{StreamExt, future::BoxFuture, stream::FuturesUnordered};
use rustix::{
    event::{Timespec, epoll},
    io::Errno,
};
use tokio::{io::Interest, runtime::Handle};

use crate::lock;

/// What messages may have to wait for. It is not a time, since on a crowded core each wait for that would end a run.
const SLICE_BYTES: usize = 1280 << 10;
/// What a system call costs beside its bytes.
const CALL_BYTES: usize = 16 << 10;
const MOST_EVENTS: usize = 64;

thread_local! {
    /// While this thread runs a task of a loop: that loop, and what is left of the slice.
    static CURRENT: RefCell<Option<(Arc<Loop>, usize)>> = const { RefCell::new(None) };
}

/// The loop's end. Its descriptor becomes readable when one of the tasks' sockets is ready.
pub struct LoopTasks {
    shared: Arc<Loop>,
    tasks: FuturesUnordered<BoxFuture<'static, ()>>,
    has_ready_sockets: bool,
}

/// The loop, as the transport sees it.
pub(crate) struct Loop {
    /// Keeps the tasks' timers.
    runtime: Handle,
    sockets: OwnedFd,
    /// By descriptor. One that is out of date wakes a task for nothing.
    waiting: Mutex<HashMap<u64, Waker>>,
    new: Mutex<Vec<BoxFuture<'static, ()>>>,
    is_woken: AtomicBool,
    is_busy: AtomicBool,
    thread: OnceLock<ThreadId>,
    ring: Box<dyn Fn() + Send + Sync>,
}

impl LoopTasks {
    pub(crate) fn new(
        runtime: Handle,
        ring: impl Fn() + Send + Sync + 'static,
    ) -> io::Result<(Self, Arc<Loop>)> {
        let shared = Arc::new(Loop {
            runtime,
            sockets: epoll::create(epoll::CreateFlags::CLOEXEC)?,
            waiting: Mutex::default(),
            new: Mutex::default(),
            is_woken: false.into(),
            is_busy: false.into(),
            thread: OnceLock::new(),
            ring: Box::new(ring),
        });
        let tasks = FuturesUnordered::new();
        Ok((Self { shared: shared.clone(), tasks, has_ready_sockets: false }, shared))
    }

    /// The descriptor has become readable.
    pub fn note_readable(&mut self) {
        self.has_ready_sockets = true;
    }

    /// The loop must not sleep while this holds.
    pub fn have_work(&self) -> bool {
        self.has_ready_sockets || self.shared.is_woken.load(SeqCst)
    }

    /// A busy loop is given no transfers, since other threads can do those and nothing else of its work.
    pub fn set_busy(&self, is_busy: bool) {
        self.shared.is_busy.store(is_busy, Relaxed);
    }

    /// Moves one slice at most. Always call it on the same thread.
    pub fn run(&mut self) {
        let Self { shared, tasks, has_ready_sockets } = self;
        shared.thread.get_or_init(|| thread::current().id());
        if *has_ready_sockets {
            *has_ready_sockets = shared.wake_for_sockets() == MOST_EVENTS;
        }
        shared.is_woken.store(false, SeqCst);
        tasks.extend(take(&mut *lock(&shared.new)));
        let waker = Waker::from(shared.clone());
        let mut context = Context::from_waker(&waker);
        shared.enter(|| while let Poll::Ready(Some(())) = tasks.poll_next_unpin(&mut context) {});
    }
}

impl AsFd for LoopTasks {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.shared.sockets.as_fd()
    }
}

impl Wake for Loop {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if !self.is_woken.swap(true, SeqCst) && self.thread.get() != Some(&thread::current().id()) {
            (self.ring)();
        }
    }
}

impl Loop {
    pub fn is_busy(&self) -> bool {
        self.is_busy.load(Relaxed)
    }

    pub fn spawn(self: &Arc<Self>, task: BoxFuture<'static, ()>) {
        lock(&self.new).push(task);
        self.wake_by_ref();
    }

    /// Whatever `work` comes to wait for will wake the loop. Any thread may call this.
    pub fn enter<T>(self: &Arc<Self>, work: impl FnOnce() -> T) -> T {
        let _context = self.runtime.enter();
        let outer = CURRENT.replace(Some((self.clone(), SLICE_BYTES)));
        let outcome = work();
        CURRENT.set(outer);
        outcome
    }

    /// Returns how many were ready.
    fn wake_for_sockets(&self) -> usize {
        let mut events = [MaybeUninit::uninit(); MOST_EVENTS];
        let Ok((ready, _)) = epoll::wait(&self.sockets, &mut events, Some(&Timespec::default()))
        else {
            return MOST_EVENTS;
        };
        for event in &*ready {
            let waker = lock(&self.waiting).remove(&event.data.u64());
            waker.into_iter().for_each(Waker::wake);
        }
        ready.len()
    }

    /// It is watched only until it is next ready, so it can go to another thread or lie idle with no more ado.
    fn watch(&self, socket: BorrowedFd, interest: Interest, waker: &Waker) -> io::Result<()> {
        use epoll::EventFlags as Flags;
        let key = socket.as_raw_fd() as u64;
        lock(&self.waiting).insert(key, waker.clone());
        let flags = Flags::ONESHOT | if interest.is_readable() { Flags::IN } else { Flags::OUT };
        let data = epoll::EventData::new_u64(key);
        match epoll::modify(&self.sockets, socket, data, flags) {
            Err(Errno::NOENT) => Ok(epoll::add(&self.sockets, socket, data, flags)?),
            outcome => Ok(outcome?),
        }
    }
}

pub(crate) fn is_current() -> bool {
    CURRENT.with_borrow(Option::is_some)
}

/// Makes a call on a socket once that would not block. Only for a task of a loop.
pub(crate) async fn when_ready(
    socket: BorrowedFd<'_>,
    interest: Interest,
    mut call: impl FnMut(BorrowedFd) -> Result<usize, Errno>,
) -> io::Result<usize> {
    let mut has_waited = false;
    poll_fn(|context| {
        CURRENT.with_borrow_mut(|current| {
            let (shared, left) = current.as_mut().expect("a task stays on its loop");
            if !replace(&mut has_waited, true) && *left == 0 {
                context.waker().wake_by_ref();
                return Poll::Pending;
            }
            let outcome = call(socket);
            *left = left.saturating_sub(CALL_BYTES + outcome.unwrap_or(0));
            match outcome {
                Err(Errno::AGAIN) => shared.watch(socket, interest, context.waker())?,
                outcome => return Poll::Ready(Ok(outcome?)),
            }
            Poll::Pending
        })
    })
    .await
}
