# Bug 1555: a manager's queue lost an item whose handle could not be pickled

**How it showed.** The other host of two was paused for 36 s. `get` on a `Manager().Queue()` raised `RemoteError`, and that item never came.

**Found by.** A tester of the fix of [bug 1421](1421-a-queue-loses-an-item.md). It is what was left of that bug.

**Cause.** The manager has taken the item off its queue by the time that it fails to pickle its reply.

**Fix.** The same stand-in goes in a manager's replies. So the item arrives, and its handle raises the reason.

**Cost.** As for bug 1421, the stand-in holds nothing, and the value is freed unless its producer still has it. A manager's list or dict gives a stand-in too, where it raised.

**Test.** `test_a_managers_queue_loses_no_item_whose_handle_cannot_be_pickled` in `tests/pools/test_pools.py`.

**Attacked.** A tester saw the new test fail on the code before, and pass in every run beside load. The first script still fails: the item arrives, but its handle raises, as the cost says, and the producer had let go of the value. A stand-in that was read from a manager's dict could not be written back over the good handle.
