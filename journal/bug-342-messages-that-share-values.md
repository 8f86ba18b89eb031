# Bug 342: messages that share carried values deadlock

**How it showed.** An empty host of 4 MiB was sent 180 carried values of 16 kB, then 180 others, then the first again. Its worker received the first message and dropped it. The second never came, nor any later one from that sender.

**Found by.** A tester of the fix for [bug 203](bug-203-half-arrived-message.md). It is older than that fix.

**Cause.** A parcel that is held back holds the values of its own that are already here. So the third message keeps the first one's room, and waits behind the second, which needs that room.
It takes a backlog whose carried values need more than all the room that is free, with the quarter for fetches.

**Still open.** Those bytes can't be evicted: their sender has been told that they are here, and may have let go of the only others. A parcel that is held back could leave its handoffs uncovered until it is first in its queue,
and give up its copies meanwhile. That changes how carried values are handed over, and was not tried. No value is lost or wrong. The wait ends when room is made, or the receiver closes.

**Test.** `test_a_later_message_does_not_keep_the_room_that_an_earlier_one_needs` in `tests/test_waiting_for_room.py` is expected to fail.
