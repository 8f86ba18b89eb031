//! The life of a collective call, for every kind of call and every language.
//!
//! | state | a caller who comes | it is left by |
//! | --- | --- | --- |
//! | `Idle` | enters the next call | that |
//! | `Busy` | is refused, and the team ends after this call | [`Turn::close`], to `Idle`; or else to `Unfinished` |
//! | `Unfinished` | carries the call on, if it has the same arguments | that |
//!
//! Invariant: only [`Turn::close`] ends a call, and an interface does that last of all before it returns. A call
//! that ends with an error which other ranks may not share also ends the team.

use std::{
    any::Any,
    mem,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use moorings_client::{
    Error, ErrorKind, Result, Wait,
    layers::{Ranks, refused, reported},
};

use super::{
    elements::Source,
    plan::Plan,
    round::{Line, Round, may_pass},
};

/// A team's own calls and all its plans' runs. They are numbered together, and made one at a time.
pub(super) struct Series {
    pub ranks: Arc<Ranks>,
    state: Mutex<State>,
}

enum State {
    Idle,
    Busy { has_refused: bool },
    Unfinished(Box<Call>),
}

struct Call {
    name: &'static str,
    arguments: Result<Vec<u8>>,
    /// Of the tile, once the call has been left unfinished.
    digest: Option<u32>,
    significant: Vec<Vec<u8>>,
    round: Round,
    /// Whatever else this kind of call keeps between tries.
    progress: Box<dyn Any + Send>,
}

/// What a kind of call keeps between tries.
pub(super) trait Kept: Any + Default + Send {
    /// A failure of this rank's own that the call has yet to come to.
    fn find_failure(&mut self) -> Option<Error> {
        None
    }
}

/// What a repeat must give again.
pub(super) struct Given<'a> {
    pub arguments: Vec<u8>,
    pub step: Option<i64>,
    pub tiles: Vec<Source<'a>>,
    /// For each tile, the bits of an element that are not padding. None, or an empty one, means all.
    pub significant: Vec<Vec<u8>>,
}

/// A call's result. Unless its turn is closed, the call is not over, and a repeat gives the result again.
#[must_use]
pub struct Ready<'a, T> {
    pub result: Result<T>,
    pub turn: Turn<'a>,
}

impl<T> Ready<'_, T> {
    /// For a caller whom nothing can keep from returning the result.
    pub fn take(self) -> Result<T> {
        self.turn.close();
        self.result
    }
}

/// One caller's hold on a call. Dropping this leaves the call unfinished.
pub struct Turn<'a> {
    series: Arc<Series>,
    call: Option<Call>,
    /// A plan is never let go of while its run is `Busy`.
    _plan: Option<Plan>,
    tiles: Vec<Source<'a>>,
}

impl Series {
    pub fn new(ranks: Arc<Ranks>) -> Arc<Self> {
        Arc::new(Self { ranks, state: Mutex::new(State::Idle) })
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// One try at a call, which is a run if it has a `plan`. An error here leaves the call as it is.
    ///
    /// `advance` gives, inside, a result on which all ranks agree. Its own error ends the team unless it may pass.
    pub fn attempt<'a, P: Kept, T>(
        self: &Arc<Self>,
        name: &'static str,
        plan: Option<&Plan>,
        given: Result<Given<'a>, &Error>,
        wait: Wait,
        advance: impl FnOnce(&mut Line, &mut P) -> Result<Result<T>>,
    ) -> Result<Ready<'a, T>> {
        // First, since a forked child must take no lock.
        self.ranks.worker.check()?;
        let mut turn = self.enter::<P>(name, plan, given)?;
        let Call { round, progress, digest, .. } = turn.call.as_mut().expect("it is open");
        let progress = progress.downcast_mut::<P>().expect("a repeat has the same name");
        let outcome = Line::with(&self.ranks, round, wait, |line| advance(line, progress));
        if mem::take(&mut round.has_changed_tile) {
            *digest = None;
        }
        match outcome {
            Ok(result) => Ok(Ready { result, turn }),
            Err(error) if may_pass(&error) => Err(error),
            Err(error) => {
                // Another rank's refusal may only be the echo of that.
                let own = (error.kind == ErrorKind::Refused).then(|| progress.find_failure());
                let error = own.flatten().unwrap_or(error);
                self.fail(&error);
                Ok(Ready { result: Err(error), turn })
            }
        }
    }

    fn enter<'a, P: Kept>(
        self: &Arc<Self>,
        name: &'static str,
        plan: Option<&Plan>,
        given: Result<Given<'a>, &Error>,
    ) -> Result<Turn<'a>> {
        let before = {
            let mut state = self.state();
            let has_refused = matches!(*state, State::Busy { .. });
            mem::replace(&mut *state, State::Busy { has_refused })
        };
        let tiles = given.as_ref().map_or(Vec::new(), |it| it.tiles.clone());
        let turn =
            |call| Turn { series: self.clone(), call: Some(call), _plan: plan.cloned(), tiles };
        let plan = plan.map(Plan::number);
        match before {
            State::Busy { .. } => Err(at_once()),
            State::Idle => {
                let step = given.as_ref().ok().and_then(|it| it.step);
                let significant = given.as_ref().map_or(Vec::new(), |it| it.significant.clone());
                let arguments = given.map(|it| it.arguments).map_err(Error::clone);
                let (round, progress) =
                    (Round::new(self.ranks.enter(plan, step)), Box::<P>::default());
                Ok(turn(Call { name, arguments, digest: None, significant, round, progress }))
            }
            State::Unfinished(call) => {
                let checked = call.check_repeat(name, plan, &given);
                let turn = turn(*call);
                // One try's arguments failed by chance, so nobody can tell whether the other's are the same.
                match checked {
                    Err(error) if error.kind != ErrorKind::Refused => {
                        turn.fail(&error);
                        Err(refused(format!("this team has ended, so make a new one: {error}")))
                    }
                    checked => checked.map(|()| turn),
                }
            }
        }
    }

    /// Ends the team for an error that the other ranks may not have had.
    fn fail(&self, error: &Error) {
        self.ranks.fail(self.ranks.end_for(error));
    }

    /// The plan that the call with this number made is gone. If its run is unfinished, no other call can follow.
    pub fn drop_plan(&self, plan: u64) {
        // A forked child must not touch what another thread may have had locked.
        if self.ranks.worker.check().is_err() {
            return;
        }
        let mut state = self.state();
        if !matches!(&*state, State::Unfinished(call) if call.round.heading.plan == Some(plan)) {
            drop(state);
            return self.ranks.drop_plan(plan);
        }
        // Under the lock, or another thread's call could take that run's number.
        if !self.ranks.is_of_one() {
            self.ranks.let_go("a plan whose run was unfinished");
        }
        *state = State::Idle;
    }
}

fn at_once() -> Error {
    refused(
        "another thread or task is in a call of this team or of one of its plans; make them in turn, or give each a team with a name of its own",
    )
}

impl Call {
    fn check_repeat(
        &self,
        name: &str,
        plan: Option<u64>,
        given: &Result<Given, &Error>,
    ) -> Result<()> {
        let unfinished =
            || format!("the last {} is unfinished; repeat it with the same arguments", self.name);
        if (name, plan) != (self.name, self.round.heading.plan) {
            return Err(refused(format!("{}, before any other call of its team", unfinished())));
        }
        let is_same = match (&self.arguments, given) {
            (Err(_), Err(_)) => true,
            (Ok(arguments), Ok(given)) => {
                (arguments, self.round.heading.step) == (&given.arguments, given.step)
                    && self.digest == Some(digest_of(&given.tiles, &self.significant))
            }
            (Ok(_), &Err(error)) | (Err(error), Ok(_)) if error.kind == ErrorKind::Refused => {
                return Err(refused(format!("{} ({error})", unfinished())));
            }
            (Ok(_), &Err(error)) | (Err(error), Ok(_)) => return Err(error.clone()),
        };
        if is_same { Ok(()) } else { Err(refused(unfinished())) }
    }
}

impl Turn<'_> {
    /// The result is about to reach the program, so the call is over.
    pub fn close(self) {
        self.close_with(Ok(()));
    }

    /// The same, if the result has turned out to be an error on this rank alone.
    pub fn refuse(self, error: &Error) {
        match self.call.as_ref().is_some_and(|call| call.round.owes_verdict) {
            true => self.close_with(Err(error)),
            false => self.fail(error),
        }
    }

    /// The same, and it ends the team.
    fn fail(self, error: &Error) {
        self.series.fail(error);
        self.close_with(Err(error));
    }

    fn close_with(mut self, verdict: Result<(), &Error>) {
        let (ranks, call) = (&self.series.ranks, self.call.take());
        let round = call.expect("it is open").round;
        if round.owes_verdict {
            let body = round.heading.seal(verdict.map_err(|it| reported(ranks.rank, it)));
            ranks.tell_all_at_once(&body);
        }
        ranks.note_finished(&round.heading);
        self.release(State::Idle);
    }

    fn release(&self, next: State) {
        let mut state = self.series.state();
        // Another rank may have been quick enough to make both calls.
        if matches!(*state, State::Busy { has_refused: true }) {
            self.series.fail(&at_once());
        }
        // A team that has ended keeps no call. That may have a plan, so it is let go of after the lock.
        if self.series.ranks.has_ended() {
            *state = State::Idle;
        } else {
            *state = next;
        }
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let ranks = &self.series.ranks;
        let Some(mut call) = self.call.take().filter(|_| ranks.worker.check().is_ok()) else {
            return;
        };
        call.digest.get_or_insert_with(|| digest_of(&self.tiles, &call.significant));
        call.round.is_repeat = true;
        self.release(State::Unfinished(Box::new(call)));
    }
}

fn digest_of(tiles: &[Source], significant: &[Vec<u8>]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    for (index, tile) in tiles.iter().enumerate() {
        let significant = significant.get(index).map_or(&[][..], Vec::as_slice);
        Source::joined(std::slice::from_ref(tile), tile.order(), |parts| {
            if significant.is_empty() {
                return parts.iter().for_each(|it| hasher.update(it));
            }
            let mut masks = significant.iter().cycle();
            for bytes in parts.iter().flat_map(|it| it.chunks(1 << 16)) {
                hasher.update(&Vec::from_iter(bytes.iter().zip(&mut masks).map(|(a, b)| a & b)));
            }
        });
    }
    hasher.finalize()
}
