# Bug 5591: a put or a fetch undid a `renice`

**How it showed.** While a worker waited in a put, another thread gave it a nice value of 15, and later `SCHED_BATCH`. Each time it had its former setting again once the put returned. Only a privileged worker can lower its nice value, so any other would have kept short turns for good.

**Found by.** [A tester of pushes and short turns](../runs/checking-pushes-and-learned-backups.md).

**Cause.** The call that sets the length of a thread's turns also sets its policy and nice value. `Haste` wrote back all that it had read when the put began.

**Fix.** It reads them again at the end, and changes only the length. The kernel has no call for the length alone, so a `renice` that falls between a read and its write is still lost.

**Cost.** One more system call in a put, and in a fetch that waits.

**Test.** `a_renice_during_a_haste_stays` in `crates/shm/src/turns.rs`.
