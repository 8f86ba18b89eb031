# Bug 6063: the transpose of a component stores another component

**Found by.** A model that tested the clients.

**How it shows.** With gfortran 12, a put or a field of `transpose(cells%salt)` is confirmed, and readers get the transpose of `cells%temp`.

**Cause.** The compiler passes the descriptor of `cells` with its axes swapped, so the component's offset is gone before the module sees it.

**Fix.** It is refused, on every rank, with advice to put the expression in parentheses. The right address can't be had. So the transpose of a type's first component, which happened to be right, is refused too.

The descriptor still has the parent's element length, but it took four tries to see that:

| asked of the dummy | gives |
| --- | --- |
| `storage_size`, and `sizeof` over `size` | 8, the dummy's own |
| `elem_len`, once it is passed to a C function | 8, since the compiler fills that in from the dummy's type |
| **the same, by way of a procedure whose dummy is `type(*)`** | 16 |

Pointers to components, associate names and their transposes give 8 by that way too, and are right. Only rank 2 is checked, since only a transpose has the fault.

**Test.** `test_the_transpose_of_a_component_is_refused_or_right_and_never_another_component`, and the test after it, in `tests/languages/test_fortran_arrays.py`.
