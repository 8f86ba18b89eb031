# Bug 3216: `-fno-realloc-lhs` crashes the Fortran module

**How it showed.** A program was built by the guide's command, with that flag. It connected, put, published and sent, and ended with a segmentation fault. The guide rules out only `-fno-automatic`.

**Found by.** A model that tested the clients and connectors.

**Cause.** The module allocates by assignment, as in `to_c`, `pack_body`, `read_id` and `moorings_shape`.

**Fix.** `moorings_connect` finds the flag in `compiler_options()`, and stops with a message that names it. A trial assignment came first, but under `-fcheck=bounds` that stopped the program with the compiler's own message.

**Test.** `test_no_reallocation_on_assignment_works_or_is_refused` in `tests/languages/test_fortran.py`.
