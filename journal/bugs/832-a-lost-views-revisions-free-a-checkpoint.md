# Bug 832: a lost view's revisions made a restore free a confirmed checkpoint

**How it showed.** With `--copies 1`, day 1 was published in a view that was lost with all who had read it. After a restore the name rightly raised `ValueLost`. A backup was made, and day 2 was published and looked up.
The registry went back to the backup while day 2's keeper was paused, and was restored. When the keeper returned the name raised `ValueLost`, and day 2 was freed.

**Found by.** A tester of the fix for [bug 516](516-a-failed-publish-comes-back.md), which caused it.

**Cause.** The record counted on from day 1's revision, which was ahead of the real views. So day 1 passed for published since day 2's keeper fell silent, and the second restore vouched for it.
And no member would take day 2 as published, so it counted as undone.

**Fix.** Two rules.

- **A restore skips the lost views that the members were told of** (`protocol/src/horizon.rs`). It asks each for the highest view, node and group in the editions and removals that it remembers. If that is beyond the newest view,
  it writes a view that descends from that one and is past them all. There the lost nodes have come and gone, their groups are lost, and the hosts that were left out are expelled.
  A host that was left out may bring such a memory back, so the sweep does the same before it settles the names. Both first see that the registry has no later view.
- A restore undoes no edition that is kept, if it is known to have been shown or published. The members know that from the edition that it names as replaced, even in a view that they have not read.

**Cost.** A restore of a registry that has lost something asks the members one more question, and so does the sweep that settles the names. After lost views, the numbers of views, nodes and groups may have a gap.

**Test.** `test_what_replaces_an_edition_of_a_lost_view_outlives_a_backup` and `test_so_it_does_if_only_a_host_that_was_left_out_remembers_that_view` in `tests/test_repeated_restores.py` fail without the fix.
The second rule has no test of its own, since no case is known that gets past the first.

**Attacked.** A tester reran the first case, which passes, and saw both new tests fail on the code from before the fix. A restore that skips views was killed at four of its steps, run again elsewhere, and followed by two more losses of the registry, with the right answers each time. But the fix takes views for lost that live hosts have read: a restore that leaves nobody out can lose a live host's checkpoint (bug 954), and the sweep can split the cluster for good (bug 952). Two older faults get past it, and each frees a confirmed checkpoint: a backup of lost views that no member heard of (bug 950), and the removals that a host which was left out remembers of ids that have been given out again (bug 953).
