# Bug 427: a Dask `scatter` with an item that can't be pickled left a ticket

**How it showed.** `client.scatter([handle, lock])` raised, and the handle's value stayed until `moorings cancel`. So did that of such a `publish_dataset`.

**Found by.** A tester of the clients.

**Cause.** Each item is pickled by itself, and the first had its open ticket before the second failed. The fix for [bug 233](233-dask-failed-scatter.md) noted tickets only for a direct scatter.

**Fix.** Every request notes its tickets, and spends them if it could not be sent or was refused. After a broken connection it may yet take effect, so they stay, except for a direct scatter as before.

**Cost.** None.

**Test.** `test_a_request_that_cannot_be_pickled_leaves_nothing` in `tests/with_dask/test_tasks.py`.

**Attacked.** A tester reran the case, and saw its test leave a value without the fix. Refused datasets, failing actor calls and puts to a full queue left nothing. A request that is cancelled while it is being sent was only read.
