# Bug 3209: a take-over counts a suspension as waiting

**How it showed.** A job's hosts were suspended 3 s apart, and went on together 11 s later. A `connect(replace=True)` with no timeout raised `Unavailable` at that instant. Other calls went on.

**Found by.** A model that tested messages, tickets and names under faults.

**Cause.** `Porter::await_leader` waits its 10 s on a clock that counts the suspension, and not by `awake_time`.

**Fix.** It goes by `awake_time`, like the node's other waits.

**Test.** `test_a_take_over_outlasts_a_suspension`, in `tests/names/test_workers_under_faults.py`.
