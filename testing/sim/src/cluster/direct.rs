//! Datagrams between workers, and the rings in which word of them waits for the node.
//!
//! A datagram may be lost, repeated or very late. No cut stops one, since that is the harder case: a
//! worker then has handles from a node that its own can't hear.

use std::{collections::VecDeque, time::Duration};

use moorings_protocol::{COPY, DoorNews, Event, Handle, Handles, Misuse, Node, NodeId, WorkerId};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{Cluster, Input, Notice};
use crate::seconds_between;

type Request = Box<dyn FnOnce(&mut Node) -> Result<(), Misuse>>;

/// What one membership's workers know.
#[derive(Default)]
pub(super) struct Doors {
    open: FxHashSet<WorkerId>,
    /// The peers whose keys are here, and whether they hear this node's datagrams.
    peers: FxHashMap<NodeId, bool>,
    /// The last numbers, by sender and receiver.
    sent: FxHashMap<(WorkerId, WorkerId), u64>,
    received: FxHashMap<(WorkerId, WorkerId), u64>,
    unread: VecDeque<Request>,
}

#[derive(Clone)]
pub(super) struct Datagram {
    view: u64,
    pair: (WorkerId, WorkerId),
    handles: Handles,
    body: Vec<u8>,
}

/// A body has a byte for the node's flags and its number, before the oracle's own. A fused one has neither.
fn split(body: &[u8]) -> Option<(u64, &[u8])> {
    let (number, rest) = body.get(1..)?.split_first_chunk()?;
    Some((u64::from_le_bytes(*number), rest))
}

impl Doors {
    pub fn note(&mut self, node: NodeId, news: DoorNews) {
        match news {
            DoorNews::Key(_) => _ = self.peers.insert(node, false),
            DoorNews::Heard(is_heard) => _ = self.peers.insert(node, is_heard),
            DoorNews::Doors(doors) => {
                self.open.extend(doors.into_iter().map(|(index, _)| WorkerId { node, index }))
            }
            DoorNews::Hurry => {}
        }
    }
}

impl Cluster {
    /// Every message uses a number, even one that does not carry it.
    pub fn next_number(&mut self, machine: usize, pair: (WorkerId, WorkerId)) -> u64 {
        let number = self.process(machine).doors.sent.entry(pair).or_default();
        *number += 1;
        *number
    }

    pub fn send(
        &mut self,
        machine: usize,
        pair @ (from, to): (WorkerId, WorkerId),
        handles: Handles,
        mut body: Vec<u8>,
    ) -> Result<(), Misuse> {
        if !self.is_direct {
            return self.call(machine, |node| node.send(from, to, handles, body));
        }
        let number = self.next_number(machine, pair);
        body.splice(..0, [0].into_iter().chain(number.to_le_bytes()));
        let is_fit = body.len() < 1000 && !handles.iter().any(|handle| handle.is_body);
        let view = self.node(machine).and_then(Node::direct_view);
        let doors = &self.process(machine).doors;
        let is_heard = doors.peers.get(&to.node).filter(|_| is_fit && doors.open.contains(&to));
        let Some((view, may_wait)) = view.zip(is_heard.copied()) else {
            return self.call(machine, |node| node.send(from, to, handles, body));
        };
        let datagram = Datagram { view, pair, handles: handles.clone(), body: body.clone() };
        self.write_lazily(machine, move |node| {
            node.send_copy(from, (to, number), handles, body.into(), may_wait)
        });
        for _ in 0..[0, 1, 1, 1, 1, 1, 1, 1, 1, 2][self.rng.usize(..10)] {
            let delay = match self.rng.u8(..10) {
                0 => seconds_between(&mut self.rng, 0.01, 60.0),
                _ => self.network.latency.mul_f64(self.rng.f64()),
            };
            self.plan(self.log.machine_of(to.node), delay, Input::Datagram(datagram.clone()));
        }
        Ok(())
    }

    pub fn drop_handle(
        &mut self,
        machine: usize,
        id: WorkerId,
        handle: Handle,
    ) -> Result<(), Misuse> {
        if self.process(machine).doors.unread.is_empty() {
            return self.call(machine, |node| node.drop_handle(id, handle));
        }
        self.write_lazily(machine, move |node| node.drop_handle(id, handle));
        Ok(())
    }

    fn write_lazily(
        &mut self,
        machine: usize,
        request: impl FnOnce(&mut Node) -> Result<(), Misuse> + 'static,
    ) {
        if self.process(machine).doors.unread.is_empty() {
            let delay = Duration::from_millis(self.rng.u64(..40));
            self.plan(machine, delay, Input::ReadRings);
        }
        self.process(machine).doors.unread.push_back(Box::new(request));
    }

    pub(super) fn read_rings(&mut self, machine: usize) {
        while let Some(request) = self.process(machine).doors.unread.pop_front() {
            let node = self.process(machine).host.node_mut().expect("rings end with their node");
            request(node).expect("a proper request is not refused");
            self.take_events(machine);
        }
    }

    pub(super) fn on_datagram(&mut self, machine: usize, datagram: Datagram) {
        let Datagram { view, pair: pair @ (sender, receiver), handles, body } = datagram;
        let (now, is_serving) = (self.now, self.is_serving(machine));
        let is_in_view = self.node(machine).and_then(Node::direct_view) == Some(view);
        let process = self.process(machine);
        let is_awake = process.hearts.get(&receiver).is_some_and(|it| it.stopped_until <= now);
        let (number, body) = split(&body).expect("a datagram has a number");
        let next = process.doors.received.get(&pair).unwrap_or(&0) + 1;
        if !is_serving
            || !is_awake
            || !process.doors.peers.contains_key(&sender.node)
            || number < next
        {
            return;
        }
        if number > next || !is_in_view {
            return self.call(machine, |node| node.hurry_copies(Some(sender.node)));
        }
        process.doors.received.insert(pair, number);
        self.taken_directly += 1;
        let taken = handles.clone();
        self.write_lazily(machine, move |node| {
            node.take_direct(receiver, (sender, number), &taken).map(drop)
        });
        let delivery = Event::Deliver { receiver, sender, handles, body: body.into() };
        self.notices.push_back(Notice::ForWorker(delivery, None));
    }

    /// Whether this delivers what its receiver has taken already.
    /// Otherwise the body is left as the oracle knows it.
    pub(super) fn is_repeat(&mut self, machine: usize, event: &mut Event) -> bool {
        let &mut Event::Deliver { receiver, sender, ref mut body, .. } = event else {
            return false;
        };
        let Some((number, rest)) = split(body).filter(|_| self.is_direct) else { return false };
        let is_copy = body[0] & COPY != 0;
        *body = rest.into();
        let last = self.process(machine).doors.received.entry((sender, receiver)).or_default();
        if std::mem::replace(last, number.max(*last)) < number {
            if is_copy {
                self.write_lazily(machine, move |node| {
                    node.read_copy(receiver, (sender, number));
                    Ok(())
                });
            }
            return false;
        }
        true
    }
}
