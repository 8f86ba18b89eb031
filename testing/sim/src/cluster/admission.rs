//! Drives the protocol's [`Admission`] as a daemon does, with stores that only count.
//!
//! A machine may be given a store of some [`Memory`], from which its puts take room too. Any other store has room for
//! all the values of a trial. While its machine is full, workers' arrays take all of it but a little, or all that
//! fetches may have too.

use std::{collections::BTreeSet, rc::Rc, time::Duration};

use moorings_protocol::{
    CallId, NodeId, Purpose, Room, Time, ValueId, WorkerId,
    admission::{
        Admission, Counted, CountingSpace, Disk, Eviction, Holdings, PutRequest, Space, State,
    },
};
use rustc_hash::FxHashMap;

use super::{Cluster, Input, Process};
use crate::oracle::{Verdict, ensure};

const CAPACITY: u64 = 1 << 50;
const SEEK_ROOM_EVERY: Duration = Duration::from_millis(50);

/// In bytes.
#[derive(Clone, Copy, Debug)]
pub struct Memory {
    pub capacity: u64,
    /// What the job would let the store have.
    pub most_possible: u64,
}

pub(super) struct Rooms {
    pub admission: Admission<CountingSpace>,
    arriving: FxHashMap<ValueId, Counted>,
    /// The attempts of a put share its room.
    here: FxHashMap<ValueId, Rc<Counted>>,
    unsaved: FxHashMap<(WorkerId, CallId), Rc<Counted>>,
    arrays: Option<Counted>,
    has_planned_to_seek: bool,
}

struct Here<'a>(&'a FxHashMap<ValueId, Rc<Counted>>, &'a BTreeSet<ValueId>);

impl Holdings for Here<'_> {
    fn unused_bytes(&self, value: ValueId) -> Option<u64> {
        self.0.get(&value).map(|it| it.bytes())
    }

    fn withheld(&self) -> &BTreeSet<ValueId> {
        self.1
    }
}

impl Rooms {
    pub fn new(memory: Option<Memory>, most_resident: Option<u64>) -> Self {
        let (arriving, here, unsaved, arrays, has_planned_to_seek) = Default::default();
        let memory = memory.unwrap_or(Memory { capacity: CAPACITY, most_possible: u64::MAX });
        let space = CountingSpace::new(memory.capacity)
            .within(memory.most_possible)
            .limit_resident(most_resident.unwrap_or(u64::MAX));
        let admission = Admission::new(space, Disk::Absent, 0);
        Self { admission, arriving, here, unsaved, arrays, has_planned_to_seek }
    }

    pub fn hold(&mut self, call: (WorkerId, CallId), stretch: Counted) {
        self.unsaved.insert(call, stretch.into());
    }

    pub fn adopt(&mut self, call: (WorkerId, CallId), value: ValueId) {
        self.here.extend(self.unsaved.get(&call).map(|stretch| (value, stretch.clone())));
    }

    pub fn end_call(&mut self, call: (WorkerId, CallId)) {
        self.unsaved.remove(&call);
    }

    pub fn on_pulled(&mut self, value: ValueId) {
        let stretch = self.arriving.remove(&value).expect("nothing is pulled without room");
        self.here.insert(value, stretch.into());
        self.admission.forget(value);
    }

    pub fn stop_wanting(&mut self, value: ValueId) {
        self.arriving.remove(&value);
        self.admission.forget(value);
    }

    pub fn discard(&mut self, value: ValueId) {
        self.stop_wanting(value);
        self.here.remove(&value);
    }

    pub fn stop_pulling(&mut self) {
        self.arriving.clear();
        self.unsaved.clear();
        self.admission.forget_all();
    }

    /// The room that fetches have taken for bytes which are still to come.
    pub fn fetching_bytes(&self) -> u64 {
        let pulled = self.arriving.keys().filter_map(|value| self.admission.wanted(*value));
        pulled.filter(|(purpose, _)| *purpose == Purpose::Fetch).map(|(_, size)| size).sum()
    }

    pub fn check_empty(&self, node: NodeId) -> Verdict {
        let used =
            self.admission.space().budget().used() - self.arrays.as_ref().map_or(0, Counted::bytes);
        let wanted = self.admission.wanted_bytes();
        ensure!(used + wanted == 0, Reclaimed, "{node} uses {used} bytes, and wants {wanted}");
        Ok(())
    }
}

impl Cluster {
    /// Says whether the put has its room. Ask again until it has, or is given up.
    pub fn take_room(&mut self, machine: usize, request: PutRequest) -> bool {
        let now = self.now;
        let process = self.process(machine);
        let Rooms { admission, unsaved, .. } = process.rooms.as_mut().expect("it has admission");
        admission.forget_puts_unless(|call| call == request.call);
        let stretch = admission.room_for_put(request, now);
        let stretch =
            stretch.or_else(|| admission.put_beside_shed(request, process.host.node()?, now));
        let has_room = stretch.is_some();
        unsaved.extend(stretch.map(|it| (request.call, it.into())));
        if !has_room {
            self.note_waiting_put(machine, request.since, request.len);
        }
        has_room
    }

    /// `since` is on the simulator's clock, and a node has its own.
    pub fn note_waiting_put(&mut self, machine: usize, since: Time, len: u64) {
        let since = since + self.process(machine).clock_ahead;
        self.call(machine, |node| node.note_waiting_put(since, len));
    }

    pub fn give_up_on_room(&mut self, machine: usize) {
        self.rooms(machine).admission.forget_puts_unless(|_| false);
    }

    pub fn used_bytes(&self, machine: usize) -> u64 {
        let rooms = self.machines[machine].process.as_ref().and_then(|it| it.rooms.as_ref());
        rooms.map_or(0, |it| it.admission.space().budget().used())
    }

    pub(super) fn want(
        &mut self,
        machine: usize,
        value: ValueId,
        size: u64,
        sources: Vec<NodeId>,
        purpose: Purpose,
    ) {
        let now = self.now;
        let rooms = self.rooms(machine);
        rooms.admission.want(value, size, sources, purpose, now);
        match rooms.arriving.remove(&value) {
            Some(stretch) => self.pull_into(machine, value, stretch),
            None => self.seek_room(machine, value),
        }
    }

    /// Follows every input, once its events have been handled.
    pub(super) fn make_room(&mut self, machine: usize) {
        if !self.has_admission {
            return;
        }
        let now = self.now;
        self.move_arrays(machine);
        self.start_repairs(machine);
        if let Some(Memory { capacity, .. }) = self.machines[machine].memory {
            let unused_bytes = capacity.saturating_sub(self.used_bytes(machine));
            self.process(machine).host.note_unused_room(unused_bytes);
        }
        let Process { host, rooms, withheld, .. } = self.process(machine);
        let (Some(node), Some(rooms)) = (host.node(), rooms) else { return };
        let here = Here(&rooms.here, withheld);
        let for_others = rooms.admission.make_room(0, node, &here);
        let for_repairs = rooms.admission.make_room_for_repairs(node, &here, now);
        for Eviction { spares, .. } in for_repairs.into_iter().chain([for_others]) {
            for spare in spares {
                host.node_mut().into_iter().for_each(|node| node.evict(spare));
            }
        }
        self.take_events(machine);
        let Rooms { admission, has_planned_to_seek, .. } = self.rooms(machine);
        if (admission.has_line() || admission.has_repairs()) && !*has_planned_to_seek {
            *has_planned_to_seek = true;
            self.plan(machine, SEEK_ROOM_EVERY, Input::SeekRoom);
        }
    }

    pub(super) fn seek_room_again(&mut self, machine: usize) {
        self.rooms(machine).has_planned_to_seek = false;
        for value in self.rooms(machine).admission.take_line() {
            self.seek_room(machine, value);
            self.take_events(machine);
        }
        let now = self.now;
        let Process { rooms: Some(rooms), pulls, .. } = self.process(machine) else { return };
        let quiet_for = |value| now.saturating_sub(pulls[&value].heard_until);
        for value in rooms.admission.take_stalled_repairs(quiet_for, now) {
            pulls.remove(&value);
            rooms.arriving.remove(&value);
        }
        for value in rooms.admission.stuck_repairs(now) {
            self.process(machine).host.no_room_for_repair(value);
            self.note_refusal(value);
        }
    }

    fn seek_room(&mut self, machine: usize, value: ValueId) {
        let now = self.now;
        let Process { host, rooms, .. } = self.process(machine);
        let (Some(node), Some(rooms)) = (host.node_mut(), rooms) else { return };
        let unsaved_bytes = rooms.unsaved.values().map(|it| it.bytes()).sum();
        if let Some(stretch) = rooms.admission.seek(value, unsaved_bytes, node, now) {
            self.pull_into(machine, value, stretch);
        } else if let Some(State::Waiting(_)) = rooms.admission.state_of(value) {
            self.waits_for_room += 1;
            self.note_refusal(value);
        }
    }

    fn note_refusal(&mut self, value: ValueId) {
        self.refusals += 1;
        self.refused.insert(value);
    }

    fn start_repairs(&mut self, machine: usize) {
        let now = self.now;
        let Process { host, rooms, withheld, .. } = self.process(machine);
        let (Some(node), Some(rooms)) = (host.node(), rooms) else { return };
        let here = Here(&rooms.here, withheld);
        for (value, stretch, _) in rooms.admission.start_repairs(node, &here, now) {
            self.pull_into(machine, value, stretch);
        }
    }

    fn pull_into(&mut self, machine: usize, value: ValueId, stretch: Counted) {
        let Rooms { admission, arriving, .. } = self.rooms(machine);
        assert_eq!(admission.state_of(value), Some(State::Admitted));
        assert!(arriving.insert(value, stretch).is_none(), "{value} was admitted twice");
        let (purpose, size) = admission.wanted(value).expect("it has a state");
        let sources = admission.sources_of(value).to_vec();
        self.start_pull(machine, value, size, sources, purpose);
    }

    fn move_arrays(&mut self, machine: usize) {
        if self.machines[machine].full_until <= self.now {
            self.rooms(machine).arrays = None;
        } else if self.rooms(machine).arrays.is_none() {
            let budget = self.rooms(machine).admission.space().budget();
            let limit = if self.rng.bool() { CAPACITY } else { budget.overdraft_limit() };
            let left = crate::log_uniform(&mut self.rng, 1.0, 1e8) as u64;
            let rooms = self.rooms(machine);
            rooms.arrays =
                Some(rooms.admission.space().take(limit - budget.used() - left, Room::Fetched));
        }
    }

    fn rooms(&mut self, machine: usize) -> &mut Rooms {
        self.process(machine).rooms.as_mut().expect("the cluster has admission")
    }
}
