//! What a search may do to a cluster, and how often. Dropping a handle is always allowed.

use std::time::Duration;

use moorings_protocol::{Change, Handle, Health, Message, TicketKind, WorkerId};

use crate::{Cluster, Model, Op, Step, Violation};

/// Far more views than any budget calls for.
const MOST_VIEWS: u64 = 200;

/// How many times each thing may happen in one run, by anyone, at any moment.
#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct Budget {
    pub sends: u8,
    pub fetches: u8,
    /// Each makes a long body.
    pub wraps: u8,
    /// A worker that holds a handle may put it inside the value.
    pub puts: u8,
    /// Each is aimed at one other member, or at them all.
    pub aimed_puts: u8,
    /// Each is sent to another worker before it has ended.
    pub fused_puts: u8,
    pub abandons: u8,
    pub exits: u8,
    pub tickets: u8,
    pub ticket_kind: Kind,
    pub loads: u8,
    pub cancels: u8,
    /// Rounds of an operator's cancel while other things are going on. At rest they always happen.
    pub early_sweeps: u8,
    pub expulsions: u8,
    /// An operator's word that a node is dead, or a restart.
    pub deaths: u8,
    pub returns: u8,
    pub joins: u8,
    pub drains: u8,
    /// Timers that fire while other things are going on. At rest they always fire.
    pub early_timers: u8,
    pub full_stores: u8,
    pub evictions: u8,
    /// Proposals that a node makes because of any belief at all about who answers.
    pub false_alarms: u8,
    /// Owners propose repairs while other things are going on. At rest they always do.
    pub early_repairs: bool,
    /// Tickets are to outlive their makers: any worker may cancel one, and the operator sweeps up
    /// only after the last expulsion and return.
    pub lasting_tickets: bool,
}

/// The kind of ticket that workers make.
#[derive(Clone, Copy, Debug, Default, Hash)]
pub enum Kind {
    #[default]
    Addressed,
    Open,
    OpenWithTtl,
    Reusable,
}

/// A cluster, and what is left of its budget.
#[derive(Clone, Hash)]
pub struct Exploration {
    cluster: Cluster,
    left: Budget,
}

impl Budget {
    fn counter(&mut self, step: &Step) -> Option<&mut u8> {
        Some(match step {
            Step::Work(_, Op::Send(..)) => &mut self.sends,
            Step::Work(_, Op::Fetch(_)) => &mut self.fetches,
            Step::Work(_, Op::Wrap(_)) => &mut self.wraps,
            Step::Work(_, Op::Put(_)) => &mut self.puts,
            Step::Work(_, Op::PutTo(_)) => &mut self.aimed_puts,
            Step::Work(_, Op::PutAndSend(_)) => &mut self.fused_puts,
            Step::Work(_, Op::Abandon(_)) => &mut self.abandons,
            Step::Work(_, Op::Exit) => &mut self.exits,
            Step::Work(_, Op::MakeTicket(..)) => &mut self.tickets,
            Step::Work(_, Op::Load(_)) => &mut self.loads,
            Step::Work(_, Op::Cancel(_)) => &mut self.cancels,
            Step::Expel(_) | Step::CommitAnd(Change::Expel(_)) => &mut self.expulsions,
            Step::Return(_) => &mut self.returns,
            Step::Join => &mut self.joins,
            Step::Drain(_) => &mut self.drains,
            Step::Timer(_) => &mut self.early_timers,
            Step::NoRoom(..) => &mut self.full_stores,
            Step::Evict(..) => &mut self.evictions,
            Step::Dead(_) | Step::CommitAnd(_) | Step::Restart(_) => &mut self.deaths,
            Step::Propose(_, health) if *health != Health::default() => &mut self.false_alarms,
            Step::Sweep(_) => &mut self.early_sweeps,
            _ => return None,
        })
    }
}

impl Exploration {
    pub fn new(mut cluster: Cluster, budget: Budget) -> Self {
        cluster.oracle.edit(|oracle| oracle.results = None);
        Self { cluster, left: budget }
    }

    /// Whether the step lets go of a value that no other worker has a handle to.
    pub(crate) fn lets_go_last(&self, step: &Step) -> bool {
        let held = &self.cluster.oracle.handles;
        match *step {
            Step::Work(_, Op::Drop(handle)) => {
                held.iter().filter(|h| h.1.value == handle.value).count() == 1
            }
            Step::Work(worker, Op::Exit) => held.iter().all(|held| held.0 == worker),
            _ => false,
        }
    }

    /// The workers that this one can name: those on the nodes of its own node's view.
    fn addressees(&self, worker: WorkerId) -> impl Iterator<Item = WorkerId> {
        let view = self.cluster.node(worker.node).view();
        let known = self.cluster.oracle.workers.iter().copied();
        known.filter(move |other| *other != worker && view.members.contains_key(&other.node))
    }

    fn uses_of(&self, worker: WorkerId, handle: Handle, ops: &mut Vec<Op>) {
        ops.extend([Op::Drop(handle), Op::Fetch(handle)]);
        let host = self.cluster.node(worker.node).host_for_body(handle.value);
        let receivers = || self.addressees(worker).filter(|to| host.is_none_or(|it| it == to.node));
        if self.left.sends > 0 {
            ops.extend(receivers().map(|to| Op::Send(to, vec![handle])));
        }
        if handle.is_body {
            // A nest would have to go between the two.
            let beside = self.cluster.handles(worker).into_iter();
            for other in
                beside.filter(|it| !it.is_body && self.cluster.oracle.nest(&[*it]).is_empty())
            {
                ops.extend(receivers().map(|to| Op::Send(to, vec![other, handle])));
            }
            return;
        }
        ops.extend(self.addressees(worker).map(|to| Op::Wrap(to.node)));
        if self.left.puts > 0 && self.can_put(worker) {
            ops.push(Op::Put(vec![handle]));
        }
        let make = |kind, ttl| Op::MakeTicket(self.cluster.ticket(worker, kind, handle), ttl);
        match self.left.ticket_kind {
            _ if self.left.tickets == 0 => {}
            Kind::Addressed => ops.extend(
                self.addressees(worker).map(|to| make(TicketKind::Addressed(vec![to]), None)),
            ),
            Kind::Open => ops.push(make(TicketKind::Open, None)),
            Kind::OpenWithTtl => ops.push(make(TicketKind::Open, Some(Duration::from_secs(1)))),
            Kind::Reusable => ops.push(make(TicketKind::Reusable, None)),
        }
    }

    /// In a lean cluster most nodes have no group to put in.
    fn can_put(&self, worker: WorkerId) -> bool {
        let view = self.cluster.node(worker.node).view();
        view.open_groups_of(worker.node).next().is_some()
    }

    fn choices_of(&self, worker: WorkerId) -> Vec<Op> {
        let oracle = &self.cluster.oracle;
        let mut ops = vec![Op::Exit];
        let mut handles = self.cluster.handles(worker);
        handles.dedup();
        if handles.is_empty() && self.can_put(worker) {
            ops.push(Op::Put(Vec::new()));
        }
        if self.left.aimed_puts > 0 && self.can_put(worker) {
            let hosts: Vec<_> = self.addressees(worker).map(|consumer| consumer.node).collect();
            ops.extend(hosts.iter().map(|host| Op::PutTo(vec![*host])));
            ops.extend((hosts.len() > 1).then_some(Op::PutTo(hosts)));
        }
        if self.left.fused_puts > 0 && self.can_put(worker) {
            ops.extend(self.addressees(worker).map(Op::PutAndSend));
        }
        handles.into_iter().for_each(|handle| self.uses_of(worker, handle, &mut ops));
        for facts in oracle.tickets.values().filter(|facts| facts.is_made) {
            ops.extend((self.left.loads > 0).then(|| Op::Load(facts.ticket.clone())));
            let may_cancel = self.left.cancels > 0
                && (facts.ticket.id.maker == worker || self.left.lasting_tickets);
            ops.extend(may_cancel.then(|| Op::Cancel(facts.ticket.clone())));
        }
        for (&(caller, call), op) in &oracle.calls {
            let can_end = op.is_put()
                || matches!(op, Op::Wrap(_) | Op::Fetch(_) | Op::Load(_))
                || matches!(op, Op::MakeTicket(ticket, _) if ticket.kind == TicketKind::Open);
            if caller == worker && can_end {
                ops.push(Op::Abandon(call));
            }
        }
        ops
    }

    fn faults(&self) -> Vec<Step> {
        let (mut steps, view) = (vec![Step::Join], self.cluster.view());
        for machine in &self.cluster.machines {
            let id = machine.node.id();
            match view.members.get(&id) {
                None => steps.push(Step::Return(id)),
                Some(member) => {
                    steps.extend((view.members.len() > 1).then_some(Step::Expel(id)));
                    steps.extend((!member.draining).then_some(Step::Drain(id)));
                }
            }
            steps.extend(machine.node.next_timer().map(|_| Step::Timer(id)));
            steps.extend(machine.pulls.keys().map(|value| Step::NoRoom(id, *value)));
            if self.left.evictions > 0 {
                steps.extend(machine.node.spares().into_iter().map(|v| Step::Evict(id, v)));
            }
        }
        for &id in view.members.keys().chain(view.absent.keys()) {
            steps.push(Step::Restart(id));
            steps.extend(view.members.keys().any(|other| *other != id).then_some(Step::Dead(id)));
        }
        if !self.cluster.log.proposal.is_empty() && view.members.len() > 1 {
            let losses = view.members.keys().flat_map(|id| [Change::Expel(*id), Change::Dead(*id)]);
            steps.extend(losses.map(Step::CommitAnd));
        }
        let made = self.cluster.oracle.tickets.values().filter(|facts| facts.is_made);
        steps.extend(made.map(|facts| Step::Sweep(facts.ticket.id)));
        if self.left.false_alarms > 0 {
            steps.extend(self.cluster.false_alarms());
        }
        steps
    }
}

impl Model for Exploration {
    type Step = Step;

    fn owed_steps(&self) -> Vec<Step> {
        let mut steps = self.cluster.owed_steps();
        if self.left.early_repairs || !self.cluster.log.proposal.is_empty() {
            steps.extend(self.cluster.repair_steps());
        }
        steps
    }

    fn optional_steps(&self) -> Vec<Step> {
        let mut steps = self.faults();
        for &worker in &self.cluster.oracle.workers {
            steps.extend(self.choices_of(worker).into_iter().map(|op| Step::Work(worker, op)));
        }
        let mut left = self.left;
        steps.retain(|step| left.counter(step).is_none_or(|count| *count > 0));
        steps
    }

    fn take(&mut self, step: &Step) -> Result<(), Violation> {
        self.left.counter(step).into_iter().for_each(|count| *count = count.saturating_sub(1));
        self.cluster.take(step)?;
        if self.left.returns == 0 {
            self.cluster.stop_the_cut_off();
        }
        Ok(())
    }

    fn check(&self) -> Result<(), Violation> {
        if self.cluster.view().number > MOST_VIEWS {
            return Err("the view changes for ever".into());
        }
        self.cluster.check()
    }

    fn check_at_rest(&self) -> Result<Option<Step>, Violation> {
        let step = self.cluster.check_at_rest()?;
        let is_early = self.left.lasting_tickets && self.left.expulsions + self.left.returns > 0;
        Ok(step.filter(|step| !(is_early && matches!(step, Step::Sweep(_)))))
    }

    fn describe(&self, step: &Step) -> String {
        match step {
            Step::Deliver(from, to) => {
                let (_, letter) =
                    self.cluster.letters.iter().find(|l| l.0 == (*from, *to)).unwrap();
                let (view, message): &(u64, Message) = letter;
                format!("{to} gets from {from}, in view {view}: {message:?}")
            }
            Step::Work(worker, op) => format!("{worker}: {op:?}"),
            Step::Commit | Step::CommitAnd(_) => {
                format!("{step:?}: {:?}", self.cluster.log.proposal)
            }
            other => format!("{other:?}"),
        }
    }
}
