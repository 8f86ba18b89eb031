//! Carries out calls about published names, and sweeps up after nodes that could not finish theirs.
//!
//! Invariant: each job awaits exactly one reply, from the registry's threads, the protocol or a hearing,
//! or else awaits a renewal of the lease, or is put off in [`Lingering`].
//! A transaction runs to its end whatever becomes of its caller, unless this node's membership ends first.

mod lingering;
mod mending;
mod showing;
mod stored;

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::{Arc, mpsc},
    time::Duration,
};

use moorings_ipc::{Failure, MAX_NAME_BYTES, Notice, Outcome, PublishedCall, check_published_name};
use moorings_protocol::{
    CallId, Host, Misuse, NODE_ITSELF, Reason, Settings, TicketId, Time, WorkerId,
    published::{self, Action, News, Proposal, Reply, Transaction},
};

use self::{
    lingering::Lingering,
    showing::{HeldBack, Told},
    stored::{Question, Readers},
};
pub use self::{
    mending::{Page, Strangers, Vouching, past_lost_views, restore, unsettled},
    stored::{FOLDER, Finding, editions},
};
use crate::{
    calls::{CallKey, TIME_TO_RECOVER},
    commander::Commander,
    failures,
    hearings::{Asker, Heard, Subject},
    inbox::{Inbox, Input},
    registry::Records,
    survey,
    workers::Workers,
};

/// How long a call that needs only the registry tries for.
const REGISTRY_WAIT: Duration = Duration::from_secs(10);

/// Two sweeps and the frees that follow must fit in the 15 s of promise 5, however long `expel_after` is.
const RENEWALS_BETWEEN_SWEEPS: u32 = 4;

/// Each member reads all the names when it joins, and then after as many sweeps as there are members,
/// or this many. So it comes to know of whatever it was not told.
const SWEEPS_BETWEEN_REVIEWS: usize = 8;

/// A finished removal is in no record, so a member's first review asks this many of the oldest for theirs.
const ELDERS_ASKED: usize = 3;

type Answer = Result<Outcome, Failure>;

pub struct Publications {
    settings: Settings,
    inbox: Inbox,
    readers: Readers,
    lingering: Lingering,
    told: Told,
    jobs: BTreeMap<u64, Job>,
    /// Jobs that have committed, each after the renewal that it awaits. Only a lease shows that the
    /// registry has gone back, so one is written, and told to the members, between a commit and its
    /// confirmation.
    awaiting_renewal: BTreeSet<(u64, u64)>,
    last_job: u64,
    /// Random, since a node of a lost view may have had this one's id, and its tickets be remembered.
    serial_offset: u64,
    next_sweep: Time,
    next_review: Time,
    has_reviewed: bool,
    /// The elders have handed on all that they remember, since unsettled names allow no review.
    has_inherited: bool,
    /// What the last sweep found committed. What the next finds too has been held up.
    lately_committed: BTreeSet<TicketId>,
}

struct Job {
    work: Work,
    /// Until it has been answered.
    caller: Option<(Caller, Time)>,
    /// What the registry said, if it failed the latest time.
    trouble: Option<String>,
    /// What the members keep of its names. Its first read of the registry must account for that.
    heard: Option<Arc<Heard>>,
    hearing: Hearing,
    /// A reader's answer, while the members are told of what it shows.
    held_back: Option<Box<HeldBack>>,
}

#[derive(Clone, Copy, PartialEq)]
enum Hearing {
    /// The members are to be heard before the next read, since there has been none or it failed.
    Due,
    Done,
    /// They are being told of the renewal that followed the commit, or of each later one until a quorum knows.
    /// Or else of the edition that its keepers have confirmed, or that a reader is about to be given.
    Telling,
    /// They have noted a removal, or what a reader found, and the record is being read to see that it still stands.
    Checking,
    Told,
}

enum Work {
    Change(String, Box<Transaction>),
    LookUp(String),
    /// A lookup that has had an answer, and so needs no hearing.
    Watch(String),
    List(String),
    Sweep,
    Review,
}

enum Caller {
    Worker(CallKey),
    Operator(Commander, mpsc::Sender<Answer>),
}

/// What a step needs of the rest of the node.
pub struct Means<'a> {
    pub host: &'a mut Host,
    pub workers: &'a mut Workers,
    pub now: Time,
}

impl Publications {
    pub fn start(settings: &Settings, records: Records, inbox: Inbox) -> io::Result<Self> {
        let random = getrandom::u64().map_err(|error| io::Error::other(error.to_string()))?;
        Ok(Self {
            settings: settings.clone(),
            readers: Readers::start(records, inbox.clone())?,
            inbox,
            lingering: Lingering::default(),
            told: Told::default(),
            jobs: BTreeMap::new(),
            awaiting_renewal: BTreeSet::new(),
            last_job: 0,
            serial_offset: random >> 24,
            next_sweep: Time::ZERO,
            next_review: Time::ZERO,
            has_reviewed: false,
            has_inherited: false,
            lately_committed: BTreeSet::new(),
        })
    }

    pub fn on_call(
        &mut self,
        key @ (worker, _): CallKey,
        call: PublishedCall,
        means: &mut Means,
    ) -> Result<(), Misuse> {
        let (work, patience) = match call {
            PublishedCall::Change { name, handles, required, own_name } => {
                check_published_name(&name).map_err(|_| Misuse)?;
                means.host.node().ok_or(Misuse)?.check_publishable(worker, &handles)?;
                if own_name.as_ref().is_some_and(|name| name.len() > MAX_NAME_BYTES) {
                    return Err(Misuse);
                }
                if own_name.is_some() && means.workers.name_of(worker).is_none() {
                    // It has been replaced, whatever the registry may come to say.
                    let failure = failures::not_published(&name, published::Failure::Fenced);
                    means.workers.notify(worker, &Notice::Done(key.1, Err(failure)));
                    return Ok(());
                }
                let by_name = own_name.map(|name| (name, worker));
                let work = self.change(name, Proposal { handles, required, by_name }, worker);
                (work, self.settings.expel_after + TIME_TO_RECOVER)
            }
            PublishedCall::LookUp { name, outrun_for, is_watching } => {
                check_published_name(&name).map_err(|_| Misuse)?;
                if self.lingering.is_worth_asking(&name, outrun_for, means.now) {
                    let members = means.host.node().ok_or(Misuse)?.view().members.keys();
                    let (nodes, reply) = (members.copied().collect(), mpsc::channel().0);
                    let question = survey::Question::Linger(name.clone(), outrun_for);
                    self.inbox.send(Input::Ask { nodes, question, reply });
                }
                (if is_watching { Work::Watch(name) } else { Work::LookUp(name) }, REGISTRY_WAIT)
            }
            PublishedCall::List { prefix } => (Work::List(prefix), REGISTRY_WAIT),
        };
        self.begin(work, Some((Caller::Worker(key), means.now + patience)), means);
        Ok(())
    }

    /// For an operator, who gets no reply if this node is not a member.
    pub fn unpublish(
        &mut self,
        name: String,
        commander: Commander,
        reply: mpsc::Sender<Answer>,
        means: &mut Means,
    ) {
        let Some(node) = means.host.node() else { return };
        let nobody = WorkerId { node: node.id(), index: NODE_ITSELF };
        let work = self.change(name, Proposal::default(), nobody);
        self.begin(
            work,
            Some((Caller::Operator(commander, reply), means.now + REGISTRY_WAIT)),
            means,
        );
    }

    pub fn abandon_calls(&mut self, test: impl Fn(CallKey) -> bool, means: &mut Means) {
        self.abandon_where(|caller, _| matches!(caller, Caller::Worker(key) if test(*key)), means);
    }

    pub fn linger(&mut self, name: &str, time: Duration, now: Time) {
        self.lingering.ask(name, time, now);
    }

    pub fn is_waiting(&self) -> bool {
        self.lingering.has_jobs()
    }

    pub fn do_chores(&mut self, means: &mut Means) {
        let now = means.now;
        self.abandon_where(|_, deadline| deadline <= now, means);
        for number in self.lingering.take_due(now) {
            self.ask_next(number, means);
        }
        let is_first =
            |node: &&moorings_protocol::Node| node.view().members.keys().next() == Some(&node.id());
        if self.next_sweep <= now && means.host.node().filter(is_first).is_some() {
            self.next_sweep = now + self.between_sweeps();
            if !self.jobs.values().any(|job| matches!(job.work, Work::Sweep)) {
                self.begin(Work::Sweep, None, means);
            }
        }
        if self.next_review <= now && means.host.node().is_some() {
            self.next_review = now + self.between_sweeps();
            if !self.jobs.values().any(|job| matches!(job.work, Work::Review)) {
                self.begin(Work::Review, None, means);
            }
        }
    }

    fn between_sweeps(&self) -> Duration {
        RENEWALS_BETWEEN_SWEEPS * self.settings.renew_every()
    }

    /// This node's membership has ended, so others will sweep up after it.
    pub fn forget_all(&mut self) {
        self.jobs.clear();
        self.awaiting_renewal.clear();
        (self.next_review, self.has_reviewed, self.has_inherited) = (Time::ZERO, false, false);
    }

    pub fn on_registry_reply(&mut self, means: &mut Means) {
        let later = self.awaiting_renewal.split_off(&(means.host.renewals() + 1, 0));
        for (_, number) in std::mem::replace(&mut self.awaiting_renewal, later) {
            self.tell(number, means);
        }
    }

    fn tell(&mut self, number: u64, means: &mut Means) {
        self.jobs.entry(number).and_modify(|job| job.hearing = Hearing::Telling);
        let news = self.jobs.get(&number).map_or(Vec::new(), Job::news);
        let subject = Subject::Renewals(means.host.renewals(), news);
        self.inbox.send(Input::Hear(subject, Asker::Job(number)));
    }

    pub fn on_heard(&mut self, number: u64, mut heard: Heard, means: &mut Means) {
        let Some(job) = self.jobs.get_mut(&number) else { return };
        if job.hearing == Hearing::Telling {
            if job.held_back.is_some() && job.caller.is_none() {
                self.jobs.remove(&number);
                return;
            }
            if !heard.has_quorum {
                job.trouble = Some(stored::UNHEARD.into());
                self.awaiting_renewal.insert((means.host.renewals() + 1, number));
                return;
            }
            if let Some(held) = job.held_back.take_if(|held| held.is_checked()) {
                job.answer(Ok(self.told.release(*held)), means);
            }
            let to_check = match &job.work {
                Work::Change(name, _) if job.has_untold_removal() => Some(vec![name.clone()]),
                _ => job.held_back.as_ref().map(|held| held.names()),
            };
            if let Some(names) = to_check {
                job.hearing = Hearing::Checking;
                return self.readers.ask(number, Question::ReadAgain(names), means.host);
            }
            job.hearing = Hearing::Told;
            job.answer_if_decided(means);
            return self.go_on(number, means);
        }
        if let Work::Change(_, change) = &mut job.work
            && change.is_about_to_end_a_possible_edition()
        {
            change.on_heard(heard.is_conclusive.then_some(&heard.editions));
            return self.ask_next(number, means);
        }
        if let Work::Change(_, change) = &mut job.work {
            change.follow_restore(heard.restored_at);
        }
        // The registry's word that the worker still has its name may be an old one.
        if matches!(&job.work, Work::Change(_, change) if change.is_by_name()) {
            heard.has_quorum &= !heard.may_miss_a_take_over;
        }
        // What was not kept then has been published during this call, so it may be left out. Or else
        // names that come and go could fail every read.
        if let Some(earlier) = job.heard.as_ref().filter(|earlier| earlier.is_conclusive) {
            match heard.is_conclusive {
                true => heard.editions.retain(|edition| earlier.editions.contains(edition)),
                false => heard = Heard::clone(earlier),
            }
        }
        (job.heard, job.hearing) = (Some(Arc::new(heard)), Hearing::Done);
        self.ask_next(number, means);
    }

    pub fn on_keepers(&mut self, call: CallId, result: Result<(), Reason>, means: &mut Means) {
        self.on_finding(call.0, Ok(Finding::Reply(Reply::Keepers(result))), means);
    }

    pub fn on_finding(&mut self, number: u64, finding: Result<Finding, String>, means: &mut Means) {
        // Before the next step is chosen, so a command changes only a record that was read while it still waited.
        let has_gone = |caller: &Caller| matches!(caller, Caller::Operator(it, _) if !it.waits());
        if self
            .jobs
            .get(&number)
            .and_then(|job| job.caller.as_ref())
            .is_some_and(|it| has_gone(&it.0))
        {
            self.abandon_where(|caller, _| has_gone(caller), means);
        }
        let Some(job) = self.jobs.get_mut(&number) else { return };
        job.trouble = finding.as_ref().err().cloned();
        if finding.is_err() && job.hearing == Hearing::Done {
            job.hearing = Hearing::Due;
        }
        match (&mut job.work, finding) {
            (Work::Change(name, change), finding) if job.hearing == Hearing::Checking => {
                let Ok(Finding::ReadAgain(mut records)) = finding else {
                    let question = Question::ReadAgain(vec![name.clone()]);
                    return self.readers.ask(number, question, means.host);
                };
                let record = records.pop().expect("one was asked for");
                change.on_removal_noted(record);
                job.hearing = if change.is_about_to_begin() { Hearing::Due } else { Hearing::Told };
                job.answer_if_decided(means);
            }
            (Work::Change(_, transaction), finding) => {
                let was_decided = transaction.verdict().is_some();
                let had_failed = transaction.has_failed();
                transaction.on_reply(match finding {
                    Ok(Finding::Reply(reply)) => reply,
                    _ => Reply::Failed,
                });
                // A reader has fenced it off, and a refusal is final.
                if let Some((Caller::Worker((worker, _)), _)) = job.caller
                    && !had_failed
                    && transaction.verdict() == Some(Err(published::Failure::Fenced))
                {
                    self.inbox.send(Input::NameLost(worker));
                }
                if !was_decided && transaction.published().is_some() {
                    return self.tell(number, means);
                }
                job.answer_if_decided(means);
            }
            (_, finding) if job.hearing == Hearing::Checking => {
                let held = job.held_back.take().expect("only an answer is checked");
                job.hearing = Hearing::Due;
                if let Ok(Finding::ReadAgain(records)) = finding {
                    job.held_back = held.check(&records);
                }
            }
            (_, Ok(Finding::Outcome(outcome, records))) => {
                match self.told.admit(outcome, records, job.heard.as_deref()) {
                    Ok(outcome) => job.answer(Ok(outcome), means),
                    Err(held) => job.held_back = Some(held),
                }
            }
            (_, Ok(Finding::Unfinished(records))) => self.sweep(records, means),
            (_, Ok(Finding::Review { news, editions })) => {
                let members = means.host.node().map_or(0, |node| node.view().members.len());
                let sweeps = members.max(SWEEPS_BETWEEN_REVIEWS) as u32;
                self.next_review = means.now + sweeps * self.between_sweeps();
                self.has_reviewed = true;
                self.inbox.send(Input::Reviewed(news));
                self.inbox.send(Input::Inherited(editions));
            }
            (_, Ok(Finding::Inheritance { news, is_whole })) => {
                self.has_inherited = is_whole;
                self.inbox.send(Input::Inherited(news));
            }
            _ => {}
        }
        self.advance(number, means);
    }

    fn change(&self, name: String, proposal: Proposal, by: WorkerId) -> Work {
        // The worker counts its own tickets, so this one is made in the node's name.
        let serial = self.serial_offset + self.last_job + 1;
        let id = TicketId { maker: WorkerId { index: NODE_ITSELF, ..by }, serial };
        Work::Change(name, Box::new(Transaction::new(id, proposal, &self.settings)))
    }

    fn begin(&mut self, work: Work, caller: Option<(Caller, Time)>, means: &mut Means) {
        self.last_job += 1;
        let job = Job {
            work,
            caller,
            trouble: None,
            heard: None,
            hearing: Hearing::Due,
            held_back: None,
        };
        let chore = match (&job.work, means.host.node()) {
            (Work::Sweep, Some(node)) => Some(Question::Unfinished(node.view().clone())),
            (Work::Review, Some(node)) => {
                let others = node.view().members.keys().copied().filter(|it| *it != node.id());
                let count = if self.has_reviewed { 0 } else { ELDERS_ASKED };
                let (view, elders) = (node.view().clone(), others.take(count).collect());
                Some(Question::Review { view, elders, has_inherited: self.has_inherited })
            }
            _ => None,
        };
        self.jobs.insert(self.last_job, job);
        match chore {
            Some(question) => self.readers.ask(self.last_job, question, means.host),
            None => self.advance(self.last_job, means),
        }
    }

    fn advance(&mut self, number: u64, means: &mut Means) {
        let Some(job) = self.jobs.get(&number) else { return };
        if job.held_back.as_ref().is_some_and(|held| held.is_checked()) {
            self.tell(number, means);
        } else if job.has_untold_removal()
            || job.held_back.is_some()
            || matches!(&job.work, Work::Change(_, change) if change.is_about_to_confirm())
        {
            self.awaiting_renewal.insert((means.host.renew_lease(), number));
        } else {
            self.go_on(number, means);
        }
    }

    fn go_on(&mut self, number: u64, means: &mut Means) {
        if let Some(Work::Change(name, transaction)) = self.jobs.get(&number).map(|job| &job.work)
            && transaction.is_about_to_end_a_ticket()
            && self.lingering.put_off(number, name, means.now)
        {
            return;
        }
        self.ask_next(number, means);
    }

    /// Asks whatever the job needs next, or removes it.
    fn ask_next(&mut self, number: u64, means: &mut Means) {
        let (Some(job), Some(node)) = (self.jobs.get(&number), means.host.node_mut()) else {
            return;
        };
        if let Some(subject) = job.subject_to_hear() {
            return self.inbox.send(Input::Hear(subject, Asker::Job(number)));
        }
        let heard = || job.heard.clone().expect("the members are heard first");
        let question = match (&job.work, &job.caller) {
            (Work::Change(name, transaction), _) => match transaction.action(node.view().number) {
                Some(Action::Keepers(task)) => return node.ask_keepers(CallId(number), name, task),
                Some(Action::Read) if transaction.is_about_to_begin() => {
                    Some(match transaction.publishes_nothing() {
                        true => Question::ReadToUnpublish(name.clone(), heard()),
                        false => Question::ReadToPublish(name.clone(), heard()),
                    })
                }
                Some(Action::Read) => Some(Question::Read(name.clone())),
                Some(Action::Swap { from, to }) => {
                    Some(Question::Swap(name.clone(), from, to.into()))
                }
                Some(Action::CheckName(name, worker)) => Some(Question::HasName(name, worker)),
                None => None,
            },
            (Work::LookUp(name), Some(_)) => Some(Question::LookUp(name.clone(), Some(heard()))),
            (Work::Watch(name), Some(_)) => Some(Question::LookUp(name.clone(), None)),
            (Work::List(prefix), Some(_)) => Some(Question::List(prefix.clone(), heard())),
            _ => None,
        };
        match question {
            Some(question) => self.readers.ask(number, question, means.host),
            None => _ = self.jobs.remove(&number),
        }
    }

    fn sweep(&mut self, records: Vec<stored::Unfinished>, means: &mut Means) {
        let mut in_hand: BTreeSet<(String, TicketId)> = (self.jobs.values())
            .filter_map(|job| match &job.work {
                Work::Change(name, transaction) => Some((name.clone(), transaction.id())),
                _ => None,
            })
            .collect();
        let committed = records.iter().flat_map(|(_, record, _)| record.committed()).collect();
        let seen_before = std::mem::replace(&mut self.lately_committed, committed);
        for (name, record, orphans) in records {
            let held_up = record.committed().filter(|id| seen_before.contains(id));
            for id in orphans.into_iter().chain(held_up) {
                if in_hand.insert((name.clone(), id)) {
                    let transaction = Box::new(Transaction::sweep(id, &record, &self.settings));
                    self.begin(Work::Change(name.clone(), transaction), None, means);
                }
            }
        }
    }

    fn abandon_where(&mut self, test: impl Fn(&Caller, Time) -> bool, means: &mut Means) {
        for (&number, job) in &mut self.jobs {
            if !job.caller.as_ref().is_some_and(|(caller, deadline)| test(caller, *deadline)) {
                continue;
            }
            let changed = match &mut job.work {
                Work::Change(name, transaction) => {
                    transaction.abandon();
                    means.host.node_mut().into_iter().for_each(|n| n.stop_saving(CallId(number)));
                    Some(&**name)
                }
                _ => None,
            };
            let failure = failures::names_overdue(changed, job.trouble.as_deref());
            job.answer(Err(failure), means);
        }
    }
}

impl Job {
    fn subject_to_hear(&self) -> Option<Subject> {
        match &self.work {
            Work::Change(name, change) if change.is_about_to_end_a_possible_edition() => {
                Some(Subject::Published(name.clone()))
            }
            _ if self.hearing != Hearing::Due => None,
            Work::Change(name, change) => {
                change.is_about_to_begin().then(|| Subject::Published(name.clone()))
            }
            _ if self.caller.is_none() => None,
            Work::LookUp(name) => Some(Subject::Published(name.clone())),
            Work::List(prefix) => Some(Subject::AllPublished(prefix.clone())),
            Work::Watch(_) | Work::Sweep | Work::Review => None,
        }
    }

    fn news(&self) -> Vec<News> {
        match &self.work {
            Work::Change(name, change) => {
                change.news(name, self.heard.iter().flat_map(|it| &it.editions))
            }
            _ => self.held_back.as_ref().map_or(Vec::new(), |held| held.news()),
        }
    }

    /// An `unpublish` confirms no edition, but must not be undone unnoticed either. One that finds the
    /// name gone may be the first to tell of that.
    fn has_untold_removal(&self) -> bool {
        let Work::Change(_, change) = &self.work else { return false };
        let has_removed = |was_published| {
            was_published
                || self.caller.is_some()
                    && self.news().iter().any(|it| matches!(it, News::Removed(_)))
        };
        change.publishes_nothing()
            && self.hearing != Hearing::Told
            && change.verdict().is_some_and(|verdict| verdict.is_ok_and(has_removed))
    }

    fn answer_if_decided(&mut self, means: &mut Means) {
        if let Work::Change(name, transaction) = &self.work
            && let Some(verdict) = transaction.verdict().filter(|_| !self.has_untold_removal())
        {
            let answer = verdict.map_err(|failure| failures::not_published(name, failure));
            self.answer(answer.map(Outcome::WasPublished), means);
        }
    }

    fn answer(&mut self, answer: Answer, means: &mut Means) {
        match self.caller.take() {
            Some((Caller::Worker((worker, id)), _)) => {
                means.workers.notify(worker, &Notice::Done(id, answer));
            }
            Some((Caller::Operator(_, reply), _)) => _ = reply.send(answer),
            None => {}
        }
    }
}
