//! Whatever needs a clock or a link, through the real [`Host`](moorings_protocol::Host). This file has
//! the small cluster that the tests drive.

mod deaths;
mod early_repair;
mod inventories;
mod links;
mod membership;
mod newcomers;
mod old_registry;
mod replacements;
mod retreats;
mod silent_backups;
mod undone_drains;
mod unreachable_owner;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use moorings_model::{Station, Store, profile};
use moorings_protocol::{
    CallId, Change, Event, Group, Handle, LinkError, Message, Mismatch, NodeId, Objection, Outcome,
    Profile, Reason, RegistryReply, Settings, Silence, Stall, Testimony, Ticket, TicketId,
    TicketKind, Time, ValueId, View, WorkerId, wire,
};

const STEP: Duration = Duration::from_millis(25);

fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// Host 0 is node 1, and so on.
struct Hosts {
    all: Vec<Station>,
    store: Store,
    now: Time,
    paused: BTreeSet<usize>,
    /// Writers and readers between which no bytes move.
    stalled: BTreeSet<(usize, usize)>,
    registry_is_down: bool,
    cut_from_registry: BTreeSet<usize>,
    /// Those that find nobody at their own address, each with the host that is really there.
    namesakes: BTreeMap<usize, usize>,
    /// The sources of each pull of each host.
    pulls: BTreeMap<(usize, ValueId), Vec<NodeId>>,
    are_pulls_held: bool,
}

impl Hosts {
    fn new(count: usize) -> Self {
        Self::with(count, &Settings::default())
    }

    fn with(count: usize, settings: &Settings) -> Self {
        let (mut all, store) = Station::joined(count, settings);
        all.iter_mut().for_each(|station| _ = station.node_mut().add_worker());
        let (now, paused, stalled, registry_is_down, pulls, are_pulls_held) = Default::default();
        let mut hosts = Self {
            all,
            store,
            now,
            paused,
            stalled,
            registry_is_down,
            cut_from_registry: BTreeSet::new(),
            namesakes: BTreeMap::new(),
            pulls,
            are_pulls_held,
        };
        hosts.run(seconds(1));
        hosts
    }

    fn run(&mut self, duration: Duration) {
        let awake: Vec<usize> = (0..self.all.len()).filter(|n| !self.paused.contains(n)).collect();
        for _ in 0..duration.as_millis() / STEP.as_millis() {
            self.now += STEP;
            for &index in &awake {
                self.work(index);
                for &to in awake.iter().filter(|to| **to != index) {
                    if !self.stalled.contains(&(index, to)) {
                        let bytes = self.write(index, to);
                        // A host that has been expelled is refused, and finds out from the registry.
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

    fn work(&mut self, index: usize) {
        let is_cut = |peer| self.stalled.contains(&(index, peer));
        let is_stranded = (0..self.all.len()).filter(|peer| *peer != index).all(is_cut);
        let station = &mut self.all[index];
        station.is_stranded = is_stranded;
        station.tick(self.now);
        let lacks_registry = self.registry_is_down || self.cut_from_registry.contains(&index);
        while lacks_registry && station.request.is_some() {
            station.reply(RegistryReply::Failed);
        }
        station.use_registry(&mut self.store);
        self.consult(index);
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

    /// For a station that is `consulting`. Host 0 has the address of `profile(1)`, and so on.
    fn consult(&mut self, index: usize) {
        for address in self.all[index].consulting.as_mut().map(std::mem::take).unwrap_or_default() {
            let testimony = match (0..self.all.len()).find(|n| profile(n + 1).address == address) {
                Some(other) if self.namesakes.get(&index) == Some(&other) => Testimony::Nobody,
                Some(other) if self.paused.contains(&other) => Testimony::Silent,
                Some(other) => Testimony::Seen(self.all[other].host.testify()),
                None => Testimony::Nobody,
            };
            self.all[index].host.on_testimony(&address, testimony);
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
        self.store.view.as_ref().unwrap()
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
        let id = TicketId { maker: worker(index), serial: handles[0].value.serial() };
        let ticket = Ticket { id, kind: TicketKind::Open, handles: handles.to_vec() };
        self.all[index]
            .node_mut()
            .make_ticket(id.maker, CallId(0), ticket.clone(), 1, None)
            .unwrap();
        self.run(seconds(1));
        assert_eq!(self.take_result(index), Some(Ok(Outcome::Nothing)));
        handles.iter().for_each(|handle| self.drop(index, *handle));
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

    fn members(&self) -> Vec<u32> {
        self.store.members().into_iter().map(|node| node.0).collect()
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

#[cfg(debug_assertions)]
fn flawed(flaw: moorings_protocol::Flaw) -> Settings {
    moorings_model::settings(Some(flaw))
}
