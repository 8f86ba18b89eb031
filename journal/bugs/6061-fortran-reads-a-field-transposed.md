# Bug 6061: Fortran reads a step's field transposed

**Found by.** A model that tested the clients.

**How it shows.** A Python team writes a field in which one tile is empty or broadcast, or all are single columns. `moorings_read_field` gives the transpose, with `stat` 0. A global array of the same tiles is right.

**Cause.** A step took each tile's order from the function that says which way is quickest to read. That counts a stride of 0 as the fastest, and ignores axes of length 1. One tile's guess of Fortran order then turned the whole field.

**Fix.** A tile's order is decided by the put's own rule. A tile shows its order only if it has two axes that are longer than 1 and not broadcast, and the other tiles count only if the array has none that does.
Global arrays had the second mistake too, and share the new rule (`OrderVotes`). The put's rule alone passes the finder's three scenes, but not a stray column among C-order tiles, which the test adds.

**What is left.** A field that has only thin tiles still goes by their strides, as in [bug 3729](../../docs/reference/known-issues.md#numpy-does-not-record-the-order-of-a-single-row).

**Test.** `test_fortran_reads_a_field_in_its_models_order_however_it_is_tiled`, in `tests/languages/test_fortran_arrays.py`, has 60 seeded tilings.
