//! What all of one worker's threads, handles and buffers share: its side of the rings.
//!
//! Nothing in here knows of a [`Handle`](crate::Handle), a buffer or a worker. They are built on it.
//!
//! Locks are taken in the order inbox, notices, the postponement of forks, outbox, pins.
//! None is held while waiting.

pub(crate) mod allowance;
mod aside;
mod background;
mod call;
mod heartbeat;
mod inbox;
mod lingering;
mod mover;
mod notices;
mod orphans;
mod outbox;
mod peers;
mod pins;
mod spending;
mod spin;
pub(crate) mod teams;
pub(crate) mod unflushed;

use std::{
    cell::Cell,
    io, mem,
    os::fd::{AsFd, OwnedFd},
    sync::{
        Arc, Mutex, MutexGuard, OnceLock, PoisonError,
        atomic::{
            AtomicBool, AtomicU64,
            Ordering::{Relaxed, SeqCst},
        },
    },
};

use moorings_ipc::{Call, Request, Welcome};
use moorings_shm::{
    Anchor, Arena, Bellpull, Connection, Mark, Signal, WorkerSession, boottime, fork,
};
use moorings_types::{self as protocol, CallId};

pub(crate) use self::pins::Loan;
pub(crate) use self::{
    aside::{Aside, Content, Filter, Letter, Place},
    background::Completer,
    call::{Pending, Undo},
    inbox::Inbox,
    notices::Completion,
    outbox::Outbox,
    peers::Peers,
    peers::Rank,
    teams::{Ending, Leaving, TeamId},
};
use self::{lingering::Lingering, notices::Notices, pins::Pins};
use crate::{Error, ErrorKind, Result, Wait, task};

/// Why a worker can do no more.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum End {
    Closed,
    Expelled,
    Disconnected,
    /// This is a forked child's copy, which must touch neither the rings nor the locks.
    Inherited,
}

pub(crate) struct Session {
    pub welcome: Welcome,
    pub shared: Arc<WorkerSession>,
    connection: Arc<Connection>,
    pub next_serial: AtomicU64,
    pub allowance: allowance::Allowance,
    pub woken: crate::layers::sleeper::Woken,
    /// A thread is waiting for the node to confirm that the worker has left.
    leaving: AtomicBool,
    /// See [`Self::shut`].
    is_shut: AtomicBool,
    disconnected: AtomicBool,
    /// A call has failed because the worker has ended, so its program knows.
    has_told_of_end: AtomicBool,
    inherited: AtomicBool,
    /// Another worker has taken this one's name.
    replaced: AtomicBool,
    end: OnceLock<End>,
    inbox: Mutex<Inbox>,
    notices: Mutex<Notices>,
    outbox: Mutex<Outbox>,
    pins: Mutex<Pins>,
    lingering: Mutex<Lingering>,
}

thread_local! {
    /// Whether this thread sees a session that is shut as open: one that has shut it, or a heartbeat.
    static IS_INSIDE: Cell<bool> = const { Cell::new(false) };
}

/// One look at whatever a thread is waiting for.
pub(crate) enum Step<'a, T> {
    Ready(T),
    /// Look again when this is notified.
    Await(&'a Signal),
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Session {
    pub fn open(
        welcome: Welcome,
        connection: Arc<Connection>,
        [session, marks, arena, bell_event, bell_state]: [OwnedFd; 5],
        pager: Option<moorings_shm::Pager>,
    ) -> io::Result<Arc<Self>> {
        let bell = Bellpull::open([bell_event, bell_state])?;
        let ends = WorkerSession::open(session.as_fd(), bell)?;
        let arena = Arena::open(arena)?.with_pager(pager);
        let session = fork::watched(|| {
            let mark = Mark::first(marks, welcome.marks.clone())?;
            Ok(Self {
                welcome,
                shared: ends.session,
                connection,
                next_serial: AtomicU64::new(1),
                allowance: Default::default(),
                woken: Default::default(),
                leaving: AtomicBool::new(false),
                is_shut: AtomicBool::new(false),
                disconnected: AtomicBool::new(false),
                has_told_of_end: AtomicBool::new(false),
                inherited: AtomicBool::new(false),
                replaced: AtomicBool::new(false),
                end: OnceLock::new(),
                inbox: Mutex::new(Inbox::new(ends.deliveries)),
                notices: Mutex::new(Notices::new(ends.notices)),
                outbox: Mutex::new(Outbox::new(ends.requests)),
                pins: Mutex::new(Pins::new(arena, mark)),
                lingering: Mutex::default(),
            })
        })?;
        // The process may be paused before that thread has run.
        session.shared.beat();
        heartbeat::start(session.clone())?;
        Ok(session)
    }

    pub fn inbox(&self) -> MutexGuard<'_, Inbox> {
        lock(&self.inbox)
    }

    /// Up to date with all that the node has said.
    pub fn notices(&self) -> MutexGuard<'_, Notices> {
        let mut notices = lock(&self.notices);
        notices.catch_up(self);
        notices
    }

    fn pins(&self) -> MutexGuard<'_, Pins> {
        lock(&self.pins)
    }

    /// Whatever `write` leaves waiting for room is the heartbeat thread's to finish.
    pub fn with_outbox<T>(&self, write: impl FnOnce(&mut Outbox) -> T) -> T {
        let mut outbox = lock(&self.outbox);
        let was_drained = outbox.is_empty();
        let result = write(&mut outbox);
        if was_drained && !outbox.is_empty() {
            self.connection.nudge();
        }
        result
    }

    /// Like `with_outbox`, but nothing can follow the worker's leaving.
    pub fn request<T>(&self, write: impl FnOnce(&mut Outbox) -> Result<T>) -> Result<T> {
        self.check_not_inherited()?;
        self.with_outbox(|outbox| self.check().and_then(|()| write(outbox)))
    }

    /// For requests that mean nothing once the worker has ended, and whose failure nobody hears of.
    pub fn request_quietly(&self, write: impl FnOnce(&mut Outbox) -> Result<()>) {
        if !self.is_inherited() {
            self.with_outbox(|outbox| self.ended().is_none().then(|| write(outbox)));
        }
    }

    pub fn tell(&self, request: &Request, urgent: bool) {
        self.request_quietly(|outbox| outbox.push(request, urgent));
    }

    pub fn drop_all(&self, held: &[protocol::Handle]) {
        held.iter().for_each(|&handle| self.tell(&Request::Drop(handle), true));
    }

    pub fn is_inherited(&self) -> bool {
        self.inherited.load(Relaxed)
    }

    /// As of the last look at the notices.
    pub fn is_replaced(&self) -> bool {
        self.replaced.load(Relaxed)
    }

    fn is_disconnected(&self) -> bool {
        self.disconnected.load(Relaxed)
    }

    /// The node has gone, or can no longer be understood.
    pub fn disconnect(&self) {
        self.disconnected.store(true, Relaxed);
        self.finish(End::Disconnected);
    }

    pub fn ended(&self) -> Option<End> {
        if self.is_inherited() {
            return Some(End::Inherited);
        }
        if self.shared.is_expelled() {
            return Some(*self.end.get_or_init(|| End::Expelled));
        }
        let is_shut_out = self.is_shut.load(Relaxed) && !IS_INSIDE.get();
        self.end.get().copied().or(is_shut_out.then_some(End::Closed))
    }

    /// Closes the worker for every other thread. It keeps its handles until this one closes it too.
    pub fn shut(&self) {
        IS_INSIDE.set(true);
        self.with_outbox(|_| self.is_shut.store(true, SeqCst));
        self.shared.wake_all();
    }

    /// Leaves, and waits for the node to say that it has seen that. The inner result says whether the
    /// worker's messages are safe.
    pub fn close(&self, wait: Wait) -> Result<Result<()>> {
        let Some(call) = self.leave(true) else { return Ok(Ok(())) };
        let result = self.wait_for("the node to see this worker leave", wait, || {
            let has_ended = self.is_disconnected() || self.shared.is_expelled();
            Ok(match self.notices().answers.remove(&call) {
                Some(answer) => Step::Ready(answer.map(drop)),
                None if has_ended => Step::Ready(Err(self.explain(End::Expelled))),
                None => Step::Await(self.shared.notice_signal()),
            })
        });
        self.leaving.store(false, SeqCst);
        self.connection.nudge();
        result
    }

    /// Ends the worker and tells the node, unless it has ended already.
    pub fn leave(&self, will_wait: bool) -> Option<CallId> {
        let (call, mut unfinished) = (self.new_call_id(), Vec::new());
        let told = self.request(|outbox| {
            self.leaving.store(will_wait, SeqCst);
            self.finish(End::Closed);
            for ticket in mem::take(&mut outbox.unfinished_tickets).into_values() {
                let cancel = Request::Call(self.new_call_id(), Call::Cancel(ticket.clone()));
                // One that is too long to cancel was too long to make.
                unfinished.extend(outbox.push(&cancel, true).ok().map(|()| ticket));
            }
            let hosts = outbox.unflushed.unsecured_hosts(self.welcome.worker.node);
            outbox.push(&Request::Call(call, Call::Leave(hosts)), true)
        });
        // The node may die before it reads those, or fail them.
        notices::pass_on(unfinished, self);
        told.ok().map(|()| call)
    }

    /// Ends the worker, unless it has ended already, and wakes all who wait.
    fn finish(&self, end: End) {
        if self.ended().is_none() {
            let _ = self.end.set(end);
        }
        self.shared.wake_all();
        self.connection.nudge();
    }

    /// The program is taken to hear of the error. Whatever would swallow that asks [`Self::ended`].
    pub fn check(&self) -> Result<()> {
        self.ended().map_or(Ok(()), |end| Err(self.explain(end)))
    }

    /// Also fails if the node has only just gone, and the heartbeat has yet to notice.
    pub fn check_with_node(&self) -> Result<()> {
        self.ended_with_node().map_or(Ok(()), |end| Err(self.explain(end)))
    }

    pub fn ended_with_node(&self) -> Option<End> {
        self.ended().or_else(|| self.connection.is_readable().then_some(End::Disconnected))
    }

    /// Whether it has been expelled or has lost its node, and no call has said so.
    pub fn has_ended_unawares(&self) -> bool {
        matches!(self.ended_with_node(), Some(End::Expelled | End::Disconnected))
            && !self.has_told_of_end.load(Relaxed)
    }

    /// The program is about to end the node itself, and need not be told of that.
    pub fn expect_end(&self) {
        self.has_told_of_end.fetch_or(self.ended_with_node().is_none(), Relaxed);
    }

    pub fn check_not_inherited(&self) -> Result<()> {
        if self.is_inherited() { Err(self.explain(End::Inherited)) } else { Ok(()) }
    }

    #[cold]
    fn explain(&self, end: End) -> Error {
        if matches!(end, End::Expelled | End::Disconnected) {
            self.has_told_of_end.store(true, Relaxed);
        }
        self.describe(end)
    }

    fn describe(&self, end: End) -> Error {
        let (kind, what) = match end {
            End::Closed => (ErrorKind::Refused, "was closed, which dropped its handles"),
            End::Expelled => (ErrorKind::Expelled, "was expelled, and its handles are void"),
            End::Disconnected => (ErrorKind::Expelled, "lost its node, and its handles are void"),
            End::Inherited => (
                ErrorKind::Refused,
                "and its handles belong to the process that this one was forked from",
            ),
        };
        let id = self.qualify(self.welcome.worker);
        Error::new(kind, format!("worker {id} {what}; connect again to carry on as a new worker"))
    }

    /// An id as users see it, which says what cluster it belongs to.
    pub fn qualify(&self, id: impl std::fmt::Display) -> String {
        format!("{}-{id}", self.welcome.cluster)
    }

    /// Whether the node has lately shown that it is still a member. Without that, this worker may
    /// have been expelled along with it, unawares. Nor has it one after a long pause that is not yet excused.
    pub fn has_lease(&self) -> bool {
        boottime() < self.shared.lease()
    }

    #[inline]
    pub fn await_lease(&self, wait: Wait) -> Result<()> {
        self.check()?;
        if self.has_lease() { Ok(()) } else { self.await_lapsed_lease(wait) }
    }

    #[cold]
    fn await_lapsed_lease(&self, wait: Wait) -> Result<()> {
        let look = || {
            self.check()?;
            let news = self.shared.news_signal();
            Ok(if self.has_lease() { Step::Ready(()) } else { Step::Await(news) })
        };
        self.wait_until_due("the node", wait, || self.has_lease(), look).map_err(|error| {
            if error.kind != ErrorKind::Timeout {
                return error;
            }
            let trouble = self.notices().log_trouble.clone();
            let why = trouble.as_deref().unwrap_or("it is paused or can't reach the voters");
            let message = format!(
                "this host's node can't show that it is still in the cluster: {why}; try again later"
            );
            Error::new(ErrorKind::Unavailable, message)
        })
    }

    /// Repeats `look` until it is ready. Each thread sleeps on the ring that it needs and reads it
    /// itself, so no answer passes through another thread.
    pub fn wait_for<'a, T>(
        &'a self,
        what: &str,
        wait: Wait,
        look: impl FnMut() -> Result<Step<'a, T>>,
    ) -> Result<T> {
        self.wait_until_due(what, wait, || true, look)
    }

    /// The same, with a quick test of whether another look is worth waking a task's caller for.
    pub fn wait_until_due<'a, T>(
        &'a self,
        what: &str,
        wait: Wait,
        mut is_due: impl FnMut() -> bool,
        mut look: impl FnMut() -> Result<Step<'a, T>>,
    ) -> Result<T> {
        let mut timer = wait.start();
        let mut listening: Option<(&Signal, u32)> = None;
        let mut polling_since = None;
        loop {
            let signal = match look()? {
                Step::Ready(result) => return Ok(result),
                Step::Await(signal) => signal,
            };
            if task::is_running() {
                let news = self.shared.news_signal();
                let sleep = timer.next_sleep(what)?;
                if !task::hears(self) || std::ptr::eq(signal, self.shared.room_signal()) {
                    task::sleep(sleep.min(task::POLL_INTERVAL))?;
                } else if listening.take().is_some() {
                    task::pause(sleep, &mut || {
                        news.listen();
                        self.ended().is_some() || is_due()
                    })?;
                } else {
                    listening = Some((news, news.listen()));
                }
                continue;
            }
            match listening.take() {
                Some((heard, key)) if std::ptr::eq(heard, signal) => {
                    signal.wait(key, timer.next_sleep(what)?)
                }
                // A poll must not listen.
                _ if wait.has_run_out() => _ = timer.next_sleep(what)?,
                _ if self.welcome.polls && spin::may_poll(&mut polling_since) => {
                    timer.next_sleep(what)?;
                    std::thread::yield_now();
                }
                // Listening costs the node a system call, so it comes only after a look has failed.
                _ => listening = Some((signal, signal.listen())),
            }
        }
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        // Their eventfds can't be told from others that have taken the numbers, so none may be closed.
        if !self.connection.is_intact() {
            mem::forget((self.connection.clone(), self.shared.clone()));
        }
    }
}

impl fork::Watcher for Session {
    fn before_fork(&self) -> Vec<Arc<Anchor>> {
        self.keep_arrays_for_child()
    }

    fn in_child(&self) {
        self.inherited.store(true, Relaxed);
    }
}
