# Bug 243: with `--copies 3`, a put returned with two copies

**How it showed.** One of three hosts was paused, and a put returned. The other two died, and the value was lost.

**Found by.** A tester of the operator's tools.

**Cause.** By design, two keepers were enough to save a value, whatever `--copies` said. The promise is that every one of them has it.

**Fix.** A put is saved only in a group that has `--copies` keepers, and no group is opened with fewer. The simulator and the model checks now demand as much.

**Cost.** Only with `--copies` of 3 or more. While fewer hosts than that answer, a put waits, and raises `NotSaved` when its time is up. While fewer are members, not counting those being drained, it raises `NotSaved`.
So three hosts with three copies take no puts while one is away: run one more host than `--copies`. Nor do they take a `publish`, which is a put too. Tickets for values that are already saved work as before.

**Test.** `a_put_with_three_copies_goes_round_a_silent_host_only_if_there_is_a_fourth` and `a_put_with_three_copies_is_refused_with_two_hosts_and_works_whenever_the_third_is_back`.
They [replace](../runs/test-changes.md#two-copies-are-not-three-bug-243) two tests that demanded the old behaviour.

**Attacked.** A tester repeated the first case, in which the put now raises `NotSaved`. With a host dead or expelled, so did a small put and a `publish`. The audit's `storm-of-three` held.
Its `three-copies` failed only for eight lookups that two silent hosts held up. That was [bug 290](290-two-silent-hosts-hold-up-names.md), which was not yet fixed.
