//! One real node, and as much of a driver as it needs: which bytes it has, and which it is pulling.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    sync::Arc,
    time::Duration,
};

use moorings_protocol::{
    CallId, Event, Handle, Message, Misuse, Node, NodeId, Ticket, TicketId, ValueId, View, WorkerId,
};

use crate::{fingerprint, shared::Shared};

/// Every value has this size, which is too small to be hurried.
const SIZE: u64 = 1000;

/// How many effects a thread remembers, at some 10 KB each.
const REMEMBERED: usize = 16_384;

/// What a worker can do.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Op {
    /// With the handles that go inside the value.
    Put(Vec<Handle>),
    Resave(Handle),
    Wrap,
    Send(WorkerId, Vec<Handle>),
    /// Waits until what was sent to this worker has reached its host.
    FlushMail(WorkerId),
    Drop(Handle),
    Fetch(Handle),
    Carry(Handle),
    MakeTicket(Ticket, Option<Duration>),
    Load(Ticket),
    Cancel(Ticket),
    Abandon(CallId),
    Exit,
}

/// A message, and the view in which it was made.
pub(crate) type Letter = Shared<(u64, Message)>;

#[derive(Hash)]
pub(crate) enum Input<'a> {
    Work(WorkerId, CallId, &'a Op),
    Receive(NodeId, &'a Letter),
    Flush(NodeId),
    Install(&'a Shared<Arc<View>>),
    Pulled(ValueId),
    Lacks { value: ValueId, source: NodeId, view: u64 },
    NoRoom(ValueId),
    Evict(ValueId),
    NextTimer,
    PassOver,
    CancelHere(TicketId),
}

#[derive(Clone, Debug, Hash)]
pub(crate) struct Machine {
    pub node: Node,
    pub bytes: BTreeSet<ValueId>,
    /// The sources of each value that is being pulled.
    pub pulls: BTreeMap<ValueId, Vec<NodeId>>,
}

/// All that follows from giving one machine one input.
pub(crate) struct Effect {
    pub machine: Shared<Machine>,
    /// The node called it misuse, or must first catch up with the message's view.
    pub refused: bool,
    pub letters: Vec<(NodeId, Letter)>,
    pub for_workers: Vec<Event>,
}

thread_local! {
    static EFFECTS: RefCell<ahash::AHashMap<u64, Rc<Effect>>> = RefCell::default();
}

/// A node is a pure function, and a search gives the same node the same input a great many times.
pub(crate) fn effect(machine: &Shared<Machine>, input: &Input) -> Rc<Effect> {
    EFFECTS.with_borrow_mut(|effects| {
        if effects.len() >= REMEMBERED {
            effects.clear();
        }
        let key = fingerprint(&(machine, input));
        effects.entry(key).or_insert_with(|| Rc::new(Machine::clone(machine).run(input))).clone()
    })
}

/// A walk seldom comes back to a state, and is quicker if it uses the same memory again.
pub(crate) fn forget_effects() {
    EFFECTS.with_borrow_mut(|effects| effects.clear());
}

impl Machine {
    fn run(mut self, input: &Input) -> Effect {
        let refused = !self.accepts(input);
        let (mut letters, mut for_workers) = (Vec::new(), Vec::new());
        while let Some(event) = self.node.poll_event() {
            match event {
                Event::Send { to, view, message } => {
                    letters.push((to, Shared::new((view, message))));
                }
                Event::Adopt { value, .. } => _ = self.bytes.insert(value),
                Event::Pull { value, sources, .. } => _ = self.pulls.insert(value, sources),
                Event::Discard(value) => {
                    self.bytes.remove(&value);
                    self.pulls.remove(&value);
                }
                event => for_workers.push(event),
            }
        }
        Effect { machine: Shared::new(self), refused, letters, for_workers }
    }

    fn accepts(&mut self, input: &Input) -> bool {
        let node = &mut self.node;
        match *input {
            Input::Work(worker, call, op) => return work(node, worker, call, op.clone()).is_ok(),
            Input::Receive(from, letter) => {
                return node.receive(from, letter.0, letter.1.clone()).is_ok();
            }
            Input::Flush(to) => node.flush(to),
            Input::Install(view) => node.install(Arc::clone(view)),
            Input::Pulled(value) => {
                self.pulls.remove(&value);
                self.bytes.insert(value);
                node.pulled(value);
            }
            Input::Lacks { value, source, view } => node.source_lacks(value, source, view),
            Input::NoRoom(value) => node.no_room(value),
            Input::Evict(value) => node.evict(value),
            Input::NextTimer => _ = node.next_timer().map(|at| node.advance(at)),
            Input::PassOver => node.pass_over_silent_backups(Duration::ZERO),
            Input::CancelHere(ticket) => _ = node.cancel_here(ticket),
        }
        true
    }
}

fn work(node: &mut Node, worker: WorkerId, call: CallId, op: Op) -> Result<(), Misuse> {
    match op {
        Op::Put(inner) => node.put(worker, call, SIZE, inner)?,
        Op::Resave(handle) => node.resave(worker, call, handle)?,
        Op::Wrap => node.wrap(worker, call, SIZE)?,
        Op::Send(to, handles) => node.send(worker, to, handles, Vec::new())?,
        Op::FlushMail(to) => node.flush_mail(worker, call, &[to])?,
        Op::Drop(handle) => node.drop_handle(worker, handle)?,
        Op::Fetch(handle) => node.fetch(worker, call, handle)?,
        Op::Carry(handle) => node.carry(worker, handle)?,
        Op::MakeTicket(ticket, ttl) => node.make_ticket(worker, call, ticket, ttl)?,
        Op::Load(ticket) => node.load(worker, call, ticket)?,
        Op::Cancel(ticket) => node.cancel(worker, call, ticket)?,
        Op::Abandon(call) => node.abandon(worker, call),
        Op::Exit => node.remove_worker(worker),
    }
    Ok(())
}
