# Bug 336: a take-over that was lost and then overtaken was never told

**How it showed.** The registry lost a `connect` with `replace` that was under way. After the restore another took the name. Both returned, and both workers said for good that they had it. Only the second could publish.

**Found by.** A tester of the fixes for [bug 307](bug-307-connect-straddles-a-restore.md) and [bug 308](bug-308-two-take-overs-replace-each-other.md), in 4 of 34 rounds of three take-overs beside a rollback.

**Cause.** The second took the name from somebody else, so its announcement did not name the first. And a node checks only those of its workers whose claims are final, which the first's was not yet.

**Fix.** A claim that finds itself overtaken asks the members who has the name, and has its node check it against the registry ([bug 201](bug-201-replaced-worker-is-never-told.md)).

**Cost.** One more hearing for such a `connect`.

**Test.** `test_a_take_over_that_was_lost_and_then_overtaken_is_told_so` in `tests/test_restore_races.py`.

**Still open.** If the successor's node misses that one hearing, the first worker's node takes the successor's claim for one that may yet be called off, and waits for an announcement that has already come.
Both workers then say that they have the name, until the successor goes. Only the successor can publish. `test_an_overtaken_take_over_is_told_so_though_its_successor_was_paused` is expected to fail.
No fix has been tried. The node could ask again for as long as it is in doubt.

**Attacked.** A tester reran the first case, which passes. On real nodes, a successor that had closed left the name to the first worker, as it should. One whose node was paused for two seconds left it untold.
