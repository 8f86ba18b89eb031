//! A put whose value has been copied, and that may not be saved yet.

use moorings_ipc::Outcome;
use moorings_types::CallId;

use crate::{Handle, Result, Wait, Worker, put::WHAT, session::Undo};

/// Makes the node's answer into the put's handle. It has all that the put must keep until then.
pub(crate) type Ending = Box<dyn FnOnce(Outcome) -> Result<Handle> + Send>;

/// Dropping this lets go of the put's handle, and does not stop the put.
pub struct StartedPut {
    worker: Worker,
    call: CallId,
    ending: Option<Ending>,
}

impl StartedPut {
    pub(crate) fn new(worker: &Worker, call: CallId, ending: Ending) -> Self {
        Self { worker: worker.clone(), call, ending: Some(ending) }
    }

    /// Returns once the value is saved. Giving up is the same as dropping this.
    pub fn finish(mut self, wait: Wait) -> Result<Handle> {
        self.await_end(wait)?
    }

    /// Gives the put's result inside, once. A wait that fails can be repeated.
    pub fn await_end(&mut self, wait: Wait) -> Result<Result<Handle>> {
        let answer = self.worker.session().await_detached(self.call, WHAT, wait)?;
        Ok(answer.and_then(self.take_ending()))
    }

    /// The same if it has ended already. Otherwise it gives itself back.
    pub fn try_finish(mut self) -> std::result::Result<Result<Handle>, Self> {
        let session = self.worker.session();
        let take = || session.notices().answers.remove(&self.call);
        match (!session.is_inherited()).then(take).flatten() {
            Some(answer) => Ok(answer.and_then(self.take_ending())),
            None => Err(self),
        }
    }

    /// If this returns `Ok`, `done` is called exactly once, on a thread that the worker keeps for that.
    pub fn then(mut self, done: impl FnOnce(Result<Handle>) + Send + 'static) -> Result<()> {
        let (worker, call) = (self.worker.clone(), self.call);
        worker.completer().adopt(worker.session(), call, || {
            let ending = self.take_ending();
            Box::new(move |answer| done(answer.and_then(ending)))
        })
    }

    fn take_ending(&mut self) -> Ending {
        self.ending.take().expect("a put ends once")
    }
}

impl Drop for StartedPut {
    fn drop(&mut self) {
        let session = self.worker.session();
        if self.ending.is_some() && !session.is_inherited() {
            session.notices().give_up(self.call, Undo::Nothing, session);
        }
    }
}
