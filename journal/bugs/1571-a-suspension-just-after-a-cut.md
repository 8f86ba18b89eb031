# Bug 1571: a suspension expels a host that had just lost the registry

**How it showed.** A host lost etcd, and was stopped 2.8 s later. The others stopped 25.5 s after it, and all went on together. Its worker was expelled, though the hosts [may differ by 26 s](../../docs/operations/failures.md#when-a-job-is-suspended). It breaks promise P61.

**Found by.** A tester of the second attempt at [bug 863](863-a-pause-that-begins-with-a-long-outage.md). That attempt widened it to outages of all the hosts, and was undone. The root is older.

**Cause.** Peers mark a lease as missed 26.5 s after its last renewal. A host that has overslept puts the mark down to its pause if that began up to 4 s after the renewal. So only 22.5 s of the 26 are always safe.
A longer cut counts too, since a host is expelled once its peers have seen it silent for 31.5 s, whatever the reason. After a cut of 10 s, the hosts may differ by 20 s.

**Given up,** after these attempts, which were run on the small cluster of the protocol's tests.

- The host believed a mark only if its pause began within 1.25 s of a renewal. That mended the case. But a host then survived a pause of 30 s that began later than that, if the registry failed for 10 s within it. It also left some suspensions of 25.75 s to expel a host.
- The peers marked a lease 3 s later. Hosts then survived plain pauses of over 30 s, which is [bug 109](109-pause-of-over-30-seconds.md).

A mark that says when it was written is untried. The first attempt also showed [bug 1620](1620-a-suspension-does-not-break-a-watch.md), which is fixed.

**Test.** `a_suspension_spares_a_host_that_had_just_lost_the_registry`, in `crates/protocol/tests/hosts/membership.rs`, is expected to fail.
`a_host_survives_no_pause_of_30_seconds_that_begins_just_after_it_lost_the_registry` fails with the first attempt.
