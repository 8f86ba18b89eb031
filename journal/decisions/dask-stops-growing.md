---
topic: The client's rules
summary: "Inner pickles, scattered tickets, the shuffle's fallback, and versions."
---

# The Dask adapter's last rules

**The problem.** Three leaks were open (bugs 228, 890 and 1104), and `attach` checked nothing. With Dask 2026.1 it succeeded, and then broke `publish_dataset` for data with no handle in it.
A thin adapter had been tried: one of 376 lines passed 43 of 136 cases. So the adapter stays, and each of these gets one rule.

**A handle that an object pickles itself (228).** We went by the nearest caller of pickle, so `__getstate__` got an open ticket, and the search of a result threw that away.
To refuse, as a `put` does, left a task waiting for its input for ever. Now the nearest pickler on the whole stack decides.
The first trial gave the search and Dask's tokens a mere placeholder at any depth. But an object that keeps its pickle would then keep the placeholder, and unpickle an empty tuple where
its handle was. So inside an object they get Dask's usual cancelled ticket, which loads. The cost is that such an object need not have the same token twice.

**Scattered data (890).** The scheduler notes each ticket under its key, and cancels it when Dask forgets that. The bug's page feared that this was early for a task that has the stand-in.
But Dask forgets no key while a task depends on it, so only a task that hides the stand-in in a global can meet that, and it gets `HandleExpired`.
A direct scatter shows the scheduler no data, so the client tells it. There one request has several keys, and its tickets last until all are forgotten.
Shuffles had a table and a thread of their own for the same job, and now share this.

**A shuffle without the scheduler's node (1104).** The worker made an open ticket and then told the scheduler, and could be killed in between. No ticket can be named before it is made.
So it makes a reusable one, which ends with it. We first stopped there. A slip then made the scheduler refuse every such request, and eight tests of one node's restart lost their shards.
That showed the price: after any outage of the scheduler's node, one later restart of a worker's node would fail the shuffle. So the worker now goes on asking the scheduler for an open ticket.
It is still a trade. If both nodes are down at once, those shards' values are freed and the shuffle raises, where the old ticket held them. Dask can compute it again, and the guide says so.

**Versions.** The adapter replaces private parts of Dask, and even importing it fails on an old one. So `moorings.dask` imports the rest only once the version is checked, and `attach` asks
the scheduler and the workers for theirs first. We set no upper bound, which would refuse each monthly release. A newer Dask that lacks a part is refused with that part's name. One that keeps a name and changes its meaning is not caught.
Real copies of 2024.5.0 and 2026.1.1 are refused. An asynchronous client was refused as "attached to another cluster", since a coroutine is true. It now works.

**Left as limits.** Bugs 56, 1120 and 1425 are what Dask and cloudpickle do to any object: share it in threads, replace a class's attributes, and give tasks the very result.
`tests/with_dask/test_tasks.py` shows each with no Moorings, beside the case with a handle, which gives the right value or `HandleDropped`.

**Carried handles.** Once a ticket had a carried handle's bytes in it, the thread that held such values until their handles were dropped could go. Such a handle also needs no backup any more,
so the tests that took the backup away no longer make a sender fail. Absent keepers reach the refusal of a queue's item. We guessed that they would also make a task's exception wait, but the task ended at once, with a handle that worked.
That wait remains for other faults, and no test reaches it now.
