//! Whether this node has just woken from a pause that is too long to be survived.
//!
//! Its peers see a pause only by its lease, and so can't time it to within a second or two. The node can,
//! but by itself can't tell it from the suspension of the whole job. So it ends its own membership only
//! if it has overslept, and also finds its lease [missed](crate::Lease::Missed) by a peer that ran on.
//!
//! Invariant: a mark is put down to a pause only if the node has hardly run since its last renewal. One that
//! could not renew before the pause may have been missed for that. So it writes that it has
//! [lapsed](crate::Lease::Lapsed), and leaves the verdict to its peers, which know whether they were watching.

use std::time::Duration;

use crate::{Settings, Time};

#[derive(Clone, Debug, Hash)]
pub(crate) struct Pauses {
    too_long: Duration,
    /// After this its peers have judged it anyway, and a later mark would be for some other silence.
    counts_for: Duration,
    /// A pause that begins later than this after a renewal is left to its peers to judge.
    begins_within: Duration,
    /// Enough for each of them to look, and to write.
    verdict_within: Duration,
    renewed_at: Option<Duration>,
    ran_at: Option<Duration>,
    /// When it woke from too long a pause, and whether it had been renewing until that.
    woke: Option<(Duration, bool)>,
    /// The count of its last lapse, and when it first read that.
    lapse: Option<(u64, Time)>,
}

impl Pauses {
    pub fn new(settings: &Settings) -> Self {
        let (too_long, counts_for) = (settings.expel_after, settings.beat() * 10);
        let (begins_within, verdict_within) = (settings.beat() * 4, settings.beat() * 2);
        let (renewed_at, ran_at, woke, lapse) = Default::default();
        Self {
            too_long,
            counts_for,
            begins_within,
            verdict_within,
            renewed_at,
            ran_at,
            woke,
            lapse,
        }
    }

    pub fn note_renewal(&mut self) {
        (self.renewed_at, self.lapse) = (self.ran_at, None);
    }

    /// Gives the time since the last call.
    pub fn note_running(&mut self, clock: Duration) -> Duration {
        let gap = clock.saturating_sub(self.ran_at.unwrap_or(clock));
        if let Some((began, renewed)) = self.ran_at.replace(clock).zip(self.renewed_at)
            && began + self.too_long <= clock
        {
            self.woke = Some((clock, began <= renewed + self.begins_within));
        }
        self.woke.take_if(|(at, _)| *at + self.counts_for < clock);
        gap
    }

    pub fn has_overslept(&self) -> bool {
        self.woke.is_some_and(|(_, was_renewing)| was_renewing)
    }

    /// Its lease has then run out, whoever else was paused.
    pub fn may_have_overslept(&self) -> bool {
        self.woke.is_some()
    }

    /// Whether the peers may yet have to look at this lapse. Call it at each read that shows one.
    pub fn awaits_verdict(&mut self, now: Time, count: u64) -> bool {
        self.lapse.take_if(|(last, _)| *last != count);
        now < self.lapse.get_or_insert((count, now)).1 + self.verdict_within
    }
}
