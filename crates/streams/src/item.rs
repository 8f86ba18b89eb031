//! One loan.

use std::sync::Arc;

use moorings_client::{
    ErrorKind, Handle, Result, Wait, Worker,
    layers::{Contents, Stowed, StreamCall, refused},
};
use moorings_types::{
    TicketId,
    streams::{Answer, Loan, Object, Refusal, Request},
};

use crate::{
    party::{LOG, for_cluster},
    reader::Shared,
    turn::{Turns, lock},
};

/// A cursor's stays lent until it is done or given back, or its reader closes. A plot's stays until its
/// last clone is dropped.
#[derive(Clone)]
pub struct Item(Arc<Lent>);

struct Lent {
    stage: Turns<Stage>,
    reader: Arc<Shared>,
    loan: Loan,
    object: (Object, Option<TicketId>),
}

enum Stage {
    Lent,
    /// With the state that it stores.
    Doing(StreamCall, Option<Stowed>),
    Done,
    GivenBack,
}

impl Item {
    pub(crate) fn new(
        reader: &Arc<Shared>,
        loan: Loan,
        object: (Object, Option<TicketId>),
    ) -> Self {
        Self(Arc::new(Lent {
            stage: Turns::new(Stage::Lent),
            reader: reader.clone(),
            loan,
            object,
        }))
    }

    pub fn worker(&self) -> &Worker {
        &self.0.reader.party.worker
    }

    pub fn number(&self) -> u64 {
        self.0.loan.number
    }

    pub fn step(&self) -> Option<i64> {
        self.0.loan.step
    }

    /// From one.
    pub fn attempt(&self) -> u32 {
        self.0.loan.attempt
    }

    /// How many of the items just before this one its cursor, or its plot, never got.
    pub fn missed(&self) -> u64 {
        self.0.loan.missed
    }

    /// Its bytes. Its values can be held through those for as long as it is lent.
    pub fn contents(&self, wait: Wait) -> Result<Contents> {
        Contents::open(self.worker(), &self.0.object, wait)
    }

    /// Stores any state in the same step. If the wait runs out, a repeat takes up the same request.
    pub fn done(&self, state: Option<(&[u8], &[&Handle])>, wait: Wait) -> Result<()> {
        let Shared { party, is_plot, state: stored } = &*self.0.reader;
        if *is_plot {
            let why = "a reader with no cursor can't store a state; open it with a cursor";
            return state.map_or(Ok(()), |_| Err(refused(why)));
        }
        let mut stage = self.0.stage.take("another thread's `done`", for_cluster(wait))?;
        loop {
            let call = match &mut *stage {
                Stage::Done => return Ok(()),
                Stage::GivenBack => return Err(party.explain(Answer::Refused(Refusal::NotLent))),
                Stage::Doing(call, _) => call,
                Stage::Lent => {
                    party.check()?;
                    let stow = |(payload, handles)| Stowed::new(self.worker(), payload, handles);
                    *stage = self.send(state.map(stow).transpose()?, wait)?;
                    continue;
                }
            };
            let reply = call.reply(LOG, for_cluster(wait))?.map(|reply| reply.answer);
            let Stage::Doing(_, stowed) = std::mem::replace(&mut *stage, Stage::Lent) else {
                unreachable!("it was a moment ago")
            };
            match (reply, stowed) {
                (Ok(Answer::Done), stowed) => {
                    *stage = Stage::Done;
                    let new = stowed.map(|it| Arc::new(it.into_contents()));
                    drop(new.and_then(|new| lock(stored).replace(new)));
                }
                (Ok(other), _) => return Err(party.explain(other)),
                // This host may have the last bytes of such a value.
                (Err(error), Some(mut stowed)) if error.kind == ErrorKind::ValueLost => {
                    if !stowed.mend(for_cluster(wait))? {
                        return Err(error);
                    }
                    *stage = self.send(Some(stowed), wait)?;
                }
                (Err(error), _) => return Err(error),
            }
        }
    }

    /// Lets any reader of the cursor have it, without waiting. It does nothing once `done` has been sent.
    pub fn give_back(&self) {
        if !self.0.reader.is_plot {
            self.end_loan(Request::GiveBack(self.0.loan.read));
        }
    }

    /// Whether it has been neither done nor given back here.
    pub fn is_open(&self) -> bool {
        self.0.stage.try_take().is_none_or(|it| matches!(*it, Stage::Lent | Stage::Doing(..)))
    }

    /// For a binding whose program will never see it. That counts as no attempt.
    pub fn unread(&self) {
        self.end_loan(Request::Unread(self.0.loan.read));
    }

    fn end_loan(&self, request: Request) {
        if let Some(mut stage) = self.0.stage.try_take().filter(|it| matches!(**it, Stage::Lent)) {
            *stage = Stage::GivenBack;
            self.0.reader.party.tell(request);
        }
    }

    fn send(&self, mut state: Option<Stowed>, wait: Wait) -> Result<Stage> {
        let party = &self.0.reader.party;
        let packed = state.as_mut().map(|it| it.pack(&party.name, false, for_cluster(wait)));
        let (object, handles) = packed.transpose()?.unzip();
        let request = Request::Done { loan: self.0.loan.read, state: object };
        Ok(Stage::Doing(party.ask(request, handles.unwrap_or_default())?, state))
    }
}

impl Drop for Lent {
    fn drop(&mut self) {
        if self.reader.is_plot && !self.reader.party.is_closed() {
            self.reader.party.tell(Request::GiveBack(self.loan.read));
        }
    }
}
