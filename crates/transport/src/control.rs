//! The connections that carry the cluster's log. They are apart from the links, and need no identity.
//!
//! A packet arrives whole or not at all, and nobody is told which. Whoever sends it must ask again.
//! So a connection that is in any doubt is simply closed, and the next packet dials a new one.
//!
//! Invariant: what waits to be sent on one connection, and all that has arrived and has not been
//! dropped, are both bounded.

use std::{
    collections::HashMap,
    io,
    ops::Deref,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use rustix::net::sockopt;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, BufReader},
    net::tcp::{ReadHalf, WriteHalf},
    sync::{OwnedSemaphorePermit, Semaphore, mpsc},
    time::sleep,
};

use crate::{
    Event, Shared,
    channel::Channel,
    handshake::{Failure, Greeting, Purpose, Session, TIME_LIMIT},
    lock,
    seal::{Seals, TAG_BYTES, Tag},
    socket::{self, unless_late, within},
    wire::garbled,
};

pub const MOST_PACKET_BYTES: usize = 16 << 20;
/// For each connection's packets to send, and for all the packets that have arrived.
const QUEUE_BYTES: usize = 2 * MOST_PACKET_BYTES;
/// What a packet counts for there, beyond its bytes. So no queue holds more than 8,192.
const OVERHEAD_BYTES: usize = 4 << 10;
const MOST_WRITTEN_AT_ONCE: usize = 256 << 10;

/// For the peer's kernel to acknowledge bytes. After a cut, TCP would wait for up to two minutes.
const ACKNOWLEDGED_WITHIN_MS: u32 = 2000;
/// Long enough for one lost packet to be sent again. Later tries of TCP's own come too far apart.
const CONNECT_WITHIN: Duration = Duration::from_millis(1500);
const FIRST_REDIAL: Duration = Duration::from_millis(20);
const SLOWEST_REDIAL: Duration = Duration::from_millis(320);
/// An address that has been sent nothing for this long is forgotten.
const IDLE_LIMIT: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Route {
    /// The connection that this node dials to that `host:port`.
    Address(String),
    /// One that another has dialled. No number is used twice.
    Caller(u64),
}

#[derive(Debug)]
pub enum ControlEvent {
    Packet(Route, Packet),
    /// The connection has ended, for whatever reason.
    HungUp(Route),
    Dialled {
        address: String,
        outcome: Result<(), DialFailure>,
    },
}

#[derive(Clone, Debug)]
pub struct DialFailure {
    pub cause: String,
    /// A node is there, but has another secret, version or `--encrypt-values`.
    pub is_refusal: bool,
    /// The machine says that nothing listens there.
    pub is_closed: bool,
}

/// It takes room in its queue until it is dropped.
#[derive(Debug)]
pub struct Packet {
    bytes: Vec<u8>,
    _room: OwnedSemaphorePermit,
}

impl Deref for Packet {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes
    }
}

pub struct Connections {
    outboxes: Mutex<HashMap<Route, Outbox>>,
    room_for_arrivals: Arc<Semaphore>,
    callers: AtomicU64,
}

impl Default for Connections {
    fn default() -> Self {
        let (outboxes, callers) = Default::default();
        Self { outboxes, room_for_arrivals: Semaphore::new(QUEUE_BYTES).into(), callers }
    }
}

struct Outbox {
    packets: mpsc::UnboundedSender<Packet>,
    room: Arc<Semaphore>,
}

type Queue = mpsc::UnboundedReceiver<Packet>;

impl Outbox {
    fn new() -> (Self, Queue) {
        let (packets, queue) = mpsc::unbounded_channel();
        (Self { packets, room: Semaphore::new(QUEUE_BYTES).into() }, queue)
    }
}

fn room_for(len: usize) -> u32 {
    (len + OVERHEAD_BYTES) as u32
}

pub fn send(shared: &Arc<Shared>, to: Route, bytes: Vec<u8>) {
    if bytes.len() > MOST_PACKET_BYTES {
        return tracing::warn!("a packet of the log is too long to send: {} bytes", bytes.len());
    }
    let mut outboxes = lock(&shared.control.outboxes);
    if let Route::Address(address) = &to
        && !outboxes.contains_key(&to)
    {
        let (outbox, queue) = Outbox::new();
        outboxes.insert(to.clone(), outbox);
        shared.control_runtime.spawn(keep_dialling(shared.clone(), address.clone(), queue));
    }
    if let Some(Outbox { packets, room }) = outboxes.get(&to)
        && let Ok(room) = room.clone().try_acquire_many_owned(room_for(bytes.len()))
    {
        _ = packets.send(Packet { bytes, _room: room });
    }
}

/// Serves a connection that another node has dialled.
pub async fn answer(shared: Arc<Shared>, channel: Channel) {
    let (number, (outbox, mut queue)) =
        (shared.control.callers.fetch_add(1, Relaxed), Outbox::new());
    let route = Route::Caller(number);
    lock(&shared.control.outboxes).insert(route.clone(), outbox);
    exchange(&shared, channel, &route, None, &mut queue).await;
    lock(&shared.control.outboxes).remove(&route);
}

/// Dials whenever there is a packet and no connection.
async fn keep_dialling(shared: Arc<Shared>, address: String, mut queue: Queue) {
    let (route, mut pause) = (Route::Address(address.clone()), FIRST_REDIAL);
    let report = |outcome| {
        let address = address.clone();
        (shared.on_event)(Event::Control(ControlEvent::Dialled { address, outcome }));
    };
    while let Some(first) = next_packet(&route, &mut queue).await {
        match dial(&shared, &address).await {
            Ok(channel) => {
                report(Ok(()));
                exchange(&shared, channel, &route, Some(first), &mut queue).await;
                pause = FIRST_REDIAL;
            }
            Err(failure) => {
                shared.complaints.make(&address, &failure);
                let is_refusal = matches!(
                    failure,
                    Failure::WrongSecret | Failure::WrongVersion | Failure::WrongEncryption
                );
                let is_closed = matches!(&failure, Failure::Network(it) if it.kind() == std::io::ErrorKind::ConnectionRefused);
                report(Err(DialFailure { cause: failure.to_string(), is_refusal, is_closed }));
                // Their senders will have had newer things to say by the next try.
                while queue.try_recv().is_ok() {}
                pause = SLOWEST_REDIAL.min(pause * 2);
            }
        }
        sleep(pause).await;
    }
    lock(&shared.control.outboxes).remove(&route);
}

/// `None` once an address has been idle for too long.
async fn next_packet(route: &Route, queue: &mut Queue) -> Option<Packet> {
    match route {
        Route::Address(_) => unless_late(IDLE_LIMIT, queue.recv()).await?,
        Route::Caller(_) => queue.recv().await,
    }
}

async fn dial(shared: &Shared, address: &str) -> Result<Channel, Failure> {
    let remotes = socket::recall(shared, address, TIME_LIMIT).await?;
    let socket = within(CONNECT_WITHIN, socket::connect_to_any(shared, remotes)).await?;
    let handshake = Session::open(shared, socket, Greeting::as_nobody(shared, Purpose::Control));
    Ok(unless_late(TIME_LIMIT, handshake).await.ok_or(Failure::TimedOut)??.into_channel())
}

async fn exchange(
    shared: &Shared,
    channel: Channel,
    route: &Route,
    first: Option<Packet>,
    queue: &mut Queue,
) {
    let Ok((mut socket, sending, receiving)) = channel.into_parts() else {
        return (shared.on_event)(Event::Control(ControlEvent::HungUp(route.clone())));
    };
    _ = sockopt::set_tcp_user_timeout(&socket, ACKNOWLEDGED_WITHIN_MS);
    let (reader, writer) = socket.split();
    let outcome = tokio::select! {
        outcome = read_packets(shared, reader, receiving, route) => outcome,
        outcome = write_packets(writer, sending, route, first, queue) => outcome,
    };
    (shared.on_event)(Event::Control(ControlEvent::HungUp(route.clone())));
    if let Err(error) = outcome {
        let peer = match route {
            Route::Address(address) => address,
            Route::Caller(_) => "a caller",
        };
        shared.complaints.make(peer, &error.into());
    }
}

/// Each packet is two sealed runs: its length, and its bytes. So no length is trusted unchecked.
async fn write_packets(
    mut socket: WriteHalf<'_>,
    mut seals: Seals,
    route: &Route,
    mut next: Option<Packet>,
    queue: &mut Queue,
) -> io::Result<()> {
    loop {
        let mut sealed = Vec::new();
        while let Some(packet) = next.take() {
            for run in [&(packet.len() as u32).to_le_bytes()[..], &packet] {
                let start = sealed.len();
                sealed.resize(start + run.len(), 0);
                let tag = seals.encrypt(run, &mut sealed[start..]);
                sealed.extend(tag);
            }
            next = (sealed.len() < MOST_WRITTEN_AT_ONCE).then(|| queue.try_recv().ok()).flatten();
        }
        socket.write_all(&sealed).await?;
        drop(sealed);
        next = next_packet(route, queue).await;
        if next.is_none() {
            return Ok(());
        }
    }
}

async fn read_packets(
    shared: &Shared,
    socket: ReadHalf<'_>,
    mut seals: Seals,
    route: &Route,
) -> io::Result<()> {
    let mut socket = BufReader::new(socket);
    let mut read_run = async |run: &mut [u8]| {
        let mut tag: Tag = [0; TAG_BYTES];
        socket.read_exact(run).await?;
        socket.read_exact(&mut tag).await?;
        seals.decrypt(run, &tag)
    };
    loop {
        let mut len = [0; 4];
        read_run(&mut len).await?;
        let len = u32::from_le_bytes(len) as usize;
        if len > MOST_PACKET_BYTES {
            return Err(garbled("a packet of the log was too long"));
        }
        let mut bytes = vec![0; len];
        read_run(&mut bytes).await?;
        // Only now, or a peer that stalls in the middle of a packet would hold up all the others.
        let room = shared.control.room_for_arrivals.clone().acquire_many_owned(room_for(len));
        let packet = Packet { bytes, _room: room.await.map_err(io::Error::other)? };
        (shared.on_event)(Event::Control(ControlEvent::Packet(route.clone(), packet)));
    }
}
