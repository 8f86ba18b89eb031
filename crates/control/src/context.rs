//! What every part may use: this node's own facts, its copy of the log, and the way out.

use std::{collections::BTreeMap, time::Duration};

use moorings_protocol::{
    Flaw, Profile, Settings, Time,
    table::{
        FromLog, Table,
        roster::{Generation, Roster},
    },
};

use crate::{
    Halt, Outcome, Refusal,
    packet::{Body, Here, Kin, LatestMembers, Lead, Packet, Record, Terms, encode},
    replica::Replica,
};

/// A packet names this many generations, and for a while any since that of a node which is further behind.
const GENERATIONS_NAMED: usize = 8;
const NAME_MORE_FOR: Duration = Duration::from_secs(10);
/// A node with no leader asks for the cluster's nodes three times in this long.
const FREE_AFTER: Duration = Duration::from_millis(1500);

#[derive(Clone, Debug)]
pub struct Config {
    pub profile: Profile,
    pub is_arbiter: bool,
    /// As `host:port`. They may include this node's own.
    pub join: Vec<String>,
    pub settings: Settings,
    /// Random. The ids of clusters and generations come from it, and the timing of elections.
    pub seed: u64,
    /// When this process started, since 1970.
    pub started_at: Duration,
    /// What earlier processes at this place had from [`crate::Control::outlived_generation`].
    pub outlived: Vec<u64>,
    /// The last that they had from [`crate::Control::shared_founding`].
    pub last_founded_at: Option<Duration>,
    /// The last that they had from [`crate::Control::latest_members`].
    pub latest_members: Option<LatestMembers>,
}

/// The way to another process.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Route {
    /// The connection that this process dials to that `host:port`, when it first has something to
    /// send. What comes back along it has the same route.
    Address(String),
    /// Back along a connection that another process has dialled. The driver never repeats a number.
    Caller(u64),
}

impl Route {
    pub(crate) fn to(profile: &Profile) -> Self {
        Self::Address(profile.address.clone())
    }
}

#[derive(Debug)]
pub enum Output {
    /// It may be dropped.
    Send(Route, Vec<u8>),
    Host(FromLog),
    /// The command with this number has ended.
    Done(u64, Result<Outcome, Refusal>),
    /// The status may be different.
    Changed,
}

pub struct Context {
    pub config: Config,
    pub now: Time,
    /// None until this node has a cluster.
    pub replica: Option<Replica>,
    pub lead: Option<Lead>,
    /// The last of its generations that it has heard a later one of.
    pub superseded: Option<u64>,
    /// Its table names it, or once did.
    pub belongs: bool,
    /// Until then it has lately had a leader, or heard from a node that belongs to its cluster.
    bound_until: Time,
    /// The join addresses at which it has met a cluster that was founded after its own, and whether that
    /// ever had several nodes. It invites nobody there, unless that was a lone node and its own
    /// cluster has several voters, and a leader.
    pub ceded: BTreeMap<Route, bool>,
    /// The earliest fork that a node has lately been heard from behind, and until when packets go back to that.
    laggard: Option<(u64, Time)>,
    pub is_stopping: bool,
    pub halt: Option<Halt>,
    pub outputs: Vec<Output>,
    random: u64,
}

impl Context {
    pub fn new(now: Time, config: Config) -> Self {
        let random = config.seed;
        Self {
            config,
            now,
            replica: None,
            lead: None,
            superseded: None,
            belongs: false,
            bound_until: Time::ZERO,
            ceded: BTreeMap::new(),
            laggard: None,
            is_stopping: false,
            halt: None,
            outputs: Vec::new(),
            random,
        }
    }

    pub fn me(&self) -> u64 {
        self.config.profile.store
    }

    pub fn table(&self) -> Option<&Table> {
        self.replica.as_ref().map(|replica| &replica.table)
    }

    pub fn roster(&self) -> Option<&Roster> {
        self.table().map(|table| &table.roster)
    }

    pub fn applied(&self) -> Option<u64> {
        self.table().map(|table| table.index)
    }

    pub fn terms(&self) -> Terms {
        Terms::of(&self.config.settings)
    }

    /// The way to the leader, if it is short enough that others may follow this node.
    pub fn offered_lead(&self) -> Option<Lead> {
        self.lead.filter(|lead| lead.hops <= 1)
    }

    pub fn random(&mut self) -> u64 {
        self.random = self.random.wrapping_add(0x9e37_79b9_7f4a_7c15);
        mix(self.random)
    }

    /// Whether it has no cluster, or only a copy of the table of one that it never joined and no longer hears.
    pub fn is_free(&self) -> bool {
        self.replica.is_none()
            || !self.belongs && self.lead.is_none() && self.bound_until <= self.now
    }

    pub fn note_cluster_lives(&mut self) {
        self.bound_until = self.now + FREE_AFTER;
    }

    /// Whether this node has applied entries that a recovery on the way to the sender's generation has lost.
    pub fn is_beyond(&self, kin: Kin) -> bool {
        matches!(kin, Kin::Newer { fork, .. } if self.is_lost(self.applied(), fork))
    }

    pub fn is_lost(&self, applied: Option<u64>, fork: u64) -> bool {
        applied > Some(fork) && !self.config.settings.has(Flaw::FollowAnyFork)
    }

    pub fn note_laggard(&mut self, fork: u64) {
        if self.laggard.is_none_or(|(earliest, until)| fork <= earliest || until <= self.now) {
            self.laggard = Some((fork, self.now + NAME_MORE_FOR));
        }
    }

    fn line(&self, Roster { generations: all, .. }: &Roster) -> Vec<Generation> {
        let mut first = all.len().saturating_sub(GENERATIONS_NAMED);
        if let Some((fork, _)) = self.laggard.filter(|(_, until)| self.now < *until) {
            first = first.min(all.partition_point(|it| it.fork < fork).saturating_sub(1));
        }
        all[first..].to_vec()
    }

    pub fn send(&mut self, route: Route, body: Body) {
        let lineage = self.table().map(|it| (it.view.cluster, self.line(&it.roster)));
        self.outputs.push(Output::Send(route, encode(&Packet { from: self.me(), lineage, body })));
    }

    pub fn is_alone(&self) -> bool {
        self.table().is_some_and(|table| {
            let nodes = table.view.known().map(|(_, profile)| profile);
            table.liveness.strays().is_empty()
                && nodes.chain(table.roster.arbiters.values()).all(|it| it.store == self.me())
        })
    }

    pub fn send_here(&mut self, route: Route, wants_answer: bool) {
        let (terms, lead) = (self.terms(), self.offered_lead());
        let applied = self.applied().unwrap_or(0);
        let belongs = self.belongs;
        let founded_at = self.roster().map(|roster| roster.founded_at);
        let is_alone = self.is_alone();
        let outranks_one =
            self.lead.is_some() && self.roster().is_some_and(|it| it.voting().count() > 1);
        let invites = self.ceded.get(&route).is_none_or(|had_several| !had_several && outranks_one);
        let here =
            Here { wants_answer, invites, belongs, is_alone, founded_at, terms, applied, lead };
        self.send(route, Body::Here(here));
    }

    /// Applies the next committed entry, and hands it to the host.
    pub fn apply(&mut self, record: Record) {
        let Some(replica) = self.replica.as_mut().filter(|_| self.halt.is_none()) else { return };
        let index = replica.table.index + 1;
        match replica.apply(record, &self.config.settings) {
            Some(entry) => self.outputs.push(Output::Host(FromLog::Entry(index, entry))),
            None => self.halt = Some(Halt::BadEntry(index)),
        }
    }

    /// Takes a table in place of every entry up to its index. `term` is that of the last.
    pub fn install(&mut self, table: Table, term: u64) {
        self.outputs.push(Output::Host(FromLog::Snapshot(Box::new(table.clone()))));
        self.replica = Some(Replica::new(table, term));
    }
}

/// SplitMix64's scrambler.
pub fn mix(mut x: u64) -> u64 {
    x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ (x >> 31)
}
