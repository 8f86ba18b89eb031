//! What workers have, what they have sent, and the tickets that they have made.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use moorings_protocol::{CallId, Handle, Ticket, TicketKind, Time, ValueId, WorkerId};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{Call, Oracle, Verdict, ensure, tickets::Support, values::Value};

#[derive(Debug, Default)]
pub struct Worker {
    pub machine: usize,
    pub handles: Vec<Handle>,
    /// The handles of each message that it has yet to read.
    pub mailbox: VecDeque<Vec<Handle>>,
    pub mailbox_full: bool,
    pub calls: BTreeMap<CallId, Call>,
    pub throttled: BTreeSet<WorkerId>,
    pub paused: std::ops::Range<Time>,
}

/// The number and the handles of each message under way, by sender and receiver.
pub type Mail = FxHashMap<(WorkerId, WorkerId), VecDeque<(u64, Vec<Handle>)>>;

#[derive(Debug)]
pub struct TicketState {
    pub ticket: Ticket,
    pub ttl: Option<Duration>,
    pub asked_at: Time,
    pub made_at: Option<Time>,
    /// For an addressed or reusable ticket, the workers for whom it is still kept.
    pub kept_for: Vec<WorkerId>,
    /// How many cancellations, or loads of an open ticket, have begun...
    pub spenders: u32,
    /// ...and whether one has ended.
    pub spent: bool,
    /// Its maker was never given it, because the call failed.
    pub refused: bool,
    /// For each of its values, once it has been made. Only if it is open.
    pub support: Vec<Support>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Certainty {
    Must,
    May,
}

impl Oracle {
    pub fn note_sent(&mut self, from: WorkerId, to: (WorkerId, usize), id: u64, sent: &[Handle]) {
        self.note_touched(sent, to.1);
        self.mail.entry((from, to.0)).or_default().push_back((id, sent.to_vec()));
    }

    /// Whether no other handle to the value is with a worker or in the mail, and it has never
    /// been put in a ticket or inside a value.
    pub fn is_sole(&self, handle: Handle) -> bool {
        let held = self.workers.values().flat_map(|w| w.mailbox.iter().chain([&w.handles]));
        let sent = self.mail.values().flatten().map(|(_, handles)| handles);
        let value = &self.values[&handle.value];
        !handle.carried
            && value.containers.is_empty()
            && value.bundled_with.is_empty()
            && held.chain(sent).flatten().filter(|other| **other == handle).count() == 1
    }

    /// Whether the ticket could still be holding something.
    pub fn may_hold(&self, state: &TicketState, now: Time) -> bool {
        let expired = state.made_at.zip(state.ttl).is_some_and(|(at, ttl)| at + ttl <= now);
        let maker = state.ticket.id.maker;
        let kept = match state.ticket.kind {
            // The maker's node withdraws a ticket that nobody got, if it lives to do so.
            TicketKind::Open if state.made_at.is_none() => {
                self.is_lost(maker.node) || (self.is_live(maker) && !state.refused)
            }
            TicketKind::Open => true,
            _ => state.kept_for.iter().any(|worker| self.is_live(*worker)),
        };
        !expired && kept && !state.spent
    }

    /// Whether the ticket's keepers must have it now, or else the first of them to return.
    pub(super) fn must_hold(&self, state: &TicketState, now: Time, spenders: u32) -> bool {
        let was_lost = |handle: &Handle| self.values[&handle.value].lost_thrice;
        self.is_unspent(state, now, spenders)
            && !(state.ticket.kind == TicketKind::Open && state.ticket.handles.iter().any(was_lost))
    }

    /// Whether the ticket is surely in force, if no more than `spenders` have begun to spend it.
    pub(super) fn is_unspent(&self, state: &TicketState, now: Time, spenders: u32) -> bool {
        self.may_hold(state, now)
            && state.made_at.is_some()
            && state.spenders <= spenders
            && state.ttl.is_none_or(|ttl| now < state.asked_at + ttl)
    }

    /// Whether mail between these two must arrive.
    pub(super) fn is_owed(&self, sender: WorkerId, receiver: WorkerId) -> bool {
        !self.is_lost(sender.node) && self.is_live(receiver)
    }

    pub(super) fn on_delivery(
        &mut self,
        sender: WorkerId,
        receiver: WorkerId,
        handles: Vec<Handle>,
        body: &[u8],
    ) -> Verdict {
        let got = (body.first_chunk().map_or(0, |id| u64::from_le_bytes(*id)), handles);
        if !self.workers.contains_key(&receiver) {
            return Ok(());
        }
        let due = self.mail.get_mut(&(sender, receiver)).and_then(VecDeque::pop_front);
        ensure!(due.as_ref() == Some(&got), OnceInOrder, "{receiver} got {got:?}, not {due:?}");
        self.check_usable(receiver, &got.1)?;
        self.workers.entry(receiver).and_modify(|worker| worker.mailbox.push_back(got.1));
        Ok(())
    }

    /// The values that the roots reach. With `Must`, only those that their keepers must keep.
    pub(super) fn trace(&self, now: Time, certainty: Certainty) -> FxHashSet<ValueId> {
        let may = certainty == Certainty::May;
        let mut reached = FxHashSet::default();
        let mut handles: Vec<Handle> = Vec::new();
        for (_, worker) in self.workers.iter().filter(|(id, _)| !self.is_lost(id.node)) {
            handles.extend(worker.handles.iter().chain(worker.mailbox.iter().flatten()));
            for call in worker.calls.values().filter(|_| may) {
                handles.extend(&call.handles);
                reached.extend(&call.attempts);
            }
        }
        for (_, letters) in self.mail.iter().filter(|((from, to), _)| self.is_owed(*from, *to)) {
            handles.extend(letters.iter().flat_map(|(_, handles)| handles));
        }
        for state in &self.tickets {
            if if may { self.may_hold(state, now) } else { self.must_hold(state, now, 0) } {
                handles.extend(&state.ticket.handles);
            }
        }

        let mut opened = FxHashSet::default();
        while let Some(handle) = handles.pop() {
            if may || !handle.carried {
                reached.insert(handle.value);
            }
            if handle.nested && opened.insert((handle.value, handle.carried)) {
                let Value { inner, unguarded, .. } = &self.values[&handle.value];
                let is_kept = |h: &&Handle| may || handle.carried || !unguarded.contains(&h.value);
                handles.extend(inner.iter().filter(is_kept));
            }
        }
        reached
    }
}
