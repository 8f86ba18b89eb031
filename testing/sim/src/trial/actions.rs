//! What workers do. Each tells the oracle first, and then makes the real call.

use moorings_protocol::{
    CallId, Handle, Misuse, Node, Ticket, TicketId, TicketKind, ValueId, WorkerId,
};

use super::{ClientFlaw, Trial, client::Unpacking};
use crate::{
    cluster::{Put, Tag},
    log_uniform,
    oracle::{Goal, TicketState, Verdict, ensure},
    seconds_between,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Put,
    PutNested,
    Wrap,
    /// Sends a handle, and drops it at once.
    Relay,
    /// Sends a few handles, and keeps them.
    Share,
    Drop,
    Duplicate,
    Fetch,
    Evict,
    Flush,
    Abandon,
    MakeAddressed,
    MakeOpen,
    MakeReusable,
    Load,
    Cancel,
    /// As `moorings cancel` does it, knowing only the id.
    CancelAsOperator,
}

impl Action {
    pub const ESSENTIAL: [Self; 5] = [Self::Put, Self::Relay, Self::Drop, Self::Fetch, Self::Load];

    pub const WEIGHTS: [(Self, f64); 17] = [
        (Self::Put, 3.0),
        (Self::PutNested, 2.0),
        (Self::Wrap, 2.0),
        (Self::Relay, 60.0),
        (Self::Share, 3.0),
        (Self::Drop, 5.0),
        (Self::Duplicate, 0.5),
        (Self::Fetch, 4.0),
        (Self::Evict, 0.5),
        (Self::Flush, 0.5),
        (Self::Abandon, 2.0),
        (Self::MakeAddressed, 1.0),
        (Self::MakeOpen, 1.0),
        (Self::MakeReusable, 0.3),
        (Self::Load, 3.0),
        (Self::Cancel, 1.0),
        (Self::CancelAsOperator, 0.3),
    ];
}

/// A worker and its machine.
pub type Actor = (WorkerId, usize);

/// More open calls than this, and a worker makes no new ones.
const CALL_LIMIT: usize = 8;

/// More unspent tickets than this, and nobody makes another.
const TICKET_LIMIT: usize = 24;

/// A container whose nest is larger than this goes inside no other.
const NEST_LIMIT: usize = 16;

impl Trial {
    pub(super) fn act(&mut self, actor @ (id, _): Actor, action: Action) -> Verdict {
        self.read_mail(actor)?;
        while self.worker(id).handles.len() > self.shape.handle_limit {
            self.drop_any(actor)?;
        }
        let is_busy = self.worker(id).calls.len() >= CALL_LIMIT;
        let Some(&handle) = self.rng.choice(&self.oracle.workers[&id].handles) else {
            let puts = action == Action::Put || self.rng.u8(..8) == 0;
            return if puts && !is_busy { self.put(actor, Vec::new()) } else { Ok(()) };
        };
        match action {
            Action::Relay => self.relay(actor, handle),
            Action::Share => {
                let mut handles = self.some_handles(id, 0);
                if handle.is_body {
                    // It comes last, so no nest can follow.
                    handles.retain(|other| self.nest_of([other]).is_empty());
                    handles.push(handle);
                }
                self.send(actor, handles).map(drop)
            }
            Action::Drop => self.drop(actor, handle),
            Action::Duplicate => {
                self.worker(id).handles.push(handle);
                self.call(actor, |node| node.duplicate(id, handle))
            }
            Action::Evict => self.call(actor, |node| {
                node.evict(handle.value);
                Ok(())
            }),
            Action::Abandon => {
                let call = self.worker(id).calls.keys().last().copied();
                call.map_or(Ok(()), |call| self.abandon(actor, call))
            }
            _ if is_busy => Ok(()),
            _ => self.start_call(actor, action, handle),
        }
    }

    pub(super) fn abandon(&mut self, (id, machine): Actor, call: CallId) -> Verdict {
        self.worker(id).calls.entry(call).and_modify(|state| state.abandoned = true);
        match self.cluster.has_calls {
            true => self.cluster.abandon(machine, (id, call)),
            false => self.cluster.call(machine, |node| node.abandon(id, call)),
        }
        self.judge()
    }

    pub(super) fn read_mail(&mut self, actor @ (id, _): Actor) -> Verdict {
        let (worker, mut unpacking) = (self.worker(id), Unpacking::default());
        if worker.mailbox.is_empty() {
            return Ok(());
        }
        for bundle in worker.mailbox.drain(..) {
            worker.handles.extend(bundle.outer);
            unpacking.arrived.extend(bundle.nest);
        }
        self.hold_nests(actor, unpacking)?;
        self.report_mailbox(actor);
        self.judge()
    }

    pub(super) fn report_mailbox(&mut self, (id, machine): Actor) {
        let limit = self.shape.mailbox_limit;
        let worker = self.worker(id);
        let full = worker.mailbox.len() > limit;
        if std::mem::replace(&mut worker.mailbox_full, full) != full {
            self.cluster.call(machine, |node| node.set_mailbox_full(id, full));
        }
    }

    pub(super) fn drop_any(&mut self, actor: Actor) -> Verdict {
        let handle = self.rng.choice(&self.oracle.workers[&actor.0].handles).copied();
        handle.map_or(Ok(()), |handle| self.drop(actor, handle))
    }

    pub(super) fn cancel(&mut self, actor: Actor, index: usize) -> Verdict {
        let ticket = self.oracle.tickets[index].ticket.clone();
        let call = self.begin(actor, Goal::Cancel(index), Vec::new());
        self.call(actor, |node| node.cancel(actor.0, call, ticket))
    }

    /// Asks every member in turn, until a round in one view finds nothing and all is confirmed.
    fn cancel_as_operator(&mut self, from: usize, index: usize) -> Verdict {
        let id = self.oracle.tickets[index].ticket.id;
        self.log(format_args!("an operator cancels {id}"));
        self.oracle.tickets[index].spenders += 1;
        for _ in 0..3 {
            let Some(view) = self.cluster.node(from).map(|node| node.view().clone()) else { break };
            let mut is_finished = view.knows_node(id.maker.node)
                && view.groups.values().all(|group| group.owner.is_some());
            for &member in view.members.keys() {
                self.run_until(self.cluster.now + self.shape.latency)?;
                let machine = self.cluster.log.machine_of(member);
                let answers = self.cluster.is_serving(machine)
                    && self.cluster.node(machine).is_some_and(|node| node.id() == member);
                is_finished &= answers
                    && self.cluster.call(machine, |node| {
                        let was_here = node.cancel_here(id);
                        !was_here && node.has_confirmed_end(id) && node.view().number == view.number
                    });
                self.judge()?;
            }
            // No member can know of a group that only expelled hosts have heard of.
            let mut groups =
                self.oracle.tickets[index].ticket.handles.iter().map(|h| h.value.group());
            if is_finished && !groups.any(|id| !view.knows_group(id) && view.is_down(id)) {
                self.oracle.note_spent(index);
                break;
            }
        }
        Ok(())
    }

    fn start_call(&mut self, actor @ (id, _): Actor, action: Action, handle: Handle) -> Verdict {
        match action {
            Action::PutNested => {
                let inner = self.some_contents(id, 1);
                self.put(actor, inner)
            }
            Action::Wrap => {
                let (bytes, size) = self.new_bytes();
                let to = self.any_receiver(actor).map_or(id, |(to, _)| to);
                let to = if self.oracle.is_lost(to.node) { id } else { to };
                let call = self.begin_put(actor, bytes, size, true, Vec::new());
                self.call(actor, |node| node.wrap(id, call, size, to))
            }
            Action::Fetch => self.fetch(actor, handle),
            Action::Flush => {
                let to: Vec<_> = (0..2).filter_map(|_| Some(self.any_receiver(actor)?.0)).collect();
                if self.serial.is_multiple_of(2) {
                    let hosts = Vec::from_iter(to.iter().map(|to| to.node));
                    let call =
                        self.begin(actor, Goal::Secure(hosts.clone(), self.serial), Vec::new());
                    self.cluster.secure_mail(actor.1, id, call, &hosts);
                    return self.judge();
                }
                let call = self.begin(actor, Goal::Flush(to.clone(), self.serial), Vec::new());
                self.call(actor, |node| node.flush_mail(id, call, &to))
            }
            Action::MakeAddressed => {
                let to: Vec<_> = (0..2).filter_map(|_| Some(self.any_receiver(actor)?.0)).collect();
                self.make_ticket(actor, TicketKind::Addressed(to.clone()), to)
            }
            Action::MakeOpen => self.make_ticket(actor, TicketKind::Open, Vec::new()),
            Action::MakeReusable => self.make_ticket(actor, TicketKind::Reusable, vec![id]),
            Action::Load => self.load(actor),
            Action::Cancel => self.any_ticket(|_| true).map_or(Ok(()), |t| self.cancel(actor, t)),
            Action::CancelAsOperator if self.steady.is_none() => {
                self.any_ticket(|_| true).map_or(Ok(()), |t| self.cancel_as_operator(actor.1, t))
            }
            Action::Put => self.put(actor, Vec::new()),
            _ => Ok(()),
        }
    }

    fn call(
        &mut self,
        actor: Actor,
        call: impl FnOnce(&mut Node) -> Result<(), Misuse>,
    ) -> Verdict {
        self.call_without_judging(actor, call)?;
        self.judge()
    }

    pub(super) fn call_without_judging(
        &mut self,
        actor: Actor,
        call: impl FnOnce(&mut Node) -> Result<(), Misuse>,
    ) -> Verdict {
        // A flawed client does use handles that it lacks, and it is the oracle that should notice.
        let is_proper = self.cluster.call(actor.1, call).is_ok() || self.client_flaw.is_some();
        ensure!(is_proper, Cause, "{} made a proper call, and was refused", actor.0);
        Ok(())
    }

    fn next_serial(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }

    pub(super) fn begin(&mut self, (id, _): Actor, goal: Goal, handles: Vec<Handle>) -> CallId {
        let call = CallId(self.next_serial());
        self.log(format_args!("{id} begins {call:?} {goal:?} {handles:?}"));
        self.oracle.begin(&self.cluster, id, call, goal, handles);
        call
    }

    fn new_bytes(&mut self) -> (Tag, u64) {
        (Tag(self.next_serial()), log_uniform(&mut self.rng, 1e3, self.shape.largest_value) as u64)
    }

    fn begin_put(
        &mut self,
        actor: Actor,
        bytes: Tag,
        size: u64,
        is_body: bool,
        inner: Vec<Handle>,
    ) -> CallId {
        let call = self.begin(actor, Goal::Put { bytes, size, is_body }, inner);
        self.cluster.write_draft(actor.1, actor.0, call, bytes);
        self.report.puts += 1;
        call
    }

    pub(super) fn put(&mut self, actor: Actor, inner: Vec<Handle>) -> Verdict {
        let (bytes, size) = self.new_bytes();
        let is_fused = self.shape.is_fused && inner.is_empty() && self.rng.bool();
        let call = self.begin_put(actor, bytes, size, false, inner);
        self.hold_nests(actor, Unpacking::default())?;
        let consumers = self.aim(actor.1, size);
        let Some(to) = is_fused.then(|| self.any_receiver(actor)).flatten() else {
            if self.cluster.has_calls {
                let put = Put { size, consumers, is_blocking: self.rng.bool() };
                self.cluster.put(actor.1, (actor.0, call), put);
                return self.judge();
            }
            return self.call(actor, |node| node.put_to(actor.0, call, size, &consumers));
        };
        let (id, number) = (actor.0, self.next_serial());
        self.log(format_args!("{id} sends {number} to {}: that put", to.0));
        self.oracle.note_fused((id, call), to, number);
        self.oracle.note_posted(self.cluster.now, (id, to.0), number);
        let pledge = Handle { value: ValueId::pledge(call), size, is_body: false };
        let (consumers, has_calls) =
            ([&[to.0.node], &consumers[..]].concat(), self.cluster.has_calls);
        if has_calls {
            self.call_without_judging(actor, |node| node.pledge(id, call))?;
            let put = Put { size, consumers: consumers.clone(), is_blocking: false };
            self.cluster.put(actor.1, (id, call), put);
        }
        self.call(actor, |node| {
            if !has_calls {
                node.pledge(id, call)?;
                node.put_to(id, call, size, &consumers)?;
            }
            node.send(id, to.0, vec![pledge], number.to_le_bytes().to_vec())?;
            node.drop_handle(id, pledge)
        })
    }

    pub(super) fn fetch(&mut self, actor: Actor, handle: Handle) -> Verdict {
        self.cluster.read(actor.1, handle.value);
        let call = self.begin(actor, Goal::Fetch, vec![handle]);
        if !self.shape.is_capped {
            return self.call(actor, |node| node.fetch(actor.0, call, handle));
        }
        let is_proper = self.cluster.fetch(actor.1, (actor.0, call), handle).is_ok();
        ensure!(is_proper, Cause, "{} made a proper fetch, and was refused", actor.0);
        self.judge()
    }

    fn forget(&mut self, id: WorkerId, handle: Handle) {
        let handles = &mut self.worker(id).handles;
        handles.iter().position(|held| *held == handle).map(|index| handles.swap_remove(index));
    }

    pub(super) fn drop(&mut self, actor @ (id, _): Actor, handle: Handle) -> Verdict {
        self.log(format_args!("{id} drops {handle:?}"));
        self.forget(id, handle);
        self.call_without_judging(actor, |node| node.drop_handle(id, handle))?;
        if !self.oracle.contents(handle.value).1.is_empty() {
            self.hold_nests(actor, Unpacking::default())?;
        }
        self.judge()
    }

    fn relay(&mut self, actor: Actor, handle: Handle) -> Verdict {
        let is_sole = self.oracle.is_sole(handle);
        if !self.send(actor, vec![handle])? {
            return Ok(());
        }
        self.report.sole_handoffs += u64::from(is_sole);
        self.drop(actor, handle)
    }

    /// Returns whether there was anybody to send to.
    pub(super) fn send(
        &mut self,
        actor @ (id, _): Actor,
        handles: Vec<Handle>,
    ) -> Result<bool, crate::Violation> {
        let receiver = match handles.last().filter(|last| last.is_body) {
            Some(body) => self.any_receiver_of(actor, body.value),
            None => self.any_receiver(actor),
        };
        let Some(to) = receiver.filter(|to| !self.worker(id).throttled.contains(&to.0)) else {
            return Ok(false);
        };
        self.send_to(actor, to, handles).map(|()| true)
    }

    pub(super) fn send_to(
        &mut self,
        actor @ (id, _): Actor,
        to: Actor,
        outer: Vec<Handle>,
    ) -> Verdict {
        let bundle = self.pack(outer, ClientFlaw::NoNestInParcel);
        let handles: Vec<Handle> = bundle.all().copied().collect();
        let number = self.next_serial();
        let mut body = number.to_le_bytes().to_vec();
        if self.rng.f64() < self.shape.large_bodies {
            body.resize(2 << 20, 0);
        }
        self.log(format_args!("{id} sends {number} to {}: {handles:?}", to.0));
        self.report.handoffs += handles.len() as u64;
        self.oracle.note_sent(id, to, number, bundle);
        self.oracle.note_posted(self.cluster.now, (id, to.0), number);
        self.call(actor, |node| {
            // Any guess must be safe.
            handles
                .iter()
                .filter(|_| number.is_multiple_of(3))
                .for_each(|it| node.push(*it, to.0.node));
            node.send(id, to.0, handles, body)
        })
    }

    fn make_ticket(
        &mut self,
        actor @ (id, _): Actor,
        kind: TicketKind,
        kept_for: Vec<WorkerId>,
    ) -> Verdict {
        let now = self.cluster.now;
        let handles = self.some_handles(id, 1);
        let unspent = self.oracle.tickets.iter().filter(|t| self.oracle.is_unspent(t, now));
        if handles.is_empty() || unspent.count() >= TICKET_LIMIT {
            return Ok(());
        }
        let first = handles[0];
        self.make_ticket_for(actor, kind, handles, kept_for)?;
        // Often the ticket is then all that holds them.
        if self.rng.bool() { self.drop(actor, first) } else { Ok(()) }
    }

    pub(super) fn make_ticket_for(
        &mut self,
        actor @ (id, _): Actor,
        kind: TicketKind,
        handles: Vec<Handle>,
        kept_for: Vec<WorkerId>,
    ) -> Verdict {
        let bundle = self.pack(handles, ClientFlaw::NoNestInTicket);
        let (outer, handles) = (bundle.outer.len(), Vec::from_iter(bundle.all().copied()));
        for worker in &kept_for {
            self.oracle.note_touched(&handles, self.cluster.log.machine_of(worker.node));
        }
        let ticket =
            Ticket { id: TicketId { maker: id, serial: self.next_serial() }, kind, handles };
        let ttl = (self.rng.u8(..3) == 0).then(|| seconds_between(&mut self.rng, 0.01, 8.0));
        self.log(format_args!("{id} makes {ticket:?} for {ttl:?}"));
        self.oracle.tickets.push(TicketState {
            ticket: ticket.clone(),
            ttl,
            asked_at: self.cluster.now,
            made_at: None,
            kept_for,
            spenders: 0,
            spent: false,
            refused: false,
            outer,
        });
        let goal = Goal::MakeTicket(self.oracle.tickets.len() - 1);
        let call = self.begin(actor, goal, ticket.handles.clone());
        self.call(actor, |node| node.make_ticket(id, call, ticket, outer, ttl))
    }

    fn load(&mut self, actor @ (id, _): Actor) -> Verdict {
        let index = self.any_ticket(|ticket| match &ticket.kind {
            TicketKind::Addressed(to) => to.contains(&id),
            _ => true,
        });
        index.map_or(Ok(()), |index| self.load_ticket(actor, index))
    }

    pub(super) fn load_ticket(&mut self, actor @ (id, _): Actor, index: usize) -> Verdict {
        let ticket = self.oracle.tickets[index].ticket.clone();
        let call = self.begin(actor, Goal::Load(index), ticket.handles.clone());
        let required = self.oracle.tickets[index].outer;
        self.call(actor, |node| {
            node.load(id, call, ticket.clone(), required)?;
            // A load that finds the worker's share has ended already.
            if matches!(ticket.kind, TicketKind::Addressed(_)) {
                node.cancel_share(id, ticket.id);
            }
            Ok(())
        })
    }

    /// Mostly one that is unspent, and otherwise a recent one.
    fn any_ticket(&mut self, suits: impl Fn(&Ticket) -> bool) -> Option<usize> {
        let (now, spent_will_do) = (self.cluster.now, self.rng.u8(..4) == 0);
        let found: Vec<usize> = (self.oracle.tickets.iter().enumerate().rev())
            .filter(|(_, state)| state.made_at.is_some() && suits(&state.ticket))
            .filter(|(_, state)| spent_will_do || self.oracle.may_hold(state, now))
            .map(|(index, _)| index)
            .take(TICKET_LIMIT)
            .collect();
        self.rng.choice(found)
    }

    /// Handles to put inside a value.
    pub(super) fn some_contents(&mut self, id: WorkerId, least: usize) -> Vec<Handle> {
        let mut handles = self.some_handles(id, least);
        handles.retain(|handle| self.nest_of([handle]).len() <= NEST_LIMIT);
        handles
    }

    fn some_handles(&mut self, id: WorkerId, least: usize) -> Vec<Handle> {
        let held = &self.oracle.workers[&id].handles;
        (0..self.rng.usize(least..=3))
            .filter_map(|_| self.rng.choice(held).copied())
            .filter(|handle| !handle.is_body)
            .collect()
    }

    /// One on the host that this long body was made for.
    fn any_receiver_of(&mut self, (_, machine): Actor, body: ValueId) -> Option<Actor> {
        let host = self.cluster.node(machine)?.host_for_body(body)?;
        let there = self.oracle.workers.iter().filter(|(id, _)| id.node == host);
        self.rng.choice(Vec::from_iter(there.map(|(id, worker)| (*id, worker.machine))))
    }

    /// Now and then one that has gone. A driver catches up before it names a node that is new to it.
    fn any_receiver(&mut self, (_, machine): Actor) -> Option<Actor> {
        let receiver = match self.rng.u8(..100) {
            0 => self.rng.choice(&self.ever_started).copied(),
            _ => self.rng.choice(&self.oracle.workers).map(|(id, worker)| (*id, worker.machine)),
        };
        receiver.filter(|(id, _)| {
            self.cluster.node(machine).is_some_and(|node| node.view().knows_node(id.node))
        })
    }
}
