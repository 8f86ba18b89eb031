# Bug 11: a small value was lost on its way, though its owner and its backup lived

**How it showed.** A worker read a value of 800 bytes and sent its handle on. The message reached the receiver's host, which was held up for a moment, and the sender's host died.
The value, the message and the message behind it were gone. `moorings drain` also said "drained" while its host had the only bytes of such a message.

**Found by.** One of the reviews of f7ed91f.

**Cause.** A handle that has been read is carried, so the keepers free the value. But only the handle went in the parcel, and the receiver then pulled the bytes from the sender.
When the sender was expelled, every parcel that was held back was thrown away. A drain waited only for groups.

**Fix.** The bytes go on the link just ahead of their parcel (`Event::Enclose`, `Message::Enclosure`), so whoever has the parcel has them. If the store has no room they wait in the node's own memory.
An expulsion now ends a sender's messages only from the first that still needed a pull. A drain ends by noting what the host has sent, and waits until each peer has handled it and covered every carried handle.
An acknowledgement alone does not show the first, since a frame of a later view is acknowledged and then waits, so acknowledgements now say which view their sender has.

Two things are still pulled, and such a message has not arrived until they have: a body of over 32 KiB, and carried values that would take a link past 32 MiB of unacknowledged bytes.
Without that limit one message to every host could copy tens of gigabytes in one turn. So is a value that has been spilled, which needs hosts with different `--carry-limit`s. `flush` and `drain` wait for all of these.

**Cost.** The wire format has a new message. Carried bytes go with each message, even to a host that has them, and count towards the link's 4 MiB throttle. A drain waits for a silent receiver until it answers or is expelled.

**Test.** In `tests/handoffs/test_carried_values.py`, `test_a_carried_value_that_has_reached_a_host_outlives_its_senders` and `test_a_drain_waits_for_the_mail_that_its_host_has_yet_to_deliver` fail on the old code.
The oracles of the model and the simulator excused any message from a lost host. Both now demand one that had arrived with nothing left to pull, and both catch the new flaw `NoEnclosure`.

**Checks replaced.** None is weaker. Two traps in `traps/fetching.rs` and the model's start `CarriedOnItsWay` are about bytes that must be pulled from the sender, so they now send with `pass_bare`, as a crowded link does. Their assertions are unchanged.

**Attacked.** A second reader sent 72 MB of carried values with long bodies, across the 32 MiB edge, flushed, and killed the sender's host; and mixed them with a body that was too long for its receiver. All that should arrive did.
The fix had brought two bugs, both on full hosts and both now fixed: [165](165-enclosures-fill-a-full-node.md) and [166](166-enclosure-takes-a-pulls-room.md).
What is still pulled breaks no promise, since no such message has been flushed. The replaced checks keep their assertions, and both oracles only demand more.
