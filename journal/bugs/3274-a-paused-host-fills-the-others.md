# Bug 3274: one paused host can stop the puts of the rest

**Found by.** A model that listed what the project's own records admit.

**How it shows.** With four nodes at full load, a pause of 20 s [filled the other three stores](../decisions/four-hosts.md).

**Cause.** Nothing that was sent to a silent host can be freed until it answers or is expelled, and nothing slows those who send to it.

**Fix.** While a store that can't spill is over half full, its node counts the bytes of its own new values whose handles a peer has not acknowledged. Beyond an eighth of the store, senders to that peer are held back.
The peer is hailed then, so one that is well ends that in a round trip. Waiting until it is known to be silent would be too late, since a store can fill sooner.
A value that is sent again and again counts once. But a sender may now wait for a silent host though it would have kept those values anyway.
Other hosts' values don't count, which is [bug 3884](3884-handles-forwarded-to-a-paused-host.md).

**Test.** `test_what_is_sent_to_a_paused_host_does_not_stop_the_puts_of_others`, in `tests/membership/test_waits.py`.
