//! Lining up the hosts that want one value at the same time, so that they pass it on.
//!
//! A source serves the head of the line itself, and sends each later pull to an earlier one. A pull
//! joins at most one line, once, and is named by an id that is never reused. To get round a slow host it
//! only moves further ahead. So none can come to wait for itself.

use std::{
    collections::HashMap,
    sync::{
        Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use moorings_types::{NodeId, ValueId};

use crate::{PullId, lock, socket::STALL_LIMIT, wire::CHUNK_BYTES};

/// Below this, the extra round trip costs more than the source saves.
pub const LEAST_PASSED_ON_BYTES: u64 = 256 << 10;
/// A chain uses each link once, but each host in it adds one chunk's time. Shorter values are
/// better off in a binary tree.
const LEAST_CHAINED_BYTES: u64 = 32 * CHUNK_BYTES as u64;
/// A short value is in the socket's buffer long before it has left the host.
const LINGER: Duration = Duration::from_millis(20);

/// How long a host in a line waits for others.
#[derive(Default)]
pub struct Patience {
    is_endless: AtomicBool,
}

impl Patience {
    /// How long the host ahead may be silent. Leaving a chain halves a keeper's speed for the rest of a
    /// long transfer, so a lost packet (200 ms or more) or a busy host must not be reason enough.
    pub fn with_host_ahead(&self, whole_len: u64) -> Duration {
        match self.is_endless() {
            true => STALL_LIMIT,
            false if whole_len >= LEAST_CHAINED_BYTES => Duration::from_secs(1),
            false => Duration::from_millis(250),
        }
    }

    /// A host that gets no chunk for this long stops keeping others waiting. They may reach a source
    /// that it can't.
    pub fn for_chunk(&self, whole_len: u64) -> Duration {
        self.with_host_ahead(whole_len) * 4
    }

    pub fn is_endless(&self) -> bool {
        self.is_endless.load(Relaxed)
    }

    pub fn make_endless(&self) {
        self.is_endless.store(true, Relaxed);
    }
}

pub type Place = (NodeId, PullId);

#[derive(Default)]
pub struct Lines(Mutex<HashMap<ValueId, Line>>);

/// It lasts while the source is busy with any stripe of its head.
struct Line {
    places: Vec<Place>,
    followers_each: usize,
    being_served: usize,
    served_at: Instant,
}

impl Line {
    fn ahead_of(&self, index: usize) -> Option<usize> {
        (index / self.followers_each).checked_sub(1)
    }
}

pub enum Turn<'a> {
    Now { _serving: Serving<'a> },
    Behind(Place),
}

/// Keeps the line open.
pub struct Serving<'a>(&'a Lines, ValueId);

impl Lines {
    pub fn join(&self, value: ValueId, whole_len: u64, place: Place) -> Turn<'_> {
        let now = Instant::now();
        let mut lines = lock(&self.0);
        lines.retain(|_, line| line.being_served > 0 || now < line.served_at + LINGER);
        let followers_each = if whole_len >= LEAST_CHAINED_BYTES { 1 } else { 2 };
        let new = || Line { places: Vec::new(), followers_each, being_served: 0, served_at: now };
        let line = lines.entry(value).or_insert_with(new);
        // Each of a pull's stripes asks, and asks again if its connection breaks.
        let index = line.places.iter().position(|other| *other == place).unwrap_or_else(|| {
            line.places.push(place);
            line.places.len() - 1
        });
        match line.ahead_of(index) {
            Some(ahead) => Turn::Behind(line.places[ahead]),
            None => {
                line.being_served += 1;
                Turn::Now { _serving: Serving(self, value) }
            }
        }
    }

    /// Where a pull goes, to get round a slow node ahead of it. That node takes
    /// little of the link that feeds it, so the pull goes there. Absent if that link is the source's.
    pub fn around(&self, value: ValueId, place: Place, slow: NodeId) -> Option<Place> {
        let lines = lock(&self.0);
        let line = lines.get(&value)?;
        let own = line.places.iter().position(|other| *other == place);
        let mut path = std::iter::successors(own, |index| line.ahead_of(*index));
        path.find(|index| line.places[*index].0 == slow)?;
        path.next().map(|index| line.places[index])
    }
}

impl Drop for Serving<'_> {
    fn drop(&mut self) {
        if let Some(line) = lock(&self.0.0).get_mut(&self.1) {
            line.being_served -= 1;
            line.served_at = Instant::now();
        }
    }
}
