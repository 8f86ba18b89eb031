# Bug 253: a restore left a name with a worker of the host that it left out

**How it showed.** A backup gave a name to a worker whose host had since died. After `restore --without` that host, the name's live holder had lost it for good.

**Found by.** A tester of the operator's tools.

**Cause.** A holder whose host gave no answer counted as alive, so its record stayed until the expulsion removed it.

**Fix.** The workers of a host that is left out, or that the newest view has expelled, count as gone. See [bug 248](248-sound-restore-unfences-a-worker.md) for the rule.

**Cost.** None.

**Test.** `test_a_host_that_is_left_out_of_a_restore_keeps_no_name` in `tests/test_restore_races.py`.

**Attacked.** A tester reran the first case, which passes. The fix also took a name from a successor whose host was left out, and gave it back to the worker that it had replaced: [bug 309](309-restore-without-a-successors-host.md).
