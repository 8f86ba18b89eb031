# Bug 6028: an awaited item's body fails for good after a short pause

**Found by.** A model that tested streams at their limits, on real nodes.

**How it showed.** An item that `await reader.read(timeout=0.5)` got while a keeper was paused raised `Unavailable` at every `item.body`.

**Cause.** The read loaded the body within its own time, and kept the error. A property can't await another try.

**Fix.** An awaited read loads its item with no deadline of the caller's, as a blocking `item.body` does. It can still be cancelled, and then takes nothing. The first fix failed the read instead, which caused [bug 6274](6274-an-item-that-does-not-fit-stops-a-reader.md).

**Cost.** An awaited read that has got an item can overrun its `timeout` by as long as a fetch may take. An error after all that time is kept until the item is lent again.

**Test.** `test_an_item_that_is_awaited_while_its_host_is_paused_has_its_body`, in `tests/streams/test_nothing_is_dropped.py`.
