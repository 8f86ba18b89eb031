# Bug 3204: a paused node has a live worker called gone

**How it showed.** `recv` by name and `watch` waited 3 s for a worker to start. Their node was paused after 0.5 s, and the worker connected on another host just then. Both gave `PeerGone`, when it had had the name for 2.5 s. `send` raised `Timeout`.

**Found by.** A model that tested messages, tickets and names under faults.

**Cause.** `find_sender` and `identify` keep the error of their first look, and give it in place of a later timeout, with no new look.

**Fix.** [A call acts on a vacancy only if it has just seen it](../decisions/a-vacancy-is-not-remembered.md). Both calls look again when their time is up.

**Test.** `test_a_worker_that_starts_while_the_askers_node_is_paused_is_not_gone`, in `tests/names/test_workers_under_faults.py`.
