//! What workers have, what they have sent, and the tickets that they have made.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use moorings_protocol::{CallId, Handle, Ticket, TicketId, TicketKind, Time, ValueId, WorkerId};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{Call, Goal, Oracle, Verdict, ensure};
use crate::cluster::Cluster;

#[derive(Debug, Default)]
pub struct Worker {
    pub machine: usize,
    /// Those that its program has. The oracle is not told what its client holds for their nests.
    pub handles: Vec<Handle>,
    /// The messages that it has yet to read.
    pub mailbox: VecDeque<Bundle>,
    pub mailbox_full: bool,
    pub calls: BTreeMap<CallId, Call>,
    pub throttled: BTreeSet<WorkerId>,
    pub paused: std::ops::Range<Time>,
}

impl Worker {
    pub fn held(&self) -> impl Iterator<Item = &Handle> {
        self.handles.iter().chain(self.mailbox.iter().flat_map(|bundle| &bundle.outer))
    }
}

/// The handles of one message or ticket.
#[derive(Clone, Debug, Default)]
pub struct Bundle {
    /// Those that the program gave.
    pub outer: Vec<Handle>,
    /// Those that its client added.
    pub nest: Vec<Handle>,
}

impl Bundle {
    pub fn all(&self) -> impl Iterator<Item = &Handle> {
        self.outer.iter().chain(&self.nest)
    }
}

/// The number and the handles of each message under way, by sender and receiver.
pub type Mail = FxHashMap<(WorkerId, WorkerId), VecDeque<(u64, Bundle)>>;

#[derive(Debug)]
pub struct TicketState {
    pub ticket: Ticket,
    /// How many of its handles, from the first, the program gave.
    pub outer: usize,
    pub ttl: Option<Duration>,
    pub asked_at: Time,
    pub made_at: Option<Time>,
    /// For an addressed or reusable ticket, the workers for whom it is still kept.
    pub kept_for: Vec<WorkerId>,
    /// How many cancellations have begun...
    pub spenders: u32,
    /// ...and whether the ticket has ended, or a loader's node is ending it.
    pub spent: bool,
    /// Its maker was never given it, because the call failed.
    pub refused: bool,
}

impl TicketState {
    pub fn outer(&self) -> &[Handle] {
        &self.ticket.handles[..self.outer]
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Certainty {
    Must,
    May,
}

impl Oracle {
    pub fn note_sent(&mut self, from: WorkerId, to: (WorkerId, usize), id: u64, sent: Bundle) {
        self.note_touched(sent.all(), to.1);
        self.mail.entry((from, to.0)).or_default().push_back((id, sent));
    }

    /// Whether just one handle leads to the value.
    pub fn is_sole(&self, handle: Handle) -> bool {
        let held = self.workers.values().flat_map(Worker::held);
        let sent = self.mail.values().flatten().flat_map(|(_, bundle)| &bundle.outer);
        !handle.is_body
            && !self.values[&handle.value].was_bundled
            && held.chain(sent).filter(|other| **other == handle).count() == 1
    }

    /// Whether the ticket could still be holding something. Its maker's host withdraws one that nobody
    /// got, unless that host has died or stays away.
    pub fn may_hold(&self, state: &TicketState, now: Time) -> bool {
        let maker = state.ticket.id.maker;
        let host = self.returned_as.get(&maker.node).unwrap_or(&maker.node);
        let is_withdrawn = state.made_at.is_none() && !self.is_live(maker) && !self.is_lost(*host);
        self.is_unspent(state, now) && !is_withdrawn
    }

    /// A load may leave the ticket that it has spent only if its host is lost before its cancel arrives.
    pub(super) fn may_be_left(&self, ticket: TicketId) -> bool {
        self.ending.get(&ticket).is_some_and(|nodes| nodes.iter().all(|n| self.is_lost(*n)))
    }

    /// Whether nothing that a worker did, and no time limit, has ended the ticket.
    pub fn is_unspent(&self, state: &TicketState, now: Time) -> bool {
        let is_spent = state.spent && !self.may_be_left(state.ticket.id);
        if is_spent || state.made_at.zip(state.ttl).is_some_and(|(at, ttl)| at + ttl <= now) {
            return false;
        }
        let maker = state.ticket.id.maker;
        match state.ticket.kind {
            TicketKind::Open if state.made_at.is_none() => {
                self.is_lost(maker.node) || (self.is_live(maker) && !state.refused)
            }
            TicketKind::Open => true,
            _ => state.kept_for.iter().any(|worker| self.is_live(*worker)),
        }
    }

    /// Whether the ticket is surely in force.
    pub(super) fn must_hold(&self, state: &TicketState, now: Time) -> bool {
        state.spenders == 0
            && !state.spent
            && state.made_at.is_some()
            && state.ttl.is_none_or(|ttl| now < state.asked_at + ttl)
            && self.may_hold(state, now)
    }

    /// Whether its keepers must still have it, and its values.
    pub(super) fn must_be_kept(&self, state: &TicketState, now: Time) -> bool {
        self.must_hold(state, now) && !self.is_ended_by_a_loss(state)
    }

    /// A load that finds a value of an open ticket lost ends the ticket, and only then says so.
    fn is_ended_by_a_loss(&self, TicketState { ticket, .. }: &TicketState) -> bool {
        let is_lost = |handle: &Handle| self.lost_groups.contains(&handle.value.group());
        let mut calls = self.workers.values().flat_map(|worker| worker.calls.values());
        let is_its_load = |goal: &Goal| matches!(goal, Goal::Load(it) if self.tickets[*it].ticket.id == ticket.id);
        ticket.kind == TicketKind::Open
            && ticket.handles.iter().any(is_lost)
            && calls.any(|call| is_its_load(&call.goal))
    }

    /// Whether mail between these two must arrive.
    pub(super) fn is_owed(&self, sender: WorkerId, receiver: WorkerId) -> bool {
        !self.is_lost(sender.node) && self.is_live(receiver)
    }

    pub(super) fn on_delivery(
        &mut self,
        cluster: &Cluster,
        sender: WorkerId,
        receiver: WorkerId,
        mut handles: &[Handle],
        body: &[u8],
    ) -> Verdict {
        if !self.workers.contains_key(&receiver) {
            return Ok(());
        }
        let number = number_of(body);
        self.check_fused(cluster, (sender, receiver), number, &mut handles)?;
        let due = self.mail.get_mut(&(sender, receiver)).and_then(VecDeque::pop_front);
        let is_due = due.as_ref().is_some_and(|due| due.0 == number && due.1.all().eq(handles));
        ensure!(is_due, OnceInOrder, "{receiver} got {number}, {handles:?}, and not {due:?}");
        let (_, bundle) = due.unwrap_or_default();
        self.check_usable(cluster, receiver, &bundle.outer)?;
        self.workers.entry(receiver).and_modify(|worker| worker.mailbox.push_back(bundle));
        Ok(())
    }

    /// The values that the roots reach. With `Must`, only those that their keepers must keep.
    pub(super) fn trace(&self, now: Time, certainty: Certainty) -> FxHashSet<ValueId> {
        let may = certainty == Certainty::May;
        let (mut roots, mut attempts): (Vec<Handle>, Vec<ValueId>) = Default::default();
        for (_, worker) in self.workers.iter().filter(|(id, _)| !self.is_lost(id.node)) {
            roots.extend(worker.held());
            for call in worker.calls.values() {
                if may || matches!(call.goal, Goal::Put { .. } | Goal::Fetch) {
                    roots.extend(&call.handles);
                }
                attempts.extend(call.attempts.iter().filter(|_| may));
            }
        }
        for (_, put) in self.sent_puts.iter().filter(|(key, _)| may && !self.is_lost(key.0.node)) {
            attempts.extend(&put.attempts);
        }
        for (_, letters) in self.mail.iter().filter(|((from, to), _)| self.is_owed(*from, *to)) {
            roots.extend(letters.iter().flat_map(|(_, bundle)| &bundle.outer));
        }
        for state in &self.tickets {
            if if may { self.may_hold(state, now) } else { self.must_be_kept(state, now) } {
                roots.extend(state.outer());
            }
        }
        let mut reached = self.reach(roots, certainty);
        reached.extend(attempts);
        reached
    }

    /// These handles' values, and all within them. A long body needs no keeper.
    pub(super) fn reach(
        &self,
        mut handles: Vec<Handle>,
        certainty: Certainty,
    ) -> FxHashSet<ValueId> {
        let mut reached = FxHashSet::default();
        while let Some(Handle { value, is_body, .. }) = handles.pop() {
            if (is_body && certainty == Certainty::Must) || reached.insert(value) {
                handles.extend(&self.values[&value].inner);
            }
        }
        reached
    }
}

pub(super) fn number_of(body: &[u8]) -> u64 {
    body.first_chunk().map_or(0, |id| u64::from_le_bytes(*id))
}
