---
topic: Languages and tools
summary: "What a fork finishes first, and what its child leaves alone."
---

# A child waits for no thread

**The problem.** A forked child has one thread, and whatever the others had half done. It hung on three such things: a cell that was being filled ([bug 3083](../bugs/3083-a-fork-beside-the-first-array.md)), a copy's threads ([3084](../bugs/3084-a-fork-beside-a-paused-put.md)) and an import ([3085](../bugs/3085-a-fork-beside-a-tensors-fetch.md)).

**The rule.** Work that another thread has begun is either finished before the fork, or never waited for in the child.

| work | how | rejected on paper |
| --- | --- | --- |
| Finding a Python object | Threads that race each find it. A lint forbids the cells that wait. | Finding all on import, which would import NumPy. |
| A paused call | The child leaves it as it is, whatever kind of call it is. | Not pausing beside threads. That holds up the event loop for a whole copy, and mends only puts. |
| An import for a value | The fork waits for that module's lock, whose deadlocks Python detects. | Waiting for every thread's imports. That would hang a program which runs inside its own import. |

**What is left.** A thread can begin such an import after the fork has looked, while a later hook of that fork runs. That was read, and not seen.
