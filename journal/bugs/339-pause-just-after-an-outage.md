# Bug 339: a host can survive a pause of just over 30 s that follows an outage of the registry

**How it showed.** With a limit of 9 s, the registry was out for 2 s. As that ended, three hosts were paused for 9.02 s. In 3 of 6 runs some kept their handles, and in none of 3 without the outage.

**Found by.** A tester of the fix for [bug 300](300-suspension-after-a-cut.md), which had caused it.

**Cause.** A pause counted only if it began within 4 s of the last renewal. After any other the peers went by the lease. But they saw nothing of it in the outage, so they could be up to 3 s late, as before [bug 109](109-pause-of-over-30-seconds.md).

**Fix.** The host knows how long it was paused, and only its peers know whether they ran meanwhile. So a host that wakes from any other pause of 30 s, and finds its lease missed, does not renew. It writes that the lease has *lapsed*, and waits 2 s.
A peer that has just watched that lease stand still for 27.5 s, with no pause of its own and no failure of the registry, then expels it. That is safe, since the lease ran out in the pause.
If no peer does, the host renews. So the suspension of a whole job ends nobody, as [bug 300](300-suspension-after-a-cut.md) requires, and neither does an outage.

**Cost.** The registry has a new kind of lease, in wire version 31. A host that had been missed before a suspension of the whole job, and survives it, gives its workers no answers for 2 to 3 s more.

**Test.** `a_host_survives_no_pause_of_over_30_seconds_that_follows_an_outage`, in `crates/protocol/tests/hosts/membership.rs`, fails without the fix. `nor_is_such_a_pause_survived_by_most_hosts_or_for_an_instant_and_one_of_27_seconds_is` and the test after it try two hosts, a paused majority, a shorter pause, and a pause within an outage.
On real nodes the case above kept handles in five runs of six without the fix, and in none of six with it.

**Attacked.** A tester reran the case on real nodes with etcd, and both paused hosts were expelled. So was the host in three runs in which the registry also went back just after it woke, and a restore then brought the cluster back with its ticket. A job was also suspended host by host, after one had lost the registry for 27.6 s. That host survived if it woke first, and was expelled if it woke 0.6 s after its peers, which the limits allow after so long a cut.
