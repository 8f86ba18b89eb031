# Bug 3274: one paused host can stop the puts of the rest

**Found by.** A model that listed what the project's own records admit.

**How it shows.** With four nodes at full load, a pause of 20 s [filled the other three stores](../four-hosts.md).

**Cause.** Nothing that was sent to a silent host can be freed until it answers or is expelled, and nothing slows those who send to it.

**Given up,** with no attempt. A store can fill well before its receiver is known to be silent, so senders would have to be held back by the size of what they have sent and not heard of.
That would also stop those who forward large values that they keep anyway, and a worker that is held back stops for all its receivers. The guide's sizing allows for these 30 s, and nothing that was confirmed is lost.
A partial fix is untried: to hold back senders once their receiver is known to be silent, which would do where a store takes over 2 s to fill.

**Test.** `test_what_is_sent_to_a_paused_host_does_not_stop_the_puts_of_others`, in `tests/faults/test_endless_waits.py`, is expected to fail.
