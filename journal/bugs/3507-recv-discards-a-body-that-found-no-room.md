# Bug 3507: recv discards a body that found no room

**Found by** a model that tested the core under faults.

**How it showed.** With no fault, a body's `__setstate__` fetched its handle while another program's arrays filled the host. After 40 s `recv` raised `BadMessage`. The message, which had been flushed, was gone, and its value was freed. cf8c3f30 keeps it for the next `recv`, so the fix of bug 3126 has brought bug 285 back.

**Cause.** Such a fetch now raises `StoreFull`, and `has_waited_in_vain` in `crates/python/src/errors.rs` knows only `Unavailable` and `Timeout`.

**Fix.** `StoreFull` leaves the message to be received again. The exception is a value that is larger than the whole store, whose message would block every later one for good. Only the error's text tells the two apart.

**Test.** `tests/messages/test_bodies.py` has both.
