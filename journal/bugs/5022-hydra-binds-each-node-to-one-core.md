# 5022: Hydra binds each node to one core

**Found by** a model that tried what sites set for their jobs.

**How it showed.** A job set `HYDRA_BINDING=core` for its ranks, and the nodes' `mpirun` read it too. So each node, with all its threads, shared the first core with a rank.

**Fix.** The nodes' `mpirun` gets `HYDRA_BINDING=none`, as Open MPI's already got `--bind-to none`. It also gets `I_MPI_PIN=off`, since Intel's Hydra pins by default. That one is untried.

**Test.** `test_the_binding_of_a_jobs_ranks_is_not_for_its_nodes`, in `tests/launching/test_host_lists.py`.
