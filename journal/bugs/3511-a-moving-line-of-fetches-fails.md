# Bug 3511: fetches in a moving line raise `StoreFull`

**Found by.** A model that tested the core under faults. The fix of [bug 3126](3126-a-fetch-with-no-room.md) caused it.

**How it showed.** 64 workers of one small host each fetched 10 MiB over a slow link, and dropped it at once. Those whose turn came after 20 s raised `StoreFull`, though no program kept anything.

**Cause.** The 20 s for room ran while only bytes on their way filled the store.

**Fix.** A fetch does not lack room while as many bytes as it wants are on their way for other fetches. It is waiting for other hosts, and has that wait's limit, which allows for those bytes.

**Test.** `test_fetches_wait_their_turn_behind_bytes_that_are_on_their_way`, in `tests/membership/test_waits.py`.
