//! Drives one node's transactions, and sweeps up after nodes that could not finish theirs.
//!
//! Invariant: each job awaits exactly one thing: a read, an operation, a peer's word that it has applied
//! an entry, the keepers, the rest of its set, or the end of its [`Lingering`]. It runs to its end whatever becomes of its
//! caller, unless this node's membership ends first.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem::take,
    time::Duration,
};

use super::{
    Action, Failure, Proposal, Reply, Transaction, Verdict,
    lingering::{self, Lingering},
    pace::Pace,
    progress::Progress,
    set,
};
use crate::{
    CallId, Event, GroupId, Handle, Host, HostEvent, NODE_ITSELF, NodeId, Settings, TicketId, Time,
    WorkerId,
    meaning::Part,
    streams::Answer,
    table::{
        self, OpId, ReadId,
        published::{Effect, Op, OpResult},
    },
};

/// Two sweeps, any lingering and the frees that follow must fit in the 15 s of promise 5.
const SWEEP_EVERY: Duration = Duration::from_secs(2);

/// A busy stream's discards are ended together, so that they share their messages and entries.
const END_ITEMS_EVERY: Duration = Duration::from_millis(20);

/// One caller's change to a published name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ChangeId(u64);

/// It stands beside a [`Host`]. The driver shows it each of the host's events, calls [`Self::tend`] after
/// each burst of inputs, and takes the verdicts.
#[derive(Clone, Debug, Hash)]
pub struct Publications {
    settings: Settings,
    jobs: BTreeMap<u64, Job>,
    last_job: u64,
    reads: BTreeSet<(ReadId, u64)>,
    ops: BTreeMap<OpId, u64>,
    /// The jobs of each worker's set that have only their commit left.
    sets: BTreeMap<WorkerId, BTreeSet<u64>>,
    /// The sets whose commit has been submitted. It is never taken back.
    committing: BTreeMap<OpId, BTreeSet<u64>>,
    /// Each job that waits for a peer to apply an entry, after those.
    held_up: BTreeSet<(NodeId, u64, u64)>,
    progress: Progress,
    lingering: Lingering,
    /// The names for which this node has asked for that, and has yet to see it.
    asked_to_linger: BTreeSet<String>,
    /// The discards that jobs here are ending.
    ending: BTreeSet<TicketId>,
    /// The discards that the last sweep found. What the next finds too has been held up.
    lately_discarded: BTreeSet<TicketId>,
    next_sweep: Time,
    /// Those that it has yet to end. It takes the last first, and so meets their own node half way.
    swept: Vec<TicketId>,
    /// What streams have discarded for this node, and when it may next end some of either kind.
    spent: VecDeque<TicketId>,
    next_ending: Time,
    pace: Pace,
    verdicts: VecDeque<(ChangeId, Verdict)>,
    /// The same for the changes to streams.
    answers: VecDeque<(ChangeId, Result<Answer, Failure>)>,
}

#[derive(Clone, Debug, Hash)]
struct Job {
    transaction: Transaction,
    has_caller: bool,
    /// The last that it submitted.
    op: Option<OpId>,
    /// The worker whose set it is in, and how many are.
    set: Option<(WorkerId, usize)>,
    part: Part,
}

impl Publications {
    pub fn new(settings: &Settings) -> Self {
        Self {
            settings: settings.clone(),
            jobs: BTreeMap::new(),
            last_job: 0,
            reads: BTreeSet::new(),
            ops: BTreeMap::new(),
            sets: BTreeMap::new(),
            committing: BTreeMap::new(),
            held_up: BTreeSet::new(),
            progress: Progress::default(),
            lingering: Lingering::default(),
            asked_to_linger: BTreeSet::new(),
            ending: BTreeSet::new(),
            lately_discarded: BTreeSet::new(),
            next_sweep: Time::ZERO,
            swept: Vec::new(),
            spent: VecDeque::new(),
            pace: Pace::default(),
            next_ending: Time::ZERO,
            verdicts: VecDeque::new(),
            answers: VecDeque::new(),
        }
    }

    /// Begins a publish or an unpublish, if the host is a member. The proposal's worker must hold its
    /// handles until the verdict. There is none if the membership ends.
    pub fn change(
        &mut self,
        host: &mut Host,
        name: String,
        proposal: Proposal,
    ) -> Option<ChangeId> {
        let transaction = Transaction::new(name, self.next_ticket(host)?, proposal, &self.settings);
        Some(self.begin(host, transaction))
    }

    /// Gives an answer once this value's keepers have applied all that this host has.
    pub(super) fn confirm(&mut self, host: &mut Host, handle: Handle) -> Option<ChangeId> {
        let (id, index) = (self.next_ticket(host)?, host.table()?.index);
        Some(self.begin(host, Transaction::confirming(id, handle, index, &self.settings)))
    }

    /// The worker counts its own tickets, so this one is made in the node's name.
    fn next_ticket(&self, host: &Host) -> Option<TicketId> {
        let maker = WorkerId { node: host.node()?.id(), index: NODE_ITSELF };
        Some(TicketId { maker, serial: self.last_job + 1 })
    }

    fn begin(&mut self, host: &mut Host, transaction: Transaction) -> ChangeId {
        let number = self.add(transaction, true);
        self.act(number, host);
        ChangeId(number)
    }

    /// Makes a change that has just begun one of the worker's set of `count`, which are committed in
    /// one entry. If one of them fails, the rest wait until they are abandoned.
    pub fn add_to_set(&mut self, ChangeId(number): ChangeId, set: (WorkerId, usize), part: Part) {
        self.jobs.entry(number).and_modify(|job| (job.set, job.part) = (Some(set), part));
    }

    /// Nobody waits any more, so no verdict follows. Says what the caller may be told.
    pub fn abandon(&mut self, host: &mut Host, ChangeId(number): ChangeId) -> Failure {
        let Some(job) = self.jobs.get_mut(&number) else { return Failure::Unknown };
        job.has_caller = false;
        let can_take_back = job.transaction.abandon();
        let failure = job.transaction.verdict().and_then(Result::err).unwrap_or(Failure::Unknown);
        let (action, op) = (job.transaction.action().filter(|_| can_take_back), job.op);
        let set = job.set;
        let is_taken_back = match action {
            Some(Action::Submit(_)) if set.is_some_and(|(of, _)| self.leave_set(of, number)) => {
                true
            }
            // Searching for each of a large set would hold up the node.
            Some(Action::Await { .. }) if set.is_some() => false,
            Some(Action::Read | Action::Await { .. }) => {
                self.reads.retain(|(_, job)| *job != number);
                self.held_up.retain(|(.., job)| *job != number);
                true
            }
            Some(Action::Submit(_)) => {
                op.is_some_and(|op| host.withdraw_op(op) && self.ops.remove(&op).is_some())
            }
            Some(Action::Keepers(_)) => {
                host.node_mut().into_iter().for_each(|node| node.stop_saving(CallId(number)));
                false
            }
            None => false,
        };
        if is_taken_back {
            self.reply(number, Reply::Withdrawn, host);
        }
        failure
    }

    /// A lookup has taken so long to read the log, and its other round trips are still to come.
    pub fn note_read(&mut self, host: &mut Host, name: &str, took: Duration, now: Time) {
        self.ask_to_linger(host, name, lingering::time_after_read(took), now);
    }

    /// A lookup that began so long ago must start again, since the name has been replaced.
    pub fn note_outrun(&mut self, host: &mut Host, name: &str, time: Duration, now: Time) {
        self.ask_to_linger(host, name, lingering::time_after_outrun(time), now);
    }

    fn ask_to_linger(&mut self, host: &mut Host, name: &str, time: Duration, now: Time) {
        if self.lingering.is_worth_asking(name, time, now)
            && self.asked_to_linger.insert(name.into())
        {
            host.submit(table::Op::Published(Op::Linger { name: name.into(), time }));
        }
    }

    pub fn on_event(&mut self, host: &mut Host, event: &HostEvent, now: Time) {
        match *event {
            HostEvent::Node(Event::Done { worker, call, ref result })
                if worker.index == NODE_ITSELF =>
            {
                let reply = result.as_ref().map_or_else(|why| Reply::Failed(*why), |_| Reply::Done);
                self.reply(call.0, reply, host);
            }
            HostEvent::Node(Event::AwaitsEntry { peer, index }) => {
                self.progress.on_awaited(peer, index);
                if host.table().is_some_and(|table| table.index < index) {
                    host.catch_up();
                }
            }
            HostEvent::Node(Event::HasApplied { peer, index }) => {
                self.progress.on_applied(peer, index);
                let ready = self.held_up.range((peer, 0, 0)..=(peer, index, u64::MAX));
                for key @ (.., number) in Vec::from_iter(ready.copied()) {
                    self.held_up.remove(&key);
                    self.act(number, host);
                }
            }
            HostEvent::Result(op, table::OpResult::Published(result)) => {
                self.on_applied(op, result, host, now);
            }
            HostEvent::Effect(table::Effect::Published(Effect::Linger(ref name, time))) => {
                self.asked_to_linger.remove(name);
                self.lingering.ask(name, time, now);
            }
            HostEvent::Effect(table::Effect::Published(Effect::Discarded(id, by)))
                if host.node().is_some_and(|node| node.id() == by) =>
            {
                self.spent.push_back(id);
            }
            // Its node would otherwise hear only with the feed's next round.
            HostEvent::Effect(table::Effect::Published(Effect::Answered(party, Some(by)))) => {
                let index = host.table().map_or(0, |table| table.index);
                if let Some(node) = host.node_mut().filter(|node| node.id() == by) {
                    self.progress.has_applied(party.worker.node, index, node);
                }
            }
            HostEvent::Snapshot => self.asked_to_linger.clear(),
            HostEvent::View(ref view) => {
                self.progress.on_view(view);
                take(&mut self.held_up).into_iter().for_each(|(.., job)| self.act(job, host));
            }
            // Others will sweep up after it.
            HostEvent::Expelled => {
                *self = Self { last_job: self.last_job, ..Self::new(&self.settings) };
            }
            _ => {}
        }
    }

    /// Does what has come due, or what the table has become ready for.
    pub fn tend(&mut self, host: &mut Host, now: Time) {
        let Some(applied) = host.table().map(|table| table.index) else { return };
        while let Some(peer) = self.progress.take_owed(applied) {
            host.node_mut().into_iter().for_each(|node| node.tell_applied(peer, applied));
        }
        while let Some(&(_, number)) = self.reads.first().filter(|(read, _)| host.has_read(*read)) {
            self.reads.pop_first();
            self.reply(number, Reply::Done, host);
        }
        while let Some(number) = self.lingering.take_due(now) {
            self.act(number, host);
        }
        if self.next_sweep(host).is_some_and(|at| at <= now) {
            self.sweep(host, now);
        }
        if self.has_some_to_end() && self.next_ending <= now {
            self.end_some(host, now);
        }
    }

    pub fn next_timer(&self, host: &Host) -> Option<Time> {
        let ending = self.has_some_to_end().then_some(self.next_ending);
        [self.lingering.next_timer(), self.next_sweep(host), ending].into_iter().flatten().min()
    }

    pub fn poll_verdict(&mut self) -> Option<(ChangeId, Verdict)> {
        self.verdicts.pop_front()
    }

    pub(super) fn poll_answer(&mut self) -> Option<(ChangeId, Result<Answer, Failure>)> {
        self.answers.pop_front()
    }

    /// Whether every transaction has ended.
    pub fn is_idle(&self) -> bool {
        self.jobs.is_empty() && !self.has_some_to_end()
    }

    /// The last of a set to be ready submits the commit of them all.
    fn await_set(&mut self, (worker, count): (WorkerId, usize), number: u64, host: &mut Host) {
        let ready = self.sets.entry(worker).or_default();
        ready.insert(number);
        if ready.len() < count {
            return;
        }
        let ready = self.sets.remove(&worker).unwrap_or_default();
        let jobs = ready.iter().map(|number| &self.jobs[number]);
        match set::commit_of(jobs.map(|job| (&job.transaction, &job.part))) {
            Some(op) => _ = self.committing.insert(host.submit(table::Op::Published(op)), ready),
            None => ready.into_iter().for_each(|job| self.reply(job, Reply::Withdrawn, host)),
        }
    }

    /// Says whether the job was waiting for the rest of its set.
    fn leave_set(&mut self, worker: WorkerId, number: u64) -> bool {
        let was_waiting = self.sets.get_mut(&worker).is_some_and(|ready| ready.remove(&number));
        self.sets.retain(|_, ready| !ready.is_empty());
        was_waiting
    }

    fn on_applied(&mut self, op: OpId, result: OpResult, host: &mut Host, now: Time) {
        let Some(reply) = host.table().map(|it| Reply::Applied(result, it.index)) else { return };
        for number in self.committing.remove(&op).unwrap_or_default() {
            self.reply(number, reply, host);
        }
        let Some(number) = self.ops.remove(&op) else { return };
        self.reply(number, reply, host);
        if let OpResult::Changed(Some(discard)) = result {
            self.end(discard, host, now);
        }
    }

    /// Only the first member sweeps.
    fn next_sweep(&self, host: &Host) -> Option<Time> {
        let node = host.node()?;
        let is_first = node.view().members.keys().next() == Some(&node.id());
        (is_first && host.table()?.published.discards().next().is_some()).then_some(self.next_sweep)
    }

    fn sweep(&mut self, host: &Host, now: Time) {
        let found: BTreeSet<_> = host.table().iter().flat_map(|t| t.published.discards()).collect();
        self.swept = self.lately_discarded.intersection(&found).copied().collect();
        (self.lately_discarded, self.next_sweep) = (found, now + SWEEP_EVERY);
    }

    fn has_some_to_end(&self) -> bool {
        !self.spent.is_empty() || !self.swept.is_empty()
    }

    fn end_some(&mut self, host: &mut Host, now: Time) {
        self.next_ending = now + END_ITEMS_EVERY;
        self.pace.forget_old_jobs(now, |number| !self.jobs.contains_key(&number));
        while self.pace.has_room()
            && let Some(id) = self.spent.pop_front().or_else(|| self.swept.pop())
        {
            if let Some((number, groups)) = self.end(id, host, now) {
                self.pace.note_job(number, now, groups);
            }
        }
    }

    /// Gives the job's number and how many groups it must ask, if it has begun one.
    fn end(&mut self, id: TicketId, host: &mut Host, now: Time) -> Option<(u64, usize)> {
        let table = host.table()?;
        let (name, ticket) = table.published.discard(id).filter(|_| self.ending.insert(id))?;
        let groups = ticket.groups.len();
        let job = Transaction::ending(name.clone(), ticket.clone(), table.index, &self.settings);
        let number = self.add(job, false);
        if !self.lingering.put_off(number, name, now) {
            self.act(number, host);
        }
        Some((number, groups))
    }

    fn add(&mut self, transaction: Transaction, has_caller: bool) -> u64 {
        self.last_job += 1;
        self.jobs.insert(
            self.last_job,
            Job { transaction, has_caller, op: None, set: None, part: Part::Whole },
        );
        self.last_job
    }

    fn reply(&mut self, number: u64, reply: Reply, host: &mut Host) {
        let Some(job) = self.jobs.get_mut(&number) else { return };
        job.transaction.on_reply(reply);
        if let Some(verdict) = job.transaction.verdict().filter(|_| take(&mut job.has_caller)) {
            match job.transaction.answer() {
                Some(answer) => self.answers.push_back((ChangeId(number), answer)),
                None => self.verdicts.push_back((ChangeId(number), verdict)),
            }
        }
        self.act(number, host);
    }

    /// Asks for whatever the job needs next, or removes it.
    fn act(&mut self, number: u64, host: &mut Host) {
        let Some(job) = self.jobs.get_mut(&number).filter(|_| host.node().is_some()) else {
            return;
        };
        match job.transaction.action() {
            Some(Action::Read) => _ = self.reads.insert((host.read(), number)),
            Some(Action::Submit(op)) => match (job.set, &op) {
                (Some(set), Op::Commit { .. } | Op::Remove { .. }) => {
                    self.await_set(set, number, host)
                }
                _ => {
                    let op = *job.op.insert(host.submit(table::Op::Published(op)));
                    self.ops.insert(op, number);
                }
            },
            Some(Action::Await { index, groups, even_absent }) => {
                match self.laggard(index, &groups, even_absent, host) {
                    Some(peer) => _ = self.held_up.insert((peer, index, number)),
                    None => self.reply(number, Reply::Done, host),
                }
            }
            Some(Action::Keepers(task)) => {
                let node = host.node_mut().expect("it was a member a moment ago");
                node.ask_keepers(CallId(number), job.transaction.name(), task);
            }
            None => {
                self.ending.remove(&job.transaction.id());
                self.jobs.remove(&number);
            }
        }
    }

    /// Asks all that may not have applied the entry, and gives one. Whoever a later view names will
    /// have applied it on the way to that view.
    fn laggard(
        &mut self,
        index: u64,
        groups: &BTreeSet<GroupId>,
        even_absent: bool,
        host: &mut Host,
    ) -> Option<NodeId> {
        let node = host.node_mut()?;
        let view = node.view().clone();
        let named = groups.iter().filter_map(|id| view.groups.get(id)).flat_map(|it| it.named());
        let awaited = named.filter(|peer| even_absent || view.members.contains_key(peer));
        awaited.filter(|peer| !self.progress.has_applied(*peer, index, node)).max()
    }
}
