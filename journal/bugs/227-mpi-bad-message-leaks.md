# Bug 227: an MPI message that could not be read kept its values

**How it showed.** After `team.recv` or a collective raised `BadMessage`, the values stayed for as long as the rank's worker lived.

**Found by.** A tester of the clients.

**Cause.** Since bug 35, a load that fails spends nothing, and the team threw the ticket's bytes away.

**Fix.** The rank declines the ticket: it loads the handles, reads nothing, and lets them go. A cancel would end the other ranks' shares of a broadcast too. Fortran's module does the same.

**Cost.** A second load after such a failure. C and Fortran have one more call, `moorings_decline`, as the MPI module is built on the public ones.

**Test.** The scenes `unreadable` and `mixed` in `tests/languages/test_mpi.py`.

**Attacked.** A tester reran the first case and the scenes, and asked by reading whether `moorings_decline` is needed. It is, because of [bug 222](222-c-load-spends-ticket.md): the failed load was how an addressee in C or Fortran gave up its share, and a cancel ends everybody's.
