# Bug 337: three take-overs that the registry loses can leave the name with none

**How it showed.** Three `connect`s with `replace` were under way when the registry was emptied and restored. All returned, and none of the workers could publish. That was so in 3 of 68 rounds of three take-overs beside a rollback.
In one of those, a worker was not told either, and went on saying that it had the name.

**Found by.** A tester of the fixes for [bug 307](307-connect-straddles-a-restore.md) and [bug 308](308-two-take-overs-replace-each-other.md).

**Cause.** The first makes its claim again. The third takes it for its successor, and announces that the second has been replaced. The second then announces that the first has, by a claim that the registry has lost.

Beneath that were two faults. A claim took any live worker that it found in the record for its successor, though a restore may have put an old one back. And a worker could take a name twice, so two could each replace the other.

**Fix.** One rule, in `daemon/src/claim.rs`. A worker takes a name once at most. Its `connect` returns only if the registry still names it after it has been announced, or if a later worker has announced taking the name from it.
Otherwise the node drops that worker, of which the client has not heard, and claims with a new one. So a worker is replaced only by one that took the name later, and the last keeps it.

**Cost.** A `connect` that is overtaken waits for its successor's announcement. If that takes over a second, as across a cut, it takes the name back from that successor. Both calls were under way at once, so either order is right.
A `connect` without `replace` that has lost its claim to another in this way raises `Refused`, where it used to return without the name.

**Test.** `test_of_three_take_overs_that_the_registry_loses_one_keeps_the_name` and `test_a_lost_take_over_takes_no_old_worker_for_its_successor` in `tests/test_restore_races.py`.

**Attacked.** A tester reran both tests, which fail on the code before the fix, and made 285 rounds of two to eight racing take-overs, most beside a rollback: after an old or empty registry one worker always kept the name, and could publish. In 153 single connects whose swaps were held up or unanswered, 106 swaps were let through after their ids had been dropped, and none took a name. Two such connects that overlap can strand it, which is bug 550. The second test was given one copy to avoid a stall after the restore; its demands are the same, but with two copies it fails in 15 runs of 30, which is bug 556.
