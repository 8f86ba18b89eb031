# 3688: mpirun leaves the secret behind

**Found by** a model that tested version 3 of the saves.

**How it showed.** When `mpirun` ended the nodes, each host kept the job's folder, with its secret. The fixes of bugs 3289 and 3565 caused it.

**Cause.** The supervisors now outlast its SIGTERM, and so get its SIGKILL.

**Fix.** The mourner, which outlives both, removes the folder if its supervisor has gone.

**Test.** `test_no_secret_is_left_if_mpirun_kills_hosts_that_are_handing_over` in `tests/leaving/test_stops.py`.
