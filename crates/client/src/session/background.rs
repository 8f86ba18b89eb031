//! Calls that nobody waits for, and the thread that tells their makers how they ended.

use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{Arc, Mutex, mpsc},
    thread,
};

use moorings_ipc::{Call, Outcome};
use moorings_types::WorkerId;

use super::{Completion, Session, Step, Undo, lock};
use crate::{Error, ErrorKind, Result, Wait};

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
        let session = session.clone();
        thread::Builder::new()
            .name("moorings-done".into())
            .spawn(move || queue.iter().for_each(|()| session.complete_one()))
            .map_err(|error| {
                Error::new(ErrorKind::Unavailable, format!("could not start a thread: {error}"))
            })?;
        Ok(started.insert(tokens).clone())
    }
}

impl Session {
    /// Waits for any one call in the background to end, and tells whoever made it.
    fn complete_one(&self) {
        let next = self.wait_for("a call in the background", Wait::FOREVER, || {
            let next = self.next_completed();
            Ok(next.map_or(Step::Await(self.shared.notice_signal()), Step::Ready))
        });
        let (completion, answer) = next.expect("there is no deadline");
        // The panic has been reported, and other calls still need this thread.
        let _ = catch_unwind(AssertUnwindSafe(|| completion(answer)));
    }

    fn next_completed(&self) -> Option<(Completion, Result<Outcome>)> {
        let mut notices = self.notices();
        notices.completed.pop_front().or_else(|| {
            let error = self.check().err()?;
            let call = *notices.in_background.keys().next()?;
            // Its answer may yet come, and bring a pin.
            notices.give_up(call, Undo::Nothing, self);
            Some((notices.in_background.remove(&call)?, Err(error)))
        })
    }
}
