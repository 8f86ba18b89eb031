# Bug 786: a swapped array came back native from a message or a ticket

**How it showed.** A big-endian array of long doubles, or any big-endian array with gaps, had the right numbers and another dtype after `send` or `dumps`.

**Found by.** A tester of the clients.

**Cause.** NumPy's own pickle does that. [Bug 432](432-small-numpy-and-xarray.md) was mended only for the pickles of values.

**Fix.** The pickle of a message, a ticket or a published object restores the byte order too, and a hard mask.

**Cost.** None.

**Test.** `test_swapped_numbers_in_a_message_or_a_ticket_stay_swapped` in `tests/values/test_numpy.py`.

**Attacked.** A tester saw the new test and the changed one fail without the fix. Twelve kinds of array, among them masked, strided and timed ones, a matrix and a signalling NaN, kept their type, dtype, bytes and hard mask in a message. A swapped masked `float32` array's default fill value no longer compared equal to the sender's, which was not followed up. The old test took plain pickle's mistake for the right answer, and the new one is stricter.
