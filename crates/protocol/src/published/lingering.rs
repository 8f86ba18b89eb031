//! Letting a slow reader catch up with a name that keeps being replaced.
//!
//! A lookup takes several round trips, and starts again if its edition is freed meanwhile. One that
//! is slow, or has been outrun, asks every node through the log to put off ending that name's discards.
//! It asks for a multiple of the time that it has taken, so its next try is as a rule its last.
//!
//! Invariant: this only delays frees, and by at most [`LONGEST`].

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use crate::Time;

/// Asking takes an entry, so a reader first tries by itself for this long.
const SHORTEST: Duration = Duration::from_millis(50);

/// With two sweeps, this must fit in the 15 s of promise 5.
const LONGEST: Duration = Duration::from_secs(4);

/// A reader that is further than this from the log asks without waiting to be outrun.
const DISTANT: Duration = Duration::from_millis(100);

/// Stands for every name, since it can't be published. A save reads many at one index.
pub const EVERY_NAME: &str = "";

/// Two loads and a fetch are left, which may have to dial and to queue.
pub(super) fn time_after_read(round_trip: Duration) -> Duration {
    if round_trip < DISTANT { Duration::ZERO } else { round_trip.saturating_mul(12) }
}

/// A try can fail at its first step, and so take a fraction of a whole one.
pub(super) fn time_after_outrun(tried_for: Duration) -> Duration {
    if tried_for < SHORTEST { Duration::ZERO } else { tried_for.saturating_mul(6) }
}

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Lingering {
    /// For how long each name's editions are to stay, and until when that is wanted.
    wishes: BTreeMap<String, (Duration, Time)>,
    jobs: BTreeSet<(Time, u64)>,
}

impl Lingering {
    /// Not if some reader has lately asked for about as much.
    pub fn is_worth_asking(&self, name: &str, time: Duration, now: Time) -> bool {
        let is_covered = |&(_, until): &(Duration, Time)| now + time.min(LONGEST) / 2 <= until;
        !time.is_zero() && !self.wishes.get(name).is_some_and(is_covered)
    }

    pub fn ask(&mut self, name: &str, time: Duration, now: Time) {
        let time = time.min(LONGEST);
        self.wishes.retain(|_, (_, until)| now < *until);
        let wish = self.wishes.entry(name.into()).or_default();
        if wish.1 < now + time {
            *wish = (time, now + time);
        }
    }

    /// Says whether this job, which is about to end a ticket of the name, now waits here.
    pub fn put_off(&mut self, job: u64, name: &str, now: Time) -> bool {
        let wishes = [name, EVERY_NAME].into_iter().filter_map(|name| self.wishes.get(name));
        let wish = wishes.filter(|(_, until)| now < *until).max();
        wish.is_some_and(|(time, _)| self.jobs.insert((now + *time, job)))
    }

    pub fn take_due(&mut self, now: Time) -> Option<u64> {
        self.next_timer().filter(|at| *at <= now)?;
        self.jobs.pop_first().map(|(_, job)| job)
    }

    pub fn next_timer(&self) -> Option<Time> {
        self.jobs.first().map(|(at, _)| *at)
    }
}
