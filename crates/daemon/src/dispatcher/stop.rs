//! From the order to stop to the last turn. A node ends its workers, hands over its last copies and mail, gives up its
//! vote and says goodbye, in that order: until the copies are safe it must keep the log going, and let hosts join.

use std::{io, time::Duration};

use moorings_protocol::{LastCopies, Time};
use tracing::warn;

use super::Dispatcher;
use crate::control::RESIGN_WITHIN;

/// How long a node that is stopping tries to leave the cluster properly.
const LEAVE_WITHIN: Duration = Duration::from_secs(1);
/// How much longer it waits for a copy that began in time, but has got no further than an earlier one.
const FINISH_COPY_WITHIN: Duration = Duration::from_secs(600);
const EXPLAIN_AFTER: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
pub(super) struct Handover {
    /// It fails once it has not advanced for this long.
    patience: Duration,
    advanced_at: Time,
    /// A copy is in time if it begins within `patience` of this: the last advance, or fault that broke one off.
    tries_from: Time,
    explain_at: Option<Time>,
}

impl Dispatcher {
    pub(super) fn is_stopping(&self) -> bool {
        self.handover.is_some() || self.leave_at.is_some() || self.stop_at.is_some()
    }

    /// What only they hold then needs no handing over.
    pub(super) fn end_workers(&mut self) {
        for worker in Vec::from_iter(self.workers.members().map(|(worker, ..)| worker)) {
            self.expel(worker, "is on a node that is stopping");
        }
    }

    pub(super) fn begin_to_stop(&mut self, patience: Duration) {
        if let Some(handover) = &mut self.handover {
            handover.patience = handover.patience.min(patience);
        } else if self.is_stopping() {
        } else if patience.is_zero() {
            self.resign();
        } else {
            let explain_at = Some(self.now + EXPLAIN_AFTER);
            self.handover = Some(Handover {
                patience,
                advanced_at: self.now,
                tries_from: self.now,
                explain_at,
            });
        }
        // Even a node that goes at once must be nobody's heir.
        _ = self.host.hand_over();
    }

    pub(super) fn hand_over(&mut self) {
        let Some(handover) = &mut self.handover else { return };
        let mut patience = handover.patience;
        let left = match self.host.hand_over() {
            Ok(()) if self.host.has_mail_to_deliver() => {
                "messages that its workers had sent".into()
            }
            Ok(()) => return self.resign(),
            Err(LastCopies { values, has_advanced, copying_since, is_interrupted, .. }) => {
                if has_advanced || is_interrupted {
                    handover.tries_from = self.now;
                }
                let is_in_time = |began| began <= handover.tries_from + patience;
                if copying_since.is_some_and(is_in_time) && !patience.is_zero() {
                    patience += FINISH_COPY_WITHIN;
                }
                if has_advanced {
                    handover.advanced_at = self.now;
                }
                format!("what may be the last copies of up to {values} values")
            }
        };
        let standing = self.log.standing();
        if handover.advanced_at + patience <= self.now || standing.has_halted() {
            let why = standing.trouble();
            self.failure = Some(io::Error::other(format!(
                "this node has stopped with {left}: {}",
                why.as_deref().unwrap_or("no host that stays, answers and has room took them")
            )));
            self.resign();
        } else if handover.explain_at.take_if(|at| *at <= self.now).is_some() {
            warn!(
                "this node still has {left}. It stops once other hosts have them, or after \
                 {:?} with no progress; to stop a whole cluster at once, send SIGQUIT (Ctrl-\\)",
                handover.patience
            );
        }
    }

    fn resign(&mut self) {
        self.log.begin_to_stop();
        (self.handover, self.leave_at) = (None, Some(self.now + RESIGN_WITHIN));
        self.on_log_changed();
    }

    /// Says goodbye, and stops once that is in the log.
    pub(super) fn leave(&mut self) {
        self.leave_at = None;
        self.host.leave();
        let can_leave = !self.host.has_left() && !self.log.standing().has_halted();
        self.stop_at.get_or_insert(if can_leave { self.now + LEAVE_WITHIN } else { self.now });
    }
}
