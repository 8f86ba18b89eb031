# Bug 6077: a lone rank's failed step leaves a silent gap

**Found by.** A model that tested the clients.

**How it showed.** In a team of one, a wrong tile raised, later steps were added, and the reader saw a clean end.

**Cause.** A team of one never ends, since it has nobody to disagree with. A writer's own teams inherited that.

**Fix.** A writer's teams end whatever their size.

**Cost.** A lone rank that logs an error must open another writer, as several ranks must.

**Test.** `test_a_lone_ranks_failed_step_ends_its_writer`, in `tests/streams/test_nothing_is_dropped.py`.
