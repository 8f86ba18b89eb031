//! One membership of one host. Its state is here, and each module beside this one is one concern.
//!
//! A node is its own peer: what it says to itself takes the same path as what it says to others,
//! only without the wait. So no rule needs a second form for values or workers that are local.

mod books;
mod copies;
mod held;
mod inspect;
mod mail;
mod put;
mod tickets;
mod views;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

pub use inspect::{Census, Listing, LocalHold};
pub use put::LONG_PUT_BYTES;

use crate::{
    CallId, Event, Flaw, GroupId, Handle, Holder, Message, Misuse, NodeId, Outcome, Parcel, Reason,
    Settings, Store, Table, TicketId, Time, ValueId, View, WorkerId,
    context::{CallKey, Context, QUEUE_KEPT, Signal},
    dense::DenseTable,
    holds::Grip,
    keeper::Keeper,
    ticket_calls::TicketCalls,
};

#[derive(Clone, Debug, Hash)]
pub struct Node {
    cx: Context,
    keeper: Keeper,
    ticket_calls: TicketCalls,

    /// Every member, this node included.
    peers: BTreeMap<NodeId, Peer>,
    workers: BTreeMap<u32, mail::Mailbox>,
    calls: BTreeMap<CallKey, Call>,
    /// The put that each unsaved value belongs to.
    attempts: BTreeMap<ValueId, CallKey>,
    open_groups: Vec<GroupId>,

    /// As a holder: the listed values that anyone on this node holds.
    holds: DenseTable<ValueId, books::Hold>,
    /// How many handles workers have in `holds`. Counting them would hold the node up for 1 ms.
    listed_handles: u64,
    /// Handoffs to this node that will be covered when it is listed for the value.
    awaiting_listing: Table<ValueId, smallvec::SmallVec<[Handoff; 1]>>,
    /// The values whose bytes this host has or is pulling, for whatever reason.
    /// Boxed, since most of a table's buckets are empty.
    copies: Table<ValueId, Box<copies::Copy>>,

    /// Parcels, by receiver and sender, that wait for carried bytes or behind one that does.
    held_back: BTreeMap<(u32, WorkerId), VecDeque<Parcel>>,
    /// Addressed tickets by addressee, and reusable ones by maker.
    tickets: BTreeMap<(u32, TicketId), held::HeldTicket>,
    timers: BTreeSet<(Time, Timer)>,

    next_worker: u32,
    next_serial: u64,
    /// Peers with bookkeeping about a large value.
    hurried: BTreeSet<NodeId>,

    // Work that `settle` finishes before any call returns.
    copies_to_review: Vec<ValueId>,
    peers_to_flush: BTreeSet<NodeId>,
}

#[derive(Clone, Debug, Default, Hash)]
struct Peer {
    account: books::Account,
    flow: mail::Flow,
    as_backup: put::BackupRecord,
}

/// A handoff as its receiver knows it: the sending node, and its number on that link.
type Handoff = (NodeId, u64);

#[derive(Clone, Debug, Hash)]
enum Call {
    Put(put::Put),
    Fetch(Handle),
    Receipts(mail::Receipts),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Timer {
    Hedge(CallKey),
    HeldTicket(u32, TicketId),
}

impl Node {
    /// A node that is a member of `view`. [`Self::install`] that view before anything else.
    pub fn new(me: NodeId, view: &View, settings: Settings, store: Store) -> Self {
        // A registry that is restored from old data gives out node and group ids again. Counting
        // from a random start keeps an old ticket from naming a new value or worker even then.
        let random = view.members.get(&me).map_or(0, |member| member.profile.token);
        let stored: Vec<Handle> = store.values().collect();
        let mut node = Self {
            cx: Context::new(me, Arc::new(View::empty(view.cluster, &settings)), settings),
            keeper: Keeper::from_store(store),
            ticket_calls: TicketCalls::default(),
            peers: BTreeMap::new(),
            workers: BTreeMap::new(),
            calls: BTreeMap::new(),
            attempts: BTreeMap::new(),
            open_groups: Vec::new(),
            holds: DenseTable::default(),
            listed_handles: 0,
            awaiting_listing: Table::default(),
            copies: Table::default(),
            held_back: BTreeMap::new(),
            tickets: BTreeMap::new(),
            timers: BTreeSet::new(),
            next_worker: (random >> 44) as u32,
            next_serial: random >> 25,
            hurried: BTreeSet::new(),
            copies_to_review: Vec::new(),
            peers_to_flush: BTreeSet::new(),
        };
        stored.into_iter().for_each(|handle| node.adopt_copy(handle, true));
        node
    }

    /// What to take into the next membership, and the values to discard.
    pub fn into_store(self) -> (Store, Vec<ValueId>) {
        let is_wiped = self.cx.has(Flaw::WipeWhenExpelled);
        let store = if is_wiped { Store::default() } else { self.keeper.into_store() };
        let kept: BTreeSet<ValueId> = store.values().map(|handle| handle.value).collect();
        (store, self.copies.keys_where(|value, _| !kept.contains(&value)))
    }

    pub fn id(&self) -> NodeId {
        self.cx.me()
    }

    pub fn view(&self) -> &Arc<View> {
        self.cx.view()
    }

    /// Take every event before giving the next input.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.cx.next_event()
    }

    pub fn add_worker(&mut self) -> WorkerId {
        self.next_worker += 1;
        self.workers.insert(self.next_worker, mail::Mailbox::default());
        self.cx.worker(self.next_worker)
    }

    pub fn has_worker(&self, worker: WorkerId) -> bool {
        worker.node == self.cx.me() && self.workers.contains_key(&worker.index)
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
        }
        self.ticket_calls.remove_worker(&mut self.cx, index);
        self.drop_tickets_where(|holder, _| holder == index);
        if !self.cx.has(Flaw::DeadWorkerHolds) {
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
            self.ticket_calls.abandon(&mut self.cx, (worker.index, call));
            self.settle();
        }
    }

    /// Handles a message that was made in the view `view`, or gives it back if this node must first
    /// have a later view than its own.
    pub fn receive(&mut self, from: NodeId, view: u64, message: Message) -> Result<(), Message> {
        let is_member = self.peers.contains_key(&from);
        let skips_catch_up = is_member && self.cx.has(Flaw::NoCatchUp);
        if view > self.cx.view().number && !skips_catch_up {
            return Err(message);
        }
        // Rule 4: nothing is accepted from an expelled node.
        let skips_cut_off = matches!(message, Message::Parcel(_)) && self.cx.has(Flaw::NoCutOff);
        if is_member || skips_cut_off {
            self.handle(from, view, message);
            self.settle();
        }
        Ok(())
    }

    /// Sets the time. Returns whether any timer was due.
    pub fn advance(&mut self, now: Time) -> bool {
        self.cx.set_time(now);
        let mut fired = self.keeper.next_timer().is_some_and(|at| at <= now);
        if fired {
            self.keeper.advance(&mut self.cx);
            self.settle();
        }
        while let Some(&(_, timer)) = self.timers.first().filter(|(at, _)| *at <= now) {
            self.timers.pop_first();
            match timer {
                Timer::Hedge(key) => self.hedge_if_stuck(key),
                Timer::HeldTicket(holder, ticket) => self.drop_ticket(holder, ticket),
            }
            self.settle();
            fired = true;
        }
        fired
    }

    pub fn next_timer(&self) -> Option<Time> {
        self.timers.first().map(|(at, _)| *at).into_iter().chain(self.keeper.next_timer()).min()
    }

    pub(crate) fn take_wish_for_view(&mut self) -> bool {
        self.cx.take_wish_for_view()
    }

    pub(crate) fn shrink_queues(&mut self) {
        self.cx.shrink();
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
            Message::Pulling => self.on_pulling(from),
            Message::NoRoom(value) => self.on_no_room(from, value),
            Message::Answer { token, are_there } => {
                self.ticket_calls.on_answer(&mut self.cx, token, are_there);
            }
            message => {
                if let Message::Kept(_) = message {
                    self.note_backup_progress(from);
                }
                self.keeper.receive(&mut self.cx, from, view, message);
            }
        }
    }

    fn route(&mut self, signal: Signal) {
        match signal {
            Signal::Message(message) => self.handle(self.cx.me(), self.cx.view().number, message),
            Signal::SendAfterBooks(to, message) => {
                self.send_books(to, true);
                self.cx.tell(to, message);
            }
            Signal::Acquire(handles, holder, grip) => {
                handles.into_iter().for_each(|handle| self.acquire(handle, holder, grip));
            }
            Signal::Release(handles, holder, grip) => {
                handles.into_iter().for_each(|handle| self.release(handle, holder, grip));
            }
            Signal::Keep(handle, purpose) => {
                let copy = self.copy_of(handle);
                (copy.kept, copy.unconfirmed) = (true, Some(purpose));
                self.copies_to_review.push(handle.value);
            }
            Signal::Unkeep(value) => {
                self.copies.entry(value).and_modify(|c| (c.kept, c.unconfirmed) = (false, None));
                self.copies_to_review.push(value);
            }
            Signal::Arrived(value) => self.keeper.on_arrived(&mut self.cx, value),
            Signal::Saved(value) => self.on_saved(value),
        }
    }

    fn settle(&mut self) {
        loop {
            if let Some(signal) = self.cx.next_signal() {
                self.route(signal);
            } else if let Some(value) = self.copies_to_review.pop() {
                self.review_copy(value);
            } else if let Some(peer) = self.peers_to_flush.pop_first() {
                self.send_books(peer, false);
            } else {
                return;
            }
        }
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
        if self.calls.contains_key(&key) || self.ticket_calls.is_open(key) {
            Err(Misuse)
        } else {
            Ok(key)
        }
    }

    fn finish(&mut self, (index, call): CallKey, result: Result<Outcome, Reason>) {
        if self.workers.contains_key(&index) {
            self.cx.finish((index, call), result);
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
