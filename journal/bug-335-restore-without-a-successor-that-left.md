# Bug 335: a restore of a sound registry gave a name back to the old worker, if its successor had closed

**How it showed.** A worker was replaced while its host was cut off. The successor closed, and its node died. After `restore --without` that host, the old worker could publish again, though the registry had lost nothing.

**Found by.** A tester of the fix for [bug 309](bug-309-restore-without-a-successors-host.md).

**Cause.** The name had no record, and no member that answered had heard of the take-over. So the record was taken to have been lost.

**Fix.** A restore that leaves a host out gives no name back, if the registry is sound and has no forgery. The old worker is told once that host has gone ([bug 201](bug-201-replaced-worker-is-never-told.md)).

**Cost.** Such a restore does not put back a name's record that somebody had deleted.

**Test.** `test_a_restore_without_a_successors_host_believes_that_it_gave_the_name_up` in `tests/test_restore_races.py`.

**Attacked.** Not yet: the tester who found it made the fix. By reading, a second restore could still give the name back in the 0.4 s between that host's going and the old worker's being told.
