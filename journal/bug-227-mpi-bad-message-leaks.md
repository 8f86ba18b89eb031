# Bug 227: an MPI message that could not be read kept its values

**How it showed.** After `team.recv` or a collective raised `BadMessage`, the values stayed for as long as the rank's worker lived.

**Found by.** A tester of the clients.

**Cause.** Since bug 35, a load that fails spends nothing, and the team threw the ticket's bytes away.

**Fix.** The rank declines the ticket: it loads the handles, reads nothing, and lets them go. A cancel would end the other ranks' shares of a broadcast too. Fortran's module does the same.

**Cost.** A second load after such a failure. C and Fortran have one more call, `moorings_decline`, as the MPI module is built on the public ones.

**Test.** The scenes `unreadable` and `mixed` in `tests/test_mpi.py`.
