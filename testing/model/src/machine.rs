//! One real node, and as much of a driver as it needs: which bytes it has, and which it is pulling.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    sync::Arc,
    time::Duration,
};

use moorings_protocol::{
    CallId, Change, Event, Handle, Health, Message, Misuse, Node, NodeId, Purpose, Ticket,
    TicketId, TicketKind, Time, ValueId, View, WorkerId,
};

use crate::{fingerprint, shared::Shared};

/// Every value has this size, which is too small to be hurried.
const SIZE: u64 = 1000;

/// How many effects a thread remembers, at some 10 KB each.
const REMEMBERED: usize = 16_384;

/// An owner forgets within this long that a member had no room.
const LONG_WAIT: Duration = Duration::from_secs(61);

/// What a worker can do. These name only outer handles, and their nests go with them.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Op {
    /// With the handles that go inside the value.
    Put(Vec<Handle>),
    /// A put with nothing inside, aimed at these hosts.
    PutTo(Vec<NodeId>),
    /// A put that is aimed at this worker, and sent to it at once.
    PutAndSend(WorkerId),
    /// Makes a long body for this host.
    Wrap(NodeId),
    Send(WorkerId, Vec<Handle>),
    /// Waits until what was sent to this worker has reached its host.
    FlushMail(WorkerId),
    Drop(Handle),
    Fetch(Handle),
    MakeTicket(Ticket, Option<Duration>),
    Load(Ticket),
    /// The cancel that a worker owes once its node has answered its load of an open ticket.
    Spend(Ticket),
    Cancel(Ticket),
    Abandon(CallId),
    Exit,
}

impl Op {
    pub(crate) fn is_put(&self) -> bool {
        matches!(self, Self::Put(_) | Self::PutTo(_) | Self::PutAndSend(_))
    }
}

/// A message, and the view in which it was made.
pub(crate) type Letter = Shared<(u64, Message)>;

#[derive(Hash)]
pub(crate) enum Input<'a> {
    /// With the nest of the op's handles.
    Work(WorkerId, CallId, &'a Op, &'a [Handle]),
    /// The worker lets go of the nest of a call that has failed.
    Release(WorkerId, &'a [Handle]),
    Receive(NodeId, &'a Letter),
    Flush(NodeId),
    Install(&'a Shared<Arc<View>>),
    Pulled(ValueId),
    NoRoom(ValueId),
    Evict(ValueId),
    OpenGroup(NodeId),
    NextTimer,
    Wait,
    CancelHere(TicketId),
}

#[derive(Clone, Debug, Hash)]
pub(crate) struct Machine {
    pub node: Node,
    pub bytes: BTreeSet<ValueId>,
    /// The sources of each value that is being pulled, and why. Bytes that came with a parcel, and
    /// wait for room, have this node as their source.
    pub pulls: BTreeMap<ValueId, (Vec<NodeId>, Purpose)>,
    pub now: Time,
    /// How much of that time was spent in long waits.
    pub waited: Duration,
}

/// All that follows from giving one machine one input.
pub(crate) struct Effect {
    pub machine: Shared<Machine>,
    /// The node called it misuse, must first catch up with the message's view, or had no such ticket.
    pub refused: bool,
    pub letters: Vec<(NodeId, Letter)>,
    pub for_workers: Vec<Event>,
}

/// Each different thing that a node could be led to ask for, and a belief that leads it there.
pub(crate) type Alarms = Rc<[(Health, Vec<Change>)]>;

thread_local! {
    static EFFECTS: RefCell<ahash::AHashMap<u64, Rc<Effect>>> = RefCell::default();
    static ALARMS: RefCell<ahash::AHashMap<u64, Alarms>> = RefCell::default();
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

/// Tries every set of peers as the unheard, with each of them or all or none as the silent, and
/// leaves out what the node would ask for anyway.
pub(crate) fn alarms(machine: &Shared<Machine>) -> Alarms {
    let work_out = || {
        let node = &machine.node;
        let peers: Vec<NodeId> =
            node.view().members.keys().copied().filter(|peer| *peer != node.id()).collect();
        let mut found = vec![(Health::default(), node.wanted_changes(&Health::default()))];
        for mask in 0..1u32 << peers.len() {
            let chosen = (0..peers.len()).filter(|index| mask >> index & 1 == 1);
            let unheard: BTreeSet<NodeId> = chosen.map(|index| peers[index]).collect();
            let alone = unheard.iter().map(|peer| BTreeSet::from([*peer]));
            let silents: BTreeSet<_> = alone.chain([BTreeSet::new(), unheard.clone()]).collect();
            for (silent, is_isolated) in silents.iter().flat_map(|s| [(s, false), (s, true)]) {
                let health = Health {
                    unheard: unheard.clone(),
                    silent: silent.clone(),
                    is_isolated,
                    ..Health::default()
                };
                let changes = node.wanted_changes(&health);
                if found.iter().all(|(_, known)| *known != changes) {
                    found.push((health, changes));
                }
            }
        }
        found.split_off(1).into()
    };
    ALARMS.with_borrow_mut(|alarms| {
        if alarms.len() >= REMEMBERED {
            alarms.clear();
        }
        alarms.entry(fingerprint(machine)).or_insert_with(work_out).clone()
    })
}

/// A walk seldom comes back to a state, and is quicker if it uses the same memory again.
pub(crate) fn forget_effects() {
    EFFECTS.with_borrow_mut(|effects| effects.clear());
}

impl Machine {
    pub fn new(mut node: Node, bytes: BTreeSet<ValueId>, now: Time) -> Self {
        node.advance(now);
        Self { node, bytes, pulls: BTreeMap::new(), now, waited: now }
    }

    fn run(mut self, input: &Input) -> Effect {
        let refused = !self.accepts(input);
        let (mut letters, mut for_workers) = (Vec::new(), Vec::new());
        while let Some(event) = self.node.poll_event() {
            match event {
                Event::Send { to, view, message } => {
                    letters.push((to, Shared::new((view, message))));
                }
                Event::Adopt { value, .. } => _ = self.bytes.insert(value),
                Event::Pull { value, sources, purpose, .. } => {
                    _ = self.pulls.insert(value, (sources, purpose))
                }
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
            Input::Work(worker, call, op, nest) => {
                return work(node, worker, call, op.clone(), nest).is_ok();
            }
            Input::Release(worker, nest) => return release(node, worker, nest).is_ok(),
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
            Input::NoRoom(value) => match self.pulls.get(&value) {
                Some((_, Purpose::Prefetch)) => node.evict(value),
                _ => node.no_room(value),
            },
            Input::Evict(value) => node.evict(value),
            Input::OpenGroup(backup) => return node.open_group(&[backup].into()),
            Input::NextTimer => {
                self.now = node.next_timer().map_or(self.now, |at| at.max(self.now));
                node.advance(self.now);
            }
            Input::Wait => {
                (self.now, self.waited) = (self.now + LONG_WAIT, self.waited + LONG_WAIT);
                node.advance(self.now);
            }
            Input::CancelHere(ticket) => return node.cancel_here(ticket),
        }
        true
    }
}

/// A put or a fetch holds the nest once more, for the handles that it will end with.
fn work(
    node: &mut Node,
    worker: WorkerId,
    call: CallId,
    op: Op,
    nest: &[Handle],
) -> Result<(), Misuse> {
    if matches!(op, Op::Put(_) | Op::Fetch(_)) {
        nest.iter().try_for_each(|handle| node.duplicate(worker, *handle))?;
    }
    let whole =
        |ticket: &Ticket| Ticket { handles: [&ticket.handles, nest].concat(), ..ticket.clone() };
    match op {
        Op::Put(_) => node.put(worker, call, SIZE)?,
        Op::PutTo(consumers) => node.put_to(worker, call, SIZE, &consumers)?,
        Op::PutAndSend(to) => {
            let pledge = Handle { value: ValueId::pledge(call), size: SIZE, is_body: false };
            node.pledge(worker, call)?;
            node.put_to(worker, call, SIZE, &[to.node])?;
            node.send(worker, to, vec![pledge], vec![1])?;
            node.drop_handle(worker, pledge)?;
        }
        Op::Wrap(host) => node.wrap(worker, call, SIZE, WorkerId { node: host, index: 0 })?,
        Op::Send(to, outer) => {
            node.send(worker, to, [&outer, nest].concat(), vec![outer.len() as u8])?;
        }
        Op::FlushMail(to) => node.flush_mail(worker, call, &[to])?,
        Op::Drop(handle) => release(node, worker, &[&[handle], nest].concat())?,
        Op::Fetch(handle) => node.fetch(worker, call, handle)?,
        Op::MakeTicket(ticket, ttl) => {
            node.make_ticket(worker, call, whole(&ticket), ticket.handles.len(), ttl)?;
        }
        Op::Load(ticket) => {
            node.load(worker, call, whole(&ticket), ticket.handles.len())?;
            // A load that finds the worker's share has ended already.
            if matches!(ticket.kind, TicketKind::Addressed(_)) {
                node.cancel_share(worker, ticket.id);
            }
        }
        Op::Spend(ticket) | Op::Cancel(ticket) => node.cancel(worker, call, whole(&ticket))?,
        Op::Abandon(call) => node.abandon(worker, call),
        Op::Exit => node.remove_worker(worker),
    }
    Ok(())
}

fn release(node: &mut Node, worker: WorkerId, handles: &[Handle]) -> Result<(), Misuse> {
    handles.iter().try_for_each(|handle| node.drop_handle(worker, *handle))
}
