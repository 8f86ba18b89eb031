//! One host's whole part in the protocol, through any number of memberships.
//!
//! The driver gives it the time, frames, the registry's replies and (through [`Host::node_mut`])
//! its workers' calls. After each input the driver takes every event before it gives the next.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use crate::{
    Acquaintances, Change, ClusterId, Event, Flaw, Health, Horizon, Lease, LinkError, Message,
    Mismatch, Node, NodeId, Profile, RegistryReply, RegistryRequest, Seen, Settings, Stall, Store,
    Testimony, TicketId, Time, ValueId, View,
    absentees::Absentees,
    change_requests::ChangeRequests,
    context::QUEUE_KEPT,
    deaths::{Deaths, Evidence, Objection},
    link::{Link, Place},
    membership::{Finding, Membership},
    probes::Probes,
    reach::{LOOK_EVERY, Leases, Reach},
    reopening::Reopening,
    retreat::Retreat,
    wire::Frame,
};

/// Peers take turns within the window, so that bookkeeping never comes in one burst.
const TURNS: u32 = 8;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum HostEvent {
    /// Never [`Event::Send`], which the host puts on a link.
    Node(Event),
    /// The host has a new view, which may be its first as a new member.
    View(Arc<View>),
    /// Nobody can expel this node before then. After it, workers must be given no answers.
    LeaseUntil(Time),
    /// Every worker, call, link and pull of this membership has ended. The host joins again, unless
    /// it was leaving. Of its copies, only those for which no `Discard` came before are still wanted.
    Expelled,
    /// The host has given up views that the cluster has lost, and joins again. Any membership has ended.
    Retreated,
    /// The driver tries the address of each of these nodes of that view once, and tells
    /// [`Host::on_reached`] of those that answer. An expelled host joins again only when enough do.
    Seek(Arc<View>, Vec<NodeId>),
    /// The driver asks whoever listens at each address to [testify](Host::testify), and always
    /// tells [`Host::on_testimony`] what came of it.
    Consult(Vec<String>),
    /// What that node's driver gave to [`Host::send_aside`].
    Aside(NodeId, Vec<u8>),
    /// The host has stopped for good, with the same effect.
    Mismatch(Mismatch),
}

/// Every frame that is not a worker's parcel, bare acknowledgements included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Traffic {
    pub messages: u64,
    pub bytes: u64,
}

/// All the mail that a host had sent at some moment: for each peer, the last parcel and handoff.
#[derive(Clone, Debug)]
pub struct SentMail(Vec<(NodeId, Place, u64)>);

/// For each other member, how many messages it must acknowledge to have answered.
#[derive(Clone, Debug)]
pub struct RollCall(Vec<(NodeId, u64)>);

#[derive(Clone, Debug, Hash)]
pub struct Host {
    settings: Settings,
    now: Time,
    membership: Membership,
    /// What operators have asked for, until a view shows it or they withdraw it.
    orders: Vec<Change>,
    deaths: Deaths,
    absentees: Absentees,
    change_requests: ChangeRequests,
    node: Option<Node>,
    /// The number of the first view that it had.
    first_view: u64,
    /// What the last membership kept, until the next begins.
    store: Store,
    retreat: Option<Retreat>,
    reach: Reach,
    probes: Probes,
    reopening: Reopening,
    /// When to look at who answers. Absent while nothing waits.
    next_look: Option<Time>,
    links: BTreeMap<NodeId, Link>,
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
    /// `cluster` is used only if the registry is empty. It and the profile's numbers must be random.
    pub fn new(settings: Settings, mut profile: Profile, cluster: ClusterId) -> Self {
        if settings.has(Flaw::SameStoreAfterRestart) {
            profile.store = crc32fast::hash(profile.address.as_bytes()).into();
        }
        Self {
            membership: Membership::new(&settings, profile, cluster),
            settings,
            now: Time::ZERO,
            orders: Vec::new(),
            deaths: Deaths::default(),
            absentees: Absentees::default(),
            change_requests: ChangeRequests::default(),
            node: None,
            first_view: 0,
            store: Store::default(),
            retreat: None,
            reach: Reach::default(),
            probes: Probes::default(),
            reopening: Reopening::default(),
            next_look: None,
            links: BTreeMap::new(),
            written_to: BTreeSet::new(),
            events: VecDeque::new(),
            bookkeeping: Traffic::default(),
            turn: 0,
            next_turn: Time::ZERO,
            turns_left: 0,
            budget_whole_at: Time::ZERO,
        }
    }

    /// Absent while the host is not a member.
    pub fn node(&self) -> Option<&Node> {
        self.node.as_ref()
    }

    pub fn node_mut(&mut self) -> Option<&mut Node> {
        self.turns_left = TURNS;
        self.node.as_mut()
    }

    pub fn bookkeeping(&self) -> Traffic {
        self.bookkeeping
    }

    /// Peers that have missed several renewals, and for how long.
    pub fn silent_peers(&self) -> impl Iterator<Item = (NodeId, Duration)> {
        self.membership.silence.silent()
    }

    /// Why the host does not believe the registry, while it does not.
    pub fn stall(&self) -> Option<Stall> {
        self.membership.stall()
    }

    pub fn seen(&self) -> Seen {
        let answers = |node: &Node, peer| peer != node.id() && !self.reach.doubts().contains(&peer);
        let answering = self.node.iter().flat_map(|node| {
            node.view().members.keys().copied().filter(move |peer| answers(node, *peer))
        });
        self.membership.seen(answering.collect())
    }

    /// The answer to a node that consults this one. It speaks for absent keepers too, and tries them.
    pub fn testify(&mut self) -> Seen {
        if let Some(node) = &self.node {
            let due =
                self.absentees.begin_tries(self.now, self.settings.renew_every(), node.view());
            self.events.extend((!due.is_empty()).then_some(HostEvent::Consult(due)));
        }
        let mut seen = self.seen();
        seen.answering.extend(self.absentees.answering());
        seen
    }

    /// Each open ticket of each value in this host's store, whether or not it is a member.
    pub fn kept_tickets(&self) -> Vec<(ValueId, TicketId)> {
        self.node.as_ref().map_or_else(|| self.store.tickets(), Node::kept_tickets)
    }

    /// Which peers answer, as of the last look.
    pub fn health(&self) -> &Health {
        self.reach.health()
    }

    /// The newcomers of this node's groups that it doubts.
    pub fn doubted_newcomers(&self) -> BTreeSet<NodeId> {
        let doubts = self.reach.doubts();
        let Some(node) = self.node.as_ref().filter(|_| !doubts.is_empty()) else {
            return BTreeSet::new();
        };
        let owned = node.view().groups.values().filter(|group| group.owner == Some(node.id()));
        owned.filter_map(|group| group.newcomer).filter(|peer| doubts.contains(peer)).collect()
    }

    /// Gives a member something to acknowledge, and says how many messages it has so far, which grows
    /// while it lives. Absent if it is taken for silent, and not only by this node unless that is cut off.
    pub fn sound_out(&mut self, peer: NodeId) -> Option<u64> {
        let Health { unheard, silent, is_isolated, .. } = self.reach.health();
        if silent.contains(&peer) || *is_isolated && unheard.contains(&peer) {
            return None;
        }
        self.probe(peer);
        self.links.get(&peer)?.awaited_after()
    }

    /// How many messages this peer has acknowledged.
    pub fn acknowledged_by(&self, peer: NodeId) -> u64 {
        self.links.get(&peer).map_or(0, Link::acknowledged)
    }

    /// Gives every other member something to acknowledge.
    pub fn call_roll(&mut self) -> Option<RollCall> {
        let (me, view) = self.node.as_ref().map(|node| (node.id(), node.view().clone()))?;
        let call = |&peer| {
            self.tell_host(peer, Message::Doubts(self.reach.doubts().clone()));
            (peer, self.links[&peer].sent())
        };
        Some(RollCall(view.members.keys().filter(|peer| **peer != me).map(call).collect()))
    }

    /// Whether this node has handled all that any member had sent it before the roll was called, and each
    /// knew of this node, and so has told it all that it tells every member.
    /// Absent if the members have changed since, so that it must be called again.
    pub fn has_heard_all(&self, RollCall(called): &RollCall) -> Option<bool> {
        let node = self.node.as_ref()?;
        let peers = node.view().members.keys().filter(|peer| **peer != node.id());
        let has_answered = |(peer, sent): &(NodeId, u64)| {
            self.links
                .get(peer)
                .is_some_and(|link| link.has_answered(*sent, self.first_view..=node.view().number))
        };
        peers.eq(called.iter().map(|(peer, _)| peer)).then(|| called.iter().all(has_answered))
    }

    /// The driver can't reach this peer. Puts go round it, and the host finds out whether it answers.
    pub fn suspect(&mut self, peer: NodeId) {
        if let Some(node) = self.node_mut() {
            node.suspect(peer);
            self.probe(peer);
        }
    }

    pub fn on_reached(&mut self, member: NodeId) {
        self.membership.on_reached(member);
        self.deaths.on_reached(self.now, member);
    }

    /// Tells a new process whom its predecessor was with.
    pub fn recall(&mut self, former: Acquaintances) {
        self.membership.recall(former);
    }

    pub fn on_testimony(&mut self, address: &str, testimony: Testimony) {
        if let Some(node) = &self.node {
            self.absentees.hear(self.now, node.view(), address, &testimony);
        }
        self.retreat.iter_mut().for_each(|retreat| retreat.hear(&testimony));
        self.membership.on_testimony(address, testimony);
    }

    /// Asks for a drain, an expulsion or a death, with no evidence. A host that orders its own does not
    /// come back.
    pub fn order(&mut self, change: Change) {
        if let Change::Drain(node) = change {
            self.orders.retain(|order| *order != Change::Undrain(node));
        }
        self.orders.push(change);
        self.catch_up();
    }

    /// Asks for another node's death, as soon as there is no [`Self::objection_to_death`].
    pub fn report_death(&mut self, node: NodeId) {
        self.deaths.report(self.now, node);
        self.catch_up();
    }

    /// Takes back one order, or one report of a death. What is on its way to the registry may still land.
    pub fn withdraw(&mut self, change: &Change) {
        self.membership.retract();
        if let Some(index) = self.orders.iter().position(|order| order == change) {
            self.orders.remove(index);
        } else if let Change::Dead(node) = change {
            self.deaths.withdraw(*node);
        }
    }

    pub fn objection_to_death(&self, node: NodeId) -> Option<Objection> {
        let Some(own) = &self.node else { return Some(Objection::CutOff) };
        let evidence = Evidence {
            now: self.now,
            me: own.id(),
            view: own.view(),
            health: self.reach.health(),
            doubts: self.reach.doubts(),
            still: self.membership.still(self.now),
        };
        self.deaths.objection(node, &self.settings, &evidence)
    }

    /// Renews the lease without waiting for the next beat. Once [`Self::renewals`] has reached what this
    /// gives, the registry can't lose anything that it holds now without stalling this host.
    pub fn renew_lease(&mut self) -> u64 {
        self.membership.renew()
    }

    pub fn renewals(&self) -> u64 {
        self.membership.renewals()
    }

    /// A peer has renewed its lease so often. The registry can't lose that without stalling this host too.
    pub fn note_renewals(&mut self, peer: NodeId, count: u64) {
        self.membership.note_renewals(peer, count);
    }

    /// What peers have said of their leases, which the registry must show at least.
    pub fn told_leases(&self) -> &BTreeMap<NodeId, Lease> {
        self.membership.told()
    }

    /// The members that have shown no sign of life since before this host joined. They may know that
    /// the registry on which it joined is an old one.
    pub fn strangers(&self) -> Vec<NodeId> {
        self.membership.strangers().collect()
    }

    /// Sends bytes to a peer's driver. They wait for no view.
    pub fn send_aside(&mut self, to: NodeId, bytes: Vec<u8>) {
        if self.node.as_ref().is_some_and(|node| node.id() != to && !node.view().has_expelled(to)) {
            self.transmit(to, 0, Some(Message::Aside(bytes)));
        }
    }

    /// Like [`Node::no_room`]. It may be said for hours, so it does not count as activity.
    pub fn no_room_for_repair(&mut self, value: ValueId) {
        self.node.iter_mut().for_each(|node| node.no_room(value));
    }

    /// Whether this node has the view of a read that began after that, and that it believed.
    pub fn has_read_since(&self, time: Time) -> bool {
        self.membership.has_read_since(time)
    }

    /// Reads the view without waiting for the next beat.
    pub fn catch_up(&mut self) {
        self.membership.hurry();
    }

    /// Gives a clock that goes on while the process is paused, as that of [`Self::tick`] need not. Call it
    /// every [`Settings::heartbeat`], and before each reply of the registry.
    pub fn note_running(&mut self, clock: Duration) {
        self.membership.note_running(clock);
    }

    /// Sets the time, and does what is due. Call it before and after each burst of inputs.
    pub fn tick(&mut self, now: Time) {
        self.now = now;
        if self.next_look.is_some_and(|at| at <= now) {
            self.look_at_peers();
        }
        if self.node.is_some() {
            let due = self.probes.take_due(now, &self.settings, self.reach.doubts());
            due.into_iter().for_each(|peer| self.probe(peer));
        }
        let Some(node) = &mut self.node else { return };
        if node.advance(now) {
            self.turns_left = TURNS;
        }
        if node.take_wish_for_view() {
            self.membership.hurry();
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

    /// When [`Self::tick`] or [`Self::poll_registry`] next has something to do.
    pub fn next_tick(&self) -> Option<Time> {
        let turn = self.is_busy().then_some(self.next_turn);
        let timer = self.node.as_ref().and_then(Node::next_timer);
        let probes = self.node.as_ref().and(self.probes.next_at());
        let request = self.membership.next_request_at();
        [turn, timer, probes, self.next_look, request].into_iter().flatten().min()
    }

    /// Whether the next tick is within the window anyway.
    pub fn is_busy(&self) -> bool {
        self.turns_left > 0 && self.node.is_some()
    }

    pub fn poll_event(&mut self) -> Option<HostEvent> {
        self.events.pop_front().or_else(|| self.next_node_event().map(HostEvent::Node))
    }

    /// The next request, once the last has had its reply.
    pub fn poll_registry(&mut self) -> Option<RegistryRequest> {
        if self.deaths.proposed.iter().any(|node| self.objection_to_death(*node).is_some()) {
            self.membership.retract();
        }
        self.membership.poll_request(self.now)
    }

    pub fn handle_registry(&mut self, reply: RegistryReply) {
        if reply == RegistryReply::Failed {
            self.ask_a_peer_for_its_view();
        }
        let was_stalled = self.stall().is_some();
        let found = if let RegistryReply::Read { view, .. } = &reply { view.clone() } else { None };
        match self.membership.handle_reply(self.now, reply) {
            Some(Finding::View { me, view }) => self.adopt_view(me, view),
            Some(Finding::LeaseUntil(until)) => self.events.push_back(HostEvent::LeaseUntil(until)),
            Some(Finding::Expelled) => {
                let former = self.node.as_ref().map(|node| (node.view().clone(), node.id()));
                self.end_membership(HostEvent::Expelled);
                self.retreat =
                    former.map(|(view, id)| Retreat::new(view, id, self.store.contents()));
                self.seek_members();
            }
            Some(Finding::Stranded) => self.seek_members(),
            Some(Finding::Mismatch(why)) => self.end_membership(HostEvent::Mismatch(why)),
            None => {}
        }
        if !was_stalled && self.stall().is_some_and(|why| why != Stall::BehindWitness) {
            self.announce_stall();
        }
        if let Some(found) = found.filter(|_| self.stall().is_some()) {
            self.consider_retreat(&found);
        }
        self.consult_witnesses();
    }

    /// Whether a connection from that node, which gave this [`Profile::token`], may serve its link.
    ///
    /// A registry that loses a join gives the id out again. So a link is with the first that dials, until
    /// a view shows whose the id is.
    pub fn admit(&mut self, from: NodeId, token: u64) -> bool {
        let Some(view) = self.node.as_ref().map(Node::view) else { return false };
        if view.knows_node(from) {
            return view.members.get(&from).is_some_and(|it| it.profile.token == token);
        }
        let link = self.links.entry(from).or_default();
        let is_first = *link.stranger.get_or_insert(token) == token;
        if !is_first {
            link.refused = Some(token);
        }
        is_first
    }

    /// The ids and tokens of the nodes that dialed before any view here had shown their joins.
    pub fn callers(&self) -> Vec<(NodeId, u64)> {
        let tokens = |link: &Link| link.stranger.into_iter().chain(link.refused);
        self.links.iter().flat_map(|(node, link)| tokens(link).map(|it| (*node, it))).collect()
    }

    /// Takes a frame from a connection that was made to or from this host's present membership.
    pub fn receive(&mut self, from: NodeId, frame: Frame) -> Result<(), LinkError> {
        let node = self.node.as_ref().ok_or(LinkError::NotMember)?;
        let cut_off = node.view().has_expelled(from) && !self.settings.has(Flaw::NoCutOff);
        if cut_off || from == node.id() {
            return Err(LinkError::NotMember);
        }
        // Probes and their acknowledgements go on in an idle cluster, and must not keep it busy.
        self.turns_left = self.turns_left.max(match frame.message {
            None => 0,
            Some(Message::Doubts(_)) => 1,
            Some(_) => TURNS,
        });
        let link = self.links.entry(from).or_default();
        let (was_full, awaited) = (link.is_full(), link.awaited_after());
        // A frame that is refused may still have acknowledged something.
        let outcome = link.receive(frame, &self.settings);
        if self.reach.doubts().contains(&from) && link.awaited_after() != awaited {
            // It is back. Until the next look, this node would take over each group that it opens.
            self.next_look = Some(self.now);
        }
        if link.owes_acknowledgement_now() {
            self.acknowledge(from);
        }
        self.note_relief(from, was_full);
        outcome?;
        self.handle_host_message(from);
        self.handle_incoming(from);
        Ok(())
    }

    /// Like [`Node::expect`], for frames that are about to be received.
    pub fn expect(&self, frames: &[Frame]) {
        let handles = frames.iter().flat_map(|frame| match &frame.message {
            Some(Message::Parcel(parcel)) => parcel.handles.first(),
            _ => None,
        });
        self.node.as_ref().inspect(|node| node.expect(handles.map(|handle| handle.value)));
    }

    pub fn sent_mail(&self) -> SentMail {
        let handoffs = |peer| self.node.as_ref().map_or(0, |node| node.handoffs_to(peer));
        SentMail(
            self.links.iter().map(|(p, link)| (*p, link.last_parcel(), handoffs(*p))).collect(),
        )
    }

    /// Whether this host could stop without any of that mail being lost. Ask until it could.
    pub fn has_delivered(&mut self, SentMail(sent): &SentMail) -> bool {
        let mut has_delivered = true;
        for &(peer, parcel, handoffs) in sent {
            if self.links.get(&peer).is_some_and(|link| !link.peer_has_handled(parcel)) {
                // The acknowledgement will say which view it has.
                self.probe(peer);
                has_delivered = false;
            }
            has_delivered &= self.node.as_ref().is_some_and(|n| !n.owes_bytes(peer, handoffs));
        }
        has_delivered
    }

    /// Has every other member get this node's view, from here if it lacks the registry. Gives its number.
    pub fn spread_view(&mut self) -> Option<u64> {
        let (me, view) = self.node.as_ref().map(|node| (node.id(), node.view().clone()))?;
        for peer in view.members.keys().filter(|peer| **peer != me) {
            self.tell_host(*peer, Message::CatchUp);
        }
        Some(view.number)
    }

    /// Whether that view would outlive both this host and the registry: every member that is heard from
    /// has it, and one of those is staying. Ask until it would.
    pub fn has_spread(&mut self, number: u64) -> bool {
        let Some(node) = &self.node else { return false };
        let (me, view) = (node.id(), node.view().clone());
        let has_it = |peer: &NodeId| self.links.get(peer).is_some_and(|l| l.peer_has_view(number));
        let (informed, behind): (Vec<NodeId>, Vec<NodeId>) =
            view.members.keys().copied().filter(|peer| *peer != me).partition(has_it);
        // The acknowledgement will say which view it has.
        behind.iter().for_each(|peer| self.probe(*peer));
        informed.iter().any(|peer| view.is_staying(*peer))
            && behind.iter().all(|peer| self.reach.health().unheard.contains(peer))
    }

    /// The next peer that has new [`Self::unwritten`] bytes.
    pub fn poll_transmit(&mut self) -> Option<NodeId> {
        self.written_to.pop_first()
    }

    pub fn unwritten(&self, to: NodeId) -> &[u8] {
        self.links.get(&to).map_or(&[], Link::unwritten)
    }

    pub fn wrote(&mut self, to: NodeId, length: usize) {
        let Some(link) = self.links.get_mut(&to) else { return };
        let was_full = link.is_full();
        link.wrote(length, &self.settings);
        self.note_relief(to, was_full);
    }

    /// From now on, bytes for this peer go on a new connection.
    pub fn reconnected(&mut self, to: NodeId) {
        if let Some(link) = self.links.get_mut(&to) {
            link.rewind();
            self.written_to.insert(to);
        }
    }

    /// While this is true the link needs a working connection, and the peer should be heard from.
    pub fn awaits_acknowledgement(&self, from: NodeId) -> bool {
        self.links.get(&from).is_some_and(Link::awaits_acknowledgement)
    }

    /// The bytes kept for a peer until it acknowledges them.
    pub fn backlog(&self, to: NodeId) -> usize {
        self.links.get(&to).map_or(0, Link::backlog)
    }

    /// The next event that is not a message. Messages go on their links.
    fn next_node_event(&mut self) -> Option<Event> {
        loop {
            match self.node.as_mut()?.poll_event()? {
                Event::Send { to, view, message } => self.transmit(to, view, Some(message)),
                event => return Some(event),
            }
        }
    }

    fn collect_node_events(&mut self) {
        while let Some(event) = self.next_node_event() {
            self.events.push_back(HostEvent::Node(event));
        }
    }

    fn acknowledge(&mut self, peer: NodeId) {
        self.transmit(peer, self.view_number(), None);
    }

    /// Such a message waits for no view. But it may stand in for an acknowledgement, so it names one too.
    fn tell_host(&mut self, peer: NodeId, message: Message) {
        self.transmit(peer, self.view_number(), Some(message));
    }

    fn view_number(&self) -> u64 {
        self.node.as_ref().map_or(0, |node| node.view().number)
    }

    fn transmit(&mut self, to: NodeId, view: u64, message: Option<Message>) {
        let is_parcel = matches!(message, Some(Message::Parcel(_)));
        let link = self.links.entry(to).or_default();
        let length = link.push(view, message);
        if !is_parcel {
            self.bookkeeping.messages += 1;
            self.bookkeeping.bytes += length as u64;
        }
        self.written_to.insert(to);
        self.next_look.get_or_insert(self.now + LOOK_EVERY);
        if let (true, Some(node)) = (link.is_full(), &mut self.node) {
            node.set_link_full(to, true);
        }
    }

    fn note_relief(&mut self, peer: NodeId, was_full: bool) {
        if let (true, Some(node)) = (was_full, &mut self.node) {
            node.set_link_full(peer, self.links[&peer].is_full());
        }
    }

    /// Of the nodes that it has links with, some of which may have joined in views that it has not read.
    pub fn horizon(&self) -> Horizon {
        Horizon {
            peer: self.links.keys().map(|node| node.0).max().unwrap_or(0),
            ..Horizon::default()
        }
    }

    /// Rule 4: a message waits until this node has caught up with its sender's view.
    fn handle_incoming(&mut self, from: NodeId) {
        let (Some(node), Some(link)) = (&mut self.node, self.links.get_mut(&from)) else { return };
        while let Some((view, message)) = link.incoming.pop_front() {
            // A promotion that has yet to be sent may rest on that copy.
            if let Message::Lacks(value) = message
                && node.view().group_of(value).is_some_and(|group| group.newcomer == Some(from))
            {
                self.membership.retract();
            }
            if let Err(message) = node.receive(from, view, message) {
                link.incoming.push_front((view, message));
                return self.membership.hurry();
            }
        }
        link.incoming.shrink_to(1);
    }

    /// Otherwise a view written just before the registry failed would divide those that had read it
    /// from those that had not, for as long as the failure lasted.
    fn ask_a_peer_for_its_view(&mut self) {
        let ahead = self
            .links
            .iter_mut()
            .find_map(|(peer, link)| link.begin_to_ask_for_view().then_some(*peer));
        if let Some(peer) = ahead {
            self.tell_host(peer, Message::AskView);
        }
    }

    /// These go ahead of the messages that are waiting for a view.
    fn handle_host_message(&mut self, from: NodeId) {
        let (Some(node), Some(link)) = (&self.node, self.links.get_mut(&from)) else { return };
        let (me, own) = (node.id(), node.view());
        let was_asked = link.view_asked_for > own.number;
        let is_for_host = matches!(
            link.incoming.back(),
            Some((
                _,
                Message::AskView
                    | Message::View(_)
                    | Message::Doubts(_)
                    | Message::ChangeRequest(_)
                    | Message::Settled
                    | Message::Stalled
                    | Message::Aside(_)
            ))
        );
        match is_for_host.then(|| link.incoming.pop_back()).flatten() {
            Some((_, Message::AskView)) => self.tell_host(from, Message::View(own.clone())),
            // Only the registry can tell a node that it has been expelled.
            Some((_, Message::View(view)))
                if was_asked
                    && view.members.contains_key(&me)
                    && view.descends_from(own) == Some(true) =>
            {
                self.membership.note(&view);
                self.install(me, &view)
            }
            Some((_, Message::ChangeRequest(changes))) => {
                self.change_requests.receive(self.now, from, changes);
                self.look_out_for_change_requests();
            }
            Some((_, Message::Aside(bytes))) => {
                self.events.push_back(HostEvent::Aside(from, bytes))
            }
            Some((_, Message::Settled)) => self.membership.hurry(),
            Some((_, Message::Stalled)) => {
                self.membership.consult(self.now, from);
                self.consult_witnesses();
            }
            Some((_, Message::Doubts(doubts))) => {
                // A probe carries doubts too, so answering old ones with probes would never end.
                let new = self.reach.on_doubts(from, doubts.clone());
                let probed = if self.settings.has(Flaw::ProbeOldDoubts) { doubts } else { new };
                probed.into_iter().for_each(|peer| self.probe(peer));
                self.next_look.get_or_insert(self.now + LOOK_EVERY);
            }
            _ => {}
        }
    }

    fn look_at_peers(&mut self) {
        self.next_look = None;
        let Some(node) = &mut self.node else { return };
        let (me, view) = (node.id(), node.view().clone());
        let (old_doubts, old_health) = (self.reach.doubts().clone(), self.reach.health().clone());
        let silence = &self.membership.silence;
        let leases = Leases {
            lapsed: silence.lapsed().collect(),
            are_current: silence.is_current(self.now),
        };
        let awaited =
            self.links.iter().filter_map(|(peer, link)| Some((*peer, link.awaited_after()?)));
        self.reach.look(self.now, me, &view, &self.settings, awaited, &leases);

        if *self.reach.health() != old_health {
            self.membership.hurry();
        }
        let unheard = &self.reach.health().unheard;
        for (peer, link) in self.links.iter_mut().filter(|(peer, _)| unheard.contains(peer)) {
            link.allow_for_silence(unheard.len(), &self.settings);
            node.set_link_full(*peer, link.is_full());
        }
        if !self.reach.health().is_isolated {
            self.reach
                .health()
                .unheard
                .difference(&old_health.unheard)
                .for_each(|p| node.suspect(*p));
        }
        if *self.reach.doubts() != old_doubts {
            for peer in view.members.keys().filter(|peer| **peer != me) {
                self.tell_host(*peer, Message::Doubts(self.reach.doubts().clone()));
            }
        }
        let doubted = self.reach.doubted_by_peers();
        doubted.iter().for_each(|peer| self.probe(*peer));
        self.reach.accusers(&self.settings).into_iter().for_each(|peer| self.probe(peer));
        if !doubted.is_empty() || self.links.values().any(Link::awaits_acknowledgement) {
            self.next_look = Some(self.now + LOOK_EVERY);
        }
    }

    /// Gives a peer something to acknowledge, unless it has that already.
    fn probe(&mut self, peer: NodeId) {
        let is_peer = |node: &Node| node.id() != peer && node.view().members.contains_key(&peer);
        if self.node.as_ref().is_some_and(is_peer) && !self.awaits_acknowledgement(peer) {
            self.tell_host(peer, Message::Doubts(self.reach.doubts().clone()));
        }
    }

    fn take_turn(&mut self) {
        self.turns_left = self.turns_left.saturating_sub(1);
        self.turn = (self.turn + 1) % TURNS;
        self.events.shrink_to(QUEUE_KEPT);
        let Some(node) = &mut self.node else { return };
        node.shrink_queues();
        let members = node.view().members.keys();
        let peers: Vec<NodeId> = members.filter(|p| p.0 % TURNS == self.turn).copied().collect();
        peers.iter().for_each(|peer| node.flush(*peer));
        self.collect_node_events();
        // The last turn before a rest leaves no peer waiting.
        let due = if self.turns_left == 0 { self.links.keys().copied().collect() } else { peers };
        for peer in due {
            if self.links.get(&peer).is_some_and(Link::owes_acknowledgement) {
                self.acknowledge(peer);
            }
        }
    }

    fn install(&mut self, me: NodeId, view: &Arc<View>) {
        if self.node.as_ref().is_some_and(|node| node.view().number >= view.number) {
            return;
        }
        self.collect_node_events();
        self.links.retain(|peer, link| {
            let tokens = link.stranger.zip(view.members.get(peer));
            tokens.is_none_or(|(token, member)| member.profile.token == token)
        });
        self.events.push_back(HostEvent::View(view.clone()));
        self.share_doubts_with_joiners(view);
        if !self.settings.has(Flaw::NoProbes) {
            self.probes.install(self.now, &self.settings, me, view);
        }
        if !self.settings.has(Flaw::NoCutOff) {
            self.links.retain(|peer, _| !view.has_expelled(*peer));
            self.written_to.retain(|peer| !view.has_expelled(*peer));
        }
        let node = self.node.get_or_insert_with(|| {
            self.first_view = view.number;
            Node::new(me, view, self.settings.clone(), std::mem::take(&mut self.store))
        });
        self.reopening.install(self.now, me, node.view(), view);
        node.advance(self.now);
        node.install(view.clone());
        for peer in self.links.keys().copied().collect::<Vec<_>>() {
            self.handle_incoming(peer);
        }
        self.turns_left = TURNS;
    }

    /// A stranded member is expelled only if they doubt it too.
    fn share_doubts_with_joiners(&mut self, view: &View) {
        let Some(node) = self.node.as_ref().filter(|_| !self.reach.doubts().is_empty()) else {
            return;
        };
        let before = node.view().clone();
        for joiner in view.members.keys().filter(|node| !before.members.contains_key(node)) {
            self.tell_host(*joiner, Message::Doubts(self.reach.doubts().clone()));
        }
    }

    /// The others may not have read what the registry has lost.
    fn announce_stall(&mut self) {
        let Some(node) = &self.node else { return };
        let (me, view) = (node.id(), node.view().clone());
        for peer in view.members.keys().filter(|peer| **peer != me) {
            self.tell_host(*peer, Message::Stalled);
        }
    }

    /// For a host that does not believe the view that it has `found` in the registry.
    fn consider_retreat(&mut self, found: &View) {
        let own = self.membership.view();
        let Some(retreat) = self.retreat.as_mut().filter(|it| it.is_called_for(own, found)) else {
            return;
        };
        if !retreat.have_members_gone_on(own, found) {
            let due = retreat.consult(self.now, self.settings.renew_every(), own, found);
            return self.events.extend((!due.is_empty()).then_some(HostEvent::Consult(due)));
        }
        let contents = self.node.as_ref().map_or_else(|| self.store.contents(), Node::contents);
        if retreat.loses_nothing(&contents, own, found) {
            let Retreat { view, kept, .. } = retreat.clone();
            self.end_membership(HostEvent::Retreated);
            let unwanted = self.store.retreat_to(&view, &kept);
            self.events.extend(unwanted.into_iter().map(|v| HostEvent::Node(Event::Discard(v))));
            self.membership.retreat_to(view);
        }
    }

    fn consult_witnesses(&mut self) {
        let addresses = self.membership.witnesses.take_consultations();
        self.events.extend((!addresses.is_empty()).then_some(HostEvent::Consult(addresses)));
    }

    fn seek_members(&mut self) {
        self.events.extend(self.membership.sought().map(|(view, all)| HostEvent::Seek(view, all)));
    }

    fn adopt_view(&mut self, me: NodeId, view: Arc<View>) {
        self.install(me, &view);
        let has_heard =
            |peer| self.links.get(peer).is_some_and(|l| l.peer_has_view(self.first_view));
        self.retreat.take_if(|_| view.members.keys().any(has_heard));
        self.orders.retain(|order| match order {
            Change::Expel(node) => view.members.contains_key(node),
            Change::Dead(node) => view.profile_of(*node).is_some(),
            Change::Drain(node) => view.members.get(node).is_some_and(|member| !member.draining),
            // A drain that is finished stays so, since somebody may have been told.
            Change::Undrain(node) => {
                view.members.get(node).is_some_and(|member| member.draining)
                    && view.groups.values().any(|group| group.names(*node))
            }
            _ => false,
        });
        for peer in self.membership.silence.lapsed().collect::<Vec<_>>() {
            self.probe(peer);
        }
        if !self.reach.health().stranded.is_empty() {
            // An expulsion must follow from this very view.
            self.look_at_peers();
        }
        let acknowledged_by = |peer| self.links.get(&peer).map_or(0, Link::acknowledged);
        self.membership.judge_others(self.now, me, self.reach.health(), acknowledged_by);
        let Some(node) = &self.node else { return };
        let mut changes = node.wanted_changes(self.reach.health());
        if let Some(end) = self.reopening.rests_until(self.now) {
            changes.retain(|change| !matches!(change, Change::Open(_) | Change::OpenAimed(_)));
            self.membership.hurry_by(end);
        }
        self.pool_changes(me, &view, &mut changes);
        changes.extend(self.orders.iter().cloned());
        self.deaths.proposed = self.look_into_deaths(&view);
        changes.extend(self.deaths.proposed.iter().copied().map(Change::Dead));
        if self.settings.has(Flaw::ExpelUnderLease) {
            changes.extend(self.reach.health().stranded.iter().map(|n| Change::Expel(*n)));
        }
        self.membership.propose(changes);
    }

    /// Tries each node that is said to be dead, and returns those that show no sign of life.
    fn look_into_deaths(&mut self, view: &Arc<View>) -> Vec<NodeId> {
        let mut reported = self.deaths.pending(view);
        for &node in &reported {
            match view.has_expelled(node) {
                true => self.events.push_back(HostEvent::Seek(view.clone(), vec![node])),
                false => self.probe(node),
            }
            self.membership.hurry_by(self.now + LOOK_EVERY);
        }
        reported.retain(|node| self.objection_to_death(*node).is_none());
        reported
    }

    /// Change requests go to the first member that answers.
    fn pool_changes(&mut self, me: NodeId, view: &View, changes: &mut Vec<Change>) {
        let first = view.members.keys().copied().find(|node| !self.reach.doubts().contains(node));
        if let Some(request) = self.change_requests.send(self.now, view, changes) {
            match first.filter(|first| *first != me) {
                Some(first) => self.tell_host(first, Message::ChangeRequest(request)),
                None => self.change_requests.receive(self.now, me, request),
            }
        }
        for node in
            self.change_requests.settle(self.now, view).into_iter().filter(|node| *node != me)
        {
            self.tell_host(node, Message::Settled);
        }
        let others = self.change_requests.gathered(self.now);
        changes.retain(|change| !others.contains(change));
        changes.extend(others);
        self.look_out_for_change_requests();
    }

    fn look_out_for_change_requests(&mut self) {
        self.change_requests
            .next_timer(self.now)
            .into_iter()
            .for_each(|at| self.membership.hurry_by(at));
    }

    fn end_membership(&mut self, why: HostEvent) {
        self.collect_node_events();
        self.links.clear();
        self.written_to.clear();
        if let Some(node) = self.node.take() {
            if [Change::Expel, Change::Dead].iter().any(|end| self.orders.contains(&end(node.id())))
            {
                self.membership.stop();
            }
            let (store, unwanted) = node.into_store();
            self.store = store;
            self.events.extend(unwanted.into_iter().map(|v| HostEvent::Node(Event::Discard(v))));
        }
        self.reach = Reach::default();
        self.orders.clear();
        self.deaths = Deaths::default();
        self.absentees = Absentees::default();
        self.change_requests = ChangeRequests::default();
        self.events.push_back(why);
    }
}
