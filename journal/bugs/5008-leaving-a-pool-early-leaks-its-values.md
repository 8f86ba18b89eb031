# 5008: leaving a pool early leaks its values

**Found by** a model that wrote a search which stops at its first hit.

**How it showed.** The end of `with Pool()` terminates the children. Most of 40 values stayed for good, with no holder, after every worker had gone.

**Cause.** The pool pickles tasks far ahead, until its pipe is full, and each pickled handle is an open ticket.

| option | verdict |
| --- | --- |
| A deadline on a pool's tickets. | It would end the tickets of a task that only waits for long. |
| Read what is left in the pipe of tasks. | It misses a task that a child has read and not loaded. A spawned child spends its first second there, importing. |
| Remember every ticket until the pool ends. | A pool that runs for days would keep them all. |
| Remember a task's tickets until its result comes. | Chosen. |

**Fix.** `_unread.py` wraps what the pool calls as it ends, once a handle has gone through it. That spends the tickets of unanswered tasks, and loads the results that are left in the pipe. It waits up to 5 s for that, since the program may exit at once.
An executor that breaks spends the tickets of the tasks that it fails. Only tickets that `multiprocessing`'s own pickler made count, so one that the program made holds as ever.

**What is left.** The parent never learns of a result's ticket if the child is killed after making it and before writing all of the result. That is a pickle that was never finished, as in [bug 97](097-failed-pickle-leaks.md).
The same goes for results that are in the pipe of an executor as it breaks.
A child that has had no node for 10 s may pass its task's own ticket on to a queue. If the pool is terminated before that task returns, that ticket ends too, and its reader may get `HandleExpired`.

**Test.** `tests/pools/test_starts_and_ends.py`. Its first draft stalled each load of a task, to hold the child there. That stalled the parent too, since `terminate` unpickles tasks to empty the pipe.

## Since

The fix freed values early in two ways, which [bug 5311](5311-a-pools-end-frees-what-was-sent-elsewhere.md) ended. An executor that breaks now also reads its pipe of results.
A pool is only watched once a handle has passed through it, since Moorings has no other hook. If it ends before that, its unread results stay. That is counted with bug 97, and
`test_an_executor_that_breaks_before_its_first_handle_keeps_nothing` is expected to fail.
