//! A real [`Host`] with a minimal driver, and the log of a leader that needs no vote but its own.

use std::sync::Arc;

use moorings_protocol::{
    ClusterId, Event, Host, HostEvent, Node, NodeId, Settings, Time,
    table::{Entry, FromLog, Request, Sequencer, Table, ToLog},
};

use crate::profile;

/// Enough for a join, its view and its first beat, on a leader that rests between views.
const ROUNDS_TO_JOIN: u32 = 50;
const ROUND: Time = Time::from_millis(10);

#[derive(Clone, Debug, Hash)]
pub struct Log {
    pub table: Table,
    sequencer: Sequencer,
    settings: Settings,
}

impl Log {
    pub fn new(settings: &Settings) -> Self {
        let table = Table::new(ClusterId(1), settings);
        let sequencer = Sequencer::new(Time::ZERO, settings, &table);
        Self { table, sequencer, settings: settings.clone() }
    }

    /// Another leader takes over. It knows only the table.
    pub fn elect(&mut self, now: Time) {
        self.sequencer = Sequencer::new(now, &self.settings, &self.table);
    }

    pub fn hear(&mut self, now: Time, request: Request) {
        self.sequencer.on_request(now, &self.table, request);
    }

    /// Appends what is due, and returns it as a host is fed it.
    pub fn append(&mut self, now: Time) -> Vec<FromLog> {
        let entries = self.sequencer.poll(now, &self.table);
        let commit = |entry: Entry| {
            self.table.apply(self.table.index + 1, &entry);
            FromLog::Entry(self.table.index, Arc::new(entry))
        };
        entries.into_iter().map(commit).collect()
    }

    /// In the view, and not marked for expulsion.
    pub fn is_in_good_standing(&self, node: NodeId) -> bool {
        let is_marked = self.table.liveness.standing(node).is_some_and(|it| it.is_marked);
        self.table.view.members.contains_key(&node) && !is_marked
    }
}

#[derive(Clone, Debug, Hash)]
pub struct Station {
    pub host: Host,
    /// Until when it would answer its workers.
    pub lease_until: Time,
    pub expulsions: u32,
    /// What its node has said, oldest first.
    pub events: Vec<Event>,
}

impl Station {
    pub fn new(number: usize, settings: &Settings) -> Self {
        let host = Host::new(settings.clone(), profile(number));
        Self { host, lease_until: Time::ZERO, expulsions: 0, events: Vec::new() }
    }

    /// Stations that are nodes 1 to `count`, all in the latest view and with leases, and the time by then.
    pub fn joined(count: usize, settings: &Settings) -> (Vec<Self>, Log, Time) {
        let mut stations: Vec<_> = (1..=count).map(|n| Self::new(n, settings)).collect();
        let mut log = Log::new(settings);
        for now in (0..ROUNDS_TO_JOIN).map(|round| ROUND * round) {
            for station in &mut stations {
                station.tick(now);
                station.catch_up(&log);
                station.take_requests().into_iter().for_each(|request| log.hear(now, request));
            }
            if stations.iter().all(|station| station.lease_until > now) {
                return (stations, log, now);
            }
            log.append(now);
        }
        panic!("the hosts have not joined");
    }

    pub fn id(&self) -> Option<NodeId> {
        self.host.node().map(Node::id)
    }

    pub fn node_mut(&mut self) -> &mut Node {
        self.host.node_mut().expect("the host is a member")
    }

    /// Takes the host's events, and sets its time.
    pub fn tick(&mut self, now: Time) {
        self.take_events();
        self.host.note_running(now);
        self.host.tick(now);
        self.take_events();
    }

    pub fn feed(&mut self, input: FromLog) {
        self.host.on_log(input);
        self.take_events();
    }

    /// Gives it a snapshot, if it lacks any entry.
    pub fn catch_up(&mut self, log: &Log) {
        if self.host.table().is_none_or(|table| table.index < log.table.index) {
            self.feed(FromLog::Snapshot(Box::new(log.table.clone())));
        }
    }

    /// For a host that has caught up, since it also answers its reads.
    pub fn take_requests(&mut self) -> Vec<Request> {
        let mut requests = Vec::new();
        while let Some(output) = self.host.poll_log() {
            match output {
                ToLog::Request(request) => requests.push(request),
                ToLog::Read(read) => self.feed(FromLog::Read(read)),
                ToLog::CatchUp => {}
            }
        }
        requests
    }

    pub fn take_events(&mut self) {
        while let Some(event) = self.host.poll_event() {
            match event {
                HostEvent::Node(event) => self.events.push(event),
                HostEvent::LeaseUntil(until) => self.lease_until = until,
                HostEvent::Expelled => {
                    (self.lease_until, self.expulsions) = (Time::ZERO, self.expulsions + 1);
                }
                HostEvent::Seek(_, all) => all.into_iter().for_each(|n| self.host.on_reached(n)),
                HostEvent::Mismatch(why) => panic!("every host has the same settings: {why}"),
                _ => {}
            }
        }
        while self.host.poll_transmit().is_some() {}
    }
}
