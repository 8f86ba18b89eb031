//! A cluster whose stores have sizes, with the values that its workers have put and still hold.

use std::{collections::BTreeMap, time::Duration};

use moorings_protocol::{
    CallId, Event, GroupId, Handle, NodeId, Outcome, Settings, WorkerId,
    admission::{PutKind, PutRequest},
};
use moorings_sim::cluster::{Cluster, Memory, Notice, Tag, Voters};

use crate::reach;

pub const MB: u64 = 1 << 20;
const LOOK_EVERY: Duration = Duration::from_millis(20);

pub struct Scene {
    pub cluster: Cluster,
    /// Each with the machine of its holder.
    pub values: Vec<(Handle, usize)>,
    workers: BTreeMap<usize, WorkerId>,
    calls: u64,
}

impl Scene {
    /// No machine runs yet. Their racks take turns, if there are any.
    pub fn new(seed: u64, settings: Settings, memories: &[Memory], racks: usize) -> Self {
        let mut cluster = Cluster::new(seed, memories.len(), settings, Voters::Arbiters(1));
        cluster.has_admission = true;
        for (index, machine) in cluster.machines.iter_mut().enumerate() {
            machine.memory = Some(memories[index]);
            machine.rack = index.checked_rem(racks).map(|rack| rack.to_string());
        }
        Self { cluster, values: Vec::new(), workers: BTreeMap::new(), calls: 0 }
    }

    pub fn boot(&mut self, machines: impl IntoIterator<Item = usize>) {
        machines.into_iter().for_each(|machine| self.cluster.boot_at(machine, self.cluster.now));
        self.wait(Duration::from_secs(5));
    }

    /// No store may meanwhile take more than its job has.
    pub fn wait(&mut self, time: Duration) {
        let until = self.cluster.now + time;
        while self.cluster.now < until {
            let next = until.min(self.cluster.now + LOOK_EVERY);
            while self.cluster.step(next) {}
            for machine in self.running() {
                let (used, memory) = (self.cluster.used_bytes(machine), self.memory(machine));
                assert!(used <= memory.most_possible, "machine {machine} has {used} of {memory:?}");
            }
        }
    }

    /// Gives nothing if its own host had no room in that time.
    pub fn begin_put(
        &mut self,
        machine: usize,
        size: u64,
        aim: Option<usize>,
        time: Duration,
    ) -> Option<(WorkerId, CallId)> {
        let cluster = &mut self.cluster;
        let worker = *self.workers.entry(machine).or_insert_with(|| cluster.add_worker(machine));
        self.calls += 1;
        let (call, since) = (CallId(self.calls), cluster.now);
        let request = PutRequest { call: (worker, call), len: size, since, kind: PutKind::Value };
        while !self.cluster.take_room(machine, request) {
            if self.cluster.now >= since + time {
                self.cluster.give_up_on_room(machine);
                return None;
            }
            self.wait(LOOK_EVERY);
        }
        let to = Vec::from_iter(aim.map(|machine| self.node(machine)));
        self.cluster.write_draft(machine, worker, call, Tag(self.calls));
        self.cluster.call(machine, |node| node.put_to(worker, call, size, &to)).unwrap();
        Some((worker, call))
    }

    /// Says whether it was saved in that time.
    pub fn put(&mut self, machine: usize, size: u64, aim: Option<usize>, time: Duration) -> bool {
        let since = self.cluster.now;
        let Some((worker, call)) = self.begin_put(machine, size, aim, time) else { return false };
        loop {
            let result = self.cluster.notices.drain(..).find_map(|notice| match notice {
                Notice::ForWorker(Event::Done { result, .. }, _) => Some(result),
                _ => None,
            });
            match result {
                Some(Ok(Outcome::Handle(handle))) => break self.values.push((handle, machine)),
                Some(_) => return false,
                None if self.cluster.now < since + time => self.wait(LOOK_EVERY),
                None => self.cluster.call(machine, |node| node.abandon(worker, call)),
            }
        }
        true
    }

    /// Has puts wait for room, as if none came, until `find` gives something. That is asked every millisecond.
    pub fn wait_for_room_until<T>(
        &mut self,
        machine: usize,
        time: Duration,
        mut find: impl FnMut(&Self) -> Option<T>,
    ) -> Option<T> {
        let since = self.cluster.now;
        (0..time.as_millis()).find_map(|_| {
            self.cluster.note_waiting_put(machine, since, 0);
            self.wait(Duration::from_millis(1));
            find(self)
        })
    }

    /// Has a new worker on that machine hold every value, so that they outlive their makers' hosts.
    pub fn hand_all_to(&mut self, machine: usize) {
        let holder = self.cluster.add_worker(machine);
        for (handle, from) in &mut self.values {
            let sender = self.workers[from];
            self.cluster
                .call(*from, |node| node.send(sender, holder, vec![*handle], Vec::new()))
                .unwrap();
            *from = machine;
        }
        self.wait(Duration::from_secs(2));
    }

    /// The maker of the latest value sends it to a worker on that machine, and lets go.
    pub fn hand_on(&mut self, machine: usize) {
        let cluster = &mut self.cluster;
        let holder = *self.workers.entry(machine).or_insert_with(|| cluster.add_worker(machine));
        let (handle, from) = self.values.last_mut().unwrap();
        let sender = self.workers[from];
        cluster.call(*from, |node| node.send(sender, holder, vec![*handle], Vec::new())).unwrap();
        cluster.call(*from, |node| node.drop_handle(sender, *handle)).unwrap();
        *from = machine;
    }

    pub fn running(&self) -> Vec<usize> {
        (0..self.cluster.machines.len()).filter(|it| self.cluster.host(*it).is_some()).collect()
    }

    pub fn memory(&self, machine: usize) -> Memory {
        self.cluster.machines[machine].memory.unwrap()
    }

    pub fn node(&self, machine: usize) -> NodeId {
        self.cluster.node(machine).unwrap().id()
    }

    pub fn group_sizes(&self) -> Vec<u64> {
        let mut sizes = BTreeMap::<GroupId, u64>::new();
        for (handle, _) in &self.values {
            *sizes.entry(handle.value.group()).or_default() += handle.size;
        }
        sizes.into_values().collect()
    }

    /// For each value, the machines that the view counts on, and that really have its bytes.
    pub fn places(&self) -> Vec<Vec<usize>> {
        let Cluster { log, .. } = &self.cluster;
        let places = |(handle, _): &(Handle, usize)| {
            let keepers = log.view.group_of(handle.value).into_iter().flat_map(|it| &it.keepers);
            let machines = keepers.map(|keeper| log.machine_of(*keeper));
            machines.filter(|machine| self.cluster.has(*machine, handle.value)).collect()
        };
        self.values.iter().map(places).collect()
    }

    /// Whether any series of moves could make it whole, within the stores.
    pub fn can_become_whole(&self) -> bool {
        self.can_become_whole_from(self.places())
    }

    /// The same, if the values were in those places.
    pub fn can_become_whole_from(&self, places: Vec<Vec<usize>>) -> bool {
        let running = self.running();
        let host =
            |it: &usize| (self.memory(*it).capacity, self.cluster.machines[*it].rack.as_deref());
        let mut groups = BTreeMap::<GroupId, (u64, u32)>::new();
        for ((handle, _), machines) in self.values.iter().zip(places) {
            let bits = machines.iter().map(|it| 1 << running.binary_search(it).unwrap()).sum();
            groups.entry(handle.value.group()).or_insert((0, bits)).0 += handle.size;
        }
        let (hosts, groups) =
            (Vec::from_iter(running.iter().map(host)), Vec::from_iter(groups.into_values()));
        reach::can_become_whole(&hosts, &groups, self.cluster.settings.copies as u32)
    }

    pub fn is_whole(&self) -> bool {
        self.places().iter().all(|machines| machines.len() >= self.cluster.settings.copies)
    }
}
