# 5891: a node's stall at a call's deadline hid why the call had waited

**Found by** [stalling nodes on purpose](../runs/rare-failures.md#stalls-on-purpose).

**How it showed.** A put on a full host raised `Timeout` and not `StoreFull`, and a fetch `Timeout` and not `Unavailable`, if the node's loop stood still for 0.1 s at the deadline.
A program that frees memory after `StoreFull` would take the wrong branch on a busy host, and dozens of tests rested on that 0.1 s.

**Cause.** Only the node knows what a call lacks, and it is asked only when the time has run out.

| option | |
| --- | --- |
| A longer grace for all | Each call on a paused node would overrun by that much, a poll too. |
| The node says what a call lacks whenever that changes | A new notice, on the path of every call that waits. |
| **A longer grace for a node that had read every request at the deadline, and has not read the question 0.1 s later** | The ring's position already says both. |

**Fix.** Such a node gets 1 s in all. One that was paused before the call has not read it, and costs 0.1 s as before. So does a call that the node hears about and can't stop.

**Cost.** A call whose node is paused while it waits overruns its timeout by 1 s. Where other threads keep writing requests, or the timeout is zero, the grace may still be 0.1 s.

**Test.** `test_a_call_gives_its_cause_though_its_node_stalls_at_the_deadline` in `tests/puts/test_waiting_for_room.py`.
