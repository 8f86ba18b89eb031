# Bug 3207: `recv` by name says `PeerGone` before a flushed message

**How it showed.** A receiver had once sent to a name. That worker left, and a new one took the name, sent its result, flushed and left. With 300 KB of another's messages unread ahead of it, `recv` by name raised `PeerGone`. With none, it gave the result.

**Found by.** A model that tested messages, tickets and names under faults.

**Cause.** For a vacant name, `find_sender` reads the ring once and settles for the last holder that it knows, though more is waiting. `await_match` then reports that one as exhausted without looking whether the name has come into doubt. If it was known to be exhausted already, the rest of the ring is not even read.

**Fix.** [A call acts on a vacancy only if it has just seen it](../decisions/a-vacancy-is-not-remembered.md). `await_match` asks whether the name is in doubt after the look that found its last holder exhausted. That alone passed the script and failed the test, whose backlog is longer than one look. So a call by name also reads all that has come before it says `PeerGone`.

**Test.** `test_a_restarted_workers_result_is_received_by_name_behind_a_backlog`, in `tests/names/test_workers.py`.
