# Bug 4042: a host file's ports are dropped

**Found by** a model that tested the operator's tools.

**How it shows.** A `--hostfile` has `ebb slots=2 port=2222`, as for containers whose `sshd` is on another port. Open MPI's `mpirun` dials that port. `moorings run` with the same file dials the default one, so its nodes can't start.

**Promise.** `moorings run --hostfile hosts -- mpirun --hostfile hosts ./ocean` starts a node on each of the file's hosts (docs/operations/cluster.md).

**Cause.** `mpirun` in `python/moorings/run/launchers.py` passes on only the hosts' names. `username=`, and MPICH's `user=` and `ifhn=`, are dropped in the same way.

**Given up,** untried. The job fails at its start with `ssh`'s own message, and `~/.ssh/config` can name the port. `--host` has no place for one, so each kind of launcher would need a host file written for it. Refusing such a line would stop files that work today, as with `port=22`.

**Test.** `test_a_hosts_ssh_port_is_heeded` in `tests/launching/test_host_lists.py` is expected to fail.
