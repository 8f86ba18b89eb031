# Bug 895: a stand-in for a handle could be iterated over

**How it showed.** A handle to `np.array(3.5)` was scattered while the receiver's node was away. Afterwards its `sum` was 0, where a handle raises `TypeError`.

**Found by.** A tester of the clients.

**Cause.** The stand-in has `__getitem__`, so Python iterated by index until the first `IndexError`.

**Fix.** Neither Dask's stand-in nor a pool's can be iterated over. Its `str` was mended with [bug 850](850-a-lost-handle-is-true.md).

**Cost.** None.

**Test.** `test_a_late_handle_cannot_be_iterated_over` in `tests/with_dask/test_outages.py`.

**Attacked.** A tester's script fails on the code before the fix and passes on it: `sum` raises and `str` gives the element, as for a handle. The pool's stand-in was only read.
