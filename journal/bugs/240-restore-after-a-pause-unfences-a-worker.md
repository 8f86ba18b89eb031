# Bug 240: a restore gave a name back to a worker that was replaced while its host was paused

**How it showed.** A paused host's worker was replaced. etcd lost its disk, the host woke, and the operator restored. The old worker overwrote the checkpoint, and its successor was refused.

**Found by.** A tester of the operator's tools.

**Cause.** Only the old worker's own node told a restore that it had been replaced. There the announcement was waiting for a view that the registry had lost.

**Fix.** Before a named `connect` returns, its node tells the members whom it has replaced, in a hearing, which waits for no view. Each remembers that (`daemon/src/past_claims.rs`), and tells a restore. See [bug 248](248-sound-restore-unfences-a-worker.md) for the rule.

**Given up.** A restore can't know of a take-over if the registry has lost it, and every node that heard of it has ended or is left out, or has since heard of 4,096 others, all before the old worker's node has read a sound registry.
The old worker can then publish. The registry and the nodes that answer are just as they would be had there been no take-over, and then that worker must get its name back.
Only a take-over that waited for the old worker's host could tell the two apart, and `replace` is there so as not to wait.
With three hosts or more a quorum now hears of it ([bug 140](140-names-on-an-old-registry.md)), so all of that must be lost too. A restore could withhold names whenever it leaves out a quorum, but would then tell every worker, wrongly, that it had been replaced.
`test_a_take_over_outlives_the_registry_and_all_who_heard_of_it` shows it.

**Cost.** A named `connect` takes one more round trip to the members. A hearing has a new subject, and the answer to a restore a new field.

**Test.** `test_a_worker_that_was_replaced_while_its_host_slept_stays_replaced` in `tests/test_restore_races.py`.

**Attacked.** A tester reran the first case, which passes, and showed what was given up on two hosts that were cut off from each other. The limit of 4,096 was only read.
