# Bug 3206: `watch` by name ignores its timeout with no leader

**How it showed.** In a record of calls under faults, `watch(name, timeout=0.5)` took 6 s. With the arbiter paused it takes all of `expel_after`, and then raises `Timeout`. With its own node paused, it waits for as long as that lasts.

**Found by.** A model that tested messages, tickets and names under faults.

**Cause.** `identify` makes its first look with no deadline, so that the default timeout of 0 can find a name.

**Fix.** With a `timeout`, each look ends 3 s after it, and `watch` raises `Timeout`. With the default of 0 it waits for the log as before, since that only says not to wait for a taker. Bounding that too would fail every plain `watch` during an election.

**Test.** `test_watch_by_name_keeps_to_its_timeout_with_no_leader`, in `tests/names/test_workers_under_faults.py`.
