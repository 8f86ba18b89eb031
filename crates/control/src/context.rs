//! What every part may use: this node's own facts, its copy of the log, and the way out.

use moorings_protocol::{
    Profile, Settings, Time,
    table::{FromLog, Table, roster::Roster},
};

use crate::{
    Halt, Outcome, Refusal,
    packet::{Body, Here, Lead, Packet, Record, Terms, encode},
    replica::Replica,
};

#[derive(Clone, Debug)]
pub struct Config {
    pub profile: Profile,
    pub is_arbiter: bool,
    /// As `host:port`. They may include this node's own.
    pub join: Vec<String>,
    pub settings: Settings,
    /// Random. The ids of clusters and generations come from it, and the timing of elections.
    pub seed: u64,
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

    pub fn send(&mut self, route: Route, body: Body) {
        let lineage = self.table().map(|it| (it.view.cluster, it.roster.generations.clone()));
        self.outputs.push(Output::Send(route, encode(&Packet { from: self.me(), lineage, body })));
    }

    pub fn send_here(&mut self, route: Route, wants_answer: bool) {
        let (terms, lead) = (self.terms(), self.offered_lead());
        let applied = self.applied().unwrap_or(0);
        self.send(route, Body::Here(Here { wants_answer, terms, applied, lead }));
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
