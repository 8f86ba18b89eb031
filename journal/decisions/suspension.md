---
topic: The protocol
summary: "One clock that stands still, and the one thing that must not use it."
---

# A suspended job

## The problem

A batch scheduler stops a whole job, nodes included, and continues it later. Nobody was expelled for that, since silence was already counted in looks and not in seconds. But every other limit went by the clock.
On resuming, the calls that had been under way were all past their deadlines, and tickets past their `ttl`.

## The options

| how | against |
| --- | --- |
| Catch SIGCONT. | A library can't own a program's signals. A frozen cgroup or a paused machine sends none. |
| When the node sees a gap, move its calls' deadlines. | The first idea. It leaves out callers' own timeouts, tickets, hedges and the wait for room, and each new timer would have to remember it. |
| **One clock that stands still, for everything.** | Chosen, and the only one built. |

`awake_time` counts a gap of over 2 s between two readings as nothing. So no timed wait sleeps for more than a second at once. It is two atomic numbers, because all of a process's threads wake together and a forked child can't rely on a lock.
A thread that finds the gap returns the last reading, so none sees the jump, whichever comes first.

**A lease must not use it.** A node that is stopped alone is expelled by the others' clocks, and must not answer its workers afterwards. So the node notes how far its clock is behind the host's when it begins to read the registry,
and the lease runs from that moment by the host's clock. When it finds itself further behind, it reads at once, since its workers are waiting for a new lease.

The transport's timers are tokio's. Most only lead to another try. Those for handshakes and operators' questions are used up a quarter at a time, so a suspension costs them one quarter, and `stats()` does not call every host silent.

**A ticket's `ttl` stands still too.** The other choice fails a load after a suspension, for a delay that the program never saw. The price is that a ticket on a node that was paused alone expires later by that pause. Freeing late is allowed there, and early never is.

## Checking it

The easy way was one more fault that excuses long calls. That would have excused the very failures that we were looking for. Instead the check's own clock stands still for the 60 s, in every process, since the plan is known ahead.
The judge needed no change, and sees a pause of 0.2 s that explains nothing.

`tests/membership/test_suspension.py` keeps a dozen kinds of call under way through a stop of 22 s. It fails on the build before this one.

## The corners

These are too fine for the manual.

- After a pause of 30 s a worker's calls wait until its node has judged that. If the node was stopped for only part of it, that takes an answer from every other host, or a second.
