# Bug 6065: `done` returns without storing its state

**Found by.** A model that tested the clients.

**How it showed.** `item.done(state=total)` after a `with item:` block returned, and the cursor never had a state.

**Cause.** Any later `done` of an item was taken for a repeat.

**Fix.** The item remembers whether its `done` had a state, and that state's checksum once a call has returned. A state that would not be stored is refused. After a call that raised, any state carries it on. [The decision](../decisions/what-a-repeat-is.md) has the options.

**Cost.** A CRC of each state.

**Test.** `test_a_state_that_comes_after_its_item_was_done_is_refused`, in `tests/streams/test_nothing_is_dropped.py`.
