//! What a node has heard of the claims of workers' names, so that a restore undoes none.
//!
//! Invariant: a worker that is noted here has lost its name for good. Its own node may not know yet.

use std::collections::VecDeque;

use moorings_protocol::WorkerId;
use serde::{Deserialize, Serialize};

/// A node is not told of every worker that goes, so beyond this many the oldest is forgotten.
const REPLACED_REMEMBERED: usize = 4096;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct PastClaims {
    highest_number: u64,
    replaced: VecDeque<WorkerId>,
}

impl PastClaims {
    pub fn note(&mut self, number: u64, replaced: &[WorkerId]) {
        self.highest_number = self.highest_number.max(number);
        self.replaced.extend(replaced);
        self.replaced.drain(..self.replaced.len().saturating_sub(REPLACED_REMEMBERED));
    }

    pub fn highest_number(&self) -> u64 {
        self.highest_number
    }

    pub fn replaced(&self) -> impl Iterator<Item = WorkerId> {
        self.replaced.iter().copied()
    }
}
