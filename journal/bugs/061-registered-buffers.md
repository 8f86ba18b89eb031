# Bug 61: io_uring wrote to a draft after `seal`, so its two copies differed

**How it showed.** A draft was registered with io_uring and sealed. A later read into it changed the value on its own host, and not on the other.

**Found by.** One of the reviews of f7ed91f.

**Cause.** A draft was the store's own pages. Sealing swapped the process's mapping, but whatever had registered the pages still wrote to them. So it did
after a draft was dropped, into the next value that got its room.

**Fix.** A program is never given the store's pages to write to. A draft is its process's own memory, and `create` keeps room for it in the store, with no pages.
`seal` moves it there 4 MiB at a time: it writes a part, and then maps that part copy-on-write in place of the original (`shm/arena.rs`). A registration keeps only the originals.

**Cost.** `seal` passes over the bytes once, as `put` does, and an event loop waits for that. But the host never has a second copy, and no more room is needed, which is what is left of "no copy".
A write by another thread *during* the call can be lost from the draft as well as from the value. An open draft counts as its process's private memory, and `create` no longer brings in its pages.

**Test.** In `tests/handoffs/test_memory_after_faults.py`: `test_a_registered_buffer_cannot_write_to_a_sealed_draft`, the two after it, and `test_beside_io_uring_a_seal_needs_no_room_or_memory_for_a_second_copy`.
RDMA and GPUs were not tried.

**Attacked.** The first fix copied to new room only if the process seemed to have the means of registering pages. A second reader changed a sealed value through root's io_uring, whose descriptor only
another process still had. The kernel does not say which pages are registered. The one exact test that was found, `F_SEAL_WRITE`, seals a whole file for good, and a store is one file whose pages are reused.
To punch the pages out and write them back at `seal` would show a forked child zeros meanwhile.

A tester sealed drafts of 14 sizes, from nothing to 33 MiB, in used room and beside other values, and compared them on both hosts. It forked 75 times during seals, locked a draft in memory, and killed the node during a seal.
Every array was right, and the test of a draft of over 4 GiB passes. C and Fortran have no drafts. A draft was once described as shared memory that is sealed with no copy. That is no longer so to the letter, as the cost says.
