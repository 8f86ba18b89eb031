//! Gives each input to the protocol or the part that it concerns, and the protocol's events to the
//! parts. No part calls back into this, and only [`steps`] takes events from the protocol.
//!
//! A turn ends however much is waiting: see [`crate::pacing`].

mod events;
mod inputs;
mod log;
mod names;
mod pushes;
mod requests;
mod start;
mod steps;
mod stop;
mod transfers;
mod upkeep;
mod urgent;

use std::{
    collections::{BTreeSet, VecDeque},
    io,
    sync::{Arc, mpsc},
    time::Duration,
};

use mio::Events;
use moorings_protocol::{
    Host, NodeId, Time, View, WorkerId, admission::Eviction, leaving::Patience, table::ReadId,
};
use moorings_shm::{Wake, awake_time, boottime};
use moorings_transport::Transport;
use tracing::warn;

pub use self::{start::Stage, transfers::Transfers};
use self::{steps::Step, upkeep::Upkeep};
use crate::{
    Config,
    admin::{questions::Questions, scribes::Scribes},
    control::Log,
    failures,
    inbox::Input,
    pacing::{Rest, Share},
    peers::{dial_backs::DialBacks, links::Links, short_values::ShortValues, slow_peers::Steering},
    poller::{Poller, Source},
    store::copies::Copies,
    vigil::Vigil,
    workers::{
        Workers, call_handler::CallHandler, calls::Calls, inherited_pins::Heirs, names::Names,
    },
};

/// How often anything that waits is looked at again.
const CHORE_INTERVAL: Duration = Duration::from_millis(20);

/// A repair can wait for hours, so it is looked at less often.
const REPAIR_INTERVAL: Duration = Duration::from_millis(250);

const TIDY_INTERVAL: Duration = Duration::from_secs(10);

/// A put that gets its room in the end raises nothing, so only the log says why its program stood still.
const WARN_OF_NO_ROOM_AFTER: Duration = Duration::from_secs(1);
const WARN_OF_NO_ROOM_EVERY: Duration = Duration::from_secs(60);

pub struct Dispatcher {
    host: Host,
    transport: Arc<Transport>,
    log: Log,
    links: Links,
    workers: Workers,
    calls: Calls,
    copies: Copies,
    names: Names,
    /// The commands that await a read of the log.
    readers: Vec<(ReadId, mpsc::Sender<()>)>,
    /// The members whose renewals the log has stopped hearing.
    lapsed: BTreeSet<NodeId>,
    questions: Questions,
    scribes: Scribes,
    steering: Steering,
    short_values: ShortValues,
    dial_backs: DialBacks,
    /// The view that everything outside the protocol has been brought up to.
    view: Option<Arc<View>>,
    /// Stands still while the process is suspended, so that nothing which waits then runs out of time.
    now: Time,
    upkeep: Upkeep,
    vigil: Vigil,
    transfers: Transfers,
    next_chores: Time,
    next_tidying: Time,
    next_warning_of_no_room: Time,
    after_chores: Rest,
    after_release: Rest,
    /// The last turn did not empty the inbox.
    has_inputs_left: bool,
    /// Workers whose sockets may have closed. A thousand can die at once, and each has its rings to unmap.
    hang_ups: VecDeque<WorkerId>,
    /// The workers with work that have yet to be served in this round.
    ready: VecDeque<WorkerId>,
    is_outnumbered: bool,
    start: start::Start,
    /// Of a stop, with when to say what it waits for.
    handover: Option<(Patience, Time)>,
    /// When it gave up its vote, and how long it may wait for another to take that.
    resignation: (Time, Duration),
    /// Of a handover that has ended, for as long as it would begin again if an heir were lost.
    ended_handover: Option<Patience>,
    /// A node that is stopping leaves once it has given up its vote, or else then.
    leave_at: Option<Time>,
    stop_at: Option<Time>,
    failure: Option<io::Error>,
}

impl Dispatcher {
    pub fn new(
        config: &Config,
        host: Host,
        copies: Copies,
        transport: Arc<Transport>,
        log: Log,
        poller: Poller,
        transfers: Transfers,
    ) -> io::Result<Self> {
        Ok(Self {
            links: Links::new(transport.clone(), poller.clone()),
            workers: Workers::new(&config.settings, config.memory_bytes, poller)?,
            calls: Calls::new(&config.settings),
            steering: Steering::new(transport.clone()),
            short_values: ShortValues::default(),
            dial_backs: DialBacks::new(transport.clone()),
            readers: Vec::new(),
            lapsed: BTreeSet::new(),
            view: None,
            now: awake_time(),
            upkeep: Upkeep::new(&config.settings),
            vigil: Vigil::new(),
            transfers,
            next_chores: Time::ZERO,
            next_tidying: Time::ZERO,
            next_warning_of_no_room: Time::ZERO,
            after_chores: Rest::default(),
            after_release: Rest::default(),
            has_inputs_left: false,
            hang_ups: VecDeque::new(),
            ready: VecDeque::new(),
            questions: Questions::default(),
            scribes: Scribes::new(config),
            is_outnumbered: false,
            start: start::Start::default(),
            handover: None,
            resignation: Default::default(),
            ended_handover: None,
            leave_at: None,
            stop_at: None,
            failure: None,
            host,
            copies,
            transport,
            log,
            names: Names::new(&config.settings),
        })
    }

    pub fn heirs(&mut self) -> &mut Heirs {
        &mut self.workers.heirs
    }

    pub fn is_running(&self) -> bool {
        self.stop_at.is_none_or(|at| self.now < at)
    }

    /// Which of the workers' requests should end a sleep.
    pub fn wakes_for(&self) -> Wake {
        if self.host.is_busy() { Wake::Urgent } else { Wake::Anything }
    }

    /// Whether to wait for the next turn without sleeping.
    pub fn keeps_vigil(&mut self, now: Time) -> bool {
        self.vigil.lasts(now)
    }

    pub fn are_cores_idle(&self) -> bool {
        self.vigil.are_cores_idle()
    }

    /// When the next turn is due, unless something comes in first.
    pub fn next_turn(&self, wake: Wake) -> Time {
        let has_work_left =
            self.has_inputs_left || !self.ready.is_empty() || !self.questions.is_empty();
        let has_work_left = has_work_left || self.transfers.tasks.have_work();
        if has_work_left || self.links.has_backlog() || self.workers.have_work(wake) {
            return Time::ZERO;
        }
        self.upkeep.due_at()
    }

    fn next_timer(&self) -> Time {
        let is_waiting = self.copies.admission.has_line()
            || self.start.awaits_backups()
            || self.watches_heirs()
            || self.copies.needs_chores()
            || self.calls.need_chores()
            || self.workers.have_a_full_mailbox();
        let chores = if is_waiting { self.next_chores } else { self.workers.next_look() };
        let repairs =
            self.copies.admission.has_repairs().then(|| self.next_chores + REPAIR_INTERVAL);
        let links = self.links.mend_at().map(|at| at.max(self.next_chores));
        let calls = self.calls.next_due().map(|at| at.max(self.next_chores));
        let chores = [repairs, links, calls].into_iter().flatten().fold(chores, Time::min);
        let chores = chores.max(self.after_chores.until);
        let timers = [
            self.host.next_tick(),
            self.leave_at,
            self.stop_at,
            self.next_release(),
            self.names.next_timer(&self.host),
        ];
        timers.into_iter().flatten().chain(self.dial_backs.next_at()).fold(chores, Time::min)
    }

    pub fn take_turn(&mut self, events: &Events, inputs: &mpsc::Receiver<Input>) {
        self.tick();
        if self.upkeep.is_due(self.now) {
            self.step(Step::Steer);
        }
        for (id, is_closed) in self.links.take_unread() {
            self.read_link(id, is_closed, false);
        }
        for event in events {
            match event.token().into() {
                Source::Bell => {}
                Source::Transfers => self.transfers.tasks.note_readable(),
                Source::Worker(worker) => self.hang_ups.push_back(worker),
                Source::Link(id) => self.read_link(id, event.is_read_closed(), event.is_writable()),
            }
        }
        if !self.hang_ups.is_empty() {
            Share::spend(|| {
                self.hang_ups.pop_front().map(|it| self.on_worker_socket(it)).is_some()
            });
        }
        self.has_inputs_left =
            Share::spend(|| inputs.try_recv().map(|i| self.take_input(i)).is_ok())
                || !self.hang_ups.is_empty();
        // Whoever waits for what has just come need not wait for the rest of the turn.
        self.send_urgent();
        self.serve_some_workers();
        self.send_urgent();
        self.move_bytes(inputs);
        if self.upkeep.is_due(self.now) || !self.questions.is_empty() {
            // Upkeep touches much that is not in the cache, and nobody should wait for that.
            self.write_to_workers();
            self.step(Step::WriteLinks);
            self.end_turn_with_upkeep();
            let view = self.view.as_ref().map_or(0, |view| view.number);
            self.upkeep.note_done(self.now, self.next_timer(), view);
        } else {
            self.upkeep.put_off();
            self.write_to_workers();
            self.step(Step::WriteLinks);
        }
    }

    fn end_turn_with_upkeep(&mut self) {
        self.step(Step::Steer);
        if self.next_release().is_some_and(|at| at <= self.now) {
            self.after_release = Rest::after(|| self.step(Step::ReleaseDeparted));
        }
        self.step(Step::DialBack);
        self.answer_questions();
        self.tend_names();
        self.make_room();
        if self.next_chores.min(self.workers.next_look()).max(self.after_chores.until) <= self.now {
            self.after_chores = Rest::after(|| self.do_chores());
        }
        self.copies.forget_largest();
        self.tick();
        if self.watches_heirs() {
            self.step(Step::HandOver);
        }
        if self.leave_at.is_some_and(|at| at <= self.now) {
            self.step(Step::Leave);
        }
        self.step(Step::GetReady);
        self.step(Step::TellLog);
        self.write_to_workers();
        self.workers.set_name_lease(self.names.directory.until());
        self.step(Step::WriteLinks);
        self.start_repairs();
    }

    /// After the last turn.
    pub fn finish(&mut self) -> io::Result<()> {
        self.end_membership();
        self.copies.give_memory_back();
        self.failure.take().map_or(Ok(()), Err)
    }

    fn take_input(&mut self, input: Input) {
        if matches!(input, Input::Stop { .. }) {
            self.end_workers();
        }
        if matches!(&input, Input::Log(message) if self.host.may_change_view(message)) {
            // It may expel this node. Each ticket must by then be with its maker, or withdrawn.
            self.serve_workers();
            self.write_to_workers();
        }
        self.step(Step::Input(input));
    }

    /// When to let go of the handles of the workers that have gone, if any have.
    fn next_release(&self) -> Option<Time> {
        self.host.node().filter(|node| node.has_departed()).map(|_| self.after_release.until)
    }

    fn call_handler(&mut self) -> CallHandler<'_> {
        let Self { host, calls, workers, copies, names, view, now, .. } = self;
        CallHandler { host, calls, workers, copies, names, view: view.as_deref(), now: *now }
    }

    fn tick(&mut self) {
        self.now = awake_time();
        self.host.note_running(boottime());
        self.step(Step::Tick);
    }

    fn do_chores(&mut self) {
        self.next_chores = self.now + CHORE_INTERVAL;
        for worker in self.workers.look(self.now) {
            self.expel(worker, "has been silent for too long");
        }
        self.ask_who_ran_on();
        self.workers.mark_safe_mail(&self.host);
        self.host.node().inspect(|node| self.workers.ask_idle_receivers(node, self.now));
        if self.lapsed.first().is_some_and(|peer| !self.host.is_away(*peer)) {
            self.note_lapsed();
        }
        // Saved values come first, since one death would lose those that are being repaired.
        self.start_repairs();
        self.copies.admission.forget_puts_unless(|call| self.calls.is_open(call));
        if self.calls.puts.first_in_line().is_some() || self.copies.admission.has_line() {
            self.copies.note_arrivals(|| self.calls.arriving_bytes());
        }
        // Backups come before new puts, which would only want backups of their own.
        let unsaved_bytes =
            if self.copies.admission.has_line() { self.calls.puts.unsaved_bytes() } else { 0 };
        for value in self.copies.admission.take_line() {
            self.step(Step::SeekRoom { value, unsaved_bytes });
        }
        self.step(Step::ReviewPulls);
        self.steering.look(|call| self.calls.is_open(call));
        self.steering.look_for_walls(&self.host);
        let arriving = self.copies.fetching_bytes() + self.calls.arriving_bytes();
        for (_, call) in self.calls.deadlines(self.now) {
            self.step(Step::Advance(call));
            let Some(deadline) = self.calls.review_deadline(call) else { continue };
            if self.call_handler().gives_up(call, arriving).unwrap_or(deadline <= self.now) {
                self.step(Step::Abandon(call));
                self.call_handler().warn_if_unstoppable(call);
            }
        }
        if let Some((since, len)) = self.calls.puts.first_in_line() {
            self.host.node_mut().into_iter().for_each(|node| node.note_waiting_put(since, len));
        }
        self.warn_of_no_room();
        self.links.mend(&self.host, self.now);
        if self.next_tidying <= self.now {
            self.next_tidying = self.now + TIDY_INTERVAL;
            self.workers.free_buffers();
        }
    }

    fn warn_of_no_room(&mut self) {
        if let Some((since, len)) = self.calls.puts.first_in_line()
            && self.next_warning_of_no_room.max(since + WARN_OF_NO_ROOM_AFTER) <= self.now
        {
            self.next_warning_of_no_room = self.now + WARN_OF_NO_ROOM_EVERY;
            let why = failures::store_full(len, &self.host, &self.copies, &self.workers);
            warn!("puts are waiting: {}", why.message);
        }
    }

    /// Makes the room that allocations have missed, from spares and then by spilling. It is apart from
    /// them because they happen in the middle of the protocol's events, when its state is ahead of ours.
    fn make_room(&mut self) {
        if self.copies.lacks_room(self.now) {
            self.workers.clear_shelves();
        }
        if let Some(node) = self.host.node() {
            let eviction = self.copies.make_room(node, self.now);
            self.evict(eviction);
        }
    }

    /// A repair takes the room that was made for it at once, or a fetch or a put would.
    fn start_repairs(&mut self) {
        if !self.dial_backs.has_verdict() {
            return;
        }
        self.step(Step::StartRepairs);
        if self.copies.admission.has_repairs() {
            self.workers.clear_shelves();
        }
        for make_room in [Copies::make_room_for_repairs, Copies::make_room_for_a_group] {
            let node = self.host.node();
            let Some(eviction) = node.and_then(|node| make_room(&mut self.copies, node)) else {
                return;
            };
            self.evict(eviction);
            self.step(Step::StartRepairs);
        }
    }

    fn evict(&mut self, Eviction { spares, bytes_to_spill }: Eviction) {
        spares.into_iter().for_each(|value| self.step(Step::Evict(value)));
        if let Some(node) = self.host.node().filter(|_| bytes_to_spill > 0) {
            self.copies.spill(bytes_to_spill, node, self.now);
        }
    }
}
