# Bug 1063: an interrupted `restore --without` makes the next one ignore an `unpublish`

**How it showed.** With three copies on three hosts, one was cut off while a name was unpublished. The caller's node died, and the registry was emptied. A restore on the cut-off host, without both others, was interrupted once it had written the names.
The cut healed, and a restore with the surviving witness succeeded. `published` listed the name, and `lookup` raised `Unavailable`, saying that the object had been freed. Without the first command the name stays gone.

**Found by.** A tester of the fix for [bug 740](bug-740-a-failed-command-strikes-later.md), by reading. It was then shown on real nodes.

**Cause.** A restore vouches for each name that it writes, before it expels the hosts that it leaves out. By the rule of [bug 513](bug-513-a-failed-unpublish-strikes-later.md), no earlier removal counts against that.
The first restore had to hear a keeper of every group, and the `unpublish` had to be of the view that it knew. Had it ended, the name would have been back too, as in [bug 305](bug-305-unpublish-without-its-keepers.md).

**Still open.** No fix was tried. To expel those hosts first would give the same answer, and bring back bug 740.
Untried: a record could say which hosts its restore left out, and count as vouched for only once they have been expelled.

**Test.** `test_a_restore_that_was_interrupted_undoes_no_unpublish` in `tests/test_unnoticed_rollbacks.py` is expected to fail.
