//! Whether this node has just woken from a pause that is too long to be survived.
//!
//! Its peers see a pause only by its lease, and so can't time it to within a second or two. The node can,
//! but by itself can't tell it from the suspension of the whole job. So it ends its own membership only
//! if it has overslept, and also finds its lease [missed](crate::Lease::Missed) by a peer that ran on.

use std::time::Duration;

use crate::Settings;

#[derive(Clone, Debug, Hash)]
pub(crate) struct Pauses {
    too_long: Duration,
    /// After this its peers have judged it anyway, and a later mark would be for some other silence.
    counts_for: Duration,
    ran_at: Option<Duration>,
    woke_at: Option<Duration>,
}

impl Pauses {
    pub fn new(settings: &Settings) -> Self {
        let (too_long, counts_for) = (settings.expel_after, settings.beat() * 10);
        Self { too_long, counts_for, ran_at: None, woke_at: None }
    }

    pub fn note_running(&mut self, clock: Duration) {
        if self.ran_at.replace(clock).is_some_and(|at| at + self.too_long <= clock) {
            self.woke_at = Some(clock);
        }
        self.woke_at.take_if(|woke| *woke + self.counts_for < clock);
    }

    pub fn has_overslept(&self) -> bool {
        self.woke_at.is_some()
    }
}
