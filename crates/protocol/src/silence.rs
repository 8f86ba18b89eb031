//! Judges silence, of workers and of nodes alike, without blaming anyone for the judge's own pauses.

use std::{collections::BTreeMap, mem::replace, time::Duration};

use crate::{Flaw, Settings, Time};

/// Watches counters that their owners advance at least once a [`Settings::beat`].
#[derive(Clone, Debug, Hash)]
pub struct Silence<K> {
    beat: Duration,
    limit: Duration,
    /// How much longer a host has, since its packets don't flow the moment that a cut heals.
    grace: Duration,
    /// The most that the time between two looks counts for.
    longest_step: Duration,
    /// Whether looks and signs of life go through a registry, which can hold up both.
    has_registry: bool,
    looked_at: Time,
    /// The last look, or failure to look.
    tried_at: Time,
    /// For how long the judge has looked without a pause of its own, or an excuse for all.
    unbroken: Option<Duration>,
    watched: BTreeMap<K, Watch>,
}

#[derive(Clone, Copy, Debug, Default, Hash)]
struct Watch {
    counter: u64,
    /// How long it has been seen to stand still. That is enough to start a repair.
    still: Duration,
    /// The part of that which was no outage, and so counts towards an expulsion.
    blamed: Duration,
    /// How long the judge has run without seeing it move, with all of any outage.
    awaited: Duration,
}

impl Watch {
    fn limit_to(&mut self, most: Duration) {
        (self.still, self.blamed) = (self.still.min(most), self.blamed.min(most));
    }
}

impl<K: Copy + Ord> Silence<K> {
    pub fn new(settings: &Settings) -> Self {
        let beat = settings.beat();
        Self {
            beat,
            // A pause can begin a whole beat after the last sign of life.
            limit: settings.expel_after + beat / 2,
            grace: Duration::ZERO,
            longest_step: if settings.has(Flaw::CountOwnPause) {
                Duration::MAX
            } else {
                settings.longest_step()
            },
            has_registry: false,
            looked_at: Time::ZERO,
            tried_at: Time::ZERO,
            unbroken: None,
            watched: BTreeMap::new(),
        }
    }

    /// For counters that advance, and are looked at, every [`Settings::heartbeat`]. One look may be late
    /// to see the last sign of life and another to see the limit pass, and it is still within `expel_after`.
    pub fn of_workers(settings: &Settings) -> Self {
        Self { limit: settings.expel_after - settings.heartbeat() * 2, ..Self::new(settings) }
    }

    /// For members' leases. The grace takes the place of the wait for the next look, so the judge
    /// must look at [`Self::next_due`].
    pub(crate) fn of_members(settings: &Settings) -> Self {
        Self { grace: settings.renew_every(), has_registry: true, ..Self::new(settings) }
    }

    /// For leases that count as [`Self::lapsed`] once a renewal is missed, however long `expel_after` is.
    pub(crate) fn of_renewals(settings: &Settings) -> Self {
        Self { beat: settings.renew_every(), ..Self::new(settings) }
    }

    /// For leases that are overdue after only `repair_after`, and so must be watched without a break.
    pub(crate) fn brief(settings: &Settings) -> Self {
        let longest_step = settings.renew_every() * 5 / 4;
        Self { limit: settings.repair_after, longest_step, ..Self::new(settings) }
    }

    /// Takes a look at every counter, and forgets those that are not given.
    pub fn observe(&mut self, now: Time, counters: impl IntoIterator<Item = (K, u64)>) {
        let step = now.saturating_sub(self.looked_at).min(self.longest_step);
        let follows_failure = self.unbroken.is_none();
        self.note_try(now);
        (self.unbroken, self.looked_at) = (Some(self.unbroken_at(now)), now);
        self.watched = (counters.into_iter())
            .map(|(key, counter)| match self.watched.get(&key) {
                Some(seen @ &Watch { counter: last, still, blamed, awaited })
                    if last == counter =>
                {
                    let blame = self.blame(seen, step, follows_failure);
                    (key, Watch { counter, still: still + step, blamed: blamed + blame, awaited })
                }
                _ => (key, Watch { counter, ..Watch::default() }),
            })
            .collect();
    }

    /// The judge is running, whether or not it gets to see the counters.
    pub(crate) fn note_try(&mut self, now: Time) {
        let step = now.saturating_sub(replace(&mut self.tried_at, now)).min(self.longest_step);
        for seen in self.watched.values_mut() {
            seen.awaited = seen.awaited.saturating_add(step).min(self.limit);
        }
    }

    /// The judge has not run for so long. The time of its looks leaves a stop out, and so can't show one.
    pub(crate) fn note_gap(&mut self, gap: Duration) {
        if gap > self.longest_step {
            self.unbroken = self.unbroken.and(Some(Duration::ZERO));
        }
    }

    /// Counts time that the looks left out, since the judge was paused.
    pub fn add(&mut self, key: K, time: Duration) {
        if let Some(seen) = self.watched.get_mut(&key) {
            (seen.still, seen.blamed) = (seen.still + time, seen.blamed + time);
        }
    }

    /// Those that have been silent for long enough to be expelled.
    pub fn overdue(&self) -> impl Iterator<Item = K> {
        self.watched.iter().filter(|(_, seen)| self.time_left(seen).is_zero()).map(|(key, _)| *key)
    }

    /// When the next will be overdue, if it stays silent.
    pub(crate) fn next_due(&self) -> Option<Time> {
        let left = self.watched.values().map(|seen| self.time_left(seen));
        left.filter(|left| !left.is_zero()).min().map(|left| self.looked_at + left)
    }

    /// Those that will be within a few beats. One that has been silent for `expel_after` is among them
    /// or overdue, however the looks fall. That goes by all of its silence, since a mark ends no host
    /// that was paused for less.
    pub(crate) fn nearly_overdue(&self) -> impl Iterator<Item = K> {
        let nearly = self.limit - self.beat * 4;
        // After an outage, all have time to renew first.
        let is_missed = move |seen: &Watch| {
            seen.still >= nearly || seen.awaited >= nearly && seen.blamed >= self.beat * 2
        };
        self.watched
            .iter()
            .filter(move |(_, seen)| is_missed(seen) && !self.time_left(seen).is_zero())
            .map(|(key, _)| *key)
    }

    /// Those that have been seen to stand still for nearly `expel_after`, with no break in the watch.
    /// Ask just before a look.
    pub(crate) fn watched_throughout(&self, now: Time) -> impl Iterator<Item = K> {
        let (step, unbroken) = (now.saturating_sub(self.looked_at), self.unbroken_at(now));
        let is_long =
            move |silent: Duration| (silent + step).min(unbroken) + self.beat * 3 >= self.limit;
        self.watched.iter().filter(move |(_, seen)| is_long(seen.still)).map(|(key, _)| *key)
    }

    /// Those that have missed several beats, and for how long.
    pub fn silent(&self) -> impl Iterator<Item = (K, Duration)> {
        (self.watched.iter().map(|(key, seen)| (*key, seen.still)))
            .filter(|(_, silent)| *silent >= self.beat * 4)
    }

    /// Those whose counters should have moved by now.
    pub(crate) fn lapsed(&self) -> impl Iterator<Item = K> {
        self.watched.iter().filter(|(_, seen)| seen.still >= self.beat * 3 / 2).map(|(key, _)| *key)
    }

    /// Whether the counters have been seen so lately that [`Self::lapsed`] means something.
    pub(crate) fn is_current(&self, now: Time) -> bool {
        now <= self.looked_at + self.beat * 3
    }

    /// The silence may not be their fault, so leaves everyone time to show that they are alive.
    pub(crate) fn excuse(&mut self) {
        self.unbroken = None;
        let most = self.longest_excused();
        self.watched.values_mut().for_each(|seen| seen.limit_to(most));
    }

    /// The same, except as far as `other` has found them silent too.
    pub(crate) fn excuse_beyond(&mut self, other: &Self) {
        let most = self.longest_excused();
        for (key, seen) in &mut self.watched {
            let confirmed = other.watched.get(key).map_or(Duration::ZERO, |seen| seen.blamed);
            seen.limit_to(most.max(confirmed));
            seen.awaited = seen.awaited.min(most.max(confirmed));
        }
    }

    /// Nobody can show life in an outage, so a pause may have begun only as that ended. But one that
    /// has let two sound beats pass was silent already. A registry that hangs fails no request, and
    /// only makes a look late. So no late look takes a silence far beyond those two beats.
    fn blame(&self, seen: &Watch, step: Duration, follows_failure: bool) -> Duration {
        match (self.beat * 2).saturating_sub(seen.blamed) {
            Duration::ZERO => step,
            _ if follows_failure => Duration::ZERO,
            left if self.has_registry => step.min(left.max(self.beat * 5 / 4)),
            _ => step,
        }
    }

    fn time_left(&self, seen: &Watch) -> Duration {
        (self.limit + self.grace).saturating_sub(seen.blamed)
    }

    fn unbroken_at(&self, now: Time) -> Duration {
        let step = now.saturating_sub(self.looked_at);
        let unbroken = self.unbroken.filter(|_| step <= self.longest_step);
        unbroken.map_or(Duration::ZERO, |time| (time + step).min(self.limit))
    }

    fn longest_excused(&self) -> Duration {
        self.limit - self.beat * 10
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_registry_that_fails_between_all_looks_hides_no_silence_and_expels_nobody() {
        let settings = Settings::default();
        let mut silence = Silence::new(&settings);
        for look in 0..60 {
            silence.excuse();
            silence.observe(settings.beat() * look, [("dead", 0), ("alive", look.into())]);
        }
        assert_eq!(Vec::from_iter(silence.lapsed()), ["dead"]);
        assert_eq!(silence.silent().count(), 1);
        assert_eq!(silence.overdue().count(), 0);
    }
}
