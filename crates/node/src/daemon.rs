//! Starting the node's threads, and the loop that sleeps between turns.

use std::{
    io,
    mem::ManuallyDrop,
    net::SocketAddr,
    pin::pin,
    sync::{Arc, mpsc},
    time::Duration,
};

use mio::{Events, Poll};
use moorings_protocol::{ClusterId, Host, NodeId, Profile, Settings};
use moorings_shm::{Doorbell, boottime};
use moorings_transport::{self as transport, Transport};
use tokio::{io::unix::AsyncFd, task, time};

use crate::{
    Config, allocator,
    dispatcher::Dispatcher,
    door::Door,
    inbox::{Inbox, Input},
    names::Names,
    poller::{Poller, Source},
    registry::{self, Records},
};

const MOST_EVENTS: usize = 256;
const ALARM_GRAIN: Duration = Duration::from_millis(1);

/// Makes the node leave the cluster and [`Daemon::run`] return.
#[derive(Clone)]
pub struct Stopper(Inbox);

impl Stopper {
    pub fn stop(&self) {
        self.0.send(Input::Stop);
    }
}

pub struct Daemon {
    dispatcher: Dispatcher,
    transport: Arc<Transport>,
    poll: Poll,
    inbox: Inbox,
    inputs: mpsc::Receiver<Input>,
    doorbell: Doorbell,
    door: Door,
}

impl Daemon {
    /// Starts to listen. Nothing is answered until [`Self::run`].
    pub fn start(config: Config) -> io::Result<Self> {
        moorings_shm::ask_for_short_turns();
        let poll = Poll::new()?;
        let (inbox, inputs) = Inbox::new();
        let (poller, doorbell) = (Poller::of(&poll)?, Doorbell::new()?);
        poller.watch(&doorbell, Source::Bell)?;

        let store = allocator::open_store(&config)?;
        let (for_store, for_transport) = (inbox.clone(), inbox.clone());
        store.on_release(move || for_store.send(Input::RoomFreed));
        let transport = Arc::new(Transport::start(
            transport::Config {
                listen: config.listen,
                secret: config.secret.clone(),
                encrypts_values: config.settings.encrypts_values,
            },
            move |event| for_transport.send(Input::Transport(event)),
        )?);

        let address = config.advertise.clone().unwrap_or_else(|| reachable(transport.local_addr()));
        let random = || getrandom::u64().map_err(|error| io::Error::other(error.to_string()));
        let profile =
            Profile { address, rack: config.rack.clone(), token: random()?, store: random()? };
        let settings = Settings { capacity: config.memory_bytes, ..config.settings.clone() };
        let host = Host::new(settings, profile, ClusterId(random()?));
        let records = Records::new(&config);
        let names = Names::start(records.clone(), inbox.clone())?;
        let registry = registry::start(records.clone(), inbox.clone())?;
        let door = Door::open(&config, records, &store, &doorbell, inbox.clone())?;
        let dispatcher =
            Dispatcher::new(&config, host, store, transport.clone(), registry, names, poller);
        Ok(Self { dispatcher, transport, poll, inbox, inputs, doorbell, door })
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
        while self.dispatcher.is_running() {
            let rest = self.prepare_to_sleep();
            let may_have_events = if rest.is_zero() || events.iter().count() == MOST_EVENTS {
                task::yield_now().await;
                true
            } else {
                // Setting the alarm can take a system call, and waking early does no harm.
                let wake_at = time::Instant::now() + rest;
                if alarm.is_elapsed() || wake_at + ALARM_GRAIN < alarm.deadline() {
                    alarm.as_mut().reset(wake_at);
                }
                tokio::select! {
                    biased;
                    ready = poller.readable() => {
                        ready?.clear_ready();
                        true
                    }
                    () = self.inbox.arrival() => false,
                    () = &mut alarm => false,
                }
            };
            self.doorbell.disarm();
            events.clear();
            if may_have_events {
                self.poll.poll(&mut events, Some(Duration::ZERO))?;
            }
            self.dispatcher.take_turn(&events, &self.inputs);
            if let Some(node) = self.dispatcher.joined_as()
                && let Some(on_joined) = on_joined.take()
            {
                on_joined(node);
            }
        }
        self.door.close();
        self.dispatcher.finish()
    }

    /// Says for how long.
    fn prepare_to_sleep(&mut self) -> Duration {
        let wake = self.dispatcher.wakes_for();
        self.doorbell.arm(wake);
        let until = self.dispatcher.next_turn(wake);
        if until.is_zero() { Duration::ZERO } else { until.saturating_sub(boottime()) }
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
