# Bug 6067: an item that is done keeps the values that were dropped

**Found by.** A model that tested the clients and connectors.

**How it shows.** Eight trainers share a queue, and each runs `with item, item.body as sample:`. When the queue runs dry, each one's last sample stays in the store, with its backup, for as long as it waits. `drop`, `done` and the reader's `close` don't help, but `del item` does. C and Fortran let go at `done`.

**Cause.** `StreamItem.contents`, in `crates/python/src/streams.rs`, has a hidden handle to every value of the body, and `body` gives out duplicates. A step has `ReceivedStep.held`. Nothing clears either at `done`.

**Not fixed.** `body` should take the hidden handles, and not copy them. Clearing them at `done` would be simpler, but would break a program that first uses `body` afterwards. Neither was built.

**Test.** `test_an_item_that_is_done_keeps_no_value_that_was_dropped`, in `tests/streams/test_items.py`, is expected to fail.
