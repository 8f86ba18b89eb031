//! Machines that each run a real [`Host`], and the driver that a daemon would be for it.
//!
//! It judges nothing. Whoever runs it makes the workers' calls, and reads the [`Notice`]s.

mod admission;
mod agenda;
mod bytes;
mod calls;
mod flows;
mod log;
mod network;
mod streams;
mod word_of_damage;

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use fastrand::Rng;
use moorings_protocol::{
    CallId, Change, Event, Host, HostEvent, Mismatch, Node, NodeId, Outcome, Profile, Settings,
    Silence, TicketId, Time, ValueId, View, WorkerId,
    calls::{CallKey, put_calls::Failure},
    published,
    streams::Reply,
    table::FromLog,
};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::oracle::{Verdict, ensure};
pub use admission::Memory;
pub use bytes::Tag;
pub use calls::Put;
pub use log::{Log, Voters};
pub use network::{Mishaps, Network};

/// A host counts its token up each time that it joins again. The bits above these name its process.
const REJOIN_BITS: u32 = 16;

/// What can be seen from outside the protocol. Machines are named by their index.
#[derive(Clone, Debug)]
pub enum Notice {
    /// For a worker: a delivery, the end of a call, or back-pressure. A fetch comes with its bytes.
    ForWorker(Event, Option<Tag>),
    /// The reply to a call about a stream.
    Stream(CallKey, Box<Result<Reply, published::Failure>>),
    /// A put has failed though its worker was still waiting. The end of its call comes next.
    GaveUp {
        worker: WorkerId,
        call: CallId,
        failure: Failure,
        waited: Duration,
    },
    /// The same for a fetch.
    FetchGaveUp {
        worker: WorkerId,
        call: CallId,
        value: ValueId,
        lacked_room: bool,
        waited: Duration,
    },
    /// One host's mail for another has been sent to a deputy, which may hold these handles from now on.
    Deposited {
        hosts: (NodeId, NodeId),
        deputy: NodeId,
        handles: moorings_protocol::Handles,
    },
    Adopted {
        machine: usize,
        worker: WorkerId,
        call: CallId,
        value: ValueId,
    },
    Stored {
        machine: usize,
        value: ValueId,
    },
    Discarded {
        machine: usize,
        value: ValueId,
    },
    /// It gives its copy to no peer any more.
    Withheld {
        machine: usize,
        value: ValueId,
    },
    /// In place of `Discarded`, for such a copy.
    WithheldDiscarded {
        machine: usize,
        value: ValueId,
    },
    /// Its repair has had no bytes for a while, so it may become a keeper without them.
    Stalled {
        machine: usize,
        value: ValueId,
    },
    /// A copy has gone bad, which its machine does not know.
    Damaged {
        machine: usize,
        value: ValueId,
    },
    /// It has found out, and has thrown the copy away.
    Unreadable {
        machine: usize,
        value: ValueId,
    },
    WorkerExpelled(WorkerId),
    /// The machine has learnt that its node was expelled.
    Ended(NodeId),
    Stopped(Mismatch),
    Crashed {
        machine: usize,
        node: Option<NodeId>,
    },
    /// A beat has heard it.
    Renewed(NodeId),
    /// The node will answer its workers until then.
    Leased {
        node: NodeId,
        until: Time,
    },
    /// A beat has marked it, so the view after this one expels it.
    Condemned(NodeId, Arc<View>),
    /// Two processes have been given different entries.
    Forked {
        index: u64,
    },
    /// A recovery has lost views that only the dead had applied.
    WentBack {
        from: Arc<View>,
        to: Arc<View>,
    },
    /// The log has a new view, which follows this one.
    ViewAfter(Arc<View>),
}

pub struct Cluster {
    pub now: Time,
    pub settings: Settings,
    pub machines: Vec<Machine>,
    pub network: Network,
    pub log: Log,
    pub notices: VecDeque<Notice>,
    /// Copies may be damaged, so the driver reports each source that lacks a value.
    pub has_disks: bool,
    /// Whether the processes that boot get their room from the protocol's `admission`.
    pub has_admission: bool,
    /// How often that has had a pull wait.
    pub waits_for_room: u64,
    /// Whether they also do a daemon's chores for calls, which [`Self::put`] needs.
    pub has_calls: bool,
    /// Whether they also drive streams, which [`Self::call_stream`] needs.
    pub has_streams: bool,
    /// How often a put has given its room to another host's.
    pub given_way: u64,
    /// Whether a node is told of a repair that gets no bytes.
    pub reports_stalls: bool,
    /// How often a driver has said that it has no room. Unlike the daemon, it does at every try.
    pub refusals: u64,
    /// How many of those each node has been told of.
    pub refusals_heard: FxHashMap<NodeId, u64>,
    /// The values that it has said so of.
    pub refused: FxHashSet<ValueId>,
    /// When each machine last had bytes of each value over a capped link.
    pub moved_at: FxHashMap<(usize, ValueId), Time>,
    pub word_of_damage: word_of_damage::WordOfDamage,
    /// Prints every frame.
    pub trace: bool,
    /// The store of the process at each place.
    stores: Vec<Option<u64>>,
    flows: Vec<flows::Flow>,
    rng: Rng,
    agenda: agenda::Agenda<Happening>,
}

/// Faults are times that they last until, so none needs undoing.
#[derive(Default)]
pub struct Machine {
    pub process: Option<Process>,
    pub rack: Option<String>,
    /// For a cluster that has admission.
    pub memory: Option<Memory>,
    /// Its store refuses to go beyond this, even by an overdraft.
    pub most_resident: Option<u64>,
    pub paused_until: Time,
    pub cut_from_log_until: Time,
    pub full_until: Time,
    /// Until that time, what the log says takes this much longer to reach its host.
    pub slow_log: (Time, Duration),
    /// How often the whole machine has started again. Each time, its port is a new seat.
    pub reboots: u64,
    /// Counts boots and crashes, so that nothing meant for one process reaches the next.
    life: u32,
}

/// All that a crash takes away.
pub struct Process {
    pub host: Host,
    /// A pause that is lengthened reorders the agenda, and a real node's channel keeps its order.
    from_log: VecDeque<FromLog>,
    pub lease_until: Time,
    pub store: FxHashMap<ValueId, Tag>,
    /// Those in the store that no peer is given.
    withheld: std::collections::BTreeSet<ValueId>,
    /// No other process has this number.
    id: u64,
    /// The last membership that the driver was told of.
    node: Option<NodeId>,
    /// How far this machine's clock is ahead of the simulation's.
    clock_ahead: Duration,
    tick_at: Time,
    /// It has asked for its own end, and does not join again.
    is_leaving: bool,
    hearts: BTreeMap<WorkerId, Heart>,
    silence: Silence<WorkerId>,
    drafts: FxHashMap<(WorkerId, CallId), Tag>,
    pulls: FxHashMap<ValueId, bytes::Pull>,
    peers: FxHashMap<NodeId, network::Peer>,
    rooms: Option<admission::Rooms>,
    calls: calls::Calls,
    streams: Option<streams::Streams>,
}

#[derive(Default)]
struct Heart {
    beats: u64,
    stopped_until: Time,
}

enum Happening {
    Boot(usize),
    Input { machine: usize, life: u32, input: Input },
    Control(log::Visit),
    PullArrives(bytes::Request),
    Flow,
}

enum Input {
    Tick,
    Beat,
    Segment(network::Shared, Vec<u8>),
    Reset(network::Shared),
    /// The next of `Process::from_log` is due.
    Log,
    Pull(bytes::Request, bytes::Answer),
    LookAtPull(ValueId, u64),
    SeekRoom,
    Chores,
    PutAgain(CallKey),
}

impl Cluster {
    /// No machine runs until it is booted. Any arbiters start at once.
    pub fn new(seed: u64, machines: usize, settings: Settings, voters: Voters) -> Self {
        let mut cluster = Self {
            now: Time::ZERO,
            log: Log::new(&settings, machines, voters),
            settings,
            machines: (0..machines).map(|_| Machine::default()).collect(),
            network: Network::default(),
            notices: VecDeque::new(),
            has_disks: false,
            has_admission: false,
            waits_for_room: 0,
            has_calls: false,
            has_streams: false,
            given_way: 0,
            flows: Vec::new(),
            reports_stalls: false,
            refusals: 0,
            refusals_heard: FxHashMap::default(),
            refused: FxHashSet::default(),
            moved_at: FxHashMap::default(),
            word_of_damage: Default::default(),
            trace: false,
            stores: Vec::new(),
            rng: Rng::with_seed(seed),
            agenda: agenda::Agenda::new(),
        };
        cluster.stores.resize(cluster.arbiters().end, None);
        cluster.arbiters().for_each(|place| cluster.boot_at(place, Time::ZERO));
        cluster
    }

    /// A healthy cluster, in which every machine is serving and knows of all the others.
    pub fn started(seed: u64, machines: usize, settings: Settings) -> Self {
        let mut cluster = Self::new(seed, machines, settings, Voters::Arbiters(1));
        let gap = Duration::from_millis(17);
        (0..machines).for_each(|machine| cluster.boot_at(machine, gap * machine as u32));
        while cluster.step(gap * machines as u32 + cluster.settings.beat() * 3) {
            cluster.notices.clear();
        }
        assert!((0..machines).all(|machine| cluster.is_serving(machine)));
        cluster
    }

    /// Does the next thing that is due by `until`. If there is none, moves the time there.
    pub fn step(&mut self, until: Time) -> bool {
        let Some((at, happening)) = self.agenda.next_until(until) else {
            self.now = self.now.max(until);
            return false;
        };
        self.now = at;
        match happening {
            Happening::Boot(place) if self.arbiters().contains(&place) => self.boot_arbiter(place),
            Happening::Boot(machine) => self.boot(machine),
            Happening::Control(visit) => self.visit_control(visit),
            Happening::Flow => self.advance_flows(),
            Happening::PullArrives(request) => self.answer_pull(request),
            Happening::Input { machine, life, .. } if self.machines[machine].life != life => {}
            Happening::Input { machine, .. } if self.machines[machine].paused_until > at => {
                self.agenda.plan(self.machines[machine].paused_until, happening);
            }
            Happening::Input { machine, input, .. } => self.take_input(machine, input),
        }
        true
    }

    pub fn boot_at(&mut self, machine: usize, at: Time) {
        self.agenda.plan(at, Happening::Boot(machine));
    }

    pub fn crash(&mut self, machine: usize) {
        if let Some(Process { node: Some(node), store, .. }) = &self.machines[machine].process {
            let good = store.keys().copied().filter(|id| self.can_read(machine, *id)).collect();
            self.word_of_damage.on_death(self.now, *node, good);
        }
        let node = self.machines[machine].process.take().and_then(|process| process.node);
        self.machines[machine].life += 1;
        self.end_control(machine);
        self.notices.push_back(Notice::Crashed { machine, node });
    }

    pub fn host(&self, machine: usize) -> Option<&Host> {
        Some(&self.machines[machine].process.as_ref()?.host)
    }

    pub fn node(&self, machine: usize) -> Option<&Node> {
        self.host(machine)?.node()
    }

    pub fn has(&self, machine: usize, value: ValueId) -> bool {
        self.machines[machine].process.as_ref().is_some_and(|p| p.store.contains_key(&value))
    }

    /// The same, unless it is withheld.
    pub fn offers(&self, machine: usize, value: ValueId) -> bool {
        let process = self.machines[machine].process.as_ref();
        self.has(machine, value) && process.is_some_and(|p| !p.withheld.contains(&value))
    }

    /// Whether the process that joined as this node still runs, as that member or not.
    pub fn is_alive(&self, node: NodeId) -> bool {
        let process = self.machines[self.log.machine_of(node)].process.as_ref();
        process.is_some_and(|process| process.id == self.log.process_of(node))
    }

    /// Whether the machine runs, and can show that it is a member. If not, workers must wait.
    pub fn is_serving(&self, machine: usize) -> bool {
        let Machine { process, paused_until, .. } = &self.machines[machine];
        *paused_until <= self.now && process.as_ref().is_some_and(|p| p.lease_until > self.now)
    }

    /// Whether the machine's host has left the cluster for good, and has given up any vote.
    pub fn has_left(&mut self, machine: usize) -> bool {
        let Some(process) = self.machines[machine].process.as_ref() else { return false };
        let mut members = self.log.view.members.keys();
        let is_member = members.any(|node| self.log.process_of(*node) == process.id);
        let is_running = self.machines[machine].paused_until <= self.now;
        process.is_leaving
            && process.node.is_none()
            && !is_member
            && is_running
            && self.resign(machine)
    }

    /// Checks that no machine has anything left: no bytes, no pull, no table entry and no frame.
    pub fn check_empty(&mut self) -> Verdict {
        self.check_empty_but_for(&[])
    }

    /// Each of these tickets has a group that will be down for good, so an end of it waits for good.
    pub fn check_empty_but_for(&mut self, stranded: &[TicketId]) -> Verdict {
        for process in self.machines.iter().filter_map(|machine| machine.process.as_ref()) {
            let Process { host, store, pulls, .. } = process;
            let Some(node) = host.node() else { continue };
            let (id, census) = (node.id(), node.census(&[]));
            ensure!(store.is_empty() && pulls.is_empty(), Reclaimed, "{id} still has {store:?}");
            process.rooms.iter().try_for_each(|rooms| rooms.check_empty(id))?;
            let listed = node.described_values(&[]).find_map(|(value, _)| node.listing(value, &[]));
            ensure!(listed.is_none(), Reclaimed, "{id} still has {listed:?}");
            let ends = stranded.iter().filter(|ticket| node.is_ending(**ticket)).count();
            ensure!(census.entries <= ends, Reclaimed, "{id} still has {census:?}");
        }
        self.check_links_drain()
    }

    /// Some probe is always under way, so each link has until its next to be empty.
    fn check_links_drain(&mut self) -> Verdict {
        let (view, until) = (self.log.view.clone(), self.now + self.settings.repair_after / 2);
        let to_all = |machine| view.members.keys().map(move |peer| (machine, *peer));
        let mut links: Vec<_> = (0..self.machines.len()).flat_map(to_all).collect();
        loop {
            links.retain(|(machine, to)| self.host(*machine).is_some_and(|h| h.backlog(*to) > 0));
            if links.is_empty() || !self.step(until) {
                ensure!(links.is_empty(), Reclaimed, "these links still have frames: {links:?}");
                return Ok(());
            }
        }
    }

    /// Makes a worker's call on a machine that is serving.
    pub fn call<R>(&mut self, machine: usize, call: impl FnOnce(&mut Node) -> R) -> R {
        self.tick(machine);
        let result = call(self.process(machine).host.node_mut().expect("the machine is serving"));
        self.settle(machine);
        result
    }

    /// The same for [`Host::secure_mail`].
    pub fn secure_mail(&mut self, machine: usize, worker: WorkerId, call: CallId, to: &[NodeId]) {
        self.tick(machine);
        self.process(machine).host.secure_mail(worker, call, to);
        self.settle(machine);
    }

    /// Gives an operator's order to a machine that is serving.
    pub fn order(&mut self, machine: usize, change: Change) {
        let process = self.process(machine);
        process.is_leaving |= matches!(change, Change::Expel(node) | Change::Dead(node) if Some(node) == process.node);
        process.host.order(change);
        self.settle(machine);
    }

    /// Takes the next step of an orderly stop of a machine that runs. Says whether its process could now end.
    pub fn stop(&mut self, machine: usize, hands_over: bool) -> bool {
        self.tick(machine);
        let is_done = !hands_over || self.process(machine).host.hand_over().is_ok();
        let may_leave = is_done && self.resign(machine);
        if may_leave {
            self.process(machine).host.leave();
        }
        self.settle(machine);
        may_leave && self.process(machine).host.has_left()
    }

    /// The first part of that alone. Gives what is left, if anything is.
    pub fn hand_over(&mut self, machine: usize) -> Option<moorings_protocol::LastCopies> {
        self.tick(machine);
        let left = self.process(machine).host.hand_over().err();
        self.settle(machine);
        left
    }

    /// The operator's command ends.
    pub fn withdraw(&mut self, machine: usize, change: &Change) {
        self.machines[machine].process.iter_mut().for_each(|it| it.host.withdraw(change));
    }

    pub fn add_worker(&mut self, machine: usize) -> WorkerId {
        let worker = self.call(machine, Node::add_worker);
        self.process(machine).hearts.insert(worker, Heart::default());
        worker
    }

    pub fn remove_worker(&mut self, machine: usize, worker: WorkerId) {
        let process = self.process(machine);
        process.hearts.remove(&worker);
        process.release_streams(worker);
        self.dismiss(machine, worker);
        self.settle(machine);
        let process = self.process(machine);
        let is_sent = |call| process.host.node().is_some_and(|it| it.is_put_awaited(worker, call));
        process.drafts.retain(|&(writer, call), _| writer != worker || is_sent(call));
    }

    /// A real node reads its clock many times a second, so it knows when a pause began.
    pub fn pause(&mut self, machine: usize, until: Time) {
        let Machine { process, paused_until, .. } = &mut self.machines[machine];
        if let Some(process) = process.as_mut().filter(|_| *paused_until <= self.now) {
            process.host.note_running(self.now + process.clock_ahead);
        }
        *paused_until = until.max(*paused_until);
    }

    pub fn pause_worker(&mut self, machine: usize, worker: WorkerId, until: Time) {
        self.process(machine).hearts.entry(worker).and_modify(|heart| heart.stopped_until = until);
    }

    fn process(&mut self, machine: usize) -> &mut Process {
        self.machines[machine].process.as_mut().expect("the machine is running")
    }

    fn plan(&mut self, machine: usize, after: Duration, input: Input) {
        let life = self.machines[machine].life;
        self.agenda.plan(self.now + after, Happening::Input { machine, life, input });
    }

    fn boot(&mut self, machine: usize) {
        if self.machines[machine].process.is_some() {
            self.crash(machine);
        }
        let rack = self.machines[machine].rack.clone();
        let (id, store) = (self.rng.u64(..) >> REJOIN_BITS, self.rng.u64(..));
        let profile = Profile {
            address: machine.to_string(),
            rack,
            token: id << REJOIN_BITS,
            store,
            seat: self.machines[machine].reboots << 16 | machine as u64,
            store_bytes: self.settings.store_bytes,
        };
        let Machine { memory, most_resident, .. } = self.machines[machine];
        let capacity = memory.map_or(self.settings.capacity, |it| it.capacity);
        let host = Host::new(Settings { capacity, ..self.settings.clone() }, profile.clone());
        self.start_control(machine, profile);
        self.machines[machine].life += 1;
        self.machines[machine].process = Some(Process {
            host,
            lease_until: Time::ZERO,
            store: FxHashMap::default(),
            withheld: Default::default(),
            id,
            node: None,
            clock_ahead: Duration::from_millis(self.rng.u64(..1_000_000)),
            tick_at: self.now,
            is_leaving: false,
            hearts: BTreeMap::new(),
            silence: Silence::new(&self.settings),
            from_log: VecDeque::new(),
            drafts: FxHashMap::default(),
            pulls: FxHashMap::default(),
            peers: FxHashMap::default(),
            rooms: self.has_admission.then(|| admission::Rooms::new(memory, most_resident)),
            calls: calls::Calls::new(&self.settings),
            streams: self.has_streams.then(|| streams::Streams::new(&self.settings)),
        });
        self.plan(machine, Duration::ZERO, Input::Tick);
        self.plan(machine, self.settings.beat(), Input::Beat);
    }

    fn take_input(&mut self, machine: usize, input: Input) {
        let now = self.now;
        let Some(process) = &mut self.machines[machine].process else { return };
        if let Input::Tick = input {
            if process.tick_at > now {
                return;
            }
            process.tick_at = Time::MAX;
        }
        self.tick(machine);
        match input {
            Input::Tick => {}
            Input::Beat => {
                self.plan(machine, self.settings.beat(), Input::Beat);
                self.judge_workers(machine);
                self.renew_quiet_connections(machine);
            }
            Input::Segment(connection, bytes) => self.read_segment(machine, &connection, &bytes),
            Input::Reset(connection) => self.on_reset(machine, &connection),
            Input::Log => {
                let Process { host, from_log, .. } = self.process(machine);
                host.on_log(from_log.pop_front().expect("each is planned once"));
            }
            Input::Pull(request, answer) => self.on_pull_answered(request, answer),
            Input::Chores => self.do_chores(machine),
            Input::PutAgain(key) => self.ask_for_room(machine, key),
            Input::SeekRoom => self.seek_room_again(machine),
            Input::LookAtPull(value, pull) => self.look_at_pull(machine, value, pull),
        }
        self.settle(machine);
    }

    /// Hearts beat just after each look, so a machine that wakes finds that they all stood still.
    fn judge_workers(&mut self, machine: usize) {
        let now = self.now;
        let Process { silence, hearts, clock_ahead, .. } = self.process(machine);
        silence.observe(now + *clock_ahead, hearts.iter().map(|(id, heart)| (*id, heart.beats)));
        hearts.values_mut().for_each(|heart| heart.beats += u64::from(heart.stopped_until <= now));
        for worker in silence.overdue().collect::<Vec<_>>() {
            self.notices.push_back(Notice::WorkerExpelled(worker));
            self.remove_worker(machine, worker);
        }
    }

    fn tick(&mut self, machine: usize) {
        let now = self.now;
        let process = self.process(machine);
        process.host.note_running(now + process.clock_ahead);
        process.host.tick(now + process.clock_ahead);
        self.take_events(machine);
    }

    /// Carries out all that the host wants after an input.
    fn settle(&mut self, machine: usize) {
        self.take_events(machine);
        self.tick(machine);
        self.tend_streams(machine);
        self.make_room(machine);
        if self.has_calls {
            self.plan_chores(machine);
        }
        while let Some(peer) = self.process(machine).host.poll_transmit() {
            self.write(machine, peer);
        }
        self.take_events(machine);
        while let Some(message) = self.process(machine).host.poll_log() {
            self.tell_log(machine, message);
        }
        let now = self.now;
        let process = self.process(machine);
        let next = process.next_tick().map(|at| at.saturating_sub(process.clock_ahead));
        if let Some(at) = next.map(|at| at.max(now)).filter(|at| *at < process.tick_at) {
            process.tick_at = at;
            self.plan(machine, at - now, Input::Tick);
        }
    }

    fn take_events(&mut self, machine: usize) {
        while let Some(event) = self.process(machine).host.poll_event() {
            let now = self.now;
            let process = self.process(machine);
            match event {
                _ if process.show_to_streams(&event, now) => {}
                HostEvent::Node(event) => self.on_node_event(machine, event),
                HostEvent::View(view) => {
                    process.node = process.host.node().map(Node::id);
                    process.peers.retain(|peer, _| !view.has_expelled(*peer));
                }
                HostEvent::LeaseUntil(at) => {
                    let until = at.saturating_sub(process.clock_ahead);
                    process.lease_until = until;
                    let leased = process.node.map(|node| Notice::Leased { node, until });
                    self.notices.extend(leased);
                }
                HostEvent::Expelled => {
                    process.lease_until = Time::ZERO;
                    process.hearts.clear();
                    process.drafts.clear();
                    process.pulls.clear();
                    process.rooms.iter_mut().for_each(admission::Rooms::stop_pulling);
                    process.peers.clear();
                    let ended = process.node.take().map(Notice::Ended);
                    self.process(machine).calls = calls::Calls::new(&self.settings);
                    self.notices.extend(ended);
                }
                HostEvent::Seek(_, members) => self.seek(machine, members),
                HostEvent::Aside(..)
                | HostEvent::Ahead(..)
                | HostEvent::Short(..)
                | HostEvent::Effect(_)
                | HostEvent::Result(..) => {
                    unreachable!("the simulator sends nothing aside, and has no names")
                }
                HostEvent::Read(_) | HostEvent::Snapshot => {}
                HostEvent::Mismatch(why) => self.notices.push_back(Notice::Stopped(why)),
            }
        }
    }

    fn on_node_event(&mut self, machine: usize, event: Event) {
        match event {
            Event::Adopt { worker, call, value } => self.adopt(machine, worker, call, value),
            Event::Pull { value, size, sources, purpose } if self.has_admission => {
                self.want(machine, value, size, sources, purpose);
            }
            Event::Pull { value, size, sources, purpose } => {
                self.start_pull(machine, value, size, sources, purpose);
            }
            Event::Discard(value) => self.discard(machine, value),
            Event::Withhold(value) => {
                self.process(machine).pulls.remove(&value);
                self.process(machine).rooms.iter_mut().for_each(|it| it.stop_wanting(value));
                self.process(machine).withheld.insert(value);
                self.notices.push_back(Notice::Withheld { machine, value });
            }
            Event::Serve(value) => {
                self.process(machine).withheld.remove(&value);
                // Both in one step only stop the pull of a replacement, and no peer can tell.
                if let Some(&Notice::Withheld { machine: at, value: last }) = self.notices.back()
                    && (at, last) == (machine, value)
                {
                    self.notices.pop_back();
                }
            }
            Event::Done { worker, call, result }
                if self.process(machine).calls.has((worker, call)) =>
            {
                self.on_put_done(machine, (worker, call), result);
            }
            Event::Done { .. } => self.end_call(machine, event),
            Event::Progress { from, word } => self.on_progress(machine, from, *word),
            Event::Opened(opening) => self.note_opening(opening),
            Event::Gone(_) => {}
            event => self.notices.push_back(Notice::ForWorker(event, None)),
        }
    }

    fn end_call(&mut self, machine: usize, done: Event) {
        let Event::Done { worker, call, ref result } = done else { return };
        let process = self.process(machine);
        process.drafts.remove(&(worker, call));
        process.calls.end_fetch((worker, call));
        process.rooms.iter_mut().for_each(|rooms| rooms.end_call((worker, call)));
        // No put is made again here, so a message must wait no longer for one that has failed.
        if let Some(node) = process.host.node_mut().filter(|it| it.is_put_awaited(worker, call)) {
            node.abandon(worker, call);
        }
        let bytes = match result {
            Ok(Outcome::Fetched(value)) => process.store.get(value).copied(),
            _ => None,
        };
        self.notices.push_back(Notice::ForWorker(done, bytes));
    }
}
