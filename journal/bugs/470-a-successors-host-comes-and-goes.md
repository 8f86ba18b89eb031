# Bug 470: a replaced worker was never told, if its successor's host came and went unseen

**How it showed.** A worker's node was paused. Another host joined, a worker there took the name over, and that host left. The old worker said for good that it had the name, though it could not publish.

**Found by.** Reading, while mending [bug 335](335-restore-without-a-successor-that-left.md).

**Cause.** A node checked its workers' names only when a member of its last view had gone ([bug 201](201-replaced-worker-is-never-told.md)). This host was in none of its views.

**Fix.** It checks them whenever a view shows that more nodes have gone.

**Cost.** None.

**Test.** `test_a_worker_learns_that_it_was_replaced_on_a_host_that_came_and_went` in `tests/test_restore_races.py`.

**Attacked.** A tester reran its test, which fails on the code before the fix, and otherwise only read the change. The count of departures never falls, so no host can come and go between two views without raising it.
