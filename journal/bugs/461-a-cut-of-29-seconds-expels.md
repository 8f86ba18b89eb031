# Bug 461: a cut of 29 s that dropped packets could expel its host

**How it showed.** On real nodes with etcd, a cut of 28.95 s expelled 6 of 72 hosts. A second trial took six links of 13 down at a time, and captured the packets once they were up again.
It expelled 5 of 108 hosts. Their first packet to etcd left 0.90 s to 1.03 s after the cut had healed, and was answered within 0.02 s.

Each had waited for its next ARP request, which Linux sends once a second. So the cut really lasted up to 29.98 s, which is still under 30 s. With fixed neighbour entries the first packet came within 0.6 s,
and none of 42 hosts was expelled. But 2 of 12 were by a cut of 29.9 s.

**Found by.** The developer who tried to mend [bug 109](109-pause-of-over-30-seconds.md).

**Cause.** Peers expelled a host at their first look after its lease had stood still for 30.5 s. It may have last renewed a second before the cut. That left half a second for it to get through again, and the network alone can take one.

**Fix.** They wait for 31.5 s, and look at that very moment, not up to a second later (`silence.rs`). So the earliest expulsion is a second later, 30.5 s after a cut begins, and the latest is the same.
Waiting longer cuts no lease short. A lease is still marked as missed at 26.5 s, so a pause is timed as it was.

**Cost.** A silent host is expelled half a second later on average, and each peer reads the registry once more for it. A cut of up to 30.5 s is now always survived if packets flow at once, which is within what is left of bug 109.

**Test.** `a_cut_of_29_seconds_is_survived_though_the_way_to_the_registry_takes_a_while_to_find`, in `crates/protocol/tests/hosts/membership.rs`, and the test after it, which has both bounds. Both fail without the fix.
With it, the second trial expelled none of 108, though 17 had to wait 0.9 s or more for ARP. Nor were any of 18 that kept the registry through such a cut.

**Attacked.** A tester saw both tests fail without the fix, and reran the trial on real nodes. A cut of 28.95 s expelled none of 30 hosts, of which 6 kept the registry, and one of 33 s expelled all 6. Three hosts that stayed paused were expelled after 31.1 to 31.4 s. Two that were paused for 29 s lost nothing, and one of 30.3 s was expelled.
