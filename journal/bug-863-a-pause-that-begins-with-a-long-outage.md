# Bug 863: a host survived a pause of 45 s that began with a long outage

**How it showed.** A host renewed its lease and was paused, and etcd stopped for 24 s before its peers had read that renewal. After 45 s the host kept its handles, three times of three.

**Found by.** A tester of the last fix of [bug 460](bug-460-pause-of-29-seconds-after-an-outage.md).

**Cause.** The first look after the outage found that the count had moved, and took the renewal for a new one.

**Fix.** A lease's count now grows by one for each millisecond since the node last tried to renew, by a clock that goes on in a pause (`membership.rs`).
So two counts say how long after the first renewal the second came, at most. A watcher takes that, and a second more, off the time for which it has run since the first. The rest counts towards the mark `Missed` (`silence.rs`).

That never overstates a silence, and needs no clocks that agree. It counts for nothing towards an expulsion by the peers. The mark ends only a host whose own clock shows a pause of 30 s.

A first fix took such a renewal to be as old as the look before the outage. That expelled hosts of a suspended job ([bug 920](bug-920-a-suspension-after-an-outage-expels.md)), so it was undone.
The peer's silence on its link would not do as a bound either, since a link can be idle or cut.

As before, nobody can write a mark during an outage, so one that reaches into the last 3 s of the pause [spares the host](bug-460-pause-of-29-seconds-after-an-outage.md).

**Cost.** A count takes up to five bytes, where it took three. It is no longer the number of renewals, which nothing relied on. That is part of wire version 33.
Nine of the model's ten checks of membership have up to 2.4 times as many states. The tenth, of a founding, has 112 million, and was not counted before.

**Test.** `a_host_survives_no_pause_of_30_seconds_whose_last_renewal_is_read_after_an_outage`, in `crates/protocol/tests/hosts/membership.rs`, fails without the fix, and so does the test after it.
The one after that, and the test of bug 920, show that a suspension loses no host.
On real nodes with etcd, the case above kept its handles through 30.2 s and 45 s without the fix. With it both were expelled, twice each, and a pause of 29 s was survived twice.

**Attacked,** with the first fix. A tester reran the first case, and it held; the new test fails with the fix taken out. But the fix costs more than its page said: if one host lacks the registry for 15 to 26 s, and the job is then suspended with its hosts 4 to 15 s apart, the first to stop are expelled even though all wake together. That happened 6 times of 6, and never in 6 runs without the fix (bug 920).
