# Bug 853: the search of compressed data stopped the event loop, and inert containers were refused

**How it showed.** A process had made one inner pickle. An asyncio `put` of unrelated zlib data, a GiB when unpacked, then made another task's `recv(timeout=0.1)` take 2.7 s.
And an expired pickle raised `HandleExpired` in an `OrderedDict`, a `deque` or an array in a list, though it passed in a `dict`.

**Found by.** A tester of the last fixes of [bug 58](058-handle-in-an-inner-pickle.md), which caused both.

**Cause.** The search for cached pickles ran on the loop's thread. And every class was taken for code that might load such a pickle.

**Fix.** An asyncio `put`, `send`, `dumps` or `publish` that is still unpacking after 20 ms begins the search again on a thread of its own. The object is not pickled again, a `send` keeps its place in line, and a cancellation ends the search.
A compressed pickle is first unpacked in pieces too, so that the same holds for it.

`OrderedDict`, `defaultdict`, `Counter`, `deque` and contiguous arrays count as plain data. What is in them still counts if they are given to any other class.

**Cost.** A thread for each such search. A compressed pickle is unpacked twice. The first time counts against the `timeout`, as for other data, and nothing stops the second. Data that is not compressed is still searched on the loop, where it is pickled.

**Still open.** If the object also pickles a handle for itself in that call, the search stays on the loop, which waits as in [bug 433](433-inner-pickle-ignores-the-timeout.md).
That pickling has made tickets, which even a cancelled call must look for and end. That second search heeds no `timeout`, in a blocking call either. A thread could do it too, which has not been tried.

**Test.** In `tests/handoffs/test_nests.py`, `test_the_loop_runs_during_a_long_search_and_can_cancel_it` and the three after it. `test_the_loop_runs_during_the_search_of_an_object_that_pickles_a_handle` is expected to fail.

**Attacked.** A tester reran the case, and saw the tests of `put` and of inert containers fail without the fix. Of 60 concurrent sends by name and id, with long searches and 20 cancels, all 44 that returned came in order with their values, and nothing was left. Each of the four calls ended within 0.05 s of its timeout. A handle that another task drops during a long search now makes the call raise `HandleDropped`.
