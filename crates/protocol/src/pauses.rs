//! Whether this node has just woken from a pause that is too long to be survived.
//!
//! Its peers see a pause only by its lease, and so can't time it to within a second or two. The node can,
//! but by itself can't tell it from the suspension of the whole job. So it ends its own membership only
//! if it has overslept, and also finds its lease [missed](crate::Lease::Missed) by a peer that ran on.
//!
//! Invariant: a mark is put down to a pause only if the node has hardly run since its last renewal. One that
//! could not renew before the pause may have been missed for that, and its peers judge it by its lease.

use std::time::Duration;

use crate::Settings;

#[derive(Clone, Debug, Hash)]
pub(crate) struct Pauses {
    too_long: Duration,
    /// After this its peers have judged it anyway, and a later mark would be for some other silence.
    counts_for: Duration,
    /// A pause that begins later than this after a renewal is left to its peers to time.
    begins_within: Duration,
    renewed_at: Option<Duration>,
    ran_at: Option<Duration>,
    woke_at: Option<Duration>,
}

impl Pauses {
    pub fn new(settings: &Settings) -> Self {
        let (too_long, counts_for) = (settings.expel_after, settings.beat() * 10);
        let begins_within = settings.beat() * 4;
        Self { too_long, counts_for, begins_within, renewed_at: None, ran_at: None, woke_at: None }
    }

    pub fn note_renewal(&mut self) {
        self.renewed_at = self.ran_at;
    }

    pub fn note_running(&mut self, clock: Duration) {
        if let Some((began, renewed)) = self.ran_at.replace(clock).zip(self.renewed_at)
            && began + self.too_long <= clock
            && began <= renewed + self.begins_within
        {
            self.woke_at = Some(clock);
        }
        self.woke_at.take_if(|woke| *woke + self.counts_for < clock);
    }

    pub fn has_overslept(&self) -> bool {
        self.woke_at.is_some()
    }
}
