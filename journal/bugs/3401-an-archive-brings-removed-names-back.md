# 3401: an archive brings removed names back

**Found by** a model that tested the third fixes of saves and stops.

**How it showed.** With no fault, if each job also saves to an archive and has no name in common with the job before, a load of the archive brings back the names that were removed (sst/day-10 beside sst/day-20). A fix caused it (by the code, 0159c783; a gap in the fix of 3376): cf8c3f30 gave the newest save alone.

**Cause.** `Family::succession` takes a save's run only from a parent in the same directory, so in the archive each job's save passes for another run's.

**Fix.** A save lists all its ancestors, in whatever directory they were, so the archive's earlier save is known for one and is replaced. See [A save carries its history](../decisions/histories-of-saves.md).

**Test.** `test_an_archive_does_not_bring_back_a_removed_name` in `tests/saves/test_prefixes.py`.
