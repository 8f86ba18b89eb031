//! A worker without the client library, which asks for things at random. Most of what it says is
//! nearly right, because plain nonsense is refused before it gets far.

use std::{
    fs::File,
    io::Write,
    os::{fd::AsFd, unix::net::UnixStream},
    path::Path,
    thread,
    time::Duration,
};

use fastrand::Rng;
use moorings_ipc::{
    Address, Call, Delivery, Failure, Hello, Notice, Outcome, Purpose, Request, VERSION, Welcome,
    frame,
};
use moorings_protocol::{
    CallId, GroupId, Handle, NodeId, Slab, Ticket, TicketId, TicketKind, ValueId, WorkerId,
};
use moorings_shm::{Bellpull, WorkerEnds, WorkerSession, socket};

pub struct Vandal {
    pub id: WorkerId,
    /// Its session's memory.
    pub file: File,
    pub tickets: Vec<Ticket>,
    /// Whether it also asks for room that the program itself would write in.
    pub creates: bool,
    friends: Vec<WorkerId>,
    handles: Vec<Handle>,
    pins: Vec<u64>,
    /// The calls that began a put, and whose allocations it will say that it has written.
    writing: Vec<CallId>,
    calls: u64,
    /// The calls by which it has asked to leave.
    leaves: Vec<CallId>,
    was_let_go: bool,
    ends: WorkerEnds,
    notices: frame::Reader,
    deliveries: frame::Reader,
    _socket: UnixStream,
}

/// Of any magnitude, and often an extreme.
fn number(random: &mut Rng) -> u64 {
    match random.u8(..8) {
        0 => 0,
        1 => u64::MAX,
        2..5 => random.u64(..12),
        _ => random.u64(..) >> random.u8(..64),
    }
}

/// Members, itself and strangers, some of them twice.
fn hosts(seed: u64) -> Vec<NodeId> {
    (0..seed % 5).map(|index| NodeId((seed.wrapping_mul(index) % 7) as u32)).collect()
}

fn seldom(random: &mut Rng) -> bool {
    random.u8(..16) == 0
}

impl Vandal {
    pub fn attach(address: &Path) -> Self {
        let (mut stream, mut hello) = (UnixStream::connect(address).unwrap(), Vec::new());
        frame::encode(
            &Hello { version: VERSION, purpose: Purpose::Work { name: None, replace: false } },
            &mut hello,
        );
        stream.write_all(&hello).unwrap();
        let (mut answer, mut descriptors) = ([0; 1024], Vec::new());
        let len = socket::receive(&stream, &mut answer, &mut descriptors).unwrap();
        let (welcome, _): (Result<Welcome, Failure>, _) =
            frame::decode(&answer[..len]).unwrap().expect("the node has died");
        let [session, _marks, _arena, bell, sleep] = descriptors.try_into().unwrap();
        let id = welcome.unwrap().worker;
        Self {
            id,
            ends: WorkerSession::open(session.as_fd(), Bellpull::open([bell, sleep]).unwrap())
                .unwrap(),
            file: session.into(),
            tickets: Vec::new(),
            creates: false,
            friends: vec![id],
            handles: Vec::new(),
            pins: Vec::new(),
            writing: Vec::new(),
            calls: 0,
            leaves: Vec::new(),
            was_let_go: false,
            notices: frame::Reader::default(),
            deliveries: frame::Reader::default(),
            _socket: stream,
        }
    }

    /// Whether the node has stopped listening to it. A worker that has left can't be expelled too,
    /// but only the node's answer shows that it has left.
    pub fn is_shut_out(&mut self) -> bool {
        self.listen();
        self.was_let_go || self.ends.session.is_expelled()
    }

    /// Whether it is time for another vandal, although the node may not have got that far.
    pub fn is_out(&self) -> bool {
        !self.leaves.is_empty() || self.ends.session.is_expelled()
    }

    pub fn meet(&mut self, friend: WorkerId, ticket: Option<&Ticket>) {
        self.friends.push(friend);
        self.tickets.extend(ticket.cloned());
    }

    pub fn write(&mut self, bytes: &[u8]) {
        _ = self.ends.requests.write(bytes, true);
    }

    /// The node reads these in one batch.
    pub fn ask(&mut self, requests: &[Request]) {
        let mut bytes = Vec::new();
        requests.iter().for_each(|request| frame::encode(request, &mut bytes));
        self.write(&bytes);
    }

    pub fn handles(&mut self) -> Vec<Handle> {
        self.listen();
        self.handles.clone()
    }

    /// `others` are handles that it does not hold.
    pub fn make_a_request(&mut self, random: &mut Rng, others: &[Handle]) {
        self.listen();
        let (handle, body) = (self.handle(random, others), [random.u8(..); 40]);
        let request = match random.u8(..24) {
            _ if self.handles.is_empty() && !seldom(random) => self.call(random, others),
            0..4 => Request::Send {
                staged_as: None,
                to: self.worker(random),
                handles: self.some_handles(random, others).into(),
                body: &body[..random.usize(..40)],
            },
            4 => {
                let at = self.handles.iter().position(|held| *held == handle);
                at.map(|at| self.handles.remove(at));
                Request::Drop(handle)
            }
            5 | 6 => Request::Duplicate(handle),
            7 => Request::Unpin(self.pins.pop().unwrap_or_else(|| number(random))),
            8 | 9 => Request::Abandon(CallId(self.calls.saturating_sub(random.u64(..3)))),
            10 if seldom(random) => {
                Request::Fork(self.pins.iter().copied().chain([number(random)]).collect())
            }
            12 if seldom(random) => Request::NextMark,
            11 if seldom(random) => Request::Written {
                pin: random.choice(&self.pins).copied().unwrap_or_default(),
                bytes: number(random)..number(random),
                sum: Some(moorings_shm::sums::Sum::Plain(number(random)))
                    .filter(|_| random.usize(..3) > 0),
            },
            _ => self.call(random, others),
        };
        self.ask(&[request]);
        if random.bool() {
            thread::sleep(Duration::from_micros(random.u64(..500)));
        }
    }

    fn call(&mut self, random: &mut Rng, others: &[Handle]) -> Request<'static> {
        let (handle, pin) = (self.handle(random, others), random.choice(&self.pins).copied());
        let usable = !self.handles.is_empty() || seldom(random);
        let pin = if seldom(random) && seldom(random) { Some(number(random)) } else { pin };
        let call = match (random.u8(..16), pin) {
            (0, _) => Call::Resolve(Address::Id(self.worker(random))),
            (1, _) => Call::Resolve(Address::Name("/".repeat(random.usize(..300)))),
            (2 | 3, Some(pin)) => Call::Put { pin, site: String::new(), to: hosts(pin) },
            (4, Some(pin)) => Call::Wrap { pin, to: self.worker(random) },
            (5, _) if usable => Call::Resave(handle),
            (6, _) if usable => Call::Fetch { handle, slab: None },
            (7, _) if usable => {
                let end = if seldom(random) { number(random) } else { random.u64(..=handle.size) };
                Call::Fetch { handle, slab: Some(Slab::range(random.u64(..=end)..end)) }
            }
            (8, _) if self.calls.is_multiple_of(3) => Call::Secure(hosts(self.calls)),
            (8, _) => Call::Flush(self.some_workers(random)),
            (9 | 10, _) => {
                let ticket = self.ticket(random, others);
                self.tickets.push(ticket.clone());
                Call::MakeTicket {
                    required: number(random) as usize,
                    ticket,
                    ttl: random.bool().then(|| Duration::from_secs(number(random))),
                }
            }
            (11 | 12, _) => Call::Load {
                ticket: self.forged_ticket(random, others),
                required: number(random) as usize,
            },
            (13, _) => Call::Cancel(self.forged_ticket(random, others)),
            (14, _) if seldom(random) => Call::Leave(hosts(self.calls)),
            // Never so much as to fill the store, which any worker may do by right.
            _ if self.creates && random.u8(..3) == 0 => match seldom(random) {
                true => Call::Create { len: number(random) | 1 << 40 },
                false => Call::Create { len: number(random) % 20_000 },
            },
            _ if seldom(random) => Call::Allocate { len: number(random) | 1 << 40 },
            (15, _) if random.bool() => Call::AllocateAndPut {
                tried_for: self.calls.is_multiple_of(2).then_some(std::time::Duration::ZERO),
                to: hosts(self.pins.len() as u64),
                len: number(random) % 20_000,
                put: match seldom(random) {
                    true => CallId(self.calls + random.u64(..4)),
                    false => CallId(u64::MAX - random.u64(..1000)),
                },
                site: String::new(),
            },
            _ => Call::Allocate { len: number(random) % 20_000 },
        };
        self.calls += u64::from(!(seldom(random) && seldom(random)));
        self.leaves.extend(matches!(call, Call::Leave(_)).then_some(CallId(self.calls)));
        if matches!(call, Call::AllocateAndPut { .. }) && !seldom(random) {
            self.writing.push(CallId(self.calls));
        }
        Request::Call(CallId(self.calls), call)
    }

    fn listen(&mut self) {
        _ = self.ends.notices.read(self.notices.buffer());
        while let Ok(Some(notice)) = self.notices.take() {
            match notice {
                Notice::Done(call, Ok(Outcome::Nothing)) => {
                    self.was_let_go |= self.leaves.contains(&call);
                }
                Notice::Done(call, Ok(Outcome::Pinned(pin))) => {
                    self.pins.push(pin.id);
                    if self.writing.contains(&call) && pin.len > 0 {
                        let (pin, len) = (pin.id, pin.len);
                        self.ask(&[Request::Written { pin, bytes: 0..len, sum: None }]);
                    }
                }
                Notice::Done(_, Ok(Outcome::Handle(handle))) => self.handles.push(handle),
                _ => {}
            }
        }
        _ = self.ends.deliveries.read(self.deliveries.buffer());
        while let Ok(Some(Delivery::Message { handles, .. })) = self.deliveries.take() {
            self.handles.extend(handles);
        }
    }

    fn worker(&self, random: &mut Rng) -> WorkerId {
        match random.u8(..8) {
            0 => WorkerId { node: NodeId(number(random) as u32), index: number(random) as u32 },
            1 => WorkerId { node: NodeId(random.u32(..4)), index: random.u32(..3) },
            _ => *random.choice(&self.friends).unwrap(),
        }
    }

    fn some_workers(&self, random: &mut Rng) -> Vec<WorkerId> {
        (0..random.u8(..4)).map(|_| self.worker(random)).collect()
    }

    fn handle(&self, random: &mut Rng, others: &[Handle]) -> Handle {
        match random.choice(&self.handles) {
            Some(held) if random.u8(..64) > 0 => *held,
            _ => self.forged_handle(random, others),
        }
    }

    fn some_handles(&self, random: &mut Rng, others: &[Handle]) -> Vec<Handle> {
        let count = if self.handles.is_empty() { 0 } else { random.u8(..3) };
        (0..count).map(|_| self.handle(random, others)).collect()
    }

    fn forged_handle(&self, random: &mut Rng, others: &[Handle]) -> Handle {
        let value = ValueId::new(GroupId(number(random) as u32), number(random));
        let known = if random.bool() { others } else { &self.handles };
        let made_up = Handle { value, size: number(random), is_body: false };
        let mut handle = random.choice(known).copied().unwrap_or(made_up);
        match random.u8(..10) {
            0 => handle.size = number(random),
            1 => handle.size ^= 1,
            2 if seldom(random) => handle.is_body ^= true,
            3 => handle.value = value,
            // A value that is about to be put.
            4 => {
                handle.value =
                    ValueId::new(handle.value.group(), handle.value.serial() + random.u64(..20))
            }
            _ => {}
        }
        handle
    }

    fn ticket(&self, random: &mut Rng, others: &[Handle]) -> Ticket {
        let maker = if seldom(random) { self.worker(random) } else { self.id };
        let kind = match random.u8(..4) {
            0 => TicketKind::Open,
            1 => TicketKind::Reusable,
            _ => TicketKind::Addressed(self.some_workers(random)),
        };
        let id = TicketId { maker, serial: number(random) };
        Ticket { id, kind, handles: self.some_handles(random, others) }
    }

    fn forged_ticket(&self, random: &mut Rng, others: &[Handle]) -> Ticket {
        let fresh = self.ticket(random, others);
        let mut ticket = random.choice(&self.tickets).cloned().unwrap_or_else(|| fresh.clone());
        match random.u8(..6) {
            0 => ticket.kind = fresh.kind,
            1 => ticket.handles.push(self.forged_handle(random, others)),
            2 => ticket.handles = vec![self.forged_handle(random, others)],
            _ => {}
        }
        ticket
    }
}
