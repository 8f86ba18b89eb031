# Bug 104: on a spilling host, a put raised `StoreFull` while one large fetch arrived

**How it showed.** A fetch of nearly the whole store took over 20 s. A put beside it failed, a few seconds before the room could have been spilled.

**Cause.** A pull takes all its room before its first byte, and that can't be spilled. A put waited a fixed 20 s, however surely the room was coming.

**Fix.** On a host whose disk takes writes, a put's 20 s do not run while a long pull is getting bytes. Only pulls that began before its first 20 s were over count, so a stream of them can't keep it for ever.

**Cost.** On such a host, a put that will fail anyway fails later: 20 s after those pulls end. Its own `timeout` still holds.

**Test.** `test_a_put_waits_for_a_fetch_whose_room_will_then_be_spilled`.
