# Bug 3505: a waiting message stops every fetch

**Found by** a model that tested the core under faults.

**How it showed.** With no fault, a node on default memory used 130 MiB of its 128, and was sent a message of 70 MiB. Every later fetch raised `StoreFull` after 20 s, even the 6 bytes of a lookup, and other senders' long messages did not arrive. Without that message they work, as they do in cf8c3f30. The fix of bug 3122 caused it.

**Cause.** `room_to_fetch` makes a refused fetch `first_fetch` whenever the store is beyond its capacity, since a refusal there used not to depend on the size. `most_resident` now refuses by size. A message never gives up, so all later fetches are `Wait::Behind` it for as long as the program keeps its arrays.

**Fix.** A refused fetch holds up later ones only if the budget would refuse one of any size.

**Test.** `test_a_message_that_waits_for_room_keeps_no_small_fetch_out` in `tests/keeping/test_memory.py`.
