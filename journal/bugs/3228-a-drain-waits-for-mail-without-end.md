# 3228: a drain waits for a message without end

**Found by** a model that tested the operator's tools.

**How it showed.** A worker had sent arrays to a host with no room for them yet. After 100 s the drain of its host had neither ended nor said anything, and the host was still draining.

**Cause.** `await_deliveries` has no deadline, and comes after the only place where a drain is undone.

**Fix.** A drain waits for the mail before it moves anything, and again afterwards. Either wait fails once no mail has gone for `expel_after` and 10 s. The first leaves the host as it was.
The second concerns only what was sent during the drain. The copies have then moved for good, which the error says.

**Cost.** A paused receiver now puts off the copying too. One body that takes over 40 s to cross fails the drain, which can be run again.

**Test.** `test_a_drain_ends_though_a_receivers_host_is_full` in `tests/leaving/test_drains.py`. It takes the limit to be `expel_after` and 15 s more.
