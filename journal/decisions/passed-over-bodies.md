---
topic: The exchange, and scale
summary: "A long message that stayed in the store."
---

# A long message that was passed over stayed in the store

`test_a_message_that_gets_no_nearer_to_its_room_lets_puts_go_on` failed about half the time on a busy machine, with `StoreFull`, on builds from before and after `admission`.

**A wrong guess.** The test's second message could overtake the long one, and leave it unread. A flush rules that out, and 7 of 20 runs still failed.

**The cause.** A `recv` that passes over a long message asks the node where its body is, and copies it out when it next looks. If it found its own message first, nothing
looked again until the next `recv`, and the body kept its room. On a quiet machine the answer nearly always came in time.

**The fix.** The heartbeat's thread finishes such copies, of up to 32 MiB each. A longer one still waits for the next `recv`, since copying it would hold up the heartbeat.
Then 16 of 16 runs passed. `test_a_long_message_that_was_passed_over_leaves_the_store_with_no_further_recv` fails without it. The flush stays in the older test, since an unread message rightly keeps its room.
