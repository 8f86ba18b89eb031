# Bug 5911: a rank that was expelled in a plan's run raised `Refused`, and blamed another rank

**Found by** the audit's run `both-away`, twice: "rank 2 reports: worker … was expelled", where that worker was the caller itself.

**How it showed.** A rank had heard every neighbour, but a part's bytes were on another host when its own was cut off. Each repeat of the run then waited for the lease.
When the host came back, the run raised `Refused` in place of `Expelled`. A program that connects again after `Expelled` would have tried to make a new team with a dead worker. No data was wrong or lost.

**Cause.** Before a rank reads a part, it checks that the giver's put has not failed. That check also waits for this worker's lease, and every error of it that could not pass was put down to the giver. A team's writer had the same step.

**Fix.** Both use `of_gift`, which leaves `Expelled` as it is.

**Test.** The audit's judge allows a run no such error, and `both-away` has the scene. By hand it was forced with two ranks: fill the taker's store, so that the part stays on the giver's host, let its message arrive, and cut the taker's host off until it is expelled.
That gave `Refused` before the fix and `Expelled` after it, in one try each. Sixty ranks whose parts had arrived with their messages all raised `Expelled` without the fix.
