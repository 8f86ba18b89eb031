//! One host's whole part in the protocol, through any number of memberships.
//!
//! The driver gives it the time, frames, what the log says and (through [`Host::node_mut`]) its
//! workers' calls. After each input the driver takes every event before it gives the next.

mod canvass;
mod deposits;
mod freezing;
mod links;
mod log;
mod peers;
mod racks;
mod stopping;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

pub use links::{SentMail, Traffic};

use crate::{
    Event, Flaw, Mismatch, Node, NodeId, Profile, Settings, Store, TicketId, Time, Unrepaired,
    ValueId, View,
    collections::id_table::IdTable,
    membership::{Membership, probes::Probes, reach::Reach},
    placement::{
        companions::Companions, readiness::RollCall, reopening::Reopening, wishes::Wishes,
    },
    table::{Effect, OpId, OpResult, Proposer, ReadId, Table, ToLog},
    wire::link::Link,
};

/// Peers take turns within the window, so that bookkeeping never comes in one burst.
const TURNS: u32 = 8;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum HostEvent {
    /// Never [`Event::Send`], which the host puts on a link.
    Node(Event),
    /// The host has a new view, which may be its first as a new member.
    View(Arc<View>),
    /// Workers may be given answers until then, by the clock of [`Host::note_running`]. It replaces the
    /// last, and is earlier than that after a stop that has yet to be judged.
    LeaseUntil(Time),
    /// Every worker, call, link and pull of this membership has ended. The host joins again, unless
    /// it was leaving. Of its copies, only those for which no `Discard` came before are still wanted.
    Expelled,
    /// The driver tries each of these nodes of that view once, and tells [`Host::on_reached`] of those
    /// whose own store answers. Another process may have the same address.
    Seek(Arc<View>, Vec<NodeId>),
    /// What that node's driver gave to [`Host::send_aside`].
    Aside(NodeId, Vec<u8>),
    /// See [`Host::send_ahead`].
    Ahead(crate::ValueId, crate::Body),
    /// From this peer's [`Host::send_short`].
    Short(NodeId, crate::wire::Short),
    /// The host has stopped for good, as if it had been expelled.
    Mismatch(Mismatch),
    /// What an entry has changed in the table. It comes after that entry's view.
    Effect(Effect),
    /// What came of an operation. It comes after that entry's effects.
    Result(OpId, OpResult),
    /// This read and all earlier ones are complete.
    Read(ReadId),
    /// The table has been replaced, so anything in it may have changed with no `Effect`.
    Snapshot,
}

#[derive(Clone, Debug, Hash)]
pub struct Host {
    settings: Settings,
    now: Time,
    table: Option<Table>,
    /// Views before this one are skipped.
    upcoming_view: u64,
    membership: Membership,
    wishes: Wishes,
    proposer: Proposer,
    to_log: VecDeque<ToLog>,
    next_catch_up: Time,
    next_seek: Time,
    next_canvass: Time,
    node: Option<Node>,
    /// What the last membership kept, until the next begins.
    store: Store,
    reach: Reach,
    probes: Probes,
    reopening: Reopening,
    /// The members that have been probed as backups, each with how much it had acknowledged before.
    canvassed: BTreeMap<NodeId, u64>,
    roll_call: RollCall,
    companions: Companions,
    is_stopping: bool,
    /// When to look at who answers. Absent while nothing waits.
    next_look: Option<Time>,
    links: IdTable<NodeId, Link>,
    safekeeping: deposits::Safekeeping,
    /// Links with bytes that the driver has not been told of.
    written_to: BTreeSet<NodeId>,
    events: VecDeque<HostEvent>,
    bookkeeping: Traffic,
    turn: u32,
    next_turn: Time,
    /// Counts down from the last activity, so that an idle host takes no turns.
    turns_left: u32,
    /// When the budget of early flushes will be whole again.
    budget_whole_at: Time,
}

impl Host {
    /// The profile's numbers must be random, and this process must already listen at its seat.
    pub fn new(settings: Settings, mut profile: Profile) -> Self {
        if settings.has(Flaw::SameStoreAfterRestart) {
            profile.store = crc32fast::hash(profile.address.as_bytes()).into();
        }
        let mut proposer = Proposer::default();
        // The first join waits for it.
        proposer.read();
        Self {
            membership: Membership::new(&settings, profile),
            settings,
            now: Time::ZERO,
            table: None,
            upcoming_view: 0,
            wishes: Wishes::default(),
            proposer,
            to_log: VecDeque::new(),
            next_catch_up: Time::ZERO,
            next_seek: Time::ZERO,
            next_canvass: Time::ZERO,
            node: None,
            store: Store::default(),
            reach: Reach::default(),
            probes: Probes::default(),
            reopening: Reopening::default(),
            canvassed: BTreeMap::new(),
            roll_call: RollCall::default(),
            companions: Companions::default(),
            is_stopping: false,
            next_look: None,
            links: IdTable::default(),
            safekeeping: Default::default(),
            written_to: BTreeSet::new(),
            events: VecDeque::new(),
            bookkeeping: Traffic::default(),
            turn: 0,
            next_turn: Time::ZERO,
            turns_left: 0,
            budget_whole_at: Time::ZERO,
        }
    }

    pub fn is_mesh(&self, view: &View) -> bool {
        self.settings.is_mesh(view)
    }

    /// Absent while the host is not a member.
    pub fn node(&self) -> Option<&Node> {
        self.node.as_ref()
    }

    pub fn node_mut(&mut self) -> Option<&mut Node> {
        self.turns_left = TURNS;
        self.node.as_mut()
    }

    /// Each open ticket of each value in this host's store, whether or not it is a member.
    pub fn kept_tickets(&self) -> Vec<(ValueId, TicketId)> {
        self.node.as_ref().map_or_else(|| self.store.tickets(), Node::kept_tickets)
    }

    /// How much of its memory and disk the driver has no use for, to be told to owners who ask.
    pub fn note_unused_room(&mut self, bytes: u64) {
        self.node.iter_mut().for_each(|node| node.unused_bytes = bytes);
    }

    /// Like [`Node::no_room`]. It may be said for hours, so it does not count as activity.
    pub fn no_room_for_repair(&mut self, value: ValueId) {
        self.node.iter_mut().for_each(|node| node.no_room(value));
    }

    /// Whether the values could now spare any one host, as they must before the next is restarted. Ask
    /// until it says, which it does once no repair that could advance is left.
    pub fn await_backups(&mut self) -> Option<Result<(), Unrepaired>> {
        let (node, table) = (self.node.as_mut()?, self.table.as_ref()?);
        let verdict = match self.roll_call.suffices(table, &self.settings) {
            true => self.roll_call.poll(self.now, &table.liveness),
            false => node.await_backups(self.reach.health(), &self.companions, &table.liveness),
        };
        let is_any_frozen = !table.liveness.opinions.frozen.is_empty();
        verdict.map(|it| if is_any_frozen { Err(Unrepaired::Frozen) } else { it })
    }

    /// Sets the time, and does what is due. Call it before and after each burst of inputs.
    pub fn tick(&mut self, now: Time) {
        self.now = now;
        self.seek();
        if self.next_look.is_some_and(|at| at <= now) {
            self.look_at_peers();
        }
        if self.node.is_some() {
            let due = self.probes.take_due(now, &self.settings, self.reach.doubts());
            due.into_iter().for_each(|peer| self.probe(peer));
        }
        if self.node.as_ref().is_some_and(Node::are_other_racks_away) {
            self.review_racks();
        }
        if self.next_canvass <= now {
            self.canvass();
        }
        let Some(node) = &mut self.node else { return };
        if node.advance(now) {
            self.turns_left = TURNS;
        }
        self.table.iter().for_each(|table| node.answer_for_editions(table));
        if node.take_wish_for_view() {
            self.wishes.review_at(now);
        }
        if self.wishes.next_timer() <= now {
            node.review_room(self.reach.health());
        }
        let (second, rate) = (Duration::from_secs(1), self.settings.early_flushes_per_s);
        while rate > 0
            && self.budget_whole_at < now + second
            && let Some(peer) = node.next_hurried_peer()
        {
            self.budget_whole_at = self.budget_whole_at.max(now) + second / rate;
            node.flush(peer);
        }
        while let Some(peer) = node.next_full_peer() {
            node.flush(peer);
        }
        if self.settings.window.is_zero() {
            (0..TURNS).for_each(|_| self.take_turn());
        } else if self.next_turn <= now {
            self.next_turn = now + self.settings.window / TURNS;
            self.take_turn();
        }
    }

    /// When [`Self::tick`] or [`Self::poll_log`] next has something to do.
    pub fn next_tick(&self) -> Option<Time> {
        let turn = self.is_busy().then_some(self.next_turn);
        let timer = self.node.as_ref().and_then(Node::next_timer);
        let probes = self.node.as_ref().and(self.probes.next_at());
        let canvass = (!self.canvassed.is_empty()).then_some(self.next_canvass);
        [turn, timer, probes, canvass, self.next_look, self.next_for_log()]
            .into_iter()
            .flatten()
            .min()
    }

    /// Whether the next tick is within the window anyway.
    pub fn is_busy(&self) -> bool {
        self.turns_left > 0 && self.node.is_some()
    }

    pub fn poll_event(&mut self) -> Option<HostEvent> {
        self.events.pop_front().or_else(|| self.next_node_event().map(HostEvent::Node))
    }
}
