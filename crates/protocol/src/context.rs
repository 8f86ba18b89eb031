//! All that a part of a node can see of the rest, and its only way to affect it.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::RangeInclusive,
    sync::Arc,
    time::Duration,
};

use crate::{
    CallId, Event, Flaw, Handle, Handles, Holder, Load, Message, NodeId, Opening, Outcome, Purpose,
    Reason, Settings, TicketId, Time, ValueId, View, WorkerId, listing::holder::HoldKind,
    placement::openings::Unrecorded,
};

/// The room that a queue keeps once a burst has passed.
pub(crate) const QUEUE_KEPT: usize = 64;

/// A worker's index on this node, and its call.
pub(crate) type CallKey = (u32, CallId);

/// Every key that a worker's calls can have.
pub(crate) fn calls_of(worker: u32) -> RangeInclusive<CallKey> {
    (worker, CallId(0))..=(worker, CallId(u64::MAX))
}

/// What one part has for another. The node routes them in order, before its input's call returns.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Signal {
    /// From this node to itself.
    Message(Message),
    /// Send this after all the changes that there are to the receiver's holder lists.
    SendAfterBooks(NodeId, Message),
    /// A call has ended. Its worker is told, if it is still here.
    Done(CallKey, Result<Outcome, Reason>),

    Acquire(Handles, Holder, HoldKind),
    Release(Handles, Holder, HoldKind),

    /// The reasons for having this value's bytes have changed.
    Review(ValueId),
    /// A repair has no room for this fetched copy, and its fetches have been answered.
    PullAgain(ValueId),
    /// Throw away what is coming of this value's bytes. A whole copy stays for this host's own workers.
    StartOver(ValueId),
    /// The last holder on this node has let go of it.
    Unheld(ValueId),
    /// A ticket call is about to fail because this value is lost.
    CallLost(ValueId),
    /// This node keeps the value, so it needs the bytes.
    Keep(Handle, Purpose),
    Unkeep(ValueId),
    /// The bytes of a value that this node keeps are here.
    Arrived(ValueId),

    /// The driver has the bytes of this new value.
    BeginPut(Handle),
    /// Every follower has the value of this put.
    Saved(ValueId),
    /// This node has freed a value that it owned.
    Freed(Handle),
    /// If the value was the one that was saved, this is who holds it now.
    EndPut(ValueId, Option<Holder>),

    /// The handles have been acquired for the ticket.
    HoldTicket {
        worker: u32,
        ticket: TicketId,
        handles: Handles,
        ttl: Option<Duration>,
    },
    EndHeldTicket(u32, TicketId),
}

#[derive(Clone, Debug, Hash)]
pub(crate) struct Context {
    me: NodeId,
    /// It has the `unrecorded` groups too.
    view: Arc<View>,
    unrecorded: Unrecorded,
    settings: Settings,
    now: Time,
    events: VecDeque<Event>,
    signals: VecDeque<Signal>,
    is_view_wanted: bool,
    slow: BTreeSet<NodeId>,
    shut_off: BTreeSet<NodeId>,
    /// Of those that have said that theirs is not light.
    loads: BTreeMap<NodeId, Load>,
    /// Whether a backup could be in another rack, and whether the log says that none of those answers.
    has_other_racks: bool,
    are_other_racks_away: bool,
    is_drained: bool,
    is_stopping: bool,
}

/// For the parts.
impl Context {
    pub fn me(&self) -> NodeId {
        self.me
    }

    pub fn view(&self) -> &Arc<View> {
        &self.view
    }

    pub fn settings(&self) -> &Settings {
        &self.settings
    }

    pub fn has(&self, flaw: Flaw) -> bool {
        self.settings.has(flaw)
    }

    pub fn now(&self) -> Time {
        self.now
    }

    pub fn is_member(&self, node: NodeId) -> bool {
        self.view.members.contains_key(&node)
    }

    /// The members that the driver has found far slower than others. Any choice is safe without them.
    pub fn slow(&self) -> &BTreeSet<NodeId> {
        &self.slow
    }

    /// The members that say they can't dial others or be dialled. Their copies don't count.
    pub fn shut_off(&self) -> &BTreeSet<NodeId> {
        &self.shut_off
    }

    /// Whether the member has said that more backups would take the room of its own workers.
    pub fn is_laden(&self, member: NodeId) -> bool {
        self.loads.contains_key(&member)
    }

    pub fn is_known_to_stop(&self, member: NodeId) -> bool {
        self.loads.get(&member) == Some(&Load::Stopping)
    }

    pub fn is_crowded(&self, member: NodeId) -> bool {
        self.loads.get(&member) == Some(&Load::Crowded)
    }

    /// Whether a put must have a copy outside this node's [rack](crate::placement::racks).
    pub fn needs_another_rack(&self) -> bool {
        self.has_other_racks && !self.are_other_racks_away && !self.has(Flaw::StayInRack)
    }

    pub fn are_other_racks_away(&self) -> bool {
        self.are_other_racks_away
    }

    /// Whether this node's drain has finished, even if it has since heard of a group that names it.
    pub fn is_drained(&self) -> bool {
        self.is_drained
    }

    /// Whether this node's process is about to end.
    pub fn is_stopping(&self) -> bool {
        self.is_stopping
    }

    pub fn begin_to_stop(&mut self) {
        self.is_stopping = true;
    }

    /// Whether this node is neither stopping nor being drained.
    pub fn stays(&self) -> bool {
        !self.is_stopping && self.view.is_staying(self.me)
    }

    pub fn worker(&self, index: u32) -> WorkerId {
        WorkerId { node: self.me, index }
    }

    /// A node is its own peer, so no rule needs a second form for what is local. Nothing goes to a
    /// node that is not a member.
    pub fn tell(&mut self, to: NodeId, message: Message) {
        if to == self.me {
            self.signal(Signal::Message(message));
        } else if self.is_member(to) {
            if !self.unrecorded.is_empty() {
                self.tell_of_openings(to, &message);
            }
            self.emit(Event::Send { to, view: self.view.number, message });
        }
    }

    #[cold]
    fn tell_of_openings(&mut self, to: NodeId, ahead_of: &Message) {
        if matches!(ahead_of, Message::Parcel(_)) && self.has(Flaw::NoWordOfOpening) {
            return;
        }
        for opening in self.unrecorded.take_news(to, ahead_of) {
            self.tell(to, Message::Opened(opening));
        }
    }

    pub fn finish(&mut self, key: CallKey, result: Result<Outcome, Reason>) {
        self.signal(Signal::Done(key, result));
    }

    pub fn emit(&mut self, event: Event) {
        self.events.push_back(event);
    }

    pub fn signal(&mut self, signal: Signal) {
        self.signals.push_back(signal);
    }

    /// This node may have a change to propose, or be behind, so it should not wait for the next beat.
    pub fn want_view(&mut self) {
        self.is_view_wanted = true;
    }
}

/// For the node.
impl Context {
    pub fn new(me: NodeId, view: Arc<View>, settings: Settings) -> Self {
        let (events, signals, slow, shut_off, unrecorded) = Default::default();
        let (now, is_view_wanted) = (Time::ZERO, false);
        Self {
            me,
            view,
            unrecorded,
            settings,
            now,
            events,
            signals,
            is_view_wanted,
            slow,
            shut_off,
            loads: BTreeMap::new(),
            has_other_racks: false,
            are_other_racks_away: false,
            is_drained: false,
            is_stopping: false,
        }
    }

    pub fn set_time(&mut self, now: Time) {
        self.now = now;
    }

    /// Returns whether that is news.
    pub fn set_slow(&mut self, peer: NodeId, is_slow: bool) -> bool {
        if is_slow {
            self.is_member(peer) && self.slow.insert(peer)
        } else {
            self.slow.remove(&peer)
        }
    }

    pub fn set_shut_off(&mut self, member: NodeId, is_shut_off: bool) {
        _ = if is_shut_off { self.shut_off.insert(member) } else { self.shut_off.remove(&member) };
    }

    pub fn set_other_racks_away(&mut self, are_away: bool) {
        self.are_other_racks_away = are_away;
    }

    pub fn set_load(&mut self, member: NodeId, load: Load) {
        _ = if load == Load::Light {
            self.loads.remove(&member)
        } else {
            self.loads.insert(member, load)
        };
    }

    pub fn replace_view(&mut self, view: Arc<View>) -> Arc<View> {
        assert!(view.number > self.view.number && view.members.contains_key(&self.me));
        self.slow.retain(|peer| view.members.contains_key(peer));
        self.shut_off.retain(|member| view.members.contains_key(member));
        self.loads.retain(|member, _| view.members.contains_key(member));
        self.unrecorded.install(&view);
        let view = view.with_unrecorded(self.unrecorded.openings());
        self.has_other_racks = view.copies > 1 && view.staying_elsewhere(self.me).next().is_some();
        // The word was of other members, and frames that waited for this view are about to be handled.
        self.are_other_racks_away = self.are_other_racks_away
            && view.staying_elsewhere(self.me).all(|node| self.view.is_staying(node));
        self.is_drained =
            !view.is_staying(self.me) && (self.is_drained || !view.can_undrain(self.me));
        std::mem::replace(&mut self.view, view)
    }

    /// Gives the view as it was.
    pub fn add_to_view(&mut self, opening: Arc<Opening>) -> Arc<View> {
        let view = self.view.clone().with_unrecorded([&opening]);
        self.unrecorded.insert(opening);
        std::mem::replace(&mut self.view, view)
    }

    pub fn unrecorded(&self) -> &Unrecorded {
        &self.unrecorded
    }

    pub fn next_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    pub fn next_signal(&mut self) -> Option<Signal> {
        self.signals.pop_front()
    }

    pub fn take_wish_for_view(&mut self) -> bool {
        std::mem::take(&mut self.is_view_wanted)
    }

    pub fn shrink(&mut self) {
        self.events.shrink_to(QUEUE_KEPT);
        self.signals.shrink_to(QUEUE_KEPT);
    }
}
