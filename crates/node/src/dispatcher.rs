//! Gives each input to the protocol or the part that it concerns, and the protocol's events to the
//! parts. No part calls back into this, and only this takes events from the protocol.

use std::{
    io,
    mem::{replace, take},
    sync::{Arc, mpsc},
    time::Duration,
};

use mio::Events;
use moorings_ipc::{Delivery, Notice, Request, frame};
use moorings_protocol::{
    Change, Event, Host, HostEvent, Misuse, NodeId, RUN, RegistryReply, RegistryRequest, Time,
    ValueId, View, WorkerId,
};
use moorings_shm::{Store, Wake, boottime};
use moorings_transport::{self as transport, PullId, Transport};
use smallvec::SmallVec;
use tracing::{info, warn};

use crate::{
    Config,
    allocator::Allocator,
    calls::Calls,
    clerk::Clerk,
    copies::Copies,
    envelope::Envelope,
    foresight::{self, Foresight},
    inbox::{Answers, Input},
    links::Links,
    names::Names,
    peers,
    poller::{Poller, Source},
    report,
    slack::{self, Slack},
    survey::{self, Question},
    workers::Workers,
};

/// How often anything that waits is looked at again.
const CHORE_INTERVAL: Duration = Duration::from_millis(20);

const TRIM_INTERVAL: Duration = Duration::from_secs(10);

/// How long a node that is stopping tries to leave the cluster properly.
const LEAVE_WITHIN: Duration = Duration::from_secs(1);

/// How long an operator's question waits for the other nodes.
const ANSWER_WITHIN: Duration = Duration::from_secs(2);

pub struct Dispatcher {
    host: Host,
    transport: Arc<Transport>,
    registry: mpsc::Sender<RegistryRequest>,
    links: Links,
    workers: Workers,
    calls: Calls,
    copies: Copies,
    names: Names,
    slack: Slack,
    foresight: Foresight,
    /// The view that everything outside the protocol has been brought up to.
    view: Option<Arc<View>>,
    now: Time,
    next_chores: Time,
    next_trim: Time,
    /// The workers with work, kept only for its allocation.
    ready: Vec<WorkerId>,
    is_outnumbered: bool,
    stop_at: Option<Time>,
    failure: Option<io::Error>,
}

impl Dispatcher {
    pub fn new(
        config: &Config,
        host: Host,
        store: Store,
        transport: Arc<Transport>,
        registry: mpsc::Sender<RegistryRequest>,
        names: Names,
        poller: Poller,
    ) -> Self {
        Self {
            links: Links::new(transport.clone(), poller.clone()),
            workers: Workers::new(&config.settings, config.memory_bytes, poller),
            calls: Calls::new(config.settings.expel_after),
            copies: Copies::new(Allocator::new(store), transport.clone()),
            slack: Slack::new(config.slack_limit),
            foresight: Foresight::new(config.fetch_ahead_limit),
            view: None,
            now: boottime(),
            next_chores: Time::ZERO,
            next_trim: Time::ZERO,
            ready: Vec::new(),
            is_outnumbered: false,
            stop_at: None,
            failure: None,
            host,
            transport,
            registry,
            names,
        }
    }

    /// This node's id, once it can answer workers.
    pub fn joined_as(&self) -> Option<NodeId> {
        self.host.node().filter(|_| self.workers.has_lease()).map(|node| node.id())
    }

    pub fn is_running(&self) -> bool {
        self.stop_at.is_none_or(|at| self.now < at)
    }

    /// Which of the workers' requests should end a sleep.
    pub fn wakes_for(&self) -> Wake {
        if self.host.is_busy() { Wake::Urgent } else { Wake::Anything }
    }

    /// When the next turn is due, unless something comes in first.
    pub fn next_turn(&self, wake: Wake) -> Time {
        if self.links.has_backlog() || self.workers.have_work(wake) {
            return Time::ZERO;
        }
        let is_waiting = self.links.is_waiting()
            || self.copies.is_waiting()
            || !self.calls.is_empty()
            || self.workers.have_a_full_mailbox();
        let chores = if is_waiting { self.next_chores } else { self.workers.next_look() };
        let look = self.slack.crowded.then(|| self.now + slack::TICK);
        let deferred = [look, self.links.next_write(), self.workers.next_wake()];
        let timers = [self.host.next_tick(), self.stop_at].into_iter().chain(deferred);
        timers.flatten().fold(chores, Time::min)
    }

    /// Returns whether the node is crowded, if that has changed.
    pub fn take_turn(&mut self, events: &Events, inputs: &mpsc::Receiver<Input>) -> Option<bool> {
        self.tick();
        for event in events {
            match event.token().into() {
                Source::Bell => {}
                Source::Worker(worker) => self.on_worker_socket(worker),
                Source::Link(id) => self.on_link_ready(id, event),
                Source::Fork(id) => self.workers.on_fork_ended(id),
            }
        }
        for input in inputs.try_iter() {
            self.on_input(input);
            self.act();
        }
        // Whoever waits for what has just come need not wait for the rest of the turn.
        self.write_to_workers();
        self.serve_workers();
        self.evict_spares();
        if self.next_chores.min(self.workers.next_look()) <= self.now {
            self.do_chores();
        }
        self.tick();
        if let Some(request) = self.host.poll_registry() {
            _ = self.registry.send(request);
        }
        self.write_to_workers();
        self.links.write(&mut self.host, self.now);
        self.workers.wake_those_due(self.now);
        self.slack.review(self.now).then_some(self.slack.crowded)
    }

    /// After the last turn.
    pub fn finish(&mut self) -> io::Result<()> {
        self.end_membership();
        self.copies.give_memory_back();
        self.failure.take().map_or(Ok(()), Err)
    }

    fn clerk(&mut self) -> Clerk<'_> {
        let Self { host, calls, workers, copies, names, foresight, view, now, .. } = self;
        Clerk { host, calls, workers, copies, names, foresight, view: view.as_deref(), now: *now }
    }

    fn tick(&mut self) {
        self.now = boottime();
        self.host.tick(self.now);
        self.act();
    }

    fn do_chores(&mut self) {
        self.next_chores = self.now + CHORE_INTERVAL;
        for worker in self.workers.look(self.now) {
            self.expel(worker, "has been silent for too long");
        }
        // Backups come before new puts, which would only want backups of their own.
        let unsaved_bytes = if self.copies.is_waiting() { self.calls.unsaved_bytes() } else { 0 };
        for value in self.copies.take_without_room() {
            self.copies.seek(value, unsaved_bytes, &mut self.host);
            self.act();
        }
        self.copies.retry_repairs(self.now, &mut self.host);
        for (deadline, call) in self.calls.deadlines() {
            self.clerk().advance(call);
            if deadline <= self.now {
                self.clerk().abandon(call);
            }
            self.act();
        }
        self.links.mend(&self.host, self.now);
        if self.next_trim <= self.now {
            self.next_trim = self.now + TRIM_INTERVAL;
            self.foresight.end_old_samples(self.now);
            moorings_shm::heap::trim();
        }
    }

    /// Makes the room that allocations have missed. It is apart from them because they happen in
    /// the middle of the protocol's events, when its state is ahead of ours.
    fn evict_spares(&mut self) {
        let mut shortfall = self.copies.allocator.take_shortfall();
        let Some(node) = self.host.node().filter(|_| shortfall > 0) else { return };
        for value in node.spares() {
            if shortfall > 0
                && let Some(bytes) = self.copies.unused_bytes(value)
                && let Some(node) = self.host.node_mut()
            {
                shortfall = shortfall.saturating_sub(bytes);
                node.evict(value);
                self.act();
            }
        }
    }

    // From the protocol.

    /// Acts on all that the protocol has asked for. It follows every input to the protocol.
    fn act(&mut self) {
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

    fn on_node_event(&mut self, event: Event) {
        match event {
            Event::Send { .. } => unreachable!("the host puts messages on its links"),
            Event::Deliver { receiver, sender, handles, body } => {
                let Some((Envelope { wake_ms, mark }, body)) = Envelope::open(&body) else {
                    return;
                };
                mark.inspect(|mark| self.clerk().fetch_ahead(receiver, &handles, *mark));
                self.workers.deliver(
                    receiver,
                    &Delivery { sender, handles, body },
                    wake_ms,
                    self.now,
                );
            }
            Event::Done { worker, call, result } => self.clerk().on_done((worker, call), result),
            Event::Adopt { worker, call, value } => self.clerk().on_adopt((worker, call), value),
            Event::Pull { value, size, sources, purpose } => {
                self.copies.want(value, size, sources, purpose, &mut self.host);
            }
            Event::Discard(value) => self.copies.discard(value, &mut self.host),
            Event::Throttle { sender, receiver } => {
                self.workers.notify(sender, &Notice::Throttle(receiver))
            }
            Event::Resume { sender, receiver } => {
                self.workers.notify(sender, &Notice::Resume(receiver))
            }
            Event::Bounced { sender, receiver } => {
                self.workers.notify(sender, &Notice::Bounced(receiver));
                self.on_gone(receiver);
            }
            Event::Gone(worker) => self.on_gone(worker),
        }
    }

    fn on_gone(&mut self, worker: WorkerId) {
        for watcher in self.names.on_gone(worker) {
            self.workers.notify(watcher, &Notice::Gone(worker));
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
        for peer in peers::among(&joined, &self.host).into_iter().filter(|peer| peer.node != me) {
            self.transport.warm(peer);
        }
        let old_members = old.iter().flat_map(|old| old.members.keys().copied());
        for node in old_members.filter(|node| view.has_expelled(*node)) {
            info!("{node} has left or been expelled");
            self.transport.forget(node);
            self.links.forget(node);
            // One node is enough to tidy the registry.
            for worker in self.names.on_node_gone(node, view.members.keys().next() == Some(&me)) {
                self.on_gone(worker);
            }
        }
        self.next_chores = self.now;
    }

    fn end_membership(&mut self) {
        self.view = None;
        self.transport.set_identity(None);
        self.links.forget_all();
        self.copies.stop_pulling();
        self.names.forget_all();
        self.workers.expel_all();
        self.calls.close_all();
    }

    /// Stops at once, without a word to the registry.
    fn fail(&mut self, why: impl ToString) {
        self.end_membership();
        (self.stop_at, self.failure) = (Some(self.now), Some(io::Error::other(why.to_string())));
    }

    // From workers.

    fn on_worker_socket(&mut self, worker: WorkerId) {
        if self.workers.has_hung_up(worker) {
            self.see_off(worker);
            self.workers.detach(worker);
        }
    }

    fn expel(&mut self, worker: WorkerId, why: &str) {
        // This comes first, so that nothing which the worker believes it sent is left unread.
        self.workers.cut_off(worker, why);
        self.see_off(worker);
    }

    /// What it sent before it went still counts.
    fn see_off(&mut self, worker: WorkerId) {
        self.serve(worker);
        self.clerk().remove_worker(worker);
        self.act();
    }

    fn serve_workers(&mut self) {
        let mut ready = take(&mut self.ready);
        ready.extend(self.workers.with_work());
        ready.drain(..).for_each(|worker| self.serve(worker));
        self.ready = ready;
    }

    fn serve(&mut self, worker: WorkerId) {
        let Some(requests) = self.workers.take_requests(worker) else { return };
        match requests.and_then(|mut read| self.on_requests(worker, &mut read).map(|()| read)) {
            Ok(requests) => self.workers.hand_back(worker, requests),
            Err(Misuse) => self.expel(worker, "wrote garbage"),
        }
    }

    fn on_requests(&mut self, worker: WorkerId, read: &mut frame::Reader) -> Result<(), Misuse> {
        let (mut requests, mut run) = (read.take_each::<Request>(), SmallVec::<[_; RUN]>::new());
        loop {
            run.extend(requests.by_ref().take(RUN));
            if run.is_empty() {
                return Ok(());
            }
            let values = run.iter().flatten().filter_map(|request| Some(request.handle()?.value));
            self.host.node().inspect(|node| node.expect(values));
            for request in run.drain(..) {
                let outcome = self.on_request(worker, request.map_err(|_| Misuse)?);
                self.act();
                outcome?;
            }
        }
    }

    fn on_request(&mut self, worker: WorkerId, request: Request) -> Result<(), Misuse> {
        match (request, self.host.node_mut()) {
            (Request::Unpin(pin), _) => self.workers.unpin(worker, pin),
            (Request::Fork, _) => self.workers.pin_for_child(worker)?,
            (_, None) => {}
            _ if !self.workers.is_member(worker) => {}
            (Request::Send { to, handles, body, slack_ms }, Some(node)) => {
                let (link_delay, wake_ms) = self.slack.share_out(slack_ms);
                self.workers.tally.handoffs += handles.len() as u64;
                let first = handles.iter().find(|handle| self.foresight.concerns(handle));
                let origin = first.and_then(|handle| self.copies.origin(handle.value));
                let mark = origin.map(|(site, _)| foresight::mark_of(site));
                node.send(worker, to, handles, Envelope { wake_ms, mark }.seal(body))?;
                if !link_delay.is_zero() {
                    self.links.schedule(Duration::ZERO, &mut self.host, self.now);
                    self.act();
                    self.links.schedule(link_delay, &mut self.host, self.now);
                }
            }
            (Request::Written { pin, len, sums }, _) => {
                self.workers.note_written(worker, pin, len, sums)?
            }
            (Request::Drop(handle), Some(node)) => {
                self.foresight.on_drop(&handle);
                node.drop_handle(worker, handle)?;
            }
            (Request::Duplicate(handle), Some(node)) => node.duplicate(worker, handle)?,
            (Request::Carry(handle), Some(node)) => node.carry(worker, handle)?,
            (Request::Call(id, call), _) => self.clerk().on_call((worker, id), call)?,
            (Request::Abandon(id), _) => self.clerk().abandon((worker, id)),
        }
        Ok(())
    }

    fn write_to_workers(&mut self) {
        while let Some((worker, is_full)) = self.workers.write() {
            if let Some(node) = self.host.node_mut() {
                node.set_mailbox_full(worker, is_full);
            }
            self.act();
        }
    }

    // From peers and other threads.

    fn on_link_ready(&mut self, id: u32, event: &mio::event::Event) {
        let Some(mut reading) = self.links.begin_reading(id) else { return };
        let outcome = reading.read_frames(event.is_read_closed(), |peer, run| {
            self.host.expect(run);
            run.drain(..).try_for_each(|frame| self.host.receive(peer, frame).map(|()| self.act()))
        });
        self.links.end_reading(reading, outcome, event.is_writable(), &mut self.host, self.now);
    }

    fn on_input(&mut self, input: Input) {
        match input {
            Input::Transport(event) => self.on_transport_event(event),
            Input::Registry(reply) => self.on_registry_reply(reply),
            Input::Name(name, holder) => self.clerk().on_name(name, holder),
            Input::RoomFreed => self.next_chores = self.now,
            Input::Attach { socket, name, reply } => {
                let node = self.host.node_mut();
                _ = reply.send(node.map_or(Ok(None), |n| self.workers.attach(socket, name, n)));
            }
            Input::Membership(reply) => {
                self.host.node().inspect(|node| _ = reply.send((node.id(), node.view().clone())));
            }
            Input::Ask { nodes, question, reply } => self.ask(&nodes, &question, reply),
            Input::Order(change) => self.host.order(change),
            Input::Stop => self.begin_to_stop(),
            Input::Fail(why) => self.fail(why),
        }
    }

    fn on_transport_event(&mut self, event: transport::Event) {
        match event {
            transport::Event::Link { me, peer, dialed, stream } => {
                self.links.on_connected(me, peer, dialed, stream, &mut self.host, self.now);
            }
            transport::Event::DialFailed { peer } => {
                self.links.on_dial_failed(peer, &mut self.host)
            }
            transport::Event::Pulled { pull, blob } => {
                if let Some(value) = self.copies.value_of(pull) {
                    self.copies.on_pulled(value, blob, &mut self.host);
                } else if let Some(call) = self.calls.caller_of(pull) {
                    self.clerk().on_part_pulled(call, blob);
                }
            }
            transport::Event::Lacking { pull, value, source, view } => {
                self.on_lacking(pull, value, source, view)
            }
            transport::Event::Question { question, answer } => {
                // An empty answer reads as none.
                let question = serde_json::from_slice(&question).ok();
                answer.send(question.and_then(|q| self.answer(&q)).unwrap_or_default());
            }
        }
    }

    fn on_lacking(&mut self, pull: PullId, value: ValueId, source: NodeId, view: u64) {
        let Some(node) = self.host.node_mut() else { return };
        let is_behind = view > node.view().number;
        if self.copies.value_of(pull).is_some() {
            node.source_lacks(value, source, view);
        } else if let Some(call) = self.calls.caller_of(pull)
            && node.proves_lost(value, source, view)
        {
            self.clerk().on_part_lacking(call);
        }
        if is_behind {
            self.host.catch_up();
        }
    }

    fn on_registry_reply(&mut self, reply: RegistryReply) {
        self.host.handle_registry(reply);
        let Some(node) = self.host.node() else { return };
        let silent: Vec<_> = self.host.silent_peers().map(|(node, _)| node.to_string()).collect();
        let advice = report::advice_when_outnumbered(&silent, node.view().members.len());
        if !replace(&mut self.is_outnumbered, advice.is_some()) {
            advice.inspect(|advice| warn!("{advice}"));
        }
    }

    fn ask(&mut self, nodes: &[NodeId], question: &Question, reply: mpsc::Sender<Answers>) {
        let me = self.host.node().map(|node| node.id()).filter(|me| nodes.contains(me));
        let own = me.map(|me| (me, self.answer(question)));
        let mut peers = peers::among(nodes, &self.host);
        peers.retain(|peer| Some(peer.node) != me);
        let ids: Vec<NodeId> = peers.iter().map(|peer| peer.node).collect();
        let question = serde_json::to_vec(question).expect("questions are plain data");
        self.transport.ask(peers, question, ANSWER_WITHIN, move |answers| {
            _ = reply.send(ids.into_iter().zip(answers).chain(own).collect());
        });
    }

    fn answer(&mut self, question: &Question) -> Option<Vec<u8>> {
        // The answer should reflect whatever the asker did before it asked.
        self.serve_workers();
        survey::answer(question, &mut self.host, &self.workers, &self.copies, self.now)
    }

    fn begin_to_stop(&mut self) {
        let me = self.host.node().map(|node| node.id());
        self.stop_at.get_or_insert(if me.is_some() { self.now + LEAVE_WITHIN } else { self.now });
        if let Some(me) = me {
            self.host.order(Change::Expel(me));
        }
    }
}
