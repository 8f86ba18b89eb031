# Bug 4163: a program that ends on a task's error leaves its tickets

**Found by.** A model that tested the fixes of the Python client. It is the rest of [bug 4023](4023-a-lost-argument-leaks-the-others.md).

**How it shows.** A pool's task has 200 sound handles and a dropped one. The program does not catch the error, and ends. About half of the values stay until `moorings cancel`. With one sound handle, 1 run of 32 left it.

**Promise broken.** A task that can't be sent for one handle frees its others.

**Cause.** `_abandon_the_message` in `_pools.py` gives the tickets to a daemon thread, which loads them one by one. Nothing waits for it at exit.

**Fix.** The error is raised only once that thread has tried each ticket, or after 5 s. There is no wait if the thread is already behind, so an outage does not delay each task.
A wait at exit was rejected on paper: the program's worker or its cluster may have ended by then.

Tickets that are unspent when the program ends, after a fault or beyond those 5 s, stay as any pickle does that is never loaded.

**Cost.** Such a task's error comes later, by the time that its tickets take to load.

**Test.** `test_a_program_that_ends_on_the_error_leaves_no_value` in `tests/pools/test_failed_tasks.py`.
