# Bug 155: sixty nodes that were restarted together on four cores kept each other busy

**How it showed.** Sixty nodes and an etcd of three shared four cores of a busy machine, and all the nodes were killed and restarted. Thousands of links stalled,
and `status` timed out. No answer was wrong. The bug is older than this round's fixes: `f7ed91f` does it too.

**Cause.** A peer that is slow to answer has its path doubted, and the search then probes it through up to 24 thirds, with two handshakes for each.
When all are slow for want of processor time, every node does that for every peer, which keeps them slow. That comes from the code and the runs below, not from a profile.

**A fix that was undone.** In `path.rs`, if a node had twelve searches under way, and a peer's host had accepted the direct probe but its node had yet to answer, that peer
got a second more and only two thirds were tried.

Each entry is one restart of all sixty. Cores were counted from 3 s to 5 s after the last node was up, and `status` was then run.

| | cores in use | `status`, s | links that stalled |
| --- | --- | --- | --- |
| `f7ed91f` | 3.1, 3.2 | 1.8, failed | 1,171, 6,251 |
| before the fix | 3.4 | failed | 7,169 |
| with it | 0.3, 0.3, 0.4 | 0.0, 0.0, 0.0 | 90, 0, 275 |
| with it, again | 2.9, 0.3, 2.9 | 6.8, 0.0, 2.6 | 4,589, 4, 3,826 |

**Still open.** Even with it, two of those six restarts were congested when measured, though `status` answered. What feeds that is not known. A stalled link still dials again after 2 s, and each join
begins every search anew. `test_sixty_nodes_that_restart_together_on_two_cores_do_not_keep_each_other_busy` is expected to fail. Its mark is not strict, since that depends on how the cores are shared: it failed in one of its first two runs, which had the fix.

**Attacked.** A second reader put a proxy before every node, and had it accept connections but pass nothing between one host and 13 of 15, 13 of 27 or 18 of 19 others. That host then sent to each of them.
With the fix, the slowest message took 3.2 to 3.6 s in four runs of four, where 3 s is promised. Without it, the slowest of four runs took 1.7 s.
The fix broke a promise and cured this bug only in part, so it was undone, with its test. That attack is not among the tests.
