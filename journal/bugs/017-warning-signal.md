# Bug 17: a batch system's warning killed the nodes of a one-machine job

**How it showed.** `SIGUSR1`, sent to every process of `moorings run --hosts 3`, ended the nodes just as the program was told to save.

**Found by.** One of the reviews of f7ed91f.

**Cause.** Only the supervisor for several hosts ignored `SIGUSR1` and `SIGUSR2`.

**Fix.** A node ignores both itself, however it was started. So do the parent of a `LocalCluster`'s nodes, and `moorings up`.

**Cost.** None.

**Test.** `test_a_warning_to_every_process_of_a_job_leaves_its_values` in `tests/launching/test_run.py`, and `test_a_node_that_is_run_by_hand_outlasts_a_batch_systems_warning` in `tests/launching/test_local_clusters.py`.

**Attacked.** A second reader sent `SIGUSR1` to every descendant of a job of three nodes, their janitors included. None ended.
