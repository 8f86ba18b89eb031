//! Messages that were sent with puts which had yet to end.
//!
//! A *pledge* stands for the value of one put. A message with one waits here, on its sender's node, and
//! so does all that its sender sends to the same receiver meanwhile.
//!
//! Invariants: no pledge leaves this node. A parcel goes, in its order, as soon as all its puts have
//! ended, and is given up as soon as its receiver is known to have gone.
//! A pledge holds its value for as long as its worker has it, or a parcel here does.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use smallvec::smallvec;

use crate::{
    Content, Handle, Holder, Message, NodeId, Parcel, ValueId, WorkerId,
    context::{CallKey, Context, Signal, calls_of},
    holder::HoldKind,
};

/// A sender here, and a receiver anywhere.
pub(crate) type Route = (u32, WorkerId);

/// A sender is throttled while this many of its parcels wait to go to one receiver.
const WAITING_LIMIT: usize = 1024;

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Pledges {
    pledges: BTreeMap<CallKey, Pledge>,
    queues: BTreeMap<Route, Queue>,
}

#[derive(Clone, Debug, Default, Hash)]
struct Pledge {
    /// How many of it the worker has.
    held: u64,
    /// How many are in parcels.
    sent: u64,
    /// Once the put has ended. It is void if that failed.
    outcome: Option<Handle>,
    /// The receivers whose next parcels wait for it.
    blocked: BTreeSet<WorkerId>,
}

#[derive(Clone, Debug, Default, Hash)]
struct Queue {
    parcels: VecDeque<Parcel>,
    /// So many handles of the first are known to wait for nothing.
    ready: usize,
    /// Whether the receiver is still there has been asked.
    has_asked: bool,
}

fn key_of(worker: u32, handle: Handle) -> Option<CallKey> {
    Some((worker, handle.value.pledged_put()?))
}

/// The pledges.
impl Pledges {
    /// Returns whether it is new.
    pub fn make(&mut self, key: CallKey) -> bool {
        let is_new = !self.pledges.contains_key(&key);
        self.pledges.entry(key).or_insert(Pledge { held: 1, ..Pledge::default() });
        is_new
    }

    pub fn is_held(&self, key: CallKey) -> bool {
        self.pledges.get(&key).is_some_and(|pledge| pledge.held > 0)
    }

    pub fn is_open(&self, key: CallKey) -> bool {
        self.pledges.get(&key).is_some_and(|pledge| pledge.outcome.is_none())
    }

    /// Whether a parcel waits for this put.
    pub fn is_awaited(&self, key: CallKey) -> bool {
        self.pledges.get(&key).is_some_and(|pledge| pledge.outcome.is_none() && pledge.sent > 0)
    }

    pub fn awaited(&self) -> BTreeSet<CallKey> {
        self.pledges.keys().copied().filter(|key| self.is_awaited(*key)).collect()
    }

    pub fn keys_of(&self, worker: u32) -> Vec<CallKey> {
        self.pledges.range(calls_of(worker)).map(|(key, _)| *key).collect()
    }

    /// Changes how many of it the worker has.
    pub fn set_held(&mut self, cx: &mut Context, key: CallKey, count: impl FnOnce(u64) -> u64) {
        self.update(cx, key, |pledge| pledge.held = count(pledge.held));
    }

    /// The caller has acquired a saved value in transit. Gives the routes that may move now.
    pub fn settle(&mut self, key: CallKey, outcome: Handle) -> Vec<Route> {
        let pledge = self.pledges.get_mut(&key).expect("the caller has seen it");
        pledge.outcome = Some(outcome);
        std::mem::take(&mut pledge.blocked).into_iter().map(|to| (key.0, to)).collect()
    }

    fn update(&mut self, cx: &mut Context, key: CallKey, update: impl FnOnce(&mut Pledge)) {
        let Some(pledge) = self.pledges.get_mut(&key) else { return };
        update(pledge);
        if pledge.held + pledge.sent > 0 {
            return;
        }
        if let Some(saved) = pledge.outcome.filter(|handle| handle.has_value()) {
            cx.signal(Signal::Release(smallvec![saved], Holder::Worker(key.0), HoldKind::Transit));
        }
        self.pledges.remove(&key);
    }

    /// Entries in every table.
    pub fn len(&self) -> usize {
        self.pledges.len() + self.queues.len()
    }
}

/// The parcels.
impl Pledges {
    #[inline]
    pub fn has_queue(&self, route: Route) -> bool {
        !self.queues.is_empty() && self.queues.contains_key(&route)
    }

    /// Whether this flush has a probe that waits here.
    pub fn has_probe(&self, (sender, call): CallKey) -> bool {
        let queues = self.receivers_of(sender).map(|to| &self.queues[&(sender, to)].parcels);
        queues.flatten().any(|parcel| matches!(parcel.content, Content::Probe(it) if it == call))
    }

    pub fn is_full(&self, route: Route) -> bool {
        self.queues.get(&route).is_some_and(|queue| queue.parcels.len() >= WAITING_LIMIT)
    }

    pub fn receivers_of(&self, sender: u32) -> impl Iterator<Item = WorkerId> {
        let routes = self.queues.range((sender, WorkerId { node: NodeId(0), index: 0 })..);
        routes.take_while(move |(route, _)| route.0 == sender).map(|(route, _)| route.1)
    }

    pub fn routes_to(&self, test: impl Fn(WorkerId) -> bool) -> Vec<Route> {
        self.queues.keys().copied().filter(|route| test(route.1)).collect()
    }

    /// For a queue that may be all that holds a value. Its receiver may have gone before it began.
    pub fn ask_after_receiver(&mut self, cx: &mut Context, route @ (_, to): Route) {
        if self.queues.get_mut(&route).is_some_and(|it| !std::mem::replace(&mut it.has_asked, true))
        {
            cx.tell(to.node, Message::Inquire { worker: to.index });
        }
    }

    /// The caller has acquired its values in transit.
    pub fn enqueue(&mut self, route: Route, parcel: Parcel) {
        for key in parcel.handles.iter().filter_map(|handle| key_of(route.0, *handle)) {
            self.pledges.get_mut(&key).expect("its sender holds it").sent += 1;
        }
        self.queues.entry(route).or_default().parcels.push_back(parcel);
    }

    /// The next parcel, if it can go, with each pledge's outcome in its place. Its values stay held only
    /// until the signals are routed. `stand_in` gives an id that is to pass for an open put's outcome.
    pub fn take_ready(
        &mut self,
        cx: &mut Context,
        route @ (sender, receiver): Route,
        stand_in: impl Fn(CallKey) -> Option<ValueId>,
    ) -> Option<Parcel> {
        let queue = self.queues.get_mut(&route)?;
        for handle in &queue.parcels[0].handles[queue.ready..] {
            if let Some(key) = key_of(sender, *handle)
                && let Some(open @ Pledge { outcome: None, .. }) = self.pledges.get_mut(&key)
                && stand_in(key).is_none()
            {
                open.blocked.insert(receiver);
                return None;
            }
            queue.ready += 1;
        }
        let mut parcel = queue.parcels.pop_front().expect("no queue is empty");
        queue.ready = 0;
        if queue.parcels.is_empty() {
            self.queues.remove(&route);
        }
        let held = parcel.handles.iter().copied().filter(|handle| handle.has_value());
        cx.signal(Signal::Release(held.collect(), Holder::Worker(sender), HoldKind::Transit));
        for handle in &mut parcel.handles {
            let Some(key) = key_of(sender, *handle) else { continue };
            *handle = match self.pledges[&key].outcome {
                Some(saved) if saved.has_value() => saved,
                Some(void) => Handle { value: void.value, ..*handle },
                None => Handle { value: stand_in(key).expect("it was just seen"), ..*handle },
            };
            self.update(cx, key, |pledge| pledge.sent -= 1);
        }
        Some(parcel)
    }
}
