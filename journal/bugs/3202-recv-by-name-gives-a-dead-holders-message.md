# Bug 3202: `recv` by name gives a dead holder's message

**How it showed.** A named worker sent two results and left. The receiver took the first by name. The worker was restarted, and sent and flushed a new result. Three seconds later `recv` by name gave the dead worker's second result. If the first was taken by id, the same call gave the new one.

**Found by.** A model that tested messages, tickets and names under faults.

**Cause.** `find_sender` marks the name as vacant, and gives up its `Resolve` when the call returns, so nothing says when the name is taken. `known_sender` trusts the mark for good, and the old letter is found before the ring is read.

**Fix.** [A call acts on a vacancy only if it has just seen it](../decisions/a-vacancy-is-not-remembered.md). `known_sender` no longer answers for a vacant name.

**Test.** `test_recv_by_name_passes_over_a_dead_holder_once_the_name_is_taken`, in `tests/names/test_workers.py`.
