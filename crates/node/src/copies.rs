//! The bytes behind the protocol's copies: finding room for them, pulling them, and serving them.

use std::{cmp::Reverse, mem::take, sync::Arc, time::Duration};

use moorings_ipc::Outcome;
use moorings_protocol::{CallId, NodeId, Purpose, Time, ValueId, WorkerId};
use moorings_shm::{Blob, BlobMut, Room};
use moorings_transport::{Pull, PullId};
use rustc_hash::FxHashMap;

use crate::{calls::Waiting, daemon::Daemon, repairs::Repairs};

/// How long a large put may keep smaller ones from the room that comes free. It may never fit.
const LONGEST_HOLD: Duration = Duration::from_secs(5);

/// A worker's call for room.
#[derive(Clone, Copy)]
pub struct Claim {
    pub call: (WorkerId, CallId),
    pub len: u64,
    pub since: Time,
    /// Smaller claims have been refused too, and they would take all room as it came free.
    pub holds_line: bool,
}

#[derive(Default)]
pub struct Copies {
    /// Only pins and calls share these `Arc`s, so a count of one means that no worker is using it.
    blobs: FxHashMap<ValueId, Arc<Blob>>,
    /// Where and when the values that were put on this host were put.
    origins: FxHashMap<ValueId, (Arc<str>, Time)>,
    wanted: FxHashMap<ValueId, Wanted>,
    wanted_bytes: u64,
    pulls: FxHashMap<PullId, Target>,
    without_room: Vec<ValueId>,
    /// The most that an allocation has been short of since the last eviction.
    room_wanted: u64,
    largest_refused: Option<Claim>,
    repairs: Repairs,
}

struct Wanted {
    size: u64,
    sources: Vec<NodeId>,
    purpose: Purpose,
    pull: Option<Pull>,
    lacks_room: bool,
}

#[derive(Clone, Copy)]
enum Target {
    Whole(ValueId),
    Range(WorkerId, CallId),
}

impl Copies {
    pub fn blob(&self, value: ValueId) -> Option<Arc<Blob>> {
        self.blobs.get(&value).cloned()
    }

    pub fn origin(&self, value: ValueId) -> Option<&(Arc<str>, Time)> {
        self.origins.get(&value)
    }

    pub fn largest(&self, count: usize) -> Vec<(ValueId, u64)> {
        let mut sizes: Vec<_> =
            self.blobs.iter().map(|(value, blob)| (*value, blob.len())).collect();
        sizes.sort_unstable_by_key(|&(value, size)| (Reverse(size), value));
        sizes.truncate(count);
        sizes
    }

    pub fn wanted_bytes(&self) -> u64 {
        self.wanted_bytes
    }

    pub fn is_waiting(&self) -> bool {
        !self.without_room.is_empty()
    }

    pub fn forget_pull(&mut self, pull: &Pull) {
        self.pulls.remove(&pull.id());
    }

    pub fn stop_pulling(&mut self) {
        let (blobs, origins) = (take(&mut self.blobs), take(&mut self.origins));
        *self = Self { blobs, origins, ..Self::default() };
    }
}

impl Daemon {
    pub(crate) fn on_adopt(&mut self, worker: WorkerId, id: CallId, value: ValueId) {
        if let Some(Waiting::Saving { blob, site, .. }) = self.waiting(worker, id) {
            let (blob, site) = (blob.clone(), site.clone());
            self.copies.origins.insert(value, (site, self.now));
            self.publish(value, blob);
        }
    }

    pub(crate) fn on_discard(&mut self, value: ValueId) {
        self.transport.withdraw(value);
        self.copies.blobs.remove(&value);
        self.copies.origins.remove(&value);
        self.stop_wanting(value);
    }

    pub(crate) fn on_pull(
        &mut self,
        value: ValueId,
        size: u64,
        sources: Vec<NodeId>,
        purpose: Purpose,
    ) {
        let peers = self.peers(&sources);
        let copies = &mut self.copies;
        let wanted = copies.wanted.entry(value).or_insert_with(|| {
            copies.wanted_bytes += size;
            Wanted { size, sources: Vec::new(), purpose, pull: None, lacks_room: false }
        });
        let old_sources = std::mem::replace(&mut wanted.sources, sources);
        let was_running = copies.repairs.forget(value, size, &old_sources);
        wanted.purpose = purpose;
        match &wanted.pull {
            Some(pull) => {
                pull.set_sources(peers);
                if was_running {
                    copies.repairs.started(value, &wanted.sources);
                }
            }
            None if purpose == Purpose::Repair => self.queue_repair(value),
            None => self.start_pull(value, 0),
        }
        self.start_repairs(&old_sources);
    }

    pub(crate) fn on_pulled(&mut self, pull: PullId, blob: Blob) {
        match self.copies.pulls.remove(&pull) {
            Some(Target::Whole(value)) => {
                self.publish(value, Arc::new(blob));
                self.stop_wanting(value);
                if let Some(node) = self.host.node_mut() {
                    node.pulled(value);
                }
                self.act();
            }
            Some(Target::Range(worker, id)) => {
                let whole = (0, blob.len());
                self.lend((worker, id), Arc::new(blob), whole, Vec::new());
            }
            None => {}
        }
    }

    pub(crate) fn on_lacking(&mut self, pull: PullId, value: ValueId, source: NodeId, view: u64) {
        let Some(node) = self.host.node_mut() else { return };
        let is_behind = view > node.view().number;
        match self.copies.pulls.get(&pull) {
            Some(Target::Whole(_)) => node.source_lacks(value, source, view),
            Some(&Target::Range(worker, id)) if node.proves_lost(value, source, view) => {
                self.fetch_whole_for_part(worker, id);
            }
            _ => {}
        }
        if is_behind {
            self.host.catch_up();
        }
    }

    /// Answers a worker's call for room, if there is any.
    pub(crate) fn allocate_for(&mut self, claim: Claim) {
        let Claim { call: (worker, id), len, .. } = claim;
        if len > self.memory_bytes {
            return self.answer(worker, id, Err(self.store_full(len)));
        }
        let largest = self.copies.largest_refused.filter(|largest| {
            self.now < largest.since + LONGEST_HOLD
                && self.waiting(largest.call.0, largest.call.1).is_some()
        });
        let larger = largest.filter(|largest| largest.len > len);
        if larger.is_some_and(|larger| larger.holds_line && larger.since <= claim.since) {
            return;
        }
        let Some(room) = self.allocate(len, Room::Saved) else {
            self.copies.largest_refused = match larger {
                // An older claim counts too: newer ones may each find room that they just freed.
                Some(larger) => Some(Claim { holds_line: true, ..larger }),
                None if self.now >= claim.since + LONGEST_HOLD => largest,
                None => largest.filter(|largest| largest.len >= len).or(Some(claim)),
            };
            return;
        };
        // The node does not read it until the worker says that it has been written.
        let pin = self.workers.member(worker).map(|s| s.pin(Arc::new(room.freeze()), 0, len));
        if let Some(pin) = pin {
            self.answer(worker, id, Ok(Outcome::Pinned(pin)));
        }
    }

    /// Part of a value is the caller's alone, so the protocol never hears of it. Called again for
    /// as long as the fetch waits, since room may come free or the keepers change.
    pub(crate) fn fetch_range(
        &mut self,
        call: (WorkerId, CallId),
        value: ValueId,
        start: u64,
        len: u64,
    ) {
        let (worker, id) = call;
        if let Some(blob) = self.copies.blob(value) {
            return self.lend(call, blob, (start, len), Vec::new());
        }
        let keepers = self.host.node().map(|node| node.keepers_to_ask(value)).unwrap_or_default();
        if keepers.is_empty() {
            return self.fetch_whole_for_part(worker, id);
        }
        let peers = self.peers(&keepers);
        if let Some(Waiting::Range { pull: Some(pull), sources, .. }) = self.waiting(worker, id) {
            if std::mem::replace(sources, keepers.clone()) != keepers {
                pull.set_sources(peers);
            }
        } else if let Some(room) = self.allocate(len, Room::Fetched) {
            let started = self.transport.pull(value, start, room, peers);
            self.copies.pulls.insert(started.id(), Target::Range(worker, id));
            if let Some(Waiting::Range { pull, sources, .. }) = self.waiting(worker, id) {
                (*pull, *sources) = (Some(started), keepers);
            }
        }
    }

    pub(crate) fn retry_waiting_for_room(&mut self) {
        let unsaved_bytes = if self.copies.is_waiting() { self.unsaved_bytes() } else { 0 };
        for value in take(&mut self.copies.without_room) {
            match self.copies.wanted.get(&value).map(|wanted| wanted.purpose) {
                Some(Purpose::Repair) => self.queue_repair(value),
                _ => self.start_pull(value, unsaved_bytes),
            }
            self.act();
        }
        let usage = self.store.usage();
        let free_bytes = usage.capacity.saturating_sub(usage.used);
        if let Some((fitting, shortfall)) = self.copies.repairs.take_fitting(free_bytes, self.now) {
            self.copies.room_wanted = self.copies.room_wanted.max(shortfall);
            fitting.into_iter().for_each(|value| self.queue_repair(value));
        }
        // A worker that went with a part on its way leaves its entry behind.
        let sessions = &self.workers.sessions;
        self.copies.pulls.retain(|_, target| match target {
            Target::Whole(_) => true,
            Target::Range(worker, _) => sessions.get(worker).is_some_and(|s| s.is_member),
        });
    }

    /// For a node that is stopping. A worker that keeps one array keeps the whole file open.
    pub(crate) fn give_memory_back(&mut self) {
        take(&mut self.copies.blobs).into_keys().for_each(|value| self.transport.withdraw(value));
        self.store.empty_pool();
    }

    fn publish(&mut self, value: ValueId, blob: Arc<Blob>) {
        self.transport.publish(value, Blob::clone(&blob));
        self.copies.blobs.insert(value, blob);
    }

    fn stop_wanting(&mut self, value: ValueId) {
        let Some(wanted) = self.copies.wanted.remove(&value) else { return };
        self.copies.wanted_bytes -= wanted.size;
        wanted.pull.inspect(|pull| self.copies.forget_pull(pull));
        if self.copies.repairs.forget(value, wanted.size, &wanted.sources) {
            self.start_repairs(&wanted.sources);
        }
    }

    fn queue_repair(&mut self, value: ValueId) {
        let Some(sources) = self.copies.wanted.get(&value).map(|w| w.sources.clone()) else {
            return;
        };
        self.copies.repairs.enqueue(value, &sources);
        self.start_repairs(&sources);
    }

    fn start_repairs(&mut self, sources: &[NodeId]) {
        while let Some(value) = self.copies.repairs.next_due(sources) {
            let is_due = |w: &Wanted| w.purpose == Purpose::Repair && w.sources == sources;
            if self.copies.wanted.get(&value).is_some_and(is_due) {
                self.start_pull(value, 0);
            }
        }
    }

    /// Hosts that are full of unsaved puts would wait for each other. So a backup may go beyond the
    /// capacity by `unsaved_bytes`.
    fn start_pull(&mut self, value: ValueId, unsaved_bytes: u64) {
        let Some(wanted) = self.copies.wanted.get(&value).filter(|w| w.pull.is_none()) else {
            return;
        };
        let (size, purpose, peers) = (wanted.size, wanted.purpose, self.peers(&wanted.sources));
        let room = match purpose {
            Purpose::Fetch => Room::Fetched,
            Purpose::Backup => Room::Overdrawn(unsaved_bytes),
            Purpose::Repair => Room::Saved,
        };
        let pull = self.allocate(size, room).map(|room| match purpose {
            Purpose::Fetch => self.transport.pull_in_line(value, room, peers),
            _ => self.transport.pull(value, 0, room, peers),
        });
        let Some(wanted) = self.copies.wanted.get_mut(&value) else { return };
        let Some(pull) = pull else {
            if purpose == Purpose::Repair {
                return self.copies.repairs.found_no_room(value, size);
            }
            self.copies.without_room.push(value);
            if !std::mem::replace(&mut wanted.lacks_room, true)
                && purpose == Purpose::Backup
                && let Some(node) = self.host.node_mut()
            {
                node.no_room(value);
            }
            return;
        };
        self.copies.pulls.insert(pull.id(), Target::Whole(value));
        wanted.pull = Some(pull);
        if purpose == Purpose::Repair {
            self.copies.repairs.started(value, &wanted.sources);
        }
    }

    fn allocate(&mut self, len: u64, room: Room) -> Option<BlobMut> {
        let shortfall =
            self.store.usage().used.saturating_add(len).saturating_sub(self.memory_bytes);
        if shortfall > 0 {
            self.copies.room_wanted = self.copies.room_wanted.max(shortfall);
        }
        self.store.allocate(len, room).or_else(|| {
            // Lengths are rounded up, so a refusal can come without a shortfall.
            self.copies.room_wanted = self.copies.room_wanted.max(len);
            None
        })
    }

    /// Evicts spare copies to make the room that allocations have missed. It is apart from them
    /// because they happen in the middle of the protocol's events, when its state is ahead of ours.
    pub(crate) fn evict_spares(&mut self) {
        let mut shortfall = take(&mut self.copies.room_wanted);
        let Some(node) = self.host.node().filter(|_| shortfall > 0) else { return };
        for value in node.spares() {
            let Some(blob) = self.copies.blobs.get(&value) else { continue };
            if shortfall > 0 && Arc::strong_count(blob) == 1 {
                shortfall = shortfall.saturating_sub(blob.len());
                if let Some(node) = self.host.node_mut() {
                    node.evict(value);
                }
                self.act();
            }
        }
    }
}
