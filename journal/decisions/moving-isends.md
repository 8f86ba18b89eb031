---
topic: Languages and tools
summary: "Why a short message was not enough, and why no body is put."
---

# A thread keeps an isend moving

## The problem

MPI moves a message only while its sender is in MPI. So a rank that calls `isend` and then waits in Moorings for its receiver can wait for good.
Two fixes made the message short: [4024](../bugs/4024-an-isend-before-a-plan.md) put its carried values again, and [4081](../bugs/4081-a-long-isend-before-a-plan.md) put its body.
Each made `isend` need room ([4142](../bugs/4142-an-isend-from-a-full-host.md), [5291](../bugs/5291-unreceived-isends-fill-the-store.md)). And the premise was false: [five letters wait too](../bugs/5292-a-short-isend-to-a-new-peer-waits.md), if they are the first on a connection.

## Options

| option | outcome |
| --- | --- |
| Put a long body | Built in "Give teams a local rule, one series of calls and a name", and removed in "Keep an isend moving with a thread". On a full host each `isend` took 20 s, and unreceived ones failed the program's own puts. |
| Put it only if there is room at once | Not built. It still takes the program's room, and leaves 5292. |
| Call MPI from Moorings' own waits | Not built. It works at any thread level, but those look up every 0.1 s, which each such step would then cost. It misses asyncio, and a wait on another thread. |
| A thread that probes every millisecond while a request is open | Chosen. With four ranks, a run behind a short `isend` took 10 ms. Behind one of 50 MB it took 0.24 s over TCP, and 0.36 s over shared memory with no single copy. Each is one run on a busy machine. |

The thread needs `MPI_THREAD_MULTIPLE`, which mpi4py asks for unless told otherwise. At a lower level `isend` is as it was in 8aeee3aa, so 4081 remains there. That is a step back from the put for a long object with room to spare.

## Corners

- The thread never touches a request, since the program may be freeing it in a wait. It only sees whether the Python object has become null, or has gone.
- A probe after `MPI_Finalize` aborts the job. Finalizing first deletes the attributes of `MPI_COMM_SELF`, so one of those stops the thread. At exit Python is gone by then, and `atexit` does it.
- An `isend` that raises must have sent nothing. So the thread starts before the send, and is handed the request by native calls, between which no signal's handler runs.
- The thread would let `isend` carry its values' bytes, which would end 4142. That was built and taken back: a ring of ranks that each wait for their `isend` of fetched values before they receive works on 8aeee3aa, and with long tickets would not.
- Only Open MPI 4.1 was tried.

## The corners

These are too fine for the manual.

- The thread that keeps an `isend` moving probes `MPI_COMM_SELF` every millisecond, for as long as the program has a request that it has not waited for.
- With mpi4py's `recv_mprobe` off, Python's `recv` uses no matched probe, and a team's threads then receive one at a time. Fortran's always uses one.
