# Bug 3205: a wait for a name ignores a longer timeout

**How it showed.** With an `expel_after` of 4 s, `watch(name, timeout=20)` failed with `PeerGone` after 4 s, and the worker connected after 6 s. So did `recv` and `send` with that timeout. The reference says that `watch` waits for its `timeout`.

**Found by.** A model that tested messages, tickets and names under faults.

**Cause.** The node ends each wait for a name after `expel_after`. The client does not ask again while it has time left, as it does in `lookup`.

**Fix.** [A call acts on a vacancy only if it has just seen it](../decisions/a-vacancy-is-not-remembered.md). A call whose own timeout has not passed asks the node again.

**Test.** `test_watch_waits_for_a_name_for_as_long_as_its_timeout`, in `tests/names/test_published.py`.
