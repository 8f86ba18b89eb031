# Bug 308: two take-overs beside a slow registry left the name with neither

**How it showed.** One `connect` with `replace` was held up by the registry, and another took the name from it. Both returned. Neither worker had the name, and neither could publish.

**Found by.** A tester of the fixes to `moorings restore`.

**Cause.** When its write timed out, the first began again, and took the name back. But its node had noted that it was replaced, which is final since [bug 248](248-sound-restore-unfences-a-worker.md).

**Fix.** A claim that has been overtaken is not made again. Its `connect` returns a worker that has been replaced.

**Cost.** None.

**Test.** `test_a_take_over_that_was_overtaken_leaves_the_name_to_its_successor` in `tests/test_restore_races.py`.

**Attacked.** A tester reran the first case, which passes. Three take-overs beside a restore of a sound registry left one holder in all of 35 rounds. Beside a rollback they could leave none: [bug 337](337-three-lost-take-overs.md).
