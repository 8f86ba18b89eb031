//! From the order to stop to the last turn. A node ends its workers, hands over its last copies and mail, gives up its
//! vote and says goodbye, in that order: until the copies are safe it must keep the log going, and let hosts join.

use std::{io, time::Duration};

use moorings_protocol::{Node, leaving::Patience};
use tracing::warn;

use super::Dispatcher;
use crate::control::RESIGN_WITHIN;

/// How long a node that is stopping tries to leave the cluster properly.
const LEAVE_WITHIN: Duration = Duration::from_secs(1);
const EXPLAIN_AFTER: Duration = Duration::from_secs(2);
const EXPLAIN_EVERY: Duration = Duration::from_secs(60);

impl Dispatcher {
    pub(super) fn is_stopping(&self) -> bool {
        self.handover.is_some() || self.leave_at.is_some() || self.stop_at.is_some()
    }

    pub(super) fn watches_heirs(&self) -> bool {
        self.handover.is_some() || self.ended_handover.is_some()
    }

    /// What only they hold then needs no handing over.
    pub(super) fn end_workers(&mut self) {
        for worker in Vec::from_iter(self.workers.members().map(|(worker, ..)| worker)) {
            self.expel(worker, "is on a node that is stopping");
        }
    }

    pub(super) fn begin_to_stop(&mut self, patience: Duration, outlasts_company: bool) {
        if let Some((handover, explain_at)) = &mut self.handover {
            if !outlasts_company {
                *explain_at = (*explain_at).min(self.now + EXPLAIN_AFTER);
                handover.shorten(patience, self.now);
            }
        } else if self.is_stopping() {
            self.resignation.1 = self.resignation.1.min(patience);
            self.ended_handover.take_if(|_| !outlasts_company);
            self.on_log_changed();
        } else if patience.is_zero() {
            self.resign(patience);
        } else {
            let patience = Patience::new(patience, self.now);
            let patience = if outlasts_company { patience.outlasting_company() } else { patience };
            self.handover = Some((patience, self.now + EXPLAIN_AFTER));
        }
        // Even a node that goes at once must be nobody's heir.
        _ = self.host.hand_over();
    }

    pub(super) fn hand_over(&mut self) {
        let Some((handover, explain_at)) = &mut self.handover else { return self.look_at_heirs() };
        let patience = handover.limit;
        let copies = self.host.hand_over().err().unwrap_or_default();
        let mail = self.host.undelivered_mail();
        if mail == 0 {
            self.workers.mark_all_mail();
        }
        let left = match (copies.values, mail) {
            (0, 0) => {
                self.ended_handover = Some(*handover).filter(Patience::outlasts_company);
                return self.resign(patience);
            }
            (0, _) => "messages that have yet to reach their hosts".into(),
            (values, _) => format!("what may be the last copies of up to {values} values"),
        };
        if let Some(at) = self.host.node().and_then(Node::sent_puts_moved_at) {
            handover.note_advance(at);
        }
        let may_wait = handover.may_wait(self.now, copies, mail);
        let standing = self.log.standing();
        if !may_wait || standing.has_halted() {
            let why = standing.trouble();
            self.failure = Some(io::Error::other(format!(
                "this node has stopped with {left}: {}",
                why.as_deref().unwrap_or("no host that stays, answers and has room took them")
            )));
            self.resign(Duration::ZERO);
        } else if *explain_at <= self.now {
            *explain_at = self.now + EXPLAIN_EVERY;
            let limit = match copies.values > 0 && handover.outlasts_company() {
                true => "in which no host has answered that is not stopping too",
                false => "with no progress",
            };
            warn!(
                "this node still has {left}. It stops once other hosts have them, or after \
                 {patience:?} {limit}. If this lasts, see whether `moorings status` shows a leader, \
                 and a host that has room and is not drained; to stop at once and lose them, as for \
                 a whole cluster, send SIGQUIT (Ctrl-\\)"
            );
        }
    }

    /// The wait for another node to take the vote is long when one has just died, and that may have been an heir.
    fn look_at_heirs(&mut self) {
        let is_held_up = self.resignation.0 + RESIGN_WITHIN < self.now;
        if is_held_up
            && self.host.hand_over().is_err()
            && let Some(last) = self.ended_handover.take()
        {
            let patience = Patience::new(last.limit, self.now).outlasting_company();
            (self.handover, self.leave_at) = (Some((patience, self.now)), None);
        }
    }

    fn resign(&mut self, patience: Duration) {
        self.resignation = (self.now, patience);
        self.log.begin_to_stop();
        (self.handover, self.leave_at) = (None, Some(self.now + RESIGN_WITHIN));
        self.on_log_changed();
    }

    /// Says goodbye, and stops once that is in the log.
    pub(super) fn leave(&mut self) {
        (self.leave_at, self.ended_handover) = (None, None);
        self.host.leave();
        let can_leave = !self.host.has_left() && !self.log.standing().has_halted();
        self.stop_at.get_or_insert(if can_leave { self.now + LEAVE_WITHIN } else { self.now });
    }
}
