# Bug 342: messages that share carried values deadlock

**How it showed.** An empty host of 4 MiB was sent 180 carried values of 16 kB, then 180 others, then the first again. Its worker received the first message and dropped it. The second never came, nor any later one from that sender.

**Found by.** A tester of the fix for [bug 203](203-half-arrived-message.md). It is older than that fix.

**Cause.** A parcel that is held back holds the values of its own that are already here. So the third message keeps the first one's room, and waits behind the second, which needs that room.
It takes a backlog whose carried values need more than all the room that is free, with the quarter for fetches.

Two senders could do the same to each other, each with a message of which half was here already.

**Fix.** One rule: a parcel that can't have room for all of its values keeps none, and neither do those behind it (`protocol/room.rs`). Whenever a fetch or a parcel lacks room, the chores plan afresh which parcels fit,
counting as free the room that only held-back parcels have. The values of the others are *set aside*: they leave the store, and wait beside it as enclosures do.

They are kept however many they are, and count against the 32 MiB for new enclosures. A carried handoff is covered as soon as its bytes are *at hand*: in the store, or beside it.
A value stays in the store if a worker holds it, has it pinned, fetches it or has sent it on, or if this host keeps it.

**Cost.** Values may be copied twice. What is set aside takes memory outside the store, which can be more than 32 MiB. It was limited only by what the held-back parcels carry, until [bug 941](941-what-is-set-aside-has-no-bound.md) was fixed.
A message that is within one value of the most that a store can take is now refused even if its last value is here. No format changed.

**Test.** `test_a_later_message_does_not_keep_the_room_that_an_earlier_one_needs` in `tests/puts/test_waiting_for_room.py`, and the four after it: two senders, a sender's host that is killed before or after the values are set aside,
more than 32 MiB of them, and values that a worker has too. All fail without the fix. With its first form, four senders also sent 4,974 messages that shared values to two receivers on a host of 4 MiB, beside puts and pauses, with and without spilling.
All arrived whole and in order. The simulator and the models check the covering, but never set a value aside.

**Attacked.** A tester had four senders send 31,525 messages that shared carried values, some in addressed tickets, to a host of 4 or 48 MiB, with and without spilling, through 54 kills, 30 expulsions and 19 drains of their hosts. No flushed message was lost, none was wrong or out of order, and nothing was left over. But the fix brought two new faults. Two full hosts that send each other carried values can now wait for each other for ever (bug 530), and an unflushed message that had wholly arrived can be lost with its sender's host once 32 MiB are set aside (bug 531).

**What the first fix broke (bugs 530 and 531).** It covered a parcel's handoffs only when that was opened, so that what did not fit in the 32 MiB could be dropped, and pulled again. So two full hosts each kept the room that the other's message needed,
and a sender that had just died could not give the dropped bytes again. The rule above mends both: bytes at hand are covered, and never dropped. A swap of much more than 32 MiB each way can still wait: that is [bug 530](530-two-full-hosts-swap-messages.md).
`test_two_full_hosts_swap_messages_of_which_one_repeats_values`, `test_two_hosts_beyond_their_size_swap_small_messages` and
`test_a_message_that_had_arrived_outlives_its_senders_host_however_much_is_set_aside` fail with the first fix.

**Attacked again.** A tester of the mend left a message's carried bytes set aside beside a full store, and then killed, drained or closed their sender, in seven runs. Every message within the 32 MiB came whole; a drain waited while more than that was outstanding, and a kill then lost only two unflushed messages that had not arrived. An addressed `dumps` did not return while its values lacked room. Under load, 4,281 messages, beside 683 addressed tickets, came whole and in order through 10 kills, 2 expulsions and 2 drains, and nothing was left over.
