//! Handles that travel on the user's own channel.
//!
//! An addressed or reusable ticket is a holder like any other, on its worker's node. An open ticket
//! has no node, so it is an entry saved at each value's keepers. Any load but an addressee's first
//! has no handoff to protect it, so it lists the loader and then asks the owner if it was in time.
//! Only then does it spend an open ticket, so a load that finds a value lost or a keeper silent can
//! be tried again.

use std::time::Duration;

use super::{Call, CallKey, Misuse, Node, Outcome, Reason, Timer, owner::OpenTicket};
use crate::{
    CallId, Content, Fate, Flaw, GroupId, Handle, Holder, Message, NodeId, Ticket, TicketId,
    TicketKind, TicketOp, Time, ValueId, WorkerId, holds::Grip,
};

#[derive(Clone, Debug, Hash)]
pub(super) struct HeldTicket {
    pub handles: Vec<Handle>,
    pub since: Time,
    deadline: Option<Time>,
}

/// A question to one value's owner, which is put again whenever the value's keepers change.
#[derive(Clone, Debug, Hash)]
pub(super) struct Ask {
    call: Option<CallKey>,
    handle: Handle,
    op: TicketOp,
}

/// A call that ends when the owner of each of a ticket's values has answered.
#[derive(Clone, Debug, Hash)]
pub(super) struct Asks {
    goal: Goal,
    /// Held in transit until then, or until the worker goes.
    handles: Vec<Handle>,
    unanswered: usize,
    worst: Fate,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Goal {
    Issue(TicketId),
    Load,
    /// Becomes `Spend` when every owner has answered, unless a value is lost.
    LoadOpen(TicketId),
    Spend,
    /// The owners need only have heard.
    Inform,
}

impl Node {
    /// Ends once the ticket holds its handles. The worker keeps its own.
    pub fn issue(
        &mut self,
        worker: WorkerId,
        call: CallId,
        ticket: Ticket,
        ttl: Option<Duration>,
    ) -> Result<(), Misuse> {
        let Some(key) = self.check_ticket(worker, call, &ticket, &ticket.handles)? else {
            return Ok(());
        };
        let Ticket { id, kind, handles } = ticket;
        let content = Content::Ticket { call, ticket: id, ttl };
        match kind {
            TicketKind::Addressed(to) => self.post_for_receipts(key, &to, &handles, content),
            TicketKind::Reusable => {
                let holder = Holder::Ticket(worker.index);
                handles.iter().for_each(|handle| self.acquire(*handle, holder, Grip::Handle));
                self.hold_ticket(worker.index, id, handles.clone(), ttl);
                // An owner that took over may need the ticket's entry as proof that a load is in time.
                let has_moved = |handle: &Handle| {
                    self.view.group_of(handle.value).is_some_and(|g| g.owner() != g.creator)
                };
                let moved = handles.into_iter().filter(has_moved).collect();
                self.ask_owners(key, Goal::Inform, moved, TicketOp::Check(id));
            }
            TicketKind::Open => {
                self.ask_owners(key, Goal::Issue(id), handles, TicketOp::Save(id, ttl));
            }
        }
        self.settle();
        Ok(())
    }

    /// Ends once the worker holds one of each of the ticket's handles.
    pub fn load(&mut self, worker: WorkerId, call: CallId, ticket: Ticket) -> Result<(), Misuse> {
        let Some(key) = self.check_ticket(worker, call, &ticket, &[])? else { return Ok(()) };
        let Ticket { id, kind, handles } = ticket;
        let is_here = |handle: &Handle| !handle.carried || self.can_carry_again(*handle);
        if self.tickets.get(&(worker.index, id)).is_some_and(|held| held.handles == handles) {
            let holder = Holder::Worker(worker.index);
            handles.iter().for_each(|handle| self.acquire(*handle, holder, Grip::Handle));
            if kind != TicketKind::Reusable {
                self.drop_ticket(worker.index, id);
            }
            self.finish(key, Ok(Outcome::Nothing));
        } else if handles.iter().all(is_here) {
            match kind {
                TicketKind::Open => {
                    self.ask_owners(key, Goal::LoadOpen(id), handles, TicketOp::Prepare(id));
                }
                _ => self.ask_owners(key, Goal::Load, handles, TicketOp::Check(id)),
            }
        } else {
            self.finish(key, Err(Reason::Expired));
        }
        self.settle();
        Ok(())
    }

    /// Ends once the ticket holds nothing.
    pub fn cancel(&mut self, worker: WorkerId, call: CallId, ticket: Ticket) -> Result<(), Misuse> {
        let Some(key) = self.check_ticket(worker, call, &ticket, &[])? else { return Ok(()) };
        let Ticket { id, kind, handles } = ticket;
        let content = Content::Cancel { call, ticket: id };
        match kind {
            TicketKind::Addressed(to) => self.post_for_receipts(key, &to, &[], content),
            TicketKind::Reusable => self.post_for_receipts(key, &[id.maker], &[], content),
            TicketKind::Open => self.ask_owners(key, Goal::Inform, handles, TicketOp::Spend(id)),
        }
        self.settle();
        Ok(())
    }

    /// Cancels what this node has of a ticket that is known only by its id. An operator asks every
    /// node, and again until none has anything and each has confirmed the end. Returns whether there
    /// was anything.
    pub fn cancel_here(&mut self, id: TicketId) -> bool {
        let values: Vec<ValueId> = (self.ledgers.values())
            .flat_map(|ledger| ledger.records.keys_where(|_, r| r.tickets.contains_key(&id)))
            .collect();
        values.iter().for_each(|value| self.expire_open_ticket(*value, id));
        let mut was_here = !values.is_empty();
        for (_, container) in self.witnessed.iter_mut() {
            was_here |= container.tickets.remove(&id).is_some();
        }
        was_here |= self.drop_tickets_where(|_, ticket| ticket == id);
        self.settle();
        was_here
    }

    /// Takes over handles that are already held in the name of `holder`'s tickets.
    pub(super) fn hold_ticket(
        &mut self,
        holder: u32,
        id: TicketId,
        handles: Vec<Handle>,
        ttl: Option<Duration>,
    ) {
        self.drop_ticket(holder, id);
        let deadline = ttl.map(|ttl| self.now.saturating_add(ttl));
        self.timers.extend(deadline.map(|at| (at, Timer::HeldTicket(holder, id))));
        self.tickets.insert((holder, id), HeldTicket { handles, since: self.now, deadline });
    }

    pub(super) fn drop_ticket(&mut self, holder: u32, id: TicketId) {
        let Some(held) = self.tickets.remove(&(holder, id)) else { return };
        if let Some(at) = held.deadline {
            self.timers.remove(&(at, Timer::HeldTicket(holder, id)));
        }
        for handle in held.handles {
            self.release(handle, Holder::Ticket(holder), Grip::Handle);
        }
    }

    pub(super) fn drop_tickets_where(&mut self, test: impl Fn(u32, TicketId) -> bool) -> bool {
        let keys: Vec<_> = self.tickets.keys().copied().filter(|key| test(key.0, key.1)).collect();
        keys.iter().for_each(|&(holder, id)| self.drop_ticket(holder, id));
        !keys.is_empty()
    }

    /// Ends a load that has not begun to spend its ticket, or the making of an open ticket.
    pub(super) fn abandon_asks(&mut self, key: CallKey) {
        if let Some(Call::Asks(Asks { goal, handles, .. })) = self.calls.get(&key).cloned()
            && matches!(goal, Goal::Load | Goal::LoadOpen(_) | Goal::Issue(_))
        {
            self.calls.remove(&key);
            self.asks.retain(|_, ask| ask.call != Some(key));
            if let Goal::Issue(id) = goal {
                self.withdraw(id, &handles);
            }
            handles.iter().for_each(|h| self.release(*h, Holder::Worker(key.0), Grip::Transit));
            self.finish(key, Err(Reason::Abandoned));
        }
    }

    /// Lets go of what the call of a worker that has gone was holding, since an answer may be long
    /// in coming. A ticket that it was making is withdrawn, and one that it was loading is still spent.
    pub(super) fn orphan_asks(&mut self, key: CallKey) {
        let Some(Call::Asks(Asks { goal, handles, .. })) = self.calls.get(&key).cloned() else {
            return;
        };
        if let Goal::Issue(id) = goal {
            self.calls.remove(&key);
            self.asks.retain(|_, ask| ask.call != Some(key));
            self.withdraw(id, &handles);
        }
        handles.iter().for_each(|h| self.release(*h, Holder::Worker(key.0), Grip::Transit));
    }

    /// Asks again under new tokens. An answer to the old question must not end the call: the ticket
    /// could then be spent while the repeated `Save` is still on its way.
    pub(super) fn ask_again(&mut self, changed: impl Fn(GroupId) -> bool) {
        let stale = self.asks.iter().filter(|(_, ask)| changed(ask.handle.value.group()));
        for token in stale.map(|(token, _)| *token).collect::<Vec<_>>() {
            if let Some(ask) = self.asks.remove(&token) {
                self.ask(ask);
            }
        }
    }

    pub(super) fn on_ask(
        &mut self,
        from: NodeId,
        view: u64,
        token: u64,
        handle: Handle,
        op: TicketOp,
    ) {
        let (value, group) = (handle.value, handle.value.group());
        if !self.is_current(group, view) {
            return;
        }
        // A late load must not revive a freed value from a copy that has come back. Its contents may
        // be gone, and its group may be about to be retired.
        let allowed = matches!(op, TicketOp::Save(..))
            || self.record(value).is_some_and(|record| record.is_vouched_for());
        let is_here = self.keeps(value) && self.copies[&value].handle == handle;
        let alive = allowed && is_here;
        let may_be_lost = self.view.groups[&group].predecessors_since.contains_key(&self.me);
        // A report may yet list a ticket that holds it.
        if !alive
            && let Some(ledger) = self.ledgers.get_mut(&group).filter(|ledger| ledger.rebuilding)
            && (is_here || may_be_lost && matches!(op, TicketOp::Check(_)))
        {
            return ledger.postponed.push((from, view, Message::Ask { token, handle, op }));
        }
        let fate = match op {
            // An old backup could return with the value and without the ticket.
            TicketOp::Save(..) if alive && self.is_alone_in(group) => Fate::NoBackup,
            _ if alive => Fate::Alive,
            TicketOp::Check(id) if may_be_lost && self.is_reusable_for_lost(value, id) => {
                Fate::Lost
            }
            TicketOp::Prepare(id) if self.may_hold_again(value, id) => Fate::Lost,
            _ => Fate::Gone,
        };
        let answer = Message::Answer { token, fate };
        // Until a backup has this owner's inventory, it may yet obey the last owner's `Free`.
        if alive && matches!(op, TicketOp::Check(_)) && !self.awaits_inventory(group) {
            return self.tell(from, answer);
        }
        // Even a plain no waits for the backups: one may have taken over, and still have the value.
        let op = match op {
            TicketOp::Save(id, _) if fate != Fate::Alive => TicketOp::Check(id),
            _ => op,
        };
        let mut then = Some((from, answer));
        if self.settings.has(Flaw::TicketWithoutBackup)
            && let Some((to, answer)) = then.take()
        {
            self.tell(to, answer);
        }
        self.change_tickets(value, handle.nested, op, then);
    }

    fn is_reusable_for_lost(&self, value: ValueId, TicketId { maker, .. }: TicketId) -> bool {
        let entry = (maker.node, Holder::Ticket(maker.index));
        let is_listed = self.record(value).is_some_and(|r| r.holders.keys().any(|e| e == entry));
        is_listed && !self.keeps(value)
    }

    pub(super) fn on_answer(&mut self, token: u64, fate: Fate) {
        let Some(key) = self.asks.remove(&token).and_then(|ask| ask.call) else { return };
        if let Some(Call::Asks(asks)) = self.calls.get_mut(&key) {
            asks.unanswered -= 1;
            if asks.goal != Goal::Spend {
                asks.worst = asks.worst.max(fate);
            }
            self.end_asks_if_answered(key);
        }
    }

    pub(super) fn apply_ticket_op(&mut self, value: ValueId, op: TicketOp) {
        match op {
            TicketOp::Save(id, ttl) => {
                self.erase_open_ticket(value, id);
                let deadline = ttl.map(|ttl| self.now.saturating_add(ttl));
                let ticket = OpenTicket { since: self.now, deadline };
                if let Some(record) = self.open_record(value) {
                    record.tickets.insert(id, ticket);
                    self.timers.extend(deadline.map(|at| (at, Timer::OpenTicket(value, id))));
                }
            }
            TicketOp::Spend(id) => {
                let gap = self.ledgers.get_mut(&value.group()).and_then(|l| l.gap.as_mut());
                gap.map(|gap| gap.cancelled.insert(id));
                self.erase_open_ticket(value, id);
                self.free_if_unheld(value);
            }
            TicketOp::Check(_) | TicketOp::Prepare(_) => {}
        }
    }

    /// A backup does this by its own clock too, in case the owner is lost before it can say so.
    pub(super) fn expire_open_ticket(&mut self, value: ValueId, id: TicketId) {
        let is_container = self.keeps_container(value) || self.is_watched(value);
        match self.owns(value.group()) {
            true => self.change_tickets(value, is_container, TicketOp::Spend(id), None),
            false => self.apply_ticket_op(value, TicketOp::Spend(id)),
        }
    }

    pub(super) fn erase_open_ticket(&mut self, value: ValueId, id: TicketId) {
        let ticket = self.record_mut(value).and_then(|record| record.tickets.remove(&id));
        if let Some(at) = ticket.and_then(|ticket| ticket.deadline) {
            self.timers.remove(&(at, Timer::OpenTicket(value, id)));
        }
    }

    /// Gives no key if the call has already failed, because the ticket is from a later view.
    fn check_ticket(
        &mut self,
        worker: WorkerId,
        call: CallId,
        ticket: &Ticket,
        held: &[Handle],
    ) -> Result<Option<CallKey>, Misuse> {
        let key = self.check_call(worker, call, held)?;
        let addressees = match &ticket.kind {
            TicketKind::Addressed(to) => to.as_slice(),
            _ if ticket.handles.iter().any(|handle| handle.carried) => return Err(Misuse),
            _ => &[],
        };
        let known =
            addressees.iter().chain([&ticket.id.maker]).all(|w| self.view.knows_node(w.node))
                && ticket.handles.iter().all(|handle| self.view.knows_group(handle.value.group()));
        if !known {
            self.finish(key, Err(Reason::Behind));
        }
        Ok(known.then_some(key))
    }

    fn ask_owners(&mut self, key: CallKey, goal: Goal, handles: Vec<Handle>, op: TicketOp) {
        let listed: Vec<Handle> =
            handles.iter().copied().filter(|handle| !handle.carried).collect();
        let handles = if goal == Goal::Inform { Vec::new() } else { handles };
        handles.iter().for_each(|h| self.acquire(*h, Holder::Worker(key.0), Grip::Transit));
        let asks = Asks { goal, handles, unanswered: listed.len(), worst: Fate::Alive };
        self.calls.insert(key, Call::Asks(asks));
        for handle in listed {
            self.ask(Ask { call: Some(key), handle, op });
        }
        self.end_asks_if_answered(key);
    }

    fn ask(&mut self, ask: Ask) {
        let (token, handle, op) = (self.new_token(), ask.handle, ask.op);
        self.asks.insert(token, ask);
        let Some(owner) = self.view.owner_of(handle.value) else {
            return self.tell(self.me, Message::Answer { token, fate: Fate::Gone });
        };
        // The loader's add goes ahead on the same link, so it is listed before the ticket is spent.
        if !matches!(op, TicketOp::Save(..)) && !self.settings.has(Flaw::SpendBeforeListed) {
            self.send_books(owner, true);
        }
        self.tell(owner, Message::Ask { token, handle, op });
    }

    /// Nobody will ever have this ticket's bytes, so nobody else would cancel it.
    fn withdraw(&mut self, id: TicketId, handles: &[Handle]) {
        for &handle in handles {
            self.ask(Ask { call: None, handle, op: TicketOp::Spend(id) });
        }
    }

    fn end_asks_if_answered(&mut self, key: CallKey) {
        let Some(Call::Asks(asks @ Asks { unanswered: 0, .. })) = self.calls.get_mut(&key) else {
            return;
        };
        if let Goal::LoadOpen(id) = asks.goal
            && asks.worst != Fate::Lost
            && !asks.handles.is_empty()
        {
            (asks.goal, asks.unanswered) = (Goal::Spend, asks.handles.len());
            let spend = |handle| Ask { call: Some(key), handle, op: TicketOp::Spend(id) };
            for handle in asks.handles.clone() {
                self.ask(spend(handle));
            }
            return;
        }
        let Some(Call::Asks(Asks { goal, handles, worst, .. })) = self.calls.remove(&key) else {
            return;
        };
        if !self.workers.contains_key(&key.0) {
            return;
        }
        let (holder, all_alive) = (Holder::Worker(key.0), worst == Fate::Alive);
        match goal {
            Goal::Load | Goal::Spend if all_alive => {
                handles.iter().for_each(|handle| self.acquire(*handle, holder, Grip::Handle));
            }
            Goal::Issue(id) if !all_alive => self.withdraw(id, &handles),
            _ => {}
        }
        handles.iter().for_each(|handle| self.release(*handle, holder, Grip::Transit));
        let result = match goal {
            Goal::Issue(_) if worst == Fate::NoBackup => Err(Reason::NoBackup),
            Goal::Issue(_) if !all_alive => Err(Reason::ValueLost),
            Goal::Load | Goal::LoadOpen(_) if worst == Fate::Lost => Err(Reason::ValueLost),
            Goal::Load | Goal::Spend if !all_alive => Err(Reason::Expired),
            _ => Ok(Outcome::Nothing),
        };
        self.finish(key, result);
    }
}
