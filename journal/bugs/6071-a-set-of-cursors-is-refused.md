# Bug 6071: a set of cursors refuses a team's writer

**Found by.** A model that tested the clients.

**How it showed.** Ranks that gave the same set were told that their arguments differed.

**Cause.** A set's order depends on each process's hash seed, and the lists were compared as they came.

**Fix.** A team sorts its cursors first, in every language.

**Test.** `test_ranks_may_name_their_cursors_in_any_order`, in `tests/streams/test_nothing_is_dropped.py`.
