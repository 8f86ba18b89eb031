# Bug 861: one name's old record cost a live worker its name for good

**How it showed.** The record of one name was put back to an earlier holder's. The holder published, was told that it was replaced, and a restore no longer gave it the name back.
Likewise a take-over that timed out beside a holder that published without a break cost it the name 64 times of 71, where it had been 5 of 38.

**Found by.** A tester of the last fix of [bug 445](445-a-late-claim.md), which caused it.

**Cause.** A `publish` took any other worker in the record for a successor.

**Fix.** It waits until that claim is decided (`Names::weigh`). The claim is believed once it is announced, or its node has gone. So that a holder which is cut off is still refused, it is also believed after 2 s, unless that node says that the claimant has gone.
The worker from which the holder took the name is never believed. Meanwhile the claim may be given back, or a restore mend the record, and the `publish` then goes on.

A reader can't wait like that, so it still makes such a `publish` void. That raised `Refused` and told nobody. Now the worker is told, since a refusal is final.

**Still open.** An old record still costs the name if its worker's node has gone or is silent, or if that worker lives and was replaced by an earlier holder. So it does if a reader meets the waiting `publish`. With a busy reader, a take-over that times out still costs the name too: that is [bug 921](921-a-reader-costs-a-holder-its-name.md).
Untried: the record could carry a number that orders the claims of its name.

**Cost.** A named worker's `publish` or `unpublish` waits while the registry names another that has not announced itself: for 2 to 6 s if that one may be alive, and otherwise until its node reaches the registry or is expelled, or until a restore.

**Test.** In `tests/names/test_workers_under_faults.py`, `test_a_holder_that_publishes_keeps_its_name_through_a_take_over_that_was_given_up` and two cases of `test_an_earlier_holders_record_that_is_put_back_costs_no_name` fail without the fix. The third is expected to fail.
`test_a_holder_whose_publish_a_reader_fences_off_is_told` covers the reader.

**Checks replaced.** One, as [the list of changes](../runs/test-changes.md#a-holder-that-is-refused) says.

**Attacked.** A tester reran the first case, and it held; three new test cases fail with the fix taken out, and the reader's passes either way. With nobody reading, a take-over that timed out cost a busy holder its name 3 times of 64, where it was 68 of 76. But beside a busy reader, as in the first count, it still does so 119 times of 137 (bug 921). The replaced test demanded a loss that no promise asks for, and the new one makes all its demands with a shorter limit; in the old one's case, if the rival's node stays without the registry, the `publish` waited 30 s and was then refused, the holder was told, and no other worker was held up.
