# 3875: a cancel gives up on a live backup

**Found by** a model that [narrowed the simulator's excuses](../decisions/narrower-excuses.md).

**How it showed.** A group was opened without the log, and its opener was restarted. Until its backup had it recorded, a `cancel` on another host raised `Unavailable` at once.

**Cause.** The fix of bug 2900 made only a load wait for the record.

**Fix.** A cancel waits too.

**Cost.** If all who knew of the group are dead, it raises only when its time is up.

**Test.** `test_a_cancel_waits_for_the_record_of_a_group_whose_opener_has_gone` in `tests/membership/test_log.py`.
