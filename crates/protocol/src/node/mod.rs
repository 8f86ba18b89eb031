//! One membership of one host. Its state is here, and each module beside this one is one concern.
//!
//! A node is its own peer: what it says to itself takes the same path as what it says to others,
//! only without the wait. So no rule needs a second form for values or workers that are local.

mod backup;
mod books;
mod copies;
mod event;
mod gap;
mod inspect;
mod list;
mod lost;
mod mail;
mod mirror;
mod owner;
mod probation;
mod put;
mod tickets;
mod views;
mod witness;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

pub use backup::Stranded;
pub use event::{Event, Misuse, Outcome, Purpose, Reason};
pub use inspect::{Census, Listing, LocalHold};
pub use put::LONG_PUT_BYTES;

use crate::{
    CallId, Flaw, GroupId, Handle, Holder, Message, NodeId, Parcel, Settings, Table, TicketId,
    Time, ValueId, View, WorkerId, dense::DenseTable, holds::Grip,
};

/// The room that a queue keeps once a burst has passed.
pub(crate) const QUEUE_KEPT: usize = 64;

#[derive(Clone, Debug, Hash)]
pub struct Node {
    me: NodeId,
    view: Arc<View>,
    settings: Settings,
    now: Time,
    /// Every member, this node included.
    peers: BTreeMap<NodeId, Peer>,
    workers: BTreeMap<u32, mail::Mailbox>,
    calls: BTreeMap<CallKey, Call>,

    /// As a holder: the listed values that anyone on this node holds.
    holds: DenseTable<ValueId, books::Hold>,
    /// How many handles workers have in `holds`. Counting them would hold the node up for 1 ms.
    listed_handles: u64,
    /// Handoffs to this node that will be covered when it is listed for the value.
    awaiting_listing: Table<ValueId, smallvec::SmallVec<[Handoff; 1]>>,
    /// As a keeper: the groups that this node owns or backs up.
    ledgers: BTreeMap<GroupId, owner::Ledger>,
    /// The owned groups whose new backup has yet to confirm anything.
    probations: BTreeMap<GroupId, probation::Probation>,
    /// Some member has yet to report for the view's barrier.
    awaiting_reports: bool,
    /// The values whose bytes this host has or is pulling, for whatever reason.
    /// Boxed, since most of a table's buckets are empty.
    copies: Table<ValueId, Box<copies::Copy>>,
    /// As a witness: the containers whose contents this node will hold if their keepers are lost.
    witnessed: Table<ValueId, witness::Witnessed>,

    /// Parcels, by receiver and sender, that wait for carried bytes or behind one that does.
    held_back: BTreeMap<(u32, WorkerId), VecDeque<Parcel>>,
    /// Addressed tickets by addressee, and reusable ones by maker.
    tickets: BTreeMap<(u32, TicketId), tickets::HeldTicket>,
    /// Those that this host was keeping when it was expelled, until their new owners know them.
    stranded_tickets: Vec<tickets::StrandedTickets>,
    /// Containers that it brought back, until it is listed for their contents. No handoff protects
    /// those holds, so nobody here may rely on such a copy in place of one elsewhere.
    returned_containers: BTreeSet<ValueId>,
    asks: BTreeMap<u64, tickets::Ask>,
    mirrorings: BTreeMap<u64, mirror::Mirroring>,
    /// The mirrorings whose witnesses have yet to be told that a ticket has ended.
    withheld: BTreeSet<u64>,
    timers: BTreeSet<(Time, Timer)>,
    next_offer: Option<Time>,

    next_worker: u32,
    next_serial: u64,
    next_token: u64,
    /// Peers with bookkeeping about a large value.
    hurried: BTreeSet<NodeId>,
    /// A call has begun to wait for one of [`Self::wanted_changes`].
    pub(crate) awaits_view: bool,

    // Work that `settle` finishes before any call returns. Queues, so deep nests need no deep stack.
    loopback: VecDeque<Message>,
    copies_to_review: Vec<ValueId>,
    peers_to_flush: BTreeSet<NodeId>,
    events: VecDeque<Event>,
}

#[derive(Clone, Debug, Default, Hash)]
struct Peer {
    account: books::Account,
    flow: mail::Flow,
    as_backup: put::BackupRecord,
    /// The view of the latest books from this peer.
    reported: u64,
    /// An offer of stranded copies has not been answered. These are the containers in it.
    open_offer: Option<Vec<ValueId>>,
    stranded: lost::StrandedCopies,
}

/// A handoff as its receiver knows it: the sending node, and its number on that link.
type Handoff = (NodeId, u64);

/// A worker's index, and its call.
type CallKey = (u32, CallId);

#[derive(Clone, Debug, Hash)]
enum Call {
    Put(put::Put),
    Fetch(Handle),
    Receipts(mail::Receipts),
    Asks(tickets::Asks),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Timer {
    Hedge(CallKey),
    HeldTicket(u32, TicketId),
    OpenTicket(ValueId, TicketId),
    Offer,
    StrandedTicket,
}

impl Node {
    /// A node that is a member of `view`. [`Self::install`] that view before anything else.
    pub fn new(me: NodeId, view: &View, settings: Settings, stranded: Vec<Stranded>) -> Self {
        // A registry that is restored from old data gives out node and group ids again. Counting
        // from a random start keeps an old ticket from naming a new value or worker even then.
        let random = view.members.get(&me).map_or(0, |member| member.profile.token);
        let mut node = Self {
            me,
            view: Arc::new(View::empty(view.cluster, &settings)),
            settings,
            now: Time::ZERO,
            peers: BTreeMap::new(),
            workers: BTreeMap::new(),
            calls: BTreeMap::new(),
            holds: DenseTable::default(),
            listed_handles: 0,
            awaiting_listing: Table::default(),
            ledgers: BTreeMap::new(),
            probations: BTreeMap::new(),
            awaiting_reports: true,
            copies: Table::default(),
            witnessed: Table::default(),
            held_back: BTreeMap::new(),
            tickets: BTreeMap::new(),
            stranded_tickets: Vec::new(),
            returned_containers: BTreeSet::new(),
            asks: BTreeMap::new(),
            mirrorings: BTreeMap::new(),
            withheld: BTreeSet::new(),
            timers: BTreeSet::new(),
            next_offer: None,
            next_worker: (random >> 44) as u32,
            next_serial: random >> 25,
            next_token: 0,
            hurried: BTreeSet::new(),
            awaits_view: false,
            loopback: VecDeque::new(),
            copies_to_review: Vec::new(),
            peers_to_flush: BTreeSet::new(),
            events: VecDeque::new(),
        };
        for copy in stranded {
            node.keep_stranded(copy);
        }
        node
    }

    pub fn id(&self) -> NodeId {
        self.me
    }

    pub fn view(&self) -> &Arc<View> {
        &self.view
    }

    /// Take every event before giving the next input.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    pub fn add_worker(&mut self) -> WorkerId {
        self.next_worker += 1;
        self.workers.insert(self.next_worker, mail::Mailbox::default());
        self.worker_id(self.next_worker)
    }

    pub fn has_worker(&self, worker: WorkerId) -> bool {
        worker.node == self.me && self.workers.contains_key(&worker.index)
    }

    /// The worker has left, died or been expelled. What it had sent stays held until it is covered.
    pub fn remove_worker(&mut self, worker: WorkerId) {
        if !self.has_worker(worker) {
            return;
        }
        let index = worker.index;
        self.close_mailbox(index);
        let calls = self.calls.range((index, CallId(0))..=(index, CallId(u64::MAX)));
        for key in calls.map(|(key, _)| *key).collect::<Vec<_>>() {
            self.stop_call(key);
            self.orphan_asks(key);
        }
        self.drop_tickets_where(|holder, _| holder == index);
        if !self.settings.has(Flaw::DeadWorkerHolds) {
            self.release_all(Holder::Worker(index));
        }
        self.settle();
    }

    pub fn drop_handle(&mut self, worker: WorkerId, handle: Handle) -> Result<(), Misuse> {
        let holder = self.check_holds(worker, &[handle])?;
        self.release(handle, holder, Grip::Handle);
        self.settle();
        Ok(())
    }

    pub fn duplicate(&mut self, worker: WorkerId, handle: Handle) -> Result<(), Misuse> {
        let holder = self.check_holds(worker, &[handle])?;
        self.acquire(handle, holder, Grip::Handle);
        Ok(())
    }

    /// Ends a put, a fetch, a flush or the making of an open ticket now, and a load that has spent
    /// nothing. Others run to their end.
    pub fn abandon(&mut self, worker: WorkerId, call: CallId) {
        if self.has_worker(worker) {
            self.stop_call((worker.index, call));
            self.abandon_asks((worker.index, call));
            self.settle();
        }
    }

    /// Handles a message that was made in the view `view`, or gives it back if this node must first
    /// have a later view than its own.
    pub fn receive(&mut self, from: NodeId, view: u64, message: Message) -> Result<(), Message> {
        let is_member = self.peers.contains_key(&from);
        let skips_catch_up = is_member && self.settings.has(Flaw::NoCatchUp);
        if (view > self.view.number && !skips_catch_up) || self.is_passing_over(from) {
            return Err(message);
        }
        // Rule 4: nothing is accepted from an expelled node.
        let skips_cut_off =
            matches!(message, Message::Parcel(_)) && self.settings.has(Flaw::NoCutOff);
        if is_member || skips_cut_off {
            self.handle(from, view, message);
            self.settle();
        }
        Ok(())
    }

    /// Sets the time. Returns whether any timer was due.
    pub fn advance(&mut self, now: Time) -> bool {
        self.now = now;
        let mut fired = false;
        while let Some(&(_, timer)) = self.timers.first().filter(|(at, _)| *at <= now) {
            self.timers.pop_first();
            match timer {
                Timer::Hedge(key) => self.hedge_if_stuck(key),
                Timer::HeldTicket(holder, ticket) => self.drop_ticket(holder, ticket),
                Timer::OpenTicket(value, ticket) => self.end_open_ticket(value, ticket),
                Timer::StrandedTicket => self.expire_stranded_tickets(),
                Timer::Offer => self.offer_stranded(),
            }
            self.settle();
            fired = true;
        }
        fired
    }

    pub fn next_timer(&self) -> Option<Time> {
        self.timers.first().map(|(at, _)| *at)
    }

    pub(crate) fn shrink_queues(&mut self) {
        self.events.shrink_to(QUEUE_KEPT);
        self.loopback.shrink_to(QUEUE_KEPT);
        self.copies_to_review.shrink_to(QUEUE_KEPT);
    }

    fn handle(&mut self, from: NodeId, view: u64, message: Message) {
        let there = |index| WorkerId { node: from, index };
        match message {
            Message::Parcel(parcel) => self.on_parcel(from, parcel),
            Message::Receipt { sender, call } => self.on_receipt((sender, call), from),
            Message::Bounced { sender, receiver } => self.on_bounced(sender, there(receiver)),
            Message::Congested { receiver, congested } => {
                self.on_congested(there(receiver), congested);
            }
            Message::Gone { worker } => self.on_gone(there(worker)),
            Message::Books(books) => self.on_books(from, view, books),
            Message::Keep { handle, was_absent } => self.on_keep(view, handle, was_absent),
            Message::Kept(value) => self.on_kept(from, view, value),
            Message::Pulling => self.on_pulling(from),
            Message::NoRoom(value) => self.on_no_room(from, value),
            Message::Free(value) => self.on_free(view, value),
            Message::Inventory { token, group, values, tickets, gap } => {
                if self.is_current(group, view) {
                    self.on_inventory(group, &values, &tickets, gap);
                    self.tell(from, Message::Mirrored { token });
                }
            }
            Message::Offer(handles) => self.on_offer(from, handles),
            Message::OfferTickets(offer) => self.on_offer_tickets(offer),
            Message::Unwanted(values) => self.on_unwanted(from, values),
            Message::HasStranded(values) => self.on_has_stranded(from, values),
            Message::AskIfLost(value) => self.on_ask_if_lost(from, view, value),
            Message::IsLost { value, is_lost } => self.on_is_lost(view, value, is_lost),
            Message::AskContents(value) => self.on_ask_contents(from, value),
            Message::Contents { value, inner } => self.on_contents(from, view, value, inner),
            Message::Witness { value, inner } => self.on_witness(view, value, inner),
            Message::Watch { value, tickets, has_stepped_in } => {
                self.on_watch(from, view, value, &tickets, has_stepped_in);
            }
            Message::Briefing { value, tickets } => self.on_briefing(from, value, tickets),
            Message::StepBack(value) => self.on_step_back(from, value),
            Message::WitnessTicket { token, value, op } => {
                self.on_witness_ticket(from, token, value, op);
            }
            Message::Witnessed { token } => self.on_witnessed(from, token),
            Message::Dismiss(value) => self.on_dismiss(from, value),
            Message::Ask { token, handle, op, is_repeat } => {
                self.on_ask(from, view, token, handle, op, is_repeat)
            }
            Message::Retract { token, group } => self.on_retract(from, token, group),
            Message::Answer { token, fate } => self.on_answer(token, fate),
            Message::Mirror { token, value, op } => self.on_mirror(from, view, token, value, op),
            Message::Mirrored { token } => self.on_mirrored(from, token),
            Message::AskView | Message::View(_) => {}
        }
    }

    fn settle(&mut self) {
        loop {
            if let Some(message) = self.loopback.pop_front() {
                self.handle(self.me, self.view.number, message);
            } else if let Some(value) = self.copies_to_review.pop() {
                self.review_copy(value);
            } else if let Some(peer) = self.peers_to_flush.pop_first() {
                self.send_books(peer, false);
            } else {
                return;
            }
        }
    }

    fn tell(&mut self, to: NodeId, message: Message) {
        if to == self.me {
            self.loopback.push_back(message);
        } else if self.peers.contains_key(&to) {
            self.events.push_back(Event::Send { to, view: self.view.number, message });
        }
    }

    fn worker_id(&self, index: u32) -> WorkerId {
        WorkerId { node: self.me, index }
    }

    fn new_token(&mut self) -> u64 {
        self.next_token += 1;
        self.next_token
    }

    fn check_holds(&self, worker: WorkerId, handles: &[Handle]) -> Result<Holder, Misuse> {
        let holder = Holder::Worker(worker.index);
        let holds = |handle: &Handle| match handle.carried {
            true => {
                self.copies.get(&handle.value).is_some_and(|c| c.is_carried_by(holder, *handle))
            }
            false => self.holds.get(&handle.value).is_some_and(|h| h.is_held_by(holder, *handle)),
        };
        (self.has_worker(worker) && handles.iter().all(holds)).then_some(holder).ok_or(Misuse)
    }

    fn check_call(
        &self,
        worker: WorkerId,
        call: CallId,
        handles: &[Handle],
    ) -> Result<CallKey, Misuse> {
        self.check_holds(worker, handles)?;
        let key = (worker.index, call);
        if self.calls.contains_key(&key) { Err(Misuse) } else { Ok(key) }
    }

    fn finish(&mut self, (index, call): CallKey, result: Result<Outcome, Reason>) {
        if self.workers.contains_key(&index) {
            self.events.push_back(Event::Done { worker: self.worker_id(index), call, result });
        }
    }

    fn stop_call(&mut self, key: CallKey) {
        match self.calls.get(&key) {
            Some(Call::Put(put)) => self.end_put(key, Err(put.why_waiting())),
            Some(Call::Fetch(_)) => self.end_fetch(key, Err(Reason::Abandoned)),
            Some(Call::Receipts(mail::Receipts { is_flush: true, .. })) => {
                self.calls.remove(&key);
                self.finish(key, Err(Reason::Abandoned));
            }
            _ => {}
        }
    }
}
