# Bug 336: a take-over that was lost and then overtaken was never told

**How it showed.** The registry lost a `connect` with `replace` that was under way. After the restore another took the name. Both returned, and both workers said for good that they had it. Only the second could publish.

**Found by.** A tester of the fixes for [bug 307](307-connect-straddles-a-restore.md) and [bug 308](308-two-take-overs-replace-each-other.md), in 4 of 34 rounds of three take-overs beside a rollback.

**Cause.** The second took the name from somebody else, so its announcement did not name the first. And a node checks only those of its workers whose claims are final, which the first's was not yet.

**Fix.** That of [bug 337](337-three-lost-take-overs.md). A claim no longer returns as overtaken until its successor has said so, and is otherwise made again.

At first such a claim asked the members who had the name. If the successor's node missed that one hearing, both workers still said that they had it.

**Cost.** See bug 337.

**Test.** `test_a_take_over_that_was_lost_and_then_overtaken_is_told_so` and `test_an_overtaken_take_over_is_told_so_though_its_successor_was_paused` in `tests/test_restore_races.py`.

**Attacked.** After the first fix, a tester reran the first case, which passes. On real nodes, a successor that had closed left the name to the first worker, as it should. One whose node was paused for two seconds left it untold.
A later tester reran both tests; the one with a paused successor fails on the code before the fix. In 285 rounds of two to eight racing take-overs on four real nodes, most beside a rollback, no `connect` failed, and none ended with two workers that said they had the name.
