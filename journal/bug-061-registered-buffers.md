# Bug 61: io_uring wrote to a draft after `seal`, so its two copies differed

**How it showed.** A draft was registered with io_uring and sealed. A later read into it changed the value on its own host, and not on the other.

**Cause.** Sealing swaps the process's mapping, but whatever has registered the pages still writes to them.

**Fix.** `seal` copies the bytes to new room, as `put` does, unless the process has no means of registering pages (`shm/registered.rs`): none counted in `VmPin` or `VmLck`, no io_uring,
and no device open but terminals and the like. The counts alone were tried first, and missed root's io_uring.

**Cost.** Each `seal` reads `/proc` and lists the process's descriptors. In a process with such a device it makes a copy, needs room for both, and can raise `StoreFull`.

**Test.** `test_a_registered_buffer_cannot_write_to_a_sealed_draft` in `tests/test_unusual_workers.py`. RDMA and GPUs were not tried.

**Still open.** The kernel does not say which pages are registered, so this is an inference. It misses an uncounted registration whose descriptor has been closed, and a direct read
that is still under way at the `seal`. A buffer must also be unregistered before its draft is dropped, since the pages are then reused.

**Attacked.** A second reader changed a sealed value through root's io_uring, whose descriptor only another process still had. That is `test_nor_can_one_whose_ring_only_another_process_has`,
which is expected to fail. A copy at every `seal` would prevent it, but a draft is promised to need none.

Another reader looked for a cure with no copy. The one exact test that was found is `F_SEAL_WRITE`: on a memfd with a page that io_uring had registered it failed with `EBUSY`, and otherwise it succeeded. But it seals a whole
file for good, and a store is one file whose pages are reused. So it would take a file for each draft, and readers, senders and spilling that know of such files. That was not attempted.
