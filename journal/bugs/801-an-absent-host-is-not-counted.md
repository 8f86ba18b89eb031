# Bug 801: three hosts, of which one was absent, needed no quorum for a take-over

**How it showed.** One host of three was expelled. The other two were cut apart, the second took over a name from a worker on the first, and the registry lost that. The old worker then published.

**Found by.** A developer who tried one of [the suspicions](../runs/suspicions.md).

**Cause.** A cluster of two needs no quorum for a take-over ([bug 140](140-names-on-an-old-registry.md)), and only the members were counted.

**Fix.** Absent keepers count as hosts too (`hearings/tally.rs`). The quorum is still one of the members.

Once the expelled host's copies have been repaired, the view no longer names it, and is that of a cluster which was made smaller on purpose. From then on it is a cluster of two, and bug 140's page applies.

**Cost.** With two members and an absent keeper, a take-over on the second waits while the first is silent, and raises `Unavailable` after 10 s. It goes through once the first is expelled.

**Test.** `test_three_hosts_of_which_one_is_absent_need_a_quorum_for_a_take_over`, in `tests/test_take_over_quorums.py`, fails without the fix.

**Attacked.** A tester found that the new test passes, and fails on the code before the fix. In a cluster of two, six take-overs after restarts, deaths and pauses of either host all went through within 1.2 s. By reading, the fix holds only until the expelled host's copies are repaired, as this page says, which with the default two copies may be a few seconds.
