# Bug 6069: a forked child hangs as it leaves a writer's block

**Found by.** A model that tested the clients.

**How it showed.** About one child in some hundreds hung in `abort`, while its parent's threads appended.

**Cause.** `abort`, `give_back`, `reader.state` and C's list of items took a lock without checking for a fork.

**Fix.** All of a stream's locks are taken through `Worker::lock`, which fails in a forked child.

The hang is a race, so the test also checks what is certain: that `reader.state` is refused in a child.

**Test.** `test_a_forked_child_takes_no_lock_of_its_parents_writer_reader_or_item`, in `tests/streams/test_callers_at_once.py`.
