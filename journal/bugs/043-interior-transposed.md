# Bug 43: the interior of a Fortran array reached Fortran transposed, on some hosts

**How it showed.** `put(handle[1:-1, 1:-1])` gave Fortran the tile or its transpose, by whether the host had
the whole value.

**Found by.** One of the reviews of f7ed91f.

**Cause.** There the part is a view with gaps, and every array with gaps was stored in C order. Elsewhere it
arrives contiguous, in Fortran order.

**Fix.** The order is chosen by the strides, whatever the gaps and directions. That includes a single row or
column, and arrays with gaps inside other values. A single row or column that NumPy cut with a step on its
axis of length 1 has strides that may say either; a handle's parts never do.

**Cost.** A part of a Fortran array that used to be stored in C order is now in Fortran order, so C and
Fortran see its indices the other way round, as on the other hosts.

**Test.** `test_a_part_is_stored_in_its_arrays_order_on_every_host` in `tests/values/test_random_arrays.py`, on a
host with the value and one without.

**Attacked.** A second reader put 1,500 random parts, with reversed axes and steps beyond the end, on four hosts. Each had one layout everywhere. A single row that NumPy itself cuts with a
step has no order to keep, and is stored alike on every host.
