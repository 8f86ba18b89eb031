//! Published names as the registry stores them, and the threads that read and write them.
//!
//! A record has ids and sizes. The object, which may be a pickle, is in a value like any other.
//!
//! Invariant: nothing that is read counts unless this node's lease, read after it, is as high as the
//! node has seen. So a registry that was emptied gives no answer, and never says that a name is unknown.
//! A call's first read must also account for what the members have just said that they keep, and it
//! finds a name unknown only if that hearing was conclusive. See [`crate::hearings`], and [`super::mending`]
//! for a registry that was restored without some keepers.

use std::{
    collections::BTreeMap,
    io,
    sync::{Arc, Mutex, mpsc},
    thread,
    time::Duration,
};

use moorings_ipc::Outcome;
use moorings_protocol::{
    Host, Lease, NodeId, TicketId, View, WorkerId,
    published::{Edition, News, Record, Reply},
};

use super::mending;
use crate::{
    hearings::Heard,
    inbox::{Inbox, Input},
    names::{self, Verdict},
    operations,
    registry::{self, Records, Result},
};

pub const FOLDER: &str = "published";

/// Each call blocks for a round trip or two, and a host has a few dozen workers.
const THREADS: usize = 4;

/// A question that fails is asked again at once, so its thread waits first.
const PAUSE_AFTER_A_FAILURE: Duration = Duration::from_millis(50);

const BEHIND: &str = "the registry has lost what it held; run `moorings restore`";

const CONTESTED: &str = "the registry gives this worker's name to another, which has not taken it \
    over; if that lasts, run `moorings restore`";

const UNSETTLED: &str = "the registry was restored while some hosts were away, and only they may know \
    of a name; bring back the absent keepers that `moorings status` lists, or `moorings expel --dead` them";

pub const UNHEARD: &str = "only hosts that don't answer may know of a name; wait for the silent hosts that \
    `moorings status` lists, bring back its absent keepers, or `moorings expel --dead` them";

pub type Named = Vec<(String, Record)>;

pub type Unfinished = (String, Record, Vec<TicketId>);

pub enum Question {
    Read(String),
    /// The same of several, once the members have been told of them.
    ReadAgain(Vec<String>),
    ReadToPublish(String, Arc<Heard>),
    /// A name that was unpublished while the names are unsettled might come back.
    ReadToUnpublish(String, Arc<Heard>),
    Swap(String, Record, Box<Record>),
    HasName(String, WorkerId),
    LookUp(String, Option<Arc<Heard>>),
    List(String, Arc<Heard>),
    Unfinished(Arc<View>),
    /// The news of every record, and what only the elders remember. The view is the one from
    /// before any is read, since a restore may use a later one's number again.
    Review {
        view: Arc<View>,
        elders: Vec<NodeId>,
        has_inherited: bool,
    },
}

pub enum Finding {
    Reply(Reply),
    /// With at least those of the records that it rests on whose changes are unfinished.
    Outcome(Outcome, Named),
    ReadAgain(Vec<Record>),
    /// The records with attempts that may need a sweep, each with its orphans that are safe to finish.
    Unfinished(Vec<Unfinished>),
    Review {
        news: Vec<News>,
        /// What the elders remember of the editions whose commits are unfinished.
        editions: Vec<News>,
    },
    /// In place of a first review, while the names are unsettled: all that the elders remember.
    Inheritance {
        news: Vec<News>,
        is_whole: bool,
    },
}

/// A job's number, its question, the lease that must be there, of which a stalled node has none, and
/// what peers have said of theirs.
type Asked = (u64, Question, Option<(NodeId, Option<Lease>)>, BTreeMap<NodeId, Lease>);

pub struct Readers(mpsc::Sender<Asked>);

impl Readers {
    pub fn start(records: Records, inbox: Inbox) -> io::Result<Self> {
        let (questions, pending) = mpsc::channel::<Asked>();
        let pending = Arc::new(Mutex::new(pending));
        for _ in 0..THREADS {
            let (pending, records, inbox) = (pending.clone(), records.clone(), inbox.clone());
            let next = move || pending.lock().expect("a panic ends the node").recv().ok();
            thread::Builder::new().name("published".into()).spawn(move || {
                while let Some((job, question, lease, told)) = next() {
                    let reader = lease.map(|(me, lease)| Reader {
                        records: &records,
                        inbox: &inbox,
                        me,
                        lease,
                        told,
                    });
                    let finding = reader.map_or(Err(BEHIND.into()), |r| r.answer(question));
                    if finding.is_err() {
                        thread::sleep(PAUSE_AFTER_A_FAILURE);
                    }
                    inbox.send(Input::Published(job, finding.map_err(|error| error.to_string())));
                }
            })?;
        }
        Ok(Self(questions))
    }

    /// Leads to one [`Input::Published`].
    pub fn ask(&self, job: u64, question: Question, host: &Host) {
        let leases = host.seen().leases;
        // What is published after a restore must be of a later view than anything that the hosts
        // which it left out may have.
        let is_due_to_change = |view: &View| {
            view.members.keys().any(|node| leases.get(node) == Some(&Lease::Expelled))
        };
        let node = host.node().filter(|n| host.stall().is_none() && !is_due_to_change(n.view()));
        let lease = node.map(|node| (node.id(), leases.get(&node.id()).copied()));
        _ = self.0.send((job, question, lease, host.told_leases().clone()));
    }
}

struct Reader<'a> {
    records: &'a Records,
    inbox: &'a Inbox,
    me: NodeId,
    lease: Option<Lease>,
    told: BTreeMap<NodeId, Lease>,
}

impl Reader<'_> {
    fn answer(&self, question: Question) -> Result<Finding> {
        let finding = match question {
            // What it expects was read from a sound registry.
            Question::Swap(name, from, to) => {
                let is_done = swap(self.records, &name, &from, &to)?;
                return Ok(Finding::Reply(if is_done {
                    Reply::Record(*to)
                } else {
                    Reply::Conflict
                }));
            }
            Question::Read(name) => {
                let record = get(self.records, &name)?;
                if record.has_void_attempt_of(self.me) {
                    self.records.check_is_member(self.me)?;
                }
                Finding::Reply(Reply::Record(record))
            }
            Question::ReadAgain(names) => {
                // A restore that asked the members too early writes the leases last.
                self.check_lease()?;
                Finding::ReadAgain(
                    names.iter().map(|name| get(self.records, name)).collect::<Result<_>>()?,
                )
            }
            Question::ReadToPublish(name, heard) => {
                let record = get(self.records, &name)?;
                self.check_against(&heard, |_| Some(&record))?;
                Finding::Reply(Reply::Record(record))
            }
            Question::ReadToUnpublish(name, heard) => {
                self.check_settled()?;
                let record = get(self.records, &name)?;
                self.check_against(&heard, |_| Some(&record))?;
                if record.current().is_none() && !heard.is_conclusive {
                    return Err(UNHEARD.into());
                }
                check_is_not_outvoted(&record, &heard)?;
                Finding::Reply(Reply::Record(record))
            }
            // The commit follows at once, and fails by itself if the registry has gone back.
            Question::HasName(name, worker) if self.has_name(&name, worker)? => {
                return Ok(Finding::Reply(Reply::HasName(true)));
            }
            Question::HasName(name, worker) => {
                // Before too, since a restore makes the lease good again.
                self.check_lease()?;
                let holder = names::holder(self.records, &name)?;
                self.records.check_is_member(self.me)?;
                self.check_lease()?;
                if holder != Some(worker) {
                    self.decide_to_refuse(worker, holder)?;
                }
                return Ok(Finding::Reply(Reply::HasName(holder == Some(worker))));
            }
            Question::LookUp(name, heard) => {
                let unsettled = mending::unsettled(self.records)?;
                let read = || self.fenced(&name, get(self.records, &name)?);
                let mut record = read()?;
                if record.current().is_none() {
                    // Only a record that is read after the names were settled shows that there is none.
                    self.check_settled()?;
                    record = read()?;
                }
                if let Some(heard) = &heard {
                    self.check_against(heard, |_| Some(&record))?;
                    if record.current().is_none() && !heard.is_conclusive {
                        return Err(UNHEARD.into());
                    }
                }
                if record.current().is_some_and(|it| !mending::is_served(it, &unsettled)) {
                    return Err(UNSETTLED.into());
                }
                heard.map_or(Ok(()), |heard| check_is_not_outvoted(&record, &heard))?;
                let found = record.current().map(|edition| (edition.ticket.id, edition.body));
                Finding::Outcome(Outcome::Published(found), vec![(name, record)])
            }
            Question::List(prefix, heard) => {
                self.check_settled()?;
                if !heard.is_conclusive {
                    return Err(UNHEARD.into());
                }
                let (all, mut names) = (BTreeMap::from_iter(list(self.records)?), Vec::new());
                self.check_against(&heard, |name| all.get(name))?;
                let mut unfinished = Vec::new();
                for (name, record) in all.into_iter().filter(|it| it.0.starts_with(&prefix)) {
                    let record = self.fenced(&name, record)?;
                    names.extend(record.current().map(|_| name.clone()));
                    unfinished.extend(record.has_attempts().then_some((name, record)));
                }
                Finding::Outcome(Outcome::Names(names), unfinished)
            }
            Question::Unfinished(view) => {
                self.check_lease()?;
                Finding::Unfinished(mending::prepare_sweep(self.records, self.inbox, &view)?)
            }
            Question::Review { view, elders, has_inherited } => {
                if !mending::unsettled(self.records)?.is_empty() {
                    return if has_inherited {
                        Err(UNSETTLED.into())
                    } else {
                        Ok(self.inherit(&view, &elders))
                    };
                }
                let all = list(self.records)?;
                self.check_against(&Heard { has_quorum: true, ..Heard::default() }, |_| None)?;
                self.check_lease()?;
                // Only the members know whether such an edition has been shown or published.
                let in_flux =
                    all.iter().flat_map(|(_, record)| record.editions_in_flux()).collect();
                let ask = |it: &NodeId| {
                    mending::ask_editions_with(self.inbox, &[*it].into(), &in_flux).ok()
                };
                let editions = elders.iter().filter_map(ask).flatten();
                let editions = editions.map(|it| News::Current(it).as_heard_in(&view)).collect();
                let ask = |elder| mending::ask_removals(self.inbox, &[elder].into()).ok();
                let removals = elders.into_iter().filter_map(ask).flatten().map(News::Removed);
                let news = all.iter().flat_map(|(name, record)| record.news(name));
                let news = news.map(|it| it.as_heard_in(&view));
                return Ok(Finding::Review { news: news.chain(removals).collect(), editions });
            }
        };
        self.check_lease().map(|()| finding)
    }

    fn inherit(&self, view: &View, elders: &[NodeId]) -> Finding {
        let ask = |elder: &NodeId| -> Result<Vec<News>> {
            let (elder, groups) = ([*elder].into(), view.groups.keys().copied());
            // In this order, so that no edition comes without its removal.
            let editions = mending::ask_editions_in(self.inbox, &elder, view, groups)?;
            let removals = mending::ask_removals(self.inbox, &elder)?.into_iter();
            let editions = editions.into_iter().map(|it| News::Current(it).as_heard_in(view));
            Ok(editions.chain(removals.map(News::Removed)).collect())
        };
        let answers = Vec::from_iter(elders.iter().filter_map(|elder| ask(elder).ok()));
        Finding::Inheritance { is_whole: answers.len() == elders.len(), news: answers.concat() }
    }

    fn check_lease(&self) -> Result<()> {
        let found = registry::get(&self.records.of_this_cluster(), &registry::lease_key(self.me))?;
        match found {
            Some(Lease::Revoked(_) | Lease::Expelled) => Err("this host is being expelled".into()),
            _ if found < self.lease => Err(BEHIND.into()),
            _ => Ok(()),
        }
    }

    /// Fails if the members may know of something that these records, which have just been read, lack.
    fn check_against<'r>(
        &self,
        heard: &Heard,
        record_of: impl Fn(&str) -> Option<&'r Record>,
    ) -> Result<()> {
        let mut is_whole = (heard.editions.iter())
            .all(|seen| record_of(&seen.name).is_some_and(|record| record.accounts_for(seen)));
        if is_whole {
            // A lease that is gone has been cleared away after an expulsion.
            let leases = registry::read_leases(&self.records.of_this_cluster())?;
            let least = |node| self.told.get(node).max(heard.leases.get(node));
            is_whole = leases.iter().all(|(node, lease)| Some(lease) >= least(node));
        }
        match (is_whole, heard.has_quorum) {
            (false, _) => Err(BEHIND.into()),
            (true, false) => Err(UNHEARD.into()),
            (true, true) => Ok(()),
        }
    }

    /// Whether a name that has no record can be taken not to exist.
    fn check_settled(&self) -> Result<()> {
        if !mending::unsettled(self.records)?.is_empty() { Err(UNSETTLED.into()) } else { Ok(()) }
    }

    fn has_name(&self, name: &str, worker: WorkerId) -> Result<bool> {
        Ok(names::holder(self.records, name)? == Some(worker))
    }

    /// Fails while the worker may yet turn out to have its name.
    fn decide_to_refuse(&self, worker: WorkerId, holder: Option<WorkerId>) -> Result<()> {
        let may_be_alive = |it| operations::may_be_alive(self.inbox, it);
        match self.inbox.ask(|reply| Input::WeighName { worker, holder, reply }) {
            Some(Verdict::Deleted) => return Ok(()),
            Some(Verdict::Lost) => {}
            // The node of one that has gone will announce its claim, give it back, or go too.
            Some(Verdict::Overdue) if holder.is_some_and(may_be_alive) => {}
            _ => return Err(CONTESTED.into()),
        }
        // A refusal is final, though the claimant may never announce its claim.
        self.inbox.send(Input::NameLost(worker));
        Ok(())
    }

    /// The record, once no worker that has lost its name can change it any more.
    fn fenced(&self, name: &str, mut record: Record) -> Result<Record> {
        while let Some(id) = self.intent_without_its_name(&record)? {
            self.check_lease()?;
            let next = record.voiding(id);
            let is_done = swap(self.records, name, &record, &next)?;
            record = if is_done { next } else { get(self.records, name)? };
        }
        Ok(record)
    }

    fn intent_without_its_name(&self, record: &Record) -> Result<Option<TicketId>> {
        for (id, name, worker) in record.named_intents() {
            if !self.has_name(name, worker)? {
                return Ok(Some(id));
            }
        }
        Ok(None)
    }
}

/// Fails if a quorum that has lost a member since may have replaced the record's edition unheard.
fn check_is_not_outvoted(record: &Record, heard: &Heard) -> Result<()> {
    match record.current().zip(heard.outvoted_in) {
        Some((edition, view)) if !edition.is_since(view) => Err(UNHEARD.into()),
        _ => Ok(()),
    }
}

/// What each name means now, for operators, and whether no absent keeper may know better.
pub fn editions(records: &Records) -> Result<(Vec<(String, Edition)>, bool)> {
    // Before too, since a restore makes the lease good again.
    records.check_is_current()?;
    let are_settled = mending::unsettled(records)?.is_empty();
    let all = list(records)?.into_iter();
    records.check_is_current()?;
    let editions = all.filter_map(|(name, record)| Some((name, record.current()?.clone())));
    Ok((editions.collect(), are_settled))
}

pub fn get(records: &Records, name: &str) -> Result<Record> {
    Ok(registry::get(&records.of_this_cluster(), &format!("{FOLDER}/{name}"))?.unwrap_or_default())
}

pub fn swap(records: &Records, name: &str, from: &Record, to: &Record) -> Result<bool> {
    let [from, to] = [from, to].map(|record| Some(record).filter(|record| !record.is_absent()));
    registry::swap(&records.of_this_cluster(), &format!("{FOLDER}/{name}"), from, to)
}

pub fn list(records: &Records) -> Result<Named> {
    let found = records.of_this_cluster().list_in_pages(FOLDER)?.into_iter();
    found.map(|(name, bytes)| Ok((name, registry::decode(&bytes)?))).collect()
}
