# Bug 6170: a stream that has lost its last cursor drops confirmed items

**Found by.** A model that tried on real nodes what the journal only admitted.

**How it showed.** A cursor was removed and made again. Of six items that were confirmed meanwhile, its reader got one, and `missed` was 0.

**Cause.** An item ended once no cursor was owed it. Only a writer's opening checked that there was a cursor.

**Fix.** Such a stream keeps its last `keep` items. Its next cursor starts at place 0, so `missed` counts all that it never got. Making the writers wait was the other choice, but removing a cursor is the documented way to release them. A count of only the items that no cursor did would have needed a new field in saves. The model checker's judge has the new rule.

**Cost.** Removing the last cursor no longer frees the backlog. `missed` includes items that the removed cursor had done.

**Test.** `test_a_stream_that_has_lost_its_cursor_keeps_its_last_items_for_the_next`, in `tests/streams/test_nothing_is_dropped.py`.
