# Bug 3963: attaching again breaks Dask's broadcasts

**Found by.** A model that tested the fixes of values and Dask.

**How it shows.** The scheduler's plugin `moorings` is unregistered, and `attach` is called again. `client.run` then raises `TypeError`.

**Cause.** Dask does not stop a scheduler's plugin that it unregisters. So the first plugin's handlers stayed, and the second took them for Dask's own, whose arguments differ.
The first also heard of no task's end, and kept the values of results for good.

**Fix.** A scheduler has one such plugin for all its life, and `attach` registers that one again. While it is not registered, it compares its tables with the scheduler's each second.
To close it at its removal was rejected on paper: its tickets hold scattered values that Dask still has.
Its start now connects before it replaces any handler, since a start that failed there would have left them too.

**Cost.** One more request in `attach`.

**Test.** Both tests in `tests/with_dask/test_attaching.py` fail without the fix.
