# 3369: the time between two tries counts as a lack of room

**Found by** a model that tested the fixes of teams.

**How it showed.** A run that is polled every 2 s, and meets a full store for 0.1 s at two polls, with room between them, raises StoreFull and ends its team; after 20 s between tries, even a repeat with no timeout waits only 0.2 s for room; cf8c3f30 raised Timeout at both polls.

**Cause.** `Line::copy` in arrays/round.rs measures from the start of the first such try, and does not add up the tries' waits.

**Fix.** The call adds up the time of its tries that found no room. So one that is polled rarely, on a store that stays full, raises `Timeout` for longer before `StoreFull`.

**Test.** `test_two_short_tries_that_find_no_room_do_not_end_the_team` in `tests/puts/test_waiting_for_room.py`.
