# Bug 6066: one of a step's values hides the others from C and Fortran

**Found by.** A model that tested the clients and connectors.

**How it shows.** A Python team writes a day beside an array of depths, or beside one `np.float64` under two keys. A Fortran reader asks for the day, and gets `moorings_bad_message`. The reference gives that only for a value that only Python can read.

**Cause.** All of rank 0's values are one body, made in `crates/python/src/steps.rs`. The plain encoder gives up on the whole of it at any value that needs pickle, and at the second visit to a NumPy scalar or a long text. C's `find_value` can't look into a pickle.

**Not fixed.** Each value should be encoded apart. That changes the body of a step, which saves keep, so it needs a sample of the new format. It was not built.

**Test.** `test_fortran_reads_a_steps_number_whatever_is_beside_it`, in `tests/streams/test_steps_in_c_and_fortran.py`, is expected to fail.
