# 3845: cores are taken for hosts

**Found by** a model that tested the operator's tools.

**How it showed.** A `--hostfile` lists cores, as in Grid Engine's `ebb 2 all.q@ebb 0,0:0,1`. `mpirun` is also told to start nodes on the hosts `0` and `1`. MPICH's `ebb:2 binding=user:0,2` is misread likewise.

**Promise.** `--hostfile` takes an MPI host file, and starts a node on each of its hosts (docs/operations/cluster.md).

**Cause.** `host_names` in `python/moorings/run/host_lists.py` splits a line at its commas before it takes out what follows a host. The release has it too. Other words after a count, as in Torque's `ebb np=4 gpu`, are now hosts as well, which they were not in the release.

**Fix.** Numbers that go on a setting, or the word after a queue, are taken out first. `ebb np=4 gpu` is left: that is the form of Torque's own configuration, and no MPI host file, and it reads just as `ebb slots=4 flood` does.

**Test.** `test_the_cores_in_a_host_file_are_not_taken_for_hosts`, in `tests/launching/test_host_lists.py`.
