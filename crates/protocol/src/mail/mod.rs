//! This node's workers, and the parcels between workers.
//!
//! Invariants: the messages from one worker to another are opened once and in order, and none before
//! its puts have ended. One that has reached this host is opened whatever becomes of its sender. A sender
//! that was throttled is resumed as soon as its receiver and the link have room, or the receiver is gone.
//! A receiver that follows a sender is told that it is exhausted only after the last of its parcels, and
//! as soon as that is so.

pub(crate) mod deputy;
pub(crate) mod grants;
mod held_back;
pub(crate) mod pledges;

use std::{
    collections::{BTreeMap, BTreeSet},
    mem::take,
    ops::RangeBounds,
    time::Duration,
};

use smallvec::smallvec;

use self::held_back::HeldBack;
use crate::{
    Content, Event, Flaw, Handle, Holder, Message, NodeId, Outcome, Parcel, Reason, Table, ValueId,
    WorkerId,
    collections::id_table::IdTable,
    context::{CallKey, Context, Signal, calls_of},
    listing::holder::HoldKind,
    listing::tickets::withdrawals::Share,
};

/// A sender is deferred while this many of its parcels for one receiver are held back.
const HELD_BACK_LIMIT: usize = 1024;

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Mail {
    mailboxes: BTreeMap<u32, Mailbox>,
    /// One for every member, this node included.
    flows: IdTable<NodeId, Flow>,
    held_back: BTreeMap<Pair, HeldBack>,
    awaiting_receipts: BTreeMap<CallKey, Receipts>,
    /// By sender and receiver, whether that sender's node has said that it has gone. That comes behind
    /// all its messages, so a deputy has none to add.
    followed: BTreeMap<(WorkerId, u32), bool>,
    /// How much mail this node has had of each peer's, for as long as more can come. Absent if it does not count.
    received: Option<Table<NodeId, u64>>,
    /// By expelled node and deputy, how long this node has heard nothing from that deputy.
    deputies: BTreeMap<(NodeId, NodeId), Duration>,
}

/// A receiver here, and a sender anywhere.
type Pair = (u32, WorkerId);

/// The driver keeps the messages themselves.
#[derive(Clone, Debug, Default, Hash)]
struct Mailbox {
    is_full: bool,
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
        self.held_back.retain(|&(receiver, sender), queue| {
            for parcel in
                (receiver == worker).then(|| take(queue).into_parcels()).into_iter().flatten()
            {
                return_parcel(cx, sender.node, &parcel);
                cx.signal(Signal::Release(
                    parcel.handles.clone(),
                    parcel.holder(),
                    HoldKind::Handle,
                ));
            }
            receiver != worker
        });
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
        // Those that were followed before their nodes were known could not be asked about.
        for (sender, _) in self.followed.keys() {
            if !self.flows.contains_key(&sender.node) && !cx.settings().is_mesh(cx.view()) {
                cx.tell(sender.node, Message::Inquire { worker: sender.index });
            }
        }
        cx.view().members.keys().for_each(|member| _ = self.flows.get_or_default(*member));
    }

    /// Entries in every table, but for the mailboxes.
    pub fn len(&self) -> usize {
        let len = |f: &Flow| f.congested.len() + f.deferred.len() + f.throttled.len();
        let in_flows: usize = self.flows.values().map(len).sum();
        let waits = self.held_back.len() + self.deputies.len() + self.awaiting_receipts.len();
        in_flows + waits + self.followed.len()
    }
}

/// The last mail of expelled nodes.
impl Mail {
    pub fn count_mail(&mut self) {
        self.received = Some(Table::default());
    }

    /// Each is an expelled node, and a deputy that has mail of it.
    pub fn await_deputies(&mut self, kept: impl Iterator<Item = (NodeId, NodeId)>) {
        self.deputies.extend(kept.map(|key| (key, Duration::ZERO)));
    }

    /// Says whether that has left any out.
    pub fn await_deputies_only(
        &mut self,
        mut is_awaited: impl FnMut(NodeId, NodeId, &mut Duration) -> bool,
    ) -> bool {
        let count = self.deputies.len();
        self.deputies.retain(|&(from, deputy), waited| is_awaited(from, deputy, waited));
        self.deputies.len() < count
    }

    /// Anything counts, since a deputy's forwards may be far down its link.
    #[inline]
    pub fn note_word_from(&mut self, peer: NodeId) {
        let waits = self.deputies.iter_mut().filter(|((_, deputy), _)| *deputy == peer);
        waits.for_each(|(_, waited)| *waited = Duration::ZERO);
    }

    pub fn awaits_deputies(&self) -> bool {
        !self.deputies.is_empty()
    }

    pub fn awaits_forwards_of(&self, expelled: NodeId) -> bool {
        self.deputies.range((expelled, NodeId(0))..=(expelled, NodeId(u32::MAX))).next().is_some()
    }

    pub fn is_next_forward(&self, from: NodeId, number: u64) -> bool {
        let received = self.received.as_ref().and_then(|all| all.get(&from));
        self.awaits_forwards_of(from) && number == received.map_or(1, |count| count + 1)
    }

    /// Nothing more comes of an expelled node whose deputies are not awaited, so its puts are void.
    pub fn close_expelled(&mut self, cx: &mut Context, mut name_void: impl FnMut() -> ValueId) {
        let view = cx.view().clone();
        let is_closed = |node| view.has_expelled(node) && !self.awaits_forwards_of(node);
        let counted =
            self.received.iter().flat_map(|all| all.keys_where(|node, _| is_closed(node)));
        let counted = Vec::from_iter(counted);
        for pair in Vec::from_iter(self.held_back.keys().copied().filter(|it| is_closed(it.1.node)))
        {
            let queue = self.held_back.get_mut(&pair).expect("it was just seen");
            while let Some(put) = queue.awaited_put() {
                queue.settle(put, Handle { value: name_void(), size: 0, is_body: false });
            }
            if cx.has(Flaw::LoseHeldBack) {
                take(queue);
            }
            self.open_ready(cx, pair);
        }
        for node in counted {
            self.received.as_mut().map(|all| all.remove(&node));
        }
        self.tell_followers(cx, ..);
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

/// Receiving.
impl Mail {
    /// If the receiver is here, the caller has acquired the parcel's handles for it.
    pub fn on_parcel(&mut self, cx: &mut Context, from: NodeId, parcel: Parcel) {
        if let Some(received) = self.received.as_mut().filter(|_| parcel.is_mail()) {
            *received.entry(from).or_default() += 1;
        }
        let (receiver, sender) = (parcel.receiver, WorkerId { node: from, index: parcel.sender });
        let Some(mailbox) = self.mailboxes.get_mut(&receiver) else {
            return return_parcel(cx, from, &parcel);
        };
        if mailbox.is_full && mailbox.warned.insert(from) {
            cx.tell(from, Message::Congested { receiver, congested: true });
        }
        let pair = (receiver, sender);
        let has_pledge = parcel.handles.iter().any(|handle| handle.value.pledged_put().is_some());
        match (&parcel.content, &parcel.handles[..], self.held_back.get_mut(&pair)) {
            (Content::Outcome(put), &[outcome], Some(queue)) => {
                let copies = smallvec![outcome; queue.settle(*put, outcome)];
                cx.signal(Signal::Acquire(copies, parcel.holder(), HoldKind::Handle));
                open(cx, sender, parcel);
            }
            // A ticket's parcels wait for no put, or its withdrawal could overtake them.
            (Content::Body(_) | Content::Probe(_), _, Some(queue)) => queue.push(parcel),
            (Content::Body(_), ..) if has_pledge => {
                self.held_back.entry(pair).or_default().push(parcel)
            }
            _ => return open(cx, sender, parcel),
        }
        self.open_ready(cx, pair);
    }

    pub fn holds_back(&self, pair: Pair) -> bool {
        self.held_back.contains_key(&pair)
    }

    /// `is_gone` if the sender's node has said so. Otherwise this asks, since it may have missed that.
    pub fn follow(&mut self, cx: &mut Context, receiver: u32, sender: WorkerId, is_gone: bool) {
        *self.followed.entry((sender, receiver)).or_default() |= is_gone;
        match is_gone || cx.view().has_expelled(sender.node) {
            true => self.tell_followers(cx, (sender, receiver)..=(sender, receiver)),
            false => cx.tell(sender.node, Message::Inquire { worker: sender.index }),
        }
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
            (*is_gone || is_all_forwarded) && !self.held_back.contains_key(&(receiver, sender))
        });
        for key @ (sender, receiver) in exhausted.map(|(key, _)| *key).collect::<Vec<_>>() {
            self.followed.remove(&key);
            cx.emit(Event::Exhausted { receiver: cx.worker(receiver), sender });
        }
    }

    pub fn set_mailbox_full(&mut self, cx: &mut Context, worker: u32, is_full: bool) {
        let mailbox = self.mailboxes.get_mut(&worker).expect("the caller has seen it");
        mailbox.is_full = is_full;
        for node in if is_full { BTreeSet::new() } else { take(&mut mailbox.warned) } {
            cx.tell(node, Message::Congested { receiver: worker, congested: false });
        }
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

    fn open_ready(&mut self, cx: &mut Context, pair @ (receiver, sender): Pair) {
        let queue = self.held_back.get_mut(&pair).expect("the caller has seen it");
        while let Some(parcel) = queue.take_ready() {
            open(cx, sender, parcel);
        }
        let left = queue.len();
        self.update_deferral(cx, pair, |mailbox| match left >= HELD_BACK_LIMIT {
            true => mailbox.held_up.insert(sender),
            false => mailbox.held_up.remove(&sender),
        });
        if left == 0 {
            self.held_back.remove(&pair);
            self.tell_followers(cx, (sender, receiver)..=(sender, receiver));
        }
    }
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
        Content::Outcome(_) => {
            return cx.signal(Signal::Release(handles, Holder::Worker(receiver), HoldKind::Handle));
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
        Content::Outcome(_) => return,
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
    use crate::{CallId, Change, Unsaved, fixture::*};

    const SENDER: WorkerId = WorkerId { node: B, index: 1 };

    fn mail_with_worker_7() -> (Mail, Context) {
        let (mut mail, mut cx) = (Mail::default(), context(A));
        mail.install(&mut cx);
        mail.add_worker(7);
        (mail, cx)
    }

    fn with_pledges(sender: u32, puts: &[u64]) -> Parcel {
        let pledge = |put: &u64| Handle { value: ValueId::pledge(CallId(*put)), ..handle(0) };
        let (handles, content) = (puts.iter().map(pledge).collect(), Content::Body(vec![0].into()));
        Parcel { sender, receiver: 7, handles, content }
    }

    fn outcome(put: u64) -> Parcel {
        let (handles, content) = (smallvec![handle(put)], Content::Outcome(CallId(put)));
        Parcel { sender: 1, receiver: 7, handles, content }
    }

    fn delivered(cx: &mut Context) -> Vec<Vec<Handle>> {
        let handles = |event| match event {
            Event::Deliver { handles, .. } => Some(handles.to_vec()),
            _ => None,
        };
        cx.events().into_iter().filter_map(handles).collect()
    }

    fn expel_b(mail: &mut Mail, cx: &mut Context) {
        cx.change([Change::Expel(B)]);
        mail.install(cx);
        mail.close_expelled(cx, || ValueId::void(1, Unsaved::HostLost));
    }

    #[test]
    fn a_parcel_waits_for_its_puts_and_only_its_senders_later_ones_wait_with_it() {
        let (mut mail, mut cx) = mail_with_worker_7();
        for parcel in [with_pledges(1, &[1, 2, 1]), with_pledges(1, &[]), with_pledges(2, &[])] {
            mail.on_parcel(&mut cx, B, parcel);
        }
        mail.on_parcel(&mut cx, B, outcome(2));
        assert_eq!(delivered(&mut cx), [vec![]]);
        mail.on_parcel(&mut cx, B, outcome(1));
        assert_eq!(delivered(&mut cx), [[1, 2, 1].map(handle).to_vec(), vec![]]);
        assert_eq!(mail.len(), 0);
    }

    #[test]
    fn an_expelled_senders_messages_are_opened_with_its_open_puts_void() {
        let (mut mail, mut cx) = mail_with_worker_7();
        for parcel in [with_pledges(1, &[1]), with_pledges(1, &[2]), outcome(2)] {
            mail.on_parcel(&mut cx, B, parcel);
        }
        expel_b(&mut mail, &mut cx);
        let void = Handle { value: ValueId::void(1, Unsaved::HostLost), ..handle(0) };
        assert_eq!((delivered(&mut cx), mail.len()), (vec![vec![void], vec![handle(2)]], 0));
    }

    #[test]
    fn a_sender_that_has_gone_is_exhausted_only_after_its_parcel_that_was_held_back() {
        let (mut mail, mut cx) = mail_with_worker_7();
        mail.follow(&mut cx, 7, SENDER, false);
        assert_eq!(cx.sent_to(B), [Message::Inquire { worker: 1 }]);
        mail.on_parcel(&mut cx, B, with_pledges(1, &[1]));
        mail.on_gone(&mut cx, SENDER);
        assert_eq!(cx.events(), [Event::Gone(SENDER)]);
        mail.on_parcel(&mut cx, B, outcome(1));
        assert!(matches!(cx.events()[..], [Event::Deliver { .. }, Event::Exhausted { .. }]));
        assert_eq!(mail.len(), 0);
    }

    #[test]
    fn a_sender_is_exhausted_when_its_host_is_expelled() {
        let (mut mail, mut cx) = mail_with_worker_7();
        mail.follow(&mut cx, 7, SENDER, false);
        cx.events();
        expel_b(&mut mail, &mut cx);
        assert_eq!(cx.events(), [Event::Exhausted { receiver: cx.worker(7), sender: SENDER }]);
    }

    #[test]
    fn only_a_sender_that_had_gone_and_had_no_open_put_is_exhausted_before_the_deputy_answers() {
        let (mut mail, mut cx) = mail_with_worker_7();
        let [gone, putting, alive] = [1, 2, 3].map(|index| WorkerId { node: B, index });
        mail.on_parcel(&mut cx, B, with_pledges(2, &[1]));
        mail.await_deputies([(B, C)].into_iter());
        expel_b(&mut mail, &mut cx);
        [gone, putting, alive].into_iter().for_each(|it| mail.follow(&mut cx, 7, it, it != alive));
        let receiver = cx.worker(7);
        let exhausted = |sender| Event::Exhausted { receiver, sender };
        assert_eq!(cx.events(), [exhausted(gone)]);
        mail.await_deputies_only(|_, _, _| false);
        mail.close_expelled(&mut cx, || ValueId::void(1, Unsaved::HostLost));
        assert_eq!(cx.events()[1..], [putting, alive].map(exhausted));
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
            mail.on_parcel(&mut cx, B, with_pledges(1, &[1]));
        }
        assert_eq!(cx.sent_to(B), deferred(true));
        [true, false, true]
            .into_iter()
            .for_each(|it| mail.set_passed_over(&mut cx, (7, sender), it));
        mail.on_parcel(&mut cx, B, outcome(1));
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
