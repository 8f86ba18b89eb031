# Bug 862: a worker that was told it was replaced got the name's messages for seconds

**How it showed.** A take-over timed out while the holder published. The holder was told that it was replaced, and the take-over then gave the name back to it. On a host with 17 named workers it still got the name's messages 2.5 s later, and a plain `connect` was refused.

**Found by.** A tester of the last fix of [bug 445](445-a-late-claim.md), which caused it.

**Cause.** Its node read the name once, and then only in its turn among the others.

**Fix.** Since [bug 861](861-an-old-name-record.md), such a holder seldom loses its name. If it does, and to a claim that was not announced, its node reads the record at every look, and removes it if it names that worker. That ends when the name is free, the claim is announced or the worker goes.

**Cost.** One read every 0.4 s for each such worker. The record can still name it for those 0.4 s, and a sender that read it then takes as long again to switch.

**Test.** `test_a_holder_that_is_refused_is_told_and_is_not_given_the_name_back`, in `tests/names/test_workers_under_faults.py`, fails without the fix.

**Attacked.** A tester reran the first case, and it held; the test fails with the fix taken out. Of 126 holders that lost their name to a take-over that timed out, none still blocked it 2.5 s later, where 8 of 113 did before the fix.
