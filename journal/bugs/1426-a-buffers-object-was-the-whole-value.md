# Bug 1426: the pickle manual's class with an out-of-band buffer was fetched with other bytes

**How it showed.** `ZeroCopyByteArray(b"abc")` came back 195 bytes long, with no fault and no error.

**Found by.** A tester of the clients.

**Cause.** That class rebuilds itself from `memoryview(buffer).obj`. The buffers were slices of one view, so that was the whole stored value, with its table of lengths and its pickle.

**Fix.** Each buffer is a view of a `Piece`, which exports only those bytes. Nothing is copied.

**Cost.** Two more small objects for each buffer in a fetched object. That was not timed.

**Test.** `test_the_object_behind_a_buffer_that_is_out_of_band_has_only_its_bytes` in `tests/values/test_values.py`.

**Attacked.** A tester reran the first script, and fetched empty buffers and a Fortran-ordered array beside such a class. An array and a buffer's object stayed right after their handle was dropped and more was put, and their memory came back once they were let go. The new test passed three times and fails on the older code.
