# 3743: up stops telling of deaths

**Found by** a model that tested the fixes of waits and of the launcher.

**How it showed.** The standard error of `moorings up` can't be written. After one node's death it tells the cluster of no other.

**Cause.** `say` in `up.py` raises `OSError`, which ends the thread of `announcing_deaths`. It also makes `up` exit with 120, and `up --hosts=1` do so at once. The release has it too. The fix of bug 3566 mended only `moorings run`.

**Fix.** `up` and `run` write their lines by one function, which has no buffer and raises nothing.

**Test.** `test_up_tells_of_each_death_though_its_log_is_full`, in `tests/launching/test_local_clusters.py`.
