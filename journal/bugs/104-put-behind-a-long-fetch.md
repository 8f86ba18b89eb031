# Bug 104: on a spilling host, a put raised `StoreFull` while one large fetch arrived

**How it showed.** A fetch of nearly the whole store took over 20 s. A put beside it failed, a few seconds before the room could have been spilled.

**Found by.** One of the reviews of f7ed91f.

**Cause.** A pull takes all its room before its first byte, and that can't be spilled. A put waited a fixed 20 s, however surely the room was coming.

**Fix.** On a host whose disk takes writes, a put or a backup that has waited 2 s no longer counts the room of bytes that are still to come, from a keeper or from the disk, whole or in part. It is let in as if it had come before those fetches, and under their limit: not if the store is already a quarter over. The disk makes up for it afterwards.

**Cost.** Such a host is beyond `--memory` more often, though never further than fetches could take it. If slow fetches alone have taken it a quarter over, a put still raises `StoreFull` after 20 s: the store is then really full.

**Test.** `test_a_put_does_not_wait_for_the_end_of_a_fetch_that_has_its_room`, for a whole value and for a part.

**Checks replaced.** That test takes the place of `test_a_put_waits_for_a_fetch_whose_room_will_then_be_spilled`, which came with the first fix and let the put wait as long as the fetch. The new one has the same store and sizes and a slower link, and the put must end within 20 s, before the fetch.

**Attacked.** The first fix stopped a put's clock while a long pull advanced. A second reader found that this broke the promise that a wait for room ends after 20 s, and that a fetch of a part still gave `StoreFull`. Both cases of the new test failed with it, and the fix above replaced it.
