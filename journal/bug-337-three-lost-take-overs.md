# Bug 337: three take-overs that the registry loses can leave the name with none

**How it showed.** Three `connect`s with `replace` were under way when the registry was emptied and restored. All returned, and none of the workers could publish. That was so in 3 of 68 rounds of three take-overs beside a rollback.
In one of those, a worker was not told either, and went on saying that it had the name.

**Found by.** A tester of the fixes for [bug 307](bug-307-connect-straddles-a-restore.md) and [bug 308](bug-308-two-take-overs-replace-each-other.md).

**Cause.** The first makes its claim again. The third takes it for its successor, and announces that the second has been replaced. The second then announces that the first has, by a claim that the registry has lost.

**Still open.** No fix has been tried. An overtaken claim could spare whoever has the record now, but that may be an old worker that a restore has put back, and which must be fenced. A further `connect` with `replace` gets the name.

**Test.** `test_of_three_take_overs_that_the_registry_loses_one_keeps_the_name` in `tests/test_restore_races.py` is expected to fail.
