---
topic: Languages and tools
summary: "One copy of each call, on a stack of its own, against a thread for each."
---

# asyncio

The documents said to run a blocking call in a thread. A thread can't be cancelled, so a `recv` that has timed out stays behind and takes the next message:
9 of 10 were lost in a trial, and none with `moorings.aio`. All figures are from one 32-core machine that was busy, with a load of about 30.

## One copy of each call

A put may wait for a lease, for names, for carried values to be saved again, for room and for its backup, and must undo each if it is stopped.
A `send`, a `loads` and a `lookup` are as long. All that was written as blocking code, and already handled Ctrl-C at every wait.

| option | why not |
| --- | --- |
| A thread for each call, interrupted on cancellation. | A result can be taken on the thread just as its task is cancelled, and a message can't be put back. A thousand waiting calls are a thousand threads. |
| Write each call again in Python, over calls that don't wait. | Two copies of every rule about undoing, which would drift. |
| Make the Rust library `async`. | It touches every call, and the blocking path, which must not get slower. |
| greenlet, as SQLAlchemy does. | It switches under PyO3, whose count of who holds the GIL is kept for each thread and assumes that calls nest. |
| **A stack for each call, in Rust alone** (`corosensei`). | Chosen. |

Only the first, without the interruption, and the last were measured. Every sleep in the library is in one of five places. On a task's stack, it returns to the event loop instead. Cancelling makes that sleep fail as
Ctrl-C does, so there is no new undoing to get wrong. A call advances only inside a step of the task that awaits it, so it can't finish with nobody there to take its result.
The four calls for published names were written without this in mind, and needed one line changed. The price is one `unsafe` pointer to the running task, and 6 KB and two mappings for each waiting call.

| round trip to another node, three alternating runs | median, µs | caller's CPU, µs |
| --- | --- | --- |
| blocking | 86, 113, 106 | 21, 23, 13 |
| `moorings.aio` | 194, 127, 242 | 94, 60, 99 |
| `asyncio.to_thread` | 246, 338, 331 | 175, 210, 224 |

## Waking the loop

The node wakes a worker by a futex, so one thread for each worker turns that into a byte on a socket. It overhears the futex without
listening to it, so it costs the node nothing while no call waits. The node could write to the socket itself, and save a wake-up. We did not build that: it needs one more descriptor from a process that the node doesn't trust.

The bell does not say for whom it rings. Waking every task is right, but slow for a coordinator with a `recv` for each member. So each paused call
is first asked, without waking its task and without taking anything, whether it is due.

| round trip, with 1,000 other `recv`s waiting | median, µs |
| --- | --- |
| wake every task | 9,961, 9,557, 8,194 |
| **ask first** | 589, 387, 809 |

That is still linear, at about 0.4 µs for each waiting call.

## What else an event loop needs

- A put of 1 GiB pauses between pieces of 4 MiB. The loop's longest stall was 35, 13 and 10 ms, in puts of 1.2, 0.4 and 0.3 s. Pickling is not cut up.
- Nearly every `send` and `recv` needs no waiting, so a loop of them would starve other tasks, and its own timeout. Every 128th yields.
- At first, sends that ran side by side could overtake each other whenever one had to wait. Now a send queues behind any that is waiting for the same receiver.
