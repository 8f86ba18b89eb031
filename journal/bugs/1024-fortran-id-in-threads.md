# Bug 1024: in OpenMP threads, Fortran's `moorings_id` gave an id of the wrong length

**How it showed.** Three threads asked for ids of different lengths. About 30 in a million were cut short, or had a byte too many.

**Found by.** A tester of the clients.

**Cause.** gfortran keeps the length of a `character(:), allocatable` result in a static variable of the caller. `moorings_last_error` had such a result too.

**Fix.** Each result's length is now an expression, which is kept on the stack.

**Cost.** The C library has two more functions for that, `moorings_worker_id_length` and `moorings_value_id_length`. Compile the module again.

**Test.** `test_threads_do_not_share_the_length_of_an_id_or_an_error` in `tests/languages/test_fortran.py`. The race is rare, so it looks for the static variable in what the compiler makes.

**Attacked.** A tester reran the find: none of 6,000,000 ids was wrong. The new test passes, but was not run without the fix, and the rest of the change was only read.
