//! Whatever needs a clock or a link, through the real [`Host`](moorings_protocol::Host). This file has
//! the small cluster that the tests drive.

mod deaths;
mod deputies;
mod early_repair;
mod freezes;
mod inventories;
mod joins;
mod links;
mod log;
mod many;
mod names;
mod newcomers;
mod racks;
mod recoveries;
mod restarts;
mod silent_backups;
mod slices;
mod station;
mod stops;
mod stranding;
mod streams;
mod time;
mod undone_drains;
mod unreachable_owner;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use moorings_protocol::{
    CallId, Change, Event, Flaw, Group, Handle, LinkError, Message, Mismatch, NodeId, Objection,
    Outcome, Profile, Reason, Settings, Silence, Ticket, TicketId, TicketKind, Time, ValueId, View,
    WorkerId,
    table::{FromLog, Request},
    wire,
};

use crate::{log::Log, station::Station};

const STEP: Duration = Duration::from_millis(25);

fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// Evenly spread through a second, so that renewals and beats fall at any time in a scene.
fn offsets(count: u32) -> impl Iterator<Item = Duration> + Clone {
    (0..count).map(move |n| STEP * (40 * n / count))
}

/// Host 0 is node 1, and so on.
struct Hosts {
    all: Vec<Station>,
    settings: Settings,
    log: Log,
    now: Time,
    paused: BTreeSet<usize>,
    /// Writers and readers between which no bytes move.
    stalled: BTreeSet<(usize, usize)>,
    cut_from_log: BTreeSet<usize>,
    /// The sources of each pull of each host.
    pulls: BTreeMap<(usize, ValueId), Vec<NodeId>>,
    are_pulls_held: bool,
}

impl Hosts {
    fn new(count: usize) -> Self {
        Self::with(count, &Settings::default())
    }

    fn with(count: usize, settings: &Settings) -> Self {
        Self::in_racks(&vec![None; count], settings)
    }

    fn in_racks(racks: &[Option<&str>], settings: &Settings) -> Self {
        let (all, now, paused, stalled, cut_from_log, pulls, are_pulls_held) = Default::default();
        let (log, settings) = (Log::new(settings), settings.clone());
        let mut hosts =
            Self { all, settings, log, now, paused, stalled, cut_from_log, pulls, are_pulls_held };
        for (index, rack) in racks.iter().enumerate() {
            hosts.start(Profile { rack: rack.map(str::to_owned), ..profile(index) });
            hosts.run(STEP * 2);
            // The leader of a larger cluster rests longer between views.
            (0..index / 12).for_each(|_| hosts.run(STEP * 4));
            hosts.all[index].node_mut().add_worker();
        }
        hosts.run(seconds(1));
        hosts
    }

    /// Gives the index of the new process.
    fn start(&mut self, profile: Profile) -> usize {
        self.all.push(Station::new(profile, &self.settings));
        self.all.len() - 1
    }

    /// There is no leader for so long, and then a new one.
    fn elect(&mut self, after: Duration) {
        self.log.is_down = true;
        self.run(after);
        self.log.begin_term(self.now);
        let told = (0..self.all.len()).filter(|n| !self.cut_from_log.contains(n));
        told.for_each(|index| self.all[index].hear(FromLog::Leader));
    }

    /// The leader is paused for so long, and then finds all that was sent to it.
    fn pause_leader(&mut self, duration: Duration) {
        self.log.waiting = Some(Vec::new());
        self.run(duration);
        self.log.resume(self.now);
    }

    fn run(&mut self, duration: Duration) {
        let awake: Vec<usize> = (0..self.all.len()).filter(|n| !self.paused.contains(n)).collect();
        for _ in 0..duration.as_millis() / STEP.as_millis() {
            self.now += STEP;
            self.log.work(self.now);
            for &index in &awake {
                self.work(index);
                for &to in awake.iter().filter(|to| **to != index) {
                    if !self.stalled.contains(&(index, to)) {
                        let bytes = self.write(index, to);
                        // A host that has been expelled is refused, and finds out from the log.
                        let result = self.read(index, to, &bytes);
                        assert!(matches!(result, Ok(()) | Err(LinkError::NotMember)));
                    }
                }
            }
        }
    }

    /// Calls `watch` after every step.
    fn run_watching(&mut self, duration: Duration, mut watch: impl FnMut(&mut Self)) {
        for _ in 0..duration.as_millis() / STEP.as_millis() {
            self.run(STEP);
            watch(self);
        }
    }

    /// What this host writes arrives only once in each round trip, however much it is.
    fn run_far_from(&mut self, index: usize, round_trip: Duration, duration: Duration) {
        for _ in 0..duration.as_millis() / round_trip.as_millis() {
            self.stalled.extend((0..self.all.len()).map(|peer| (index, peer)));
            self.run(round_trip - STEP);
            self.stalled.clear();
            self.run(STEP);
        }
    }

    fn work(&mut self, index: usize) {
        let station = &mut self.all[index];
        station.tick(self.now);
        if self.cut_from_log.contains(&index) {
            while station.host.poll_log().is_some() {}
        } else {
            self.log.serve(self.now, station);
        }
        self.seek(index);
        let station = &mut self.all[index];
        for event in std::mem::take(&mut station.events) {
            match event {
                Event::Pull { value, sources, .. } => {
                    _ = self.pulls.insert((index, value), sources)
                }
                Event::Discard(value) | Event::Withhold(value) => {
                    _ = self.pulls.remove(&(index, value))
                }
                other => station.events.push(other),
            }
        }
        for ((_, value), sources) in self.pulls.clone().into_iter().filter(|pull| pull.0.0 == index)
        {
            if sources.into_iter().any(|source| self.can_pull(index, source, value)) {
                self.pulls.remove(&(index, value));
                self.all[index].node_mut().pulled(value);
            }
        }
        self.all[index].take_events();
    }

    fn seek(&mut self, index: usize) {
        for (node, store) in std::mem::take(&mut self.all[index].sought) {
            let other = self.all.iter().position(|station| station.store == store);
            if other.is_some_and(|it| {
                !self.paused.contains(&it) && !self.stalled.contains(&(index, it))
            }) {
                self.all[index].host.on_reached(node);
            }
        }
    }

    /// A pull takes no time, but needs a source that is awake, has the bytes and can be reached.
    fn can_pull(&self, index: usize, source: NodeId, value: ValueId) -> bool {
        let source = self.all.iter().position(|station| station.id() == Some(source));
        source.is_some_and(|source| {
            let is_cut =
                [(index, source), (source, index)].iter().any(|way| self.stalled.contains(way));
            !(self.are_pulls_held || is_cut || self.paused.contains(&source))
                && self.has_copy(source, value)
        })
    }

    fn write(&mut self, from: usize, to: usize) -> Vec<u8> {
        let Some(to) = self.all[to].id() else { return Vec::new() };
        self.all[from].take_events();
        let bytes = self.all[from].host.unwritten(to).to_vec();
        self.all[from].host.wrote(to, bytes.len());
        bytes
    }

    fn read(&mut self, from: usize, to: usize, mut bytes: &[u8]) -> Result<(), LinkError> {
        while let Some((frame, length)) = wire::decode(bytes).unwrap() {
            let from = self.all[from].id().ok_or(LinkError::NotMember)?;
            self.all[to].host.receive(from, frame)?;
            self.all[to].take_events();
            bytes = &bytes[length..];
        }
        Ok(())
    }

    fn pause_for(&mut self, hosts: impl IntoIterator<Item = usize>, duration: Duration) {
        self.paused.extend(hosts);
        self.run(duration);
        self.paused.clear();
    }

    fn put(&mut self, index: usize) -> Handle {
        self.all[index].node_mut().put(worker(index), CallId(0), 1000).unwrap();
        self.run(seconds(1));
        match self.all[index].events.pop() {
            Some(Event::Done { result: Ok(Outcome::Handle(handle)), .. }) => handle,
            other => panic!("a put ended with {other:?}"),
        }
    }

    fn send(&mut self, from: usize, to: usize, handles: &[Handle], body: Vec<u8>) {
        self.all[from].node_mut().send(worker(from), worker(to), handles.to_vec(), body).unwrap();
        self.all[from].take_events();
    }

    fn drop(&mut self, index: usize, handle: Handle) {
        self.all[index].node_mut().drop_handle(worker(index), handle).unwrap();
    }

    fn count(&self, index: usize, test: impl Fn(&Event) -> bool) -> usize {
        self.all[index].events.iter().filter(|event| test(event)).count()
    }

    fn holders(&self, owner: usize, handle: Handle) -> Vec<NodeId> {
        let listing = self.all[owner].host.node().unwrap().listing(handle.value, &[]);
        listing.into_iter().flat_map(|listing| listing.holders).map(|entry| entry.0).collect()
    }

    fn has_copy(&self, index: usize, value: ValueId) -> bool {
        self.all[index].host.node().is_some_and(|node| node.has_copy(value))
    }

    fn view(&self) -> &View {
        &self.log.table.view
    }

    fn group(&self, handle: Handle) -> &Group {
        self.view().group_of(handle.value).unwrap()
    }

    /// How the host's latest call ended, if it has since this was last asked.
    fn take_result(&mut self, index: usize) -> Option<Result<Outcome, Reason>> {
        std::mem::take(&mut self.all[index].events).into_iter().rev().find_map(
            |event| match event {
                Event::Done { result, .. } => Some(result),
                _ => None,
            },
        )
    }

    /// Makes an open ticket for a container and its nest, and drops the handles.
    fn leave_in_ticket(&mut self, index: usize, handles: &[Handle]) -> Ticket {
        self.leave_in_ticket_as(index, worker(index), handles)
    }

    fn leave_in_ticket_as(&mut self, index: usize, maker: WorkerId, handles: &[Handle]) -> Ticket {
        let id = TicketId { maker, serial: handles[0].value.serial() };
        let ticket = Ticket { id, kind: TicketKind::Open, handles: handles.to_vec() };
        self.all[index]
            .node_mut()
            .make_ticket(id.maker, CallId(0), ticket.clone(), 1, None)
            .unwrap();
        self.run(seconds(1));
        assert_eq!(self.take_result(index), Some(Ok(Outcome::Nothing)));
        handles.iter().for_each(|it| self.all[index].node_mut().drop_handle(maker, *it).unwrap());
        ticket
    }

    fn load_within(
        &mut self,
        duration: Duration,
        index: usize,
        ticket: Ticket,
    ) -> Option<Result<Outcome, Reason>> {
        self.all[index].node_mut().load(worker(index), CallId(0), ticket, 1).unwrap();
        self.run(duration);
        self.take_result(index)
    }

    fn cut(&mut self, one: usize, other: usize) {
        self.stalled.extend([(one, other), (other, one)]);
    }

    /// From the other hosts, and from the log.
    fn cut_off(&mut self, index: usize) {
        (0..self.all.len()).for_each(|peer| self.cut(index, peer));
        self.cut_from_log.insert(index);
    }

    fn heal(&mut self) {
        (self.cut_from_log, self.stalled) = Default::default();
    }

    fn members(&self) -> Vec<u32> {
        self.view().members.keys().map(|node| node.0).collect()
    }

    fn expulsions(&self) -> Vec<u32> {
        self.all.iter().map(|station| station.expulsions).collect()
    }

    fn has_lease(&self, index: usize) -> bool {
        self.all[index].lease_until > self.now
    }
}

fn worker(index: usize) -> WorkerId {
    WorkerId { node: node(index), index: 1 }
}

fn node(index: usize) -> NodeId {
    NodeId(index as u32 + 1)
}

fn index(node: NodeId) -> usize {
    node.0 as usize - 1
}

/// It shares its address, token and store with no other index's.
fn profile(index: usize) -> Profile {
    let number = index as u64 + 1;
    let (token, store) = (number << 32, number);
    Profile {
        address: format!("host{number}"),
        rack: None,
        token,
        store,
        seat: 0,
        store_bytes: u64::MAX,
    }
}

/// Demands that the scene passes, and that it fails with this message once the rule is left out.
#[cfg_attr(not(debug_assertions), allow(unused_variables))]
fn shows(flaw: Flaw, message: &str, scene: fn(&Settings)) {
    scene(&Settings::default());
    #[cfg(debug_assertions)]
    {
        let panic = std::panic::catch_unwind(|| scene(&flawed(flaw))).expect_err("no flaw showed");
        let said = panic.downcast_ref::<String>().map(String::as_str);
        let said = said.or(panic.downcast_ref::<&str>().copied()).unwrap();
        assert!(said.contains(message), "{flaw:?} showed as: {said}");
    }
}

#[cfg(debug_assertions)]
fn flawed(flaw: Flaw) -> Settings {
    Settings { flaw: Some(flaw), ..Settings::default() }
}
