//! The thread's task: it gives `Control` packets and the time, and carries out what that asks for.
//!
//! Every node applies the same entries, so a panic here would come on them all, and end every store.
//! It therefore ends only this task. The node's lease then runs out, as if it had been cut off.

use std::{
    cell::Cell,
    collections::{BTreeMap, HashMap},
    panic::{AssertUnwindSafe, catch_unwind},
    pin::pin,
    sync::{Arc, Mutex, mpsc},
    time::Duration,
};

use moorings_control::{Config, Control, Halt, Output, Route};
use moorings_protocol::table::Table;
use moorings_shm::{READ_AWAKE_TIME_EVERY, boottime};
use moorings_transport::{self as transport, ControlEvent, DialFailure, Transport};
use tokio::{
    sync::mpsc::UnboundedReceiver,
    task::yield_now,
    time::{Instant, sleep},
};
use tracing::{error, info, warn};

use super::{
    LatestMembersFile, Log, Order, Standing, Verdict, last_cluster::LastCluster, outlived::Outlived,
};
use crate::control::News;

/// Taken between two polls, so that a flood of packets holds up no timer.
const MOST_ORDERS: usize = 256;

/// The runtime's timers are no finer.
const ALARM_GRAIN: Duration = Duration::from_millis(1);

const WARN_OF_NO_CLUSTER_AFTER: Duration = Duration::from_secs(3);

thread_local! {
    static IS_CONTROL: Cell<bool> = const { Cell::new(false) };
}

/// Whether a panic on this thread must be left to unwind. Any other should end the process.
pub fn survives_panic() -> bool {
    IS_CONTROL.get()
}

pub struct Driver {
    control: Control,
    seeds: Seeds,
    outlived: Outlived,
    last_cluster: LastCluster,
    members_file: LatestMembersFile,
    transport: Arc<Transport>,
    tell: Box<dyn Fn(Vec<News>) + Send>,
    standing: Arc<Mutex<Standing>>,
    last: Standing,
    commands: HashMap<u64, mpsc::Sender<Verdict>>,
    last_command: u64,
}

/// The `--join` addresses, each with why its last dial failed, if it did.
pub struct Seeds(BTreeMap<String, Option<DialFailure>>);

impl Seeds {
    pub fn new(config: &Config) -> Self {
        Self(config.join.iter().map(|address| (address.clone(), None)).collect())
    }

    /// Says why, once most of the others refuse this node. Otherwise the fault may well be theirs.
    fn note(
        &mut self,
        address: &str,
        outcome: Result<(), DialFailure>,
        includes_self: bool,
    ) -> Option<String> {
        let failure = outcome.err();
        let last = std::mem::replace(self.0.get_mut(address)?, failure.clone());
        let DialFailure { cause, is_refusal, .. } = failure?;
        if last.is_none() && !is_refusal {
            info!("no node answers at {address} yet: {cause}");
        }
        let refusals = self.0.values().flatten().filter(|failure| failure.is_refusal).count();
        (is_refusal && refusals * 2 > self.0.len() - usize::from(includes_self))
            .then(|| format!("can't join the node at {address}: {cause}"))
    }
}

impl Driver {
    pub fn new(
        control: Control,
        seeds: Seeds,
        outlived: Outlived,
        (last_cluster, members_file): (LastCluster, LatestMembersFile),
        transport: Arc<Transport>,
        tell: Box<dyn Fn(Vec<News>) + Send>,
        log: &Log,
    ) -> Self {
        let (standing, (last, commands, last_command)) = (log.standing.clone(), Default::default());
        Self {
            control,
            seeds,
            outlived,
            last_cluster,
            members_file,
            transport,
            tell,
            standing,
            last,
            commands,
            last_command,
        }
    }

    pub(super) async fn run(mut self, mut orders: UnboundedReceiver<Order>) {
        _ = rustix::thread::set_name(c"control");
        moorings_shm::ask_for_short_turns();
        let mut warn_at = Some(boottime() + WARN_OF_NO_CLUSTER_AFTER);
        let mut alarm = pin!(sleep(Duration::ZERO));
        let mut rest = self.survive(|it| {
            it.note_status();
            it.take_turn(std::iter::empty())
        });
        while let Some(longest) = rest {
            if warn_at.take_if(|at| *at <= boottime()).is_some() && !self.last.status.has_cluster {
                self.last.trouble().inspect(|trouble| warn!("{trouble}"));
            }
            // Setting an alarm can take a system call, and one that rings early does no harm.
            let due = Instant::now() + longest;
            if alarm.is_elapsed() || due + ALARM_GRAIN < alarm.deadline() {
                alarm.as_mut().reset(due);
            }
            let first = tokio::select! {
                biased;
                first = orders.recv() => first,
                () = &mut alarm, if !longest.is_zero() => None,
                () = async {}, if longest.is_zero() => None,
            };
            // The connections first write what the last turn sent, and read all that has come.
            yield_now().await;
            let more = std::iter::from_fn(|| orders.try_recv().ok());
            rest = self.survive(|it| it.take_turn(first.into_iter().chain(more)));
        }
    }

    /// Gives nothing after a panic.
    fn survive<T>(&mut self, work: impl FnOnce(&mut Self) -> T) -> Option<T> {
        IS_CONTROL.set(true);
        let outcome = catch_unwind(AssertUnwindSafe(|| work(self))).ok();
        if outcome.is_none() {
            self.announce(Standing { has_failed: true, ..self.last.clone() });
        }
        IS_CONTROL.set(false);
        outcome
    }

    /// Says how long it may then wait for an order.
    fn take_turn(&mut self, orders: impl Iterator<Item = Order>) -> Duration {
        orders.take(MOST_ORDERS).for_each(|order| self.obey(order));
        self.poll();
        // The wait does not count a suspension of the machine, and the timer does.
        self.control.next_timer().saturating_sub(boottime()).min(READ_AWAKE_TIME_EVERY)
    }

    fn obey(&mut self, order: Order) {
        let now = boottime();
        match order {
            Order::Wire(ControlEvent::Packet(from, packet)) => {
                self.control.on_packet(now, route(from), &packet);
            }
            Order::Wire(ControlEvent::HungUp(from)) => self.control.on_hang_up(now, &route(from)),
            Order::Wire(ControlEvent::Dialled { address, outcome }) => {
                if outcome.as_ref().is_err_and(|failure| failure.is_closed) {
                    self.control.on_closed_port(&address);
                }
                // A node that has never had a cluster loses nothing by exiting.
                if !self.last.status.has_cluster
                    && let Some(why) =
                        self.seeds.note(&address, outcome, self.control.is_at_join_address())
                {
                    (self.tell)(vec![News::Fatal(why)]);
                }
            }
            Order::Host(message) => self.control.on_host(now, message),
            Order::Command(command, reply) => {
                self.last_command += 1;
                self.commands.insert(self.last_command, reply);
                self.control.command(now, self.last_command, command);
            }
            Order::Resign => self.control.resign(now),
            Order::BeginToStop => self.control.begin_to_stop(now),
            Order::Look(look) => _ = self.control.table().map(look),
        }
    }

    fn poll(&mut self) {
        let mut for_host = Vec::new();
        let outputs = self.control.poll(boottime());
        if let Some(generation) = self.control.outlived_generation() {
            self.outlived.add(generation);
        }
        if let Some(founded_at) = self.control.shared_founding() {
            self.last_cluster.set(founded_at);
        }
        self.members_file.update(&self.control);
        for output in outputs {
            match output {
                Output::Send(to, packet) => {
                    let to = match to {
                        Route::Address(address) => transport::Route::Address(address),
                        Route::Caller(number) => transport::Route::Caller(number),
                    };
                    self.transport.send_control(to, packet);
                }
                Output::Host(message) => for_host.push(News::ForHost(message)),
                Output::Done(id, verdict) => {
                    // Whoever has the answer may look at once.
                    self.note_status();
                    self.commands.remove(&id).inspect(|reply| _ = reply.send(verdict));
                }
                Output::Changed => self.note_status(),
            }
        }
        let is_stale = |table: &Table| {
            table.is_in_doubt != self.last.is_in_doubt
                || table.has_uncounted_loss == self.last.is_loss_counted
                || table.liveness.opinions.frozen != self.last.frozen
        };
        if self.control.table().is_some_and(is_stale) {
            self.note_status();
        }
        (self.tell)(for_host);
    }

    fn note_status(&mut self) {
        let table = self.control.table();
        self.announce(Standing {
            status: self.control.status(),
            is_in_doubt: table.is_some_and(|table| table.is_in_doubt),
            is_loss_counted: table.is_some_and(|table| !table.has_uncounted_loss),
            frozen: table.map(|it| it.liveness.opinions.frozen.clone()).unwrap_or_default(),
            ..Standing::default()
        });
    }

    fn announce(&mut self, standing: Standing) {
        if standing == self.last {
            return;
        }
        if let Some(halt @ Halt::Settings(_)) = &standing.status.halt {
            (self.tell)(vec![News::Fatal(halt.to_string())]);
        } else {
            log_change(&self.last, &standing);
        }
        self.standing.lock().expect("nothing panics under this lock").clone_from(&standing);
        self.last = standing;
        (self.tell)(vec![News::Changed]);
    }
}

fn route(from: transport::Route) -> Route {
    match from {
        transport::Route::Address(address) => Route::Address(address),
        transport::Route::Caller(number) => Route::Caller(number),
    }
}

fn log_change(old: &Standing, new: &Standing) {
    let (before, now) = (&old.status, &new.status);
    // A joiner has no leader for a moment, which is no news.
    let is_news = before.has_cluster || now.stranger.is_some() || now.has_refused_invitation;
    match new.trouble().filter(|trouble| old.trouble().as_ref() != Some(trouble)) {
        Some(trouble) if new.has_halted() => error!("{trouble}"),
        Some(trouble) if is_news => warn!("{trouble}"),
        _ => {}
    }
    if let Some(leader) = now.leader.as_ref().filter(|_| before.leader != now.leader) {
        info!("the log's leader is {leader}");
    }
    if before.voters != now.voters {
        let voters = Vec::from_iter(now.voters.iter().map(ToString::to_string));
        info!("the log's voters are {}", voters.join(", "));
    }
    if now.is_counted_on && !before.is_counted_on {
        info!("this node stops once another has its vote; SIGQUIT (Ctrl-\\) stops it without that");
    }
    for address in new.frozen.difference(&old.frozen) {
        warn!("the node at {address} is frozen with the last copies of some values");
    }
    if before.recoveries != now.recoveries && before.has_cluster {
        warn!("the log has been recovered");
    }
}
