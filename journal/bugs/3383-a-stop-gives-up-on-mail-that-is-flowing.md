# 3383: a stop gives up on mail that is flowing

**Found by** a model that tested the second fixes of saves, stops and queues.

**How it showed.** With no fault, a stopping node gives up after 60 s while slow receivers on a small host take one of its messages every second, and the rest are lost. cf8c3f30 loses them too (a mistake in the fix of 3201, 7affff59).

**Cause.** `hand_over` in `dispatcher/stop.rs` renews `advanced_at` only for copies, and never for mail.

**Fix.** Each message that arrives is progress. So are the bytes of one long message, for up to ten minutes, once no copies are left to hand over. `test_a_stop_sees_the_bytes_of_one_long_message` shows that.

**Test.** `test_a_stop_waits_while_its_mail_is_being_taken` in `tests/leaving/test_stops.py`. A long body now [goes ahead of its message](../decisions/safe-mail.md#long-bodies), so a stop no longer watches its bytes.
