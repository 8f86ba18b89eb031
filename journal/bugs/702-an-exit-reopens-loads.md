# Bug 702: a process that ended just after a long load opened its tickets again

**How it showed.** A forked child loaded a plain pickle of 30,000 handles, and ended. Thousands of their values stayed for good.

**Found by.** A tester of the core.

**Cause.** The requests that make loads final waited in the process when its ring was full, and died with it. The node took those loads back.

**Fix.** A worker that has to queue such a request also notes the load in the memory that it shares with its node, and clears the notes when the queue is empty. A node that sees a worker off keeps the loads that are noted there.
So a load that was kept is always in the ring or in the notes, and nothing waits, even for a node that is paused. The notes have room for a million runs of consecutive calls. Loads beyond that are only queued, as before.

**Cost.** Each worker and its node map 16 MiB more of addresses, which take memory only as they are used. That is version 19 of what they say.

**Test.** `test_a_load_that_returned_is_final_though_its_process_dies_with_a_full_ring` in `tests/tickets/test_tickets.py`.

**Attacked.** A tester reran the script that first showed it, which passes, and saw the new test fail on the code before the fix. A child loaded 40,000 handles, its node was paused as the load ended, and it was killed: nothing stayed, with or without another call between the loads. With 1,150,000 handles and a call between each two, which is beyond the notes, their value was still stored 40 s later. So the limit does break P5 and P50, in one run of eight minutes that was not repeated.
