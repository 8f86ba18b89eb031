//! Streams: named, ordered, bounded lists of items, with cursors that outlive their readers.
//!
//! This file says who has which stream open. [`Stream`] has the rules of one, and [`Cursor`] what
//! one cursor has yet to do. A party that must wait does so here, in line, and the entry that lets it
//! go on gives it its answer. So nobody asks twice, however many wait.
//!
//! Invariants:
//!
//! - A ticket that comes with a request is either taken, and later discarded once, or left with its caller.
//! - Every party's node is a member, and a party whose worker had a name goes with that name.

mod cursor;
mod image;
mod reading;
mod stream;
mod writing;

use std::{collections::BTreeMap, ops::Bound};

pub use cursor::Cursor;
use serde::{Deserialize, Serialize};
pub use stream::Stream;

use super::published::PublishedTicket;
use crate::{
    Flaw, NodeId, TicketId, WorkerId,
    meaning::StreamImage,
    streams::{Answer, Object, Refusal, Reply, Request},
};

/// One writer or reader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Party {
    pub worker: WorkerId,
    pub number: u64,
}

/// An object, with the ticket that holds its values if it has any.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Kept {
    pub object: Object,
    pub ticket: Option<PublishedTicket>,
}

impl Kept {
    fn for_readers(&self) -> (Object, Option<TicketId>) {
        (self.object.clone(), self.ticket.as_ref().map(|it| it.id))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Streams {
    by_name: BTreeMap<String, Stream>,
    parties: BTreeMap<Party, String>,
}

pub(super) const FLAWS: [Flaw; 5] = [
    Flaw::EndItemAtFirstDone,
    Flaw::ForgetLoans,
    Flaw::OverwriteState,
    Flaw::NoTeamFence,
    Flaw::DeathEndsStream,
];

/// What a change leaves for the rest of the table to do.
#[derive(Default)]
pub(super) struct Aftermath {
    /// With their streams' names.
    pub discards: Vec<(String, PublishedTicket)>,
    /// Those that were waiting, and no longer are.
    pub answered: Vec<Party>,
    pub flaw: Option<Flaw>,
}

/// The same while one stream changes.
struct Change<'a> {
    name: &'a str,
    after: &'a mut Aftermath,
    closed: Vec<Party>,
}

impl Change<'_> {
    fn discard(&mut self, kept: Kept) {
        self.after.discards.extend(kept.ticket.map(|ticket| (self.name.into(), ticket)));
    }

    fn has(&self, flaw: Flaw) -> bool {
        self.after.flaw == Some(flaw)
    }
}

impl Streams {
    pub fn get(&self, name: &str) -> Option<&Stream> {
        self.by_name.get(name)
    }

    /// Those whose names start so, in order.
    pub fn starting<'a>(&'a self, prefix: &'a str) -> impl Iterator<Item = (&'a str, &'a Stream)> {
        let onward = self.by_name.range::<str, _>((Bound::Included(prefix), Bound::Unbounded));
        let onward = onward.map(|(name, stream)| (&**name, stream));
        onward.take_while(move |(name, _)| name.starts_with(prefix))
    }

    pub fn tickets(&self) -> impl Iterator<Item = &PublishedTicket> {
        self.by_name.values().flat_map(Stream::objects).filter_map(|kept| kept.ticket.as_ref())
    }

    pub fn name_for(&self, party: Party) -> Option<&str> {
        self.parties.get(&party).map(|name| &**name)
    }

    /// To its last append or read.
    pub fn answer(&self, party: Party) -> Answer {
        let answer = self.stream_of(party).and_then(|stream| stream.answer(party));
        answer.unwrap_or(Answer::Refused(Refusal::Closed))
    }

    /// The answer may be from an earlier index.
    pub fn reply(&self, party: Party, answer: Answer) -> Reply {
        let stream = self.stream_of(party);
        let (kept, cursor) = match answer {
            Answer::Opened { .. } => (stream.and_then(|it| it.state_for(party)), None),
            Answer::Lent(loan) => (stream.and_then(|it| it.lent_to(party, loan.read)), None),
            Answer::Waiting | Answer::Withdrawn => (None, stream.and_then(|it| it.holds_up(party))),
            _ => (None, None),
        };
        let answer = match answer {
            Answer::Opened { .. } | Answer::Lent(_) if stream.is_none() => {
                Answer::Refused(Refusal::Closed)
            }
            Answer::Lent(_) if kept.is_none() => Answer::Refused(Refusal::InDoubt),
            _ => answer,
        };
        let (cursor, excess) = (cursor.map(String::from), stream.map_or(0, Stream::excess));
        Reply { answer, object: kept.map(Kept::for_readers), cursor, excess }
    }

    /// `ticket` is taken only if the request's object is.
    pub(super) fn apply(
        &mut self,
        party: Party,
        request: &Request,
        ticket: &mut Option<PublishedTicket>,
        after: &mut Aftermath,
    ) -> Answer {
        let (name, opens) = match (request, self.parties.get(&party)) {
            (Request::RemoveCursor { name, .. }, _) if self.by_name.contains_key(name) => {
                (name, false)
            }
            (Request::RemoveCursor { .. }, _) => return Answer::Refused(Refusal::NoSuchCursor),
            (Request::OpenWriter { name, .. } | Request::OpenReader { name, .. }, None) => {
                self.by_name.entry(name.clone()).or_default();
                (name, true)
            }
            (Request::OpenWriter { .. } | Request::OpenReader { .. }, Some(_)) => {
                return Answer::Refused(Refusal::OutOfTurn);
            }
            (_, Some(name)) => (name, false),
            (_, None) => return Answer::Refused(Refusal::Closed),
        };
        let stream = self.by_name.get_mut(name).expect("a party's stream outlasts it");
        let mut change = Change { name, after, closed: Vec::new() };
        let answer = stream.apply(party, request, ticket, &mut change);
        let closed = change.closed;
        if stream.is_unused() {
            self.by_name.remove(name);
        }
        if opens && matches!(answer, Answer::Opened { .. }) {
            self.parties.insert(party, name.clone());
        }
        closed.iter().for_each(|party| _ = self.parties.remove(party));
        answer
    }

    /// Says whether there was such a stream.
    pub(super) fn remove(&mut self, name: &str, after: &mut Aftermath) -> bool {
        let Some(stream) = self.by_name.remove(name) else { return false };
        let mut change = Change { name, after, closed: Vec::new() };
        stream.dissolve(&mut change);
        change.closed.iter().for_each(|party| _ = self.parties.remove(party));
        true
    }

    /// In place of any stream of that name, whose parties are closed.
    pub(super) fn restore(
        &mut self,
        name: &str,
        image: &StreamImage,
        objects: Vec<Kept>,
        after: &mut Aftermath,
    ) {
        self.remove(name, after);
        let stream =
            Stream::restored(image, objects, &mut Change { name, after, closed: Vec::new() });
        self.by_name.insert(name.into(), stream);
    }

    /// It has gone, or lost its name.
    pub(super) fn on_gone(&mut self, worker: WorkerId, after: &mut Aftermath) {
        self.abort_between(worker, worker, after);
    }

    pub(super) fn on_expelled(&mut self, node: NodeId, after: &mut Aftermath) {
        self.abort_between(WorkerId { node, index: 0 }, WorkerId { node, index: u32::MAX }, after);
    }

    /// A recovery may have lost entries that programs have heard of.
    pub(super) fn on_doubt(&mut self, after: &mut Aftermath) {
        for (name, stream) in &mut self.by_name {
            stream.on_doubt(&mut Change { name, after, closed: Vec::new() });
        }
    }

    fn abort_between(&mut self, first: WorkerId, last: WorkerId, after: &mut Aftermath) {
        let range = Party { worker: first, number: 0 }..=Party { worker: last, number: u64::MAX };
        let parties = Vec::from_iter(self.parties.range(range).map(|(party, _)| *party));
        // Or what one gives back would be lent to the next, and count as an attempt.
        for party in &parties {
            let stream = self.by_name.get_mut(&self.parties[party]);
            stream.into_iter().for_each(|stream| stream.leave_line(*party));
        }
        for party in parties {
            self.apply(party, &Request::Abort, &mut None, after);
        }
    }

    fn stream_of(&self, party: Party) -> Option<&Stream> {
        self.by_name.get(self.parties.get(&party)?)
    }
}
