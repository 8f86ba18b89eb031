//! The times of renewals, beats and expulsions. Each comment gives the value for an `expel_after` of 30 s.
//!
//! Those that lead to an expulsion scale with `expel_after`. Those that tell who runs only shrink with it.

use std::time::Duration;

/// Below this, a busy machine's delays would pass for outages.
const LEAST_GAP: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, Hash)]
pub(crate) struct Timing {
    /// 1 s.
    unit: Duration,
    /// 1 s, and never more.
    pace: Duration,
}

impl Timing {
    pub fn of(expel_after: Duration) -> Self {
        let unit = expel_after / 30;
        Self { unit, pace: unit.min(Duration::from_secs(1)) }
    }

    /// 500 ms, between a node's renewals and between the leader's beats.
    pub fn interval(self) -> Duration {
        self.pace / 2
    }

    /// A node that has not run for over 1 s has been stopped.
    pub fn least_stop(self) -> Duration {
        self.pace
    }

    /// A node that beats have missed for 1.5 s has lapsed.
    pub fn lapse(self) -> Duration {
        self.pace * 3 / 2
    }

    /// What a renewal or a beat says of the present holds for 2 s.
    pub fn freshness(self) -> Duration {
        (self.pace * 2).max(LEAST_GAP * 2)
    }

    /// 1.25 s with no beat is a gap.
    pub fn gap(self) -> Duration {
        (self.pace * 5 / 4).max(LEAST_GAP)
    }

    /// After a gap, the leader gathers renewals for 750 ms.
    pub fn gathering(self) -> Duration {
        self.gap() * 3 / 5
    }

    /// It then marks nobody for 3 s.
    pub fn calm(self) -> Duration {
        self.pace * 3
    }

    /// Cluster time is at most 1 s ahead of the highest report.
    pub fn lead(self) -> Duration {
        self.unit
    }

    /// One beat adds at most 3 s to a silence.
    pub fn longest_step(self) -> Duration {
        self.unit * 3
    }

    /// A node that beats have missed for 4 s is shown as silent.
    pub fn noticeable(self) -> Duration {
        self.unit * 4
    }

    /// A stop of 29.75 s ends a membership...
    pub fn fatal_stop(self) -> Duration {
        self.unit * 119 / 4
    }

    /// ...if cluster time advanced by over 28 s in it.
    pub fn fatal_advance(self) -> Duration {
        self.unit * 28
    }

    /// So does a silence of 29 s through which the node ran. Beats time one to within a second.
    pub fn fatal_silence(self) -> Duration {
        self.unit * 29
    }

    /// A node that has been stranded for 28 s resigns, if nobody has answered it for 30.
    pub fn long_stranding(self) -> Duration {
        self.unit * 28
    }

    /// The leader marks a node after 31.5 s of silence, when its lease has been over for a while.
    pub fn mark(self) -> Duration {
        self.unit * 63 / 2
    }
}
