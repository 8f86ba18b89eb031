# Bug 6321: a salvage before the recovery hides the same doubt

**Found by.** The model that fixed [bug 6165](6165-a-salvage-in-doubt-loads-in-silence.md), by reading.

**How it showed.** With the arbiter and two of four hosts dead, and no recovery, `salvage` wrote an ordinary save and exited with 0. Those hosts may have confirmed a later `publish`. The manual advises a salvage at just this point.

**Cause.** A table is marked as in doubt only by a recovery, but the survivors know no more before it than after.

**Fix.** The names are also in doubt if half of the voters or more are silent, and so are all the keepers of some group, or as many members as `--copies`. A `publish` returns only once its object's keepers have applied it, so otherwise some node that answers has it. See [what a salvage takes](../decisions/what-a-salvage-takes.md).

**Test.** `test_so_do_names_that_only_silent_hosts_may_have_changed` in `tests/saves/test_salvage.py`, with one dead host and with two. Two older tests kill the arbiter and a host under `copies=1`, and now load the `salvaged-ID`.

**Cost.** As for bug 6165.

**Left.** An `unpublish`, or a `done` with no state, waits for no keeper. One that a silent host confirmed in its last moments can be missing with no doubt ([bug 6372](6372-a-salvage-misses-a-last-removal.md)). The salvage then has an earlier state of the log, with no confirmed object missing, and it lists the silent nodes.
