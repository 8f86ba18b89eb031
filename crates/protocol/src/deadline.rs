//! Time limits that travel between hosts.

use std::time::Duration;

use crate::Time;

/// When a ticket's time limit passes, if it has one. Hosts' clocks need not agree, so a message
/// gives the time that is left (`ttl`), and each host turns that into a deadline of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Deadline(Option<Time>);

impl Deadline {
    pub fn after(ttl: Option<Duration>, now: Time) -> Self {
        Self(ttl.map(|ttl| now.saturating_add(ttl)))
    }

    pub fn ttl(self, now: Time) -> Option<Duration> {
        self.0.map(|at| at.saturating_sub(now))
    }

    pub fn time(self) -> Option<Time> {
        self.0
    }
}
