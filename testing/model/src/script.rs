//! Moving a cluster by hand. Each of these panics as soon as a promise is broken.

use moorings_protocol::{
    Handle, Health, Holder, NodeId, Outcome, Reason, Ticket, TicketId, TicketKind, WorkerId,
};

use crate::{Cluster, Op, Step, fingerprint};

impl Step {
    /// Whether the step is one that this node must be running for.
    pub fn involves(&self, node: NodeId) -> bool {
        match *self {
            Self::Deliver(from, to) | Self::Pull { node: to, source: from, .. } => {
                from == node || to == node
            }
            Self::Work(worker, _) => worker.node == node,
            Self::Flush(actor, _) | Self::Install(actor, _) | Self::Propose(actor, _) => {
                actor == node
            }
            _ => false,
        }
    }
}

impl Cluster {
    pub fn step(&mut self, step: Step) {
        if let Err(violation) = self.take(&step).and_then(|()| self.check()) {
            panic!("{violation}, after {step:?}");
        }
    }

    /// The first worker of each of the first nodes.
    pub fn workers<const N: usize>(&self) -> [WorkerId; N] {
        std::array::from_fn(|n| WorkerId { node: NodeId(n as u32 + 1), index: 1 })
    }

    /// Makes a call, and does not wait for it.
    pub fn begin(&mut self, worker: WorkerId, op: Op) {
        self.oracle.edit(|oracle| oracle.results.get_or_insert_default().remove(&worker));
        self.step(Step::Work(worker, op));
    }

    /// How the worker's last call ended, if it has.
    pub fn result(&self, worker: WorkerId) -> Option<Result<Outcome, Reason>> {
        self.oracle.results.as_ref()?.get(&worker).cloned()
    }

    /// Makes a call, and lets the whole cluster settle.
    pub fn call(&mut self, worker: WorkerId, op: Op) -> Result<Outcome, Reason> {
        self.begin(worker, op);
        self.settle();
        self.result(worker).expect("the call ends")
    }

    pub fn put(&mut self, worker: WorkerId, inner: &[Handle]) -> Handle {
        match self.call(worker, Op::Put(inner.to_vec())) {
            Ok(Outcome::Handle(handle)) => handle,
            other => panic!("a put ended with {other:?}"),
        }
    }

    /// Puts a value at `owner`, and leaves `holder` as its only holder.
    pub fn put_for(&mut self, owner: WorkerId, holder: WorkerId) -> Handle {
        let handle = self.put(owner, &[]);
        self.pass(owner, holder, handle);
        self.settle();
        handle
    }

    /// Returns the handles inside, which the worker now holds.
    pub fn fetch(&mut self, worker: WorkerId, handle: Handle) -> Result<Vec<Handle>, Reason> {
        self.call(worker, Op::Fetch(handle)).map(|_| self.oracle.contents(handle).to_vec())
    }

    /// Makes a long body for the other's host.
    pub fn wrap(&mut self, worker: WorkerId, to: WorkerId) -> Handle {
        match self.call(worker, Op::Wrap(to.node)) {
            Ok(Outcome::Handle(body)) => body,
            other => panic!("a wrap ends with {other:?}"),
        }
    }

    pub fn send(&mut self, from: WorkerId, to: WorkerId, handle: Handle) {
        self.begin(from, Op::Send(to, vec![handle]));
    }

    pub fn drop(&mut self, worker: WorkerId, handle: Handle) {
        self.begin(worker, Op::Drop(handle));
    }

    /// Sends, and drops at once.
    pub fn pass(&mut self, from: WorkerId, to: WorkerId, handle: Handle) {
        self.send(from, to, handle);
        self.drop(from, handle);
    }

    /// A ticket with an id that no earlier ticket has.
    pub fn ticket(&self, maker: WorkerId, kind: TicketKind, handle: Handle) -> Ticket {
        let id = TicketId { maker, serial: self.oracle.tickets.len() as u64 };
        Ticket { id, kind, handles: vec![handle] }
    }

    pub fn make_ticket(&mut self, maker: WorkerId, kind: TicketKind, handle: Handle) -> Ticket {
        let ticket = self.ticket(maker, kind, handle);
        assert_eq!(self.call(maker, Op::MakeTicket(ticket.clone(), None)), Ok(Outcome::Nothing));
        ticket
    }

    /// Delivers all that is on its way from one worker's node to another's.
    pub fn deliver(&mut self, from: WorkerId, to: WorkerId) {
        self.settle_only(|step| *step == Step::Deliver(from.node, to.node));
    }

    /// Ends a window, and delivers the bookkeeping with all that is ahead of it.
    pub fn flush(&mut self, from: WorkerId, to: WorkerId) {
        self.step(Step::Flush(from.node, to.node));
        self.deliver(from, to);
    }

    /// The worker's node catches up with the log.
    pub fn install(&mut self, worker: WorkerId) {
        self.step(Step::Install(worker.node, self.view().number));
    }

    pub fn expel(&mut self, worker: WorkerId) {
        self.step(Step::Expel(worker.node));
    }

    /// Publishes what the worker's node wants, given this belief. Returns whether it wanted anything.
    pub fn grant(&mut self, worker: WorkerId, health: &Health) -> bool {
        self.step(Step::Propose(worker.node, health.clone()));
        let is_wanted = !self.log.proposal.is_empty();
        if is_wanted {
            self.step(Step::Commit);
        }
        is_wanted
    }

    /// Takes steps until none that is allowed changes anything. No time passes, and no view is made.
    pub fn settle_only(&mut self, allowed: impl Fn(&Step) -> bool) {
        loop {
            let before = fingerprint(self);
            let steps = self.owed_steps().into_iter().filter(&allowed);
            if !steps.into_iter().any(|step| {
                self.step(step);
                fingerprint(self) != before
            }) {
                return;
            }
        }
    }

    /// The same, with the repairs that are allowed too.
    pub fn repair_only(&mut self, allowed: impl Fn(&Step) -> bool) {
        loop {
            self.settle_only(&allowed);
            let Some(step) = self.repair_steps().into_iter().find(&allowed) else { return };
            self.step(step);
        }
    }

    pub fn settle(&mut self) {
        self.settle_only(|_| true);
    }

    /// Settles while nothing gets from one worker's node to another's.
    pub fn settle_with_slow_link(&mut self, from: WorkerId, to: WorkerId) {
        self.settle_only(|step| *step != Step::Deliver(from.node, to.node));
    }

    /// Settles while this worker's node is paused or dead.
    pub fn settle_without(&mut self, worker: WorkerId) {
        self.settle_only(|step| !step.involves(worker.node));
    }

    /// Lets everything finish, timers and repairs too, and checks that nothing hangs or leaks.
    pub fn come_to_rest(&mut self) {
        loop {
            self.settle();
            match self.check_at_rest().unwrap() {
                None | Some(Step::Sweep(_)) => return,
                Some(step) => self.step(step),
            }
        }
    }

    /// The handles that the worker has been given and has not dropped.
    pub fn handles(&self, worker: WorkerId) -> Vec<Handle> {
        self.oracle.handles.iter().filter(|held| held.0 == worker).map(|held| held.1).collect()
    }

    /// The members that have the value's bytes.
    pub fn copies(&self, handle: Handle) -> Vec<NodeId> {
        let ids = self.members().map(|machine| machine.node.id());
        ids.filter(|id| self.has_bytes(*id, handle.value)).collect()
    }

    /// The value's holder list, as its present owner has it.
    pub fn listed(&self, handle: Handle) -> Vec<(NodeId, Holder)> {
        let listing = self
            .view()
            .owner_of(handle.value)
            .and_then(|o| self.node(o).listing(handle.value, &[]));
        listing
            .into_iter()
            .flat_map(|l| l.holders)
            .map(|(node, holder, _)| (node, holder))
            .collect()
    }

    pub fn messages_in_flight(&self) -> usize {
        self.letters.len()
    }

    /// Comes to rest, and asserts that no member has any bytes or any entry in any table.
    pub fn assert_all_freed(&mut self) {
        self.come_to_rest();
        for machine in self.members() {
            let left = (machine.bytes.len(), machine.node.census(&[]).entries);
            assert_eq!(left, (0, 0), "left on {}", machine.node.id());
        }
    }

    /// Asserts that the worker's handle works, and that dropping it frees all that there is.
    pub fn assert_last_holder(&mut self, worker: WorkerId, handle: Handle) {
        self.come_to_rest();
        assert_eq!(self.handles(worker), [handle]);
        assert_eq!(self.fetch(worker, handle), Ok(Vec::new()));
        self.drop(worker, handle);
        self.assert_all_freed();
    }
}
