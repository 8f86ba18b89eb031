# Bug 3217: C and Fortran discard a body of handles that Python has pickled

**How it showed.** A handle was unpickled while its keepers were paused. They came back, and it fetched rightly. It was then sent to a Fortran worker, flushed and dropped. Fortran discarded the message, with the value's last handle, as one that only Python can read. With no fault, so it does `(fields, fields)`, for a list of handles.

**Found by.** A model that tested the clients and connectors.

**Cause.** The direct encoder knows only the exact class `Handle`, so a stand-in sends the whole body to pickle, even once it has loaded. So does a list that is met twice. C reads no pickle.

**Fix.** The encoder loads a stand-in, and writes its handle.

A list or tuple that is met again is written as a new token, `Again`, with its number. Python gives one object for both. C gives its handles again, each a handle of its own, up to 4,194,304 repeats in a body.

**Cost.** One more token in plain bodies, and so in saves. No older token has changed. Encoding and decoding keep a reference to each list and tuple. That was not timed.

**Test.** `test_fortran_reads_a_handle_that_was_unpickled_during_a_pause` in `tests/languages/test_fortran.py`, and the tests after it.
