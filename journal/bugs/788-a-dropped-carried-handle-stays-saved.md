# Bug 788: a carried handle that Dask had pickled kept its value after `drop`

**How it showed.** A carried handle was put on a queue, and dropped. Its value stayed stored after the item had been read and let go of.

**Found by.** A tester of the clients saw it once. A test for [bug 780](780-a-passing-fault-loses-a-queues-item.md) showed it every time.

**Cause.** Such a pickle saves the value anew, and that copy was held until the handle's object was collected. A variable that still referred to the dropped handle kept it.

**Fix.** A thread lets go of the copy once the handle has been dropped. So the pickle is good for as long as that of a handle that is not carried.

**Cost.** One thread in a process that has made such a pickle. It looks at each such handle once a second, while there are any.

**Test.** `test_a_carried_handle_that_dask_has_pickled_lets_go_when_it_is_dropped` in `tests/with_dask/test_tasks.py`.

**Attacked.** A tester saw the test fail without the fix. Thirty carried handles each went to a queue, a variable, a dataset, metadata, `scatter` and a task, and were dropped at once but kept in a list. All 180 reads three seconds later were right, and nothing was left.
