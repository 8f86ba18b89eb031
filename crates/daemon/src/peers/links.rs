//! The TCP connections under the protocol's links.
//!
//! Either end dials when it has something to say and no working connection. Each reads from every
//! connection that it has and writes on the newest. The link itself sorts out the repeats.

use std::{
    collections::{BTreeMap, VecDeque},
    io::{self, Write},
    mem::take,
    sync::Arc,
    time::Duration,
};

use moorings_protocol::{
    Host, NodeId, RUN, Time,
    wire::{self, Frame},
};
use moorings_shm::socket;
use moorings_transport::{LinkStream, Transport};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tracing::{debug, info, warn};

use crate::{
    pacing::Share,
    peers::{self, redials::Redials},
    poller::{Poller, Source},
};

/// With no acknowledgement for this long, a new connection is tried. After a partition, TCP would
/// otherwise go on waiting for up to two minutes.
const STALL_LIMIT: Duration = Duration::from_secs(2);
/// If new connections come up and bring none either, the oldest frame may just need longer. Each would
/// start it again, so that limit then doubles, up to this many times.
const MOST_DOUBLINGS: u32 = 6;
/// And after this long, another path is looked for. An acknowledgement may wait for the window, and a
/// detour should be there before the protocol gives up on the peer and starts to copy its values.
const DOUBT_AFTER: Duration = Duration::from_millis(750);
/// Beyond a mesh, at a link that only waits.
const BETWEEN_LOOKS: Duration = Duration::from_millis(250);
const FIRST_REDIAL: Duration = Duration::from_millis(10);
const SLOWEST_REDIAL: Duration = Duration::from_millis(500);

/// Writing to every peer takes over a millisecond. So each turn writes this many of its own links,
/// and as many of those left over, and a lone message does not wait behind a burst.
const WRITES_PER_TURN: usize = 3;

const READ_BYTES: usize = 64 << 10;

pub struct Links {
    transport: Arc<Transport>,
    poller: Poller,
    connections: FxHashMap<u32, Connection>,
    routes: FxHashMap<NodeId, Route>,
    /// Links with bytes from this turn, and with bytes from earlier turns.
    fresh: Vec<NodeId>,
    backlog: VecDeque<NodeId>,
    /// Links that a blocked worker is waiting for.
    urgent: Vec<NodeId>,
    /// Connections that had more to read than a turn has time for, and whether each has closed.
    unread: BTreeMap<u32, bool>,
    next_id: u32,
    scratch: Vec<u8>,
    /// The earliest time at which [`Self::mend`] can have anything to do.
    mend_at: Option<Time>,
    redials_of_away: Redials,
    redials_of_busy: Redials,
}

struct Connection {
    peer: NodeId,
    stream: LinkStream,
    dialed: bool,
    opened_at: Time,
    /// The start of a frame whose end has not arrived.
    partial: Vec<u8>,
}

#[derive(Default)]
struct Route {
    /// The connection that is written on.
    current: Option<u32>,
    dialing: bool,
    dial_after: Time,
    redial: Duration,
    acknowledged: u64,
    /// Since when an acknowledgement has been awaited without progress.
    quiet_since: Option<Time>,
    /// How many connections have replaced a stalled one since the last acknowledgement.
    vain_connections: u32,
    blocked: bool,
}

impl Route {
    fn may_dial(&self, now: Time) -> bool {
        !self.dialing && self.dial_after <= now
    }

    fn stall_limit(&self) -> Duration {
        STALL_LIMIT * (1 << self.vain_connections.min(MOST_DOUBLINGS))
    }
}

/// A connection that is out of the table while it is read, since handling a frame can lead anywhere.
pub struct Reading {
    id: u32,
    connection: Connection,
    scratch: Vec<u8>,
    acknowledged: u64,
    /// The latest bytes were the middle of a long frame.
    is_amid_a_frame: bool,
    /// If its share of the turn ran out, whether it was to be read to the end.
    unfinished: Option<bool>,
}

impl Links {
    pub fn new(transport: Arc<Transport>, poller: Poller) -> Self {
        Self {
            transport,
            poller,
            connections: FxHashMap::default(),
            routes: FxHashMap::default(),
            fresh: Vec::new(),
            backlog: VecDeque::new(),
            urgent: Vec::new(),
            unread: BTreeMap::new(),
            next_id: 0,
            scratch: Vec::new(),
            mend_at: None,
            redials_of_away: Redials::OF_AWAY,
            redials_of_busy: Redials::OF_BUSY,
        }
    }

    pub fn mend_at(&self) -> Option<Time> {
        self.mend_at
    }

    pub fn has_backlog(&self) -> bool {
        !self.backlog.is_empty() || !self.fresh.is_empty() || !self.unread.is_empty()
    }

    /// Each must be read again, since nothing more may arrive to say so.
    pub fn take_unread(&mut self) -> BTreeMap<u32, bool> {
        take(&mut self.unread)
    }

    pub fn forget(&mut self, peer: NodeId) {
        self.routes.remove(&peer);
        self.urgent.retain(|other| *other != peer);
        self.connections.retain(|_, connection| connection.peer != peer);
    }

    pub fn forget_all(&mut self) {
        *self = Self::new(self.transport.clone(), self.poller.clone());
    }

    pub fn on_connected(
        &mut self,
        me: NodeId,
        peer: NodeId,
        dialed: bool,
        stream: LinkStream,
        host: &mut Host,
        now: Time,
    ) {
        if !host.node().is_some_and(|node| node.id() == me && !node.view().has_expelled(peer)) {
            return;
        }
        let route = self.routes.entry(peer).or_default();
        route.dialing &= !dialed;
        self.next_id = self.next_id.wrapping_add(1);
        let id = self.next_id;
        if self.poller.watch(stream.socket(), Source::Link(id)).is_err() {
            return;
        }
        self.connections.retain(|_, old| (old.peer, old.dialed) != (peer, dialed));
        // When both ends dial at once, both settle on the lower id's, so that TCP's own
        // acknowledgements ride on the traffic that comes back.
        let keeps_current = route
            .current
            .and_then(|id| self.connections.get(&id))
            .is_some_and(|c| c.dialed == (me < peer) && now < c.opened_at + STALL_LIMIT / 2);
        let connection = Connection { peer, stream, dialed, opened_at: now, partial: Vec::new() };
        self.connections.insert(id, connection);
        if !keeps_current {
            if route.quiet_since.is_some_and(|since| now > since + STALL_LIMIT) {
                info!("the link with {peer} had stalled, and has reconnected");
                route.vain_connections += 1;
            }
            (route.current, route.quiet_since, route.blocked) = (Some(id), None, false);
            host.reconnected(peer);
        }
    }

    pub fn on_dial_failed(&mut self, peer: NodeId, host: &mut Host) {
        if let Some(route) = self.routes.get_mut(&peer) {
            (route.dialing, self.mend_at) = (false, Some(Time::ZERO));
            host.suspect(peer);
        }
    }

    /// A dial that is under way takes the new path by itself.
    pub fn on_new_path(&mut self, peer: NodeId, host: &Host, now: Time) {
        if let Some(route) = self.routes.get_mut(&peer) {
            route.dial_after = now;
            self.dial(peer, host, now);
        }
    }

    pub fn begin_reading(&mut self, id: u32) -> Option<Reading> {
        let (connection, mut scratch) = (self.connections.remove(&id)?, take(&mut self.scratch));
        scratch.resize(READ_BYTES, 0);
        Some(Reading {
            id,
            connection,
            scratch,
            acknowledged: 0,
            is_amid_a_frame: false,
            unfinished: None,
        })
    }

    pub fn end_reading(
        &mut self,
        reading: Reading,
        outcome: io::Result<()>,
        is_writable: bool,
        host: &mut Host,
        now: Time,
    ) {
        let Reading { id, connection, scratch, acknowledged, is_amid_a_frame, unfinished } =
            reading;
        self.unread.extend(unfinished.map(|is_closed| (id, is_closed)));
        let peer = connection.peer;
        self.scratch = scratch;
        self.connections.insert(id, connection);
        let mut route = self.routes.get_mut(&peer);
        if let Some(route) = route.as_mut().filter(|route| acknowledged > route.acknowledged) {
            (route.acknowledged, route.quiet_since) = (acknowledged, None);
            (route.redial, route.dial_after) = (Duration::ZERO, Time::ZERO);
            route.vain_connections = 0;
            if host.awaits_acknowledgement(peer) {
                self.mend_at = Some(Time::ZERO);
            }
        }
        // The acknowledgement may be waiting behind that frame.
        if let Some(route) = route.as_mut().filter(|_| is_amid_a_frame) {
            route.quiet_since = None;
        }
        if let Err(error) = outcome {
            // A long put has nothing more to say to its backup, so no dial would fail.
            if route.is_some_and(|route| route.current == Some(id)) {
                host.suspect(peer);
            }
            self.close(id, &error, host);
        } else if let Some(route) =
            route.filter(|r| is_writable && r.blocked && r.current == Some(id))
        {
            (route.blocked, route.quiet_since) = (false, None);
            self.write_to(peer, host, now);
        }
    }

    pub fn write(&mut self, host: &mut Host, now: Time) {
        self.write_urgent(host, now);
        self.note_unwritten(host);
        let mut peers = take(&mut self.fresh);
        for peer in peers.drain(WRITES_PER_TURN.min(peers.len())..) {
            if !self.backlog.contains(&peer) {
                self.backlog.push_back(peer);
            }
        }
        peers.extend(self.backlog.drain(..WRITES_PER_TURN.min(self.backlog.len())));
        peers.drain(..).for_each(|peer| self.write_to(peer, host, now));
        self.fresh = peers;
        // A connection that closed meanwhile has left its link to be written again.
        self.note_unwritten(host);
    }

    /// Has the link written ahead of the others, unless too many are.
    pub fn hurry(&mut self, peer: NodeId) {
        if self.urgent.len() < WRITES_PER_TURN && !self.urgent.contains(&peer) {
            self.urgent.push(peer);
        }
    }

    pub fn has_urgent(&self) -> bool {
        !self.urgent.is_empty()
    }

    pub fn write_urgent(&mut self, host: &mut Host, now: Time) {
        for peer in take(&mut self.urgent) {
            if !host.unwritten(peer).is_empty() {
                self.write_to(peer, host, now);
            }
        }
    }

    fn note_unwritten(&mut self, host: &mut Host) {
        while let Some(peer) = host.poll_transmit() {
            self.mend_at = Some(Time::ZERO);
            if !self.fresh.contains(&peer) {
                self.fresh.push(peer);
            }
        }
    }

    /// Dials again for each link that has no connection, or one that has stalled.
    pub fn mend(&mut self, host: &Host, now: Time) {
        let (mut broken, mut away, mut busy) = (Vec::new(), Vec::new(), Vec::new());
        let is_mesh = host.node().is_none_or(|node| host.is_mesh(node.view()));
        self.mend_at = None;
        for (&peer, route) in &mut self.routes {
            if !host.awaits_acknowledgement(peer) {
                route.quiet_since = None;
                continue;
            }
            let quiet_since = *route.quiet_since.get_or_insert(now);
            let quiet_for = now.saturating_sub(quiet_since);
            let mut due = if route.current.is_some() { quiet_since + DOUBT_AFTER } else { now };
            let is_away = due <= now && host.is_away(peer);
            // The log will say when it is back.
            let backoff = if is_away && !is_mesh { quiet_for / 4 } else { Duration::ZERO };
            if is_away {
                due = self.redials_of_away.next_at().max(route.dial_after + backoff);
            }
            if !is_mesh && (route.current.is_some() || route.dialing) {
                due = due.max(now + BETWEEN_LOOKS);
            }
            self.mend_at = Some(self.mend_at.map_or(due, |at| at.min(due)));
            // Its kernel answers, so the peer is probably busy or paused, and no new connection or path
            // would help. But something in between may have taken them, so those are only put off.
            let connection = route.current.and_then(|id| self.connections.get(&id));
            let is_busy = !is_mesh
                && quiet_for > DOUBT_AFTER
                && connection.is_some_and(|it| !socket::is_retransmitting(it.stream.socket()));
            if quiet_for > if is_busy { route.stall_limit() } else { DOUBT_AFTER } {
                self.transport.doubt_path(peer);
            }
            let is_stalled = quiet_for > route.stall_limit() || route.current.is_none();
            if is_stalled && route.may_dial(now.saturating_sub(backoff)) {
                match (is_busy, is_away) {
                    (true, _) => busy.push((quiet_since.max(route.dial_after), peer)),
                    (false, true) => away.push((route.dial_after, peer)),
                    (false, false) => broken.push(peer),
                }
            }
        }
        broken.extend(self.redials_of_away.admit(away, now));
        broken.extend(self.redials_of_busy.admit(busy, now));
        for peer in broken {
            self.dial(peer, host, now);
        }
    }

    fn write_to(&mut self, peer: NodeId, host: &mut Host, now: Time) {
        loop {
            let unwritten = host.unwritten(peer);
            let route = self.routes.entry(peer).or_default();
            if route.blocked {
                return;
            }
            let current = route.current.and_then(|id| Some((id, self.connections.get_mut(&id)?)));
            let Some((id, Connection { stream, .. })) = current else {
                // Further dials of one that is away are left to `mend`, which rations them.
                if !unwritten.is_empty() && (route.redial.is_zero() || !host.is_away(peer)) {
                    self.dial(peer, host, now);
                }
                return;
            };
            let outcome = match unwritten {
                [] => stream.flush().map(|()| 0),
                _ => stream.write(unwritten),
            };
            match outcome {
                Ok(0) => return,
                Ok(len) => host.wrote(peer, len),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => route.blocked = true,
                Err(error) => self.close(id, &error, host),
            }
        }
    }

    fn close(&mut self, id: u32, error: &io::Error, host: &mut Host) {
        let Some(Connection { peer, .. }) = self.connections.remove(&id) else { return };
        if error.kind() == io::ErrorKind::InvalidData {
            warn!("bytes from {peer} were altered on the way, so its link will reconnect: {error}");
        } else {
            debug!("a connection with {peer} has closed: {error}");
        }
        if let Some(route) = self.routes.get_mut(&peer).filter(|r| r.current == Some(id)) {
            (route.current, route.blocked) = (None, false);
            host.reconnected(peer);
        }
    }

    fn dial(&mut self, node: NodeId, host: &Host, now: Time) {
        let Some(peer) = peers::among(&[node], host).pop() else { return };
        let route = self.routes.entry(node).or_default();
        if route.may_dial(now) {
            route.dialing = true;
            route.redial = (route.redial * 2).clamp(FIRST_REDIAL, SLOWEST_REDIAL);
            route.dial_after = now + route.redial;
            if route.quiet_since.is_some_and(|since| now > since + STALL_LIMIT) {
                self.transport.narrow_link(node);
            }
            self.transport.dial_link(peer);
        }
    }
}

impl Reading {
    /// Gives `receive` all the whole frames that have arrived, a run at a time. It must take them out.
    pub fn read_frames(
        &mut self,
        to_the_end: bool,
        mut receive: impl FnMut(NodeId, &mut SmallVec<[Frame; RUN]>) -> io::Result<()>,
    ) -> io::Result<()> {
        let Self {
            connection: Connection { peer, stream, partial, .. },
            scratch,
            acknowledged,
            is_amid_a_frame,
            unfinished,
            ..
        } = self;
        // Returns how many bytes the whole frames took.
        let mut take_frames = |bytes: &[u8]| {
            let (mut used, mut run) = (0, SmallVec::<[Frame; RUN]>::new());
            loop {
                while run.len() < RUN
                    && let Some((frame, len)) =
                        wire::decode(&bytes[used..]).map_err(io::Error::other)?
                {
                    run.push(frame);
                    used += len;
                }
                let Some(received) = run.last().map(|frame| frame.received) else {
                    return io::Result::Ok(used);
                };
                receive(*peer, &mut run)?;
                *acknowledged = received;
            }
        };
        let mut take_bytes = |bytes: &[u8]| {
            if partial.is_empty() {
                *partial = bytes[take_frames(bytes)?..].to_vec();
            } else {
                partial.extend_from_slice(bytes);
                let used = take_frames(partial)?;
                *is_amid_a_frame = used == 0;
                if used > 0 {
                    *partial = partial[used..].to_vec();
                }
            }
            Ok(())
        };
        let share = Share::begin();
        while !share.is_spent() {
            let len = match stream.read(scratch, &mut take_bytes) {
                Ok(len) => len,
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(()),
                Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                Err(error) => return Err(error),
            };
            // A short read emptied the socket, which saves the read that would say so.
            if len < scratch.len() && !to_the_end {
                return Ok(());
            }
        }
        *unfinished = Some(to_the_end);
        Ok(())
    }
}
