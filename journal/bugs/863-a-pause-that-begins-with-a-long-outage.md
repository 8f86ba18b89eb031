# Bug 863: a host survived a pause of 45 s that began with a long outage

**How it showed.** A host renewed its lease and was paused, and etcd stopped for 24 s before its peers had read that renewal. After 45 s the host kept its handles, three times of three.

**Found by.** A tester of the last fix of [bug 460](460-pause-of-29-seconds-after-an-outage.md).

**Cause.** The first look after the outage found that the count had moved, and took the renewal for a new one.

**Given up,** after two attempts. The first took such a renewal to be as old as the look before the outage. That expelled hosts of a suspended job ([bug 920](920-a-suspension-after-an-outage-expels.md)), which is worse, so it was undone.
The second let a lease's count grow by the millisecond, so that a renewal which is read late shows its least age. That mended the case, also on real nodes. But it too expelled hosts of a suspended job (bugs [1570](1570-a-newcomers-first-renewal.md) and [1571](1571-a-suspension-just-after-a-cut.md)), and was undone.
The peer's silence on its link would not do as a bound, since a link can be idle or cut.

**Test.** `a_host_survives_no_pause_of_30_seconds_whose_last_renewal_is_read_after_an_outage`, in `crates/protocol/tests/hosts/membership.rs`, is expected to fail.

**Attacked,** with the first fix. A tester reran the first case, and it held; the new test fails with the fix taken out. But the fix costs more than its page said: if one host lacks the registry for 15 to 26 s, and the job is then suspended with its hosts 4 to 15 s apart, the first to stop are expelled even though all wake together. That happened 6 times of 6, and never in 6 runs without the fix (bug 920).

**The second attempt, attacked.** A tester reran the first case with etcd: a pause of 30.5 s was expelled, as it was not before the fix, and one of 29 s was survived. The case of bug 920 lost no host, nor did suspensions after two restarts and four rollbacks of the registry. But a newcomer that lost the registry between its join and its first renewal was expelled by a suspension whose hosts stopped 12 s apart, 3 times of 3 (bug 1570), and so was a host that stopped 25.7 s before the others, early in an outage (bug 1571); neither run lost a host without the fix. Jumps of the clock were not tried.
