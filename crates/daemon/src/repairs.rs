//! The order in which values that are short of a copy are pulled.
//!
//! Repairs go a few at a time, so that they leave the network to the real work. Those that have the
//! same sources share a queue, so a silent host holds up only the repairs that need it.

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use moorings_protocol::{NodeId, Time, ValueId};
use rustc_hash::FxHashMap;

const RUNNING_PER_QUEUE: usize = 2;

/// Small values cost round trips and not bandwidth, and ticket calls wait for them. So more go at
/// once while few bytes are under way, but never so many as to take all of a peer's connections.
const SMALL_RUNNING_PER_QUEUE: usize = 6;
const FEW_BYTES: u64 = 4 << 20;

/// A store can stay full for hours, and nobody is waiting.
const LOOK_FOR_ROOM_EVERY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Repairs {
    queues: FxHashMap<Vec<NodeId>, Queue>,
    /// By size.
    without_room: BTreeSet<(u64, ValueId)>,
    bytes_without_room: u64,
    /// How many looks in a row have left some without room.
    vain_looks: u32,
    next_look: Time,
}

#[derive(Default)]
struct Queue {
    due: VecDeque<ValueId>,
    /// Each with its size.
    running: Vec<(ValueId, u64)>,
}

impl Queue {
    fn has_a_turn(&self) -> bool {
        let is_light = self.running.iter().map(|(_, size)| size).sum::<u64>() < FEW_BYTES;
        self.running.len() < if is_light { SMALL_RUNNING_PER_QUEUE } else { RUNNING_PER_QUEUE }
    }
}

impl Repairs {
    pub fn enqueue(&mut self, value: ValueId, sources: &[NodeId]) {
        self.queues.entry(sources.to_vec()).or_default().due.push_back(value);
    }

    /// The next one whose turn it is, with the sources that it was queued for. It may have ended or
    /// changed its sources since.
    pub fn next_due(&mut self) -> Option<(ValueId, &[NodeId])> {
        self.queues.retain(|_, queue| !queue.due.is_empty() || !queue.running.is_empty());
        let mut ready = self.queues.iter_mut().filter(|(_, queue)| queue.has_a_turn());
        ready.find_map(|(sources, queue)| Some((queue.due.pop_front()?, &sources[..])))
    }

    pub fn started(&mut self, value: ValueId, size: u64, sources: &[NodeId]) {
        self.queues.entry(sources.to_vec()).or_default().running.push((value, size));
    }

    pub fn found_no_room(&mut self, value: ValueId, size: u64) {
        if self.without_room.insert((size, value)) {
            self.bytes_without_room += size;
        }
    }

    /// Returns whether it was running.
    pub fn forget(&mut self, value: ValueId, size: u64, sources: &[NodeId]) -> bool {
        if self.without_room.remove(&(size, value)) {
            self.bytes_without_room -= size;
        }
        let queue = self.queues.get_mut(sources);
        queue.is_some_and(|queue| queue.running.extract_if(.., |(v, _)| *v == value).count() > 0)
    }

    /// When it is time to look, gives the smallest that fit in `free_bytes`, and the size of the rest.
    pub fn take_fitting(&mut self, mut free_bytes: u64, now: Time) -> Option<(Vec<ValueId>, u64)> {
        if self.without_room.is_empty() {
            self.vain_looks = 0;
        }
        if self.without_room.is_empty() || now < self.next_look {
            return None;
        }
        self.next_look = now + LOOK_FOR_ROOM_EVERY;
        let mut fitting = Vec::new();
        while let Some(&(size, value)) = self.without_room.first().filter(|r| r.0 <= free_bytes) {
            self.without_room.pop_first();
            free_bytes -= size;
            self.bytes_without_room -= size;
            fitting.push(value);
        }
        self.vain_looks += 1;
        Some((fitting, self.bytes_without_room.saturating_sub(free_bytes)))
    }

    /// Those that have no room although there has been time to evict spare copies for them.
    pub fn stuck(&self) -> impl Iterator<Item = ValueId> {
        let stuck = (self.vain_looks > 1).then_some(&self.without_room);
        stuck.into_iter().flatten().map(|(_, value)| *value)
    }
}
