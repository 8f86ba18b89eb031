//! This node's workers, and the parcels between workers.
//!
//! Invariants: the parcels from one worker to another are opened once and in order, and none before
//! the bytes of what it carries are here. A sender that was throttled is resumed as soon as its
//! receiver and the link have room, or the receiver is gone. A receiver that follows a sender is told
//! that it is exhausted only after the last of its parcels, and as soon as that is so.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem::take,
};

use crate::{
    Content, Event, Flaw, Message, NodeId, Outcome, Parcel, Reason, ValueId, WorkerId,
    context::{CallKey, Context, Signal},
    holder::HoldKind,
    withdrawals::Share,
};

/// A receiver with this many parcels held back is congested.
const HELD_BACK_LIMIT: usize = 64;

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Mail {
    mailboxes: BTreeMap<u32, Mailbox>,
    /// One for every member, this node included.
    flows: BTreeMap<NodeId, Flow>,
    /// Parcels, by receiver and sender, that wait for carried bytes or behind one that does.
    held_back: BTreeMap<(u32, WorkerId), VecDeque<Parcel>>,
    awaiting_receipts: BTreeMap<CallKey, Receipts>,
    /// By sender and receiver, whether that sender has gone.
    followed: BTreeMap<(WorkerId, u32), bool>,
}

/// The driver keeps the messages themselves.
#[derive(Clone, Debug, Default, Hash)]
struct Mailbox {
    is_full: bool,
    held_back: usize,
    /// Nodes that have been told that this worker is congested.
    warned: BTreeSet<NodeId>,
}

impl Mailbox {
    fn is_congested(&self) -> bool {
        self.is_full || self.held_back >= HELD_BACK_LIMIT
    }
}

/// Back-pressure from one peer.
#[derive(Clone, Debug, Default, Hash)]
struct Flow {
    is_link_full: bool,
    congested: BTreeSet<u32>,
    /// Both have pairs of a sender here and a receiver there.
    deferred: BTreeSet<(u32, u32)>,
    throttled: BTreeSet<(u32, u32)>,
}

impl Flow {
    fn blocks(&self, pair @ (_, receiver): (u32, u32)) -> bool {
        self.is_link_full || self.congested.contains(&receiver) || self.deferred.contains(&pair)
    }
}

/// A call that ends when each of its parcels has arrived.
#[derive(Clone, Debug, Hash)]
struct Receipts {
    awaited: Vec<NodeId>,
    /// What it makes or cancels of a ticket. A flush has none.
    shares: Vec<Share>,
}

impl Receipts {
    /// A flush fails if a host is expelled. A ticket has just lost an addressee.
    fn is_flush(&self) -> bool {
        self.shares.is_empty()
    }
}

/// Workers.
impl Mail {
    pub fn add_worker(&mut self, worker: u32) {
        assert!(
            self.mailboxes.insert(worker, Mailbox::default()).is_none(),
            "an id was used twice"
        );
    }

    pub fn remove_worker(&mut self, cx: &mut Context, worker: u32) {
        for (sender, parcel) in self.take_held_back(cx, |receiver, _| receiver == worker) {
            return_parcel(cx, sender.node, &parcel);
        }
        self.mailboxes.remove(&worker);
        self.awaiting_receipts.retain(|key, _| key.0 != worker);
        self.followed.retain(|(_, receiver), _| *receiver != worker);
        for node in self.flows.keys().copied().collect::<Vec<_>>() {
            self.update_flow(cx, node, |flow| {
                flow.deferred.retain(|(sender, _)| *sender != worker);
                flow.throttled.retain(|(sender, _)| *sender != worker);
            });
            cx.tell(node, Message::Gone { worker });
        }
    }

    pub fn has_worker(&self, worker: u32) -> bool {
        self.mailboxes.contains_key(&worker)
    }

    pub fn worker_count(&self) -> usize {
        self.mailboxes.len()
    }

    /// Ends the waits on the nodes that were expelled. What they sent that is held back never arrives.
    pub fn install(&mut self, cx: &mut Context) {
        for node in
            self.flows.keys().copied().filter(|node| !cx.is_member(*node)).collect::<Vec<_>>()
        {
            self.take_held_back(cx, |_, sender| sender.node == node);
            self.update_flow(cx, node, |flow| {
                (flow.is_link_full, flow.congested, flow.deferred) = Default::default()
            });
            self.flows.remove(&node);
            self.mailboxes.values_mut().for_each(|mailbox| _ = mailbox.warned.remove(&node));
            self.awaiting_receipts.retain(|key, receipts| {
                let has_failed = receipts.is_flush() && receipts.awaited.contains(&node);
                let awaited = &mut receipts.awaited;
                awaited.retain(|other| *other != node);
                let has_ended = has_failed || awaited.is_empty();
                if has_ended {
                    cx.finish(
                        *key,
                        if has_failed { Err(Reason::PeerGone) } else { Ok(Outcome::Nothing) },
                    );
                }
                !has_ended
            });
        }
        cx.view().members.keys().for_each(|member| _ = self.flows.entry(*member).or_default());
        self.tell_followers(cx);
    }

    /// Entries in every table, but for the mailboxes.
    pub fn len(&self) -> usize {
        let len = |flow: &Flow| flow.congested.len() + flow.deferred.len() + flow.throttled.len();
        let in_flows: usize = self.flows.values().map(len).sum();
        in_flows + self.held_back.len() + self.awaiting_receipts.len() + self.followed.len()
    }
}

/// Sending.
impl Mail {
    /// Returns whether a message can go. The sender is told if it can't, or should send no more.
    pub fn admit(&mut self, cx: &mut Context, sender: WorkerId, receiver: WorkerId) -> bool {
        let Some(flow) = self.flows.get_mut(&receiver.node) else {
            cx.emit(Event::Bounced { sender, receiver });
            return false;
        };
        let pair = (sender.index, receiver.index);
        if flow.blocks(pair) && flow.throttled.insert(pair) {
            cx.emit(Event::Throttle { sender, receiver });
        }
        true
    }

    /// The call has posted one parcel to a worker on each of these nodes.
    pub fn await_receipts(
        &mut self,
        cx: &mut Context,
        key: CallKey,
        awaited: Vec<NodeId>,
        shares: Vec<Share>,
    ) {
        if awaited.is_empty() {
            return cx.finish(key, Ok(Outcome::Nothing));
        }
        self.awaiting_receipts.insert(key, Receipts { awaited, shares });
    }

    pub fn on_receipt(&mut self, cx: &mut Context, key: CallKey, from: NodeId) {
        let Some(Receipts { awaited, .. }) = self.awaiting_receipts.get_mut(&key) else { return };
        if let Some(index) = awaited.iter().position(|node| *node == from) {
            awaited.remove(index);
        }
        if awaited.is_empty() {
            self.awaiting_receipts.remove(&key);
            cx.finish(key, Ok(Outcome::Nothing));
        }
    }

    /// Only a flush can be stopped. A ticket's parcels take effect anyway.
    pub fn abandon(&mut self, cx: &mut Context, key: CallKey) {
        if self.awaiting_receipts.get(&key).is_some_and(Receipts::is_flush) {
            self.awaiting_receipts.remove(&key);
            cx.finish(key, Err(Reason::Abandoned));
        }
    }

    /// The tickets that calls are still making or cancelling, each with the caller's index.
    pub fn unfinished_shares(&self) -> impl Iterator<Item = (u32, Share)> {
        let calls = self.awaiting_receipts.iter();
        calls.flat_map(|(key, receipts)| receipts.shares.iter().map(|share| (key.0, *share)))
    }

    pub fn is_open(&self, key: CallKey) -> bool {
        self.awaiting_receipts.contains_key(&key)
    }

    pub fn on_bounced(&mut self, cx: &mut Context, sender: u32, receiver: WorkerId) {
        if self.has_worker(sender) {
            cx.emit(Event::Bounced { sender: cx.worker(sender), receiver });
        }
    }

    pub fn on_congested(&mut self, cx: &mut Context, receiver: WorkerId, is_congested: bool) {
        self.update_flow(cx, receiver.node, |flow| {
            match is_congested {
                true => flow.congested.insert(receiver.index),
                false => flow.congested.remove(&receiver.index),
            };
        });
    }

    pub fn on_deferred(
        &mut self,
        cx: &mut Context,
        sender: u32,
        receiver: WorkerId,
        is_deferred: bool,
    ) {
        let (pair, has_sender) = ((sender, receiver.index), self.has_worker(sender));
        self.update_flow(cx, receiver.node, |flow| {
            match is_deferred && has_sender {
                true => flow.deferred.insert(pair),
                false => flow.deferred.remove(&pair),
            };
        });
    }

    pub fn on_gone(&mut self, cx: &mut Context, worker: WorkerId) {
        // First, so that a sender that is resumed knows why.
        cx.emit(Event::Gone(worker));
        self.update_flow(cx, worker.node, |flow| {
            flow.congested.remove(&worker.index);
            flow.deferred.retain(|(_, receiver)| *receiver != worker.index);
        });
        let followers = self.followed.range_mut((worker, 0)..=(worker, u32::MAX));
        if followers.map(|(_, is_gone)| *is_gone = true).count() > 0 {
            self.tell_followers(cx);
        }
    }

    pub fn set_link_full(&mut self, cx: &mut Context, peer: NodeId, is_full: bool) {
        self.update_flow(cx, peer, |flow| flow.is_link_full = is_full);
    }

    fn update_flow(&mut self, cx: &mut Context, node: NodeId, update: impl FnOnce(&mut Flow)) {
        let Some(flow) = self.flows.get_mut(&node) else { return };
        update(flow);
        if flow.is_link_full {
            // Each frame on a full link leads here, and every pair of workers may be throttled.
            return;
        }
        let relieved: Vec<_> =
            flow.throttled.iter().copied().filter(|p| !flow.blocks(*p)).collect();
        for pair @ (sender, index) in relieved {
            flow.throttled.remove(&pair);
            cx.emit(Event::Resume {
                sender: cx.worker(sender),
                receiver: WorkerId { node, index },
            });
        }
    }
}

/// Receiving. `is_here` says whether this host has a value's bytes.
impl Mail {
    /// If the receiver is here, the caller has acquired the parcel's handles for it.
    pub fn on_parcel(
        &mut self,
        cx: &mut Context,
        from: NodeId,
        parcel: Parcel,
        is_here: impl Fn(ValueId) -> bool,
    ) {
        let (receiver, sender) = (parcel.receiver, WorkerId { node: from, index: parcel.sender });
        let Some(mailbox) = self.mailboxes.get_mut(&receiver) else {
            return return_parcel(cx, from, &parcel);
        };
        if mailbox.is_congested() && mailbox.warned.insert(from) {
            cx.tell(from, Message::Congested { receiver, congested: true });
        }
        if can_open(cx, &parcel, &is_here) && !self.held_back.contains_key(&(receiver, sender)) {
            open(cx, sender, parcel);
        } else {
            mailbox.held_back += 1;
            self.held_back.entry((receiver, sender)).or_default().push_back(parcel);
        }
    }

    /// Opens the parcels whose carried bytes have now all arrived.
    pub fn open_held_back(&mut self, cx: &mut Context, is_here: impl Fn(ValueId) -> bool) {
        for (pair @ (receiver, sender), mut queue) in take(&mut self.held_back) {
            let ready = queue.iter().take_while(|parcel| can_open(cx, parcel, &is_here)).count();
            queue.drain(..ready).for_each(|parcel| open(cx, sender, parcel));
            self.update_mailbox(cx, receiver, |mailbox| mailbox.held_back -= ready);
            if !queue.is_empty() {
                self.held_back.insert(pair, queue);
            }
        }
        self.tell_followers(cx);
    }

    /// `is_gone` if this node has been told so. Otherwise it asks, since it may have missed that.
    pub fn follow(&mut self, cx: &mut Context, receiver: u32, sender: WorkerId, is_gone: bool) {
        *self.followed.entry((sender, receiver)).or_default() |= is_gone;
        match is_gone || cx.view().has_expelled(sender.node) {
            true => self.tell_followers(cx),
            false => cx.tell(sender.node, Message::Inquire { worker: sender.index }),
        }
    }

    pub fn on_inquiry(&self, cx: &mut Context, from: NodeId, worker: u32) {
        if !self.has_worker(worker) {
            cx.tell(from, Message::Gone { worker });
        }
    }

    fn tell_followers(&mut self, cx: &mut Context) {
        self.followed.retain(|&(sender, receiver), is_gone| {
            let is_exhausted = (*is_gone || cx.view().has_expelled(sender.node))
                && !self.held_back.contains_key(&(receiver, sender));
            if is_exhausted {
                cx.emit(Event::Exhausted { receiver: cx.worker(receiver), sender });
            }
            !is_exhausted
        });
    }

    pub fn set_mailbox_full(&mut self, cx: &mut Context, worker: u32, is_full: bool) {
        self.update_mailbox(cx, worker, |mailbox| mailbox.is_full = is_full);
    }

    /// Removes the parcels that are held back for some pairs of workers, and lets go of their handles.
    fn take_held_back(
        &mut self,
        cx: &mut Context,
        test: impl Fn(u32, WorkerId) -> bool,
    ) -> Vec<(WorkerId, Parcel)> {
        let pairs: Vec<_> = self.held_back.keys().copied().filter(|p| test(p.0, p.1)).collect();
        let mut taken = Vec::new();
        for pair @ (receiver, sender) in pairs {
            for parcel in self.held_back.remove(&pair).unwrap_or_default() {
                cx.signal(Signal::Release(
                    parcel.handles.clone(),
                    parcel.holder(),
                    HoldKind::Handle,
                ));
                self.update_mailbox(cx, receiver, |mailbox| mailbox.held_back -= 1);
                taken.push((sender, parcel));
            }
        }
        taken
    }

    fn update_mailbox(
        &mut self,
        cx: &mut Context,
        receiver: u32,
        update: impl FnOnce(&mut Mailbox),
    ) {
        let mailbox =
            self.mailboxes.get_mut(&receiver).expect("nothing is kept for a worker that has gone");
        update(mailbox);
        if !mailbox.is_congested() {
            for node in take(&mut mailbox.warned) {
                cx.tell(node, Message::Congested { receiver, congested: false });
            }
        }
    }
}

fn can_open(cx: &Context, parcel: &Parcel, is_here: impl Fn(ValueId) -> bool) -> bool {
    parcel.handles.iter().all(|handle| !handle.carried || is_here(handle.value))
        || cx.has(Flaw::CarriedWithoutBytes)
}

fn open(cx: &mut Context, sender: WorkerId, Parcel { receiver, handles, content, .. }: Parcel) {
    let call = match content {
        Content::Body(body) => {
            return cx.emit(Event::Deliver {
                receiver: cx.worker(receiver),
                sender,
                handles,
                body,
            });
        }
        Content::Probe(call) => call,
        Content::Ticket { call, ticket, ttl } => {
            cx.signal(Signal::HoldTicket { worker: receiver, ticket, handles, ttl });
            call
        }
        Content::Cancel { call, ticket } => {
            cx.signal(Signal::EndHeldTicket(receiver, ticket));
            call
        }
        Content::Withdraw(ticket) => {
            cx.signal(Signal::EndHeldTicket(receiver, ticket));
            return cx.tell(sender.node, Message::Withdrawn { receiver, ticket });
        }
    };
    cx.tell(sender.node, Message::Receipt { sender: sender.index, call });
}

/// Answers a parcel whose receiver has gone.
fn return_parcel(cx: &mut Context, from: NodeId, parcel: &Parcel) {
    let &Parcel { sender, receiver, .. } = parcel;
    let answer = match parcel.content {
        Content::Body(_) => Message::Bounced { sender, receiver },
        Content::Probe(call) | Content::Ticket { call, .. } | Content::Cancel { call, .. } => {
            Message::Receipt { sender, call }
        }
        Content::Withdraw(ticket) => Message::Withdrawn { receiver, ticket },
    };
    cx.tell(from, answer);
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Change, Handle, fixture::*};

    #[test]
    fn a_parcel_waits_for_its_carried_bytes_and_only_its_senders_later_ones_wait_with_it() {
        let (mut mail, mut cx) = (Mail::default(), context(A));
        mail.install(&mut cx);
        mail.add_worker(7);
        for (byte, (sender, carried)) in (0..).zip([(1, true), (1, false), (2, false)]) {
            let (handles, body) = (vec![Handle { carried, ..handle(1) }].into(), vec![byte].into());
            let parcel = Parcel { sender, receiver: 7, handles, content: Content::Body(body) };
            mail.on_parcel(&mut cx, B, parcel, |_| false);
        }
        mail.open_held_back(&mut cx, |_| true);
        let byte = |event| if let Event::Deliver { body, .. } = event { body[0] } else { 9 };
        assert_eq!((cx.events().into_iter().map(byte).collect(), mail.len()), (vec![2, 0, 1], 0));
    }

    fn mail_with_worker_7() -> (Mail, Context) {
        let (mut mail, mut cx) = (Mail::default(), context(A));
        mail.install(&mut cx);
        mail.add_worker(7);
        (mail, cx)
    }

    #[test]
    fn a_sender_that_has_gone_is_exhausted_only_after_its_parcel_that_was_held_back() {
        let ((mut mail, mut cx), sender) = (mail_with_worker_7(), WorkerId { node: B, index: 1 });
        mail.follow(&mut cx, 7, sender, false);
        assert_eq!(cx.sent_to(B), [Message::Inquire { worker: 1 }]);
        let handles = vec![Handle { carried: true, ..handle(1) }].into();
        let content = Content::Body(vec![0].into());
        mail.on_parcel(&mut cx, B, Parcel { sender: 1, receiver: 7, handles, content }, |_| false);
        mail.on_gone(&mut cx, sender);
        assert_eq!(cx.events(), [Event::Gone(sender)]);
        mail.open_held_back(&mut cx, |_| true);
        assert!(matches!(cx.events()[..], [Event::Deliver { .. }, Event::Exhausted { .. }]));
        assert_eq!(mail.len(), 0);
    }

    #[test]
    fn a_sender_is_exhausted_when_its_host_is_expelled() {
        let ((mut mail, mut cx), sender) = (mail_with_worker_7(), WorkerId { node: B, index: 1 });
        mail.follow(&mut cx, 7, sender, false);
        cx.events();
        cx.change([Change::Expel(B)]);
        mail.install(&mut cx);
        assert_eq!(cx.events(), [Event::Exhausted { receiver: cx.worker(7), sender }]);
    }

    #[test]
    fn a_sender_on_a_node_of_a_later_view_is_not_taken_to_be_gone() {
        let (mut mail, mut cx) = mail_with_worker_7();
        mail.follow(&mut cx, 7, WorkerId { node: NodeId(5), index: 1 }, false);
        assert_eq!(cx.events(), []);
    }

    /// Looking through the throttled for each message would take minutes.
    #[test]
    fn a_full_link_keeps_up_with_a_message_between_every_pair_of_two_large_hosts() {
        const WORKERS: u32 = 400;
        let (mut mail, mut cx) = mail_with_worker_7();
        let began = std::time::Instant::now();
        for pair in 0..WORKERS * WORKERS {
            let (sender, index) = (cx.worker(pair / WORKERS), pair % WORKERS);
            mail.set_link_full(&mut cx, B, true);
            mail.admit(&mut cx, sender, WorkerId { node: B, index });
            assert!(began.elapsed().as_secs() < 20, "the node would have lost its lease");
        }
        assert_eq!(cx.events().len() as u32, WORKERS * WORKERS);
        mail.set_link_full(&mut cx, B, false);
        assert_eq!((cx.events().len() as u32, mail.len()), (WORKERS * WORKERS, 0));
    }

    #[test]
    fn only_the_deferred_sender_is_throttled_and_only_until_its_receiver_goes() {
        let ((mut mail, mut cx), receiver) = (mail_with_worker_7(), WorkerId { node: B, index: 1 });
        mail.add_worker(8);
        mail.on_deferred(&mut cx, 7, receiver, true);
        let (sender, other) = (cx.worker(7), cx.worker(8));
        assert!(mail.admit(&mut cx, sender, receiver) && mail.admit(&mut cx, other, receiver));
        assert_eq!(cx.events(), [Event::Throttle { sender, receiver }]);
        mail.on_gone(&mut cx, receiver);
        assert_eq!(cx.events(), [Event::Gone(receiver), Event::Resume { sender, receiver }]);
        assert_eq!(mail.len(), 0);
    }
}
