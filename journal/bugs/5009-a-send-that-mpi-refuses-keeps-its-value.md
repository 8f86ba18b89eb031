# 5009: a send that MPI refuses keeps its value

**Found by** a model that gave `team.send` a tag that MPI does not allow.

**How it showed.** The send raised, and the value stayed until the receiver's worker closed.

**Cause.** The ticket is made before MPI is called, and has no deadline. Nobody cancelled it.

**Fix.** Whatever is raised between the making of the ticket and MPI's return cancels it, on a thread, where no signal can stop that. `isend` and `sendrecv` had the same leak, and so had the four collectives when MPI refused the communicator.
Fortran's send ignored MPI's error under `MPI_ERRORS_RETURN`, and reported success. It now cancels the ticket and refuses.

**Test.** The scenes `refused_by_mpi` and `mixed` of `tests/programs/ranks.py`, in `tests/languages/test_mpi.py`.
