# Bug 6274: an item that does not fit stops an asyncio reader for good

**Found by.** A model that attacked the new fixes, on real nodes.

**How it showed.** Every awaited `read` raised `StoreFull`, so the item could never be done.

**Cause.** The first fix of [bug 6028](6028-an-awaited-body-fails-for-good.md) failed a read for any error that may pass. An error's kind does not say whether it will.

**Fix.** No error of the body fails a read. The load gets all the time that the node allows.

**Test.** `test_an_awaited_item_that_can_never_be_loaded_can_be_done`, in `tests/streams/test_nothing_is_dropped.py`.
