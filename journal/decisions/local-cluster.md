---
topic: Languages and tools
summary: "Leaving nothing behind, however its launcher ends."
---

# Leaving nothing behind a local cluster

`LocalCluster` must leave no process, socket or shared memory, however its launcher ends.

The first plan was only `--exit-with-stdin`: the launcher holds a pipe, and the nodes exit when it
closes. Three cases defeat that, and it was not built alone:

- A forked child, such as any `multiprocessing` pool, holds the pipe open after the launcher dies.
- A node that a fault test has stopped never reads the pipe.
- Nobody is left to remove the directory.

`PR_SET_PDEATHSIG` handles the first two, but it follows the thread that started the node rather
than the process, so a cluster started from a short-lived thread would die with it.

So one small process, `_supervisor.py`, is the nodes' parent. It notices that its own parent has
changed, kills them and removes the directory. It alone holds the pipe, so the nodes still exit if it
is killed too; only the directory then stays. It has a session of its own, so Ctrl-C in a notebook or
at a prompt interrupts the running call and leaves the cluster up.

Measured once on a busy 32-core machine: 3 nodes start in 0.07 s; 60 start and know each other in
1.8 s, and stop in 0.08 s. That is quick enough for every test to have a cluster of its own.
