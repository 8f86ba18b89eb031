# Bug 3622: `--ticket-ttl` frees the values of a late MPI message

**Found by.** A tester's lead, shown by the model that fixed it.

**How it showed.** With `--ticket-ttl 1`, a rank that received 4 s late failed.

**Cause.** A team's message is an addressed ticket, and had the node's default deadline.

**Fix.** Python's and Fortran's have none. Such a ticket still ends with its receiver.

**Test.** `test_a_message_outlasts_the_nodes_deadline_for_tickets` in `tests/languages/test_mpi.py`. It has only Python's ranks.
