# 4024: an MPI team's `plan.run` does not move on its own `isend`

**Found by** a model that tested the clients and connectors.

**How it showed.** With no fault, and MPI over TCP, rank 0 calls `team.isend` with eight small handles that it has fetched, then `plan.run`, and then waits for the request. Rank 1 calls `team.recv` and then `plan.run`. Both wait until the run's timeout, or for good. It passes with `team.allgather` in place of the run.

**Promise.** A wait that no fault explains. The guide gives `plan` and `put_global` as collectives of the MPI team, beside the others, and the same order of calls is correct in MPI.

**Cause.** `isend` leaves carried bytes in its ticket, so that passes MPI's limit for eager messages, and moves only while its sender is in MPI. The team in `mpi.py` inherits `plan` and `put_global` from `_teams.py`, which wait for the other rank and never call MPI.

**Fixed.** `isend` makes the same short ticket as `send`. That costs a put for each carried value. `sendrecv` keeps carried bytes, since it is in MPI until its message has gone. A message that is long by itself is [bug 4081](4081-a-long-isend-before-a-plan.md).

**Test.** `test_a_run_may_come_between_an_isend_and_its_wait` in `tests/languages/test_mpi.py`.
