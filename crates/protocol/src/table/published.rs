//! Published names. Each means an object or a [stream](super::streams).
//!
//! Invariants:
//!
//! - Every published ticket that a keeper may have is here: as an intent, an edition, one of a stream's, or a
//!   discard. So nothing leaks, whoever dies.
//! - A ticket goes from intent to edition to discard, or from intent to discard, and never back. No
//!   edition is ended. So the current one is whole, however late anybody acts on what it read.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Bound,
    time::Duration,
};

use serde::{Deserialize, Serialize};

use super::{
    names::Names,
    streams::{self, Aftermath, Kept, Party, Streams},
};
use crate::{
    GroupId, Handle, NodeId, Settings, TicketId, WorkerId,
    meaning::{Meaning, StreamImage},
    streams::{Answer, Object, Refusal, Request},
};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Published {
    editions: BTreeMap<String, Edition>,
    /// The tickets that are being saved. Each is for its maker's node alone to commit or end.
    intents: BTreeMap<TicketId, (String, PublishedTicket)>,
    /// The tickets that anybody may end.
    discards: BTreeMap<TicketId, (String, PublishedTicket)>,
    /// What the cluster remembers of the saves that its names came from. Only clients know their meaning.
    marks: BTreeMap<String, u64>,
    streams: Streams,
    /// A place in [`streams::FLAWS`]. It is in a snapshot too, or the tables would differ.
    flaw: Option<usize>,
}

/// Enough to end a ticket, and short however many values it holds.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PublishedTicket {
    pub id: TicketId,
    pub groups: BTreeSet<GroupId>,
}

/// One object that a name has meant.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Edition {
    pub ticket: PublishedTicket,
    /// The value that has the object's bytes, and lists the ticket's other values.
    pub body: Handle,
}

/// A stream that a load gives back.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Restored {
    pub name: String,
    pub image: StreamImage,
    /// The intent and the body of each of its objects.
    pub objects: Vec<(TicketId, Handle)>,
}

/// A change `by` a worker is made only if that still has its own name.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Op {
    Intend {
        name: String,
        ticket: PublishedTicket,
    },
    Commit {
        intent: TicketId,
        body: Handle,
        by: Option<WorkerId>,
    },
    Remove {
        name: String,
        by: Option<WorkerId>,
    },
    /// No keeper has this discard, or this intent of the proposer's own, any more.
    Ended(TicketId),
    /// Changes nothing. A slow reader asks that this name's discards be left for so long.
    Linger {
        name: String,
        time: Duration,
    },
    /// Commits all of these intents, each with its body, and restores these streams, or does nothing.
    /// The sweep ends what they displace.
    CommitAll {
        intents: Vec<(TicketId, Handle)>,
        streams: Vec<Restored>,
        by: Option<WorkerId>,
    },
    /// Raises each mark to at least its number.
    Mark(Vec<(String, u64)>),
    /// For a worker of the proposer's. The intent is the ticket of the request's object.
    Stream {
        party: Party,
        request: Request,
        intent: Option<TicketId>,
    },
    /// This worker of the proposer's has gone, and may have had streams open.
    Gone(u32),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum OpResult {
    Noted,
    /// The name has its new meaning. Its old ticket, if it had one, is now a discard.
    Changed(Option<TicketId>),
    /// The worker has lost its name.
    Fenced,
    InDoubt,
    Stale,
    /// The name is a stream's.
    IsStream,
    /// The name is an object's, so no stream is restored there.
    IsObject,
    /// Unless the stream has taken the intent, that is still for its node to end.
    Stream {
        answer: Answer,
        has_taken: bool,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Effect {
    /// The name meant nothing before.
    Appeared(String),
    Linger(String, Duration),
    /// It may have been waiting, and no longer is, by an operation of this node's if of any.
    Answered(Party, Option<NodeId>),
    /// A stream has let go of this ticket, by an operation of this node's.
    Discarded(TicketId, NodeId),
}

impl Published {
    pub(super) fn new(settings: &Settings) -> Self {
        Self {
            flaw: streams::FLAWS.into_iter().position(|flaw| settings.has(flaw)),
            ..Self::default()
        }
    }

    pub fn streams(&self) -> &Streams {
        &self.streams
    }

    pub fn edition(&self, name: &str) -> Option<&Edition> {
        self.editions.get(name)
    }

    /// Those whose names start so, in order.
    pub fn editions<'a>(&'a self, prefix: &'a str) -> impl Iterator<Item = (&'a str, &'a Edition)> {
        let onward = self.editions.range::<str, _>((Bound::Included(prefix), Bound::Unbounded));
        let onward = onward.map(|(name, edition)| (&**name, edition));
        onward.take_while(move |(name, _)| name.starts_with(prefix))
    }

    /// What each name that starts so means, in order.
    pub fn meanings(&self, prefix: &str) -> Vec<(String, Meaning)> {
        let objects = self.editions(prefix).map(|(name, Edition { ticket, body })| {
            let objects = vec![(Object::Value(*body), Some(ticket.id))];
            (name.to_owned(), Meaning { stream: None, objects })
        });
        let streams = self.streams.starting(prefix);
        let streams = streams.filter_map(|(name, it)| Some((name.to_owned(), it.meaning()?)));
        let mut all = Vec::from_iter(objects.chain(streams));
        all.sort_by(|(a, _), (b, _)| a.cmp(b));
        all
    }

    pub fn mark(&self, key: &str) -> Option<u64> {
        self.marks.get(key).copied()
    }

    /// Those whose keys start so.
    pub fn marks(&self, start: &str) -> impl Iterator<Item = (String, u64)> {
        let onward = self.marks.range(start.to_owned()..);
        onward
            .take_while(move |(key, _)| key.starts_with(start))
            .map(|(key, it)| (key.clone(), *it))
    }

    pub fn intents(&self) -> impl Iterator<Item = TicketId> {
        self.intents.keys().copied()
    }

    pub fn discards(&self) -> impl Iterator<Item = TicketId> {
        self.discards.keys().copied()
    }

    /// With the name that it was for.
    pub fn discard(&self, id: TicketId) -> Option<&(String, PublishedTicket)> {
        self.discards.get(&id)
    }

    /// `node` is the member that proposed it.
    pub(super) fn apply(
        &mut self,
        node: NodeId,
        op: &Op,
        names: &Names,
        is_in_doubt: bool,
        effects: &mut Vec<super::Effect>,
    ) -> OpResult {
        match op {
            Op::Intend { .. } | Op::Commit { .. } | Op::CommitAll { .. } | Op::Remove { .. }
                if is_in_doubt =>
            {
                OpResult::InDoubt
            }
            Op::Commit { by: Some(worker), .. }
            | Op::CommitAll { by: Some(worker), .. }
            | Op::Remove { by: Some(worker), .. }
                if names.name_of(*worker).is_none() =>
            {
                OpResult::Fenced
            }
            Op::Intend { ticket: PublishedTicket { id, .. }, .. }
            | Op::Commit { intent: id, .. }
                if id.maker.node != node =>
            {
                OpResult::Stale
            }
            Op::Intend { name, ticket } => {
                self.intents.insert(ticket.id, (name.clone(), ticket.clone()));
                OpResult::Noted
            }
            Op::Commit { intent, .. } if self.is_for_a_stream(*intent) => OpResult::IsStream,
            Op::Stream { party, .. } if party.worker.node != node => OpResult::Stale,
            Op::Stream { party, request, intent } => {
                match self.objection_to(*party, request, names, is_in_doubt) {
                    Some(why) => {
                        OpResult::Stream { answer: Answer::Refused(why), has_taken: false }
                    }
                    None => self.ask_stream(*party, request, *intent, effects),
                }
            }
            Op::Gone(index) => {
                self.on_gone(WorkerId { node, index: *index }, node, effects);
                OpResult::Noted
            }
            Op::Remove { name, .. } if self.streams.get(name).is_some() => {
                self.change_streams(Some(node), effects, |it, after| it.remove(name, after));
                OpResult::Stream { answer: Answer::Done, has_taken: false }
            }
            Op::Commit { intent, body, .. } => self.commit(*intent, *body, effects),
            Op::CommitAll { intents, streams, .. } => {
                self.commit_all(node, intents, streams, effects)
            }
            Op::Remove { name, .. } => {
                let old = self.editions.remove(name);
                self.displace(name.clone(), old)
            }
            Op::Ended(id) => {
                self.discards.remove(id);
                if id.maker.node == node {
                    self.intents.remove(id);
                }
                OpResult::Noted
            }
            Op::Mark(marks) => {
                for (key, number) in marks {
                    let known = self.marks.entry(key.clone()).or_default();
                    *known = (*known).max(*number);
                }
                OpResult::Noted
            }
            Op::Linger { name, time } => {
                effects.push(super::Effect::Published(Effect::Linger(name.clone(), *time)));
                OpResult::Noted
            }
        }
    }

    /// `by` is the node whose operation has shown that.
    pub(super) fn on_gone(
        &mut self,
        worker: WorkerId,
        by: NodeId,
        effects: &mut Vec<super::Effect>,
    ) {
        self.change_streams(Some(by), effects, |streams, after| streams.on_gone(worker, after));
    }

    pub(super) fn on_doubt(&mut self, effects: &mut Vec<super::Effect>) {
        self.change_streams(None, effects, Streams::on_doubt);
    }

    pub(super) fn on_expelled(&mut self, node: NodeId, effects: &mut Vec<super::Effect>) {
        self.change_streams(None, effects, |streams, after| streams.on_expelled(node, after));
        let first = TicketId { maker: WorkerId { node, index: 0 }, serial: 0 };
        let last = TicketId { maker: WorkerId { node, index: u32::MAX }, serial: u64::MAX };
        while let Some((&id, _)) = self.intents.range(first..=last).next() {
            self.discards.extend(self.intents.remove_entry(&id));
        }
    }

    fn is_for_a_stream(&self, intent: TicketId) -> bool {
        self.intents.get(&intent).is_some_and(|(name, _)| self.streams.get(name).is_some())
    }

    /// One that does not depend on the stream.
    fn objection_to(
        &self,
        party: Party,
        request: &Request,
        names: &Names,
        is_in_doubt: bool,
    ) -> Option<Refusal> {
        match request {
            Request::Withdraw
            | Request::Unread(_)
            | Request::GiveBack(_)
            | Request::Close
            | Request::Abort => None,
            _ if is_in_doubt => Some(Refusal::InDoubt),
            Request::OpenWriter { name, is_named, .. }
            | Request::OpenReader { name, is_named, .. }
            | Request::RemoveCursor { name, is_named, .. } => {
                if *is_named && names.name_of(party.worker).is_none() {
                    return Some(Refusal::Fenced);
                }
                self.editions.contains_key(name).then_some(Refusal::NotAStream)
            }
            Request::Append { .. }
            | Request::AwaitRoom
            | Request::Read { .. }
            | Request::Done { .. } => None,
        }
    }

    fn ask_stream(
        &mut self,
        party: Party,
        request: &Request,
        intent: Option<TicketId>,
        effects: &mut Vec<super::Effect>,
    ) -> OpResult {
        let node = party.worker.node;
        let own = intent.filter(|id| id.maker.node == node).and_then(|id| self.intents.remove(&id));
        if intent.is_some() && own.is_none() {
            return OpResult::Stale;
        }
        let (name, mut ticket) = own.unzip();
        let answer = self.change_streams(Some(node), effects, |streams, after| {
            streams.apply(party, request, &mut ticket, after)
        });
        let has_taken = intent.is_some() && ticket.is_none();
        self.intents.extend(intent.zip(name.zip(ticket)));
        OpResult::Stream { answer, has_taken }
    }

    /// The node that has asked for it ends what it discards. With none, the sweep does.
    fn change_streams<T>(
        &mut self,
        by: Option<NodeId>,
        effects: &mut Vec<super::Effect>,
        change: impl FnOnce(&mut Streams, &mut Aftermath) -> T,
    ) -> T {
        let flaw = self.flaw.and_then(|place| streams::FLAWS.get(place).copied());
        let mut after = Aftermath { flaw, ..Aftermath::default() };
        let outcome = change(&mut self.streams, &mut after);
        let discarded = by.iter().flat_map(|by| after.discards.iter().map(|it| (it.1.id, *by)));
        let news = after.answered.into_iter().map(|party| Effect::Answered(party, by));
        let news = news.chain(discarded.map(|(id, by)| Effect::Discarded(id, by)));
        effects.extend(news.map(super::Effect::Published));
        self.discards.extend(after.discards.into_iter().map(|discard| (discard.1.id, discard)));
        outcome
    }

    fn commit_all(
        &mut self,
        node: NodeId,
        intents: &[(TicketId, Handle)],
        streams: &[Restored],
        effects: &mut Vec<super::Effect>,
    ) -> OpResult {
        let mut all = intents.iter().chain(streams.iter().flat_map(|it| &it.objects));
        if intents.iter().any(|it| self.is_for_a_stream(it.0)) {
            return OpResult::IsStream;
        } else if streams.iter().any(|it| self.editions.contains_key(&it.name)) {
            return OpResult::IsObject;
        } else if !all.all(|(id, _)| id.maker.node == node && self.intents.contains_key(id)) {
            return OpResult::Stale;
        }
        for Restored { name, image, objects } in streams {
            let keep = |(id, body): &(_, _)| Kept {
                object: Object::Value(*body),
                ticket: self.intents.remove(id).map(|(_, ticket)| ticket),
            };
            let objects = objects.iter().map(keep).collect();
            self.change_streams(Some(node), effects, |it, after| {
                it.restore(name, image, objects, after)
            });
        }
        intents.iter().for_each(|&(id, body)| _ = self.commit(id, body, effects));
        OpResult::Changed(None)
    }

    fn commit(&mut self, id: TicketId, body: Handle, effects: &mut Vec<super::Effect>) -> OpResult {
        let Some((name, ticket)) = self.intents.remove(&id) else { return OpResult::Stale };
        let old = self.editions.insert(name.clone(), Edition { ticket, body });
        if old.is_none() {
            effects.push(super::Effect::Published(Effect::Appeared(name.clone())));
        }
        self.displace(name, old)
    }

    fn displace(&mut self, name: String, old: Option<Edition>) -> OpResult {
        OpResult::Changed(old.map(|Edition { ticket, .. }| {
            let id = ticket.id;
            self.discards.insert(id, (name, ticket));
            id
        }))
    }
}
