# Bug 921: with a reader, a take-over that times out costs a busy holder its name

**How it showed.** A holder published without a break, another worker looked that name up without a break, and a `connect(replace=True)` timed out. The holder lost its name 119 times of 137.
With a lookup every 0.2 s it was 4 of 46, and with no reader 3 of 64. No fault is needed.

**Found by.** A tester of the fix for [bug 861](861-an-old-name-record.md). It is the half of that bug which the fix did not mend: before it, the count was 45 of 54. Before the last fix of [bug 445](445-a-late-claim.md) it was 4 of 42, and 33 more were refused once but kept the name.

**Cause.** While the registry names the claimant, a reader makes the holder's waiting `publish` void (`fenced`, in `stored.rs`). The holder's node takes that for a final refusal, and tells the worker that it has lost its name.

**Still open.** There was no time to try a fix.
Untried: a void attempt has changed nothing, so the node need not answer yet. It could weigh the claim (`decide_to_refuse`), and begin the `publish` again if the name comes back.
`test_a_holder_whose_publish_a_reader_fences_off_is_told` expects today's refusal in the same scene, and would have to be replaced.

**Test.** `test_a_holder_that_is_read_keeps_its_name_through_a_take_over_that_was_given_up` in `tests/names/test_workers_under_faults.py` is expected to fail. It cuts the claimant's node off from the registry, so that the claim stands until the reader has met the `publish`.
