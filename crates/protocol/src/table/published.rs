//! Published names.
//!
//! Invariants:
//!
//! - Every published ticket that a keeper may have is here: as an intent, an edition or a discard. So
//!   nothing leaks, whoever dies.
//! - A ticket goes from intent to edition to discard, or from intent to discard, and never back. No
//!   edition is ended. So the current one is whole, however late anybody acts on what it read.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Bound,
    time::Duration,
};

use serde::{Deserialize, Serialize};

use super::names::Names;
use crate::{GroupId, Handle, NodeId, TicketId, WorkerId};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Published {
    editions: BTreeMap<String, Edition>,
    /// The tickets that are being saved. Each is for its maker's node alone to commit or end.
    intents: BTreeMap<TicketId, (String, PublishedTicket)>,
    /// The tickets that anybody may end.
    discards: BTreeMap<TicketId, (String, PublishedTicket)>,
    /// What the cluster remembers of the saves that its names came from. Only clients know their meaning.
    marks: BTreeMap<String, u64>,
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
    /// Commits all of these intents, each with its body, or none. The sweep ends what they displace.
    CommitAll {
        intents: Vec<(TicketId, Handle)>,
        by: Option<WorkerId>,
    },
    /// Raises each mark to at least its number.
    Mark(Vec<(String, u64)>),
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
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Effect {
    /// The name meant nothing before.
    Appeared(String),
    Linger(String, Duration),
}

impl Published {
    pub fn edition(&self, name: &str) -> Option<&Edition> {
        self.editions.get(name)
    }

    /// Those whose names start so, in order.
    pub fn editions<'a>(&'a self, prefix: &'a str) -> impl Iterator<Item = (&'a str, &'a Edition)> {
        let onward = self.editions.range::<str, _>((Bound::Included(prefix), Bound::Unbounded));
        let onward = onward.map(|(name, edition)| (&**name, edition));
        onward.take_while(move |(name, _)| name.starts_with(prefix))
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
            Op::Commit { intent, body, .. } => self.commit(*intent, *body, effects),
            Op::CommitAll { intents, .. } => {
                let is_its = |id: &TicketId| id.maker.node == node && self.intents.contains_key(id);
                if !intents.iter().all(|(id, _)| is_its(id)) {
                    return OpResult::Stale;
                }
                intents.iter().for_each(|&(id, body)| _ = self.commit(id, body, effects));
                OpResult::Changed(None)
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

    pub(super) fn on_expelled(&mut self, node: NodeId) {
        let first = TicketId { maker: WorkerId { node, index: 0 }, serial: 0 };
        let last = TicketId { maker: WorkerId { node, index: u32::MAX }, serial: u64::MAX };
        while let Some((&id, _)) = self.intents.range(first..=last).next() {
            self.discards.extend(self.intents.remove_entry(&id));
        }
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
