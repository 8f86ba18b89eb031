//! Connections that carry the hosts' real bytes, and treat them worse than TCP would.

use std::{cell::RefCell, mem::replace, rc::Rc, time::Duration};

use moorings_protocol::{NodeId, Time, wire};
use rustc_hash::FxHashMap;

use super::{Cluster, Input};
use crate::seconds_between;

/// A driver gives up on a connection when an acknowledgement has been overdue for this long.
const QUIET_LIMIT: Duration = Duration::from_secs(2);

pub struct Network {
    /// One way. Each segment takes between half of this and all of it.
    pub latency: Duration,
    pub bytes_per_s: f64,
    /// What all the pulls of one machine share, each way. Without it, each has the whole rate.
    pub cap_bytes_per_s: Option<f64>,
    pub mishaps: Mishaps,
    pub mishaps_until: Time,
    /// By the machines that bytes would go from and to.
    pub cut_until: FxHashMap<(usize, usize), Time>,
}

/// The chance of each, for each segment.
#[derive(Clone, Copy, Debug, Default)]
pub struct Mishaps {
    pub loss: f64,
    pub duplication: f64,
    pub corruption: f64,
    /// It is held up, and those behind it pass it.
    pub reordering: f64,
    /// It is held up, and so are those behind it.
    pub stall: f64,
    /// Only part of the bytes are written, so that a frame is split.
    pub split: f64,
}

impl Default for Network {
    fn default() -> Self {
        Self {
            latency: Duration::from_micros(300),
            bytes_per_s: 2.5e9,
            cap_bytes_per_s: None,
            mishaps: Mishaps::default(),
            mishaps_until: Time::ZERO,
            cut_until: FxHashMap::default(),
        }
    }
}

/// One direction between two memberships. It lives on for as long as segments are under way.
pub(super) struct Connection {
    from: NodeId,
    to: NodeId,
    /// Absent if this is the way back on a connection that `to` dialed.
    dialed_at: Option<Time>,
    /// Some of its bytes have arrived, so `to` knows of it.
    is_accepted: bool,
    last_arrival: Time,
    unread: Vec<u8>,
    closed: bool,
}

impl Connection {
    fn open(from: NodeId, to: NodeId, dialed_at: Option<Time>) -> Shared {
        let (is_accepted, last_arrival) = (dialed_at.is_none(), Time::ZERO);
        let new =
            Self { from, to, dialed_at, is_accepted, last_arrival, unread: vec![], closed: false };
        Rc::new(new.into())
    }
}

pub(super) type Shared = Rc<RefCell<Connection>>;

#[derive(Default)]
pub(super) struct Peer {
    connection: Option<Shared>,
    acknowledged: u64,
    /// When it last acknowledged more, owed nothing, or was given a new connection.
    patient_since: Time,
}

impl Cluster {
    pub(crate) fn is_cut(&self, from: usize, to: usize) -> bool {
        self.network.cut_until.get(&(from, to)).is_some_and(|until| *until > self.now)
    }

    pub(super) fn seek(&mut self, machine: usize, members: Vec<NodeId>) {
        for member in members {
            let other = self.log.machine_of(member);
            let is_running = self.is_alive(member) && self.machines[other].paused_until <= self.now;
            if is_running && !self.is_cut(machine, other) && !self.is_cut(other, machine) {
                self.process(machine).host.on_reached(member);
            }
        }
    }

    pub(super) fn latency(&mut self) -> Duration {
        let most_ns = self.network.latency.as_nanos() as u64;
        Duration::from_nanos(self.rng.u64(most_ns / 2..=most_ns))
    }

    pub(super) fn happens(&mut self, chance: f64) -> bool {
        self.now < self.network.mishaps_until && self.rng.f64() < chance
    }

    pub(super) fn write(&mut self, machine: usize, to: NodeId) {
        let Some(from) = self.process(machine).node else { return };
        let now = self.now;
        let peer = self.process(machine).peers.entry(to).or_default();
        let dial = || Connection::open(from, to, Some(now));
        let connection = peer.connection.get_or_insert_with(dial).clone();
        self.note_deposits(machine, from, to);
        while let mut length @ 1.. = self.process(machine).host.unwritten(to).len() {
            if self.happens(self.network.mishaps.split) {
                length = self.rng.usize(1..=length);
            }
            let host = &mut self.process(machine).host;
            let bytes = host.unwritten(to)[..length].to_vec();
            host.wrote(to, length);
            self.send_segment(machine, &connection, bytes);
        }
    }

    fn note_deposits(&mut self, machine: usize, from: NodeId, deputy: NodeId) {
        let Some(process) = &self.machines[machine].process else { return };
        let mut bytes = process.host.unwritten(deputy);
        while let Ok(Some((frame, length))) = wire::decode(bytes) {
            bytes = &bytes[length..];
            if let Some(moorings_protocol::Message::Relay(relay)) = frame.message
                && let moorings_protocol::Relay::Deposit(deposit) = *relay
                && !deposit.parcels.is_empty()
            {
                let handles = deposit.parcels.into_iter().flat_map(|it| it.handles).collect();
                let hosts = (from, deposit.to);
                self.notices.push_back(super::Notice::Deposited { hosts, deputy, handles });
            }
        }
    }

    pub(super) fn read_segment(&mut self, machine: usize, shared: &Shared, bytes: &[u8]) {
        let mut connection = shared.borrow_mut();
        if connection.closed {
            return;
        }
        let (from, now) = (connection.from, self.now);
        connection.unread.extend(bytes);
        let mut read = 0;
        let mut works = self.process(machine).node == Some(connection.to);
        if works && !replace(&mut connection.is_accepted, true) {
            self.answer_on_new_connection(machine, connection.to, from);
        }
        while works {
            match wire::decode(&connection.unread[read..]) {
                Ok(None) => break,
                Ok(Some((frame, length))) => {
                    if self.trace && frame.message.is_some() {
                        let text = format!("{frame:?}");
                        println!("{now:.4?} {from} -> {}: {text:.1500}", connection.to);
                    }
                    read += length;
                    self.word_of_damage.on_frame(now, (from, connection.to), &frame);
                    if let Some(moorings_protocol::Message::NoRoom(_)) = frame.message {
                        *self.refusals_heard.entry(connection.to).or_default() += 1;
                    }
                    let process = self.process(machine);
                    let peer = process.peers.entry(from).or_default();
                    if frame.received > peer.acknowledged {
                        (peer.acknowledged, peer.patient_since) = (frame.received, now);
                    }
                    works = process.host.receive(from, frame).is_ok();
                    self.take_events(machine);
                }
                Err(wire::Malformed) => works = false,
            }
        }
        connection.unread.drain(..read);
        if !works {
            connection.closed = true;
            self.reset_soon(from, shared);
        }
    }

    pub(super) fn on_reset(&mut self, machine: usize, connection: &Shared) {
        let (from, to) = (connection.borrow().from, connection.borrow().to);
        if self.trace {
            println!("{:.4?} {from} sees a connection to {to} break", self.now);
        }
        self.word_of_damage.on_reset(self.now, (from, to));
        let present = self.process(machine).peers.get(&to).and_then(|p| p.connection.as_ref());
        if present.is_some_and(|present| Rc::ptr_eq(present, connection)) {
            self.reconnect(machine, to);
            if self.rng.bool() {
                self.process(machine).host.node_mut().into_iter().for_each(|n| n.suspect(to));
            }
        }
    }

    pub(super) fn renew_quiet_connections(&mut self, machine: usize) {
        let now = self.now;
        let process = self.process(machine);
        let mut quiet = Vec::new();
        for (id, peer) in &mut process.peers {
            if !process.host.awaits_acknowledgement(*id) {
                peer.patient_since = now;
            } else if peer.patient_since + QUIET_LIMIT <= now {
                quiet.push(*id);
            }
        }
        quiet.into_iter().for_each(|peer| self.reconnect(machine, peer));
    }

    /// A node writes on the connection that its peer has just dialed, unless both dialed at once and
    /// its own id is the lower. Here only a node that awaits nothing does so, since nothing else
    /// would make it leave a stuck connection. The others are left to run out of patience.
    fn answer_on_new_connection(&mut self, machine: usize, me: NodeId, dialer: NodeId) {
        let now = self.now;
        let process = self.process(machine);
        let Some(Peer { connection: Some(present), .. }) = process.peers.get_mut(&dialer) else {
            return;
        };
        let has_just_dialed =
            present.borrow().dialed_at.is_some_and(|at| now < at + QUIET_LIMIT / 2);
        let keeps_present = has_just_dialed && me < dialer;
        if !keeps_present && !process.host.awaits_acknowledgement(dialer) {
            *present = Connection::open(me, dialer, None);
            process.host.reconnected(dialer);
        }
    }

    fn reconnect(&mut self, machine: usize, to: NodeId) {
        let now = self.now;
        let peer = self.process(machine).peers.entry(to).or_default();
        (peer.connection, peer.patient_since) = (None, now);
        self.process(machine).host.reconnected(to);
    }

    fn reset_soon(&mut self, writer: NodeId, connection: &Shared) {
        let after = seconds_between(&mut self.rng, 0.05, 1.5);
        self.plan(self.log.machine_of(writer), after, Input::Reset(connection.clone()));
    }

    fn send_segment(&mut self, machine: usize, connection: &Shared, mut bytes: Vec<u8>) {
        let (from, to) = (connection.borrow().from, connection.borrow().to);
        let (target, mishaps) = (self.log.machine_of(to), self.network.mishaps);
        if self.is_cut(machine, target) || self.happens(mishaps.loss) {
            return self.reset_soon(from, connection);
        }
        if self.happens(mishaps.corruption) {
            let index = self.rng.usize(..bytes.len());
            bytes[index] ^= 1 << self.rng.u8(..8);
        }
        let mut arrival = connection.borrow().last_arrival.max(self.now + self.latency());
        if self.happens(mishaps.stall) {
            arrival = arrival.max(self.now + seconds_between(&mut self.rng, 0.01, 5.0));
        }
        connection.borrow_mut().last_arrival = arrival;
        let mut after = arrival - self.now;
        if self.happens(mishaps.duplication) {
            let later = after + seconds_between(&mut self.rng, 0.001, 3.0);
            self.plan(target, later, Input::Segment(connection.clone(), bytes.clone()));
        }
        if self.happens(mishaps.reordering) {
            after += seconds_between(&mut self.rng, 0.001, 3.0);
        }
        self.plan(target, after, Input::Segment(connection.clone(), bytes));
    }
}

#[cfg(test)]
mod tests {
    use moorings_protocol::{Message, Settings};

    use super::*;

    #[test]
    fn acknowledgements_that_vanish_into_a_half_read_frame_come_on_the_next_connection() {
        for (sender, receiver) in [(0, 1), (1, 0)] {
            let mut cluster = Cluster::started(0, 2, Settings::default());
            let (from, to) = (cluster.add_worker(sender), cluster.add_worker(receiver));
            let message = Some(Message::Aside(vec![0; 10_000]));
            let mut unread = Vec::new();
            wire::encode(&wire::Frame { received: 0, sent: 0, view: 0, message }, &mut unread);
            unread.truncate(100);
            let way_back = &cluster.process(receiver).peers[&from.node].connection;
            way_back.as_ref().unwrap().borrow_mut().unread = unread;

            cluster.call(sender, |node| node.send(from, to, Vec::new(), Vec::new())).unwrap();
            let mut waits_throughout = |time: Duration| {
                let until = cluster.now + time;
                while cluster.host(sender).unwrap().awaits_acknowledgement(to.node) {
                    if !cluster.step(until) {
                        return true;
                    }
                }
                false
            };
            assert!(waits_throughout(QUIET_LIMIT / 2));
            assert!(!waits_throughout(QUIET_LIMIT * 2));
        }
    }
}
