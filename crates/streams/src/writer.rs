//! Appending.
//!
//! Invariants:
//!
//! - A writer's items go to the table one at a time, in the order of the calls.
//! - An append that fails has added nothing, unless its time ran out for the cluster, it was interrupted, or
//!   the writer has been closed. In the first two cases it stays in line here, and later calls finish it.
//! - Calls take turns in the order in which they began. So none works on an append whose own caller is still
//!   waiting, and that caller knows what became of it.
//! - An object that is taken for a repeat is the one that its step's last call returned for, or that call raised.

use std::{
    collections::VecDeque,
    sync::{
        Mutex, MutexGuard,
        atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use moorings_client::{
    Error, ErrorKind, Handle, Result, Wait, Worker,
    layers::{Stowed, StreamCall, refused},
};
use moorings_types::{
    self as types,
    streams::{Answer, Call, MAX_CURSORS, Reply, Request, Terms},
};

use crate::{
    Fingerprint,
    party::{LOG, Party, for_cluster, too_many_cursors},
    turn::{Turn, Turns},
};

/// A load gives back all of a stream's items in one entry of the log, which must fit in a packet.
const MAX_KEEP: u32 = 100_000;

const EARLIER: &str = "an earlier append";

/// Dropping it counts as its death, unless it has been closed.
pub struct Writer {
    /// The items that are not yet confirmed, oldest first. The one that a call is working on is in `first`.
    line: Mutex<Line>,
    first: Turns<Option<Append>>,
    party: Party,
    last_step: Option<i64>,
    excess: AtomicU32,
    /// A `Close` of its own has been sent, and not refused.
    may_have_closed: AtomicBool,
}

#[derive(Default)]
struct Line {
    appends: VecDeque<Append>,
    last_id: u64,
    /// The last append with a step whose call has returned a number.
    returned: Option<(i64, Fingerprint)>,
}

struct Append {
    id: u64,
    /// Before `stowed`, so that its call is abandoned before its values are let go.
    stage: Stage,
    stowed: Stowed,
    step: Option<(i64, Fingerprint)>,
    /// Another item has its step, so no later try could add it.
    is_outdone: bool,
    /// Its keepers confirm it.
    first_value: Option<types::Handle>,
}

enum Stage {
    Unsent,
    Sent(StreamCall),
    /// For room, with the cursor that held it up.
    Waiting(StreamCall, Option<String>),
    Withdrawing(StreamCall),
    Confirming(StreamCall, u64),
}

/// Why an append is not finished.
enum Pause {
    ForRoom(Option<String>),
    /// Another call was still at work, perhaps waiting for room.
    Behind(Error),
    /// An append whose caller had gone has failed. It stays in line, unless another item has its step.
    Earlier(Error),
    Other(Error),
}

impl From<Error> for Pause {
    fn from(error: Error) -> Self {
        Self::Other(error)
    }
}

impl Writer {
    /// Makes the stream and the cursors if need be.
    pub fn open(worker: &Worker, name: &str, terms: &Terms, wait: Wait) -> Result<Self> {
        if terms.keep == 0 {
            return Err(refused("a stream must keep at least one item; give keep=1 or more"));
        }
        if terms.keep > MAX_KEEP {
            return Err(refused(format!(
                "keep must be at most {MAX_KEEP}, since every host lists every item; put more in each item"
            )));
        }
        if terms.cursors.len() > MAX_CURSORS {
            return Err(refused(too_many_cursors(name)));
        }
        let (name, terms, is_named) = (name.into(), terms.clone(), worker.name().is_some());
        let (party, reply) =
            Party::open(worker, Request::OpenWriter { name, terms, is_named }, wait)?;
        let Answer::Opened { last_step } = reply.answer else {
            return Err(party.explain(reply.answer));
        };
        Ok(Self {
            line: Mutex::default(),
            first: Turns::new(worker, None),
            party,
            last_step,
            excess: reply.excess.into(),
            may_have_closed: false.into(),
        })
    }

    pub fn worker(&self) -> &Worker {
        &self.party.worker
    }

    /// The stream's highest when this was opened.
    pub fn last_step(&self) -> Option<i64> {
        self.last_step
    }

    /// How many items the stream had beyond its `keep`, when it last answered. Only a team's writer adds such.
    pub fn excess(&self) -> u32 {
        self.excess.load(Relaxed)
    }

    /// For a team's writer. Returns once the stream would take a step, and says why not if that takes `long`.
    pub fn await_room(
        &self,
        long: Duration,
        say_why: impl FnOnce(Error),
        wait: Wait,
    ) -> Result<()> {
        let mut reply = self.party.ask(Request::AwaitRoom, Vec::new())?.reply(LOG, wait)??;
        if reply.answer == Answer::Waiting {
            let mut call = self.party.await_answer()?;
            reply = match call.reply("room", wait.cut_to(long)) {
                Err(error) if error.kind == ErrorKind::Timeout => {
                    say_why(self.no_room(reply.cursor));
                    call.reply("room", wait)
                }
                reply => reply,
            }??;
        }
        self.excess.store(reply.excess, Relaxed);
        if reply.answer == Answer::Done { Ok(()) } else { Err(self.party.explain(reply.answer)) }
    }

    /// Gives the item's number once it is confirmed, or nothing for a step that `resume` skips.
    ///
    /// A `Timeout` has added nothing. After `Unconfirmed`, or an
    /// interruption, the append goes on, and [`Self::flush`] confirms it.
    pub fn append(
        &self,
        payload: &[u8],
        handles: &[&Handle],
        step: Option<i64>,
        wait: Wait,
    ) -> Result<Option<u64>> {
        self.party.check()?;
        let stowed = Stowed::new(self.worker(), payload, handles)?;
        let step = step.map(|step| (step, Fingerprint::of(payload, handles)));
        let mut line = self.line()?;
        let mut turn = self.first.join()?;
        line.last_id += 1;
        let id = line.last_id;
        line.appends.push_back(Append {
            id,
            stage: Stage::Unsent,
            stowed,
            step,
            is_outdone: false,
            first_value: None,
        });
        drop(line);
        let finished = self.finish_up_to(&mut turn, id, true, wait);

        let mut line = self.line()?;
        let (error, goes_on) = match finished {
            Ok(Some(outcome)) => {
                line.returned = step.filter(|_| matches!(outcome, Ok(Some(_)))).or(line.returned);
                return outcome;
            }
            Ok(None) => return Err(self.party.check().expect_err("only that ends one")),
            Err(Pause::Behind(error) | Pause::Earlier(error)) => (error, false),
            Err(Pause::ForRoom(cursor)) => (self.no_room(cursor), false),
            Err(Pause::Other(error)) => (error, true),
        };
        let place = line.appends.binary_search_by_key(&id, |it| it.id).ok().filter(|_| !goes_on);
        let unsent = place.and_then(|place| line.appends.remove(place));
        drop(line);
        Err(match error.kind {
            ErrorKind::Timeout if unsent.is_some() => added_nothing(error),
            ErrorKind::Timeout | ErrorKind::Unavailable if unsent.is_none() => {
                // Its own advice is to try again.
                let cause = error.message.split("; try again").next().unwrap_or_default();
                let message =
                    format!("{cause}. The append goes on: call `flush`, and don't repeat it");
                Error::new(ErrorKind::Unconfirmed, message)
            }
            _ => error,
        })
    }

    /// For a binding whose call raises although the append of this step has succeeded.
    pub fn note_raised(&self, step: i64) {
        _ = self.line().map(|mut line| line.returned.take_if(|it| it.0 == step));
    }

    /// Returns once all that was appended is confirmed.
    pub fn flush(&self, wait: Wait) -> Result<()> {
        self.party.check()?;
        let line = self.line()?;
        let (last, mut turn) = (line.last_id, self.first.join()?);
        drop(line);
        self.finish_up_to(&mut turn, last, false, wait).map(drop).map_err(|pause| match pause {
            Pause::ForRoom(cursor) => self.no_room(cursor),
            Pause::Behind(error) | Pause::Earlier(error) | Pause::Other(error) => error,
        })?;
        // An empty line proves nothing if the writer or its worker has ended meanwhile.
        self.party.check()
    }

    /// Whether no append goes on. If so, one that has just failed has added nothing.
    pub fn is_flushed(&self) -> bool {
        self.line().is_ok_and(|it| it.appends.is_empty())
            && self.first.try_take().is_some_and(|it| it.is_none())
    }

    /// Flushes first, and stays open if that fails. It can be repeated. It is refused if something else has closed it.
    pub fn close(&self, wait: Wait) -> Result<()> {
        if !self.party.is_closed() {
            self.flush(wait)?;
        } else if self.worker().check().is_err() {
            return Ok(());
        }
        let is_repeat = self.may_have_closed.swap(true, Relaxed);
        match self.party.close(wait)? {
            answer if answer == Answer::Done || is_repeat => Ok(()),
            refusal => {
                self.may_have_closed.store(false, Relaxed);
                Err(self.party.explain(refusal))
            }
        }
    }

    /// Closes it as a death would, without waiting. What is not confirmed may be lost.
    pub fn abort(&self) {
        self.party.abort();
        let unsent = self.line().map(|mut it| std::mem::take(&mut it.appends));
        drop((self.first.try_take().map(|mut first| first.take()), unsent));
    }

    /// Gives the outcome of the last, if that is the caller's own.
    fn finish_up_to(
        &self,
        first: &mut Turn<Option<Append>>,
        last: u64,
        is_own: bool,
        wait: Wait,
    ) -> Result<Option<Result<Option<u64>>>, Pause> {
        first.reach(EARLIER, for_cluster(wait)).map_err(|error| match error.kind {
            ErrorKind::Timeout => Pause::Behind(error),
            _ => Pause::Other(error),
        })?;
        let first = &mut **first;
        loop {
            if first.is_none() {
                let mut line = self.line()?;
                let is_due = line.appends.front().is_some_and(|it| it.id <= last);
                *first = is_due.then(|| line.appends.pop_front()).flatten();
            }
            let Some(append) = first.as_mut().filter(|it| it.id <= last) else { return Ok(None) };
            let is_own = is_own && append.id == last;
            let outcome = self.advance(append, is_own, wait)?;
            // Or a later flush, perhaps another thread's, would return as if it had been added.
            let stays = !is_own
                && !append.is_outdone
                && outcome.is_err()
                && matches!(append.stage, Stage::Unsent);
            if !stays {
                *first = None;
            }
            match outcome {
                outcome if is_own => return Ok(Some(outcome)),
                Err(Error { kind, message }) => {
                    let fate = if stays { "has yet to be added" } else { "has been given up" };
                    let error = Error::new(
                        kind,
                        format!("{EARLIER} {fate}, so this call did nothing: {message}"),
                    );
                    return Err(Pause::Earlier(error));
                }
                Ok(_) => {}
            }
        }
    }

    /// Takes an append to its end, unless it must pause. Only its own call takes it back for want of room.
    fn advance(
        &self,
        append: &mut Append,
        is_own: bool,
        wait: Wait,
    ) -> Result<Result<Option<u64>>, Pause> {
        loop {
            let was_late = !matches!(append.stage, Stage::Sent(_));
            let reply = match &mut append.stage {
                Stage::Unsent => match self.send(append, wait) {
                    Ok(()) => continue,
                    Err(error) if has_waited_in_vain(&error, wait) => return Err(error.into()),
                    Err(error) => Err(error),
                },
                Stage::Sent(call) => call.reply("an item to be saved", for_cluster(wait))?,
                Stage::Withdrawing(call) => call.reply(LOG, for_cluster(wait))?,
                Stage::Waiting(call, cursor) => match call.reply("room", wait) {
                    Err(error) if error.kind == ErrorKind::Timeout && is_own => {
                        append.stage =
                            Stage::Withdrawing(self.party.ask(Request::Withdraw, vec![])?);
                        continue;
                    }
                    Err(error) if error.kind == ErrorKind::Timeout => {
                        return Err(Pause::ForRoom(cursor.clone()));
                    }
                    reply => reply?,
                },
                Stage::Confirming(call, number) => {
                    let reply = call.reply("an item to be confirmed", for_cluster(wait))?;
                    return Ok(reply.map(|_| Some(*number)));
                }
            };
            append.stage = Stage::Unsent;
            let Reply { answer, cursor, excess, .. } = match reply {
                Ok(reply) => reply,
                // This host may have the last bytes of such a value.
                Err(error) if error.kind == ErrorKind::ValueLost => {
                    match append.stowed.mend(for_cluster(wait)) {
                        Ok(true) => continue,
                        Err(other) if has_waited_in_vain(&other, wait) => return Err(other.into()),
                        _ => return Ok(Err(error)),
                    }
                }
                Err(error) => return Ok(Err(error)),
            };
            self.excess.store(excess, Relaxed);
            append.stage = match (answer, append.first_value) {
                (Answer::Waiting, _) => Stage::Waiting(self.party.await_answer()?, cursor),
                (Answer::Appended(number), Some(value)) if was_late => Stage::Confirming(
                    StreamCall::start(self.worker(), Call::Confirm(value))?,
                    number,
                ),
                (Answer::Appended(number) | Answer::Repeated(number), _) => {
                    return Ok(Ok(Some(number)));
                }
                (Answer::Skipped, _) => return Ok(Ok(None)),
                (Answer::Withdrawn, _) if is_own => {
                    return Ok(Err(added_nothing(self.no_room(cursor))));
                }
                // Its caller could not wait to hear this, and was told that it goes on.
                (Answer::Withdrawn, _) if !self.party.is_closed() => Stage::Unsent,
                (other, _) => return Ok(self.party.check().and(Err(self.party.explain(other)))),
            };
        }
    }

    fn send(&self, append: &mut Append, wait: Wait) -> Result<()> {
        if let Some((own, returned)) = append.step.zip(self.line()?.returned)
            && own.0 == returned.0
            && own != returned
        {
            append.is_outdone = true;
            return Err(refused(format!(
                "nothing was added, since this writer has already added another item as step {} of {:?}; give each \
                 item a higher step than the last, or none",
                own.0, self.party.name
            )));
        }
        let (object, handles) = append.stowed.pack(&self.party.name, true, for_cluster(wait))?;
        append.first_value = handles.first().copied();
        let request = Request::Append { object, step: append.step.map(|it| it.0) };
        append.stage = Stage::Sent(self.party.ask(request, handles)?);
        Ok(())
    }

    fn line(&self) -> Result<MutexGuard<'_, Line>> {
        self.worker().lock(&self.line)
    }

    fn no_room(&self, cursor: Option<String>) -> Error {
        let name = &self.party.name;
        let message = match cursor {
            Some(cursor) => format!(
                "timed out waiting for room in {name:?}, whose cursor {cursor:?} has yet to do its \
                 oldest item; start a reader of that cursor, or remove it with `remove_cursor`"
            ),
            None => format!("timed out waiting for room in {name:?}; try again"),
        };
        Error::new(ErrorKind::Timeout, message)
    }
}

fn added_nothing(error: Error) -> Error {
    Error::new(error.kind, format!("nothing was added: {error}"))
}

fn has_waited_in_vain(error: &Error, wait: Wait) -> bool {
    matches!(error.kind, ErrorKind::Timeout | ErrorKind::Interrupted)
        || error.kind == ErrorKind::Unavailable && wait.has_run_out()
}
