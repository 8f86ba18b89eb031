//! How many discards a node sets about ending at once. A long stream may leave a hundred thousand.
//!
//! Invariant: a job that waits, as for a group that is down, holds up no others for long.

use std::{collections::VecDeque, time::Duration};

use crate::Time;

/// Each job asks each of its ticket's groups.
const MOST_QUESTIONS: usize = 8192;
const COUNTS_FOR: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Pace {
    /// Oldest first, each with when it began and how many questions it has.
    jobs: VecDeque<(u64, Time, usize)>,
    questions: usize,
}

impl Pace {
    pub fn note_job(&mut self, number: u64, now: Time, questions: usize) {
        self.jobs.push_back((number, now, questions));
        self.questions += questions;
    }

    pub fn forget_old_jobs(&mut self, now: Time, has_ended: impl Fn(u64) -> bool) {
        while let Some(&(number, began, questions)) = self.jobs.front()
            && (has_ended(number) || began + COUNTS_FOR <= now)
        {
            self.jobs.pop_front();
            self.questions -= questions;
        }
    }

    pub fn has_room(&self) -> bool {
        self.questions < MOST_QUESTIONS
    }
}
