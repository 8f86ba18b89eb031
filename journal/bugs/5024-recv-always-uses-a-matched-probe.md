# 5024: `team.recv` uses a matched probe when mpi4py is told not to

**Found by** a model that ran teams on an MPI whose `MPI_Mprobe` fails. Sites with such an MPI set `MPI4PY_RC_RECV_MPROBE=0`.

**How it showed.** `comm.recv` worked, and `team.recv` raised MPI's error.

**Fix.** `recv` follows that setting, and then probes and receives under a lock, as mpi4py does. The end of a `with` is a place where a signal's handler can run, so the message is now taken inside the `try` that keeps it for the next `recv`.
Fortran has no such setting, and is unchanged.

**Test.** `test_recv_needs_no_matched_probes_if_mpi4py_is_told_so` in `tests/languages/test_mpi.py`.
