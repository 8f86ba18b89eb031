# Bug 1062: the sweep that settles the names skipped a live newcomer's view

**How it showed.** The sweep was slow to reach etcd, like every other member. A host joined and published, and the registry went back to just before that. The sweep wrote a view in which that host had died, and no restore could bring its checkpoint back.

**Found by.** The developer of the fix for [bug 954](954-a-restore-skips-the-views-of-a-live-host.md), by reading. It was then shown on real nodes.

**Cause.** The sweep took every node that a member had heard of, and the view did not know, for one that an earlier restore had given up.

**Fix.** A restore ends every link with such a node, so one that has a link is new. The sweep then skips nothing, settles nothing, and logs that a restore is needed.
A restore that finds the names unsettled now looks for lost views though the registry seems sound, by the rule of [bug 980](980-without-gives-up-a-live-newcomer.md).

**Cost.** In that case the names stay unsettled until a restore is run on the newcomer, or names it in `--without`. A restore asks one more question while they are unsettled.

**Test.** Both cases of `test_a_sweep_skips_no_view_of_a_newcomer` in `tests/test_repeated_restores.py` fail without the fix.

**Attacked.** A tester saw both new cases pass, and fail on the old code. By reading, a link with a dead stranger keeps the names unsettled until a restore names it, as the cost says, and the log says to run one. No other case was run.
