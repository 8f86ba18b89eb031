# Bug 6072: a text that Fortran writes beside a step's fields is cut at a zero

**Found by.** A model that tested the clients.

**How it shows.** `moorings_write_value` of a text with a zero byte returns 0, and readers get only what came before that byte.

**Cause.** The module passed the text as a C string.

**Fix.** It crosses with its length. A text that is not UTF-8 is refused, as it was: giving Python `bytes` for some texts and `str` for others would surprise more. Messages, items and states already crossed with their lengths.

**Test.** `test_a_field_that_is_a_components_transpose_is_refused_and_a_text_keeps_its_zeros`, in `tests/languages/test_fortran_arrays.py`.
