---
topic: Moving and keeping bytes
summary: "Taking its room back, although it may yet write or read there."
---

# Taking memory back from a worker that is paused in a call

## The problem

[The audit](../runs/audit.md) paused a worker in the middle of a put, and of a fetch, until it was expelled. Every other host's memory
came back, but its own kept the room. A node kept all of an expelled worker's pins, since any of them might be an array.

`tests/handoffs/test_memory_after_faults.py` pauses a worker a quarter of the way through 600 MB. Before the change, its host still had this much 21 s later, with expulsion after 6 s:

| `put` | `put_async` | `fetch` | `fetch_rows` | `fetch_many` of 300 |
| --- | --- | --- | --- | --- |
| 156 MB | 152 MB | 608 MB | 608 MB | 522 MB |

The backup's copy of a put that was still being written did go. Now all five fall to the program's own 8 MB and the idle pool.
The test then fills the host with new values, resumes the worker, and checks those values and the worker's own arrays.

The node can't simply let go. A writer that resumes would scribble on whatever lies there by then, and a reader would return it.

## A put: keep the addresses, and give back the pages

Nothing can stop a paused writer from finishing its `memcpy`, but addresses cost nothing: the store has 16 times its capacity.
So an expelled worker's room gets a **fence** in place of its pin. When the node's last reference goes, the pages are given back and stop
counting. The addresses stay out of use until the worker unpins them or dies. Since the pages go only with the last reference, no backup's pull can read zeros.

A writer that resumes looks at its standing before each piece of 4 MiB, so it brings in at most four pieces, until it unpins.

A draft's room is an array that the program can read, so it is asked for by another call, and treated like a fetch's.

## A fetch: a table says which pins may be arrays

| option | |
| --- | --- |
| The worker sends a request when it takes a pin. | Exact, but each fetch would cost a request, and could have to wait for room in the ring before it may return. |
| The node notes how far the worker has read its notices. | Too early: the heartbeat's thread, or any other, reads answers whose callers have not yet taken them. |
| A table of pins in the session. | Exact only up to its size, and it needs its places handed out. |
| The highest pin taken, in the session. | One atomic write and one read for each fetch. Built first. It kept a pin that was not taken, if another thread had taken a later one. |
| **That number for each of 8,192 slots.** | The same cost, and exact while each pin has a slot to itself. |

The worker raises the number and then looks whether it is expelled. The node expels and then reads the number. So either the node
keeps the pin, or the fetch raises `Expelled` without touching a byte. `fetch_many` used to take each value as it came, and now takes them all at the end.

We first turned a table down, since a mistake in handing out its places could turn an array into another value. That is so for a table of flags, but not for one of highest numbers:
a pin's id names its slot, and whatever else shares that slot can only raise it. So a mistake, or a full table, costs memory and never an array.
In the test, a `fetch_many` waits for its second value while another thread fetches. With one number, 606 MB was still there 21 s after the pause. Now it comes back.

## What stays

- A pin that was not taken, if the worker had over 8,191 at once, and another of its threads had taken a later one. The rest share one slot.
- Room of up to 2 KiB, which shares its page.
- Everything of a worker that wrote garbage, since its number may be garbage too.
- What a child inherited, if the worker forked during the call.
- A killed node's memory, [while a worker is paused](../runs/bugs.md#a-killed-nodes-memory-and-a-forked-child). The table says neither where a pin lies nor whether it is still in use, and only the worker and the dead node have it.

## The corners

These are too fine for the manual.

- If a node is killed outright, its janitor, a small process beside it, frees all but the arrays and drafts of its workers and their forked children. Workers that run free the rest as they let go, but beside a paused one a fork can put that off.
  If the janitor is killed too, as with a whole control group, and no worker is running, one that is paused or a forked child
  [keeps all of it](../../docs/reference/known-issues.md). A restarted node's memory comes on top.
- A worker that is paused until it is expelled keeps its arrays and drafts, and loses the room of its unfinished calls.
