# Bug 203: a message that had half arrived stopped every fetch on a nearly full host

**How it showed.** A host of 64 MiB with 56 MiB in use was sent 2,000 carried values of 16 kB in one message. From then on no worker there could fetch from another host, or receive anybody's long message.

**Found by.** A tester of the core.

**Cause.** Each carried value took room by itself, as a fetch does. Those that had come filled the quarter that is kept for fetches, and could be neither received nor evicted until the rest had.

**Fix.** A parcel is *bulky* if its carried values, but for the last, need over a quarter of the store. It gets room for all of them or for none (`protocol/room.rs`), and while it has none, neither have its sender's later parcels
for that receiver. A value that is also wanted for a fetch, or for another sender's parcel, comes as usual. Spare copies are evicted, or values spilled, to make the room.
A parcel that is not bulky is given room as it comes, since it fits beside a store that is just full.
While a bulky one is held back, waiting backups get their room last, so that they can't take what was counted for it.

A relative showed once that was mended. When 64 parcels were held back for a receiver, all its senders were throttled, so one that waited for room still held up a `recv` that named another sender.
Now only a sender that adds to those parcels is throttled, until its own have been opened or there are fewer.

**Cost.** The message still waits until its host has room for it. While a bulky parcel is held back, every message
that carries values to that host, or has a long body, may wait up to 20 ms longer.

**Test.** `test_a_message_that_waits_for_room_leaves_the_room_for_fetches` in `tests/puts/test_waiting_for_room.py`, with and without long messages behind it. `test_a_bulky_message_has_spare_copies_evicted` guards the making of room.
`test_messages_that_queue_behind_it_block_only_their_own_sender` is for the relative.

**The rest.** If fetches that were still held had taken the store beyond its size, a parcel that was not bulky could half arrive too, and stop every fetch there. [Bug 342's rule](342-messages-that-share-values.md) covers every parcel:
within 20 ms, what has half arrived is set aside. A message that waits keeps its place in the line while nobody can fetch, but a fetch goes first if there is room for that and not for the whole message,
once it has [given way for a while](481-puts-starve-a-message.md).
`test_a_message_that_is_not_bulky_leaves_the_room_for_fetches_too` shows it.

**Attacked.** A tester had four senders send bulky, long and short messages to two receivers on a host of 4 MiB, while puts filled it and the senders' nodes were paused, with and without spilling.
With new values in each message, all 5,325 arrived whole and in order. When messages shared values, they deadlocked, as they did before the fix: that is [bug 342](342-messages-that-share-values.md).
The tester also found the rest, and that room which came free was given both to a waiting backup and to a bulky parcel, which then half arrived. Hence the rule about backups.
`test_a_backup_does_not_take_the_room_that_a_bulky_message_was_given` fails without it. By reading, each sender's held-back parcels are still bounded, and each deferral ends.
A second tester freed room on real nodes while a bulky parcel waited beside three backups, and beside three puts of its own host. It arrived whole, and all the puts ended.
The rule has a price: if the parcel takes the room, those backups wait until it has been received.
A tester saw the test fail without the fix, and sent messages to a host that constant fetches kept beyond its size. Those of up to 12 carried values came within 0.2 s. One of 60 never came while the fetches lasted, though it took under half a second before the fix (bug 532). Two such hosts that swap small messages now wait for each other for ever (bug 530).
Bug 532 is mended on [bug 481's page](481-puts-starve-a-message.md). What is left of the swap is [bug 530](530-two-full-hosts-swap-messages.md).
