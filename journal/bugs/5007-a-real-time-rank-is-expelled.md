# 5007: a real-time rank is expelled as it computes

**Found by** a model that tried what sites do to their ranks.

**How it showed.** A rank ran under `SCHED_FIFO`, bound to one core. Its heartbeat's thread inherited both, and so never ran while the rank computed. It was expelled, though it was never stopped.

| option | why not |
| --- | --- |
| Raise the thread's priority by one | It fails at the user's limit, and if the rank turns to real time after it has connected. |
| Give the thread the ordinary policy | It then lives on the 5% that the kernel holds back from real time, which such sites turn off. |
| Unbind the thread | It would run on other ranks' cores, and a cpuset forbids it. |
| **Let the node look** | Chosen. It also covers whatever else starves one thread. |

**Fix.** When a heartbeat is two periods late, the node reads the process's processor time, in one system call. If that has grown since the last reading, the node beats in the worker's place, for the time of that earlier reading.
It uses the worker's own routine, so a long pause is still recorded and judged. A stopped process uses no processor time, and is expelled as before.

**Left.** A node can't read the time of a worker in a PID namespace that it can't see into, and a worker that some other process starves does not run at all. Both are silent as before.

**Test.** `tests/membership/test_expelling.py` freezes the thread with `ptrace`, since a real-time thread would take a core from the other tests. The scene with `SCHED_FIFO` itself was run once outside the suite, and passes.
