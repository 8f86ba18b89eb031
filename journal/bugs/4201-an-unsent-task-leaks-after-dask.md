# 4201: an unsent task keeps its values in a process that has used Dask

**Found by** the whole suite, in which the tests of [bug 4023](4023-a-lost-argument-leaks-the-others.md) failed after any test of Dask in the same process.

**How it showed.** After `moorings.dask.attach`, a pool's task that could not be sent left the tickets of its other handles for good, as before that fix.

**Cause.** `attach` gives handles a reducer of its own. `tickets_in_message` took its frame for the program's code, which might catch the error, and so noted no ticket.

**Fixed.** It passes over that reducer too, which lets any error through.

**Test.** `test_so_they_are_in_a_process_that_has_used_dask`, in `tests/pools/test_lost_arguments.py`.
