//! Requests that have an answer.

use std::{mem, sync::atomic::Ordering::Relaxed, time::Duration};

use moorings_ipc::{Call, Outcome, Pin, Request};
use moorings_types::{self as protocol, CallId, Ticket, ValueId};

use super::{End, Session, Step, spin::spin_until};
use crate::{Error, ErrorKind, Result, Wait, wait::GRACE};

/// How much longer than [`GRACE`] a node has, if it stalls just as a call's time runs out.
const STALL_GRACE: Duration = Duration::from_millis(900);

/// What to do, beyond dropping what the answer itself brings, if a call succeeds too late.
#[derive(Default)]
pub(crate) enum Undo {
    #[default]
    Nothing,
    Drop(Vec<protocol::Handle>),
    Cancel(Ticket),
}

/// A call that has been sent. Dropping this abandons it.
pub(crate) struct Pending<'a> {
    session: &'a Session,
    id: CallId,
    undo: Undo,
    state: State,
}

#[derive(PartialEq)]
enum State {
    Open,
    Abandoned,
    Answered,
    /// Its answer is for another to take.
    Detached,
}

impl Session {
    pub fn new_call_id(&self) -> CallId {
        CallId(self.next_serial.fetch_add(1, Relaxed))
    }

    /// `call` runs under the outbox's lock, so it may look at handles.
    pub fn send_call(&self, id: CallId, call: impl FnOnce() -> Result<Call>) -> Result<()> {
        self.request(|outbox| outbox.push(&Request::Call(id, call()?), true))
    }

    pub fn start(&self, call: impl FnOnce() -> Result<Call>) -> Result<Pending<'_>> {
        self.start_as(self.new_call_id(), call)
    }

    pub fn start_as(&self, id: CallId, call: impl FnOnce() -> Result<Call>) -> Result<Pending<'_>> {
        self.send_call(id, call)?;
        Ok(self.pending(id))
    }

    /// For a call that has been sent.
    pub fn pending(&self, id: CallId) -> Pending<'_> {
        Pending { session: self, id, undo: Undo::Nothing, state: State::Open }
    }

    /// The same, unless `call` finds that none is needed.
    pub fn start_if(
        &self,
        call: impl FnOnce() -> Result<Option<Call>>,
    ) -> Result<Option<Pending<'_>>> {
        let id = self.new_call_id();
        let sent = self.request(|outbox| {
            call()?.map(|call| outbox.push(&Request::Call(id, call), true)).transpose()
        })?;
        Ok(sent.map(|()| Pending { session: self, id, undo: Undo::Nothing, state: State::Open }))
    }

    /// A fetch that is answered already, if the node has laid out a pin for this value.
    pub fn fetch_from_shelf(&self, value: ValueId) -> Option<Pending<'_>> {
        let (pin, [row, offset, len]) = self.shared.shelf().take(value.to_bits())?;
        let (id, pin) = (self.new_call_id(), Pin { id: pin, row, offset, len });
        self.notices().answers.insert(id, Ok(Outcome::Pinned(pin)));
        Some(Pending { session: self, id, undo: Undo::Nothing, state: State::Open })
    }

    /// Makes a call after which the node begins a second, under `id`.
    pub fn start_two(&self, first: Call, id: CallId) -> Result<[Pending<'_>; 2]> {
        let first = self.start(|| Ok(first))?;
        Ok([first, Pending { session: self, id, undo: Undo::Nothing, state: State::Open }])
    }

    /// The answer to a call that was [detached](Pending::detach). Giving up leaves the call as it is.
    pub fn await_detached(&self, id: CallId, what: &str, wait: Wait) -> Result<Result<Outcome>> {
        Pending { session: self, id, undo: Undo::Nothing, state: State::Detached }
            .await_answer(what, wait)
    }

    pub fn call(&self, call: Call, what: &str, wait: Wait) -> Result<Outcome> {
        self.start(|| Ok(call))?.finish(what, wait)
    }

    /// If this fails, the ticket is withdrawn, even if that is because the worker was closed.
    pub fn make_ticket(
        &self,
        ticket: &Ticket,
        required: usize,
        ttl: Option<Duration>,
        wait: Wait,
    ) -> Result<()> {
        self.request(|outbox| Ok(outbox.unfinished_tickets.insert(ticket.id, ticket.clone())))?;
        let making = self.start(|| Ok(Call::MakeTicket { ticket: ticket.clone(), required, ttl }));
        let made = making.and_then(|making| {
            let mut making = making.or_undo(Undo::Cancel(ticket.clone()));
            let made = making.await_outcome("a ticket to be saved", wait);
            // A node that has failed the call withdraws the ticket too, but may die first.
            if made.is_err() && making.state == State::Answered {
                self.withdraw(ticket.clone());
            }
            made
        });
        match self.request(|outbox| Ok(outbox.unfinished_tickets.remove(&ticket.id))) {
            Err(closed) if self.ended() == Some(End::Closed) => Err(closed),
            _ => made.map(drop),
        }
    }

    /// Cancels a ticket that no program was given, without waiting.
    pub fn withdraw(&self, ticket: Ticket) {
        if !self.is_inherited() {
            self.notices().undo(Undo::Cancel(ticket), self);
        }
    }

    /// Lets go of all that an unwanted answer brought.
    pub(super) fn discard(&self, outcome: Outcome) {
        match outcome {
            Outcome::Nothing
            | Outcome::Worker(_)
            | Outcome::Nodes(_)
            | Outcome::Meanings(_)
            | Outcome::Stream(_)
            | Outcome::IsHeldBack(_)
            | Outcome::Marks(_) => {}
            Outcome::WasPublished(_) | Outcome::Published(_) | Outcome::Names(_) => {}
            Outcome::Handle(handle) => self.drop_all(&[handle]),
            Outcome::Pinned(pin) => self.unpin(pin),
        }
    }
}

impl Pending<'_> {
    pub fn or_undo(mut self, undo: Undo) -> Self {
        self.undo = undo;
        self
    }

    /// Stays awake for a moment, if a call about so many bytes is likely to be answered in that. Where cores
    /// are wanted, each yield would give up a whole turn.
    pub fn spin(self, bytes: u64) -> Result<Self> {
        if self.session.shared.has_idle_cores() || crate::copy::is_bound_to_a_core() {
            spin_until(bytes, || self.is_answered())?;
        }
        Ok(self)
    }

    /// Leaves the call open. The caller must take its answer, or give that up.
    pub fn detach(mut self) -> CallId {
        self.state = State::Detached;
        self.id
    }

    pub fn is_in_line(&self) -> bool {
        self.session.notices().in_line.contains(&self.id)
    }

    pub fn is_answered(&self) -> bool {
        self.session.notices().answers.contains_key(&self.id)
    }

    fn has_succeeded(&self) -> bool {
        !self.session.is_inherited()
            && self.session.notices().answers.get(&self.id).is_some_and(Result::is_ok)
    }

    pub fn finish(mut self, what: &str, wait: Wait) -> Result<Outcome> {
        self.await_outcome(what, wait)
    }

    /// Waits for the answer and leaves it here, to be discarded unless [`Self::finish`] follows.
    pub fn until_answered(mut self, what: &str, wait: Wait) -> Result<Self> {
        let outcome = self.await_outcome(what, wait)?;
        self.session.notices().answers.insert(self.id, Ok(outcome));
        self.state = State::Open;
        Ok(self)
    }

    /// Waits for at most so long, without giving the call up, and says whether it has been answered.
    pub fn is_answered_within(&mut self, time: Duration, what: &str, wait: Wait) -> Result<bool> {
        match self.await_answer(what, wait.for_at_most(time)) {
            Ok(answer) => {
                self.session.notices().answers.insert(self.id, answer);
                self.state = State::Open;
                Ok(true)
            }
            Err(error) if error.kind == ErrorKind::Timeout => Ok(false),
            Err(error) => Err(error),
        }
    }

    fn await_outcome(&mut self, what: &str, wait: Wait) -> Result<Outcome> {
        match self.await_answer(what, wait) {
            Ok(answer) => answer,
            Err(error) if error.kind == ErrorKind::Timeout => self.ask_why(what, wait),
            Err(error) => Err(error),
        }
    }

    /// Past the deadline, gives the node a moment to say why the call was waiting. One that has taken the
    /// call has a cause to give, so a stall of its own must not make that a plain `Timeout`.
    fn ask_why(&mut self, what: &str, wait: Wait) -> Result<Outcome> {
        let session = self.session;
        let is_all_read = || session.with_outbox(|outbox| outbox.is_all_read());
        let has_kept_up = is_all_read();
        self.abandon();
        match self.await_answer(what, Wait::at_most(GRACE)) {
            Err(error) if error.kind == ErrorKind::Timeout && has_kept_up && !is_all_read() => {
                self.await_answer(what, wait.for_at_most(STALL_GRACE))?
            }
            answer => answer?,
        }
    }

    fn await_answer(&mut self, what: &str, wait: Wait) -> Result<Result<Outcome>> {
        let session = self.session;
        let is_due = || self.is_answered() || session.notices().overdue.contains(&self.id);
        let answer = session.wait_until_due(what, wait, is_due, || {
            // A ticket that was made outlasts its maker, and only its bytes can load or cancel it.
            let is_ticket_made = || matches!(self.undo, Undo::Cancel(_)) && self.has_succeeded();
            session.check().or_else(|error| if is_ticket_made() { Ok(()) } else { Err(error) })?;
            let mut notices = session.notices();
            if notices.overdue.contains(&self.id) {
                return Err(waited_too_long(what));
            }
            let answer = notices.answers.remove(&self.id);
            Ok(answer.map_or(Step::Await(session.shared.notice_signal()), Step::Ready))
        })?;
        self.state = State::Answered;
        Ok(answer)
    }

    fn abandon(&mut self) {
        if mem::replace(&mut self.state, State::Abandoned) == State::Open {
            self.session.tell(&Request::Abandon(self.id), true);
        }
    }
}

impl Drop for Pending<'_> {
    fn drop(&mut self) {
        if matches!(self.state, State::Answered | State::Detached) || self.session.is_inherited() {
            return;
        }
        let mut notices = self.session.notices();
        if !notices.answers.contains_key(&self.id) {
            self.abandon();
        }
        notices.give_up(self.id, mem::take(&mut self.undo), self.session);
    }
}

fn waited_too_long(what: &str) -> Error {
    let message = format!(
        "another host did not answer in time, while waiting for {what}; try again, and look for \
         silent hosts with `moorings status`"
    );
    Error::new(ErrorKind::Unavailable, message)
}
