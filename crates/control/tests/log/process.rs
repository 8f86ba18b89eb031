//! One process: its part in the log, and its host unless it is an arbiter.

use std::collections::{BTreeMap, BTreeSet};

use moorings_control::{Config, Control, Halt, Outcome, Output, Refusal, Route};
use moorings_protocol::{
    Host, HostEvent, NodeId, Profile, Time,
    table::{FromLog, Op, OpId, ReadId, Table, names},
};

use crate::{
    judge::{Judge, Violation, generation_of},
    values::Values,
};

pub struct Process {
    pub profile: Profile,
    pub control: Control,
    pub host: Option<Host>,
    pub is_paused: bool,
    pub has_resigned: bool,
    /// It runs only once in this many steps.
    pub slowness: u64,
    pub inbox: Vec<(Route, Vec<u8>)>,
    /// When it next has something to do.
    pub due: Time,
    pub verdicts: Vec<Result<Outcome, Refusal>>,
    pub snapshots: usize,
    pub expulsions: usize,
    pub polls: usize,
    /// The peers for which its host has bytes.
    pub unwritten: BTreeSet<NodeId>,
    pub sought: Vec<(NodeId, u64)>,
    /// Each with the generation and the index that it must not fall short of.
    pub reads: Vec<(ReadId, u64, u64)>,
    pub claims: BTreeMap<OpId, String>,
    /// The names that it has been told are its workers'.
    pub confirmed: Vec<String>,
    pub values: Values,
    last_worker: u32,
    /// Stands for the host's table, which an arbiter lacks.
    table: Option<Table>,
}

impl Process {
    pub fn new(config: &Config, control: Control) -> Self {
        let profile = config.profile.clone();
        Self {
            host: (!config.is_arbiter).then(|| Host::new(config.settings.clone(), profile.clone())),
            profile,
            control,
            is_paused: false,
            has_resigned: false,
            slowness: 1,
            inbox: Vec::new(),
            due: Time::ZERO,
            verdicts: Vec::new(),
            snapshots: 0,
            expulsions: 0,
            polls: 0,
            unwritten: BTreeSet::new(),
            sought: Vec::new(),
            reads: Vec::new(),
            claims: BTreeMap::new(),
            confirmed: Vec::new(),
            values: Values::default(),
            last_worker: 0,
            table: None,
        }
    }

    pub fn id(&self) -> Option<NodeId> {
        Some(self.host.as_ref()?.node()?.id())
    }

    pub fn resign(&mut self, now: Time) {
        self.has_resigned = true;
        self.control.resign(now);
    }

    pub fn claim(&mut self, name: &str) {
        if let Some(host) = self.host.as_mut().filter(|host| host.node().is_some()) {
            self.last_worker += 1;
            let claim =
                names::Op::Claim { name: name.into(), worker: self.last_worker, from: None };
            self.claims.insert(host.submit(Op::Name(claim)), name.into());
            self.due = Time::ZERO;
        }
    }

    pub fn read(&mut self, judge: &Judge) {
        if let (Some(host), Some(table)) = (&mut self.host, &self.table) {
            let generation = generation_of(table);
            self.reads.push((host.read(), generation, judge.latest(generation)));
            self.due = Time::ZERO;
        }
    }

    /// Does all that is due, and returns the packets to send.
    pub fn work(&mut self, now: Time, judge: &mut Judge) -> Vec<(Route, Vec<u8>)> {
        for (route, packet) in std::mem::take(&mut self.inbox) {
            self.control.on_packet(now, route, &packet);
        }
        let mut packets = Vec::new();
        let mut is_first = true;
        while self.run_host(now, judge) | std::mem::take(&mut is_first) {
            self.polls += 1;
            for output in self.control.poll(now) {
                match output {
                    Output::Send(route, packet) => packets.push((route, packet)),
                    Output::Host(input) => is_first |= self.hand_over(now, input, judge),
                    Output::Done(_, verdict) => self.verdicts.push(verdict),
                    Output::Changed => {
                        let is_bad = matches!(self.control.status().halt, Some(Halt::BadEntry(_)));
                        judge.require(!is_bad, Violation::BadEntry);
                    }
                }
            }
        }
        if let (Some(id), Some(table)) = (self.control.voter_id(), self.control.table()) {
            judge.on_voter(table, id, self.profile.store);
        }
        let host_timer = self.host.as_ref().and_then(Host::next_tick);
        self.due = host_timer.into_iter().fold(self.control.next_timer(), Time::min);
        packets
    }

    /// Whether a host has been given it.
    fn hand_over(&mut self, now: Time, input: FromLog, judge: &mut Judge) -> bool {
        match (&input, &mut self.table) {
            (FromLog::Snapshot(new), table) => {
                judge.require(
                    table.as_ref().is_none_or(|old| old.index < new.index || new.departs_from(old)),
                    Violation::Gap,
                );
                judge.on_table(table.insert((**new).clone()));
                self.snapshots += 1;
            }
            (FromLog::Entry(index, entry), Some(table)) => {
                judge.on_entry(table, *index, entry);
                table.apply(*index, entry);
                if matches!(**entry, moorings_protocol::table::Entry::Roster(_)) {
                    judge.on_table(table);
                }
            }
            (FromLog::Entry(..), None) => judge.require(false, Violation::Gap),
            _ => {}
        }
        let Some(host) = &mut self.host else { return false };
        host.note_running(now);
        host.on_log(input);
        self.take_events(judge);
        true
    }

    /// Whether it had anything to tell the log.
    fn run_host(&mut self, now: Time, judge: &mut Judge) -> bool {
        let Some(host) = &mut self.host else { return false };
        host.note_running(now);
        host.tick(now);
        self.take_events(judge);
        let mut has_told = false;
        while let Some(message) = self.host.as_mut().and_then(Host::poll_log) {
            self.control.on_host(now, message);
            has_told = true;
        }
        has_told
    }

    pub fn take_events(&mut self, judge: &mut Judge) {
        let (Some(host), Some(table)) = (&mut self.host, &self.table) else { return };
        while let Some(event) = host.poll_event() {
            match event {
                HostEvent::Expelled => {
                    self.expulsions += 1;
                    self.values.pulls.clear();
                    self.claims.clear();
                    self.confirmed.clear();
                }
                HostEvent::Node(event) => self.values.on_event(host.node_mut(), event),
                HostEvent::Result(op, _) => self.confirmed.extend(self.claims.remove(&op)),
                HostEvent::Seek(view, nodes) => {
                    let store = |node| Some((node, view.profile_of(node)?.store));
                    self.sought.extend(nodes.into_iter().filter_map(store));
                }
                _ => {}
            }
        }
        for (_, generation, index) in self.reads.extract_if(.., |(read, ..)| host.has_read(*read)) {
            let may_be_lost = generation != generation_of(table);
            judge.require(table.index >= index || may_be_lost, Violation::StaleRead);
        }
        self.unwritten.extend(std::iter::from_fn(|| host.poll_transmit()));
    }
}
