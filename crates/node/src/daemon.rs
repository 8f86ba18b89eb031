//! The event loop.

use std::{
    io,
    mem::ManuallyDrop,
    net::SocketAddr,
    os::{
        fd::{AsFd, AsRawFd},
        unix::net::UnixStream,
    },
    pin::pin,
    sync::{Arc, mpsc},
    time::Duration,
};

use mio::{Events, Interest, Poll, Token, Waker, unix::SourceFd};
use moorings_protocol::{
    Change, ClusterId, Event, Host, HostEvent, NodeId, Profile, RegistryReply, RegistryRequest,
    Settings, Time, View, WorkerId,
};
use moorings_shm::{Doorbell, Store, Wake, boottime};
use moorings_transport::{self as transport, Peer, Transport};
use tokio::{io::unix::AsyncFd, task, time};
use tracing::{info, warn};

use crate::{
    Config,
    copies::Copies,
    door::Door,
    links::Links,
    names::Names,
    registry, report,
    slack::{self, Slack},
    workers::{Attached, Workers},
};

/// How often anything that waits is looked at again.
const CHORE_INTERVAL: Duration = Duration::from_millis(20);

/// How long a node that is stopping tries to leave the cluster properly.
const LEAVE_WITHIN: Duration = Duration::from_secs(1);

const MOST_EVENTS: usize = 256;
const ALARM_GRAIN: Duration = Duration::from_millis(1);

/// What other threads ask of the loop.
pub(crate) enum Input {
    Transport(transport::Event),
    Registry(RegistryReply),
    /// What the registry says that a name means.
    Name(String, Result<Option<WorkerId>, moorings_registry::Error>),
    RoomFreed,
    Attach {
        socket: UnixStream,
        name: Option<String>,
        reply: mpsc::Sender<Attached>,
    },
    /// For the rare things that operators ask.
    Run(Box<dyn FnOnce(&mut Daemon) + Send>),
}

#[derive(Clone)]
pub(crate) struct Inbox {
    sender: mpsc::Sender<Input>,
    waker: Arc<Waker>,
}

impl Inbox {
    pub fn send(&self, input: Input) {
        // Either fails only once the loop has ended.
        _ = self.sender.send(input);
        _ = self.waker.wake();
    }

    /// Runs `work` in the loop, and waits for what it sends back.
    pub fn ask<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Daemon, mpsc::Sender<T>) + Send + 'static,
    ) -> Option<T> {
        let (reply, answer) = mpsc::channel();
        self.send(Input::Run(Box::new(|daemon| work(daemon, reply))));
        answer.recv().ok()
    }
}

/// Makes the node leave the cluster and [`Daemon::run`] return.
#[derive(Clone)]
pub struct Stopper(Inbox);

impl Stopper {
    pub fn stop(&self) {
        self.0.send(Input::Run(Box::new(Daemon::begin_to_stop)));
    }
}

/// What a descriptor in the poller is.
#[derive(Clone, Copy)]
pub(crate) enum Source {
    /// The doorbell or the inbox, which are looked at on every turn anyway.
    Bell,
    Worker(WorkerId),
    Link(u32),
    Fork(u32),
}

impl From<Source> for Token {
    fn from(source: Source) -> Token {
        let (kind, high, low) = match source {
            Source::Bell => (0, 0, 0),
            Source::Worker(WorkerId { node, index }) => (1, node.0, index),
            Source::Link(id) => (2, 0, id),
            Source::Fork(id) => (3, 0, id),
        };
        Token(kind << 62 | (high as usize) << 32 | low as usize)
    }
}

impl From<Token> for Source {
    fn from(Token(token): Token) -> Source {
        let (high, low) = ((token << 2 >> 34) as u32, token as u32);
        match token >> 62 {
            0 => Source::Bell,
            1 => Source::Worker(WorkerId { node: NodeId(high), index: low }),
            2 => Source::Link(low),
            _ => Source::Fork(low),
        }
    }
}

pub struct Daemon {
    pub(crate) host: Host,
    pub(crate) settings: Settings,
    pub(crate) now: Time,
    pub(crate) poll: Poll,
    pub(crate) transport: Transport,
    pub(crate) store: Store,
    pub(crate) memory_bytes: u64,
    pub(crate) links: Links,
    pub(crate) workers: Workers,
    pub(crate) copies: Copies,
    pub(crate) names: Names,
    pub(crate) slack: Slack,
    /// The view that everything outside the protocol has been brought up to.
    pub(crate) view: Option<Arc<View>>,
    inbox: Inbox,
    inputs: mpsc::Receiver<Input>,
    registry: mpsc::Sender<RegistryRequest>,
    doorbell: Doorbell,
    door: Door,
    is_outnumbered: bool,
    next_chores: Time,
    stop_at: Option<Time>,
    failure: Option<io::Error>,
}

impl Daemon {
    /// Starts to listen. Nothing is answered until [`Self::run`].
    pub fn start(config: Config) -> io::Result<Self> {
        moorings_shm::ask_for_short_turns();
        let poll = Poll::new()?;
        let (sender, inputs) = mpsc::channel();
        let waker = Arc::new(Waker::new(poll.registry(), Source::Bell.into())?);
        let inbox = Inbox { sender, waker };
        let doorbell = Doorbell::new()?;
        let bell = doorbell.as_fd().as_raw_fd();
        poll.registry().register(&mut SourceFd(&bell), Source::Bell.into(), Interest::READABLE)?;

        let store = Store::new(config.memory_bytes)?;
        let (for_store, for_transport) = (inbox.clone(), inbox.clone());
        store.on_release(move || for_store.send(Input::RoomFreed));
        let transport = Transport::start(
            transport::Config { listen: config.listen, secret: config.secret.clone() },
            move |event| for_transport.send(Input::Transport(event)),
        )?;

        let address = config.advertise.clone().unwrap_or_else(|| reachable(transport.local_addr()));
        let random = || getrandom::u64().map_err(|error| io::Error::other(error.to_string()));
        let profile = Profile { address, rack: config.rack.clone(), token: random()? };
        Ok(Self {
            host: Host::new(config.settings.clone(), profile, ClusterId(random()?)),
            now: boottime(),
            links: Links::default(),
            workers: Workers::new(&config.settings),
            copies: Copies::default(),
            names: Names::start(config.registry.clone(), inbox.clone())?,
            slack: Slack::new(config.slack_limit),
            view: None,
            registry: registry::start(&config, inbox.clone())?,
            door: Door::open(&config, &store, &doorbell, inbox.clone())?,
            settings: config.settings,
            memory_bytes: config.memory_bytes,
            is_outnumbered: false,
            next_chores: Time::ZERO,
            stop_at: None,
            failure: None,
            poll,
            transport,
            store,
            inbox,
            inputs,
            doorbell,
        })
    }

    pub fn listening_on(&self) -> SocketAddr {
        self.transport.local_addr()
    }

    pub fn stopper(&self) -> Stopper {
        Stopper(self.inbox.clone())
    }

    /// Runs until stopped, calling `on_joined` once. The process should exit when this returns.
    pub fn run(self, on_joined: impl FnOnce(NodeId) + Send + 'static) -> io::Result<()> {
        let thread = self.transport.thread();
        // Dropping the daemon would free its blobs under the arrays that workers still have.
        let mut daemon = ManuallyDrop::new(self);
        thread.block_on(thread.spawn(async move { daemon.take_turns(on_joined).await }))?
    }

    async fn take_turns(&mut self, on_joined: impl FnOnce(NodeId)) -> io::Result<()> {
        let mut on_joined = Some(on_joined);
        let mut events = Events::with_capacity(MOST_EVENTS);
        let poller = self.poll.registry().try_clone()?;
        #[allow(deprecated, reason = "it is unsound only for a descriptor that it does not own")]
        let poller = AsyncFd::with_interest(poller, tokio::io::Interest::READABLE)?;
        let mut alarm = pin!(time::sleep(Duration::ZERO));
        while self.stop_at.is_none_or(|at| self.now < at) {
            let rest = self.prepare_to_sleep();
            if rest.is_zero() || events.iter().count() == MOST_EVENTS {
                task::yield_now().await;
            } else {
                // Setting the alarm can take a system call, and waking early does no harm.
                let wake_at = time::Instant::now() + rest;
                if alarm.is_elapsed() || wake_at + ALARM_GRAIN < alarm.deadline() {
                    alarm.as_mut().reset(wake_at);
                }
                tokio::select! {
                    biased;
                    ready = poller.readable() => ready?.clear_ready(),
                    () = &mut alarm => {}
                }
            }
            self.doorbell.disarm();
            self.poll.poll(&mut events, Some(Duration::ZERO))?;
            self.take_turn(&events);
            if let Some(node) = self.host.node().filter(|_| self.workers.has_lease())
                && let Some(on_joined) = on_joined.take()
            {
                on_joined(node.id());
            }
        }
        self.door.close();
        self.end_membership();
        self.give_memory_back();
        self.failure.take().map_or(Ok(()), Err)
    }

    /// Acts on all that the protocol has asked for. It follows every input to the protocol.
    pub(crate) fn act(&mut self) {
        while let Some(event) = self.host.poll_event() {
            match event {
                HostEvent::Node(event) => self.on_node_event(event),
                HostEvent::View(view) => self.on_view(view),
                HostEvent::LeaseUntil(until) => self.workers.set_lease(until),
                HostEvent::Expelled => {
                    if self.stop_at.is_some() {
                        self.stop_at = Some(self.now);
                    } else {
                        warn!("this node was expelled, and its workers with it; joining again");
                    }
                    self.end_membership();
                }
                HostEvent::Mismatch(mismatch) => self.fail(mismatch),
            }
        }
    }

    /// Stops at once, without a word to the registry.
    pub(crate) fn fail(&mut self, why: impl ToString) {
        self.end_membership();
        (self.stop_at, self.failure) = (Some(self.now), Some(io::Error::other(why.to_string())));
    }

    /// Those of these nodes that are members.
    pub(crate) fn peers(&self, nodes: &[NodeId]) -> Vec<Peer> {
        let member = |node| self.host.node()?.view().members.get(&node);
        let peer = |&node| Some(Peer { node, address: member(node)?.profile.address.clone() });
        nodes.iter().filter_map(peer).collect()
    }

    /// Says for how long.
    fn prepare_to_sleep(&mut self) -> Duration {
        let waiting =
            self.links.is_waiting() || self.workers.is_waiting() || self.copies.is_waiting();
        let chores = if waiting { self.next_chores } else { self.workers.next_look };
        let look = self.slack.crowded.then(|| self.now + slack::TICK);
        let deferred = [look, self.links.writes.next(), self.workers.wakes.next()];
        let timers = [self.host.next_tick(), self.stop_at].into_iter().chain(deferred);
        let until = timers.flatten().fold(chores, Time::min);
        let wake = if self.host.is_busy() { Wake::Urgent } else { Wake::Anything };
        self.doorbell.arm(wake);
        match self.links.has_backlog() || self.workers.have_work(wake) {
            true => Duration::ZERO,
            false => until.saturating_sub(boottime()),
        }
    }

    fn take_turn(&mut self, events: &Events) {
        self.tick();
        for event in events {
            match event.token().into() {
                Source::Bell => {}
                Source::Worker(worker) => self.on_worker_socket(worker),
                Source::Link(id) => self.on_link_ready(id, event),
                Source::Fork(id) => self.workers.on_fork_ended(id),
            }
        }
        while let Ok(input) = self.inputs.try_recv() {
            self.on_input(input);
            self.act();
        }
        self.serve_workers();
        self.evict_spares();
        if self.next_chores.min(self.workers.next_look) <= self.now {
            self.do_chores();
        }
        self.tick();
        if let Some(request) = self.host.poll_registry() {
            _ = self.registry.send(request);
        }
        self.write_to_workers();
        self.write_to_links();
        for w in self.workers.wakes.take_due(self.now) {
            self.workers.wake(w);
        }
        if self.slack.review(self.now) {
            self.doorbell.set_crowded(self.slack.crowded);
        }
    }

    fn tick(&mut self) {
        self.now = boottime();
        self.host.tick(self.now);
        self.act();
    }

    fn do_chores(&mut self) {
        self.next_chores = self.now + CHORE_INTERVAL;
        self.watch_workers();
        // Backups come before new puts, which would only want backups of their own.
        self.retry_waiting_for_room();
        self.review_calls();
        self.mend_links();
    }

    fn on_input(&mut self, input: Input) {
        match input {
            Input::Transport(transport::Event::Link { me, peer, dialed, stream }) => {
                self.on_link(me, peer, dialed, stream);
            }
            Input::Transport(transport::Event::DialFailed { peer }) => self.on_dial_failed(peer),
            Input::Transport(transport::Event::Pulled { pull, blob }) => self.on_pulled(pull, blob),
            Input::Transport(transport::Event::Lacking { pull, value, source, view }) => {
                self.on_lacking(pull, value, source, view);
            }
            Input::Transport(transport::Event::Question { question, answer }) => {
                answer.send(self.answer_peer(&question));
            }
            Input::Registry(reply) => {
                self.host.handle_registry(reply);
                self.warn_if_outnumbered();
            }
            Input::Name(name, worker) => self.on_name(name, worker),
            Input::RoomFreed => self.next_chores = self.now,
            Input::Attach { socket, name, reply } => _ = reply.send(self.attach(socket, name)),
            Input::Run(work) => work(self),
        }
    }

    fn warn_if_outnumbered(&mut self) {
        let Some(node) = self.host.node() else { return };
        let silent: Vec<_> = self.host.silent_peers().map(|(node, _)| node.to_string()).collect();
        let advice = report::advice_when_outnumbered(&silent, node.view().members.len());
        if !std::mem::replace(&mut self.is_outnumbered, advice.is_some()) {
            advice.inspect(|advice| warn!("{advice}"));
        }
    }

    fn on_node_event(&mut self, event: Event) {
        match event {
            Event::Send { .. } => unreachable!("the host puts messages on its links"),
            Event::Deliver { receiver, sender, handles, body } => {
                self.workers.deliver(receiver, sender, handles, &body, self.now);
            }
            Event::Done { worker, call, result } => self.on_done(worker, call, result),
            Event::Adopt { worker, call, value } => self.on_adopt(worker, call, value),
            Event::Pull { value, size, sources, purpose } => {
                self.on_pull(value, size, sources, purpose);
            }
            Event::Discard(value) => self.on_discard(value),
            Event::Throttle { sender, receiver } => self.workers.throttle(sender, receiver, true),
            Event::Resume { sender, receiver } => self.workers.throttle(sender, receiver, false),
            Event::Bounced { sender, receiver } => self.on_bounced(sender, receiver),
            Event::Gone(worker) => self.on_gone(worker),
        }
    }

    fn on_view(&mut self, view: Arc<View>) {
        let Some(me) = self.host.node().map(|node| node.id()) else { return };
        let old = self.view.replace(view.clone());
        if old.is_none() {
            info!("joined cluster {} as {me}", view.cluster);
            self.transport.set_identity(Some((view.cluster, me)));
        }
        self.transport.set_view(view.number);
        let was_member = |node: &NodeId| old.as_ref().is_some_and(|o| o.members.contains_key(node));
        let joined: Vec<_> = view.members.keys().copied().filter(|n| !was_member(n)).collect();
        for peer in self.peers(&joined).into_iter().filter(|peer| peer.node != me) {
            self.transport.warm(peer);
        }
        for &node in old.iter().flat_map(|old| old.members.keys()) {
            if view.has_expelled(node) {
                info!("{node} has left or been expelled");
                self.transport.forget(node);
                self.links.forget(node);
                self.on_node_gone(node, view.members.keys().next() == Some(&me));
            }
        }
        self.next_chores = self.now;
    }

    fn end_membership(&mut self) {
        self.view = None;
        self.transport.set_identity(None);
        self.links = Links::default();
        self.copies.stop_pulling();
        self.names.forget_all();
        self.workers.expel_all();
    }

    fn begin_to_stop(&mut self) {
        let me = self.host.node().map(|node| node.id());
        self.stop_at.get_or_insert(if me.is_some() { self.now + LEAVE_WITHIN } else { self.now });
        if let Some(me) = me {
            self.host.order(Change::Expel(me));
        }
    }
}

/// An address for peers, when the node listens on every interface too.
fn reachable(listening: SocketAddr) -> String {
    if listening.ip().is_unspecified() {
        format!("{}:{}", rustix::system::uname().nodename().to_string_lossy(), listening.port())
    } else {
        listening.to_string()
    }
}
