# Bug 833: a confirmed edition in a group of a lost view gave way to the one before

**How it showed.** With `--copies 1`, a host joined while two others lacked the registry, and published day 1. A reader on an older host looked it up. Those that had read the new views died as the registry was emptied. After the restore `lookup` gave day 0.

**Found by.** A tester of the fix for [bug 511](511-an-older-edition-for-a-lost-one.md).

**Cause.** The reader had told the two of day 1. But a restore recalled only editions in lost groups, and their view did not know of this group at all.

**Fix.** The rule of [bug 832](832-a-lost-views-revisions-free-a-checkpoint.md). The view that the restore writes has that group as lost, so the name raises `ValueLost`, and the group's id is not given out again.

**Given up.** The name gives the older object if the registry is lost with the newer one's keepers and every node that heard of it. That was so without the reader, since a `publish` waits only for a quorum.
No fix is possible. Host A keeps day 0, and hears nothing for a while.

1. The others publish day 1 and keep it. They die, and the registry is emptied.
2. They die and the registry is emptied, with nothing else done.

A is the same in both. The first needs `ValueLost`. The second needs day 0, or a confirmed checkpoint is lost though its keeper lives. So a restore gives the answer that loses nothing, as in [bug 305](305-unpublish-without-its-keepers.md).

A `publish` that waited for the old keepers could part the two, so that was tried: it returned only once the replaced edition's ticket had ended. It was undone, for two reasons.

- It does not mend the bug. With two copies on three hosts, A was paused and expelled, and its copies were replaced. A `publish` then returned at once, and after the loss a restore on A still gave day 0.
  No view names such a host any more, so nobody can tell it, or learn that it has died. To wait for every host that has ever kept the object, one that never came back would have to stop the name for good.
- While the old object's only keeper was silent, each `publish` of that name raised `Timeout`, in all three tests with that scene that were run. So one silent host would keep a job from saving the checkpoint that replaces what it had.

**Cost.** None besides.

**Test.** `test_a_lost_edition_in_a_group_of_a_lost_view_gives_way_to_no_older_one` in `tests/test_repeated_restores.py` fails without the fix. `test_a_publish_outlives_the_registry_and_all_who_heard_of_it` there is expected to fail.

**Attacked.** A tester reran the first case, which passes, and saw the new test fail on the code from before the fix. The tester agrees that no restore can tell the two cases apart. But that shows only that no fix is possible while a `publish` may return without the keepers of the edition that it replaces, which is a choice. A node does hear from one whose join it has not read, and the fix then loses that live host's checkpoint (bug 954).

**Attacked again.** After the attempt, a tester read the argument, and agrees: a host that was expelled and whose copies were replaced is in no view, so no `publish` can wait for it. The attempt itself was not rerun. It shows that waiting does not mend every case, and it would have mended that of a keeper which is still a member, at the cost that is stated. The first case now stops at its restore, which is refused until the dead newcomers are named (bug 980); the page's test names them.
