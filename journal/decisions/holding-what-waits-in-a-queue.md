---
topic: The client's rules
summary: "A spare for a dropped handle, and why `close` is not put off."
---

# Holding what waits in a queue

**Problem.** `queue.put(handle)` returns before the handle is pickled, and only the pickle makes a ticket. A `drop` or a `close` in between freed the value ([bug 3102](../bugs/3102-a-handle-waits-in-a-queue.md)). None of our code runs in `put`.

| option | verdict |
| --- | --- |
| Replace `Queue.put`, to pickle at once | Not built. It changes the standard library for the whole program, and misses a bound `put` that was taken earlier. |
| `close` and `drop` wait for the queue | Not built. A queue whose reader comes later would hang them. |
| Put off the whole `close`, and every `drop`, until the queue has moved on | Not built. A stalled queue would keep the worker's name and all its other values: a leak in place of an early free. |
| Make the tickets at the `close` | Not built. How many a handle needs is not known, and one too many keeps its value for good. |
| A spare for each handle that a waiting item refers to | Chosen. |

**The rule.** The handle and the worker end at once. While a queue or an executor has items, `drop` first makes a copy of the handle, which only the queue's thread can pickle. The copy goes with the handle's object, or when a search finds that no waiting item refers to that.
`close` searches at once, and passes those handles to the worker that holds a pool's results. The search follows the garbage collector's references and NumPy's arrays of objects, so it runs no `__reduce__` twice.

A tester broke the first version in three ways: bugs 3329, 3330 and 3331.

**Costs.** Once `multiprocessing.queues` is imported, each `drop` looks through the process's threads. A `close` that finds waiting handles makes and loads one ticket, and leaves one more worker until the process ends.
It reads private parts of `multiprocessing` and `concurrent.futures`. The test of a queue runs under Python 3.11 and 3.14.

**Not reached.** A handle that an item gets only from a global, a closure or an extension type that hides it from the collector. It raises `HandleDropped` as before.
`multiprocessing.Pool` [was added later](../bugs/3231-a-pool-pickles-late.md), as were [waiting for keepers](../bugs/3214-a-pause-frees-a-queues-value.md) and [shutting the worker first](../bugs/3382-close-returns-with-the-worker-still-in-the-cluster.md).
