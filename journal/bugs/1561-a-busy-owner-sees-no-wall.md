# Bug 1561: a repair stayed behind a wall while its owner's workers were fetching

**How it showed.** Beside six far hosts, two keepers died 10 s apart, the second with many fetches queued. All 600 values were lost.

**Found by.** A tester of the second fix of [bug 912](912-two-walled-hosts.md). It is what was left of that bug.

**Cause.** That of [bug 1560](1560-padding-waits-its-turn.md). The sound hosts seemed walled off too, so none was better than the far newcomer.

**Fix.** That of bug 1560.

**Cost.** None.

**Test.** The case `wall` of `test_a_repair_moves_on_though_its_owner_has_a_queue_of_fetches` in `tests/networks/test_shut_off_hosts.py`.

**Attacked.** A tester reran the first case once beside heavy load, and nothing was lost, though the repair ended only just in time. The new test passed five times beside load. It was not run with the fix taken out.
