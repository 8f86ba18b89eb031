//! A put, from its worker's call to the answer: what it waits for, and when it gives up.
//!
//! | it waits for | until | and then fails with |
//! | --- | --- | --- |
//! | room on this host | [`ROOM_WAIT`] after it first asked | [`Failure::NoRoom`] |
//! | room on a backup | the same moment | [`Reason::BackupFull`] |
//! | its backups' pulls | [`Progress`] says that nothing has moved | [`Reason::Abandoned`] |
//! | a view that has a backup | [`BACKUP_WAIT`] | [`Reason::NoBackup`] |
//!
//! Any other call for room waits in the same line. Where each attempt goes is for `puts` to say.
//!
//! The driver calls [`PutCalls::advance`] for each call that is open, the soonest due first, several times a
//! second. It passes on the node's [`Event::Done`](crate::Event::Done), and acts on each [`Next`].
//!
//! Invariant: a put has one wait for room, however often it begins again.

use std::{collections::BTreeSet, ops::Bound, time::Duration};

use rustc_hash::FxHashMap;

use super::{
    CallKey,
    admission::{Admission, PutKind, PutRequest, Space},
    progress::Progress,
};
use crate::{CallId, Handle, Host, Misuse, Node, NodeId, Outcome, Reason, Time, ValueId, WorkerId};

/// Longer than any memory that has been let go can take to come back.
pub const ROOM_WAIT: Duration = Duration::from_secs(20);

/// How long a call that has no backup waits to see if one has joined without this node's knowing.
pub const BACKUP_WAIT: Duration = Duration::from_secs(2);

/// A put that is held back outlasts the earlier one that it waits for, so that it gets a try of its own.
const RESPITE: Duration = Duration::from_secs(2);

/// Of two hosts whose puts wait for each other's room, the one that joined later gives way. The other
/// does if that has not helped, since a put may be unable to.
const GIVE_WAY_AFTER: Duration = Duration::from_millis(100);
const GIVE_WAY_ANYHOW_AFTER: Duration = Duration::from_secs(2);

/// How many of the backups that wait here are looked at for that.
const MOST_BACKUPS_KEPT_OUT: usize = 32;

/// What the calls work on, lent for one step. The driver then takes the host's events.
pub struct Parts<'a, S> {
    pub host: &'a mut Host,
    pub admission: &'a mut Admission<S>,
    pub progress: &'a mut Progress,
    pub now: Time,
}

/// A call for room. `then` is the driver's note of what that is for.
pub struct Ask<A> {
    pub len: u64,
    pub kind: PutKind,
    /// When its first try began.
    pub since: Time,
    /// The driver has the bytes, so the put needs nothing more of its worker's.
    pub has_bytes: bool,
    pub then: A,
}

/// A put that has its room. The driver keeps what it likes in `bytes`.
pub struct Save<B> {
    pub len: u64,
    pub source: Source,
    /// When it began to wait for that room.
    pub since: Time,
    /// Its worker could write the bytes again.
    pub can_give_way: bool,
    pub bytes: B,
}

pub enum Source {
    /// With the hosts that it is aimed at.
    New(Vec<NodeId>),
    /// This host's copy of a value that has no keepers.
    Lost(Handle),
}

/// What the driver must do with a call that has left the table.
pub enum Next<R, A> {
    /// Lend it, or fill it and [save](PutCalls::save) that.
    Room(R, Ask<A>),
    /// Look at that value again in this view, and save it with the same `since`.
    Resave {
        handle: Handle,
        since: Time,
    },
    Saved(Outcome),
    /// Have the worker let go of the room, and make the put again.
    GaveWay,
    /// It comes with the note of a call for room.
    Failed(Failure, Option<A>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failure {
    /// For so many bytes, on this host.
    NoRoom(u64),
    /// See [`Node::holds_back_puts_of`].
    BehindSentPut,
    Unsaved(Reason),
    /// The node refused it when it was made again.
    Refused,
}

enum State<A, B> {
    ForRoom(Ask<A>),
    Saving {
        save: Save<B>,
        began: Time,
        /// The view that it began in.
        view: u64,
        has_given_way: bool,
    },
    ForBackup {
        save: Save<B>,
        after_view: u64,
        until: Time,
    },
}

pub struct PutCalls<A, B> {
    by_worker: FxHashMap<WorkerId, FxHashMap<CallId, State<A, B>>>,
    count: usize,
    /// Those that wait for room, by when they began.
    line: BTreeSet<(Time, CallKey)>,
    unsaved_bytes: u64,
}

impl<A, B> Default for PutCalls<A, B> {
    fn default() -> Self {
        Self { by_worker: FxHashMap::default(), count: 0, line: BTreeSet::new(), unsaved_bytes: 0 }
    }
}

/// Inputs.
impl<A, B> PutCalls<A, B> {
    /// Advance those at the [head of the line](Self::next_in_line) first, since they have first choice.
    pub fn ask<S: Space>(
        &mut self,
        key: CallKey,
        ask: Ask<A>,
        parts: &mut Parts<S>,
    ) -> Option<Next<S::Stretch, A>> {
        let request = PutRequest { call: key, len: ask.len, since: ask.since, kind: ask.kind };
        if let Some(room) = self.find_room(request, parts) {
            return Some(Next::Room(room, ask));
        }
        let is_hopeless = ask.len > parts.admission.space().budget().capacity();
        self.open(key, State::ForRoom(ask));
        if is_hopeless { self.abandon(key, parts) } else { None }
    }

    pub fn save<S>(
        &mut self,
        key @ (worker, id): CallKey,
        save: Save<B>,
        parts: &mut Parts<S>,
    ) -> Result<(), Misuse> {
        let node = parts.host.node_mut().ok_or(Misuse)?;
        match &save.source {
            Source::New(consumers) => node.put_to(worker, id, save.len, consumers)?,
            Source::Lost(handle) => node.resave(worker, id, *handle)?,
        }
        let (began, view) = (parts.now, node.view().revision());
        self.open(key, State::Saving { save, began, view, has_given_way: false });
        Ok(())
    }

    /// Takes a call as far as it can go, which may be to give up.
    pub fn advance<S: Space>(
        &mut self,
        key @ (worker, id): CallKey,
        parts: &mut Parts<S>,
    ) -> Option<Next<S::Stretch, A>> {
        let state = self.state(key)?;
        let mut deadline = state.deadline(parts.progress);
        match *state {
            State::ForRoom(Ask { len, kind, since, .. }) => {
                if let Some(room) =
                    self.find_room(PutRequest { call: key, len, since, kind }, parts)
                    && let Some(State::ForRoom(ask)) = self.close(key)
                {
                    return Some(Next::Room(room, ask));
                }
                if is_held_back(parts.host, worker, kind) {
                    deadline += RESPITE;
                }
            }
            State::Saving { save: Save { since, .. }, .. } if since + ROOM_WAIT <= parts.now => {
                parts.host.node_mut()?.abandon_if_refused(worker, id);
            }
            State::Saving { save: Save { can_give_way: true, .. }, .. } => {
                self.give_way(key, parts)
            }
            State::Saving { .. } => self.end_deadlock(key, parts),
            State::ForBackup { after_view, .. } => {
                if after_view < parts.host.node()?.view().revision() {
                    return self.save_again(key, parts);
                }
            }
        }
        if deadline <= parts.now { self.abandon(key, parts) } else { None }
    }

    /// A put's time is for the cluster to save it in, and does not run while its worker has yet to write.
    pub fn note_unwritten(&mut self, key: CallKey, now: Time) {
        if let Some(State::Saving { began, .. }) = self.state_mut(key) {
            *began = now;
        }
    }

    /// One that is being saved ends with the node's answer.
    pub fn abandon<S: Space>(
        &mut self,
        key @ (worker, id): CallKey,
        parts: &mut Parts<S>,
    ) -> Option<Next<S::Stretch, A>> {
        if let State::Saving { .. } = self.state(key)? {
            parts.host.node_mut()?.abandon(worker, id);
            return None;
        }
        let ask = match self.close(key)? {
            State::ForRoom(ask) => ask,
            State::Saving { view, .. } | State::ForBackup { after_view: view, .. } => {
                // A later view may have a backup.
                let is_later = parts.host.node().is_some_and(|it| view < it.view().revision());
                let reason = if is_later { Reason::Abandoned } else { Reason::NoBackup };
                // Its pledge has stayed open for another try.
                parts.host.node_mut().into_iter().for_each(|node| node.abandon(worker, id));
                return Some(Next::Failed(Failure::Unsaved(reason), None));
            }
        };
        let could_fit = ask.len <= parts.admission.space().budget().capacity();
        let failure = match could_fit && is_held_back(parts.host, worker, ask.kind) {
            true => Failure::BehindSentPut,
            false => Failure::NoRoom(ask.len),
        };
        if let Some(node) = parts.host.node_mut().filter(|_| ask.has_bytes) {
            node.give_up_on_room(worker, id);
        }
        Some(Next::Failed(failure, Some(ask.then)))
    }

    pub fn on_done<S: Space>(
        &mut self,
        key: CallKey,
        result: Result<Outcome, Reason>,
        parts: &mut Parts<S>,
    ) -> Option<Next<S::Stretch, A>> {
        Some(match (result, self.close(key)?) {
            (Ok(outcome), State::Saving { began, .. }) => {
                parts.progress.note(began, parts.now);
                Next::Saved(outcome)
            }
            (Err(Reason::BackupFull), State::Saving { has_given_way: true, .. }) => Next::GaveWay,
            (Err(Reason::NoBackup), State::Saving { save, view, .. }) => {
                let until = parts.now + BACKUP_WAIT;
                self.open(key, State::ForBackup { save, after_view: view, until });
                parts.host.catch_up();
                return None;
            }
            (result, _) => Next::Failed(Failure::Unsaved(result.err()?), None),
        })
    }

    /// Gives the puts that go on without their worker, because a message waits for each. They are for
    /// [`Node::dismiss_worker_before`].
    pub fn remove_worker(&mut self, worker: WorkerId, node: Option<&Node>) -> Vec<CallId> {
        let mut to_come = Vec::new();
        for (id, state) in self.by_worker.remove(&worker).unwrap_or_default() {
            self.forget((worker, id), &state);
            let needs_worker = matches!(state, State::ForRoom(Ask { has_bytes: false, .. }));
            if !needs_worker && node.is_some_and(|node| node.is_put_awaited(worker, id)) {
                to_come.push(id);
                self.open((worker, id), state);
            }
        }
        // That also forgets the workers whose last such put has ended.
        self.by_worker.retain(|_, calls| !calls.is_empty());
        to_come
    }
}

/// Questions.
impl<A, B> PutCalls<A, B> {
    pub fn count(&self) -> usize {
        self.count
    }

    pub fn is_open(&self, key: CallKey) -> bool {
        self.state(key).is_some()
    }

    /// When it began to be saved, and its bytes.
    pub fn saving(&self, key: CallKey) -> Option<(Time, &B)> {
        let State::Saving { save, began, .. } = self.state(key)? else { return None };
        Some((*began, &save.bytes))
    }

    /// The bytes of the puts that wait for their backups.
    pub fn unsaved_bytes(&self) -> u64 {
        self.unsaved_bytes
    }

    pub fn deadlines(&self, progress: &Progress) -> impl Iterator<Item = (Time, CallKey)> {
        self.by_worker.iter().flat_map(move |(&worker, calls)| {
            calls.iter().map(move |(&id, state)| (state.deadline(progress), (worker, id)))
        })
    }

    /// The call that is behind this place in the line for room, or else the first, with its own place.
    pub fn next_in_line(&self, after: Option<(Time, CallKey)>) -> Option<(Time, CallKey)> {
        let start = after.map_or(Bound::Unbounded, Bound::Excluded);
        self.line.range((start, Bound::Unbounded)).next().copied()
    }

    /// When the first in that line began to wait, and for how many bytes.
    pub fn first_in_line(&self) -> Option<(Time, u64)> {
        let State::ForRoom(ask) = self.state(self.line.first()?.1)? else { return None };
        Some((ask.since, ask.len))
    }
}

impl<A, B> PutCalls<A, B> {
    fn find_room<S: Space>(&self, request: PutRequest, parts: &mut Parts<S>) -> Option<S::Stretch> {
        let Parts { host, admission, now, .. } = parts;
        if request.len > admission.space().budget().capacity()
            || is_held_back(host, request.call.0, request.kind)
        {
            return None;
        }
        admission.forget_puts_unless(|call| self.is_open(call));
        let room = admission.room_for_put(request, *now);
        room.or_else(|| admission.put_beside_shed(request, host.node()?, *now))
    }

    fn save_again<S: Space>(
        &mut self,
        key: CallKey,
        parts: &mut Parts<S>,
    ) -> Option<Next<S::Stretch, A>> {
        let State::ForBackup { save, .. } = self.close(key)? else { return None };
        match save.source {
            Source::Lost(handle) => Some(Next::Resave { handle, since: save.since }),
            Source::New(_) => {
                self.save(key, save, parts).err().map(|_| Next::Failed(Failure::Refused, None))
            }
        }
    }

    /// Ends a put that waits for room on its backups, if another host's put waits for its room in turn.
    fn give_way<S: Space>(&mut self, key @ (worker, id): CallKey, parts: &mut Parts<S>) {
        let Some(node) = parts.host.node_mut() else { return };
        let is_due = |(value, waited): (ValueId, Duration)| {
            let goes_first = node.view().owner_of(value).is_some_and(|owner| owner < node.id());
            goes_first || waited >= GIVE_WAY_ANYHOW_AFTER
        };
        if self.kept_out(parts.admission, parts.now).any(is_due)
            && node.abandon_if_refused(worker, id)
            && let Some(State::Saving { has_given_way, .. }) = self.state_mut(key)
        {
            *has_given_way = true;
        }
    }

    /// The same for a put whose only bytes are in the store. It fails, and only if the other can't give way either.
    fn end_deadlock<S: Space>(&self, (worker, id): CallKey, parts: &mut Parts<S>) {
        let Some(node) = parts.host.node_mut() else { return };
        let mut backups = self.kept_out(parts.admission, parts.now);
        if backups.any(|(value, _)| node.must_fail_for(worker, id, value)) {
            node.abandon_if_refused(worker, id);
        }
    }

    /// The other hosts' puts that no overdraft could take, and that only this host's unsaved ones keep out.
    /// Each comes with how long it has waited.
    fn kept_out<S: Space>(
        &self,
        admission: &Admission<S>,
        now: Time,
    ) -> impl Iterator<Item = (ValueId, Duration)> {
        let (space, backups) = (admission.space(), admission.waiting_backups());
        backups.take(MOST_BACKUPS_KEPT_OUT).filter_map(move |(value, len, since)| {
            let waited = now.checked_sub(since).filter(|waited| *waited >= GIVE_WAY_AFTER)?;
            let budget = space.budget();
            let total = budget.used().saturating_add(len);
            let would_fit = total.saturating_sub(self.unsaved_bytes) <= budget.capacity();
            (would_fit && total > space.most_resident()).then_some((value, waited))
        })
    }

    fn state(&self, (worker, id): CallKey) -> Option<&State<A, B>> {
        self.by_worker.get(&worker)?.get(&id)
    }

    fn state_mut(&mut self, (worker, id): CallKey) -> Option<&mut State<A, B>> {
        self.by_worker.get_mut(&worker)?.get_mut(&id)
    }

    fn open(&mut self, key @ (worker, id): CallKey, state: State<A, B>) {
        match &state {
            State::ForRoom(ask) => _ = self.line.insert((ask.since, key)),
            State::Saving { save, .. } => self.unsaved_bytes += save.len,
            State::ForBackup { .. } => {}
        }
        self.by_worker.entry(worker).or_default().insert(id, state);
        self.count += 1;
    }

    fn close(&mut self, key @ (worker, id): CallKey) -> Option<State<A, B>> {
        let state = self.by_worker.get_mut(&worker)?.remove(&id)?;
        self.forget(key, &state);
        Some(state)
    }

    fn forget(&mut self, key: CallKey, state: &State<A, B>) {
        match state {
            State::ForRoom(ask) => _ = self.line.remove(&(ask.since, key)),
            State::Saving { save, .. } => self.unsaved_bytes -= save.len,
            State::ForBackup { .. } => {}
        }
        self.count -= 1;
    }
}

impl<A, B> State<A, B> {
    fn deadline(&self, progress: &Progress) -> Time {
        match self {
            Self::ForRoom(ask) => ask.since + ROOM_WAIT,
            Self::Saving { began, .. } => progress.deadline_for_bytes(*began),
            Self::ForBackup { until, .. } => *until,
        }
    }
}

fn is_held_back(host: &Host, worker: WorkerId, kind: PutKind) -> bool {
    kind != PutKind::Body && host.node().is_some_and(|node| node.holds_back_puts_of(worker))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Adding up the worker's other puts for each new one would take minutes.
    #[test]
    fn it_keeps_up_with_one_workers_many_puts() {
        const COUNT: u64 = 500_000;
        let (mut calls, began) = (PutCalls::<(), ()>::default(), std::time::Instant::now());
        let key = |n| (WorkerId { node: NodeId(1), index: 1 }, CallId(n));
        for n in 0..COUNT {
            let (source, since) = (Source::New(Vec::new()), Time::ZERO);
            let save = Save { len: 8, source, since, can_give_way: false, bytes: () };
            calls.open(key(n), State::Saving { save, began: since, view: 0, has_given_way: false });
            assert!(began.elapsed().as_secs() < 20, "the node would have lost its lease");
        }
        calls.close(key(0));
        assert_eq!(calls.unsaved_bytes(), 8 * (COUNT - 1));
    }
}
