# Bug 3884: handles that are forwarded to a paused host fill their maker's store

**Found by** the model that fixed [bug 3274](3274-a-paused-host-fills-the-others.md).

**How it shows.** A worker passes another host's values on to a paused host. Their maker gets `StoreFull`.

**Cause.** The forwarder's node does not know how full the keepers are, and theirs does not know where the handles wait.

**Given up.** Counting every handle would hold back all who forward large values, with no store at risk. The guide's sizing allows for these 30 s.

**Test.** `test_what_is_forwarded_to_a_paused_host_does_not_stop_the_puts_of_others`, in `tests/membership/test_waits.py`, is expected to fail.
