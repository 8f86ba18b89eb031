//! Published names as the registry stores them, and the threads that read and write them.
//!
//! A record has ids and sizes. The object, which may be a pickle, is in a value like any other.
//!
//! Invariant: nothing that is read counts unless this node's lease, read after it, is as high as the
//! node has seen. So a registry that was emptied gives no answer, and never says that a name is unknown.
//! Nor does one that was restored without some keepers, until they have been heard: see [`super::mending`].

use std::{
    io,
    sync::{Arc, Mutex, mpsc},
    thread,
    time::Duration,
};

use moorings_ipc::Outcome;
use moorings_protocol::{
    Host, Lease, NodeId, TicketId, View, WorkerId,
    published::{Edition, Record, Reply},
};

use super::{comeback::Comeback, mending};
use crate::{
    inbox::{Inbox, Input},
    names,
    registry::{self, Records, Result},
};

pub const FOLDER: &str = "published";

/// Each call blocks for a round trip or two, and a host has a few dozen workers.
const THREADS: usize = 4;

/// A question that fails is asked again at once, so its thread waits first.
const PAUSE_AFTER_A_FAILURE: Duration = Duration::from_millis(50);

const BEHIND: &str = "the registry has lost what it held; run `moorings restore`";

const UNSETTLED: &str = "the registry was restored while some hosts were away, and only they may know \
    of a name; bring back the absent keepers that `moorings status` lists, or `moorings expel --dead` them";

pub type Named = Vec<(String, Record)>;

pub type Unfinished = (String, Record, Vec<TicketId>);

pub enum Question {
    Read(String),
    /// A name that was unpublished while the names are unsettled might come back.
    ReadToUnpublish(String),
    Swap(String, Record, Record),
    HasName(String, WorkerId),
    LookUp(String),
    List(String),
    Unfinished(Arc<View>),
}

pub enum Finding {
    Reply(Reply),
    Outcome(Outcome),
    /// The records with attempts that may need a sweep, each with its orphans that are safe to finish.
    Unfinished(Vec<Unfinished>),
}

/// A job's number, its question, and the lease that must be there. A stalled node has none.
type Asked = (u64, Question, Option<(NodeId, Option<Lease>)>);

pub struct Readers(mpsc::Sender<Asked>);

impl Readers {
    pub fn start(records: Records, inbox: Inbox) -> io::Result<Self> {
        let (questions, pending) = mpsc::channel::<Asked>();
        let pending = Arc::new(Mutex::new(pending));
        let comeback = Arc::new(Comeback::default());
        for _ in 0..THREADS {
            let comeback = comeback.clone();
            let (pending, records, inbox) = (pending.clone(), records.clone(), inbox.clone());
            let next = move || pending.lock().expect("a panic ends the node").recv().ok();
            thread::Builder::new().name("published".into()).spawn(move || {
                while let Some((job, question, lease)) = next() {
                    let reader = lease.map(|(me, lease)| Reader {
                        records: &records,
                        inbox: &inbox,
                        comeback: &comeback,
                        me,
                        lease,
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
        _ = self.0.send((job, question, lease));
    }
}

struct Reader<'a> {
    records: &'a Records,
    inbox: &'a Inbox,
    comeback: &'a Comeback,
    me: NodeId,
    lease: Option<Lease>,
}

impl Reader<'_> {
    fn answer(&self, question: Question) -> Result<Finding> {
        let finding = match question {
            // What it expects was read from a sound registry.
            Question::Swap(name, from, to) => {
                let is_done = swap(self.records, &name, &from, &to)?;
                return Ok(Finding::Reply(if is_done {
                    Reply::Record(to)
                } else {
                    Reply::Conflict
                }));
            }
            Question::Read(name) => Finding::Reply(Reply::Record(get(self.records, &name)?)),
            Question::ReadToUnpublish(name) => {
                self.check_settled()?;
                return self.answer(Question::Read(name));
            }
            // The commit follows at once, and fails by itself if the registry has gone back.
            Question::HasName(name, worker) if self.has_name(&name, worker)? => {
                return Ok(Finding::Reply(Reply::HasName(true)));
            }
            Question::HasName(..) => Finding::Reply(Reply::HasName(false)),
            Question::LookUp(name) => {
                let read = || self.fenced(&name, get(self.records, &name)?);
                let mut record = read()?;
                if record.current().is_none() {
                    // Only a record that is read after the names were settled shows that there is none.
                    self.check_settled()?;
                    record = read()?;
                }
                let found = record.current().map(|edition| (edition.ticket.id, edition.body));
                Finding::Outcome(Outcome::Published(found))
            }
            Question::List(prefix) => {
                self.check_settled()?;
                let mut names = Vec::new();
                for (name, record) in list(self.records)? {
                    if name.starts_with(&prefix) && self.fenced(&name, record)?.current().is_some()
                    {
                        names.push(name);
                    }
                }
                Finding::Outcome(Outcome::Names(names))
            }
            Question::Unfinished(view) => {
                self.check_lease()?;
                Finding::Unfinished(mending::prepare_sweep(self.records, self.inbox, &view)?)
            }
        };
        self.check_lease().map(|()| finding)
    }

    fn check_lease(&self) -> Result<()> {
        let found = registry::get(self.records.of_this_cluster(), &registry::lease_key(self.me))?;
        match found {
            Some(Lease::Revoked(_) | Lease::Expelled) => Err("this host is being expelled".into()),
            _ if found < self.lease => Err(BEHIND.into()),
            _ => Ok(()),
        }
    }

    /// Whether a name that has no record can be taken not to exist.
    fn check_settled(&self) -> Result<()> {
        if !mending::unsettled(self.records)?.is_empty() {
            Err(UNSETTLED.into())
        } else if self.comeback.is_in_doubt(self.records)? {
            Err("the registry has only just come back".into())
        } else {
            Ok(())
        }
    }

    fn has_name(&self, name: &str, worker: WorkerId) -> Result<bool> {
        Ok(names::holder(self.records, name)? == Some(worker))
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

/// What each name means now, for operators.
pub fn editions(records: &Records) -> Result<Vec<(String, Edition)>> {
    let all = list(records)?.into_iter();
    Ok(all.filter_map(|(name, record)| Some((name, record.current()?.clone()))).collect())
}

pub fn get(records: &Records, name: &str) -> Result<Record> {
    Ok(registry::get(records.of_this_cluster(), &format!("{FOLDER}/{name}"))?.unwrap_or_default())
}

pub fn swap(records: &Records, name: &str, from: &Record, to: &Record) -> Result<bool> {
    let [from, to] = [from, to].map(|record| Some(record).filter(|record| !record.is_absent()));
    registry::swap(records.of_this_cluster(), &format!("{FOLDER}/{name}"), from, to)
}

pub fn list(records: &Records) -> Result<Named> {
    let found = records.of_this_cluster().list_in_pages(FOLDER)?.into_iter();
    found.map(|(name, bytes)| Ok((name, registry::decode(&bytes)?))).collect()
}
