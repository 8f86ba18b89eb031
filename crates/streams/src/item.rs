//! One loan.
//!
//! Invariant: a `done` that has been sent goes on, whatever becomes of its caller and its [`Item`]. Its reader
//! hears the outcome before it reads or does another, so its state is never behind the table's.

use std::sync::{Arc, Mutex};

use moorings_client::{
    Error, ErrorKind, Handle, Result, Wait, Worker,
    layers::{Contents, Stowed, StreamCall, refused},
};
use moorings_types::{
    TicketId,
    streams::{Answer, Loan, Object, Refusal, Request},
};

use crate::{
    Fingerprint,
    party::{LOG, for_cluster},
    reader::Shared,
    turn::Turns,
};

const OTHER_DONE: &str = "another thread's `done`";

/// A cursor's stays lent until it is done or given back, or its reader closes. A plot's stays until its
/// last clone is dropped.
#[derive(Clone)]
pub struct Item(Arc<Lent>);

struct Lent {
    progress: Arc<Progress>,
    reader: Arc<Shared>,
    loan: Loan,
    object: (Object, Option<TicketId>),
}

pub(crate) struct Progress {
    /// The read that got the loan.
    read: u64,
    stage: Turns<Stage>,
    state: Mutex<State>,
}

/// Of the `done` that has been sent.
#[derive(Clone, Copy, PartialEq)]
enum State {
    None,
    /// Its call raised, so the next that has a state carries it on.
    Sent,
    Returned(Fingerprint),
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
        let stage = Turns::new(&reader.party.worker, Stage::Lent);
        Self(Arc::new(Lent {
            progress: Arc::new(Progress { read: loan.read, stage, state: Mutex::new(State::None) }),
            reader: reader.clone(),
            loan,
            object,
        }))
    }

    pub fn worker(&self) -> &Worker {
        &self.0.reader.party.worker
    }

    pub fn is_a_plots(&self) -> bool {
        self.0.reader.is_plot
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

    /// Stores any state in the same step. If the wait runs out, a repeat takes up the same request, and
    /// so does the reader's next `read` or `done`. A later state that would not be stored is refused.
    pub fn done(&self, state: Option<(&[u8], &[&Handle])>, wait: Wait) -> Result<()> {
        let Lent { reader, progress, .. } = &*self.0;
        if reader.is_plot {
            let why = "a reader with no cursor can't store a state; open it with a cursor";
            return state.map_or(Ok(()), |_| Err(refused(why)));
        }
        let mut stage = progress.stage.take(OTHER_DONE, for_cluster(wait))?;
        let given = state.map(|(payload, handles)| Fingerprint::of(payload, handles));
        let earlier = || self.worker().lock(&progress.state);
        match *stage {
            Stage::GivenBack => {
                return Err(reader.party.explain(Answer::Refused(Refusal::NotLent)));
            }
            Stage::Doing(..) | Stage::Done => {
                let earlier = *earlier()?;
                if given.is_some_and(|it| ![State::Sent, State::Returned(it)].contains(&earlier)) {
                    return Err(refused(
                        "this state was not stored, since `done` has already been called for this item with another \
                         state or none, as the end of `with` does; give the state to the first `done`",
                    ));
                }
            }
            Stage::Lent => {
                reader.party.check()?;
                // Or an earlier state could overtake this one.
                reader.finish_dones(wait)?;
                let stow = |(payload, handles)| Stowed::new(self.worker(), payload, handles);
                *stage = reader.send(progress.read, state.map(stow).transpose()?, wait)?;
                *earlier()? = if state.is_some() { State::Sent } else { State::None };
            }
        }
        reader.finish(progress, &mut stage, wait)?;
        if let Some(given) = given {
            *earlier()? = State::Returned(given);
        }
        Ok(())
    }

    /// As [`Reader::state`](crate::Reader::state).
    pub fn readers_state(&self) -> Result<Option<Arc<Contents>>> {
        Ok(self.worker().lock(&self.0.reader.state)?.clone())
    }

    /// For a binding whose call raises although a `done` with a state has succeeded.
    pub fn note_raised(&self) {
        _ = self.worker().lock(&self.0.progress.state).map(|mut it| *it = State::Sent);
    }

    /// Lets any reader of the cursor have it, without waiting. It does nothing once `done` has been sent.
    pub fn give_back(&self) {
        if !self.0.reader.is_plot {
            self.end_loan(Request::GiveBack(self.0.loan.read));
        }
    }

    /// Whether it has been neither done nor given back here.
    pub fn is_open(&self) -> bool {
        let stage = self.0.progress.stage.try_take();
        stage.is_none_or(|it| matches!(*it, Stage::Lent | Stage::Doing(..)))
    }

    /// For a binding whose program will never see it. That counts as no attempt.
    pub fn unread(&self) {
        self.end_loan(Request::Unread(self.0.loan.read));
    }

    fn end_loan(&self, request: Request) {
        let stage = self.0.progress.stage.try_take();
        if let Some(mut stage) = stage.filter(|it| matches!(**it, Stage::Lent)) {
            *stage = Stage::GivenBack;
            self.0.reader.party.tell(request);
        }
    }
}

impl Shared {
    /// Those whose callers could not wait. The item of one that has failed is given back.
    pub(crate) fn finish_dones(&self, wait: Wait) -> Result<()> {
        let unfinished = self.party.worker.lock(&self.unfinished)?.clone();
        for progress in unfinished {
            let mut stage = progress.stage.take(OTHER_DONE, for_cluster(wait))?;
            if !matches!(*stage, Stage::Doing(..)) {
                continue;
            }
            let outcome = self.finish(&progress, &mut stage, wait);
            if let (Err(Error { kind, message }), Stage::Lent) = (&outcome, &*stage) {
                *stage = Stage::GivenBack;
                self.party.tell(Request::GiveBack(progress.read));
                let what = "an earlier `done` failed, so its item was given back";
                return Err(Error::new(*kind, format!("{what}: {message}")));
            }
            outcome?;
        }
        Ok(())
    }

    /// Hears the outcome of a `done` that has been sent, or else lists it as unfinished.
    fn finish(&self, progress: &Arc<Progress>, stage: &mut Stage, wait: Wait) -> Result<()> {
        let outcome = self.await_done(progress.read, stage, wait);
        let mut unfinished = self.party.worker.lock(&self.unfinished)?;
        unfinished.retain(|it| it.read != progress.read);
        unfinished.extend(matches!(stage, Stage::Doing(..)).then(|| progress.clone()));
        outcome
    }

    fn await_done(&self, read: u64, stage: &mut Stage, wait: Wait) -> Result<()> {
        while let Stage::Doing(call, _) = stage {
            let reply = call.reply(LOG, for_cluster(wait))?.map(|reply| reply.answer);
            let Stage::Doing(_, stowed) = std::mem::replace(stage, Stage::Lent) else {
                unreachable!("it was a moment ago")
            };
            match (reply, stowed) {
                (Ok(Answer::Done), stowed) => {
                    *stage = Stage::Done;
                    let new = stowed.map(|it| Arc::new(it.into_contents()));
                    let replace = |new| self.party.worker.lock(&self.state).ok()?.replace(new);
                    drop(new.and_then(replace));
                }
                (Ok(other), _) => return Err(self.party.explain(other)),
                // This host may have the last bytes of such a value.
                (Err(error), Some(mut stowed)) if error.kind == ErrorKind::ValueLost => {
                    if !stowed.mend(for_cluster(wait))? {
                        return Err(error);
                    }
                    *stage = self.send(read, Some(stowed), wait)?;
                }
                (Err(error), _) => return Err(error),
            }
        }
        Ok(())
    }

    fn send(&self, read: u64, mut state: Option<Stowed>, wait: Wait) -> Result<Stage> {
        let party = &self.party;
        let packed = state.as_mut().map(|it| it.pack(&party.name, false, for_cluster(wait)));
        let (object, handles) = packed.transpose()?.unzip();
        let request = Request::Done { loan: read, state: object };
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
