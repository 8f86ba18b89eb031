# Bug 6030: opening one of a team's two writers again hangs every rank

**Found by.** A model that tested streams at their limits, on real nodes.

**How it showed.** One rank's daily write failed, and it waited to open another writer. The others waited for it in their hourly writer.

**Cause.** A team's writers knew nothing of each other.

**Fix.** A writer that ends without being closed ends its team's other writers, and not its plans. One that never opened, or that its team has replaced with another on the same stream, ends none. [The decision](../decisions/how-far-a-teams-end-reaches.md) has the options.

**Cost.** A program must open all of a team's writers again, and the others' unconfirmed steps may be lost too.

**Tests.** `test_a_writers_failure_ends_its_teams_other_writers_but_not_its_plans`, `test_a_writer_that_is_closed_replaced_or_never_opened_ends_no_other`, in `tests/streams/test_teams_with_writers.py`.
