# 6121: a cancelled job waits for its dead reader

**Found by** a model that used Moorings as an ocean group would, with Veros under a real Slurm.

**How it showed.** The model caught SIGTERM, as the guide invites it to. Its slower reader had no handler and died, so the stream stayed full, and `write`, `flush` or `close` never returned. Nothing was saved.

**Cause.** As in [6125](6125-a-cancelled-job-waits-for-its-command.md), the launcher waited for its command without limit.

**Fix.** The same early save. The model still waits for a reader until the SIGKILL, since a successor could come, but the job has all that it had published.

**Test.** `tests/launching/test_cancelled_jobs.py`. In `tests/launching/test_series_of_jobs.py` the reader dies of every SIGTERM.
