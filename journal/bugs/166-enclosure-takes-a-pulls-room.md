# Bug 166: a value that was sent twice to a full host stopped its first sender's mail for good

**How it showed.** A message waited for a carried value that was being pulled, and its sender's later messages took the rest of the host's room. Another worker then sent the same value. None of those messages ever arrived.

**Found by.** A second reader of the fix for bug 11.

**Cause.** With the fix for [bug 11](011-carried-value-in-flight.md), the second message brought the bytes, which ended the pull and gave up its room. They then stood last in the line for room, behind messages that could not be opened before them.

**Fix.** Bytes that take the place of a running pull get room at once, in exchange for the pull's (`Room::Exchanged`).

**Cost.** For a moment such a value is in the store twice.

**Test.** `test_a_value_that_is_being_pulled_keeps_its_room_when_a_message_brings_it`, in `tests/handoffs/test_carried_values.py`, timed out without it.

**Attacked.** The load that was tried on [bug 165](165-enclosures-fill-a-full-node.md) sent the same values from several hosts, and found no fault.
