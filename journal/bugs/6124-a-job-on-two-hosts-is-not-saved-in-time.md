# 6124: a job on two hosts is not saved in time after it loses one

**Found by** a model that used Moorings as an ocean group would, with Veros under a real Slurm.

**How it showed.** One of two hosts fell silent, and the job was ended. The last save wrote nothing until that host had been expelled, 31 s later, and the SIGKILL came first. The other host had every byte.

**Cause.** A save holds each name by loading its ticket. That waits until a silent owner has been replaced, and on two hosts none can be.

**Fix.** If a job's save can't hold its names in time, and a host is silent, it reads their values by id, as a salvage does. The names still come from the log, so the result is an ordinary save. An id is never used again, so a value that is freed meanwhile can fail the save but not falsify it. The script's job is saved 3 s after its SIGTERM.

**Where the suggested rule was changed.** It said 2 s, whatever the cluster. But one host then writes everything, and a job on a hundred hosts would give up a save in parallel to spare itself a takeover of a few seconds. So the patience is 2 s for each host that answers. A salvage's own way in was not used either, since it first asks every host for its table, and waits for the silent one.

**Cost.** One host writes that whole save. A node has one more kind of connection from its own host.

**Test.** `test_a_job_on_two_hosts_is_saved_though_one_is_silent` and the one after it, in `tests/launching/test_cancelled_jobs.py`.
