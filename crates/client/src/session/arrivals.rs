//! Taking the messages that come straight from their senders, once and in order.
//!
//! Every message also has a copy on its way through the nodes, so any datagram may be ignored. One is
//! taken only if it is the next from its sender, and only once the node is sure to count its handles.
//! A copy whose number is no higher than the last from its sender is a repeat.

use std::{collections::VecDeque, time::Duration};

use moorings_ipc::{Direct, Request};
use moorings_shm::{Inlet, boottime};
use moorings_types::{CallId, Handles, NodeId, WorkerId};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::{Session, datagram::Datagram};

/// A sender's number can never be forgotten, so a worker that has had so many shuts its door.
const MOST_SENDERS: usize = 64 << 10;

/// So many datagrams are kept that have overtaken an earlier message.
const MOST_EARLY: usize = 64;

/// A socket that had fewer than this in it was not full.
const LEAST_WHEN_FULL: usize = 16;

/// A worker whose ring keeps it from sleeping reads its socket this often, up to so many.
const BUSY_INTERVAL: Duration = Duration::from_millis(1);
const MOST_FRESH: usize = 256;

/// The last number from each sender.
#[derive(Default)]
pub(crate) struct Numbers(FxHashMap<WorkerId, u64>);

impl Numbers {
    fn last(&self, sender: WorkerId) -> u64 {
        self.0.get(&sender).copied().unwrap_or(0)
    }

    /// Returns whether the message is new.
    #[inline]
    pub fn note(&mut self, sender: WorkerId, number: u64) -> bool {
        if let Some(last) = self.0.get_mut(&sender) {
            return std::mem::replace(last, number.max(*last)) < number;
        }
        if !self.is_full() {
            self.0.insert(sender, number);
        }
        true
    }

    fn is_full(&self) -> bool {
        self.0.len() >= MOST_SENDERS
    }
}

pub(crate) struct Arrival {
    pub sender: WorkerId,
    pub handles: Handles,
    pub body: SmallVec<[u8; 96]>,
    number: u64,
    view: u64,
    /// All that had been delivered when this was read has left the ring.
    is_clear: bool,
}

pub(crate) enum Taking {
    Taken(Arrival),
    /// The node has yet to say whether one was taken in time. No other message may overtake it.
    Unsure,
    Nothing,
}

#[derive(Default)]
pub(crate) struct Arrivals {
    fresh: VecDeque<Arrival>,
    early: Vec<Arrival>,
    unsure: Option<(CallId, Arrival)>,
    /// How many have been read since the socket was last empty.
    run: usize,
    drops: u32,
    next_busy_read: Duration,
}

impl Arrivals {
    pub fn is_unsure(&self) -> bool {
        self.unsure.is_some()
    }

    /// Whether one should be taken before the ring is read again.
    pub fn has_clear(&self) -> bool {
        self.fresh.front().is_some_and(|arrival| arrival.is_clear)
    }

    /// Call it just before the ring is read. What has come by now then waits for that read alone.
    #[inline]
    pub fn line_up(&mut self, ring: &Inlet, session: &Session) {
        if !session.doorway.is_open() || !ring.has_more() {
            return;
        }
        let now = boottime();
        if self.next_busy_read <= now {
            self.next_busy_read = now + BUSY_INTERVAL;
            session.doorway.set_readable();
        }
        // Junk adds nothing to `fresh`, and may come faster than it is read.
        for _ in 0..MOST_FRESH {
            if self.fresh.len() >= MOST_FRESH || !session.doorway.take_readable() {
                break;
            }
            self.read(session);
        }
        if !ring.is_stalled() {
            self.fresh.iter_mut().for_each(|arrival| arrival.is_clear = true);
        }
    }

    pub fn take(&mut self, numbers: &Numbers, ring: &Inlet, session: &Session) -> Taking {
        if let Some((call, _)) = &self.unsure {
            let Some(answer) = session.notices().answers.remove(call) else {
                return Taking::Unsure;
            };
            if let Some((_, arrival)) = self.unsure.take().filter(|_| answer.is_ok()) {
                return Taking::Taken(arrival);
            }
        }
        let mut hurried = None;
        while let Some(arrival) = self.next(numbers, session) {
            let Arrival { sender, number, view, .. } = arrival;
            let next = numbers.last(sender) + 1;
            if number < next {
                continue;
            }
            // What is there may have been flushed before this was sent.
            if !arrival.is_clear && ring.has_more() {
                self.fresh.push_front(arrival);
                break;
            }
            if number == next && tell_node(&arrival, numbers, session) {
                if session.directory.number() == Some(view) {
                    return Taking::Taken(arrival);
                }
                let call = session.new_call_id();
                session.tell(&Request::Direct(Direct::DidItCount { sender, number, call }), true);
                self.unsure = Some((call, arrival));
                return Taking::Unsure;
            }
            if hurried.replace(sender.node) != Some(sender.node) {
                hurry(Some(sender.node), session);
            }
            if number > next {
                self.early.drain(..usize::from(self.early.len() >= MOST_EARLY));
                self.early.push(arrival);
            }
        }
        Taking::Nothing
    }

    fn next(&mut self, numbers: &Numbers, session: &Session) -> Option<Arrival> {
        let is_due = |it: &Arrival| it.number <= numbers.last(it.sender) + 1;
        if let Some(index) = self.early.iter().position(is_due) {
            return Some(self.early.remove(index));
        }
        if self.fresh.is_empty() && session.doorway.take_readable() {
            self.read(session);
        }
        self.fresh.pop_front()
    }

    fn read(&mut self, session: &Session) {
        let (door, before) = (session.shared.door(), self.run);
        let has_more = door.receive(|bytes| {
            self.run += 1;
            if let Some((sender, Datagram { view, to, number, handles, body })) =
                Datagram::open(bytes, |node| session.directory.key(node.0))
                && to == session.welcome.worker
            {
                let body = SmallVec::from_slice(body);
                self.fresh.push_back(Arrival {
                    sender,
                    handles,
                    body,
                    number,
                    view,
                    is_clear: false,
                });
            }
        });
        if has_more {
            return session.doorway.set_readable();
        }
        if self.run == before && !door.is_intact() {
            session.shut_door();
        }
        if std::mem::take(&mut self.run) >= LEAST_WHEN_FULL
            && door.drops().is_none_or(|drops| std::mem::replace(&mut self.drops, drops) != drops)
        {
            hurry(None, session);
        }
    }
}

/// Says whether the node has been told that this is taken.
fn tell_node(arrival: &Arrival, numbers: &Numbers, session: &Session) -> bool {
    if numbers.is_full() {
        session.shut_door();
        return false;
    }
    let (&Arrival { sender, number, view, .. }, handles) = (arrival, arrival.handles.clone());
    let took = Request::Direct(Direct::Took { sender, number, handles });
    session.directory.number() == Some(view)
        && session.request(|outbox| outbox.offer_as(&took, false)).unwrap_or(false)
}

fn hurry(node: Option<NodeId>, session: &Session) {
    session.tell(&Request::Direct(Direct::Hurry(node)), true);
}
