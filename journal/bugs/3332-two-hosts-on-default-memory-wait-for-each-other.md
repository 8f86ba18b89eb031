# 3332: two hosts on default memory wait for each other

**Found by** a model that tested the fixes of saves and queues.

**How it showed.** With no fault, two empty hosts on default memory that each put and at once drop a value of 78% of the store wait for each other for 20 s, and raise StoreFull; in cf8c3f30 a step took 0.2 s. A fix caused it (5fb9fe3c).

**Cause.** Each host's own put holds its room while it waits for its backup. The overdraft used to let one backup in, but `most_resident` in `crates/shm/src/store/space_map.rs` now refuses both, and neither put gives way.

**Still open.** The fix of bug 3122 stays, since that bug was worse: the kernel kills the node, where this raises `StoreFull` before anything is confirmed. Each host would need 78% of its limit for the two copies, and 117% with the array that is being put.
Letting backups pass the bound would bring bug 3122 back by another door. One of the two puts could give its room back, and copy its value again afterwards. That would fix a blocking put, and is untried. It would not help `put_async` or a sealed draft, which have no other copy by then.
The guide's sizing asks for 156% of this store for such a load.

**Test.** `test_two_hosts_on_default_memory_do_not_wait_for_each_other` in `tests/operations/test_puts_on_default_memory.py`.
