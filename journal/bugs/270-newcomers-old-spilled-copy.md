# Bug 270: a newcomer's old, damaged copy replaced the last good one

**How it showed.** A keeper was paused and replaced. A worker there held the value, so its spilled copy stayed as a spare. That copy and the owner's went bad unseen.
The host with the good copy was then drained, the former keeper took its place at once, and the value raised `ValueLost`. It happened with two copies and with three.

**Found by.** A developer who followed up a suspicion in [the page on unreadable copies](../decisions/unreadable-copies.md).

**Cause.** A newcomer confirmed any copy that it already had, without reading it. So nothing was read at all, and nobody learned of the damage.

**Fix.** The driver tells the protocol which copies it has written to its disk. A repair keeps no such copy, but pulls the value again, which reads and checks a keeper's.
A keeper that has slept through its replacement, and wakes as the newcomer, treats its copies in the same way.

**Cost.** Those values are copied again. The spare can no longer mend keepers whose copies are all bad, though [it stays for its own host](842-a-former-keeper-throws-away-the-last-bytes.md).
A copy that goes bad just after its repair is still not noticed until it is read.

**Test.** `test_a_newcomers_old_spilled_copy_does_not_replace_the_last_good_one` in `tests/keeping/test_spilling.py`, and `a_keeper_that_is_named_again_as_the_newcomer_confirms_no_copy_on_its_disk` in `crates/protocol/tests/unreadable.rs`.

**Attacked.** A tester read the change, ran its tests, and ran 28 rounds on five spilling nodes in which keepers slept through their replacement while disks failed or hung. Nothing was lost, though no bytes were damaged in those rounds.
Another damaged the copy of an expelled keeper, which passed by the rule: [bug 326](326-rejoined-newcomers-old-copy.md). So did a newcomer that slept through both its promotion and its replacement: [bug 361](361-a-newcomer-sleeps-through-its-promotion.md).
