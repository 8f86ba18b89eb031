# Bug 330: a message that was pickled twice lost a ticket that it carried

**How it showed.** An object kept its pickle of a handle in a `bytearray` or a writable array, and was sent beside a lambda. The value was freed, and `recv` raised `BadMessage`.

**Found by.** A tester of the fix of [bug 228](228-second-pickling-leaks.md), which had brought it.

**Cause.** The first try was searched through its memo, and the message through its bytes. Only the first search saw into such a buffer, so the ticket was withdrawn.

**Fix.** The memo of the try that is sent is searched too, so whatever shows in the one shows in the other.

**Cost.** One more search, of a message that is pickled twice and has an inner pickle.

**Test.** The cases `CachedInArray` and `CachedInBytearray` of `test_a_message_that_is_pickled_twice_keeps_only_the_tickets_that_it_carries` in `tests/handoffs/test_nests.py`.

**Attacked.** A tester reran the first case, and tried 864 more: 18 wrappings of a cached pickle, beside or inside a lambda or a local class, through both kinds of `send`, `put` and `dumps`. No value was freed. With the second search switched off, 192 failed.
