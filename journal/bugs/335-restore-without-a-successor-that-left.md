# Bug 335: a restore of a sound registry gave a name back to the old worker, if its successor had closed

**How it showed.** A worker was replaced while its host was cut off. The successor closed, and its node died. After `restore --without` that host, the old worker could publish again, though the registry had lost nothing.

**Found by.** A tester of the fix for [bug 309](309-restore-without-a-successors-host.md).

**Cause.** The name had no record, and no member that answered had heard of the take-over. So the record was taken to have been lost.

**Fix.** One rule, in `Plan::write_names`. A registry that has a worker's claim, and does not name it, is believed. So a worker gets its name back in only two cases.

- The registry has lost its claim. A claim renews its node's lease, so the lease shows that.
- No host can have taken the name unheard: every member has answered, and the worker's node has checked its names since the last one went ([bug 201](201-replaced-worker-is-never-told.md)). This mends a record that was forged or deleted.

At first a restore only gave no name back if it left a host out of a sound registry. A second restore still did, just after that host had gone. So did one of a registry that had a forgery, or had gone back to after the take-over.

**Cost.** A record that was forged or deleted is not put back if a host is left out, or if one has gone or another has claimed the name since its node last checked it. Its worker is told that it has been replaced. The answer to a restore has two new fields.

**Test.** In `tests/test_restore_races.py`: `test_a_restore_without_a_successors_host_believes_that_it_gave_the_name_up`, `test_a_restore_just_after_a_successors_host_has_gone_gives_no_name_back`
and `test_a_restore_believes_a_damaged_registry_that_has_not_lost_the_take_over`. `test_a_restore_puts_back_a_deleted_name_that_nobody_can_have_taken` bounds the cost.

**Bug 553, which this fix caused.** "Every member" was judged by the registry's view. If that was forged or old too, a damaged name was left out, and since no host had gone, its worker was never told.
The members' newest view now stands in for one that is missing or older, unless a lease shows a host that it does not know. Both cases of `test_a_restore_mends_a_name_and_the_view_together` fail without that.
By reading, a damaged name that is left out because a host has just joined is still not told to its worker. A second restore mends it.

**Attacked.** After the first fix, a tester reran the first case, which passes. Repeating the same restore for two seconds gave the name back in 3 runs of 3, on real nodes.
By reading, so does a first restore that removes any forged record.

A later tester reran its four tests, of which two fail on the code before this round's fixes; the one with a host that has just gone also fails if the count of doubts is ignored. In 285 rounds of racing take-overs beside a restore, a name was left out only after its record alone had been put back to an old one: nine times, and its worker was told in all eight that were checked. But a restore that must also mend the view leaves a damaged name out and tells nobody, which is bug 553 and came with this fix. By reading, a forged lease of the old worker's node also counts as a lost claim.

**Attacked again.** A tester reran the scripts of bugs 556 and 553, which pass. Then 832 restores in 40 s on a sound registry all succeeded, while about 1,200 rounds of publishes and take-overs had no error and none waited over 0.3 s. So the dropped replies starved no lease. The new tests were not run without the fix.
