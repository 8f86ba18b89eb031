# Bug 954: a plain restore skipped the view of a live host, and lost its checkpoint

**How it showed.** One host was slow to reach etcd while another joined and published. The registry was emptied. A restore on the first wrote a view in which the second had died. The name raised `ValueLost`, and the second host stalled for good.

**Found by.** A tester of the fix for [bug 832](832-a-lost-views-revisions-free-a-checkpoint.md), which caused it.

**Cause.** The first host had been told of the edition, and took its view for lost. It could not ask a node whose join it had not read.

**Fix.** A restore that would skip such a node, and leaves no host out, is refused. It says to run it on that host, or to name the node in `--without` if it is gone.
A restore that did leave a host out still skipped it, which was [bug 980](980-without-gives-up-a-live-newcomer.md).
So did the sweep that settles the names, which was [bug 1062](1062-a-sweep-skips-a-newcomers-view.md).

**Cost.** If the newcomer has died too, the restore must be given again with `--without`.

**Test.** `test_a_restore_skips_no_view_of_a_newcomer_unasked` in `tests/test_repeated_restores.py`.

**Attacked.** A tester reran the case once: the restore was refused, and one on the newcomer kept the checkpoint. If another member has died, `--without` that member still gives up the live newcomer unasked, and its checkpoint raises `ValueLost`, in 3 runs of 3 (bug 980). The same command on the newcomer saved it, in 2 of 2, so a refusal would help there too. The new test was only read.
