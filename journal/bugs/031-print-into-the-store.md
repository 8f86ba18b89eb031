# Bug 31: a forked child's `print` overwrote another worker's value

**How it showed.** A program closed its standard output and forked. What the child printed appeared at the start of another worker's saved array.

**Found by.** One of the reviews of f7ed91f.

**Cause.** The child's lock on the store was a writable opening of it, which took the lowest free number, 1. A program that connected with its
streams closed had the store or its socket there in the same way.

**Fix.** The child's lock is opened read-only, and is held by a mapping, so it has no descriptor at all. Every descriptor that the library makes or
receives goes through `shm/descriptors.rs`, which fills 0, 1 and 2 for that moment, so that not even another thread's `print` can hit one.

**Cost.** Two more system calls for each descriptor, at `connect` and at a fork.

**Test.** `test_what_is_printed_to_closed_streams_reaches_no_value` in `tests/processes/test_inherited_arrays.py`, with the streams closed before connecting and before forking.

**Attacked.** A second reader found a relative: a worker that closes our descriptors and opens files under their numbers. See [bug 150](150-reused-descriptor-numbers.md).
