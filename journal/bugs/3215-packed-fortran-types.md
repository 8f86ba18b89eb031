# Bug 3215: `-fpack-derived` changes what Fortran puts and sends

**How it showed.** A program was built by the guide's command, with that flag. Every call succeeded. Its `(6, 4)` array replaced a published checkpoint as an empty one of shape `(17179869184, 0)`, and its tag 7 arrived as 0.

**Found by.** A model that tested the clients and connectors.

**Cause.** gfortran packs `bind(c)` types too. `layout_t`, `tag_t`, `terms_t` and `box_t` rely on implicit padding, so the library reads their fields at other offsets.

**Fix.** `moorings_connect` looks at the size of one such type, and stops with a message that names the flag. Explicit padding would not do: `-Wpadded` shows that the compiler's own hidden fields are padded too.

**Test.** `test_packed_types_work_or_are_refused` in `tests/languages/test_fortran.py`.
