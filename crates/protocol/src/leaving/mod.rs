//! A host's leaving. `handover` says when one that stops may go, and [`Patience`] when a stop or a drain has
//! stood still for too long. See journal/decisions/stopping.md.

pub(crate) mod handover;

use std::{mem::replace, time::Duration};

use crate::{LastCopies, Time};

/// How much longer a stop waits for a copy that began in time but has got no further than an earlier one.
const FINISH_COPY_WITHIN: Duration = Duration::from_secs(600);

/// With a count that should fall to zero.
#[derive(Clone, Copy)]
pub struct Patience {
    /// It runs out once nothing has advanced for this long.
    pub limit: Duration,
    left: usize,
    advanced_at: Time,
    /// A copy is in time if it begins within `limit` of this: the last advance, or fault that broke one off.
    tries_from: Time,
    outlasts_company: bool,
}

impl Patience {
    pub fn new(limit: Duration, now: Time) -> Self {
        Self { limit, left: usize::MAX, advanced_at: now, tries_from: now, outlasts_company: false }
    }

    /// It does not run out with last copies while a host answers that is not stopping, until it is `shorten`ed. Somebody
    /// can still make room there, or add a host, or recover the log.
    pub fn outlasting_company(self) -> Self {
        Self { outlasts_company: true, ..self }
    }

    pub fn outlasts_company(&self) -> bool {
        self.outlasts_company
    }

    pub fn shorten(&mut self, limit: Duration, now: Time) {
        self.outlasts_company = false;
        if limit < self.limit {
            (self.limit, self.advanced_at) = (limit, now);
        }
    }

    /// For progress that no count shows.
    pub fn note_advance(&mut self, at: Time) {
        self.advanced_at = self.advanced_at.max(at);
    }

    /// For a stop. Takes what is left to hand over, and says whether to go on waiting for it.
    pub fn may_wait(&mut self, now: Time, copies: LastCopies, mail: usize) -> bool {
        if mail < replace(&mut self.left, mail) || copies.has_advanced {
            (self.advanced_at, self.tries_from) = (now, now);
        } else if copies.is_interrupted {
            self.tries_from = now;
        }
        if copies.has_company && self.outlasts_company {
            self.advanced_at = now;
        }
        let is_under_way =
            copies.copying_since.is_some_and(|at| at <= self.tries_from + self.limit);
        let extra = if is_under_way { FINISH_COPY_WITHIN } else { Duration::ZERO };
        !self.limit.is_zero() && now < self.advanced_at + self.limit + extra
    }

    /// For a drain. Its workers go on adding to the count, so only a new low is an advance.
    pub fn has_stalled(&mut self, now: Time, left: usize) -> bool {
        !self.may_wait(now, LastCopies::default(), left.min(self.left))
    }
}
