//! Hearings: putting a question about a name to every member, over the links.
//!
//! A registry that has gone back looks sound to whoever never saw what it lost. So before a node
//! answers from the registry it hears the members, and before it confirms a change it has them note
//! how far the registry has got. [`tally`] says when enough have been heard.
//!
//! Invariant: every word is given after its hearing began, and a hearing ends once, unless this node's
//! membership ends first. It never waits for a member that the protocol takes for silent.

mod departures;
mod tally;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, mpsc},
    time::Duration,
};

use moorings_ipc::Failure;
use moorings_protocol::{
    Host, NodeId, Seen, Time, View, WorkerId,
    published::{News, PastNames, Sighting},
};
use moorings_transport::{Consulted, Lane, Transport};
use serde::{Deserialize, Serialize};

pub use self::tally::Heard;
use self::{
    departures::Departures,
    tally::{Tally, Word},
};
use crate::{calls::CallKey, past_claims::PastClaims, peers, workers::Workers};

/// Members that are well have answered by then. The rest are tried, in case their nodes have ended.
const CONSULT_AFTER: Duration = Duration::from_millis(100);

const EDITIONS_PER_WORD: usize = 512;

#[derive(Clone, Serialize, Deserialize)]
pub enum Subject {
    /// Which confirmed editions of this published name are kept.
    Published(String),
    /// The same, of all that start so.
    AllPublished(String),
    /// Which worker has this name, besides the one that the registry gives it to. The members also
    /// note that the claimant may have it from now on.
    Worker { name: String, besides: Option<WorkerId>, claimant: Option<WorkerId> },
    /// The members note that the asker has renewed its lease so often, and what it found of published names before.
    Renewals(u64, Vec<News>),
    /// The members note that a claim with this number is final, and who has lost the name by it.
    Claim { number: u64, replaced: Vec<WorkerId> },
    /// Only who is there, which shows whether the asker may have joined on an old registry.
    Presence,
}

impl Subject {
    /// The members are told something, and not asked.
    fn is_news(&self) -> bool {
        matches!(self, Self::Renewals(..) | Self::Claim { .. })
    }
}

pub enum Asker {
    /// A job of `Publications`.
    Job(u64),
    /// The calls for this worker's name that were made by then, by the host's clock.
    Calls(String, Duration),
    /// A call that fails so, if the asker's view can be trusted.
    Expiry(CallKey, Failure),
    Thread(mpsc::Sender<Heard>),
}

#[derive(Serialize, Deserialize)]
enum Aside {
    Ask {
        hearing: u64,
        subject: Subject,
        after: Option<Sighting>,
    },
    Answer {
        hearing: u64,
        word: Word,
    },
    /// No part of a hearing: the sender wants to pull, and can't dial the receiver.
    DialMe(Lane),
}

struct Hearing {
    subject: Subject,
    asker: Asker,
    tally: Tally,
    consult_at: Option<Time>,
}

pub struct Hearings {
    pub past_claims: PastClaims,
    pub past_names: PastNames,
    pub departures: Departures,
    transport: Arc<Transport>,
    open: BTreeMap<u64, Hearing>,
    last: u64,
    /// The name that each worker of another node has, or may have.
    hearsay: BTreeMap<WorkerId, String>,
    /// Members and absent keepers whose processes have been found to have ended, since the last view.
    ended: BTreeSet<NodeId>,
    consulting: BTreeSet<NodeId>,
    /// The members when none was last missed, or else all that this node's first view named.
    former: Vec<NodeId>,
}

impl Hearings {
    pub fn new(transport: Arc<Transport>) -> Self {
        let (past_claims, past_names, open, last, hearsay, ended, consulting, former) =
            Default::default();
        let departures = Departures::default();
        Self {
            past_claims,
            past_names,
            departures,
            transport,
            open,
            last,
            hearsay,
            ended,
            consulting,
            former,
        }
    }

    pub fn is_waiting(&self) -> bool {
        !self.open.is_empty()
    }

    pub fn begin(
        &mut self,
        (mut subject, asker): (Subject, Asker),
        host: &mut Host,
        workers: &Workers,
        now: Time,
    ) {
        let Some(node) = host.node() else { return };
        if let Subject::Worker { claimant, .. } = &mut subject {
            // The members have heard that it has gone, and would never forget it.
            claimant.take_if(|worker| !node.has_worker(*worker));
        }
        self.remember(&subject, host);
        let (me, mut tally) = (node.id(), Tally::new(node.view().clone(), self.former.clone()));
        let mut after = None;
        loop {
            after = tally.count(me, self.word(&subject, after, host, workers));
            if after.is_none() {
                break;
            }
        }
        self.last += 1;
        let ask = Aside::Ask { hearing: self.last, subject: subject.clone(), after: None };
        for member in tally.unheard().collect::<Vec<_>>() {
            // A question is put again and again, so it would fill the link to a silent member.
            if subject.is_news() || !host.health().unheard.contains(&member) {
                send(host, member, &ask);
            } else {
                tally.give_up_on(member);
            }
        }
        let consult_at = Some(now + CONSULT_AFTER);
        self.open.insert(self.last, Hearing { subject, asker, tally, consult_at });
    }

    pub fn on_aside(&mut self, from: NodeId, bytes: &[u8], host: &mut Host, workers: &Workers) {
        self.ended.remove(&from);
        match postcard::from_bytes(bytes) {
            Ok(Aside::Ask { hearing, subject, after }) => {
                match &subject {
                    Subject::Worker { name, claimant: Some(worker), .. } => {
                        self.hearsay.insert(*worker, name.clone());
                    }
                    Subject::Renewals(count, _) => host.note_renewals(from, *count),
                    _ => {}
                }
                self.remember(&subject, host);
                let word = self.word(&subject, after, host, workers);
                send(host, from, &Aside::Answer { hearing, word });
            }
            Ok(Aside::DialMe(lane)) => {
                let puller = peers::among(&[from], host);
                puller.into_iter().for_each(|puller| self.transport.dial_puller(puller, lane));
            }
            Ok(Aside::Answer { hearing, word }) => {
                if host.node().is_some_and(|node| node.view().number < word.view) {
                    host.catch_up();
                }
                let Some(Hearing { subject, tally, .. }) = self.open.get_mut(&hearing) else {
                    return;
                };
                if let after @ Some(_) = tally.count(from, word) {
                    send(host, from, &Aside::Ask { hearing, subject: subject.clone(), after });
                }
            }
            Err(_) => {}
        }
    }

    /// The hearings that are over.
    pub fn conclude(&mut self, host: &Host, now: Time) -> Vec<(Asker, Heard)> {
        let Some(node) = host.node() else { return Vec::new() };
        let is_out = |member| {
            host.health().unheard.contains(&member)
                || self.ended.contains(&member)
                || node.view().has_expelled(member)
        };
        let (mut over, mut missed) = (Vec::new(), BTreeSet::new());
        for (&number, Hearing { subject, tally, consult_at, .. }) in &mut self.open {
            let is_complete = tally.is_complete(subject, &self.ended);
            let is_over = is_complete || tally.awaited().all(is_out);
            if is_over && !is_complete || consult_at.take_if(|at| *at <= now).is_some() {
                missed.extend(tally.unheard().chain(node.view().absent.keys().copied()));
            }
            over.extend(is_over.then_some(number));
        }
        for other in &missed - &self.ended {
            if let Some(profile) = node.view().profile_of(other)
                && self.consulting.insert(other)
            {
                self.transport.consult(profile.address.clone());
            }
        }
        let end = |number| {
            let hearing = self.open.remove(&number).expect("it was there a moment ago");
            (hearing.asker, hearing.tally.into_heard(&hearing.subject, &self.ended))
        };
        over.into_iter().map(end).collect()
    }

    pub fn on_consulted(&mut self, address: &str, outcome: &Consulted, view: &View) {
        let is_there = |node: &NodeId| view.profile_of(*node).is_none_or(|p| p.address == address);
        for node in Vec::from_iter(self.consulting.iter().copied().filter(is_there)) {
            self.consulting.remove(&node);
            let has_ended = match outcome {
                Consulted::Nobody => true,
                Consulted::Answer(bytes) => postcard::from_bytes::<Seen>(bytes)
                    .is_ok_and(|seen| view.profile_of(node).is_some_and(|p| p.store != seen.store)),
                Consulted::Silent => false,
            };
            self.ended.extend(has_ended.then_some(node));
        }
    }

    pub fn on_view(&mut self, view: &View) {
        self.ended.clear();
        self.forget_former_members(view);
        self.hearsay.retain(|worker, _| !view.has_expelled(worker.node));
    }

    /// Only once no keeper is absent, and each member has renewed since the last node went. One that
    /// knew of a lost change would have stalled instead.
    pub fn forget_former_members(&mut self, view: &View) {
        if view.absent.is_empty() && self.departures.is_empty() || self.former.is_empty() {
            self.former = tally::by_address(view, view.members.keys().chain(view.absent.keys()));
        }
    }

    /// Another node's worker has taken this name.
    pub fn on_claimed(&mut self, name: &str, worker: WorkerId) {
        self.hearsay.insert(worker, name.into());
    }

    /// The worker has gone, or has lost its name.
    pub fn forget(&mut self, worker: WorkerId) {
        self.hearsay.remove(&worker);
    }

    /// This node's membership has ended.
    pub fn forget_all(&mut self) {
        let past_claims = std::mem::take(&mut self.past_claims);
        let past_names = std::mem::take(&mut self.past_names);
        *self =
            Self { past_claims, past_names, last: self.last, ..Self::new(self.transport.clone()) };
    }

    /// Notes what a restore must not undo.
    fn remember(&mut self, subject: &Subject, host: &Host) {
        let view = host.node().expect("only a member asks, or is asked").view();
        match subject {
            Subject::Claim { number, replaced } => self.past_claims.note(*number, replaced),
            Subject::Renewals(_, news) => {
                self.past_names.note(news.iter().map(|it| it.clone().as_heard_in(view)))
            }
            _ => {}
        }
    }

    fn word(
        &self,
        subject: &Subject,
        after: Option<Sighting>,
        host: &Host,
        workers: &Workers,
    ) -> Word {
        let node = host.node().expect("only a member asks, or is asked");
        let strangers = host.strangers();
        let mut word = Word { view: node.view().number, strangers, ..Word::default() };
        match subject {
            Subject::Published(start) | Subject::AllPublished(start) => {
                (word.departures, word.former) = (self.departures.pending(), self.former.clone());
                word.restored_at = self.past_names.restored_in(word.view);
                word.leases = host.told_leases().clone();
                word.leases.extend(host.seen().leases.remove_entry(&node.id()));
                let is_wanted = |it: &&Sighting| match subject {
                    Subject::Published(name) => it.name == *name,
                    _ => it.name.starts_with(start),
                };
                let mut kept = node.sightings(start, after).take_while(is_wanted);
                word.editions = kept.by_ref().take(EDITIONS_PER_WORD).cloned().collect();
                word.has_more = kept.next().is_some();
            }
            Subject::Worker { name, besides, .. } => {
                let own = workers.members().filter(|(_, own, _)| *own == Some(name));
                let others = self.hearsay.iter().filter(|(_, said)| *said == name);
                word.workers = own.map(|it| it.0).chain(others.map(|it| *it.0)).collect();
                word.workers.retain(|worker| Some(*worker) != *besides);
                word.departures = self.departures.pending();
            }
            Subject::Renewals(..) | Subject::Claim { .. } | Subject::Presence => {}
        }
        word
    }
}

/// Not of one that is unheard, on whose link the requests would only pile up.
pub fn ask_to_dial(host: &mut Host, source: NodeId, lane: Lane) {
    let is_member = host.node().is_some_and(|node| node.view().members.contains_key(&source));
    if is_member && !host.health().unheard.contains(&source) {
        send(host, source, &Aside::DialMe(lane));
    }
}

fn send(host: &mut Host, to: NodeId, aside: &Aside) {
    host.send_aside(to, postcard::to_stdvec(aside).expect("an aside is plain data"));
}
