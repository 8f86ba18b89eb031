//! Parcels between workers: in order for each pair, with back-pressure for each receiver.

use std::collections::BTreeSet;

use super::{Call, CallKey, Node};
use crate::{
    Body, CallId, Content, Event, Flaw, Handle, Handles, Holder, Message, Misuse, NodeId, Outcome,
    Parcel, Reason, WorkerId, holds::Grip,
};

/// A receiver with this many parcels held back is congested.
const HELD_BACK_LIMIT: usize = 64;

/// The driver keeps the messages themselves.
#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Mailbox {
    full: bool,
    held_back: usize,
    /// Nodes that have been told that this worker is congested.
    warned: BTreeSet<NodeId>,
}

impl Mailbox {
    fn is_congested(&self) -> bool {
        self.full || self.held_back >= HELD_BACK_LIMIT
    }
}

/// Back-pressure from one peer.
#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Flow {
    link_full: bool,
    pub congested: BTreeSet<u32>,
    /// Pairs of a sender here and a receiver there.
    pub throttled: BTreeSet<(u32, u32)>,
}

impl Flow {
    fn blocks(&self, receiver: u32) -> bool {
        self.link_full || self.congested.contains(&receiver)
    }
}

/// A call that ends when each of its parcels has arrived.
#[derive(Clone, Debug, Hash)]
pub(super) struct Receipts {
    waiting_on: Vec<NodeId>,
    /// A flush fails if a host is expelled. A ticket has just lost an addressee.
    pub is_flush: bool,
}

impl Node {
    /// The sender keeps its own handles, and may drop them or go at once.
    pub fn send(
        &mut self,
        sender: WorkerId,
        receiver: WorkerId,
        handles: impl Into<Handles>,
        body: impl Into<Body>,
    ) -> Result<(), Misuse> {
        let (handles, body) = (handles.into(), body.into());
        self.check_holds(sender, &handles)?;
        match self.peers.get_mut(&receiver.node).map(|peer| &mut peer.flow) {
            Some(flow) => {
                if flow.blocks(receiver.index)
                    && flow.throttled.insert((sender.index, receiver.index))
                {
                    self.cx.emit(Event::Throttle { sender, receiver });
                }
                self.post(sender.index, receiver, handles, Content::Body(body));
            }
            None => self.on_bounced(sender.index, receiver),
        }
        self.settle();
        Ok(())
    }

    /// Ends when all that the worker has sent to these receivers has reached their hosts.
    pub fn flush_mail(
        &mut self,
        worker: WorkerId,
        call: CallId,
        receivers: &[WorkerId],
    ) -> Result<(), Misuse> {
        let key = self.check_call(worker, call, &[])?;
        if receivers.iter().all(|receiver| self.peers.contains_key(&receiver.node)) {
            self.post_for_receipts(key, receivers, &[], Content::Probe(call));
        } else {
            self.finish(key, Err(Reason::PeerGone));
        }
        self.settle();
        Ok(())
    }

    /// The driver says whether a worker has more messages waiting than it should.
    pub fn set_mailbox_full(&mut self, worker: WorkerId, full: bool) {
        if self.has_worker(worker) {
            self.update_mailbox(worker.index, |mailbox| mailbox.full = full);
            self.settle();
        }
    }

    pub(crate) fn set_link_full(&mut self, peer: NodeId, full: bool) {
        self.update_flow(peer, |flow| flow.link_full = full);
    }

    pub(super) fn post_for_receipts(
        &mut self,
        key: CallKey,
        receivers: &[WorkerId],
        handles: &[Handle],
        content: Content,
    ) {
        let mut waiting_on = Vec::new();
        for receiver in receivers.iter().copied().collect::<BTreeSet<_>>() {
            if self.peers.contains_key(&receiver.node) {
                waiting_on.push(receiver.node);
                self.post(key.0, receiver, handles.into(), content.clone());
            }
        }
        if waiting_on.is_empty() {
            return self.finish(key, Ok(Outcome::Nothing));
        }
        let is_flush = matches!(content, Content::Probe(_));
        self.calls.insert(key, Call::Receipts(Receipts { waiting_on, is_flush }));
    }

    pub(super) fn on_parcel(&mut self, from: NodeId, parcel: Parcel) {
        let (receiver, sender) = (parcel.receiver, WorkerId { node: from, index: parcel.sender });
        let Some(mailbox) = self.workers.get_mut(&receiver) else {
            self.take_handoffs(from, &parcel.handles, None);
            return self.return_parcel(from, &parcel);
        };
        if mailbox.is_congested() && mailbox.warned.insert(from) {
            self.cx.tell(from, Message::Congested { receiver, congested: true });
        }
        self.take_handoffs(from, &parcel.handles, Some(holder_of(&parcel)));
        if self.has_carried_bytes(&parcel) && !self.held_back.contains_key(&(receiver, sender)) {
            self.open_parcel(sender, parcel);
        } else {
            self.held_back.entry((receiver, sender)).or_default().push_back(parcel);
            self.update_mailbox(receiver, |mailbox| mailbox.held_back += 1);
        }
    }

    /// Opens the parcels whose carried bytes have now all arrived.
    pub(super) fn open_held_back(&mut self) {
        for (key @ (receiver, sender), mut queue) in std::mem::take(&mut self.held_back) {
            while queue.front().is_some_and(|parcel| self.has_carried_bytes(parcel)) {
                if let Some(parcel) = queue.pop_front() {
                    self.open_parcel(sender, parcel);
                }
                self.update_mailbox(receiver, |mailbox| mailbox.held_back -= 1);
            }
            if !queue.is_empty() {
                self.held_back.insert(key, queue);
            }
        }
    }

    pub(super) fn on_receipt(&mut self, key: CallKey, from: NodeId) {
        let Some(Call::Receipts(receipts)) = self.calls.get_mut(&key) else { return };
        if let Some(index) = receipts.waiting_on.iter().position(|node| *node == from) {
            receipts.waiting_on.remove(index);
        }
        if receipts.waiting_on.is_empty() {
            self.calls.remove(&key);
            self.finish(key, Ok(Outcome::Nothing));
        }
    }

    pub(super) fn on_bounced(&mut self, sender: u32, receiver: WorkerId) {
        if self.workers.contains_key(&sender) {
            self.cx.emit(Event::Bounced { sender: self.cx.worker(sender), receiver });
        }
    }

    pub(super) fn on_congested(&mut self, receiver: WorkerId, congested: bool) {
        self.update_flow(receiver.node, |flow| {
            match congested {
                true => flow.congested.insert(receiver.index),
                false => flow.congested.remove(&receiver.index),
            };
        });
    }

    pub(super) fn on_gone(&mut self, worker: WorkerId) {
        self.on_congested(worker, false);
        self.cx.emit(Event::Gone(worker));
    }

    /// The caller releases the worker's handles.
    pub(super) fn close_mailbox(&mut self, worker: u32) {
        for (sender, parcel) in self.take_held_back(|receiver, _| receiver == worker) {
            self.return_parcel(sender.node, &parcel);
        }
        self.workers.remove(&worker);
        for node in self.peers.keys().copied().collect::<Vec<_>>() {
            self.update_flow(node, |flow| flow.throttled.retain(|(sender, _)| *sender != worker));
            self.cx.tell(node, Message::Gone { worker });
        }
    }

    /// Ends the waits on a node that is being expelled. What it sent that is held back never arrives.
    pub(super) fn end_mail_with(&mut self, node: NodeId) {
        self.take_held_back(|_, sender| sender.node == node);
        self.update_flow(node, |flow| (flow.link_full, flow.congested) = (false, BTreeSet::new()));
        self.workers.values_mut().for_each(|mailbox| mailbox.warned.retain(|peer| *peer != node));
        let mut ended = Vec::new();
        for (key, call) in &mut self.calls {
            if let Call::Receipts(Receipts { waiting_on, is_flush }) = call
                && waiting_on.contains(&node)
            {
                waiting_on.retain(|other| *other != node);
                if *is_flush {
                    ended.push((*key, Err(Reason::PeerGone)));
                } else if waiting_on.is_empty() {
                    ended.push((*key, Ok(Outcome::Nothing)));
                }
            }
        }
        for (key, result) in ended {
            self.calls.remove(&key);
            self.finish(key, result);
        }
    }

    fn post(&mut self, sender: u32, to: WorkerId, handles: Handles, content: Content) {
        self.hand_off(to.node, &handles, Holder::Worker(sender));
        self.cx.tell(
            to.node,
            Message::Parcel(Parcel { sender, receiver: to.index, handles, content }),
        );
    }

    fn has_carried_bytes(&self, parcel: &Parcel) -> bool {
        parcel.handles.iter().all(|handle| !handle.carried || self.has_copy(handle.value))
            || self.cx.has(Flaw::CarriedWithoutBytes)
    }

    fn open_parcel(&mut self, sender: WorkerId, parcel: Parcel) {
        let Parcel { receiver, handles, content, .. } = parcel;
        let call = match content {
            Content::Body(body) => {
                let receiver = self.cx.worker(receiver);
                return self.cx.emit(Event::Deliver { receiver, sender, handles, body });
            }
            Content::Probe(call) => call,
            Content::Ticket { call, ticket, ttl } => {
                self.hold_ticket(receiver, ticket, handles.into_vec(), ttl);
                call
            }
            Content::Cancel { call, ticket } => {
                self.drop_ticket(receiver, ticket);
                call
            }
        };
        self.cx.tell(sender.node, Message::Receipt { sender: sender.index, call });
    }

    /// Answers a parcel whose receiver has gone.
    fn return_parcel(&mut self, from: NodeId, parcel: &Parcel) {
        let &Parcel { sender, receiver, .. } = parcel;
        let answer = match parcel.content {
            Content::Body(_) => Message::Bounced { sender, receiver },
            Content::Probe(call) | Content::Ticket { call, .. } | Content::Cancel { call, .. } => {
                Message::Receipt { sender, call }
            }
        };
        self.cx.tell(from, answer);
    }

    /// Removes the parcels that are held back for some pairs of workers, and lets go of their handles.
    fn take_held_back(&mut self, test: impl Fn(u32, WorkerId) -> bool) -> Vec<(WorkerId, Parcel)> {
        let pairs: Vec<_> = self.held_back.keys().copied().filter(|p| test(p.0, p.1)).collect();
        let mut taken = Vec::new();
        for pair @ (receiver, sender) in pairs {
            for parcel in self.held_back.remove(&pair).unwrap_or_default() {
                let holder = holder_of(&parcel);
                parcel.handles.iter().for_each(|h| self.release(*h, holder, Grip::Handle));
                self.update_mailbox(receiver, |mailbox| mailbox.held_back -= 1);
                taken.push((sender, parcel));
            }
        }
        taken
    }

    fn update_mailbox(&mut self, receiver: u32, update: impl FnOnce(&mut Mailbox)) {
        let Some(mailbox) = self.workers.get_mut(&receiver) else { return };
        update(mailbox);
        if !mailbox.is_congested() {
            for node in std::mem::take(&mut mailbox.warned) {
                self.cx.tell(node, Message::Congested { receiver, congested: false });
            }
        }
    }

    fn update_flow(&mut self, node: NodeId, update: impl FnOnce(&mut Flow)) {
        let Some(flow) = self.peers.get_mut(&node).map(|peer| &mut peer.flow) else { return };
        update(flow);
        let relieved: Vec<_> =
            flow.throttled.iter().copied().filter(|p| !flow.blocks(p.1)).collect();
        for pair @ (sender, index) in relieved {
            flow.throttled.remove(&pair);
            let sender = WorkerId { node: self.cx.me(), index: sender };
            self.cx.emit(Event::Resume { sender, receiver: WorkerId { node, index } });
        }
    }
}

fn holder_of(parcel: &Parcel) -> Holder {
    match parcel.content {
        Content::Ticket { .. } => Holder::Ticket(parcel.receiver),
        _ => Holder::Worker(parcel.receiver),
    }
}
