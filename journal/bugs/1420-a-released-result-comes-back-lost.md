# Bug 1420: a Dask result that was released on its way became a lasting `LostHandle`

**How it showed.** A result with a carried handle was on its way between two workers. The client let go of the futures, and submitted the same tasks again.
Every task on the receiver that used the result then raised `HandleExpired`. With a result of 200 MB that happened in 96 of 204 rounds, with no fault.

**Found by.** A tester of the clients.

**Cause.** The answer's ticket holds nothing, and the sender let go of the saved copy when Dask released the result. Dask then resumed the old transfer for the new task.
The receiver took `HandleExpired` for a lasting reason, so it kept a `LostHandle` as a good copy.

**Fix.** A worker that finds an expired ticket in an answer asks again. The reason lasts only if it gets that ticket in answer to a request that it made after it knew, so it does not ask for ever.
To have the sender hold on instead would not do if that died after the release.

**Cost.** Such a result is sent twice. A process remembers each ticket that it has found expired in this way, which is a few hundred bytes.

**Test.** `test_a_result_that_is_released_on_its_way_and_made_again_is_right` in `tests/with_dask/test_results.py`.

**Attacked.** A tester reran both first cases, which passed: 3 rounds with pauses, and 119 without a fault. They passed too with the copying of bug 1425's fix switched off. That copying hides this bug, so the test passes without this fix while it is there; with both reverted, the test and the first case fail. Killing the sender was not tried.
