# Bug 6223: a `map` with a buffer loses the handles that it was given

**Found by.** A model that tested the clients and connectors.

**How it shows.** In Python 3.14, a program calls `executor.map(f, handles, buffersize=2)` with a list, and drops the handles. The first three tasks work, and the fourth raises `HandleDropped`. `Pool.imap`, which is as lazy, holds the same list.

**Cause.** The rest of the list waits in the generator that `map` returns. `_pools/_waiting.py` does not look there, so the spares of the dropped handles are swept.

**Not fixed.** It was left for worse bugs, and no fix was tried. That generator belongs to the program, and no executor refers to it, so the search has nowhere to start. An exception in the guide may be all that can be done.

**Test.** `test_a_map_with_a_buffer_holds_all_of_its_list`, in `tests/pools/test_pools.py`, is expected to fail.
