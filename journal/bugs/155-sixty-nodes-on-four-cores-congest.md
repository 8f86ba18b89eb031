# Bug 155: sixty nodes that were restarted together on four cores kept each other busy

**How it showed.** Sixty nodes and an etcd of three shared four cores of a busy machine, and all the nodes were killed and restarted. Thousands of links stalled,
and `status` timed out. No answer was wrong. The bug is older than this round's fixes: `f7ed91f` does it too.

**Found by.** Someone who restarted sixty nodes while trying other fixes.

**Cause.** A peer that is slow to answer has its path doubted, and the search then probes it through up to 24 thirds, with two handshakes for each.
When all are slow for want of processor time, every node does that for every peer, which keeps them slow. A count showed about 1,500 probes through thirds a second, long after the last node was up.

**Fix.** A node notes how long its handshakes take (`congestion.rs`). While the last with at least eight peers, and with most that it has met in 4 s, took 0.1 s or more, all its searches together may probe four times a second.
A search that is refused a probe ends, and the next doubt begins another. Only handshakes that succeed count, and a slow one only if it follows another, so a cut holds nothing back, however many peers it hides.

With all sixty on two cores from the start, and the file registry:

| | seconds from the last node's start until all were quiet | processor seconds | links that stalled |
| --- | --- | --- | --- |
| before | over 20, 19, 11 | 54, 60, 50 | 699, 1,011, 668 |
| with the fix | 2, 2, 2, 2 | 21, 25, 26, 23 | 5, 68, 111, 10 |

Making refused searches wait for their turn did not help: they all went on together as soon as the node had recovered.

**Cost.** A detour is found later, by seconds or more, while a host is congested and for up to 4 s afterwards. So it is where a handshake with most peers always takes 0.1 s, if eight were just made.
A cluster of up to eight hosts is not affected.

**Test.** `test_sixty_nodes_come_to_rest_once_they_have_restarted_together_on_two_cores` fails without the fix. `congestion.rs` has a test of when it applies.
With 18 of a host's 19 direct paths dropping packets, its slowest message took 1.6 to 1.7 s in three runs.

**An earlier fix, which was undone.** In `path.rs`, if a node had twelve searches under way, and a peer's host had accepted the direct probe but its node had yet to answer, that peer
got a second more and only two thirds were tried.

Each entry is one restart of all sixty. Cores were counted from 3 s to 5 s after the last node was up, and `status` was then run.

| | cores in use | `status`, s | links that stalled |
| --- | --- | --- | --- |
| `f7ed91f` | 3.1, 3.2 | 1.8, failed | 1,171, 6,251 |
| before the fix | 3.4 | failed | 7,169 |
| with it | 0.3, 0.3, 0.4 | 0.0, 0.0, 0.0 | 90, 0, 275 |
| with it, again | 2.9, 0.3, 2.9 | 6.8, 0.0, 2.6 | 4,589, 4, 3,826 |

**Given up,** since it costs only seconds, and each ration of handshakes so far has delayed detours. The restart itself needs over 10,000 handshakes, which are not rationed, and about 20 processor seconds. On two cores some links wait more than 2 s for theirs, and count as stalled.
`test_sixty_nodes_that_restart_together_on_two_cores_do_not_keep_each_other_busy` allows fewer than 60, and is expected to fail. Its mark is not strict, since that depends on how the cores are shared.
With the log in place of the registry it has passed, but it is not mended: on an overloaded machine, five runs had 2517, 2700, 3637, 3066, 3087 stalls.

One more fix was written, and not kept. About a third of the handshakes only open bulk connections ahead of need, so a node opened eight of those at once and the rest four a second.
In four restarts each, taken in turn on a busy machine, 1, 31, 3,353 and 1 links stalled with it, and 623, 4,117, 3,606 and 2,089 without. The nodes still came to rest, in two runs.
So it helps, but does not cure, and a first pull could need a handshake for 13 s after a join. It was not tried beside cuts, where both earlier fixes did harm. Rationing the dials of links too is untried.

**Attacked.** That was the earlier fix. A second reader put a proxy before every node, and had it accept connections but pass nothing between one host and 13 of 15, 13 of 27 or 18 of 19 others. That host then sent to each of them.
With the fix, the slowest message took 3.2 to 3.6 s in four runs of four, where 3 s is promised. Without it, the slowest of four runs took 1.7 s.
The fix broke a promise and cured this bug only in part, so it was undone, with its test. That attack is not among the tests.

A tester made that attack on the present fix. With 18 of 19 paths cut the slowest message took 1.6 s. With 13 of 27 cut, and 25 ms each way on all of them, it took 2.0 to 2.1 s, and 1.9 to 2.0 s without the fix.
But a cut that came just after another had healed broke the promise: [bug 301](301-healed-cut-holds-back-detours.md). Cuts on a host that is really congested were not tried.

**With a thousand nodes.** 1,024 nodes under load on 32 cores starve the log's leader, and did not come to rest in three runs. [The figures](../decisions/threads-of-a-node.md#what-the-large-runs-showed) are with the count of a node's threads.
