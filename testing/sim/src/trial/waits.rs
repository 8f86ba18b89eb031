//! What explains a call that gives up by itself. The limits are the manual's, and not the protocol's constants.

use std::time::Duration;

use moorings_protocol::{CallId, Reason, ValueId, WorkerId, calls::put_calls::Failure};

use super::Trial;
use crate::oracle::{Verdict, ensure};

const FOR_ROOM: Duration = Duration::from_secs(20);
const BEYOND_EXPULSION: Duration = Duration::from_secs(15);

impl Trial {
    pub(super) fn judge_giving_up(
        &mut self,
        (worker, id): (WorkerId, CallId),
        failure: Failure,
        waited: Duration,
    ) -> Verdict {
        let (machine, began) =
            (self.cluster.log.machine_of(worker.node), self.cluster.now - waited);
        let was_full = self.cluster.machines[machine].full_until > began;
        let since = if self.shape.is_capped {
            self.cluster.now.saturating_sub(self.patience())
        } else {
            began
        };
        let has_met_a_fault = self.calm_at.max(self.oracle.last_expulsion) > since;
        let is_explained = match failure {
            Failure::NoRoom(_) | Failure::BehindSentPut => {
                waited >= FOR_ROOM && (was_full || failure == Failure::BehindSentPut)
            }
            Failure::Unsaved(Reason::BackupFull) => waited >= FOR_ROOM,
            Failure::Unsaved(Reason::Abandoned) if waited >= self.patience() => has_met_a_fault,
            // The oracle judges these, as it does in any trial.
            Failure::Unsaved(_) => return Ok(()),
            // Nobody waits for it any more: its worker has gone, and so has its receiver.
            Failure::Refused => !self.oracle.workers.contains_key(&worker),
        };
        ensure!(is_explained, Cause, "{worker} got {failure:?} after {waited:?} for {id:?}");
        self.oracle.note_given_up(self.cluster.now, (worker, id));
        self.report.puts_given_up += 1;
        Ok(())
    }

    /// Its host must have been full in its last 20 s. Or else its last 45 s must have had a fault, and none of its bytes.
    pub(super) fn judge_fetch_giving_up(
        &mut self,
        (worker, id): (WorkerId, CallId),
        value: ValueId,
        lacked_room: bool,
        waited: Duration,
    ) -> Verdict {
        let (machine, now) = (self.cluster.log.machine_of(worker.node), self.cluster.now);
        let moved_at = self.cluster.moved_at.get(&(machine, value));
        let is_for_room = lacked_room
            && waited >= FOR_ROOM
            && now < self.cluster.machines[machine].full_until + FOR_ROOM;
        let is_for_a_fault = waited >= self.patience()
            && moved_at.is_none_or(|at| *at + self.patience() <= now)
            && now < self.calm_at.max(self.oracle.last_expulsion) + self.patience();
        ensure!(
            is_for_room || is_for_a_fault,
            Cause,
            "{worker} gave up on {value} after {waited:?} in {id:?}"
        );
        self.oracle.note_given_up(now, (worker, id));
        self.report.fetches_given_up += 1;
        Ok(())
    }

    fn patience(&self) -> Duration {
        self.cluster.settings.expel_after + BEYOND_EXPULSION
    }
}
