# Bug 335: a restore of a sound registry gave a name back to the old worker, if its successor had closed

**How it showed.** A worker was replaced while its host was cut off. The successor closed, and its node died. After `restore --without` that host, the old worker could publish again, though the registry had lost nothing.

**Found by.** A tester of the fix for [bug 309](bug-309-restore-without-a-successors-host.md).

**Cause.** The name had no record, and no member that answered had heard of the take-over. So the record was taken to have been lost.

**Fix.** A restore that leaves a host out gives no name back, if the registry is sound and has no forgery. The old worker is told once that host has gone ([bug 201](bug-201-replaced-worker-is-never-told.md)).

**Cost.** Such a restore does not put back a name's record that somebody had deleted.

**Test.** `test_a_restore_without_a_successors_host_believes_that_it_gave_the_name_up` in `tests/test_restore_races.py`.

**Still open.** Once that host has gone, a restore leaves nobody out. If it comes before the old worker's node has checked its names, it gives the name back for good. That is 0.4 s, or longer if the node is slow to read the registry.
`test_a_restore_just_after_a_successors_host_has_gone_gives_no_name_back` is expected to fail. No fix has been tried. A node could keep the names that it doubts apart, and a restore of a sound registry could pass over those.

**Attacked.** A tester reran the first case, which passes. Repeating the same restore for two seconds gave the name back in 3 runs of 3, on real nodes.
By reading, so does a first restore that removes any forged record.
