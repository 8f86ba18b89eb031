//! The promises, judged from what workers were told and from which hosts have which bytes.
//!
//! A handle in a message needs no check of its own. Freeing can't be undone, so if the value is
//! freed early, the run in which the message then arrives finds a worker with a handle and no value.

mod tickets;

use std::collections::{BTreeMap, BTreeSet};

use moorings_protocol::{
    CallId, Event, Handle, Node, NodeId, Outcome, Reason, Ticket, TicketId, TicketKind, ValueId,
    WorkerId,
};

use crate::{Cluster, Op, Step, Violation};

/// No timer of a healthy cluster is set again and again for this long.
const LONGEST_RUN: std::time::Duration = std::time::Duration::from_secs(15);

#[derive(Clone, Default, Hash)]
pub(crate) struct Oracle {
    /// Those that have not exited, on expelled nodes too.
    pub workers: Vec<WorkerId>,
    /// Sorted, with repeats.
    pub handles: Vec<(WorkerId, Handle)>,
    pub calls: BTreeMap<(WorkerId, CallId), Op>,
    abandoned: BTreeSet<(WorkerId, CallId)>,
    pub tickets: BTreeMap<TicketId, TicketFacts>,
    values: BTreeMap<ValueId, ValueFacts>,
    /// The sender and the receiver of each undelivered message, sorted.
    mail: Vec<(WorkerId, WorkerId)>,
    /// Those that have been expelled and have not returned.
    hosts_away: usize,
    /// The caller's view, for each load or making that began with a value back from its loss.
    begun_in: BTreeMap<(WorkerId, CallId), u64>,
    /// How the last call of each worker ended. Only scripts keep these.
    pub results: Option<BTreeMap<WorkerId, Result<Outcome, Reason>>>,
}

#[derive(Clone, Hash)]
struct ValueFacts {
    inner: Vec<Handle>,
    health: Health,
    /// The view in which a keeper last returned with it.
    returned_in: u64,
}

/// What the faults so far excuse.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Health {
    Saved,
    /// It has lost a keeper, so it may be down to the owner's copy.
    Weakened,
    /// It was lost, but a keeper has returned with a copy, so it must come back.
    Returned,
    /// Its owner was expelled before the repair of an earlier loss.
    Lost,
    /// It is inside a lost value that may have no witness, so it may have been freed.
    Forfeit,
}

#[derive(Clone, Hash)]
pub(crate) struct TicketFacts {
    pub ticket: Ticket,
    pub is_made: bool,
    has_ttl: bool,
    may_have_expired: bool,
    /// It is open, and a load or a cancel of it has returned.
    ended: bool,
    /// If it is open: how many keepers had the bytes when it was made.
    lives: usize,
    swept: bool,
    /// It has a container, and the members have not yet all confirmed its latest sweep.
    awaits_confirmation: bool,
    /// It needs another sweep. A host has returned since the last, and one of its values had lost
    /// both keepers. Or the operator's command is still asking.
    may_be_back: bool,
    /// Those that have begun to load it, and to cancel it.
    loaders: Vec<WorkerId>,
    cancellers: Vec<WorkerId>,
    /// Those that exited in the middle of a load, and so never learned how it ended.
    vanished: Vec<WorkerId>,
}

impl Oracle {
    /// Notes what a worker is about to do in its node's view, and gives it an id for the call.
    pub fn begin(&mut self, worker: WorkerId, view: u64, op: &Op) -> CallId {
        let unused = (0..).map(CallId).find(|call| !self.calls.contains_key(&(worker, *call)));
        let call = unused.expect("there are ids enough");
        match op {
            Op::Send(to, _) => insert_sorted(&mut self.mail, (worker, *to)),
            Op::Drop(handle) => remove_one(&mut self.handles, &(worker, *handle)),
            Op::Carry(handle) => {
                remove_one(&mut self.handles, &(worker, *handle));
                self.give(worker, &[Handle { carried: true, ..*handle }]);
            }
            Op::Exit => {
                for ((caller, _), op) in self.calls.clone() {
                    if let (true, Op::Load(ticket)) = (caller == worker, op) {
                        insert_sorted(&mut self.ticket(ticket.id).vanished, worker);
                    }
                }
                self.forget_workers(|other| other == worker);
            }
            Op::Abandon(call) => _ = self.abandoned.insert((worker, *call)),
            _ => _ = self.calls.insert((worker, call), op.clone()),
        }
        match op {
            Op::MakeTicket(ticket, ttl) => {
                let facts = TicketFacts {
                    ticket: ticket.clone(),
                    is_made: false,
                    has_ttl: ttl.is_some(),
                    may_have_expired: false,
                    ended: false,
                    lives: 0,
                    swept: false,
                    awaits_confirmation: false,
                    may_be_back: false,
                    loaders: Vec::new(),
                    cancellers: Vec::new(),
                    vanished: Vec::new(),
                };
                self.tickets.insert(ticket.id, facts);
            }
            Op::Load(ticket) => insert_sorted(&mut self.ticket(ticket.id).loaders, worker),
            Op::Cancel(ticket) => insert_sorted(&mut self.ticket(ticket.id).cancellers, worker),
            _ => {}
        }
        if let Op::MakeTicket(ticket, _) | Op::Load(ticket) = op
            && ticket.handles.iter().any(|handle| self.is_known_to_be_back(handle, view))
        {
            self.begun_in.insert((worker, call), view);
        }
        call
    }

    pub fn forget_workers(&mut self, is_gone: impl Fn(WorkerId) -> bool) {
        self.workers.retain(|worker| !is_gone(*worker));
        self.handles.retain(|(worker, _)| !is_gone(*worker));
        self.calls.retain(|(worker, _), _| !is_gone(*worker));
        self.begun_in.retain(|(worker, _), _| !is_gone(*worker));
        self.mail.retain(|(_, receiver)| !is_gone(*receiver));
    }

    pub fn note_time_passing(&mut self) {
        self.tickets.values_mut().for_each(|facts| facts.may_have_expired = facts.has_ttl);
    }

    pub fn note_sweep(&mut self, id: TicketId) {
        let facts = self.ticket(id);
        (facts.swept, facts.may_be_back) = (true, false);
        facts.awaits_confirmation = facts.ticket.handles.iter().any(|handle| handle.nested);
    }

    pub fn note_return(&mut self, old: &Node, view: u64) {
        self.hosts_away -= 1;
        // An operator can't cancel what no member has. After one loss, a member still has it.
        for facts in self.tickets.values_mut().filter(|facts| facts.swept) {
            let is_lost = |handle: &Handle| self.values[&handle.value].health > Health::Weakened;
            facts.may_be_back |= facts.ticket.handles.iter().any(is_lost);
        }
        for (value, facts) in &mut self.values {
            let was_keeper =
                old.view().group_of(*value).is_some_and(|g| g.keepers.contains(&old.id()));
            if facts.health == Health::Lost && was_keeper && old.has_copy(*value) {
                (facts.health, facts.returned_in) = (Health::Returned, view);
            }
        }
    }

    fn is_lost(&self, handle: &Handle) -> bool {
        self.values[&handle.value].health > Health::Weakened
    }

    fn is_known_to_be_back(&self, handle: &Handle, view: u64) -> bool {
        let facts = &self.values[&handle.value];
        facts.health == Health::Returned && facts.returned_in <= view
    }

    fn ticket(&mut self, id: TicketId) -> &mut TicketFacts {
        self.tickets.get_mut(&id).expect("a ticket is made before it is used")
    }

    fn give(&mut self, worker: WorkerId, handles: &[Handle]) {
        handles.iter().for_each(|handle| insert_sorted(&mut self.handles, (worker, *handle)));
    }

    fn worsen(&mut self, value: ValueId, health: Health) {
        let facts = self.values.get_mut(&value).expect("every handle comes from a put");
        facts.health = facts.health.max(health);
        if health == Health::Forfeit {
            facts.inner.clone().iter().for_each(|inner| self.worsen(inner.value, Health::Forfeit));
        }
    }

    /// Adds the handles inside these, however deep. Each is paired with the host that relies on it.
    fn with_contents(&self, mut handles: Vec<(NodeId, Handle)>) -> Vec<(NodeId, Handle)> {
        let mut next = 0;
        while let Some(&(node, handle)) = handles.get(next) {
            handles.extend(self.values[&handle.value].inner.iter().map(|inner| (node, *inner)));
            next += 1;
        }
        handles
    }
}

impl Cluster {
    /// No early free, and every saved value can survive a loss.
    pub fn check(&self) -> Result<(), Violation> {
        for (node, Handle { value, carried, .. }) in self.promised() {
            if carried {
                ensure(self.has_bytes(node, value), || {
                    format!("{node} carries {value} without its bytes")
                })?;
                continue;
            }
            let health = self.oracle.values[&value].health;
            let keepers = self.view().group_of(value).map_or(&[][..], |group| &group.keepers);
            let on_owner = keepers.first().is_some_and(|owner| self.has_bytes(*owner, value));
            ensure(on_owner || health > Health::Weakened, || {
                format!("{value} is held on {node}, and its owner does not have it")
            })?;
            let copies = keepers.iter().filter(|keeper| self.has_bytes(**keeper, value)).count();
            let needs_two = self.view().backups && health == Health::Saved;
            ensure(copies >= 2 || !(needs_two || self.is_said_to_be_repaired(value)), || {
                format!("{value} is saved and held on {node}, and has only one copy")
            })?;
        }
        self.check_no_ticket_revives()
    }

    /// Nothing hangs, nothing leaks, and every repair is done. Or there is first a step to take.
    pub fn check_at_rest(&self) -> Result<Option<Step>, Violation> {
        let timers = self.members().filter_map(|m| Some((m.node.next_timer()?, m.node.id())));
        if let Some((at, node)) = timers.min() {
            ensure(at < LONGEST_RUN, || format!("{node} sets a timer again and again"))?;
            return Ok(Some(Step::Timer(node)));
        }
        if !self.spends_to_record().is_empty() {
            return Ok(self.tidying_steps().pop());
        }
        if let Some(((worker, _), op)) = self.oracle.calls.iter().find(|c| self.is_live(c.0.0)) {
            return Err(format!("{worker} waits for ever in {op:?}"));
        }
        for &(sender, receiver) in &self.oracle.mail {
            ensure(!self.is_member(sender.node) || !self.is_live(receiver), || {
                format!("a message from {sender} to {receiver} never arrives")
            })?;
        }
        self.check_repairs()?;
        self.check_tickets_are_back()?;
        let lingering: Vec<&Ticket> = self
            .oracle
            .tickets
            .values()
            .filter(|t| self.may_linger(t))
            .map(|t| &t.ticket)
            .collect();
        self.check_leaks(&lingering)?;
        let is_all_dropped = !self.oracle.handles.iter().any(|(worker, _)| self.is_live(*worker));
        Ok(lingering.first().filter(|_| is_all_dropped).map(|ticket| Step::Sweep(ticket.id)))
    }

    /// Call it just before the node is expelled.
    pub(crate) fn note_loss(&mut self, lost: NodeId) {
        self.oracle.edit(|oracle| oracle.hosts_away += 1);
        self.note_unfinished_sweeps(lost);
        for (&value, facts) in &self.oracle.clone().values {
            let Some(group) = self.view().group_of(value) else { continue };
            let is_whole = self.view().backups && facts.health == Health::Saved;
            let has_spare = is_whole || self.is_said_to_be_repaired(value);
            if facts.health == Health::Returned || (group.owner() == lost && !has_spare) {
                self.oracle.edit(|oracle| oracle.worsen(value, Health::Lost));
            } else if group.keepers.contains(&lost) {
                self.oracle.edit(|oracle| oracle.worsen(value, Health::Weakened));
            }
        }
    }

    /// Contents outlast the loss of their container's keepers, but perhaps not that of one host more.
    pub(crate) fn forfeit_the_unwitnessed(&mut self) {
        if !self.has_lost_more_than_keepers() {
            return;
        }
        let oracle = self.oracle.clone();
        let lost = oracle.values.values().filter(|facts| facts.health > Health::Weakened);
        for inner in lost.flat_map(|facts| &facts.inner) {
            self.oracle.edit(|oracle| oracle.worsen(inner.value, Health::Forfeit));
        }
    }

    fn has_lost_more_than_keepers(&self) -> bool {
        let view = self.view();
        let nodes = (1..).map(NodeId).take_while(|node| view.knows_node(*node));
        let upsets = nodes.filter(|node| view.members.get(node).is_none_or(|m| m.draining));
        upsets.count() > 1 + usize::from(view.backups)
    }

    /// Takes what a node tells a worker. Every error needs a cause.
    pub(crate) fn observe(&mut self, event: &Event) -> Result<(), Violation> {
        match *event {
            Event::Deliver { receiver, sender, ref handles, .. } => {
                let was_sent = self.oracle.mail.contains(&(sender, receiver));
                ensure(was_sent, || format!("{receiver} gets a message twice"))?;
                self.oracle.edit(|oracle| {
                    remove_one(&mut oracle.mail, &(sender, receiver));
                    oracle.give(receiver, handles);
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
                    Err(reason) => ensure(self.has_cause(worker, call, &op, *reason), || {
                        format!("{worker} gets {reason:?} for no cause in {op:?}")
                    })?,
                }
                self.oracle.edit(|oracle| {
                    oracle.calls.remove(&(worker, call));
                    oracle.begun_in.remove(&(worker, call));
                    oracle.abandoned.remove(&(worker, call));
                    oracle.results.as_mut().map(|results| results.insert(worker, result.clone()));
                    if let (
                        Op::Load(ticket),
                        Err(Reason::Behind | Reason::ValueLost | Reason::Abandoned),
                    ) = (&op, result)
                    {
                        remove_one(&mut oracle.ticket(ticket.id).loaders, &worker);
                    }
                });
            }
            _ => {}
        }
        Ok(())
    }

    pub fn has_bytes(&self, node: NodeId, value: ValueId) -> bool {
        self.machine(node).is_some_and(|machine| machine.bytes.contains(&value))
    }

    /// Taking the owner's word for this only makes the checks stricter, since the word must be true.
    fn is_said_to_be_repaired(&self, value: ValueId) -> bool {
        let group = self.view().group_of(value).filter(|_| self.view().backups);
        group.is_some_and(|group| {
            let owner = self.node(group.owner());
            owner.view().number >= group.keepers_since
                && owner.listing(value).is_some_and(|l| l.size.is_some() && !l.under_replicated)
        })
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
            (Op::Put(inner), Outcome::Handle(new)) => self.note_saved(worker, *new, inner.clone()),
            (Op::Wrap, Outcome::Handle(new)) => self.note_saved(worker, *new, Vec::new()),
            (Op::Resave(old), Outcome::Handle(new)) => {
                self.note_saved(worker, *new, self.oracle.values[&old.value].inner.clone());
            }
            (Op::Fetch(handle), Outcome::Fetched { value, inner }) => {
                let is_right = *value == handle.value && *inner == self.oracle.values[value].inner;
                ensure(is_right, || format!("{worker} fetches the wrong contents for {value}"))?;
                self.oracle.edit(|oracle| oracle.give(worker, inner));
            }
            (Op::MakeTicket(ticket, _), _) => self.note_made(worker, ticket),
            (Op::Load(ticket), _) => {
                self.weaken_the_revived(&ticket.handles);
                self.oracle.edit(|oracle| oracle.give(worker, &ticket.handles));
                self.note_ended(worker, ticket);
            }
            (Op::Cancel(ticket), _) => self.note_ended(worker, ticket),
            (Op::FlushMail(_), _) => {}
            _ => return Err(format!("{op:?} ends with {outcome:?}")),
        }
        Ok(())
    }

    /// A late load may find a value that a drained owner had freed, on the one keeper that never heard.
    fn weaken_the_revived(&mut self, handles: &[Handle]) {
        let promised = self.promised();
        let listed = handles.iter().filter(|handle| !handle.carried);
        for (_, handle) in self.oracle.with_contents(listed.map(|h| (NodeId(0), *h)).collect()) {
            let group = self.view().group_of(handle.value);
            let has_moved = group.is_some_and(|group| group.owner() != group.creator);
            let is_late = promised.iter().all(|(_, held)| *held != handle);
            if has_moved && is_late && !self.is_said_to_be_repaired(handle.value) {
                self.oracle.edit(|oracle| oracle.worsen(handle.value, Health::Weakened));
            }
        }
    }

    /// A node that is behind can save a value on keepers that have already been expelled.
    fn note_saved(&mut self, worker: WorkerId, handle: Handle, inner: Vec<Handle>) {
        let group = self.node(worker.node).view().group_of(handle.value);
        let keepers = group.map_or(&[][..], |group| &group.keepers);
        let health = match keepers.iter().filter(|keeper| !self.is_member(**keeper)).count() {
            0 => Health::Saved,
            expelled if expelled < keepers.len() => Health::Weakened,
            _ => Health::Lost,
        };
        self.oracle.edit(|oracle| {
            oracle.values.insert(handle.value, ValueFacts { inner, health, returned_in: 0 });
            oracle.worsen(handle.value, health);
            oracle.give(worker, &[handle]);
        });
    }

    fn has_cause(&self, worker: WorkerId, call: CallId, op: &Op, reason: Reason) -> bool {
        let view = self.node(worker.node).view();
        let is_lost = |handle: &Handle| self.oracle.is_lost(handle);
        let staying = || view.members.values().filter(|member| !member.draining).count();
        match (op, reason) {
            _ if !self.is_member(worker.node) => true,
            (_, Reason::Behind) => view.number < self.view().number,
            (Op::Put(_) | Op::Resave(_), Reason::NoBackup) => staying() < 2,
            (Op::MakeTicket(ticket, _), Reason::NoBackup) => {
                ticket.kind == TicketKind::Open && view.backups && staying() < 2
            }
            (Op::Put(_) | Op::Resave(_), Reason::Draining) => view.members[&worker.node].draining,
            (_, Reason::Abandoned | Reason::BackupFull) => {
                self.oracle.abandoned.contains(&(worker, call))
            }
            (Op::FlushMail(to), Reason::PeerGone) => !self.is_member(to.node),
            (Op::Fetch(handle), Reason::ValueLost) => {
                let is_back = self.oracle.is_known_to_be_back(handle, view.number);
                !handle.carried && is_lost(handle) && !is_back
            }
            (Op::MakeTicket(ticket, _) | Op::Load(ticket), Reason::ValueLost) => {
                // An open ticket may have ended, or be unknown to the keeper that has returned.
                let may_be_unknown = matches!(op, Op::Load(_))
                    && (self.relying_on(&self.oracle.tickets[&ticket.id]).is_empty()
                        || ticket.kind == TicketKind::Open && self.has_lost_more_than_keepers());
                let begun_in = self.oracle.begun_in.get(&(worker, call));
                let is_back =
                    |handle| begun_in.is_some_and(|v| self.oracle.is_known_to_be_back(handle, *v));
                ticket.handles.iter().any(|h| is_lost(h) && (may_be_unknown || !is_back(h)))
            }
            (Op::Load(ticket), Reason::Expired)
                if self.outlasts_losses(&self.oracle.tickets[&ticket.id]) =>
            {
                false
            }
            (Op::Load(ticket), Reason::Expired) => {
                let promised = self.promised();
                ticket.handles.iter().any(|handle| {
                    let keeps_it = |(node, other): &(NodeId, Handle)| {
                        other == handle && (!handle.carried || *node == worker.node)
                    };
                    let is_unspent = !self.relying_on(&self.oracle.tickets[&ticket.id]).is_empty();
                    let outlasts = !matches!(ticket.kind, TicketKind::Addressed(_))
                        && is_unspent
                        && !self.has_lost_more_than_keepers();
                    (is_lost(handle) && !outlasts) || !promised.iter().any(keeps_it)
                })
            }
            _ => false,
        }
    }

    /// Every handle that must work, with a host that relies on it.
    fn promised(&self) -> Vec<(NodeId, Handle)> {
        let oracle = &self.oracle;
        let fetched = oracle.calls.iter().filter_map(|((worker, _), op)| match op {
            Op::Fetch(handle) => Some((*worker, *handle)),
            _ => None,
        });
        let held = oracle.handles.iter().copied().chain(fetched).filter(|h| self.is_live(h.0));
        let mut handles: Vec<_> = held.map(|(worker, handle)| (worker.node, handle)).collect();
        for facts in oracle.tickets.values() {
            for node in self.relying_on(facts) {
                handles.extend(facts.ticket.handles.iter().map(|handle| (node, *handle)));
            }
        }
        oracle.with_contents(handles)
    }

    /// The hosts for whose sake the ticket must keep its handles alive.
    fn relying_on(&self, facts: &TicketFacts) -> Vec<NodeId> {
        if !facts.is_made || facts.swept || facts.may_have_expired || !facts.cancellers.is_empty() {
            return Vec::new();
        }
        let Ticket { id, kind, .. } = &facts.ticket;
        let is_loading = |worker: WorkerId| {
            let mut calls = self.oracle.calls.iter().filter(|(key, _)| key.0 == worker);
            self.is_live(worker) && calls.any(|(_, op)| matches!(op, Op::Load(t) if t.id == *id))
        };
        match (kind, facts.loaders.as_slice()) {
            (TicketKind::Addressed(to), loaders) => (to.iter())
                .filter(|&&worker| match loaders.iter().filter(|l| **l == worker).count() {
                    0 => self.is_live(worker),
                    loads => loads == 1 && is_loading(worker),
                })
                .map(|worker| worker.node)
                .collect(),
            (TicketKind::Reusable, _) if self.is_live(id.maker) => vec![id.maker.node],
            (TicketKind::Open, []) => vec![id.maker.node],
            (TicketKind::Open, [only]) if is_loading(*only) => vec![only.node],
            _ => Vec::new(),
        }
    }

    /// Whether the ticket may rightly still hold its handles, once the cluster is at rest.
    fn may_linger(&self, facts: &TicketFacts) -> bool {
        let got_through = |workers: &[WorkerId]| workers.iter().any(|w| self.is_member(w.node));
        let Ticket { id, kind, .. } = &facts.ticket;
        let is_ended =
            (facts.swept && !facts.may_be_back) || facts.has_ttl || got_through(&facts.cancellers);
        !is_ended
            && !facts.ended
            && match kind {
                TicketKind::Addressed(to) => {
                    to.iter().any(|worker| self.is_live(*worker) && !facts.loaders.contains(worker))
                }
                TicketKind::Reusable => self.is_live(id.maker),
                TicketKind::Open => {
                    // A load that finds a value lost spends nothing.
                    let mut loaders = facts.loaders.clone();
                    if facts.ticket.handles.iter().any(|handle| self.oracle.is_lost(handle)) {
                        facts.vanished.iter().for_each(|worker| remove_one(&mut loaders, worker));
                    }
                    (facts.is_made || !self.is_member(id.maker.node)) && !got_through(&loaders)
                }
            }
    }

    fn check_repairs(&self) -> Result<(), Violation> {
        let held = self.oracle.handles.iter().filter(|held| self.is_live(held.0));
        let held = self.oracle.with_contents(held.map(|held| (held.0.node, held.1)).collect());
        let is_held =
            |handle| !self.has_lost_more_than_keepers() || held.iter().any(|held| held.1 == handle);
        for (_, handle @ Handle { value, carried, .. }) in self.promised() {
            let health = self.oracle.values[&value].health;
            if carried
                || health > Health::Returned
                || health == Health::Returned && !is_held(handle)
            {
                continue;
            }
            let group = self.view().group_of(value).ok_or(format!("{value} has no group"))?;
            for keeper in &group.keepers {
                ensure(self.has_bytes(*keeper, value), || format!("{keeper} never gets {value}"))?;
            }
        }
        Ok(())
    }

    fn check_leaks(&self, lingering: &[&Ticket]) -> Result<(), Violation> {
        let in_tickets =
            lingering.iter().flat_map(|t| t.handles.iter().map(|h| (t.id.maker.node, *h)));
        let held =
            self.oracle.with_contents(in_tickets.collect()).into_iter().chain(self.promised());
        let held: BTreeSet<ValueId> = held.map(|(_, handle)| handle.value).collect();
        for machine in self.members() {
            let id = machine.node.id();
            if let Some(value) = machine.bytes.difference(&held).next() {
                return Err(format!("nobody holds {value}, and {id} keeps it for ever"));
            }
            let entries = machine.node.census().entries + machine.pulls.len();
            ensure(entries == 0 || !held.is_empty(), || {
                format!("nothing is held, and {id} keeps {entries} entries for ever")
            })?;
        }
        Ok(())
    }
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
