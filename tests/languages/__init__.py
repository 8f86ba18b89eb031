"""C, Fortran, MPI and other versions of Python."""
