//! What writers and readers share: asking the table, and the words for its refusals.

use std::{
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use moorings_client::{
    Error, ErrorKind, Result, Wait, Worker,
    layers::{StreamCall, nonsense, refused},
};
use moorings_ipc::{MAX_NAME_BYTES, check_published_name};
use moorings_types::{
    Handle,
    streams::{Answer, Call, MAX_CURSORS, Refusal, Reply, Request, WhenFull},
};

/// The least time that a step has, if it waits only for the cluster.
const LEAST_WAIT: Duration = Duration::from_secs(1);

pub const LOG: &str = "the cluster's log";

static LAST_NUMBER: AtomicU64 = AtomicU64::new(0);

/// One writer or reader. Dropping it counts as its death, unless it has been closed.
pub struct Party {
    pub worker: Worker,
    pub name: String,
    number: u64,
    is_closed: AtomicBool,
}

pub fn for_cluster(wait: Wait) -> Wait {
    wait.for_at_least(LEAST_WAIT)
}

impl Party {
    pub fn open(worker: &Worker, request: Request, wait: Wait) -> Result<(Self, Reply)> {
        let name = request.names().next().expect("it names its stream").clone();
        check_published_name(&name)?;
        if let Some(bad) = request.names().find(|it| check_published_name(it).is_err()) {
            return Err(refused(format!(
                "{bad:.80?} can't name a cursor; use 1 to {MAX_NAME_BYTES} bytes of printable text"
            )));
        }
        worker.admit(&[], for_cluster(wait))?;
        let (worker, number) = (worker.clone(), LAST_NUMBER.fetch_add(1, Relaxed) + 1);
        let is_closed = AtomicBool::new(matches!(request, Request::RemoveCursor { .. }));
        let party = Self { worker, name, number, is_closed };
        let reply = party.ask(request, Vec::new())?.reply(LOG, for_cluster(wait))??;
        Ok((party, reply))
    }

    pub fn ask(&self, request: Request, handles: Vec<Handle>) -> Result<StreamCall> {
        StreamCall::start(&self.worker, Call::Ask { party: self.number, request, handles })
    }

    /// The table has it before any later request.
    pub fn tell(&self, request: Request) {
        _ = self.ask(request, Vec::new());
    }

    pub fn await_answer(&self) -> Result<StreamCall> {
        StreamCall::start(&self.worker, Call::Await { party: self.number })
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed.load(Relaxed)
    }

    pub fn check(&self) -> Result<()> {
        self.worker.check()?;
        match self.is_closed() {
            true => Err(refused(format!("this has been closed; open {:?} again", self.name))),
            false => Ok(()),
        }
    }

    /// It takes effect even if the wait runs out, and can be repeated. It is refused if the party was not open.
    pub fn close(&self, wait: Wait) -> Result<Answer> {
        let mut call = self.ask(Request::Close, Vec::new())?;
        self.is_closed.store(true, Relaxed);
        call.reply(LOG, for_cluster(wait))?.map(|reply| reply.answer)
    }

    pub fn abort(&self) {
        if !self.is_closed.swap(true, Relaxed) {
            self.tell(Request::Abort);
        }
    }

    /// For an answer that is not the one hoped for.
    pub fn explain(&self, answer: Answer) -> Error {
        let name = &self.name;
        let Answer::Refused(refusal) = answer else { return nonsense("an answer about a stream") };
        refused(match refusal {
            Refusal::InDoubt => {
                let message = "the cluster's table is in doubt, since a recovery may have lost its \
                    latest changes; to go on with what is left, run `moorings recover --accept`";
                return Error::new(ErrorKind::Unavailable, message);
            }
            Refusal::OutOfTurn => return nonsense("an answer about a stream"),
            Refusal::Fenced => format!(
                "another worker has taken this one's name, so it may not use {name:?}; leave the work \
                 to that one"
            ),
            Refusal::NotAStream => format!(
                "{name:?} is a published object, and not a stream; unpublish it first, or use another name"
            ),
            Refusal::OtherTerms(keep, when_full) => {
                let when_full = if when_full == WhenFull::Wait { "wait" } else { "drop" };
                format!(
                    "the stream {name:?} has keep={keep} and when_full={when_full:?}; give the same, \
                     or unpublish it first"
                )
            }
            Refusal::NoCursor => format!(
                "the stream {name:?} has no cursor to wait for, so its items would be lost; name one \
                 in `cursors`, or give when_full=\"drop\""
            ),
            Refusal::TooManyCursors => too_many_cursors(name),
            Refusal::NoSuchCursor => format!("{name:?} has no such cursor"),
            Refusal::Closed => format!(
                "{name:?} is no longer open here, since it was closed, unpublished or loaded, its cursor was \
                 removed, another team has opened it, or another worker has taken this one's name; \
                 open it again, unless the work has passed to another"
            ),
            Refusal::LowStep(highest) => format!(
                "the steps of {name:?} must rise, and it has had step {highest}; resume=True skips those that it \
                 had when a writer was opened, and writers that count their own steps need a stream each"
            ),
            Refusal::HoldsAllItMay => format!(
                "this reader of {name:?} has as many items as it may hold; call `done` or `give_back` \
                 on one, or open it with a larger `hold`"
            ),
            Refusal::NotLent => format!(
                "this item of {name:?} is no longer lent to this reader, since it was given back or \
                 the cluster was recovered; it will be read again"
            ),
            Refusal::StateChanged => format!(
                "the item was not done, since another reader has stored this cursor's state since this \
                 one opened {name:?}; open it again, or give each reader with a state its own cursor"
            ),
        })
    }
}

impl Drop for Party {
    fn drop(&mut self) {
        self.abort();
    }
}

pub fn too_many_cursors(name: &str) -> String {
    format!("{name:?} can have {MAX_CURSORS} cursors; remove some, or let readers share one")
}

/// Closes its readers, and lets go of its state and of what only it had yet to do. Says whether there was one.
pub fn remove_cursor(worker: &Worker, name: &str, cursor: &str, wait: Wait) -> Result<bool> {
    let is_named = worker.name().is_some();
    let request = Request::RemoveCursor { name: name.into(), cursor: cursor.into(), is_named };
    let (party, reply) = Party::open(worker, request, wait)?;
    match reply.answer {
        Answer::Done => Ok(true),
        Answer::Refused(Refusal::NoSuchCursor) => Ok(false),
        other => Err(party.explain(other)),
    }
}
