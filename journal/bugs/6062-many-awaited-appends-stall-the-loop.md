# Bug 6062: many awaited appends stall their event loop

**Found by.** A model that tested the clients.

**How it showed.** 20,000 appends under `gather` went at one in 2 s, and 200 idle tasks on one reader took a core.

**Cause.** Each waiter polled, and each poll counted all the callers ahead of it.

**Fix.** Callers stand in one line, and each wakes the next as it leaves. A wake-up alone was not enough, by reading: an event loop asks every paused call whether it is due each time its bell rings, which is the same square. So the bell now lists the tasks that have been woken, and the rest of the line is never asked. An `asyncio.Lock` in Python was the other choice, but it would have left threads polling, and split a call's timeout in two.

**Cost.** A `flush` now stands in line too, so later appends wait behind it.

**Figures.** These are from a very busy machine, so they are rough. 6,000 appends took 13.5 and 19.5 s in turn, and 12.9 and 25.0 s at once, run alternately. The finder's script added 10,908 of 20,000 in 40 s, where it had added 62 in two minutes. It put the time for all in turn at 29 s, so that run was 2.5 times slower than in turn.

**Tests.** `test_tasks_that_wait_for_their_turn_are_woken_once_and_in_order`, `test_a_task_that_gives_up_its_place_holds_up_no_other`, in `tests/streams/test_callers_at_once.py`.
