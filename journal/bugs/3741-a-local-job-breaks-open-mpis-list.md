# 3741: a local job breaks Open MPI's list

**Found by** a model that tested the fixes of waits and of the launcher.

**How it showed.** On one machine, the command of `moorings run` is a script that gives Open MPI 4 an `mca_base_env_list`. `mpirun` aborts, citing `-x`.

**Cause.** A local cluster now uses `variables_for_ranks` too, which adds `-x MOORINGS_NODE` through a file. Open MPI 4 refuses that beside a list. Local ranks inherit the variable anyway. The fix of bug 3134 caused it. The release has this limit only across hosts.

**Fix.** A local cluster sets only the three variables that name the node, and leaves Open MPI's settings alone.

**Test.** `test_a_local_jobs_script_can_give_mpirun_a_list_of_variables`, in `tests/launching/test_host_lists.py`.
