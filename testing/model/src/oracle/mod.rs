//! The promises, judged from what workers were told, the views, and what each keeper has.
//!
//! This file records what workers did and were told, and demands a cause for every error.
//! [`keepers`] has what must be true in every state, and [`rest`] what must be true in the end.
//!
//! A handle in a message needs no check of its own. Freeing can't be undone, so if the value is
//! freed early, the run in which the message then arrives finds a worker with a handle and no value.

mod keepers;
mod rest;
mod tickets;

use std::collections::{BTreeMap, BTreeSet};

use moorings_protocol::{
    CallId, Content, Event, Handle, Message, NodeId, Outcome, Parcel, Reason, Ticket, TicketId,
    TicketKind, ValueId, View, WorkerId,
};

use self::tickets::TicketFacts;
use crate::{Cluster, Op, Violation, machine::Input};

#[derive(Clone, Default, Hash)]
pub(crate) struct Oracle {
    /// Those that have not exited, on expelled nodes too.
    pub workers: Vec<WorkerId>,
    /// Outer handles only. Sorted, with repeats.
    pub handles: Vec<(WorkerId, Handle)>,
    pub calls: BTreeMap<(WorkerId, CallId), Op>,
    abandoned: BTreeSet<(WorkerId, CallId)>,
    pub tickets: BTreeMap<TicketId, TicketFacts>,
    /// What each saved value was put with.
    contents: BTreeMap<ValueId, Vec<Handle>>,
    /// The sender and the receiver of each undelivered message, sorted.
    mail: Vec<(WorkerId, WorkerId)>,
    /// The same for those that have reached the receiver's node, and so outlive their sender's.
    arrived: Vec<(WorkerId, WorkerId)>,
    /// How many puts have been sent before they ended.
    fused: u64,
    /// Some store has had no room.
    has_been_full: bool,
    /// How the last call of each worker ended. Only scripts keep these.
    pub results: Option<BTreeMap<WorkerId, Result<Outcome, Reason>>>,
}

impl Oracle {
    /// Notes what a worker is about to do, and gives it an id for the call.
    pub fn begin(&mut self, worker: WorkerId, op: &Op) -> CallId {
        let is_used = |key| self.calls.contains_key(&key);
        let unused = (0..).map(CallId).find(|call| !is_used((worker, *call)));
        let call = unused.expect("there are ids enough");
        match op {
            Op::Send(to, _) => insert_sorted(&mut self.mail, (worker, *to)),
            Op::Drop(handle) => remove_one(&mut self.handles, &(worker, *handle)),
            Op::PutAndSend(to) => {
                // A pledge outlasts its call, so that id is never used again.
                self.fused += 1;
                let call = CallId(1000 + self.fused);
                insert_sorted(&mut self.mail, (worker, *to));
                self.calls.insert((worker, call), op.clone());
                return call;
            }
            Op::Exit => {
                let mut sent = self.calls.clone();
                sent.retain(|_, op| matches!(op, Op::PutAndSend(_)));
                self.forget_workers(|other| other == worker);
                self.calls.extend(sent);
            }
            Op::Abandon(call) => _ = self.abandoned.insert((worker, *call)),
            _ => _ = self.calls.insert((worker, call), op.clone()),
        }
        self.begin_ticket_call(worker, op);
        call
    }

    pub fn forget_workers(&mut self, is_gone: impl Fn(WorkerId) -> bool) {
        self.workers.retain(|worker| !is_gone(*worker));
        self.handles.retain(|(worker, _)| !is_gone(*worker));
        self.calls.retain(|(worker, _), _| !is_gone(*worker));
        self.abandoned.retain(|(worker, _)| !is_gone(*worker));
        self.mail.retain(|(_, receiver)| !is_gone(*receiver));
        self.arrived.retain(|(_, receiver)| !is_gone(*receiver));
    }

    pub fn note_no_room(&mut self) {
        self.has_been_full = true;
    }

    pub fn contents(&self, handle: Handle) -> &[Handle] {
        &self.contents[&handle.value]
    }

    /// The handles inside these, however deep, once for each path.
    pub fn nest(&self, handles: &[Handle]) -> Vec<Handle> {
        self.with_nest(handles).split_off(handles.len())
    }

    pub fn with_nest(&self, handles: &[Handle]) -> Vec<Handle> {
        let (mut all, mut next) = (handles.to_vec(), 0);
        while let Some(&handle) = all.get(next) {
            all.extend(self.contents(handle));
            next += 1;
        }
        all
    }

    fn give(&mut self, worker: WorkerId, handles: &[Handle]) {
        handles.iter().for_each(|handle| insert_sorted(&mut self.handles, (worker, *handle)));
    }
}

impl Cluster {
    /// Takes what a node tells a worker.
    pub(crate) fn observe(&mut self, event: &Event) -> Result<(), Violation> {
        match *event {
            Event::Deliver { receiver, sender, ref handles, ref body } => {
                let was_sent = self.oracle.mail.contains(&(sender, receiver));
                ensure(was_sent, || format!("{receiver} gets a message twice"))?;
                let outer = handles[..body[0].into()].iter().copied();
                let outer = Vec::from_iter(outer.filter(|it| it.value.why_void().is_none()));
                ensure(
                    outer.iter().all(|it| self.oracle.contents.contains_key(&it.value)),
                    || format!("{receiver} gets a value that is not saved"),
                )?;
                self.oracle.edit(|oracle| {
                    let pair = (sender, receiver);
                    remove_one(&mut oracle.mail, &pair);
                    if oracle.arrived.contains(&pair) {
                        remove_one(&mut oracle.arrived, &pair);
                    }
                    oracle.give(receiver, &outer);
                });
            }
            Event::Bounced { receiver, .. } | Event::Gone(receiver) => {
                ensure(!self.is_live(receiver), || format!("{receiver} is said to be gone"))?;
            }
            Event::Done { worker, call, ref result } => {
                let op = self.oracle.calls.get(&(worker, call)).cloned();
                let op = op.ok_or_else(|| format!("a call of {worker} ends twice"))?;
                match result {
                    Ok(outcome) => self.observe_success(worker, &op, outcome)?,
                    Err(reason) => self.observe_failure(worker, call, &op, *reason)?,
                }
                let is_abandoned = self.oracle.abandoned.contains(&(worker, call));
                self.oracle.edit(|oracle| {
                    oracle.calls.remove(&(worker, call));
                    oracle.abandoned.remove(&(worker, call));
                    // No program hears how that one ends.
                    if let Some(results) =
                        oracle.results.as_mut().filter(|_| !matches!(op, Op::Spend(_)))
                    {
                        results.insert(worker, result.clone());
                    }
                });
                self.end_ticket_call(worker, &op, result.as_ref().err().copied(), is_abandoned);
            }
            _ => {}
        }
        Ok(())
    }

    /// A node is about to be given this letter.
    pub(crate) fn note_arrival(
        &mut self,
        from: NodeId,
        to: NodeId,
        (view, message): &(u64, Message),
    ) {
        let Message::Parcel(Parcel { sender, receiver, content: Content::Body(_), .. }) = *message
        else {
            return;
        };
        let (sender, receiver) =
            (WorkerId { node: from, index: sender }, WorkerId { node: to, index: receiver });
        let own = self.node(to).view();
        if *view <= own.number && !own.has_expelled(from) && self.is_live(receiver) {
            self.oracle.edit(|oracle| insert_sorted(&mut oracle.arrived, (sender, receiver)));
        }
    }

    pub fn has_bytes(&self, node: NodeId, value: ValueId) -> bool {
        self.machine(node).is_some_and(|machine| machine.bytes.contains(&value))
    }

    /// Whether any value in the ticket's nest has no keeper among the view's members.
    pub(crate) fn has_value_down(&self, ticket: &Ticket, view: &View) -> bool {
        self.oracle.with_nest(&ticket.handles).iter().any(|handle| is_down(handle, view))
    }

    fn is_live(&self, worker: WorkerId) -> bool {
        self.is_member(worker.node) && self.oracle.workers.contains(&worker)
    }

    fn observe_success(
        &mut self,
        worker: WorkerId,
        op: &Op,
        outcome: &Outcome,
    ) -> Result<(), Violation> {
        match (op, outcome) {
            (Op::Put(inner), Outcome::Handle(new)) => {
                self.note_saved(worker, *new, inner.clone())?
            }
            (Op::PutTo(_) | Op::PutAndSend(_) | Op::Wrap(_), Outcome::Handle(new)) => {
                self.note_saved(worker, *new, Vec::new())?
            }
            (Op::Fetch(handle), Outcome::Fetched(value)) if *value == handle.value => {
                let inner = self.oracle.contents(*handle).to_vec();
                self.oracle.edit(|oracle| oracle.give(worker, &inner));
            }
            (Op::Load(ticket), _) => {
                self.oracle.edit(|oracle| oracle.give(worker, &ticket.handles))
            }
            (Op::MakeTicket(..) | Op::Spend(_) | Op::Cancel(_) | Op::FlushMail(_), _) => {}
            _ => return Err(format!("{op:?} ends with {outcome:?}")),
        }
        Ok(())
    }

    fn note_saved(
        &mut self,
        worker: WorkerId,
        handle: Handle,
        inner: Vec<Handle>,
    ) -> Result<(), Violation> {
        let (view, value) = (self.node(worker.node).view(), handle.value);
        let keepers = view.group_of(value).map_or(0, |group| group.keepers.len());
        ensure(handle.is_body || keepers >= view.copies, || {
            format!("{value} is called saved in a group of {keepers}")
        })?;
        self.oracle.edit(|oracle| {
            if oracle.workers.contains(&worker) {
                oracle.give(worker, &[handle]);
            }
            ensure(oracle.contents.insert(value, inner).is_none(), || {
                format!("{value} names two values")
            })
        })
    }

    fn observe_failure(
        &mut self,
        worker: WorkerId,
        call: CallId,
        op: &Op,
        reason: Reason,
    ) -> Result<(), Violation> {
        ensure(self.has_cause(worker, call, op, reason), || {
            format!("{worker} gets {reason:?} for no cause in {op:?}")
        })?;
        if matches!((op, reason), (Op::PutAndSend(_), Reason::NoBackup)) {
            self.give(worker.node, &Input::Work(worker, call, &Op::Abandon(call), &[]))?;
        }
        if matches!(op, Op::Put(_) | Op::Fetch(_)) {
            let nest = self.nest_for(worker, op);
            let was_held = self.give(worker.node, &Input::Release(worker, &nest))?;
            ensure(was_held, || format!("{worker} has lost hold of the nest of {op:?}"))?;
        }
        Ok(())
    }

    fn has_cause(&self, worker: WorkerId, call: CallId, op: &Op, reason: Reason) -> bool {
        let view = self.node(worker.node).view();
        let staying = || view.members.values().filter(|member| !member.draining).count();
        match (op, reason) {
            // Its holds have ended, so what it held may have been freed.
            (_, Reason::ValueLost | Reason::Expired) if !self.is_member(worker.node) => true,
            (_, Reason::Behind) => view.revision() < self.view().revision(),
            (_, Reason::NoBackup) if op.is_put() => staying() < view.copies,
            (_, Reason::Draining) if op.is_put() => view.members[&worker.node].draining,
            (_, Reason::BackupFull) if !self.oracle.has_been_full => false,
            (Op::MakeTicket(ticket, _), Reason::BackupFull) => {
                let handles = self.oracle.with_nest(&ticket.handles);
                let mut groups = handles.iter().filter_map(|h| view.group_of(h.value));
                ticket.kind == TicketKind::Open
                    && view.copies > 1
                    && groups.any(|group| group.keepers.len() == 1)
            }
            (Op::MakeTicket(ticket, _), Reason::NoBackup | Reason::BackupGone) => {
                let handles = self.oracle.with_nest(&ticket.handles);
                let mut groups = handles.iter().filter_map(|h| view.group_of(h.value));
                let is_draining = |k: &&_| view.members.get(*k).is_some_and(|m| m.draining);
                ticket.kind == TicketKind::Open
                    && groups.any(|group| {
                        staying() + group.keepers.iter().filter(is_draining).count()
                            < view.copies.min(2)
                    })
            }
            // Nobody is left to have its value.
            (Op::PutAndSend(to), Reason::Abandoned)
                if !self.oracle.workers.contains(&worker) && !self.is_live(*to) =>
            {
                true
            }
            (_, Reason::Abandoned | Reason::BackupFull) => {
                self.oracle.abandoned.contains(&(worker, call))
            }
            (Op::FlushMail(to), Reason::PeerGone) => !self.is_member(to.node),
            (Op::Wrap(host), Reason::PeerGone) => !self.is_member(*host),
            (Op::Fetch(handle), Reason::Down) => is_down(handle, view),
            (Op::Fetch(handle), Reason::ValueLost) => is_lost(handle, view),
            (
                Op::MakeTicket(ticket, _)
                | Op::Load(ticket)
                | Op::Spend(ticket)
                | Op::Cancel(ticket),
                Reason::Down,
            ) => self.has_value_down(ticket, view),
            (Op::MakeTicket(ticket, _) | Op::Load(ticket), Reason::ValueLost) => {
                ticket.handles.iter().any(|handle| is_lost(handle, view))
            }
            (Op::Load(ticket), Reason::Expired) => self.may_have_expired(ticket),
            _ => false,
        }
    }

    /// Every handle that must work, inner ones too, with a host that relies on it.
    fn promised(&self) -> Vec<(NodeId, Handle)> {
        let (oracle, mut promised) = (&self.oracle, Vec::new());
        let mut promise = |node, handles: &[Handle]| {
            promised.extend(oracle.with_nest(handles).into_iter().map(|handle| (node, handle)));
        };
        for (worker, handle) in oracle.handles.iter().filter(|held| self.is_member(held.0.node)) {
            promise(worker.node, &[*handle]);
        }
        for ((worker, _), op) in oracle.calls.iter().filter(|call| self.is_member(call.0.0.node)) {
            match op {
                Op::Fetch(handle) => promise(worker.node, &[*handle]),
                Op::Put(inner) => promise(worker.node, inner),
                _ => {}
            }
        }
        for facts in oracle.tickets.values() {
            self.relying_on(facts)
                .into_iter()
                .for_each(|node| promise(node, &facts.ticket.handles));
        }
        promised
    }
}

fn is_down(handle: &Handle, view: &View) -> bool {
    let group = view.group_of(handle.value);
    let has_opener =
        || view.members.values().any(|it| it.own_groups.contains(&handle.value.group().0));
    group.is_some_and(|group| group.keepers.iter().all(|node| !view.members.contains_key(node)))
        || !(view.knows_group(handle.value.group()) || has_opener())
            && view.is_down(handle.value.group())
}

/// Each view is checked as it is made, so this means that every keeper has died.
fn is_lost(handle: &Handle, view: &View) -> bool {
    view.lost.contains(&handle.value.group())
}

fn ensure(is_true: bool, otherwise: impl FnOnce() -> Violation) -> Result<(), Violation> {
    if is_true { Ok(()) } else { Err(otherwise()) }
}

fn insert_sorted<T: Ord>(items: &mut Vec<T>, item: T) {
    items.insert(items.partition_point(|other| *other <= item), item);
}

fn remove_one<T: PartialEq>(items: &mut Vec<T>, item: &T) {
    items.remove(items.iter().position(|other| other == item).expect("it is there"));
}
