# Bug 5553: a call gives up on a repair that overdraws

**How it showed.** In the simulator, two values of 55 MiB lost their backup, and the only other host had 100 MiB. It overdrew for the second, on a link of 1 MiB/s. A ticket for that value gave up while its bytes were moving.

**Cause.** A host that has been too full for a group reports no more progress with it. But a host overdraws only after it has been too full, so no such repair ever counted.

**Fixed.** A host forgets its refusal when it is allowed to overdraw. It does so once for each repair, so full hosts that take turns still give a call only so much time.

**Left.** A host that gets room later, because something is freed, still reports nothing of a group that it has refused. A call that waits for that repair may give up, as it would have for want of room.

**Test.** `a_ticket_waits_for_a_slow_repair_that_overdraws_a_full_host`, in `testing/sim/tests/busy_links.rs`.
