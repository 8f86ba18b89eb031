# Bug 3503: a call by name gives up with no leader

**Found by** a model that tested the core under faults.

**How it showed.** The arbiter was paused for longer than `expel_after`. `recv(sender=name)` with no timeout, and `recv`, `send` and `watch` with ten times that timeout, raised `Unavailable` after `expel_after`. The same calls by id waited, and succeeded. It is what the fix of bug 3205 left.

**Cause.** The node ends `Waiting::Name` after `expel_after`. With its read unanswered that gives `Unavailable`, and the client asks again only after `PeerGone`.

**Fix.** The client asks again after `Unavailable` too, while the caller's timeout lasts. A `recv` with none asks for as long as it takes, as it waits for a message.

**Test.** `test_calls_by_name_wait_for_a_leader_for_as_long_as_they_may` in `tests/names/test_workers_under_faults.py`.
