//! Tells overload from silence, beyond a mesh, by how long the peers that do answer take. See
//! journal/decisions/overload.md.
//!
//! Invariant: a cut that heals gives no slack, since it makes only one answer of each peer late. So a repair is
//! put off only while most peers are late again and again.

use std::{collections::BTreeMap, time::Duration};

use crate::{NodeId, Time};

const REMEMBERED_FOR: Duration = Duration::from_secs(8);

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Lags {
    acknowledged: BTreeMap<NodeId, u64>,
    answers: BTreeMap<NodeId, Answer>,
}

/// A peer's latest.
#[derive(Clone, Copy, Debug, Hash)]
struct Answer {
    at: Time,
    took: Duration,
    /// How long the one before it took, if that was lately.
    last_took: Option<Duration>,
}

impl Answer {
    fn lag(&self) -> Option<Duration> {
        self.last_took.map(|last| last.min(self.took))
    }
}

impl Lags {
    /// Takes each peer's acknowledgements so far, with how long the next had been awaited at the last look.
    pub fn look(&mut self, now: Time, peers: impl Iterator<Item = (NodeId, u64, Duration)>) {
        self.answers.retain(|_, it| now < it.at + REMEMBERED_FOR + it.lag().unwrap_or_default());
        let earlier = std::mem::take(&mut self.acknowledged);
        for (peer, acknowledged, took) in peers {
            self.acknowledged.insert(peer, acknowledged);
            if acknowledged > earlier.get(&peer).copied().unwrap_or(0) {
                let last_took = self.answers.get(&peer).map(|last| last.took);
                self.answers.insert(peer, Answer { at: now, took, last_took });
            }
        }
    }

    pub fn longest(&self) -> Duration {
        let times = self.answers.values().flat_map(|it| it.last_took.max(Some(it.took)));
        times.max().unwrap_or_default()
    }

    /// Most of the peers that keep answering have taken at least this long, twice running.
    pub fn usual(&self) -> Duration {
        let mut lags = Vec::from_iter(self.answers.values().filter_map(Answer::lag));
        lags.sort_unstable();
        lags.get(lags.len().saturating_sub(1) / 2).copied().unwrap_or_default()
    }
}
