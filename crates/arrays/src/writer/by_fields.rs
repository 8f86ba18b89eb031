//! Writing a step one field at a time, between a begin and an end.
//!
//! Each tile is copied at once, since a model may reuse one array for all its fields, and a compiler may pass a temporary.
//! It goes straight into the store, in room of the size that steps usually have. A step of another size is copied again.

use std::{
    mem,
    sync::{Arc, Mutex, MutexGuard, TryLockError},
    time::Duration,
};

use moorings_client::{
    Error, Order, Result, Wait,
    layers::{Packing, refused},
    plain::{MARK, Token},
};

use super::{LEAST_BYTES_TO_STORE, Outgoing, StepTile, TeamWriter, Verdict, layout::RankLayout};
use crate::{Source, elements::Packer, round::may_pass};

/// After this the step is kept in this process, and its end waits for room as any put does.
const PATIENCE_FOR_ROOM: Duration = Duration::from_millis(100);

/// Any error but one that asks for a repeat ends the writer on every rank, as that of a whole `write` does.
pub struct FieldWriter {
    writer: Arc<TeamWriter>,
    state: Mutex<State>,
    /// Threads may add to one step at once, so they wait for this before they take the state.
    adding: Mutex<()>,
}

#[derive(Default)]
struct State {
    draft: Option<Draft>,
    last_bytes: Option<usize>,
    /// The first step's, and then the last size that has come twice in a row.
    usual_bytes: usize,
}

#[derive(Default)]
struct Draft {
    step: Option<i64>,
    verdict: Verdict,
    is_ending: bool,
    layout: RankLayout,
    /// The tokens of each plain key and its value.
    plain: Vec<u8>,
    bytes: Bytes,
}

/// A step's tiles, end to end: so many bytes in the room, and then the rest.
#[derive(Default)]
struct Bytes {
    room: Option<Packing>,
    stored: usize,
    rest: Vec<u8>,
}

impl FieldWriter {
    pub fn new(writer: Arc<TeamWriter>) -> Self {
        Self { writer, state: Mutex::default(), adding: Mutex::default() }
    }

    pub fn writer(&self) -> &TeamWriter {
        &self.writer
    }

    /// Waits while two steps are on their way. If it times out it has done nothing.
    pub fn begin(&self, step: Option<i64>, wait: Wait) -> Result<()> {
        self.change(|state| {
            if state.draft.is_some() {
                return Err(refused(
                    "the last step was never ended; end it before the next begins",
                ));
            }
            let verdict = self.writer.await_turn(step, wait)?;
            let (worker, len) = (&self.writer.shares.worker, state.usual_bytes);
            let room = (verdict == Verdict::New && len >= LEAST_BYTES_TO_STORE)
                .then(|| Packing::new(worker, len, wait.cut_to(PATIENCE_FOR_ROOM)));
            let bytes = Bytes { room: room.and_then(Result::ok), ..Bytes::default() };
            state.draft = Some(Draft { step, verdict, bytes, ..Draft::default() });
            Ok(())
        })
    }

    /// Returns once it is copied. A rank may give a field any number of tiles.
    pub fn add_tile(&self, tile: Result<StepTile>) -> Result<()> {
        let _adding = self.writer.shares.worker.lock(&self.adding)?;
        self.change(|state| {
            let (tile, draft) = (tile?, state.draft()?);
            draft.layout.add(&tile)?;
            if draft.verdict == Verdict::Skipped {
                Ok(())
            } else {
                draft.bytes.add(&tile.elements, tile.order)
            }
        })
    }

    /// The token must have no items. Only rank 0's counts.
    pub fn add_value(&self, entry: Result<(&str, Token)>) -> Result<()> {
        let _adding = self.writer.shares.worker.lock(&self.adding)?;
        self.change(|state| {
            let ((key, value), draft) = (entry?, state.draft()?);
            if draft.layout.plain_keys.iter().any(|it| it == key) {
                return Err(refused(format!("this step has a value for {key:?} already")));
            }
            draft.layout.plain_keys.push(key.into());
            [Token::Str(key.as_bytes()), value].iter().for_each(|it| it.write(&mut draft.plain));
            Ok(())
        })
    }

    /// After a timeout or `Unavailable`, it must be repeated.
    pub fn end(&self, site: &str, wait: Wait) -> Result<()> {
        let mut state = self.state()?;
        let outcome = state.draft().and_then(|draft| self.send(draft, site, wait));
        if let (Ok(()), Some(Draft { verdict: Verdict::New, bytes, .. })) = (&outcome, &state.draft)
        {
            let len = bytes.stored + bytes.rest.len();
            if state.last_bytes.replace(len).is_none_or(|last| last == len) {
                state.usual_bytes = len;
            }
        }
        // That refusal has done nothing. If it has another cause, the writer has ended already.
        let is_repeat = state.draft.as_ref().is_some_and(|it| it.verdict == Verdict::Repeated);
        let outcome = if is_repeat { outcome } else { self.settle(&mut state, outcome) };
        state.draft.take_if(|_| !outcome.as_ref().is_err_and(may_pass));
        outcome
    }

    pub fn close(&self, wait: Wait) -> Result<()> {
        if self.state()?.draft.is_some() {
            return Err(refused("a step has begun; end it, and then close the writer"));
        }
        self.writer.close(wait)
    }

    fn send(&self, draft: &mut Draft, site: &str, wait: Wait) -> Result<()> {
        if !mem::replace(&mut draft.is_ending, true) {
            draft.bytes.finish()?;
        }
        let Draft { step, layout, plain: entries, bytes: Bytes { room, rest, .. }, .. } = &*draft;
        let mut plain = Vec::new();
        if !entries.is_empty() {
            plain.push(MARK);
            Token::Dict(layout.plain_keys.len()).write(&mut plain);
            plain.extend(entries);
        }
        let own = Outgoing {
            layout: layout.to_bytes(),
            tiles: Vec::from_iter(Source::packed(rest, 1, &[rest.len() as u64], Order::C)),
            significant: Vec::new(),
            room: room.as_ref(),
            plain: (plain, Vec::new()),
            step: *step,
            site: site.into(),
        };
        self.writer.write_out(Ok(own), wait)?.take()
    }

    fn change(&self, change: impl FnOnce(&mut State) -> Result<()>) -> Result<()> {
        let mut state = self.state()?;
        if state.draft.as_ref().is_some_and(|it| it.is_ending) {
            return Err(refused("the end of the last step is unfinished; repeat that first"));
        }
        let outcome = change(&mut state);
        self.settle(&mut state, outcome)
    }

    /// Tells the other ranks of an error that no repeat can mend.
    fn settle(&self, state: &mut State, outcome: Result<()>) -> Result<()> {
        match outcome {
            Err(error) if !may_pass(&error) => {
                state.draft = None;
                Err(self.writer.fail(error))
            }
            outcome => outcome,
        }
    }

    fn state(&self) -> Result<MutexGuard<'_, State>> {
        // First, since a forked child must take no lock.
        self.writer.shares.worker.check()?;
        match self.state.try_lock() {
            Ok(state) => Ok(state),
            Err(TryLockError::Poisoned(state)) => Ok(state.into_inner()),
            Err(TryLockError::WouldBlock) => Err(self.writer.fail_as_busy()),
        }
    }
}

impl State {
    fn draft(&mut self) -> Result<&mut Draft, Error> {
        self.draft.as_mut().ok_or_else(|| refused("no step has begun; begin one first"))
    }
}

impl Bytes {
    fn add(&mut self, tile: &Source, order: Order) -> Result<()> {
        let (waiting, more) = (self.rest.len(), tile.nbytes());
        let bytes = self.stored..self.stored + waiting + more;
        match &mut self.room {
            Some(room) if bytes.len() >= LEAST_BYTES_TO_STORE && bytes.end <= room.nbytes() => {
                room.with(bytes.clone(), |place| {
                    place[..waiting].copy_from_slice(&self.rest);
                    Packer::new(std::slice::from_ref(tile), order).fill(&mut place[waiting..]);
                })?;
                self.stored = bytes.end;
                self.rest.clear();
            }
            _ => tile.append_to(&mut self.rest, order),
        }
        Ok(())
    }

    /// After this they are either all in the room, or there is none.
    fn finish(&mut self) -> Result<()> {
        let Some(mut room) = self.room.take() else { return Ok(()) };
        let (rest, stored) = (mem::take(&mut self.rest), mem::take(&mut self.stored));
        if stored + rest.len() != room.nbytes() {
            return room.with(0..stored, |first| self.rest = [first, &rest[..]].concat());
        }
        room.with(stored..room.nbytes(), |place| place.copy_from_slice(&rest))?;
        (self.stored, self.room) = (room.nbytes(), Some(room));
        Ok(())
    }
}
