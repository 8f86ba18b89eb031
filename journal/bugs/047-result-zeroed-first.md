# Bug 47: in C, asking for `&m.tag` into `m` took any message

**How it showed.** `moorings_recv_from(worker, NULL, &m.tag, t, &m)` gave a message with another tag, and a
slab bounded by `array.layout.shape` came back empty. Both said `MOORINGS_OK`.

**Found by.** One of the reviews of f7ed91f.

**Cause.** Each call zeroed its result before it read its arguments. Fortran's `moorings_recv` and
`moorings_lookup` did likewise, as `intent(out)` frees a message's parts on entry.

**Fix.** The result is a raw pointer, and is written last: the answer, or zeros. In Fortran those two messages
are `intent(inout)`.

**Cost.** None. The header's declarations are the same.

**Test.** `test_an_argument_may_lie_in_the_result` in `tests/languages/test_c.py`, and
`test_a_message_can_be_replaced_by_the_one_that_it_names` in `tests/languages/test_fortran_arrays.py`.

**Attacked.** A second reader ran its tests and the script that first showed it, and read the Fortran side. Nothing else was tried.
