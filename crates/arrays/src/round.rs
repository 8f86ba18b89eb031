//! The messages and waits of one collective call.
//!
//! Invariant: every message names its call, and one of another call is never used.
//! Every wait ends within a moment of the news that it is in vain.

use std::{cell::RefCell, mem, time::Duration};

use moorings_client::{
    Error, ErrorKind, Handle, Message, Order, Result, Select, StartedPut, To, Value, Wait,
    awake_time,
    layers::{
        Ending, Heading, Packing, Ranks, nonsense, out_of_step, refused, reported, without_pausing,
    },
};

use crate::elements::{Packer, Source};
use serde::{Deserialize, Serialize};

/// How long a copy that is being seen through waits for each answer of its node.
const PATIENCE: Duration = Duration::from_millis(200);

/// A call whose tries are short must have lacked room for so long before that fails it, and so ends its team.
const LEAST_WAIT_FOR_ROOM: Duration = Duration::from_millis(1500);
/// The same if its tries are interrupted before their time. It is how long a node lets one put wait.
const MOST_WAIT_FOR_ROOM: Duration = Duration::from_secs(20);

/// When a put's backup begins.
#[derive(Clone, Copy)]
pub(super) enum Backup {
    /// The value is saved soonest.
    DuringTheCopy,
    /// The caller is held up least.
    AfterTheCopy,
}

/// How far one call has come. Each rank is told and heard at most once.
#[derive(Default)]
pub(super) struct Round {
    pub heading: Heading,
    /// The first rank that was heard to give a step, and that step.
    heard_step: Option<(usize, i64)>,
    pub told: usize,
    pub heard: Vec<Message>,
    pub is_repeat: bool,
    /// The other ranks wait to hear whether this one's interface accepts the result.
    pub owes_verdict: bool,
    /// This try may have written to the tile, as a run in place does.
    pub has_changed_tile: bool,
    /// The last copy was stopped part of the way.
    was_cut_short: bool,
    /// How long the tries of that copy which found no room have taken, in all.
    lacked_room_for: Duration,
}

impl Round {
    pub fn new(heading: Heading) -> Self {
        Self { heading, ..Self::default() }
    }
}

/// Whether a call that fails so is to be carried on.
pub(super) fn may_pass(error: &Error) -> bool {
    use ErrorKind::{Interrupted, Timeout, Unavailable, Unconfirmed};
    matches!(error.kind, Timeout | Unconfirmed | Unavailable | Interrupted)
}

/// Gives any other error inside.
pub(super) fn unless_passing<T>(result: Result<T>) -> Result<Result<T>> {
    match result {
        Err(error) if may_pass(&error) => Err(error),
        result => Ok(result),
    }
}

/// For an error in taking that rank's value, which is the giver's unless it may pass or is this worker's own end.
pub(super) fn of_gift(rank: usize, error: Error) -> Error {
    if may_pass(&error) || error.kind == ErrorKind::Expelled {
        error
    } else {
        reported(rank, &error)
    }
}

/// What a rank has said.
pub(super) fn open<'a, T: Deserialize<'a>>(message: &'a Message) -> Result<T> {
    postcard::from_bytes(&message.body).map_err(|_| garbled())
}

fn garbled() -> Error {
    nonsense("another rank's message")
}

/// One try's way to the other ranks.
pub(super) struct Line<'a> {
    pub ranks: &'a Ranks,
    pub round: &'a mut Round,
    /// The caller's, which also stops if the team ends.
    pub wait: Wait<'a>,
    began: Duration,
    /// The ranks that have yet to be heard, last first. It is empty until one of them is waited for.
    awaited: &'a RefCell<Vec<usize>>,
}

impl Line<'_> {
    pub fn with<T>(
        ranks: &Ranks,
        round: &mut Round,
        wait: Wait,
        advance: impl FnOnce(&mut Line) -> Result<T>,
    ) -> Result<T> {
        let (call, awaited, began) = (round.heading, &RefCell::new(Vec::new()), awake_time());
        // Only a call that has to wait looks at every message.
        let find_end =
            || ranks.find_end(&call, &awaited.borrow()).or_else(|| ranks.find_stray(&call));
        let must_stop = || wait.check_interrupted("").is_err() || find_end().is_some();
        let check = |end: Option<Ending>| {
            let Some(end) = end else { return Ok(()) };
            ranks.fail(end.clone());
            Err(end.why)
        };
        if call.number == 0 {
            check(ranks.await_earlier_teams(wait)?)?;
        }
        check(ranks.find_end(&call, &[]))?;
        let wait = wait.unless(&must_stop);
        match advance(&mut Line { ranks, round, wait, began, awaited }) {
            // A rank that has failed and then left has said why.
            Err(error) if may_pass(&error) || error.kind == ErrorKind::PeerGone => {
                check(find_end())?;
                Err(error)
            }
            outcome => outcome,
        }
    }

    /// That the receiver has gone is no error here. Listening to it finds that out.
    pub fn tell(&mut self, rank: usize, word: impl Serialize, handles: &[&Handle]) -> Result<()> {
        let Ranks { worker, ids, .. } = self.ranks;
        let body = self.round.heading.seal(word);
        let (to, tag) = (To::Id(ids[rank]), Some(&self.ranks.tag));
        match worker.send_tagged(to, tag, &body, handles, self.wait) {
            Err(error) if error.kind != ErrorKind::PeerGone => return Err(error),
            _ => self.round.told += 1,
        }
        Ok(())
    }

    /// Hears the first `count` of all the ranks that this call is to hear.
    pub fn hear(&mut self, all: &[usize], count: usize) -> Result<()> {
        let Ranks { worker, ids, .. } = self.ranks;
        for index in self.round.heard.len()..count {
            let rank = all[index];
            let select = Select { sender: Some(To::Id(ids[rank])), tag: Some(&self.ranks.tag) };
            if self.awaited.borrow().is_empty() {
                let unheard = Vec::from_iter(all[index..].iter().map(|&it| ids[it]));
                worker.keep_track_of_all(&unheard, self.wait)?;
                self.awaited.borrow_mut().extend(all[index..].iter().rev());
            }
            let message = worker.recv_selected(select, self.wait).map_err(|error| {
                if error.kind == ErrorKind::PeerGone { self.ranks.has_gone(rank) } else { error }
            })?;
            if message.handles.iter().any(Handle::went_with_its_sender) {
                return Err(self.ranks.has_gone(rank));
            }
            self.awaited.borrow_mut().pop();
            self.check_heading(rank, Heading::of(&message.body).ok_or_else(garbled)?)?;
            self.round.heard.push(message);
        }
        Ok(())
    }

    fn check_heading(&mut self, rank: usize, heard: Heading) -> Result<()> {
        if !self.round.heading.is_of_the_same_call(&heard) {
            return Err(out_of_step(rank));
        }
        let Some(step) = heard.step else { return Ok(()) };
        let own = self.round.heading.step.map(|own| (self.ranks.rank, own));
        let (other, expected) = own.unwrap_or(*self.round.heard_step.get_or_insert((rank, step)));
        if step != expected {
            return Err(refused(format!(
                "rank {rank} is at step {step}, and rank {other} at step {expected}; \
                 make a new team, and begin again from one step"
            )));
        }
        Ok(())
    }

    /// Does a copy that can only start afresh. If the last was cut short, this one is seen through while the node
    /// keeps answering, however late that makes the try. Otherwise short tries would never finish a long copy.
    ///
    /// Then `copy` is given how long to wait for each answer, in place of the deadline.
    pub fn copy<T>(
        &mut self,
        copy: impl Fn(&Round, Wait, Option<Duration>) -> Result<T>,
    ) -> Result<T> {
        let (round, wait, mut began) = (&mut *self.round, self.wait, self.began);
        let mut patience = round.was_cut_short.then_some(PATIENCE);
        round.was_cut_short = true;
        loop {
            let copied = match patience {
                Some(_) => without_pausing(|| copy(round, wait, patience)),
                None => copy(round, wait, None),
            };
            let Err(error) = copied else {
                (round.was_cut_short, round.lacked_room_for) = (false, Duration::ZERO);
                return copied;
            };
            if error.kind == ErrorKind::StoreFull {
                let now = awake_time();
                round.lacked_room_for += now.saturating_sub(mem::replace(&mut began, now));
                let waited = round.lacked_room_for;
                if waited >= MOST_WAIT_FOR_ROOM {
                    return Err(error);
                } else if waited < LEAST_WAIT_FOR_ROOM && wait.has_run_out() {
                    return Err(Error { kind: ErrorKind::Timeout, ..error });
                }
            }
            // Otherwise the node is slow, and the caller still has time to wait for it as usual.
            if patience.take().is_none()
                || wait.has_run_out()
                || error.kind == ErrorKind::Interrupted
            {
                return Err(error);
            }
        }
    }

    pub fn start_put(&mut self, value: Value, backup: Backup) -> Result<(Handle, StartedPut)> {
        let (worker, is_early) = (&self.ranks.worker, matches!(backup, Backup::DuringTheCopy));
        self.copy_to_store(|wait| worker.start_put_with(value, is_early, wait))
    }

    /// Copies these into the store on this thread, end to end and each in C order.
    pub fn pack(&mut self, tiles: &[Source], nbytes: usize) -> Result<Packing> {
        let worker = &self.ranks.worker;
        self.copy_to_store(|wait| {
            let (mut room, mut packer) =
                (Packing::new(worker, nbytes, wait)?, Packer::new(tiles, Order::C));
            room.fill(wait, |place| packer.fill(place)).map(|()| room)
        })
    }

    fn copy_to_store<T>(&mut self, copy: impl Fn(Wait) -> Result<T>) -> Result<T> {
        let started = self.copy(|_, wait, patience| {
            copy(patience.map_or(wait, |it| wait.for_at_most(it).but_for_copies()))
        });
        started.map_err(|error| match error.kind {
            ErrorKind::NotSaved if self.wait.has_run_out() => {
                Error { kind: ErrorKind::Timeout, ..error }
            }
            _ => error,
        })
    }
}
