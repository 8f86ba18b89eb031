# Bug 4041: a host in one of Open MPI's comments gets a node

**Found by** a model that tested the operator's tools.

**How it shows.** A `--hostfile` has the line `// flood slots=2`, which Open MPI passes over. `moorings run` has `mpirun` dial `flood` all the same, so the job fails at its start if that host is down. The marks `//`, `/*` and `*/`, and each word of such a comment, are taken for hosts too.

**Promise.** `--hostfile` takes an MPI host file (docs/operations/cluster.md).

**Cause.** `host_names` in `python/moorings/run/host_lists.py` knows only `#` as a comment.

**Fixed.** One pattern takes out all three of Open MPI's kinds of comment, before the lines are read.

**Test.** `test_a_host_in_one_of_open_mpis_comments_gets_no_node` in `tests/launching/test_host_lists.py`.
