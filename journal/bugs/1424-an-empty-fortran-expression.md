# Bug 1424: Fortran refuses an empty expression

**How it showed.** `moorings_put` of `pack(a, a > 5)` with nothing selected, or of `2 * a(1:0)`, was refused, and so was such an array of handles in `moorings_send`.

**Found by.** A tester of the clients.

**Cause.** It is [bug 30](030-fortran-argument-forms.md)'s. gfortran gives an empty temporary the bounds `0:-1`, and an upper bound of -1 is its mark for an assumed-size array.

**Given up.** A C function printed what gfortran 12 passes for those two expressions, and for an `x(0:*)`. All had an address, offset 0, stride 1 and bounds `0:-1`. So it was in two dimensions. To take them for empty would silently save nothing of an `x(0:*)`. The error now says to assign the expression to an allocatable variable first, which works.

In `moorings_write_field` the refusal ends the writer on every rank, so a rank with an empty tile should skip the call.

**Test.** `test_an_empty_expression_can_be_put` in `tests/languages/test_fortran_arrays.py` is expected to fail.

**Attacked.** A tester printed the descriptors again with a program of its own, at `-O0` and `-O2`. Those of an empty `pack` and of `2 * a(1:0)` were the same as that of an `x(0:*)` in every word but the address, and so it was in two dimensions. It sees no fix left to try, and tried no other compiler.
