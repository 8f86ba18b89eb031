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
        let Some(state) = self.oracle.workers.get_mut(&worker) else { return Ok(()) };
        let Some(call) = state.calls.get_mut(&id) else { return Ok(()) };
        let was_full = self.cluster.machines[state.machine].full_until > call.began;
        let has_met_a_fault = self.calm_at.max(self.oracle.last_expulsion) > call.began;
        let is_explained = match failure {
            Failure::NoRoom(_) | Failure::BehindSentPut => {
                waited >= FOR_ROOM && (was_full || failure == Failure::BehindSentPut)
            }
            Failure::Unsaved(Reason::BackupFull) => waited >= FOR_ROOM,
            Failure::Unsaved(Reason::Abandoned) => {
                has_met_a_fault && waited >= self.cluster.settings.expel_after + BEYOND_EXPULSION
            }
            // The oracle judges these, as it does in any trial.
            Failure::Unsaved(_) => return Ok(()),
            Failure::Refused => false,
        };
        ensure!(is_explained, Cause, "{worker} got {failure:?} after {waited:?} for {call:?}");
        call.abandoned = true;
        self.report.puts_given_up += 1;
        Ok(())
    }
}
