//! What explains a put that gives up by itself. The limits are the manual's, and not the protocol's constants.

use std::time::Duration;

use moorings_protocol::{CallId, Reason, WorkerId, calls::put_calls::Failure};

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
        let has_met_a_fault = self.calm_at.max(self.oracle.last_expulsion) > began;
        let is_explained = match failure {
            Failure::NoRoom(_) | Failure::BehindSentPut => {
                waited >= FOR_ROOM && (was_full || failure == Failure::BehindSentPut)
            }
            Failure::Unsaved(Reason::BackupFull) => waited >= FOR_ROOM,
            Failure::Unsaved(Reason::Abandoned)
                if waited >= self.cluster.settings.expel_after + BEYOND_EXPULSION =>
            {
                has_met_a_fault
            }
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
}
