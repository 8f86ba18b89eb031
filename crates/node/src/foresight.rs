//! Guesses which arriving handles will be fetched, so that their bytes can come meanwhile.
//!
//! What one line of a program puts is mostly used in one way. So a handle that leaves the host where
//! it was put is marked with that line, and each node learns what its own workers do with such handles.

use std::{hash::BuildHasher, time::Duration};

use moorings_protocol::{Handle, Time, ValueId};
use rustc_hash::{FxBuildHasher, FxHashMap};

/// Millions of smaller handles a second must not pay for a look at a table.
const LEAST_BYTES: u64 = 64 << 10;

/// A wrong guess wastes a small transfer in the background, and a right one shortens a wait.
const LEAST_ODDS: f32 = 0.25;
const OUTCOMES_TO_TRUST: u8 = 4;
const OUTCOMES_REMEMBERED: u8 = 16;

const SAMPLES_FOR_A_SITE: u8 = 16;
const MOST_SITES: usize = 1024;

/// A handle that has lain this long counts as never fetched.
const LONGEST_SAMPLE: Duration = Duration::from_secs(10);

/// Stands for the line of code that made a put.
pub type Mark = u32;

pub fn mark_of(site: &str) -> Mark {
    FxBuildHasher.hash_one(site) as Mark
}

pub struct Foresight {
    limit_bytes: u64,
    sites: FxHashMap<Mark, Site>,
    /// Handles that have arrived, and have been neither fetched nor dropped.
    samples: FxHashMap<ValueId, (Mark, Time)>,
}

#[derive(Default)]
struct Site {
    odds: f32,
    outcomes: u8,
    samples: u8,
}

impl Foresight {
    pub fn new(limit_bytes: u64) -> Self {
        Self { limit_bytes, sites: FxHashMap::default(), samples: FxHashMap::default() }
    }

    pub fn concerns(&self, handle: &Handle) -> bool {
        (LEAST_BYTES..=self.limit_bytes).contains(&handle.size) && !handle.carried
    }

    /// The value that speaks for a whole message.
    pub fn first_concerned(&self, handles: &[Handle]) -> Option<ValueId> {
        handles.iter().find(|handle| self.concerns(handle)).map(|handle| handle.value)
    }

    /// Returns whether to fetch the value ahead.
    pub fn on_arrival(&mut self, value: ValueId, mark: Mark, now: Time) -> bool {
        if self.sites.len() >= MOST_SITES {
            *self = Self::new(self.limit_bytes);
        }
        let site = self.sites.entry(mark).or_default();
        if site.samples < SAMPLES_FOR_A_SITE && !self.samples.contains_key(&value) {
            site.samples += 1;
            self.samples.insert(value, (mark, now));
        }
        self.expects_fetch(mark)
    }

    /// Hosts mostly run the same program, so this is also a guess at what another will do.
    pub fn expects_fetch(&self, mark: Mark) -> bool {
        let site = self.sites.get(&mark);
        site.is_some_and(|site| site.outcomes >= OUTCOMES_TO_TRUST && site.odds >= LEAST_ODDS)
    }

    pub fn on_fetch(&mut self, handle: &Handle) {
        if self.concerns(handle) {
            self.learn(handle.value, true);
        }
    }

    pub fn on_drop(&mut self, handle: &Handle) {
        if self.concerns(handle) {
            self.learn(handle.value, false);
        }
    }

    pub fn end_old_samples(&mut self, now: Time) {
        let old = self.samples.iter().filter(|(_, (_, since))| *since + LONGEST_SAMPLE < now);
        for value in old.map(|(value, _)| *value).collect::<Vec<_>>() {
            self.learn(value, false);
        }
    }

    fn learn(&mut self, value: ValueId, was_fetched: bool) {
        let Some((mark, _)) = self.samples.remove(&value) else { return };
        let Some(site) = self.sites.get_mut(&mark) else { return };
        site.samples -= 1;
        site.outcomes = OUTCOMES_REMEMBERED.min(site.outcomes + 1);
        site.odds += (f32::from(was_fetched) - site.odds) / f32::from(site.outcomes);
    }
}
