# Bug 424: a node's restart hung `multiprocessing.Pool`

**How it showed.** The host's node was killed during `pool.map`, and restarted. `map` never ended, and its tasks' tickets stayed.

**Found by.** A tester of the clients.

**Cause.** The load of a handle raised inside the pool's own read of its pipe. That ended the child with its task, or the parent's thread that reads results, and `Pool` notices neither. Any error did the same, such as `HandleExpired`.

**Fix.** Such a load never raises an error of ours. It is tried again for 10 s while the node or the keepers are away. Then the pool gets a stand-in that has the ticket, and tries to load it at each use. So the error comes from the task, or to whoever uses the result, and a result is still there when the node is back. A stand-in that is let go of has its ticket spent by a thread, once a node answers.

A restart in the middle of one pickle still left tickets for good (bug 561). A plain pickle's loads are final only at its end, so that a retry finds them all, and the node's death took them back. But a pool has thrown the bytes away, and never retries. So in a pool's read each load is now final at once. Such a handle is then like any that its process holds: it raises `Expelled` once its node has died, whether that was a moment before the pickle's end or a moment after.

**Cost.** A pool waits for up to 10 s where it hung, or an executor broke. The stand-in is no instance of `Handle`. If its process ends while the node is still away, its ticket stays, as that of any pickle that was never loaded. Each handle in a plain pickle takes one more look up the stack.

**Test.** For bug 561, `test_a_restart_while_a_result_is_read_leaves_no_ticket`. For the rest, `test_a_child_waits_for_its_node_to_restart`, `test_a_child_whose_node_stays_away_fails_its_tasks`, `test_a_handle_that_cannot_be_loaded_stops_no_pool` and `test_a_result_that_comes_while_the_node_is_away_is_kept` in `tests/pools/test_pools.py`.

**Attacked.** A tester reran the case, and saw its four tests fail without the fix. Two pools and an executor ran 5,100 tasks while their parent's node was killed three times, with two clear errors, no hang and nothing left. A stand-in raised `BadHandle` in a forked child, and worked in a `put`, a message and another task; `fetch_many` raises `TypeError` for one. A restart between two handles of one pickle voids the first and leaves its ticket: bug 561.

**Attacked again.** A tester reran the scripts of bugs 424 and 561, which pass, and saw two cases of the new test fail without the mend. A pool and an executor returned 16,460 handles while their parent's node was restarted 26 times: 88 raised `Expelled`, the rest were right, and nothing was left. The new test is weaker on one point, since it no longer demands that a handle outlive the node through which it was read. No document promised that, so the old test demanded too much, and the new one has two more moments for the fault.
