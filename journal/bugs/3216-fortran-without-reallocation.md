# Bug 3216: `-fno-realloc-lhs` crashes the Fortran module

**How it showed.** A program was built by the guide's command, with that flag. It connected, put, published and sent, and ended with a segmentation fault. The guide rules out only `-fno-automatic`.

**Found by.** A model that tested the clients and connectors.

**Cause.** The module allocates by assignment, as in `to_c`, `pack_body`, `read_id` and `moorings_shape`.

**Fix.** Open.

**Test.** `test_no_reallocation_on_assignment_works_or_is_refused` in `tests/integrations/test_fortran_without_reallocation.py`, which is expected to fail.
