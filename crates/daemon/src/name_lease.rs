//! For how long this node and its workers may go by the names that they remember.
//!
//! Invariant: every claim that had returned by `checked` has been acted on. A look at the registry
//! shows that. So does hearing from every member, since each announces a claim before it returns.
//! Times are by the host's clock, since others can claim a name while this node is suspended.

use std::time::Duration;

use moorings_protocol::{Host, RollCall};

/// Senders must switch to a name's new holder within this.
const TERM: Duration = Duration::from_secs(1);

/// By now a look at the registry is overdue.
const CALL_ROLL_AFTER: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct NameLease {
    checked: Duration,
    /// When a member last went, which may have had a claim still to announce.
    departure: Duration,
    /// With when it began.
    roll_call: Option<(Duration, RollCall)>,
}

impl NameLease {
    pub fn until(&self) -> Duration {
        self.checked + TERM
    }

    pub fn renew(&mut self, checked: Duration) {
        self.checked = self.checked.max(checked);
        self.roll_call.take_if(|(began, _)| *began <= checked);
    }

    pub fn on_departure(&mut self, now: Duration) {
        (self.departure, self.roll_call) = (now, None);
    }

    /// Absent while one waits for its answers, and after a departure until the registry is read.
    pub fn next_roll_call(&self) -> Option<Duration> {
        let is_of_use = self.roll_call.is_none() && self.departure <= self.checked;
        is_of_use.then_some(self.checked + CALL_ROLL_AFTER)
    }

    /// Renews it by the members' word, while the registry's is late.
    pub fn tend(&mut self, host: &mut Host, now: Duration) {
        if self.next_roll_call().is_some_and(|at| at <= now) {
            self.roll_call = host.call_roll().map(|call| (now, call));
        }
        let Some((began, call)) = &self.roll_call else { return };
        match host.has_heard_all(call) {
            Some(true) => self.renew(*began),
            Some(false) => {}
            None => self.roll_call = None,
        }
    }
}
