//! Workers' names, and who has gone. The registry says who has each, and this node remembers.
//!
//! Invariant: what is remembered of a name was read after the last claim of it that this node has
//! heard of, and its holder is not known to have gone. Every claim is announced to every node.
//! Since a cut can hold that up, each also raises a number in the registry, which nodes keep an eye on.
//! A node that hears of neither soon stops going by what it remembers: see [`crate::name_lease`].
//! Nothing is looked up in a registry that has gone back, and nothing is claimed there but by a restore.
//!
//! An announcement can go with its sender. So a node checks its own workers' names in the registry
//! whenever a member goes, or it hears of another claim of one. A write can also outlive its sender, and be
//! made at any time. So from then on it goes round those names, and reads one at each look.
//!
//! A record that names another worker is no proof by itself: that claim may be given back, or be an old one.
//! See [`Names::weigh`].

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    mem::take,
    str,
    sync::mpsc::{self, RecvTimeoutError},
    thread,
    time::{Duration, Instant, UNIX_EPOCH},
};

use moorings_ipc::Holder;
use moorings_protocol::{Host, Node, NodeId, Time, View, WorkerId};
use moorings_registry::Error;
use moorings_shm::boottime;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use tracing::warn;

use crate::{
    hearings::{Asker, Subject},
    inbox::{Inbox, Input},
    name_lease::NameLease,
    registry::{self, Records},
};

pub const FOLDER: &str = "names";

/// The key of the latest claim's number.
const LAST_CLAIM: &str = "claims";

/// A restored number passes those that were lost before any member had heard of them.
const LEAP: u64 = 1 << 16;

/// Senders must switch to a name's new holder within a second.
const LOOK_FOR_CLAIMS_EVERY: Duration = Duration::from_millis(400);

/// How long a live claimant has to announce its claim or give it back, before it is believed unheard.
const CLAIM_DECIDED_WITHIN: Duration = Duration::from_secs(2);

/// The registry may still name a worker that has gone, so this many are remembered. A message to
/// one that has been forgotten bounces, and it is remembered again.
const GONE_REMEMBERED: usize = 16 << 10;

/// The pause before asking again for a name that nobody has doubles from and to these.
const FIRST_RETRY: Duration = Duration::from_millis(10);
const SLOWEST_RETRY: Duration = Duration::from_millis(250);

pub fn holder(records: &Records, name: &str) -> Result<Option<WorkerId>, Error> {
    Ok(records.of_this_cluster().get(&format!("{FOLDER}/{name}"))?.and_then(|bytes| parse(&bytes)))
}

pub fn holders(records: &Records) -> Result<FxHashMap<String, WorkerId>, Error> {
    let found = records.of_this_cluster().list(FOLDER)?.into_iter();
    Ok(found.filter_map(|(name, bytes)| Some((name, parse(&bytes)?))).collect())
}

/// Removes the records that give a name to such a worker, and says how many.
pub fn take_from(records: &Records, test: impl Fn(WorkerId) -> bool) -> Result<usize, Error> {
    let mut removed = 0;
    for (name, bytes) in records.of_this_cluster().list(FOLDER)? {
        if let worker @ Some(_) = parse(&bytes).filter(|worker| test(*worker)) {
            removed += usize::from(swap(records, &name, worker, None)?);
        }
    }
    Ok(removed)
}

/// Gives a claim that has been made a higher number than every earlier claim of that name. One that
/// has been overtaken already gets 0.
pub fn number_claim(records: &Records, name: &str, worker: WorkerId) -> Result<u64, Error> {
    let number = raise_claim_number(records)?;
    Ok(if holder(records, name)? == Some(worker) { number } else { 0 })
}

/// Has every node check the holders that it remembers.
pub fn raise_claim_number(records: &Records) -> Result<u64, Error> {
    let last = last_claim(records)?;
    // The clock keeps the numbers rising when the registry has been emptied or has gone back.
    let now = UNIX_EPOCH.elapsed().map_or(0, |time| time.as_micros() as u64);
    let next = now.max(last.unwrap_or(0) + 1);
    Ok(match swap_claim_number(records, last, next)? {
        true => next,
        // Another claim has raised it just now, which serves as well.
        false => last_claim(records)?.unwrap_or(next),
    })
}

/// Sees to it that later claims get higher numbers than this, whatever the clocks say. Says how many
/// records it wrote.
pub fn restore_claim_number(records: &Records, highest: u64) -> Result<usize, Error> {
    loop {
        let last = last_claim(records)?;
        if last.unwrap_or(0) >= highest {
            return Ok(0);
        }
        if swap_claim_number(records, last, highest + LEAP)? {
            return Ok(1);
        }
    }
}

fn swap_claim_number(records: &Records, from: Option<u64>, to: u64) -> Result<bool, Error> {
    let [from, to] = [from, Some(to)].map(|number| number.map(|n| n.to_string().into_bytes()));
    records.of_this_cluster().swap(LAST_CLAIM, from.as_deref(), to.as_deref())
}

/// A forged number is removed, since the next claim makes it good.
fn last_claim(records: &Records) -> Result<Option<u64>, Error> {
    match records.of_this_cluster().get(LAST_CLAIM) {
        Err(Error::Forged(_)) => records.of_this_cluster().remove_forgery(LAST_CLAIM).map(|_| None),
        record => Ok(record?.and_then(|bytes| parse(&bytes))),
    }
}

pub fn swap(
    records: &Records,
    name: &str,
    from: Option<WorkerId>,
    to: Option<WorkerId>,
) -> Result<bool, Error> {
    swap_record(records, name, from, to.map(|worker| worker.to_string()))
}

/// The record is one that was never there before. So no swap that is still on its way can match it.
pub fn give_back(
    records: &Records,
    name: &str,
    from: WorkerId,
    to: Option<WorkerId>,
) -> Result<bool, Error> {
    let nonce = getrandom::u64().map_err(|error| Error::Unavailable(error.to_string()))?;
    swap_record(records, name, Some(from), to.map(|worker| format!("{worker} {nonce:x}")))
}

fn swap_record(
    records: &Records,
    name: &str,
    from: Option<WorkerId>,
    new: Option<String>,
) -> Result<bool, Error> {
    let (ours, key) = (&records.of_this_cluster(), format!("{FOLDER}/{name}"));
    let (plain, new) = (from.map(|it| it.to_string().into_bytes()), new.map(String::into_bytes));
    let is_done = ours.swap(&key, plain.as_deref(), new.as_deref())?;
    if is_done || from.is_none() {
        return Ok(is_done);
    }
    match ours.get(&key) {
        Ok(Some(record)) if parse(&record) == from => {
            ours.swap(&key, Some(&record), new.as_deref())
        }
        Ok(_) | Err(Error::Forged(_)) => Ok(false),
        Err(error) => Err(error),
    }
}

/// A take-over that was given up after its swap got no answer. The registry may make that at any time.
pub struct Abandoned {
    pub name: String,
    pub claimant: WorkerId,
    pub from: WorkerId,
}

impl Abandoned {
    /// Undoes the swap, or sees to it that it will fail. Gives false while a third worker has the name,
    /// since that one may have taken it from the claimant, and may give it back.
    pub fn call_off(&self, records: &Records) -> Result<bool, Error> {
        let Self { ref name, claimant, from } = *self;
        while let Some(it) = holder(records, name)? {
            if ![claimant, from].contains(&it) {
                return Ok(false);
            }
            if give_back(records, name, it, Some(from))? {
                break;
            }
        }
        Ok(true)
    }
}

/// Leaves out the nonce of a name that was given back.
fn parse<T: str::FromStr>(bytes: &[u8]) -> Option<T> {
    str::from_utf8(bytes).ok()?.split(' ').next()?.parse().ok()
}

/// Releasing only tidies, so its failure is ignored: a claim takes over a dead worker's name.
enum Job {
    LookUp(String),
    Release(String, WorkerId),
    ReleaseAllOn(NodeId),
    CallOff(Abandoned),
    Doubt(Vec<(String, WorkerId)>, Option<WorkerId>),
    /// Reads this name next, and then in its turn until the worker has gone.
    Recheck(String, WorkerId),
    /// Reads this name at every look, until it is free or there is another job about the worker.
    AwaitGiveBack(String, WorkerId),
    StopRechecking(WorkerId),
    RaiseClaimNumber,
}

#[derive(Default)]
struct Doubt {
    name: String,
    /// Those whose final claims of the name were heard of.
    claimants: Vec<WorkerId>,
    times_raised: usize,
}

/// The thread that goes to the registry for [`Names`].
struct Reader {
    records: Records,
    inbox: Inbox,
    /// The holders that the node has been told of.
    told: FxHashMap<String, WorkerId>,
    /// The number of the last claim that those have been checked against.
    seen: u64,
    /// This host's workers that may have lost their names.
    doubted: FxHashMap<WorkerId, Doubt>,
    /// Until each has been called off.
    abandoned: Vec<Abandoned>,
    /// This host's workers from which a late write may take a name, or to which it may give one back.
    rechecked: BTreeMap<WorkerId, String>,
    rechecked_next: Option<WorkerId>,
    /// Those of them that have lost their names to claims which may not be final.
    lost_unannounced: BTreeMap<WorkerId, String>,
    /// Senders may remember a holder that has lost its name to no numbered claim.
    must_raise_claim_number: bool,
    last_forgery: Option<String>,
}

impl Reader {
    fn run(mut self, jobs: &mpsc::Receiver<Job>) {
        let mut next_look = Instant::now();
        loop {
            match jobs.recv_timeout(next_look.saturating_duration_since(Instant::now())) {
                Ok(Job::LookUp(name)) => self.look_up(name),
                Ok(Job::Release(name, worker)) => {
                    _ = swap(&self.records, &name, Some(worker), None)
                }
                Ok(Job::ReleaseAllOn(node)) => {
                    _ = take_from(&self.records, |worker| worker.node == node)
                }
                Ok(Job::CallOff(claim)) => self.abandoned.push(claim),
                Ok(Job::Doubt(names, claimant)) => {
                    for (name, worker) in names {
                        self.rechecked.insert(worker, name.clone());
                        let new = Doubt { name, ..Doubt::default() };
                        let doubt = self.doubted.entry(worker).or_insert(new);
                        doubt.claimants.extend(claimant);
                        doubt.times_raised += 1;
                    }
                }
                Ok(Job::Recheck(name, worker)) => {
                    self.rechecked.insert(worker, name);
                    self.rechecked_next = Some(worker);
                    self.lost_unannounced.remove(&worker);
                }
                Ok(Job::AwaitGiveBack(name, worker)) => {
                    self.rechecked.insert(worker, name.clone());
                    self.lost_unannounced.insert(worker, name);
                }
                Ok(Job::StopRechecking(worker)) => {
                    self.rechecked.remove(&worker);
                    self.lost_unannounced.remove(&worker);
                }
                Ok(Job::RaiseClaimNumber) => self.must_raise_claim_number = true,
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return,
            }
            if next_look <= Instant::now() {
                _ = self.call_off_claims();
                _ = self.check_names();
                _ = self.settle_doubts();
                _ = self.tell_senders();
                _ = self.recheck_one();
                _ = self.undo_give_backs();
                next_look = Instant::now() + LOOK_FOR_CLAIMS_EVERY;
            }
        }
    }

    fn look_up(&mut self, name: String) {
        if self.told.is_empty() {
            self.inbox.send(Input::NamesChecked(boottime()));
        }
        let found = last_claim(&self.records).and_then(|number| {
            let as_of = number.unwrap_or(0);
            let found = holder(&self.records, &name)?;
            self.records.check_is_current()?;
            Ok(found.map(|worker| Holder { worker, as_of }))
        });
        match &found {
            Ok(Some(holder)) => _ = self.told.insert(name.clone(), holder.worker),
            Err(error @ Error::Forged(_)) if self.last_forgery.as_ref() != Some(&name) => {
                warn!("{error}");
                self.last_forgery = Some(name.clone());
            }
            _ => {}
        }
        self.inbox.send(Input::Name(name, found));
    }

    fn call_off_claims(&mut self) -> Result<(), Error> {
        for index in (0..self.abandoned.len()).rev() {
            self.records.check_is_current()?;
            if self.abandoned[index].call_off(&self.records)? {
                self.abandoned.remove(index);
            }
        }
        Ok(())
    }

    fn check_names(&mut self) -> Result<(), Error> {
        if !self.told.is_empty() {
            let began = boottime();
            self.look_for_claims()?;
            self.records.check_is_current()?;
            self.inbox.send(Input::NamesChecked(began));
        }
        Ok(())
    }

    fn settle_doubts(&mut self) -> registry::Result<()> {
        let Some(me) = self.doubted.keys().next().map(|worker| worker.node) else { return Ok(()) };
        // Before too, since a restore makes the lease good again.
        self.records.check_is_current()?;
        let holders = holders(&self.records)?;
        let view = self.records.check_is_member(me)?;
        self.records.check_is_current()?;
        self.doubted.retain(|own, Doubt { name, claimants, times_raised }| {
            match holders.get(name) {
                Some(holder) if holder == own => {}
                // That claim may be called off yet. If not, it is announced, or its node goes.
                Some(it) if !claimants.contains(it) && !view.has_expelled(it.node) => return true,
                _ => self.inbox.send(Input::NameLost(*own)),
            }
            self.inbox.send(Input::DoubtsSettled(*own, *times_raised));
            false
        });
        Ok(())
    }

    fn tell_senders(&mut self) -> Result<(), Error> {
        if self.must_raise_claim_number {
            self.records.check_is_current()?;
            raise_claim_number(&self.records)?;
            self.must_raise_claim_number = false;
        }
        Ok(())
    }

    fn recheck_one(&mut self) -> Result<(), Error> {
        let next = self.rechecked_next.and_then(|next| self.rechecked.range(next..).next());
        let Some((&worker, name)) = next.or(self.rechecked.first_key_value()) else {
            return Ok(());
        };
        self.rechecked_next = self.rechecked.range(worker..).nth(1).map(|(next, _)| *next);
        let holder = holder(&self.records, name)?;
        self.records.check_is_current()?;
        self.inbox.send(Input::NameRechecked { worker, holder });
        Ok(())
    }

    fn undo_give_backs(&mut self) -> Result<(), Error> {
        for (worker, name) in self.lost_unannounced.clone() {
            match holder(&self.records, &name)? {
                None => _ = self.lost_unannounced.remove(&worker),
                Some(holder) if holder == worker => {
                    self.records.check_is_current()?;
                    self.must_raise_claim_number = true;
                    swap(&self.records, &name, Some(worker), None)?;
                    self.tell_senders()?;
                }
                Some(_) => {}
            }
        }
        Ok(())
    }

    /// A number that has fallen shows only that the registry is an old one.
    fn look_for_claims(&mut self) -> Result<(), Error> {
        let Some(last) = last_claim(&self.records)?.filter(|last| *last > self.seen) else {
            return Ok(());
        };
        let holders = match holders(&self.records) {
            // Every name is then read again by itself.
            Err(Error::Forged(_)) => FxHashMap::default(),
            listed => listed?,
        };
        let holder_of = |name: &String| holders.get(name).copied();
        for (name, _) in self.told.extract_if(|name, told| holder_of(name) != Some(*told)) {
            self.inbox.send(Input::NameChanged(holder_of(&name), name));
        }
        self.seen = last;
        Ok(())
    }
}

/// The search for one name.
struct Lookup {
    /// When to ask next, unless asking now.
    due: Option<Time>,
    pause: Duration,
    /// The answer that is on its way may be out of date.
    is_overtaken: bool,
}

/// The final claim of a worker here.
struct OwnClaim {
    name: String,
    from: Option<WorkerId>,
    status: ClaimStatus,
    /// A node has gone since, or another claim was heard of. So the record may have been taken and tidied away.
    was_doubted: bool,
    /// The last other worker that a `publish` found in the record, and since when.
    challenger: Option<(WorkerId, Time)>,
}

impl OwnClaim {
    /// Whether such a record may be of a later claim that nobody is left to announce or give back.
    fn is_lost_to(&self, holder: Option<WorkerId>, view: &View) -> bool {
        holder.map_or(self.was_doubted, |it| Some(it) != self.from && view.has_expelled(it.node))
    }
}

/// What it means that the registry does not give a worker here its name.
#[derive(Clone, Copy, PartialEq)]
pub enum Verdict {
    Lost,
    /// Nobody can have taken the name, so its record was deleted. A restore mends that.
    Deleted,
    Undecided,
    /// It is lost, unless the other worker is known to have gone.
    Overdue,
}

/// What tells a restore whether a worker's record was lost, or taken from it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ClaimStatus {
    /// A registry in which the worker's node has renewed its lease so often has not lost the claim.
    pub renewals: u64,
    /// How many doubts about it have been raised, and not settled.
    pub doubts: usize,
}

pub struct Names {
    pub lease: NameLease,
    records: Records,
    inbox: Inbox,
    jobs: mpsc::Sender<Job>,
    /// The names about which the members are being heard.
    in_hearing: FxHashSet<String>,
    known: FxHashMap<String, Holder>,
    lookups: FxHashMap<String, Lookup>,
    /// For a restore, and for nodes that have yet to join.
    claims: FxHashMap<WorkerId, OwnClaim>,
    /// For each worker here, those of whose going it must be told. Sorted, which is half the size of
    /// a hash table: each of them may watch every worker in the cluster.
    watched: FxHashMap<WorkerId, Vec<WorkerId>>,
    gone: FxHashSet<WorkerId>,
    gone_in_order: VecDeque<WorkerId>,
}

impl Names {
    pub fn start(records: Records, inbox: Inbox) -> io::Result<Self> {
        let (jobs, pending) = mpsc::channel();
        let reader = Reader {
            records: records.clone(),
            inbox: inbox.clone(),
            told: <_>::default(),
            seen: 0,
            doubted: <_>::default(),
            abandoned: Vec::new(),
            rechecked: BTreeMap::new(),
            rechecked_next: None,
            lost_unannounced: BTreeMap::new(),
            must_raise_claim_number: false,
            last_forgery: None,
        };
        thread::Builder::new().name("names".into()).spawn(move || reader.run(&pending))?;
        Ok(Self {
            lease: NameLease::default(),
            records,
            inbox,
            jobs,
            in_hearing: FxHashSet::default(),
            known: FxHashMap::default(),
            lookups: FxHashMap::default(),
            claims: FxHashMap::default(),
            watched: FxHashMap::default(),
            gone: FxHashSet::default(),
            gone_in_order: VecDeque::new(),
        })
    }

    pub fn on_registry_reply(&self, host: &Host) {
        self.records.note_standing(host);
    }

    pub fn records(&self) -> &Records {
        &self.records
    }

    pub fn remembers_any(&self) -> bool {
        !self.known.is_empty()
    }

    /// A worker on this host has gone.
    pub fn release(&mut self, worker: WorkerId, name: Option<String>) {
        self.watched.remove(&worker);
        if self.claims.remove(&worker).is_some() {
            _ = self.jobs.send(Job::StopRechecking(worker));
        }
        if let Some(name) = name {
            _ = self.jobs.send(Job::Release(name, worker));
        }
    }

    /// Tries until it has succeeded.
    pub fn call_off(&self, claim: Abandoned) {
        _ = self.jobs.send(Job::CallOff(claim));
    }

    /// Leads to an [`Input::NameLost`] for each of these workers that the registry no longer names.
    pub fn doubt(&mut self, own: Vec<(String, WorkerId)>, claimant: Option<WorkerId>) {
        for (_, worker) in &own {
            if let Some(claim) = self.claims.get_mut(worker) {
                claim.status.doubts += 1;
                claim.was_doubted = true;
            }
        }
        if !own.is_empty() {
            _ = self.jobs.send(Job::Doubt(own, claimant));
        }
    }

    /// A worker here has lost its name for good. A take-over that is given up may yet write it back.
    pub fn on_lost(&self, worker: WorkerId, is_announced: bool) {
        if let Some(OwnClaim { name, .. }) = self.claims.get(&worker) {
            let job = if is_announced { Job::Recheck } else { Job::AwaitGiveBack };
            _ = self.jobs.send(job(name.clone(), worker));
        }
        if !is_announced {
            _ = self.jobs.send(Job::RaiseClaimNumber);
        }
    }

    /// The registry gives `holder` the name that a worker here has claimed.
    pub fn on_rechecked(
        &mut self,
        worker: WorkerId,
        holder: Option<WorkerId>,
        has_it: bool,
        view: &View,
    ) {
        let Some(claim) = self.claims.get(&worker) else { return };
        let name = claim.name.clone();
        if has_it && claim.is_lost_to(holder, view) {
            self.doubt(vec![(name, worker)], None);
        } else if !has_it && holder == Some(worker) {
            _ = self.jobs.send(Job::Release(name, worker));
            _ = self.jobs.send(Job::RaiseClaimNumber);
        }
    }

    /// For a worker here that has yet to be told of a successor, although the registry names `holder`.
    pub fn weigh(
        &mut self,
        worker: WorkerId,
        holder: Option<WorkerId>,
        view: &View,
        now: Time,
    ) -> Verdict {
        let Some(claim) = self.claims.get_mut(&worker) else { return Verdict::Lost };
        match holder {
            _ if claim.is_lost_to(holder, view) => Verdict::Lost,
            None => Verdict::Deleted,
            _ if holder == claim.from => Verdict::Undecided,
            Some(holder) => {
                claim.challenger.take_if(|(last, _)| *last != holder);
                let (_, since) = *claim.challenger.get_or_insert((holder, now));
                let is_overdue = since + CLAIM_DECIDED_WITHIN <= now;
                if is_overdue { Verdict::Overdue } else { Verdict::Undecided }
            }
        }
    }

    pub fn on_doubts_settled(&mut self, worker: WorkerId, count: usize) {
        if let Some(OwnClaim { status, .. }) = self.claims.get_mut(&worker) {
            status.doubts = status.doubts.saturating_sub(count);
        }
    }

    pub fn own_claims(&self) -> Vec<(WorkerId, ClaimStatus)> {
        self.claims.iter().map(|(worker, claim)| (*worker, claim.status)).collect()
    }

    /// A node that was expelled has missed who went meanwhile.
    pub fn forget_all(&mut self) {
        self.known.clear();
        self.in_hearing.clear();
        self.lookups.values_mut().for_each(|lookup| lookup.is_overtaken = lookup.due.is_none());
        for (worker, _) in self.claims.drain() {
            _ = self.jobs.send(Job::StopRechecking(worker));
        }
        self.watched.clear();
    }

    pub fn is_gone(&self, worker: WorkerId, node: &Node) -> bool {
        match worker.node == node.id() {
            true => !node.has_worker(worker),
            false => node.view().has_expelled(worker.node) || self.gone.contains(&worker),
        }
    }

    /// Who has the name, if that is known. If not, asks the registry when that is due.
    pub fn look_up(&mut self, name: &str, now: Time) -> Option<Holder> {
        let known = self.known.get(name).copied();
        if known.is_none() {
            let first = Lookup { due: Some(now), pause: FIRST_RETRY, is_overtaken: false };
            let lookup = self.lookups.entry(name.into()).or_insert(first);
            if lookup.due.take_if(|due| *due <= now).is_some() {
                _ = self.jobs.send(Job::LookUp(name.into()));
            }
        }
        known
    }

    /// The next answer about the name that counts will have been read from now on, and soon.
    pub fn look_afresh(&mut self, name: &str, now: Time) {
        if let Some(lookup) = self.lookups.get_mut(name) {
            lookup.is_overtaken = lookup.due.is_none();
            lookup.due = lookup.due.map(|_| now);
        }
    }

    /// If the answer that has just come may be out of date, asks again and says so.
    pub fn asks_again(&mut self, name: &str) -> bool {
        let is_overtaken = self.lookups.get_mut(name).is_some_and(|l| take(&mut l.is_overtaken));
        if is_overtaken {
            _ = self.jobs.send(Job::LookUp(name.into()));
        }
        is_overtaken
    }

    /// A worker here has claimed a name.
    pub fn announce_claim(
        &mut self,
        (name, worker, from): (String, WorkerId, Option<WorkerId>),
        renewals: u64,
        node: &mut Node,
    ) {
        let view = node.view().clone();
        view.members.keys().for_each(|&to| node.announce(to, &name, worker, from));
        match node.has_worker(worker) {
            true => {
                let status = ClaimStatus { renewals, doubts: 0 };
                let new = OwnClaim { name, from, status, was_doubted: false, challenger: None };
                self.claims.entry(worker).or_insert(new).from = from;
            }
            // It gave up waiting, and was released before it had the name.
            false => self.release(worker, Some(name)),
        }
    }

    /// It may have read the registry after it joined, and before a claim that was made in ignorance of it.
    pub fn announce_to_newcomer(&self, newcomer: NodeId, node: &mut Node) {
        for (&worker, OwnClaim { name, from, .. }) in &self.claims {
            node.announce(newcomer, name, worker, *from);
        }
    }

    /// Gives the workers here that may take the name to mean another, each beside that other.
    pub fn on_claimed(
        &mut self,
        name: &str,
        claimant: Option<WorkerId>,
        now: Time,
    ) -> Vec<(WorkerId, WorkerId)> {
        self.look_afresh(name, now);
        let known = self.known.get(name).map(|known| known.worker);
        let Some(other) = known.filter(|_| known != claimant) else {
            return Vec::new();
        };
        self.known.remove(name);
        let watchers = self.watched.iter().filter(|(_, peers)| peers.binary_search(&other).is_ok());
        watchers.map(|(&watcher, _)| (watcher, other)).collect()
    }

    pub fn found(&mut self, name: String, holder: Holder) {
        self.lookups.remove(&name);
        self.known.insert(name, holder);
    }

    /// Asks the members whether a worker has this name, although the registry knows of none.
    pub fn hear(&mut self, name: &str) {
        if self.in_hearing.insert(name.into()) {
            let subject = Subject::Worker { name: name.into(), besides: None, claimant: None };
            self.inbox.send(Input::Hear(subject, Asker::Calls(name.into(), boottime())));
        }
    }

    pub fn on_heard(&mut self, name: &str) {
        self.in_hearing.remove(name);
    }

    pub fn not_found(&mut self, name: &str, now: Time) {
        if let Some(Lookup { due, pause, .. }) = self.lookups.get_mut(name) {
            (*due, *pause) = (Some(now + *pause), (*pause * 2).min(SLOWEST_RETRY));
            // Names that nobody waits for any more would otherwise pile up.
            let stale = now.saturating_sub(SLOWEST_RETRY);
            self.lookups.retain(|_, lookup| lookup.due.is_none_or(|due| due > stale));
        }
    }

    /// Returns whether that is new.
    pub fn watch(&mut self, watcher: WorkerId, peer: WorkerId) -> bool {
        let peers = self.watched.entry(watcher).or_default();
        peers.binary_search(&peer).inspect_err(|&place| peers.insert(place, peer)).is_err()
    }

    /// Gives the workers that must be told.
    pub fn on_gone(&mut self, worker: WorkerId) -> Vec<WorkerId> {
        if !self.gone.insert(worker) {
            return Vec::new();
        }
        self.gone_in_order.push_back(worker);
        if self.gone_in_order.len() > GONE_REMEMBERED
            && let Some(oldest) = self.gone_in_order.pop_front()
        {
            self.gone.remove(&oldest);
        }
        self.known.retain(|_, holder| holder.worker != worker);
        let stop_watching = |(watcher, peers): (&WorkerId, &mut Vec<WorkerId>)| {
            peers.remove(peers.binary_search(&worker).ok()?);
            Some(*watcher)
        };
        self.watched.iter_mut().filter_map(stop_watching).collect()
    }

    /// Gives its workers that are being watched.
    pub fn on_node_gone(&mut self, node: NodeId, tidies_registry: bool) -> FxHashSet<WorkerId> {
        self.known.retain(|_, holder| holder.worker.node != node);
        self.lease.on_departure(boottime());
        if tidies_registry {
            _ = self.jobs.send(Job::ReleaseAllOn(node));
        }
        self.watched.values().flatten().filter(|peer| peer.node == node).copied().collect()
    }
}
