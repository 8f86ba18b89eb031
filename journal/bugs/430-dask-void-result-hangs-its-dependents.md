# Bug 430: a Dask result whose handle was void hung the tasks that needed it

**How it showed.** A worker's node restarted while a task that had made a handle still ran, or a task returned a handle that it had dropped. A task on another worker that needed the result stayed pending.

**Found by.** A tester of the clients.

**Cause.** Pickling such a handle raised, which is right for `submit` and `scatter`. But a worker's answer to `get_data` went the same way, and Dask asks again for ever.

**Fix.** Only a graph or a request raises, as its caller is there to be told. In an answer the handle becomes a `LostHandle`, whose use raises the reason.

At first every error did so, which was bug 565. A result that was copied while no backup could be made became a lasting `LostHandle`, and Dask then dropped the good copy as a spare. Now `NotSaved`, `StoreFull`, `Timeout` and `Unavailable` make the answer raise `ConnectionError` where it is loaded, so that Dask asks again. To raise them in the sender, as before, was tried: the dependent task then waited even after the node was back.

**Cost.** While a worker's node is away, the tasks that need its result wait, until the node is back or that Dask worker is restarted, and `result()` may raise `ConnectionError`. For a void handle, `result()` and `run` give a `LostHandle` where they raised Dask's `TypeError`.

**Test.** `test_a_result_whose_handle_is_void_fails_the_tasks_that_use_it` in `tests/with_dask/test_outages.py`. `test_a_dropped_handle_is_refused_when_it_is_scattered_or_published` guards the other half. For bug 565, `test_a_result_that_is_copied_while_no_backup_can_be_made_is_kept`.

**Attacked.** A tester reran the case, and saw its test fail without the fix. Results that are not carried were passed on rightly with the other node away for up to 50 s, and carried ones with a full store. But a carried result that was copied while no backup could be made became a lasting `LostHandle`, and Dask then dropped the good copy, where before the fix it had asked again: bug 565.

**Attacked again.** A tester kept the only backup host away, for up to 26 s, while Dask passed carried handles in a task's two inputs, `gather` (also direct), `run`, an exception, an event and a queue. The dependent task got both inputs right, where before the fixes it still waited 13 s after the host's restart. `gather` and `run` raised `ConnectionError`, the handle came once the host was back, and the client stayed usable. A handle in a task's exception, or in a queue's item, still becomes a `LostHandle` after a passing error, as it did before.
