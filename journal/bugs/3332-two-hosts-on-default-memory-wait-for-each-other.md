# 3332: two hosts on default memory wait for each other

**Found by** a model that tested the fixes of saves and queues.

**How it showed.** With no fault, two empty hosts on default memory that each put and at once drop a value of 78% of the store wait for each other for 20 s, and raise StoreFull; in cf8c3f30 a step took 0.2 s. A fix caused it (5fb9fe3c).

**Cause.** Each host's own put holds its room while it waits for its backup. The overdraft used to let one backup in, but `most_resident` in `crates/shm/src/store/space_map.rs` now refuses both, and neither put gives way.

**Fix.** A blocking put that waits only for room on its backups gives its own room back, if another host's put could get in no other way. Its worker then copies the value again.
The host that joined later gives way after 0.1 s, and the other after 2 s. All the tries share the 20 s for room. Letting backups pass the bound would have brought bug 3122 back.
It costs a second copy, and ipc 26. Two puts that can't copy again are [bug 3882](3882-two-puts-that-cannot-give-way.md).

**Test.** `test_two_hosts_on_default_memory_do_not_wait_for_each_other` in `tests/keeping/test_memory.py`.
