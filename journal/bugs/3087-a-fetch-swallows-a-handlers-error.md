# Bug 3087: a fetch swallows a signal handler's exception

**Found by.** A model that tested the Python client.

**How it shows.** A SIGTERM whose handler raises `RuntimeError` comes while such an object is unpickled. The fetch returns, and the program never learns that it was told to stop.

**Cause.** `unpack_pickle`, in `python/moorings/_values.py`, takes the error for a write to a read-only array. It unpickles again with copies, and forgets the first error.

**Fix.** Before it tries again, it looks for a handler's frame in the traceback, as a team's calls did already. That is now in `_signals.py`.

**Test.** `test_a_handlers_runtime_error_in_a_fetch_is_not_taken_for_a_write`, in `tests/fetches/test_fetches.py`.
