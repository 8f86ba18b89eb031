# Bug 240: a restore gave a name back to a worker that was replaced while its host was paused

**How it showed.** A paused host's worker was replaced. etcd lost its disk, the host woke, and the operator restored. The old worker overwrote the checkpoint, and its successor was refused.

**Found by.** A tester of the operator's tools.

**Cause.** Only the old worker's own node told a restore that it had been replaced. There the announcement was waiting for a view that the registry had lost.

**Fix.** Before a named `connect` returns, its node tells the members whom it has replaced, in a hearing, which waits for no view. Each remembers that (`daemon/src/past_claims.rs`), and tells a restore. See [bug 248](bug-248-sound-restore-unfences-a-worker.md) for the rule.

**What remains.** A restore can't know of a take-over if every node that heard of it has ended or is left out, or has since heard of 4,096 others, all before the old worker's node has read a sound registry.

**Cost.** A named `connect` takes one more round trip to the members. A hearing has a new subject, and the answer to a restore a new field.

**Test.** `test_a_worker_that_was_replaced_while_its_host_slept_stays_replaced` in `tests/test_restore_races.py`.
