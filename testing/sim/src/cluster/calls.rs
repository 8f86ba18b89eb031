//! Drives the protocol's [`PutCalls`], [`Fetch`] and [`Progress`] as a daemon does, so that calls take room and
//! time, and give up by themselves. The cluster must have admission.

use std::{collections::BTreeMap, time::Duration};

use moorings_protocol::{
    Event, Handle, Misuse, NodeId, Outcome, Reason, Settings, Time, ValueId, WorkerId,
    admission::{Counted, CountingSpace, PutKind},
    calls::{
        CallKey,
        fetch::Fetch,
        progress::{Progress, Word},
        put_calls::{Ask, Failure, Next, Parts, PutCalls, Save, Source},
    },
};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{Cluster, Input, Notice, Process};

const CHORES_EVERY: Duration = Duration::from_millis(50);

/// A worker whose put has given way stays out of the line for this long.
const TIME_TO_TAKE_ROOM: Duration = Duration::from_millis(50);

#[derive(Clone, Debug)]
pub struct Put {
    pub size: u64,
    pub consumers: Vec<NodeId>,
    /// Its worker waits, and so can write the bytes again. Otherwise the node has them from the start.
    pub is_blocking: bool,
}

pub(super) struct Calls {
    puts: PutCalls<(), ()>,
    /// Each with when it was made.
    fetches: BTreeMap<CallKey, (Fetch, Time)>,
    progress: Progress,
    /// What each worker knows of its put, and when that began.
    made: FxHashMap<CallKey, (Put, Time)>,
    abandoned: FxHashSet<CallKey>,
    has_planned_chores: bool,
}

impl Calls {
    pub fn new(settings: &Settings) -> Self {
        let (puts, fetches, made, abandoned, has_planned_chores) = Default::default();
        Self {
            puts,
            fetches,
            progress: Progress::new(settings),
            made,
            abandoned,
            has_planned_chores,
        }
    }

    pub fn has(&self, key: CallKey) -> bool {
        self.puts.is_open(key)
    }

    pub fn end_fetch(&mut self, key: CallKey) {
        self.fetches.remove(&key);
    }
}

impl Cluster {
    /// For a machine that is serving, and a call whose draft has been written.
    pub fn put(&mut self, machine: usize, key: CallKey, put: Put) {
        self.tick(machine);
        let now = self.now;
        self.process(machine).calls.made.insert(key, (put, now));
        self.ask_for_room(machine, key);
        self.settle(machine);
    }

    /// Of a whole value, on a machine that is serving.
    pub fn fetch(&mut self, machine: usize, key: CallKey, handle: Handle) -> Result<(), Misuse> {
        self.tick(machine);
        let now = self.now;
        let Process { host, calls, .. } = self.process(machine);
        let fetch = Fetch::begin(host.node_mut().ok_or(Misuse)?, key, handle, None, now)?;
        calls.fetches.insert(key, (fetch, now));
        self.settle(machine);
        Ok(())
    }

    /// Any call at all.
    pub fn abandon(&mut self, machine: usize, key: CallKey) {
        self.tick(machine);
        if self.process(machine).calls.has(key) {
            self.process(machine).calls.abandoned.insert(key);
            self.drive(machine, key, |puts, parts| puts.abandon(key, parts));
        }
        self.call(machine, |node| node.abandon(key.0, key.1));
    }

    /// When a daemon would give up a ticket's call that began then.
    pub fn deadline_for_keepers(&mut self, machine: usize, began: Time) -> Time {
        self.process(machine).calls.progress.deadline_for_keepers(began)
    }

    pub(super) fn ask_for_room(&mut self, machine: usize, key: CallKey) {
        let Some((put, since)) = self.process(machine).calls.made.get(&key) else { return };
        let (len, has_bytes) = (put.size, !put.is_blocking);
        let ask = Ask { len, kind: PutKind::Value, since: *since, has_bytes, then: () };
        self.drive(machine, key, |puts, parts| puts.ask(key, ask, parts));
    }

    pub(super) fn on_put_done(
        &mut self,
        machine: usize,
        key: CallKey,
        result: Result<Outcome, Reason>,
    ) {
        self.drive(machine, key, |puts, parts| puts.on_done(key, result, parts));
    }

    pub(super) fn dismiss(&mut self, machine: usize, worker: WorkerId) {
        let Process { host, calls, rooms, .. } = self.process(machine);
        let to_come = calls.puts.remove_worker(worker, host.node());
        calls.fetches.retain(|key, _| key.0 != worker);
        let has_ended = |key: &CallKey, _: &mut _| key.0 == worker && !to_come.contains(&key.1);
        for (key, _) in calls.made.extract_if(has_ended) {
            rooms.iter_mut().for_each(|rooms| rooms.end_call(key));
        }
        if let Some(node) = host.node_mut() {
            node.dismiss_worker_before(worker, &to_come);
            node.release_departed();
        }
    }

    pub(super) fn note_advance(&mut self, machine: usize, value: ValueId) {
        let now = self.now;
        let Process { host, calls, rooms, .. } = self.process(machine);
        if let Some((node, rooms)) = host.node_mut().zip(rooms.as_ref()) {
            calls.progress.note_pull(value, node, &rooms.admission, now);
        }
    }

    pub(super) fn on_progress(&mut self, machine: usize, from: NodeId, word: Word) {
        let now = self.now;
        let Process { host, calls, rooms, .. } = self.process(machine);
        let Some((node, rooms)) = host.node_mut().zip(rooms.as_mut()) else { return };
        for key in calls.progress.on_word(from, word, node, &mut rooms.admission, now) {
            calls.puts.saving(key).inspect(|(began, ())| calls.progress.note(*began, now));
        }
    }

    pub(super) fn plan_chores(&mut self, machine: usize) {
        if !std::mem::replace(&mut self.process(machine).calls.has_planned_chores, true) {
            self.plan(machine, CHORES_EVERY, Input::Chores);
        }
    }

    pub(super) fn do_chores(&mut self, machine: usize) {
        let now = self.now;
        let Process { host, calls, rooms, clock_ahead, .. } = self.process(machine);
        calls.has_planned_chores = false;
        calls.progress.review(host, now);
        let Some((node, rooms)) = host.node_mut().zip(rooms.as_mut()) else { return };
        rooms.admission.forget_puts_unless(|key| calls.has(key));
        if let Some((since, len)) = calls.puts.first_in_line() {
            node.note_waiting_put(since + *clock_ahead, len);
        }
        let mut due = Vec::from_iter(calls.puts.deadlines(&calls.progress));
        due.sort_unstable();
        for (_, key) in due {
            self.take_events(machine);
            self.drive(machine, key, |puts, parts| puts.advance(key, parts));
        }
        if !self.process(machine).calls.fetches.is_empty() {
            self.take_events(machine);
            self.review_fetches(machine);
        }
    }

    fn review_fetches(&mut self, machine: usize) {
        let now = self.now;
        let Process { host, calls, rooms: Some(rooms), .. } = self.process(machine) else { return };
        let (Some(node), arriving) = (host.node_mut(), rooms.fetching_bytes()) else { return };
        let mut notices = Vec::new();
        for (&(worker, call), (fetch, began)) in &mut calls.fetches {
            if fetch.gives_up(&rooms.admission, &calls.progress, false, arriving, now) {
                let (value, lacked_room) = (fetch.handle.value, fetch.lacked_room().is_some());
                let waited = now - *began;
                notices.push(Notice::FetchGaveUp { worker, call, value, lacked_room, waited });
                node.abandon(worker, call);
            }
        }
        self.notices.extend(notices);
    }

    fn drive(
        &mut self,
        machine: usize,
        key @ (worker, call): CallKey,
        step: impl FnOnce(&mut PutCalls<(), ()>, &mut Parts<CountingSpace>) -> Option<Next<Counted, ()>>,
    ) {
        let now = self.now;
        let Process { host, calls, rooms: Some(rooms), .. } = self.process(machine) else {
            panic!("puts take room only in a cluster that has admission")
        };
        let (admission, progress) = (&mut rooms.admission, &mut calls.progress);
        let parts = &mut Parts { host, admission, progress, now };
        let result = match step(&mut calls.puts, parts) {
            None => return,
            Some(Next::Room(room, Ask { len, since, .. })) => {
                let Put { consumers, is_blocking, .. } = calls.made[&key].0.clone();
                let source = Source::New(consumers);
                let save = Save { len, source, since, can_give_way: is_blocking, bytes: () };
                if calls.puts.save(key, save, parts).is_ok() {
                    return rooms.hold(key, room);
                }
                Err(Failure::Refused)
            }
            Some(Next::GaveWay) => {
                rooms.end_call(key);
                self.given_way += 1;
                return self.plan(machine, TIME_TO_TAKE_ROOM, Input::PutAgain(key));
            }
            Some(Next::Resave { .. }) => unreachable!("no value is put again here"),
            Some(Next::Saved(outcome)) => Ok(outcome),
            Some(Next::Failed(failure, _)) => Err(failure),
        };
        let (_, since) = calls.made.remove(&key).expect("a put ends once");
        if let (Err(failure), false) = (&result, calls.abandoned.remove(&key)) {
            let (failure, waited) = (*failure, now - since);
            self.notices.push_back(Notice::GaveUp { worker, call, failure, waited });
        }
        let result = result.map_err(|failure| match failure {
            Failure::Unsaved(reason) => reason,
            _ => Reason::Abandoned,
        });
        self.end_call(machine, Event::Done { worker, call, result });
    }
}
