//! Judges workers' silence, without blaming them for the judge's own pauses.

use std::{collections::BTreeMap, time::Duration};

use crate::{Flaw, Settings, Time};

/// Watches counters that their owners advance at least once a [`Settings::beat`].
#[derive(Clone, Debug, Hash)]
pub struct Silence<K> {
    beat: Duration,
    limit: Duration,
    /// The most that the time between two looks counts for.
    longest_step: Duration,
    looked_at: Time,
    /// Each counter, and how long it has been seen to stand still.
    watched: BTreeMap<K, (u64, Duration)>,
}

impl<K: Copy + Ord> Silence<K> {
    pub fn new(settings: &Settings) -> Self {
        let beat = settings.beat();
        Self {
            beat,
            // A pause can begin a whole beat after the last sign of life.
            limit: settings.expel_after + beat / 2,
            longest_step: if settings.has(Flaw::CountOwnPause) {
                Duration::MAX
            } else {
                settings.longest_step()
            },
            looked_at: Time::ZERO,
            watched: BTreeMap::new(),
        }
    }

    /// For counters that advance, and are looked at, every [`Settings::heartbeat`]. One look may be late
    /// to see the last sign of life and another to see the limit pass, and it is still within `expel_after`.
    pub fn of_workers(settings: &Settings) -> Self {
        Self { limit: settings.expel_after - settings.heartbeat() * 2, ..Self::new(settings) }
    }

    /// Takes a look at every counter, and forgets those that are not given.
    pub fn observe(&mut self, now: Time, counters: impl IntoIterator<Item = (K, u64)>) {
        let step = now.saturating_sub(self.looked_at).min(self.longest_step);
        self.looked_at = now;
        self.watched = (counters.into_iter())
            .map(|(key, counter)| match self.watched.get(&key) {
                Some(&(last, still)) if last == counter => (key, (counter, still + step)),
                _ => (key, (counter, Duration::ZERO)),
            })
            .collect();
    }

    /// Counts time that the looks left out, since the judge was paused.
    pub fn add(&mut self, key: K, time: Duration) {
        self.watched.entry(key).and_modify(|(_, still)| *still += time);
    }

    /// Those that have been silent for long enough to be expelled.
    pub fn overdue(&self) -> impl Iterator<Item = K> {
        self.silent().filter(|(_, still)| *still >= self.limit).map(|(key, _)| key)
    }

    /// Those that have missed several beats, and for how long.
    pub fn silent(&self) -> impl Iterator<Item = (K, Duration)> {
        let all = self.watched.iter().map(|(key, (_, still))| (*key, *still));
        all.filter(|(_, still)| *still >= self.beat * 4)
    }
}
