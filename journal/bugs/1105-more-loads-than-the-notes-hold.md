# Bug 1105: a process that ends just after a million scattered loads opens some tickets again

**How it showed.** A process loaded a plain pickle of 1,150,000 handles, with another call between each two. Its node was paused as the load ended, and it was killed. Their value was still stored 40 s later, in one run of eight minutes.

**Found by.** A tester of the fix of [bug 702](702-an-exit-reopens-loads.md), of which it is what is left.

**Cause.** The notes in `crates/shm/src/kept_loads.rs` have room for 1,048,576 runs of consecutive calls. A load beyond those is only queued in the process, and the node takes it back.

**Still open.** No fix was tried. A run can't be stretched over a gap, since a load in there may not have been kept, and its value would be freed early. A load could wait for the ring once the notes are full, but then it waits for a paused node after its last chance to raise.

**Test.** `every_kept_load_is_noted_though_other_calls_come_between` in `crates/shm/tests/session.rs` is expected to fail. It shows the cause alone, as the whole case is too slow for CI.
