# Bug 3208: a `recv` that is short of memory aborts its process

**How it showed.** A receiver with a limit on its address space, and 30 MB to spare, was sent 100 MB of bytes. Its `recv` ended the process with SIGABRT, and raised nothing.

**Found by.** A model that tested messages, tickets and names under faults.

**Cause.** `PyBytes::new` panics when Python has no memory. As that unwinds, the message is put back, which copies its whole body out of shared memory. That allocation fails too, and Rust aborts.

**Fix.** Copying a body raises `MemoryError`, and a message that can't be copied is put back as it lies in the store. `MemoryError` is no longer taken for a bad body: a long text had been discarded as one, with its handles.
PyO3's `new_with_writer` was tried for the copy, and aborted too.

**Cost.** A body that never fits raises `MemoryError` in each `recv` that matches it.

**Test.** `test_a_recv_with_no_memory_for_its_body_does_not_abort`, in `tests/messages/test_bodies.py`, for bytes, a text and a pickle.
