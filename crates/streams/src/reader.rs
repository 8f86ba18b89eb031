//! Reading.
//!
//! Invariant: a read that gives no item leaves none lent, and counts as no attempt.

use std::sync::{Arc, Mutex};

use moorings_client::{
    Error, ErrorKind, Result, Wait, Worker,
    layers::{Contents, refused},
};
use moorings_types::streams::{Answer, Reply, Request};

use crate::{
    Item,
    item::Progress,
    party::{LOG, Party, for_cluster},
    turn::Turns,
};

/// It closes when it and all its items have been dropped.
pub struct Reader {
    shared: Arc<Shared>,
    reads: Turns<Reads>,
}

/// With its items.
pub(crate) struct Shared {
    /// The `done`s that go on without their callers. Before `party`, so that they are abandoned first.
    pub unfinished: Mutex<Vec<Arc<Progress>>>,
    pub party: Party,
    pub is_plot: bool,
    pub state: Mutex<Option<Arc<Contents>>>,
}

#[derive(Default)]
struct Reads {
    last: u64,
    /// Of the last writer's death that the caller has had.
    told: u64,
}

impl Reader {
    /// Makes the cursor if need be. With none, it gets the newest item each time, and holds nobody back.
    pub fn open(
        worker: &Worker,
        name: &str,
        cursor: Option<&str>,
        hold: u32,
        wait: Wait,
    ) -> Result<Self> {
        if hold == 0 {
            return Err(refused("a reader must be able to hold an item; give hold=1 or more"));
        }
        let (is_plot, is_named) = (cursor.is_none(), worker.name().is_some());
        let cursor = cursor.map(String::from);
        let request = Request::OpenReader { name: name.into(), cursor, hold, is_named };
        let mut expired = None;
        loop {
            let (party, Reply { answer, object, .. }) = Party::open(worker, request.clone(), wait)?;
            if !matches!(answer, Answer::Opened { .. }) {
                return Err(party.explain(answer));
            }
            let hold = |it| Contents::open(worker, it, for_cluster(wait))?.held(for_cluster(wait));
            match object.as_ref().map(hold).transpose() {
                // Another reader has stored a state meanwhile.
                Err(error) if error.kind == ErrorKind::HandleExpired && object != expired => {
                    expired = object;
                }
                state => {
                    let state = Mutex::new(state?.map(Arc::new));
                    let shared = Shared { unfinished: Mutex::default(), party, is_plot, state };
                    return Ok(Self {
                        shared: Arc::new(shared),
                        reads: Turns::new(worker, Reads::default()),
                    });
                }
            }
        }
    }

    /// The cursor's when this was opened, or what this has stored since. Its values are held.
    pub fn state(&self) -> Result<Option<Arc<Contents>>> {
        Ok(self.worker().lock(&self.shared.state)?.clone())
    }

    /// Nothing at the end. If a writer has died instead, it fails there with `PeerGone`, once.
    pub fn read(&self, wait: Wait) -> Result<Option<Item>> {
        let party = &self.shared.party;
        party.check()?;
        let mut reads = self.reads.take("another read by the same reader", wait)?;
        self.shared.finish_dones(wait)?;
        reads.last += 1;
        let reply =
            self.ask(&reads, wait).inspect_err(|_| party.tell(Request::Unread(reads.last)))?;
        match (reply.answer, reply.object) {
            (Answer::Lent(loan), Some(object)) => Ok(Some(Item::new(&self.shared, loan, object))),
            (Answer::End, _) => Ok(None),
            (Answer::WriterDied(told), _) => {
                reads.told = told;
                let message = format!(
                    "a writer of {:?} has died, and no item is left; read again to wait for its successor",
                    party.name
                );
                Err(Error::new(ErrorKind::PeerGone, message))
            }
            (other, _) => Err(party.explain(other)),
        }
    }

    /// Gives back all that it has. It can be repeated.
    pub fn close(&self, wait: Wait) -> Result<()> {
        let party = &self.shared.party;
        // One whose worker has ended has given all back already.
        party
            .close(wait)
            .map(drop)
            .or_else(|error| party.worker.check().map_or(Ok(()), |()| Err(error)))
    }

    /// The same, without waiting.
    pub fn abort(&self) {
        self.shared.party.abort();
    }

    pub fn worker(&self) -> &Worker {
        &self.shared.party.worker
    }

    fn ask(&self, &Reads { last: read, told }: &Reads, wait: Wait) -> Result<Reply> {
        let party = &self.shared.party;
        let mut call = party.ask(Request::Read { read, told }, Vec::new())?;
        match call.reply(LOG, for_cluster(wait))?? {
            Reply { answer: Answer::Waiting, .. } => {
                party.await_answer()?.reply(&format!("an item of {:?}", party.name), wait)?
            }
            reply => Ok(reply),
        }
    }
}
