# Bug 3975: Fortran's MPI `recv` discards a message that it can't load for now

**Found by.** A model that fixed values, from the code. Another reproduced it.

**How it showed.** A rank sent an open ticket with an MPI call of its own, and both keepers were paused until they were expelled. `moorings_mpi_recv` gave `moorings_unavailable`. Once they were back, the same call gave the next message, and the first was never seen.

**A wrong guess.** A message from `moorings_mpi_send` did not show it. The receiver's node holds that ticket, so it loads with both keepers away. With the rank's own node, the arbiter, all others or all nodes paused, the call waited 66 s and then gave the right message.

**Cause.** The ticket was a local variable of the call. The fix of [bug 422](422-mpi-recv-interrupted.md) reached only Python.

**Fix.** As in Python, a ticket whose load fails for a passing reason stays for the next `recv` of that team that matches it. The list is the module's, since a team is `intent(in)` and may be copied. Trying again within the call would need no list, but would never return if the keepers were dead.

**Cost.** Each `recv` takes a mutex, which was not timed. `MPI_Iprobe` does not see a message that has been kept.

**Test.** `test_a_recv_that_fails_in_an_outage_has_taken_nothing` in `tests/languages/test_mpi.py`.
