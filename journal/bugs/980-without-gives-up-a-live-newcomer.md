# Bug 980: `restore --without` a dead member also gives up a live newcomer

**How it showed.** With `--copies 1`, one host was slow to reach the registry while another joined and published. A third died, and the registry was emptied. A restore on the slow host, without the dead one, succeeded.
The name raised `ValueLost`, and the newcomer stalled. The same command on the newcomer saves everything.

**Found by.** A tester of the fix for [bug 954](954-a-restore-skips-the-views-of-a-live-host.md). It is what is left of that bug. Before bug 832 was fixed, the name gave the edition before.

**Cause.** Any host in `--without` counted as leave to give up every node whose join no member had read.
And a restore that left nobody out passed over a newcomer that had published nothing. Its saved values were lost as soon as the others wrote a view of their own.

**Fix.** One rule. A restore of a registry that has lost something gives up only the nodes that `--without` names. If a member has heard of a node that the newest view does not know, by a link or by a name's news,
that node and all that must have joined before it have to be named. Otherwise the restore is refused, lists them, and says to run it on one of them.
Hosts that have built on an older view are still named by their old ids alone. That left [bug 1280](1280-a-rival-hides-a-live-newcomer.md).

**Cost.** If such newcomers have died, the restore must be given again with their ids. A link does not show whether they have, since one that is cut off looks the same.

**Test.** `test_nor_does_one_that_leaves_another_host_out` and both cases of `test_nor_is_a_newcomer_given_up_that_has_only_been_in_touch`, in `tests/test_repeated_restores.py`, fail without the fix.

**Checks replaced.** Twelve tests now name their dead newcomers, as [the list of changes](../runs/test-changes.md#restores-after-lost-joins-bugs-980-and-951) says.

**Attacked.** A tester reran the first case, which passes, and saw the three new cases fail on the old code. With five dead newcomers and a dead member, adding what each refusal asked for ended the stall at the third command; it could be run again, and a later restore needed no names. But over a rival view every id that the rival knows counts as named, so a paused newcomer with such an id still loses its checkpoint (bug 1280, 2 of 2 runs, as on the old code).
