//! Calls that nobody waits for, and the threads that tell their makers how they ended.

use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{Arc, Mutex, mpsc},
    thread,
    time::Duration,
};

use moorings_ipc::{Call, Outcome};
use moorings_types::{CallId, WorkerId};

use super::{Completion, Session, Step, Undo, lock};
use crate::{Error, ErrorKind, Result, Wait};

/// How long one completion may hold up the next. It may be waiting for that very one.
const PATIENCE: Duration = Duration::from_millis(100);

/// Takes one token for each call, to a thread that starts with the first. Dropping it ends that.
#[derive(Default)]
pub(crate) struct Completer(Mutex<Option<mpsc::Sender<()>>>);

impl Completer {
    pub fn call(
        &self,
        session: &Arc<Session>,
        call: impl FnOnce() -> Result<Call>,
        done: Completion,
    ) -> Result<()> {
        let tokens = self.tokens(session)?;
        let id = session.new_call_id();
        // Locked throughout, so that the answer can't come before there is a place for it.
        let mut notices = session.notices();
        session.send_call(id, call)?;
        notices.in_background.insert(id, done);
        tokens.send(()).expect("the thread outlives its senders");
        Ok(())
    }

    /// The same for a call that has been sent, and perhaps answered.
    pub fn adopt(
        &self,
        session: &Arc<Session>,
        id: CallId,
        done: impl FnOnce() -> Completion,
    ) -> Result<()> {
        session.check_not_inherited()?;
        let (tokens, done) = (self.tokens(session)?, done());
        let mut notices = session.notices();
        match notices.answers.remove(&id) {
            Some(answer) => {
                notices.completed.push_back((done, answer));
                session.shared.notice_signal().notify();
            }
            None => _ = notices.in_background.insert(id, done),
        }
        tokens.send(()).expect("the thread outlives its senders");
        Ok(())
    }

    /// Completes when a peer that has been resolved is gone, which may be so already.
    pub fn watch(&self, session: &Arc<Session>, peer: WorkerId, done: Completion) -> Result<()> {
        let (tokens, id) = (self.tokens(session)?, session.new_call_id());
        let mut notices = session.notices();
        notices.in_background.insert(id, done);
        notices.watches.entry(peer).or_default().push(id);
        if !notices.peers.live.contains(&peer) {
            notices.note_gone(peer, session);
            session.shared.notice_signal().notify();
        }
        tokens.send(()).expect("the thread outlives its senders");
        Ok(())
    }

    fn tokens(&self, session: &Arc<Session>) -> Result<mpsc::Sender<()>> {
        let mut started = lock(&self.0);
        if let Some(tokens) = &*started {
            return Ok(tokens.clone());
        }
        let (tokens, queue) = mpsc::channel();
        let (session, mut runner) = (session.clone(), Runner::start()?);
        let hand_out = move || queue.iter().for_each(|()| runner.run(session.await_completed()));
        spawn("moorings-await", hand_out)?;
        Ok(started.insert(tokens).clone())
    }
}

type Completed = (Completion, Result<Outcome>);

/// A thread that runs completions, one at a time. It ends when this is dropped and it is idle.
struct Runner {
    work: mpsc::Sender<Completed>,
    idle: mpsc::Receiver<()>,
}

impl Runner {
    fn start() -> Result<Self> {
        let ((work, queue), (is_idle, idle)) = (mpsc::channel::<Completed>(), mpsc::channel());
        spawn("moorings-done", move || {
            let _ = is_idle.send(());
            for (completion, answer) in queue {
                // The panic has been reported, and other calls still need this thread.
                let _ = catch_unwind(AssertUnwindSafe(|| completion(answer)));
                let _ = is_idle.send(());
            }
        })?;
        Ok(Self { work, idle })
    }

    /// A thread that is slow to finish the last is left to it, and replaced.
    fn run(&mut self, completed: Completed) {
        while self.idle.recv_timeout(PATIENCE).is_err() {
            if let Ok(fresh) = Self::start() {
                *self = fresh;
            }
        }
        self.work.send(completed).expect("the thread outlives its sender");
    }
}

fn spawn(name: &str, run: impl FnOnce() + Send + 'static) -> Result<()> {
    thread::Builder::new().name(name.into()).spawn(run).map(drop).map_err(|error| {
        Error::new(ErrorKind::Unavailable, format!("could not start a thread: {error}"))
    })
}

impl Session {
    /// Waits for any one call in the background to end.
    fn await_completed(&self) -> Completed {
        let next = self.wait_for("a call in the background", Wait::FOREVER, || {
            let next = self.next_completed();
            Ok(next.map_or(Step::Await(self.shared.notice_signal()), Step::Ready))
        });
        next.expect("there is no deadline")
    }

    fn next_completed(&self) -> Option<Completed> {
        let mut notices = self.notices();
        notices.completed.pop_front().or_else(|| {
            let error = self.describe(self.ended()?);
            let call = *notices.in_background.keys().next()?;
            // Its answer may yet come, and bring a pin.
            notices.give_up(call, Undo::Nothing, self);
            Some((notices.in_background.remove(&call)?, Err(error)))
        })
    }
}
