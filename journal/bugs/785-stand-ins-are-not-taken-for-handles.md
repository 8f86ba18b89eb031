# Bug 785: a stand-in was not taken for its handle

**How it showed.** `fetch_many` and the asyncio fetches raised `TypeError` for a pool's stand-in, or a `LostHandle`. NumPy took a `LostHandle`, or a list of stand-ins for single elements, for true, and saw no mask through a stand-in.

**Found by.** A tester of the clients saw the first, and a developer the rest.

**Cause.** A stand-in passed on only a handle's public methods, and a few of its special ones.

**Fix.** Those calls ask a stand-in for its handle, and it answers NumPy as that would. One that has no handle raises the reason.

**Cost.** `if result:` and `print(result)` load a pool's stand-in, and raise if they can't. Its first use in an asyncio call blocks the loop while it loads.

**Test.** `test_a_stand_in_is_read_in_every_way_that_a_handle_is` in `tests/pools/test_pools.py`, and `test_a_result_whose_handle_is_void_fails_the_tasks_that_use_it` in `tests/with_dask/test_outages.py`.

**Attacked.** A tester saw both tests fail without the fix. A pool's stand-in raised `Unavailable` from `bool` while its node was away, and gave the right element to `bool`, `str` and `complex` afterwards. NumPy still raises `ValueError` when it wants text from one, as in `names[i] = result`, which works for a handle. And a `LostHandle` is still true, and prints as itself, where its handle would give its element (bug 850).
