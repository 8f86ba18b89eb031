# Bug 37: an interrupted `pickle.loads` expels its worker

**How it showed.** An object fetched its small handle in `__setstate__`, and the load of the next handle was interrupted. The node expelled the worker for garbage.

**Found by.** One of the reviews of f7ed91f.

**Cause.** The worker made the first ticket again from the listed handle, which it had swapped for a carried one.

**Fix.** The worker names no handle when it takes a load back. The node keeps a second set until [the load is settled](035-failed-load-spends-ticket.md), so it does not matter whether the program has carried or dropped its own.

**Cost.** None beyond that of bug 35.

**Test.** `test_an_interrupted_pickle_whose_earlier_handle_became_carried_expels_nobody` in `tests/tickets/test_interrupted_loads.py`.

**Attacked.** A second reader took back loads whose handles the program had dropped or loaded again, and no worker was expelled. The carried case was only rerun.
