//! Real hosts that join, renew and are expelled through a real leader, on a clock that moves in coarse ticks.
//!
//! Between any two ticks a host can be paused or cut off, the leader can stop or be replaced, and a host's
//! requests can be held up. Each fault lasts for any number of ticks, or for ever.

use std::time::Duration;

use moorings_protocol::{Flaw, NodeId, Time, table::Request, wire};

use crate::{Log, Model, Station, Violation, profile, settings, shared::Shared};

const TICK: Duration = Duration::from_secs(3);

/// Each host renews, and the leader beats, once in a round.
const ROUND: Duration = Duration::from_millis(500);

/// 30 s in which a host was paused or cut off, or the leader was out.
const TICKS_TO_DESERVE_EXPULSION: u8 = 10;

/// By then a silent host has been expelled, if nothing else was wrong.
const TICKS_TO_BE_EXPELLED: u8 = 12;

/// The bounds of a search.
#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct LeaseFaults {
    /// How long the run lasts.
    pub ticks: u8,
    /// Pauses and cuts begin before this tick. They end at any time.
    pub begin_before: u8,
    pub pauses: u8,
    pub cuts: u8,
    pub outages: u8,
    pub elections: u8,
    /// Requests that the leader hears again, at any later time.
    pub late_requests: u8,
}

#[derive(Clone, Hash)]
pub struct Leases {
    clients: Vec<Client>,
    log: Shared<Log>,
    now: Time,
    tick: u8,
    left: LeaseFaults,
    is_down: bool,
    late: Vec<Request>,
}

#[derive(Clone, Hash)]
struct Client {
    station: Shared<Station>,
    state: State,
    /// Its next requests are kept for later.
    is_copied: bool,
    /// Ticks in a row in which it could not renew, and those of them in which that was its own fault.
    unheard_ticks: u8,
    silent_ticks: u8,
    /// It has had so many, and has not since had a whole tick in which to act on that.
    deserves_expulsion: bool,
    /// The latest silent ticks in a row in which the leader and another host ran.
    plainly_silent_ticks: u8,
    healthy_ticks: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum State {
    Running,
    Paused,
    CutOff,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum LeaseStep {
    Tick,
    Pause(usize),
    CutOff(usize),
    Return(usize),
    BeginOutage,
    EndOutage,
    Elect,
    CopyRequests(usize),
    RepeatRequests,
}

impl Leases {
    /// Hosts that are already members.
    pub fn joined(hosts: usize, faults: LeaseFaults, flaw: Option<Flaw>) -> Self {
        let (stations, log, now) = Station::joined(hosts, &settings(flaw));
        Self::new(stations, log, now, faults)
    }

    /// Hosts that start at the same moment, in a cluster that has just been founded.
    pub fn founding(hosts: usize, faults: LeaseFaults, flaw: Option<Flaw>) -> Self {
        let stations = (1..=hosts).map(|n| Station::new(n, &settings(flaw))).collect();
        Self::new(stations, Log::new(&settings(flaw)), Time::ZERO, faults)
    }

    fn new(stations: Vec<Station>, log: Log, now: Time, left: LeaseFaults) -> Self {
        let clients = stations.into_iter().map(|station| Client {
            station: Shared::new(station),
            state: State::Running,
            is_copied: false,
            unheard_ticks: 0,
            silent_ticks: 0,
            deserves_expulsion: false,
            plainly_silent_ticks: 0,
            healthy_ticks: 0,
        });
        let (clients, log) = (clients.collect(), Shared::new(log));
        Self { clients, log, now, tick: 0, left, is_down: false, late: Vec::new() }
    }

    /// Each member, with the host that has that membership, whether or not it knows yet.
    fn members(&self) -> Vec<(NodeId, usize)> {
        let host = |store| (0..self.clients.len()).find(|n| profile(n + 1).store == store);
        let members = self.log.table.view.members.iter();
        members.filter_map(|(node, it)| Some((*node, host(it.profile.store)?))).collect()
    }

    fn advance(&mut self) -> Result<(), Violation> {
        self.tick += 1;
        let is_watched = !self.is_down
            && self.clients.iter().any(|it| it.healthy_ticks > 0 && it.state == State::Running);
        for client in &mut self.clients {
            let is_silent = client.state != State::Running;
            let count = |ticks: u8, goes_on: bool| if goes_on { ticks + 1 } else { 0 };
            let is_unheard = is_silent || self.is_down;
            client.unheard_ticks = count(client.unheard_ticks, is_unheard);
            client.silent_ticks =
                if is_unheard { client.silent_ticks + u8::from(is_silent) } else { 0 };
            client.plainly_silent_ticks =
                count(client.plainly_silent_ticks, is_silent && is_watched);
            client.healthy_ticks = count(client.healthy_ticks, !is_unheard).min(2);
            client.deserves_expulsion &= client.healthy_ticks < 2;
            client.deserves_expulsion |= client.silent_ticks >= TICKS_TO_DESERVE_EXPULSION;
        }
        let end = self.now + TICK;
        while self.now < end {
            self.now += ROUND;
            self.run_round()?;
        }
        let is_due =
            |index: usize| self.clients[index].plainly_silent_ticks >= TICKS_TO_BE_EXPELLED;
        match self.members().into_iter().find(|(_, index)| is_due(*index)) {
            Some((node, _)) => Err(format!("{node} is silent, and is not expelled")),
            None => Ok(()),
        }
    }

    fn run_round(&mut self) -> Result<(), Violation> {
        let (now, members) = (self.now, self.members());
        for client in self.clients.iter_mut().filter(|it| it.state != State::Paused) {
            client.station.edit(|station| station.tick(now));
        }
        self.carry_frames();
        // A second exchange carries what the first has led to.
        for _ in 0..2 * u8::from(!self.is_down) {
            for client in self.clients.iter_mut().filter(|it| it.state == State::Running) {
                let requests = client.station.edit(|station| {
                    station.catch_up(&self.log);
                    station.take_requests()
                });
                if !requests.is_empty() && std::mem::take(&mut client.is_copied) {
                    self.late = requests.clone();
                }
                self.log.edit(|log| requests.into_iter().for_each(|it| log.hear(now, it)));
            }
            for entry in self.log.edit(|log| log.append(now)) {
                for client in self.clients.iter_mut().filter(|it| it.state == State::Running) {
                    client.station.edit(|station| station.feed(entry.clone()));
                }
            }
        }
        for (node, index) in members {
            let Client { station, deserves_expulsion, silent_ticks, .. } = &self.clients[index];
            let has_ended = station.expulsions > 0 && station.id().is_none_or(|id| id > node);
            if (has_ended || !self.log.is_in_good_standing(node)) && !deserves_expulsion {
                return Err(format!(
                    "{node} is expelled after {:?}",
                    TICK * (*silent_ticks).into()
                ));
            }
        }
        self.check()
    }

    fn carry_frames(&mut self) {
        let running = self.clients.iter().enumerate().filter(|(_, it)| it.state == State::Running);
        let nodes = Vec::from_iter(running.filter_map(|(n, it)| Some((n, it.station.id()?))));
        for (&(writer, from), &(reader, to)) in
            nodes.iter().flat_map(|a| nodes.iter().map(move |b| (a, b)))
        {
            let bytes = self.clients[writer].station.host.unwritten(to).to_vec();
            let mut rest = &bytes[..];
            while let Ok(Some((frame, length))) = wire::decode(rest) {
                self.clients[writer].station.edit(|station| station.host.wrote(to, length));
                self.clients[reader].station.edit(|station| _ = station.host.receive(from, frame));
                rest = &rest[length..];
            }
        }
    }
}

impl Model for Leases {
    type Step = LeaseStep;

    fn owed_steps(&self) -> Vec<LeaseStep> {
        (self.tick < self.left.ticks).then_some(LeaseStep::Tick).into_iter().collect()
    }

    fn optional_steps(&self) -> Vec<LeaseStep> {
        let left = self.left;
        let mut steps = vec![
            (!self.is_down && left.outages > 0, LeaseStep::BeginOutage),
            (self.is_down, LeaseStep::EndOutage),
            (!self.is_down && left.elections > 0, LeaseStep::Elect),
            (!self.is_down && !self.late.is_empty(), LeaseStep::RepeatRequests),
        ];
        for (index, client) in self.clients.iter().enumerate() {
            let is_running = client.state == State::Running;
            let may_begin = is_running && self.tick < left.begin_before;
            steps.extend([
                (may_begin && left.pauses > 0, LeaseStep::Pause(index)),
                (may_begin && left.cuts > 0, LeaseStep::CutOff(index)),
                (may_begin && left.late_requests > 0, LeaseStep::CopyRequests(index)),
                (!is_running, LeaseStep::Return(index)),
            ]);
        }
        steps
            .into_iter()
            .filter(|step| step.0 && self.tick < left.ticks)
            .map(|step| step.1)
            .collect()
    }

    fn take(&mut self, step: &LeaseStep) -> Result<(), Violation> {
        let (now, left) = (self.now, &mut self.left);
        match *step {
            LeaseStep::Tick => self.advance()?,
            LeaseStep::Pause(index) => {
                (self.clients[index].state, left.pauses) = (State::Paused, left.pauses - 1);
            }
            LeaseStep::CutOff(index) => {
                (self.clients[index].state, left.cuts) = (State::CutOff, left.cuts - 1);
            }
            LeaseStep::Return(index) => self.clients[index].state = State::Running,
            LeaseStep::BeginOutage => (self.is_down, left.outages) = (true, left.outages - 1),
            LeaseStep::EndOutage => self.is_down = false,
            LeaseStep::Elect => {
                left.elections -= 1;
                self.log.edit(|log| log.elect(now));
            }
            LeaseStep::CopyRequests(index) => {
                (self.clients[index].is_copied, left.late_requests) =
                    (true, left.late_requests - 1);
            }
            LeaseStep::RepeatRequests => {
                let late = std::mem::take(&mut self.late);
                self.log.edit(|log| late.into_iter().for_each(|request| log.hear(now, request)));
            }
        }
        Ok(())
    }

    fn check(&self) -> Result<(), Violation> {
        for station in self.clients.iter().map(|client| &client.station) {
            if let Some(id) = station.id().filter(|_| station.lease_until > self.now)
                && !self.log.is_in_good_standing(id)
            {
                return Err(format!("{id} is expelled while its lease is valid"));
            }
        }
        Ok(())
    }

    fn check_at_rest(&self) -> Result<Option<LeaseStep>, Violation> {
        for (index, client) in self.clients.iter().enumerate().filter(|(_, c)| c.healthy_ticks > 1)
        {
            if client.station.lease_until + ROUND * 2 < self.now + settings(None).expel_after {
                return Err(format!("host {index} is healthy, and has no new lease"));
            }
        }
        Ok(None)
    }

    fn describe(&self, step: &LeaseStep) -> String {
        format!("{step:?} at {:?}", self.now)
    }
}
