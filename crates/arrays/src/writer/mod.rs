//! A team's writer, which adds one item to a stream for each step, and holds a rank up only for its copy.
//!
//! A rank puts all its tiles as one value, and sends rank 0 the pledge of that put. There the `gatherer` appends once it
//! has heard every rank, and tells them all. The writer has two teams of its own, so that its mail and its end are apart
//! from those of the team that opened it: one for the ranks' calls and the gatherer's news, and one for the shares.
//!
//! Invariant: a `write` has either sent its whole share or nothing, and sends none while two are unconfirmed or beyond the
//! stream's `keep`. So the stream has room for each step that has been sent.

mod by_fields;
mod gatherer;
mod habits;
mod last_step;
mod layout;
mod received;
mod tally;

use std::{
    ops::{Deref, DerefMut},
    sync::{
        Arc, Mutex, MutexGuard, TryLockError,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread::{self, ThreadId},
};

pub use by_fields::FieldWriter;
pub use layout::{StepField, Whole};
use moorings_client::{
    Description, Error, ErrorKind, Handle, Order, Result, Select, StartedPut, To, Value, Wait,
    layers::{Ending, Packing, Ranks, interrupts_its_own, is_in_task, refused},
};
use moorings_streams::{Fingerprint, MOST_STEPS_AHEAD, Terms};
pub use received::{KnownLayouts, ReceivedStep, StepParts};
use serde::{Deserialize, Serialize};

use self::{
    gatherer::Gatherer,
    last_step::{LastStep, Slot},
    layout::RankLayout,
    tally::Tally,
};
use crate::{
    Dims, Ready, Source,
    calls::{Given, Kept, Series},
    round::{Backup, Line, may_pass, open, unless_passing},
};

/// Opening the store's pages for fewer bytes costs more than copying them twice.
const LEAST_BYTES_TO_STORE: usize = 128 << 10;

/// What one rank writes at one step.
pub struct Step<'a> {
    pub tiles: Vec<StepTile<'a>>,
    /// The keys for which it gives something other than tiles.
    pub plain_keys: Vec<String>,
    /// Those for which it gives an empty list, which may stand for no tiles.
    pub empty_keys: Vec<String>,
    /// Their values, as a message's body and handles. Only rank 0's count.
    pub plain: (Vec<u8>, Vec<Handle>),
    pub step: Option<i64>,
    /// As in a put.
    pub site: String,
}

pub struct StepTile<'a> {
    pub whole: Whole,
    pub offset: Dims<u64>,
    pub elements: Source<'a>,
    /// These are as in a [`Tile`](crate::Tile).
    pub significant: Vec<u8>,
    pub order: Order,
}

/// A step whose tiles have been checked.
struct Outgoing<'a> {
    /// A [`RankLayout`].
    layout: Vec<u8>,
    /// The value is these, each packed in C order, unless it is in the `room` already.
    tiles: Vec<Source<'a>>,
    significant: Vec<Vec<u8>>,
    room: Option<&'a Packing>,
    plain: (Vec<u8>, Vec<Handle>),
    step: Option<i64>,
    site: String,
}

/// A rank's word to the gatherer.
#[derive(Serialize, Deserialize)]
enum Word<'a> {
    #[serde(borrow)]
    Share(Share<'a>),
    Closing,
    /// From a `publish` that has waited long for so many steps. It is answered once some rank has yet to write one.
    IsAnyLate(u64),
}

#[derive(Serialize, Deserialize)]
struct Share<'a> {
    step: Option<i64>,
    /// A [`RankLayout`], or nothing if that is as it was.
    #[serde(with = "serde_bytes")]
    new_layout: &'a [u8],
    /// Whether the message's first handle has its tiles. Any others are those of `plain`.
    has_value: bool,
    #[serde(with = "serde_bytes")]
    plain: &'a [u8],
}

/// The gatherer's word to every rank.
#[derive(Serialize, Deserialize)]
enum News {
    Opened {
        last_step: Option<i64>,
        excess: u32,
    },
    /// How many steps have been confirmed in all, and how many items the stream has beyond its `keep`.
    Progress {
        confirmed: u64,
        excess: u32,
    },
    HeldUp(Error),
    /// Only for a rank that has asked about so many steps.
    Late(u64),
    Closed,
    Ended(Ending),
}

/// Dropping it counts as its death, unless it has been closed.
pub struct TeamWriter {
    calls: Arc<Series>,
    shares: Arc<Ranks>,
    name: String,
    resumes: bool,
    state: Mutex<State>,
    tally: Tally,
    is_closing: Arc<AtomicBool>,
    /// The thread whose blocking call has the state.
    caller: Mutex<Option<ThreadId>>,
    last: Slot,
}

/// One call's hold on the state.
struct Held<'a>(MutexGuard<'a, State>, &'a TeamWriter);

/// What the stream's rule makes of a step. Each rank can apply that before it copies anything.
#[derive(Clone, Copy, Default, PartialEq)]
enum Verdict {
    #[default]
    New,
    Skipped,
    /// It is this writer's last, so its fields must be the same.
    Repeated,
}

#[derive(Default)]
struct State {
    /// From when it is open, the stream's highest step at that time.
    opened_after: Option<Option<i64>>,
    own_last_step: Option<i64>,
    layout: Vec<u8>,
    excess: u32,
    held_up_by: Option<Error>,
    end: Option<Result<()>>,
}

/// What a `write` keeps between tries.
#[derive(Default)]
struct Writing {
    /// With its pledge.
    put: Option<(Handle, StartedPut)>,
    is_sent: bool,
}

impl Kept for Writing {}

impl TeamWriter {
    /// Begins to open one, in this call of a team's. Each rank must do the same.
    pub(crate) fn start(team: &Ranks, call: u64, name: &str, terms: &Terms) -> Result<Self> {
        let calls = Series::new(team.for_writer("writes", call));
        let shares = team.for_writer("shares", call);
        let is_closing = Arc::<AtomicBool>::default();
        if team.rank == 0 {
            let (name, terms, is_closing) = (name.into(), terms.clone(), is_closing.clone());
            Gatherer { calls: calls.clone(), shares: shares.clone(), name, terms, is_closing }
                .start()?;
        }
        let (state, tally, caller, last) = Default::default();
        Ok(Self {
            calls,
            shares,
            name: name.into(),
            resumes: terms.resume,
            state,
            tally,
            is_closing,
            caller,
            last,
        })
    }

    /// The inner error is one that every rank has. It gives the highest step that the stream has had.
    pub(crate) fn await_open(&self, wait: Wait) -> Result<Result<Option<i64>>> {
        let mut state = self.state()?;
        match (self.hear(&mut state, |it| it.opened_after.is_some(), wait), state.opened_after) {
            (_, Some(last_step)) => Ok(Ok(last_step)),
            (Err(error), _) if error.kind == ErrorKind::Refused && state.end.is_some() => {
                Ok(Err(error))
            }
            (outcome, _) => outcome.map(|()| Ok(None)),
        }
    }

    /// Returns once this rank's tiles are copied. A rank that has failed gives its error, which ends the writer.
    ///
    /// After a timeout, an interruption or `Unavailable`, the next call must be the same, and carries this one on.
    pub fn write<'a>(&self, own: Result<Step<'a>>, wait: Wait) -> Result<Ready<'a, ()>> {
        // A rank that only ran out of time for its arguments has not begun the call.
        self.write_out(unless_passing(own)?.and_then(Step::checked), wait)
    }

    fn write_out<'a>(&self, own: Result<Outgoing<'a>>, wait: Wait) -> Result<Ready<'a, ()>> {
        let given = own.as_ref().map(|own| Given {
            arguments: match own.step {
                // One object need not pickle alike twice.
                Some(_) => own.layout.clone(),
                // Rank 0 may have no tile, and then only its other values tell one step from the next.
                None => [&own.layout, &crc32fast::hash(&own.plain.0).to_le_bytes()[..]].concat(),
            },
            step: own.step,
            tiles: own.tiles.clone(),
            significant: own.significant.clone(),
        });
        let mut state = self.open_state().map_err(|error| match &own {
            // Another rank's handler may have come between two calls, and nothing would show that.
            Ok(Outgoing { step: None, .. }) if error.message == interrupts_its_own().message => {
                self.fail(error)
            }
            _ => error,
        })?;
        self.calls.attempt("write", None, given, wait, |line, writing: &mut Writing| {
            let own @ Outgoing { layout, .. } = own.as_ref().map_err(Error::clone)?;
            let verdict =
                if writing.is_sent { Verdict::Skipped } else { self.judge(&state, own.step)? };
            self.await_place(&mut state, verdict, line.wait)?;
            if verdict == Verdict::Repeated {
                return self.check_repeat(own, &state.layout, line.wait);
            } else if verdict == Verdict::New {
                self.send(line, writing, own, if *layout == state.layout { &[] } else { layout })?;
                state.layout.clone_from(layout);
                state.own_last_step = own.step.or(state.own_last_step);
                self.tally.sent.fetch_add(1, Relaxed);
            }
            Ok(Ok(()))
        })
    }

    /// Returns once a write of this step would not wait for an earlier one.
    fn await_turn(&self, step: Option<i64>, wait: Wait) -> Result<Verdict> {
        let mut state = self.open_state()?;
        let verdict = self.judge(&state, step)?;
        self.await_place(&mut state, verdict, wait).map(|()| verdict)
    }

    /// A step that is not sent must hear of the writer's end too.
    fn await_place(&self, state: &mut State, verdict: Verdict, wait: Wait) -> Result<()> {
        self.hear(
            state,
            |it| {
                verdict != Verdict::New
                    || self.tally.unconfirmed() + u64::from(it.excess) < MOST_STEPS_AHEAD.into()
            },
            wait,
        )
    }

    fn judge(&self, state: &State, step: Option<i64>) -> Result<Verdict> {
        let opened_after = state.opened_after.flatten();
        match step.zip(state.own_last_step.or(opened_after)) {
            Some((step, highest)) if step <= highest => match Some(step) {
                own if own == state.own_last_step => Ok(Verdict::Repeated),
                own if self.resumes && own <= opened_after => Ok(Verdict::Skipped),
                _ => Err(refused(format!(
                    "steps must rise, and {step} comes after {highest}; `resume` skips those that the stream had when \
                     a writer was opened"
                ))),
            },
            _ => Ok(Verdict::New),
        }
    }

    /// The inner error ends nothing.
    fn check_repeat(&self, own: &Outgoing, layout: &[u8], wait: Wait) -> Result<Result<()>> {
        let Some(mut last) = self.replace_last(None) else {
            return Ok(Err(refused(
                "nothing was added, since that step has been written, and another since",
            )));
        };
        let checked = last.check_repeat(own, layout, wait);
        self.replace_last(Some(last));
        checked
    }

    fn replace_last(&self, last: Option<LastStep>) -> Option<LastStep> {
        self.last.replace(&self.shares.worker, last)
    }

    fn send(
        &self,
        line: &mut Line,
        writing: &mut Writing,
        own: &Outgoing,
        new_layout: &[u8],
    ) -> Result<()> {
        let loose_bytes = || own.tiles.iter().map(Source::nbytes).sum();
        let nbytes = own.room.map_or_else(loose_bytes, Packing::nbytes);
        if nbytes > 0 && writing.put.is_none() {
            let (shape, site) = (vec![nbytes as u64], &own.site);
            let meta = &Description::Array { dtype: "|u1", shape, order: Order::C }.to_meta();
            writing.put = Some(match own.room {
                Some(room) => room.start_put(meta, site)?,
                None if nbytes >= LEAST_BYTES_TO_STORE => {
                    line.pack(&own.tiles, nbytes)?.start_put(meta, site)?
                }
                None => Source::joined(&own.tiles, Order::C, |parts| {
                    let value = Value { meta, site, ..Value::new(parts) };
                    line.start_put(value, Backup::AfterTheCopy)
                })?,
            });
        }
        let (plain, inner): (&[u8], &[Handle]) =
            if self.shares.rank == 0 { (&own.plain.0, &own.plain.1) } else { (&[], &[]) };
        let share = Share { step: own.step, new_layout, has_value: nbytes > 0, plain };
        let pledge = writing.put.iter().map(|(pledge, _)| pledge);
        self.tell(Word::Share(share), &Vec::from_iter(pledge.chain(inner)), line.wait)?;
        let put = writing.put.take().map(|(_, put)| put);
        writing.is_sent = true;
        self.replace_last(own.step.map(|_| LastStep::new(own, put)));
        Ok(())
    }

    /// Returns once all that this rank has written is confirmed, which needs the other ranks to write it too.
    pub fn flush(&self, wait: Wait) -> Result<()> {
        self.hear(&mut *self.state()?, |_| self.tally.unconfirmed() == 0, wait)
    }

    /// Returns once all is confirmed, and every rank has closed. It can be repeated.
    pub fn close(&self, wait: Wait) -> Result<()> {
        let mut state = self.state()?;
        if !self.is_closing.load(Relaxed) {
            self.hear(&mut state, |_| true, wait)?;
            self.tell(Word::Closing, &[], wait)?;
            self.is_closing.store(true, Relaxed);
        }
        self.hear(&mut state, |it| it.end.is_some(), wait)
    }

    /// Ends it as a death would, unless it has been closed. It never waits.
    pub fn abort(&self) {
        // A forked child must take no lock.
        if self.shares.worker.check().is_ok() {
            self.calls.ranks.let_go("this writer");
            self.replace_last(None);
        }
    }

    fn state(&self) -> Result<Held<'_>> {
        let (worker, own) = (&self.shares.worker, Some(thread::current().id()));
        worker.check()?;
        let state = match self.state.try_lock() {
            Ok(state) => state,
            Err(TryLockError::Poisoned(state)) => state.into_inner(),
            Err(TryLockError::WouldBlock) if *worker.lock(&self.caller)? == own => {
                return Err(interrupts_its_own());
            }
            Err(TryLockError::WouldBlock) => return Err(self.fail_as_busy()),
        };
        *worker.lock(&self.caller)? = own.filter(|_| !is_in_task());
        Ok(Held(state, self))
    }

    fn open_state(&self) -> Result<Held<'_>> {
        let state = self.state()?;
        if self.is_closing.load(Relaxed) && !matches!(state.end, Some(Err(_))) {
            return Err(refused("this writer has been closed; open another"));
        }
        Ok(state)
    }

    /// Another rank may have been quick enough to make both calls.
    fn fail_as_busy(&self) -> Error {
        self.fail(refused("another thread or task is in a call of this writer; make them in turn"))
    }

    /// Ends it on every rank.
    fn fail(&self, error: Error) -> Error {
        self.calls.ranks.fail(self.calls.ranks.end_for(&error));
        error
    }

    /// That rank 0 has gone is no error here. Listening to it finds that out.
    fn tell(&self, word: Word, handles: &[&Handle], wait: Wait) -> Result<()> {
        let Ranks { worker, ids, tag, .. } = &*self.shares;
        let body = postcard::to_stdvec(&word).expect("it is plain data");
        match worker.send_tagged(To::Id(ids[0]), Some(tag), &body, handles, wait) {
            Err(error) if error.kind != ErrorKind::PeerGone => Err(error),
            _ => Ok(()),
        }
    }

    fn why_late(&self, state: &State) -> Error {
        let otherwise = match (
            state.opened_after,
            self.is_closing.load(Relaxed) && self.tally.unconfirmed() == 0,
        ) {
            (None, _) => "timed out waiting for the stream to be opened; try again",
            (_, true) => "timed out waiting for every rank to close the writer; try again",
            _ => "timed out waiting for an earlier step, which every rank must write; try again",
        };
        let message = state.held_up_by.as_ref().map_or(otherwise, |it| &it.message);
        Error::new(ErrorKind::Timeout, message)
    }

    /// Takes all the news that has come, and waits for more until that is enough.
    fn hear(
        &self,
        state: &mut State,
        is_enough: impl Fn(&State) -> bool,
        wait: Wait,
    ) -> Result<()> {
        let ranks = &self.calls.ranks;
        let select = Select { sender: Some(To::Id(ranks.ids[0])), tag: Some(&ranks.tag) };
        // Once the writer has ended here, its news is thrown away.
        let must_stop = || wait.check_interrupted("").is_err() || ranks.has_ended();
        let mut is_unavailable = false;
        loop {
            if let Some(end) = state.end.clone().or_else(|| ranks.end().map(|end| Err(end.why))) {
                self.replace_last(None);
                return end;
            }
            let message = match (ranks.worker.try_recv(select), &state.held_up_by) {
                (Ok(None), _) if is_enough(state) => return Ok(()),
                (Ok(None), Some(error)) if is_unavailable => return Err(error.clone()),
                (Ok(None), _) => ranks.worker.recv_selected(select, wait.unless(&must_stop)),
                (found, _) => found.map(|it| it.expect("it is not none")),
            };
            let news = match message {
                Ok(message) => open(&message)?,
                Err(_) if ranks.has_ended() => continue,
                Err(error) if error.kind == ErrorKind::Timeout => return Err(self.why_late(state)),
                Err(error) if error.kind == ErrorKind::PeerGone => {
                    News::Ended(ranks.end_with(ranks.has_gone(0)))
                }
                Err(error) => return Err(error),
            };
            if let News::Late(steps) = news {
                self.tally.late.fetch_max(steps, Relaxed);
                continue;
            }
            is_unavailable = matches!(&news, News::HeldUp(it) if it.kind == ErrorKind::Unavailable);
            state.held_up_by = None;
            match news {
                News::Opened { last_step, excess } => {
                    (state.opened_after, state.excess) = (Some(last_step), excess);
                    ranks.note_opened(&self.name);
                }
                News::Progress { confirmed, excess } => {
                    self.tally.confirmed.store(confirmed, Relaxed);
                    state.excess = excess;
                }
                News::HeldUp(error) => state.held_up_by = Some(error),
                News::Late(_) => unreachable!("it has been noted"),
                News::Closed => {
                    state.end = Some(Ok(()));
                    ranks.note_closed();
                }
                News::Ended(Ending { why: error, gone, .. }) => {
                    // No repeat can help.
                    let why = if may_pass(&error) {
                        Error { kind: ErrorKind::NotSaved, ..error }
                    } else {
                        error
                    };
                    ranks.end_here(Ending { why: why.clone(), unused: None, gone });
                    state.end = Some(Err(why));
                }
            }
        }
    }
}

impl Drop for TeamWriter {
    fn drop(&mut self) {
        self.abort();
    }
}

impl Deref for Held<'_> {
    type Target = State;

    fn deref(&self) -> &State {
        &self.0
    }
}

impl DerefMut for Held<'_> {
    fn deref_mut(&mut self) -> &mut State {
        &mut self.0
    }
}

impl Drop for Held<'_> {
    fn drop(&mut self) {
        _ = self.1.shares.worker.lock(&self.1.caller).map(|mut it| it.take());
    }
}

impl Outgoing<'_> {
    fn plain_fingerprint(&self) -> Fingerprint {
        Fingerprint::of(&self.plain.0, &Vec::from_iter(&self.plain.1))
    }
}

impl<'a> Step<'a> {
    fn checked(self) -> Result<Outgoing<'a>> {
        let Self { tiles, plain_keys, empty_keys, plain, step, site } = self;
        let mut layout = RankLayout { tiles: Vec::new(), plain_keys, empty_keys };
        tiles.iter().try_for_each(|tile| layout.add(tile))?;
        let in_c_order = |StepTile { elements, significant, order, .. }: StepTile<'a>| {
            (if order == Order::C { elements } else { elements.transposed() }, significant)
        };
        let (tiles, significant) = tiles.into_iter().map(in_c_order).unzip();
        Ok(Outgoing {
            layout: layout.to_bytes(),
            tiles,
            significant,
            room: None,
            plain,
            step,
            site,
        })
    }
}
