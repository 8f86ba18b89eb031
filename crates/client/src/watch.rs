//! Who is there, and news of their going.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use moorings_ipc::{Address, Call, Operation, Outcome};
use moorings_types::WorkerId;
use serde::Deserialize;

use crate::{Error, ErrorKind, Result, To, Wait, Worker, error::nonsense, session::Step, task};

const PATIENCE_FOR_LATE_HOSTS: Duration = Duration::from_secs(45);
/// For the log to say who has a name, once the wait for someone to take it is over.
const LAST_LOOK: Duration = Duration::from_secs(3);
pub(crate) const ASK_AGAIN_AFTER: Duration = Duration::from_millis(100);

/// Shared, because a call that can't be made drops its completion, and that must still be told.
type Done = Arc<Mutex<Option<Box<dyn FnOnce(Result<()>) + Send>>>>;

/// A live worker, as [`Worker::workers`] lists it.
#[derive(Clone, Debug, Deserialize)]
pub struct WorkerInfo {
    pub id: String,
    pub name: Option<String>,
    /// Its node's id, as in the cluster's status.
    pub host: String,
    /// Where other nodes reach that one.
    pub address: String,
    pub pid: u32,
}

impl Worker {
    /// Every live worker. It waits for a host that is slow or silent, until that answers or is expelled.
    pub fn workers(&self, wait: Wait) -> Result<Vec<WorkerInfo>> {
        #[derive(Deserialize)]
        struct Roll {
            workers: Vec<WorkerInfo>,
            silent_hosts: Vec<String>,
            late_hosts: Vec<String>,
        }
        self.check()?;
        let patience = Wait::at_most(PATIENCE_FOR_LATE_HOSTS);
        loop {
            let roll = self.operate(Operation::Workers, wait)?;
            let roll: Roll =
                serde_json::from_str(&roll).map_err(|_| nonsense("the list of workers"))?;
            let Some(host) = roll.late_hosts.first().or(roll.silent_hosts.first()) else {
                return Ok(roll.workers);
            };
            if wait.has_run_out() || patience.has_run_out() {
                let message = format!(
                    "{host} has not listed its workers, which may be alive; try again, and see `moorings status`"
                );
                return Err(Error::new(ErrorKind::Timeout, message));
            }
            task::sleep(ASK_AGAIN_AFTER)?;
        }
    }

    /// Whom to watch: an id, alive or not, or whoever has a name. If nobody has, it waits for one as
    /// long as `patience` allows, and then fails with [`ErrorKind::PeerGone`].
    pub fn identify(&self, to: To, patience: Wait) -> Result<WorkerId> {
        // No patience at all is the default, which still wants to know who has the name.
        let limit = match patience.has_run_out() {
            true => patience.without_deadline(),
            false => patience.extended_by(LAST_LOOK),
        };
        let look = || self.present_holder(to, limit);
        match look() {
            Err(vacancy) if vacancy.kind == ErrorKind::PeerGone && !patience.has_run_out() => {
                self.resolve(to, patience).or_else(|error| match error.kind {
                    // The name may have been taken while the node could not say so.
                    ErrorKind::Unavailable | ErrorKind::Timeout | ErrorKind::PeerGone => look(),
                    _ => Err(error),
                })
            }
            result => result,
        }
    }

    /// Returns once a worker that [`Self::identify`] gave has left or been expelled.
    pub fn await_gone(&self, peer: WorkerId, wait: Wait) -> Result<()> {
        let session = self.session();
        self.keep_track_of(peer, wait)?;
        let is_gone = || !session.notices().peers.live.contains(&peer);
        session.wait_until_due("a worker to go", wait, is_gone, || {
            session.check()?;
            Ok(if is_gone() {
                Step::Ready(())
            } else {
                Step::Await(session.shared.notice_signal())
            })
        })
    }

    /// The same without the wait. If it returns `Ok`, `done` is called exactly once, on a thread that
    /// this worker keeps for the purpose: with an error if this worker ends first.
    pub fn watch(
        &self,
        peer: WorkerId,
        done: impl FnOnce(Result<()>) + Send + 'static,
    ) -> Result<()> {
        self.check()?;
        self.watch_until(peer, Arc::new(Mutex::new(Some(Box::new(done)))))
    }

    /// Does in the background what [`Self::await_gone`] does.
    fn watch_until(&self, peer: WorkerId, done: Done) -> Result<()> {
        let worker = self.clone();
        let finish = |done: Done, gone| {
            let done = done.lock().expect("nothing panics under this lock").take();
            done.expect("a watch ends once")(gone);
        };
        let on_answer = move |answer: Result<Outcome>| {
            let again = done.clone();
            let going_on = match answer.map_err(|error| (error.kind, error)) {
                Ok(_) => {
                    let on_gone = move |gone: Result<Outcome>| finish(again, gone.map(drop));
                    worker.completer().watch(worker.session(), peer, Box::new(on_gone))
                }
                Err((ErrorKind::PeerGone, _)) => return finish(done, Ok(())),
                Err((ErrorKind::Unavailable, _)) => worker.watch_until(peer, again),
                Err((_, error)) => Err(error),
            };
            going_on.unwrap_or_else(|error| finish(done, Err(error)));
        };
        self.call_in_background(|| Ok(Call::Holder(Address::Id(peer))), Box::new(on_answer))
    }
}
