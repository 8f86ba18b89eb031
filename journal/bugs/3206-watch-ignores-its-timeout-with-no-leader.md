# Bug 3206: `watch` by name ignores its timeout with no leader

**How it showed.** In a record of calls under faults, `watch(name, timeout=0.5)` took 6 s. With the arbiter paused it takes all of `expel_after`, and then raises `Timeout`. With its own node paused, it waits for as long as that lasts.

**Found by.** A model that tested messages, tickets and names under faults.

**Cause.** `identify` makes its first look with no deadline, so that the default timeout of 0 can find a name.

**Open.**

**Test.** `test_watch_by_name_keeps_to_its_timeout_with_no_leader`, in `tests/faults/test_watching_with_no_leader.py`, is expected to fail.
