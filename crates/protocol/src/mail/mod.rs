//! This node's workers, and the parcels between workers.
//!
//! Invariants: the parcels from one worker to another are opened once and in order, and none before
//! its long body is here. A message that has reached this host whole is opened whatever becomes of
//! its sender, unless an earlier one has not. A sender that was throttled is resumed as soon as its
//! receiver and the link have room, or the receiver is gone. A receiver that follows a sender is told
//! that it is exhausted only after the last of its parcels, and as soon as that is so.

pub(crate) mod deputy;
pub(crate) mod pledges;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem::take,
    ops::RangeBounds,
    sync::Arc,
};

use crate::{
    Content, Event, Flaw, Message, NodeId, Outcome, Parcel, Reason, ValueId, View, WorkerId,
    context::{CallKey, Context, Signal, calls_of},
    holder::HoldKind,
    tickets::withdrawals::Share,
};

/// While a receiver has this many parcels held back, a sender that adds one is deferred.
const HELD_BACK_LIMIT: usize = 64;

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Mail {
    mailboxes: BTreeMap<u32, Mailbox>,
    /// One for every member, this node included.
    flows: BTreeMap<NodeId, Flow>,
    /// Parcels that wait for their long bodies, or behind one that does.
    held_back: BTreeMap<Pair, VecDeque<Parcel>>,
    /// Each of those pairs, under the body of its first parcel.
    awaited: BTreeSet<(ValueId, Pair)>,
    awaiting_receipts: BTreeMap<CallKey, Receipts>,
    /// By sender and receiver, whether that sender's node has said that it has gone. That comes behind
    /// all its parcels but those that are owed, so a deputy has nothing to add.
    followed: BTreeMap<(WorkerId, u32), bool>,
    /// The sender has gone, but its node still has parcels that wait for their puts.
    owed: BTreeSet<Pair>,
    /// This node's deputy may yet forward messages of the nodes that were expelled after this view.
    forwards_since: Option<Arc<View>>,
}

/// A receiver here, and a sender anywhere.
type Pair = (u32, WorkerId);

const FIRST_PAIR: Pair = (0, WorkerId { node: NodeId(0), index: 0 });

/// The driver keeps the messages themselves.
#[derive(Clone, Debug, Default, Hash)]
struct Mailbox {
    is_full: bool,
    held_back: usize,
    /// Nodes that have been told that this worker is congested.
    warned: BTreeSet<NodeId>,
    /// A sender is deferred while it is in either: for its parcels that are held back, or because
    /// this worker has passed over too many of its messages.
    held_up: BTreeSet<WorkerId>,
    passed_over: BTreeSet<WorkerId>,
}

impl Mailbox {
    fn defers(&self, sender: WorkerId) -> bool {
        self.held_up.contains(&sender) || self.passed_over.contains(&sender)
    }
}

/// Back-pressure from one peer.
#[derive(Clone, Debug, Default, Hash)]
struct Flow {
    is_link_full: bool,
    congested: BTreeSet<u32>,
    /// These have pairs of a sender here and a receiver there.
    deferred: BTreeSet<(u32, u32)>,
    throttled: BTreeSet<(u32, u32)>,
    /// Too many of their parcels wait here for a put.
    backed_up: BTreeSet<(u32, u32)>,
}

impl Flow {
    fn blocks(&self, pair @ (_, receiver): (u32, u32)) -> bool {
        self.is_link_full
            || self.congested.contains(&receiver)
            || self.deferred.contains(&pair)
            || self.backed_up.contains(&pair)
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
        let pairs = self.held_back.range((worker, FIRST_PAIR.1)..).map(|(pair, _)| *pair);
        for pair in pairs.take_while(|pair| pair.0 == worker).collect::<Vec<_>>() {
            for parcel in self.take_held_back(pair) {
                self.discard(cx, &parcel);
                return_parcel(cx, pair.1.node, &parcel);
            }
        }
        self.mailboxes.remove(&worker);
        while let Some((&key, _)) = self.awaiting_receipts.range(calls_of(worker)).next() {
            self.awaiting_receipts.remove(&key);
        }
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

    /// Ends the waits on the nodes that were expelled.
    pub fn install(&mut self, cx: &mut Context) {
        for node in
            self.flows.keys().copied().filter(|node| !cx.is_member(*node)).collect::<Vec<_>>()
        {
            let pairs = self.held_back.keys().copied().filter(|(_, sender)| sender.node == node);
            for pair in pairs.collect::<Vec<_>>() {
                // Its tickets were never confirmed.
                self.thin_out(cx, pair, Parcel::is_message);
            }
            self.update_flow(cx, node, |flow| {
                (flow.is_link_full, flow.congested, flow.deferred, flow.backed_up) =
                    Default::default()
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
        // Those that were followed before their nodes were known could not be asked about.
        for (sender, _) in self.followed.keys() {
            if !self.flows.contains_key(&sender.node) && !cx.settings().is_mesh(cx.view()) {
                cx.tell(sender.node, Message::Inquire { worker: sender.index });
            }
        }
        cx.view().members.keys().for_each(|member| _ = self.flows.entry(*member).or_default());
        self.tell_followers(cx, ..);
    }

    pub fn await_forwards(&mut self, since: &View) {
        self.forwards_since.get_or_insert_with(|| Arc::new(since.clone()));
    }

    pub fn awaits_forwards_of(&self, expelled: NodeId) -> bool {
        self.forwards_since.as_ref().is_some_and(|it| !it.has_expelled(expelled))
    }

    /// A body that can't come now never arrives, nor does any message after it.
    pub fn on_forwarded(&mut self, cx: &mut Context, can_come: impl Fn(ValueId) -> bool) {
        self.forwards_since = None;
        self.owed.retain(|(_, sender)| cx.is_member(sender.node));
        let pairs = self.held_back.keys().copied().filter(|(_, sender)| !cx.is_member(sender.node));
        for pair in pairs.collect::<Vec<_>>() {
            let mut is_unbroken = true;
            self.thin_out(cx, pair, |parcel| {
                is_unbroken &= parcel.long_body().is_none_or(|body| can_come(body.value));
                is_unbroken
            });
        }
        self.tell_followers(cx, ..);
    }

    /// Entries in every table, but for the mailboxes.
    pub fn len(&self) -> usize {
        let len =
            |f: &Flow| f.congested.len() + f.deferred.len() + f.throttled.len() + f.backed_up.len();
        let in_flows: usize = self.flows.values().map(len).sum();
        let held_back = self.held_back.len() + self.awaited.len() + self.owed.len();
        in_flows + held_back + self.awaiting_receipts.len() + self.followed.len()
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

    /// The tickets that calls are still making or cancelling.
    pub fn unfinished_shares(&self) -> impl Iterator<Item = Share> {
        self.awaiting_receipts.values().flat_map(|receipts| receipts.shares.iter().copied())
    }

    /// The same for one worker.
    pub fn unfinished_shares_of(&self, worker: u32) -> impl Iterator<Item = Share> {
        self.awaiting_receipts.range(calls_of(worker)).flat_map(|(_, r)| r.shares.iter().copied())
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
        let followers = (worker, 0)..=(worker, u32::MAX);
        self.followed.range_mut(followers.clone()).for_each(|(_, is_gone)| *is_gone = true);
        self.tell_followers(cx, followers);
    }

    pub fn set_backed_up(&mut self, cx: &mut Context, (sender, to): pledges::Route, is_so: bool) {
        let (pair, Some(flow)) = ((sender, to.index), self.flows.get_mut(&to.node)) else { return };
        if is_so {
            flow.backed_up.insert(pair);
        } else if flow.backed_up.remove(&pair) {
            self.update_flow(cx, to.node, |_| ());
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

/// Receiving. `is_here` says whether this host has a body.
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
        if mailbox.is_full && mailbox.warned.insert(from) {
            cx.tell(from, Message::Congested { receiver, congested: true });
        }
        let pair = (receiver, sender);
        if let Some(queue) = self.held_back.get_mut(&pair) {
            queue.push_back(parcel);
        } else if let Some(body) = lacking(cx, &parcel, is_here) {
            self.hold_back(pair, body, [parcel].into());
        } else {
            return open(cx, sender, parcel);
        }
        self.update_mailbox(cx, receiver, |mailbox| mailbox.held_back += 1);
        if self.mailboxes[&receiver].held_back >= HELD_BACK_LIMIT {
            self.update_deferral(cx, pair, |mailbox| mailbox.held_up.insert(sender));
        }
    }

    /// Opens the parcels that lacked only this body.
    pub fn on_arrived(
        &mut self,
        cx: &mut Context,
        value: ValueId,
        is_here: impl Fn(ValueId) -> bool,
    ) {
        let waiting = self.awaited.range((value, FIRST_PAIR)..).take_while(|key| key.0 == value);
        for key @ (_, pair) in waiting.copied().collect::<Vec<_>>() {
            self.awaited.remove(&key);
            let queue = self.held_back.remove(&pair).expect("only a parcel awaits a value");
            self.open_or_hold_back(cx, pair, queue, &is_here);
        }
    }

    /// `is_gone` if the sender's node has said so. Otherwise this asks, since it may have missed that.
    pub fn follow(&mut self, cx: &mut Context, receiver: u32, sender: WorkerId, is_gone: bool) {
        *self.followed.entry((sender, receiver)).or_default() |= is_gone;
        match is_gone || cx.view().has_expelled(sender.node) {
            true => self.tell_followers(cx, (sender, receiver)..=(sender, receiver)),
            false => cx.tell(sender.node, Message::Inquire { worker: sender.index }),
        }
    }

    pub fn on_owes(&mut self, cx: &mut Context, pair @ (receiver, sender): Pair, owes: bool) {
        _ = if owes { self.owed.insert(pair) } else { self.owed.remove(&pair) };
        self.tell_followers(cx, (sender, receiver)..=(sender, receiver));
    }

    pub fn on_inquiry(&self, cx: &mut Context, from: NodeId, worker: u32) {
        if !self.has_worker(worker) {
            cx.tell(from, Message::Gone { worker });
        }
    }

    fn tell_followers(&mut self, cx: &mut Context, among: impl RangeBounds<(WorkerId, u32)>) {
        let exhausted = self.followed.range(among).filter(|&(&(sender, receiver), is_gone)| {
            let is_all_forwarded =
                cx.view().has_expelled(sender.node) && !self.awaits_forwards_of(sender.node);
            (*is_gone || is_all_forwarded)
                && !self.held_back.contains_key(&(receiver, sender))
                && !self.owed.contains(&(receiver, sender))
        });
        for key @ (sender, receiver) in exhausted.map(|(key, _)| *key).collect::<Vec<_>>() {
            self.followed.remove(&key);
            cx.emit(Event::Exhausted { receiver: cx.worker(receiver), sender });
        }
    }

    pub fn set_mailbox_full(&mut self, cx: &mut Context, worker: u32, is_full: bool) {
        self.update_mailbox(cx, worker, |mailbox| mailbox.is_full = is_full);
    }

    pub fn set_passed_over(&mut self, cx: &mut Context, pair @ (_, sender): Pair, is_so: bool) {
        self.update_deferral(cx, pair, |mailbox| match is_so {
            true => mailbox.passed_over.insert(sender),
            false => mailbox.passed_over.remove(&sender),
        });
    }

    fn update_deferral(
        &mut self,
        cx: &mut Context,
        (receiver, sender): Pair,
        update: impl FnOnce(&mut Mailbox) -> bool,
    ) {
        let mailbox = self.mailboxes.get_mut(&receiver).expect("the caller has seen it");
        let was_deferred = mailbox.defers(sender);
        if update(mailbox) && mailbox.defers(sender) != was_deferred {
            let deferred = !was_deferred;
            cx.tell(sender.node, Message::Deferred { sender: sender.index, receiver, deferred });
        }
    }

    fn open_or_hold_back(
        &mut self,
        cx: &mut Context,
        pair @ (receiver, sender): Pair,
        mut parcels: VecDeque<Parcel>,
        is_here: impl Fn(ValueId) -> bool,
    ) {
        while let Some(parcel) = parcels.pop_front() {
            if let Some(body) = lacking(cx, &parcel, &is_here) {
                parcels.push_front(parcel);
                return self.hold_back(pair, body, parcels);
            }
            open(cx, sender, parcel);
            self.update_mailbox(cx, receiver, |mailbox| mailbox.held_back -= 1);
        }
        self.update_deferral(cx, pair, |mailbox| mailbox.held_up.remove(&sender));
        self.tell_followers(cx, (sender, receiver)..=(sender, receiver));
    }

    /// If the pair's first parcel is not kept, none may be.
    fn thin_out(&mut self, cx: &mut Context, pair: Pair, keep: impl FnMut(&Parcel) -> bool) {
        let (kept, rest): (VecDeque<_>, _) = self.take_held_back(pair).into_iter().partition(keep);
        rest.iter().for_each(|parcel| self.discard(cx, parcel));
        match kept.front().and_then(Parcel::long_body) {
            Some(body) => self.hold_back(pair, body.value, kept),
            None => self.update_deferral(cx, pair, |mailbox| mailbox.held_up.remove(&pair.1)),
        }
    }

    fn hold_back(&mut self, pair: Pair, body: ValueId, queue: VecDeque<Parcel>) {
        self.awaited.insert((body, pair));
        self.held_back.insert(pair, queue);
    }

    fn take_held_back(&mut self, pair: Pair) -> VecDeque<Parcel> {
        let queue = self.held_back.remove(&pair).expect("the caller has seen it");
        self.awaited.remove(&(queue[0].long_body().expect("it waits for that").value, pair));
        queue
    }

    /// Lets go of a parcel that was held back.
    fn discard(&mut self, cx: &mut Context, parcel: &Parcel) {
        cx.signal(Signal::Release(parcel.handles.clone(), parcel.holder(), HoldKind::Handle));
        self.update_mailbox(cx, parcel.receiver, |mailbox| mailbox.held_back -= 1);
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
        if !mailbox.is_full {
            for node in take(&mut mailbox.warned) {
                cx.tell(node, Message::Congested { receiver, congested: false });
            }
        }
        if mailbox.held_back < HELD_BACK_LIMIT {
            for sender in mailbox.held_up.clone() {
                self.update_deferral(cx, (receiver, sender), |it| it.held_up.remove(&sender));
            }
        }
    }
}

/// The parcel's long body, unless that is here.
fn lacking(cx: &Context, parcel: &Parcel, is_here: impl Fn(ValueId) -> bool) -> Option<ValueId> {
    let body = parcel.long_body()?.value;
    (!is_here(body) && !cx.has(Flaw::DeliverWithoutBody)).then_some(body)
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
    use std::cell::Cell;

    use super::*;
    use crate::{Change, Handle, fixture::*};

    #[test]
    fn a_parcel_waits_for_its_body_and_only_its_senders_later_ones_wait_with_it() {
        let (mut mail, mut cx) = (Mail::default(), context(A));
        mail.install(&mut cx);
        mail.add_worker(7);
        for (byte, (sender, is_body)) in (0..).zip([(1, true), (1, false), (2, false)]) {
            let (handles, body) = (vec![Handle { is_body, ..handle(1) }].into(), vec![byte].into());
            let parcel = Parcel { sender, receiver: 7, handles, content: Content::Body(body) };
            mail.on_parcel(&mut cx, B, parcel, |_| false);
        }
        mail.on_arrived(&mut cx, handle(1).value, |_| true);
        let byte = |event| if let Event::Deliver { body, .. } = event { body[0] } else { 9 };
        assert_eq!((cx.events().into_iter().map(byte).collect(), mail.len()), (vec![2, 0, 1], 0));
    }

    fn with_body(sender: u32, serial: u64) -> Parcel {
        let handles = vec![Handle { is_body: true, ..handle(serial) }].into();
        Parcel { sender, receiver: 7, handles, content: Content::Body(vec![0].into()) }
    }

    /// Values 1 to `count` arrive in turn. Says how often the mail asked whether one was here.
    fn looks_until_all_are_open(count: u64, parcels: Vec<Parcel>) -> u64 {
        let ((mut mail, mut cx), looks, sent) = (mail_with_worker_7(), Cell::new(0), parcels.len());
        parcels.into_iter().for_each(|parcel| mail.on_parcel(&mut cx, B, parcel, |_| false));
        for serial in 1..=count {
            mail.on_arrived(&mut cx, handle(serial).value, |value| {
                looks.set(looks.get() + 1);
                value <= handle(serial).value
            });
        }
        let delivered = cx.events().into_iter().filter(|e| matches!(e, Event::Deliver { .. }));
        assert_eq!((delivered.count(), mail.len()), (sent, 0));
        looks.get()
    }

    #[test]
    fn an_arrival_looks_only_at_the_parcels_that_await_it() {
        let parcels = (1..=1000).map(|n| with_body(n as u32, n)).collect();
        assert!(looks_until_all_are_open(1000, parcels) <= 2000);
    }

    #[test]
    fn an_expelled_senders_messages_are_opened_as_far_as_their_bodies_have_come() {
        let ((mut mail, mut cx), sender) = (mail_with_worker_7(), WorkerId { node: B, index: 1 });
        [1, 2, 3].into_iter().for_each(|n| mail.on_parcel(&mut cx, B, with_body(1, n), |_| false));
        mail.follow(&mut cx, 7, sender, true);
        for n in [3, 1] {
            mail.on_arrived(&mut cx, handle(n).value, |value| value != handle(2).value);
        }
        cx.change([Change::Expel(B)]);
        mail.install(&mut cx);
        mail.on_forwarded(&mut cx, |value| value != handle(2).value);
        assert!(matches!(cx.events()[..], [Event::Deliver { .. }, Event::Exhausted { .. }]));
        assert_eq!(mail.len(), 0);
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
        let handles = vec![Handle { is_body: true, ..handle(1) }].into();
        let content = Content::Body(vec![0].into());
        mail.on_parcel(&mut cx, B, Parcel { sender: 1, receiver: 7, handles, content }, |_| false);
        mail.on_gone(&mut cx, sender);
        assert_eq!(cx.events(), [Event::Gone(sender)]);
        mail.on_arrived(&mut cx, handle(1).value, |_| true);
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
    fn only_a_sender_that_had_gone_and_owed_nothing_is_exhausted_before_the_deputy_answers() {
        let (mut mail, mut cx) = mail_with_worker_7();
        let [gone, owing, alive] = [1, 2, 3].map(|index| WorkerId { node: B, index });
        mail.on_owes(&mut cx, (7, owing), true);
        mail.await_forwards(cx.view());
        cx.change([Change::Expel(B)]);
        mail.install(&mut cx);
        [gone, owing, alive].into_iter().for_each(|it| mail.follow(&mut cx, 7, it, it != alive));
        let receiver = cx.worker(7);
        let exhausted = |sender| Event::Exhausted { receiver, sender };
        assert_eq!(cx.events(), [exhausted(gone)]);
        mail.on_forwarded(&mut cx, |_| false);
        assert_eq!(cx.events(), [owing, alive].map(exhausted));
        assert_eq!(mail.len(), 0);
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
    fn a_sender_is_deferred_until_it_is_neither_held_up_nor_passed_over() {
        let ((mut mail, mut cx), sender) = (mail_with_worker_7(), WorkerId { node: B, index: 1 });
        let deferred = |deferred| [Message::Deferred { sender: 1, receiver: 7, deferred }];
        for _ in 0..2 * HELD_BACK_LIMIT {
            mail.on_parcel(&mut cx, B, with_body(1, 1), |_| false);
        }
        assert_eq!(cx.sent_to(B), deferred(true));
        [true, false, true]
            .into_iter()
            .for_each(|it| mail.set_passed_over(&mut cx, (7, sender), it));
        mail.on_arrived(&mut cx, handle(1).value, |_| true);
        assert_eq!(cx.sent_to(B), []);
        mail.set_passed_over(&mut cx, (7, sender), false);
        assert_eq!(cx.sent_to(B), deferred(false));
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
