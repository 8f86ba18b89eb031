//! Takes the calls of one node's workers about streams to the table, and brings back the replies.
//!
//! Invariants:
//!
//! - Each call gets one reply, unless its worker or this node's membership ends first.
//! - The table hears that a worker has gone after all that this node has submitted for it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::{ChangeId, Failure, Proposal, Publications};
use crate::{
    CallId, Host, HostEvent, Misuse, WorkerId,
    streams::{Answer, Call, MAX_CURSORS, MAX_INLINE_BYTES, Object, Reply, Request},
    table::{
        self, OpId,
        published::{Effect, Op, OpResult},
        streams::Party,
    },
};

type Caller = (Party, CallId);

/// It stands beside a [`Host`] and its [`Publications`]. The driver shows it each of the host's events
/// after those have seen it, and then takes the replies.
#[derive(Clone, Debug, Default, Hash)]
pub struct Streaming {
    ops: BTreeMap<OpId, Caller>,
    changes: BTreeMap<ChangeId, Caller>,
    /// The calls that can be abandoned: each with its change, or else it awaits its party's answer.
    open: BTreeMap<(WorkerId, CallId), (u64, Option<ChangeId>)>,
    awaiting: BTreeSet<Caller>,
    /// The workers that the table may know.
    openers: BTreeSet<WorkerId>,
    replies: VecDeque<((WorkerId, CallId), Result<Reply, Failure>)>,
}

impl Streaming {
    pub fn call(
        &mut self,
        (host, publications): (&mut Host, &mut Publications),
        key @ (worker, id): (WorkerId, CallId),
        call: Call,
    ) -> Result<(), Misuse> {
        let node = host.node().filter(|_| !self.open.contains_key(&key)).ok_or(Misuse)?;
        let (number, change) = match call {
            Call::Ask { party: number, request, handles } => {
                node.check_publishable(worker, &handles)?;
                check(&request, handles.first())?;
                let party = Party { worker, number };
                if let Request::OpenWriter { .. } | Request::OpenReader { .. } = request {
                    self.openers.insert(worker);
                }
                if handles.is_empty() {
                    let op = Op::Stream { party, request, intent: None };
                    self.ops.insert(host.submit(table::Op::Published(op)), (party, id));
                    return Ok(());
                }
                let name = host.table().and_then(|it| it.published.streams().name_for(party));
                let name = name.unwrap_or_default().to_owned();
                let (required, stream) = (handles.len(), Some((party, request)));
                let proposal = Proposal { handles, required, by: None, stream };
                (number, Some(publications.change(host, name, proposal).ok_or(Misuse)?))
            }
            Call::Confirm(handle) => (0, Some(publications.confirm(host, handle).ok_or(Misuse)?)),
            Call::Await { party: number } => (number, None),
        };
        let party = Party { worker, number };
        self.open.insert(key, (number, change));
        match change {
            Some(change) => _ = self.changes.insert(change, (party, id)),
            None => {
                self.awaiting.insert((party, id));
                self.wake(host, party);
            }
        }
        Ok(())
    }

    /// Does nothing for a call that is not one of these, or whose request has been submitted by itself.
    pub fn abandon(
        &mut self,
        (host, publications): (&mut Host, &mut Publications),
        key @ (worker, id): (WorkerId, CallId),
    ) {
        match self.open.remove(&key) {
            Some((_, Some(change))) => {
                self.changes.remove(&change);
                self.replies.push_back((key, Err(publications.abandon(host, change))));
            }
            Some((number, None)) => {
                let party = Party { worker, number };
                self.awaiting.remove(&(party, id));
                self.reply(host, (party, id), Ok(answer_to(host, party)));
            }
            None => {}
        }
    }

    /// A worker of this host has gone.
    pub fn release(&mut self, host: &mut Host, publications: &mut Publications, worker: WorkerId) {
        let calls = (worker, CallId(0))..=(worker, CallId(u64::MAX));
        while let Some((&key, _)) = self.open.range(calls.clone()).next() {
            self.abandon((host, publications), key);
        }
        if self.openers.remove(&worker) {
            host.submit(table::Op::Published(Op::Gone(worker.index)));
        }
    }

    pub fn on_event(&mut self, host: &Host, event: &HostEvent) {
        match *event {
            HostEvent::Result(op, table::OpResult::Published(OpResult::Stream { answer, .. })) => {
                self.ops.remove(&op).into_iter().for_each(|it| self.reply(host, it, Ok(answer)));
            }
            HostEvent::Effect(table::Effect::Published(Effect::Answered(party, _))) => {
                self.wake(host, party);
            }
            HostEvent::Snapshot => {
                let parties = Vec::from_iter(self.awaiting.iter().map(|(party, _)| *party));
                parties.into_iter().for_each(|party| self.wake(host, party));
            }
            HostEvent::Expelled => *self = Self::default(),
            _ => {}
        }
    }

    pub fn poll_reply(
        &mut self,
        host: &Host,
        publications: &mut Publications,
    ) -> Option<((WorkerId, CallId), Result<Reply, Failure>)> {
        while let Some((change, answer)) = publications.poll_answer() {
            self.changes.remove(&change).into_iter().for_each(|it| self.reply(host, it, answer));
        }
        self.replies.pop_front()
    }

    /// Whether every call has had its reply.
    pub fn is_idle(&self) -> bool {
        self.ops.is_empty() && self.changes.is_empty() && self.open.is_empty()
    }

    fn wake(&mut self, host: &Host, party: Party) {
        let calls = (party, CallId(0))..=(party, CallId(u64::MAX));
        while let Some(&caller) = self.awaiting.range(calls.clone()).next()
            && let answer = answer_to(host, party)
            && answer != Answer::Waiting
        {
            self.awaiting.remove(&caller);
            self.reply(host, caller, Ok(answer));
        }
    }

    fn reply(&mut self, host: &Host, (party, id): Caller, answer: Result<Answer, Failure>) {
        let Some(table) = host.table() else { return };
        self.open.remove(&(party.worker, id));
        let reply = answer.map(|answer| table.published.streams().reply(party, answer));
        self.replies.push_back(((party.worker, id), reply));
    }
}

fn answer_to(host: &Host, party: Party) -> Answer {
    host.table().map_or(Answer::Waiting, |table| table.published.streams().answer(party))
}

/// `first` is of the handles that come with it. An item needs some, since their keepers confirm it.
fn check(request: &Request, first: Option<&crate::Handle>) -> Result<(), Misuse> {
    let is_sound = match (request, request.object()) {
        (Request::Append { .. }, _) if first.is_none() => false,
        (_, Some(Object::Inline(bytes))) => bytes.len() <= MAX_INLINE_BYTES,
        (_, Some(Object::Value(body))) => first == Some(body),
        (_, None) if first.is_some() => false,
        (Request::OpenWriter { terms, .. }, _) => {
            terms.keep > 0 && terms.cursors.len() <= MAX_CURSORS
        }
        _ => true,
    };
    if is_sound { Ok(()) } else { Err(Misuse) }
}
