# Bug 8: at the limit on threads, one put aborted each backup that it tried

**How it showed.** A node shares `ulimit -u`, or a job's `pids.max`, with its user's programs. Once they had used it up, a put of over 4 MiB aborted its backup, went round it, and aborted the next. Saved values went with them.

**Found by.** One of the reviews of f7ed91f.

**Cause.** Tokio's `spawn_blocking` panics if it has no blocking thread and can start none, and a panic aborts the node. It was used to take a long pull's page faults, to serve a spilled copy, and to look up the name of a peer or of etcd.

**Fix.** Each runtime makes one blocking thread at the start and never lets its threads go, so work queues when no more can be had. Names are looked up on the short runtime's threads and the disk is read on the long one's, so a hung disk holds up no dial.
Taking page faults ahead is only a help, and is left out if its thread can't start. So are the helpers that bring in `--reserve`. The two threads that wait for a signal and for standard input now give an error that names the limit.

**Cost.** Two more idle threads in a node, and a third with etcd. Those that a burst started stay. Each stripe of a long pull starts a thread, where it often reused one; we did not measure that.
At the limit a node still can't take a new worker or command, and one that can't start its first threads still ends before it has joined.

**Test.** `tests/launching/test_surroundings.py` has the kernel refuse a node's new threads, for each of the four uses.

**Attacked.** A second reader only read the fix, and reran its script and its tests, the tests under load.
