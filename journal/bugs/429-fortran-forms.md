# Bug 429: three things that a Fortran program got wrong

**How it showed.** An empty draft, `create((3, 0), order="F")`, had the shape `(0, 3)` in Fortran. `moorings_mpi_bcast(team, 0, m, m%handles, m%text)` read freed memory. A fetch into an OpenMP `private` pointer was refused as "of rank 0".

**Found by.** A tester of the clients.

**Cause.** A draft's order was guessed from its strides, and an empty array's say nothing. The broadcast's `message` was `intent(out)`. gfortran 12 fills in a pointer's rank for an assumed-rank argument only if its address is null, so an undefined one has any rank.

**Fix.** A draft has the order that it was given. `message` is `intent(inout)`, and is replaced last.

**Cost.** None.

**Given up.** The undefined pointer. The error and the guide say to nullify it. The wrong rank is written by the caller's compiler, before any code of ours runs. Both ways round that were tried with gfortran 12, on a small module with the same interface, and each broke programs that work now.

- With `bind(c)` the caller passes the declared rank, and the fetch succeeds. But it then never fills in the pointer's own rank and type, even for one that was declared with `=> null()`. `cshift(p, 1)` of a fetched array stopped the program with "Argument 'DIM' is out of range".
- With a procedure for each rank, a program that passes on an assumed-rank pointer of its own no longer compiles. Keeping the assumed-rank procedure beside them is refused as ambiguous.

**Test.** `test_an_empty_draft_in_fortran_order_keeps_its_shape` and the expected failure `test_a_fetch_takes_a_pointer_that_is_undefined` in `tests/languages/test_fortran_arrays.py`, and `test_a_fortran_broadcast_in_place` in `tests/languages/test_mpi.py`.

**Attacked.** A tester reran the case, of which only the undefined pointer still fails, and saw both tests fail without the fix. Drafts of eight shapes in both orders, with empty and single axes, read rightly in Python. The Fortran change was otherwise only read.

**Attacked again.** A tester read the two attempts on the undefined pointer, and did not repeat them. Both are real, each breaks programs that work, and what is left is an error, not a wrong answer. No other fix was seen.
