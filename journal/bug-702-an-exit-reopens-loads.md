# Bug 702: a process that ended just after a long load opened its tickets again

**How it showed.** A forked child loaded a plain pickle of 30,000 handles, and ended. Thousands of their values stayed for good.

**Found by.** A tester of the core.

**Cause.** The requests that make loads final waited in the process when its ring was full, and died with it. The node took those loads back.

**Fix.** A worker that has to queue such a request also notes the load in the memory that it shares with its node, and clears the notes when the queue is empty. A node that sees a worker off keeps the loads that are noted there.
So a load that was kept is always in the ring or in the notes, and nothing waits, even for a node that is paused. The notes have room for a million runs of consecutive calls. Loads beyond that are only queued, as before.

**Cost.** Each worker and its node map 16 MiB more of addresses, which take memory only as they are used. That is version 19 of what they say.

**Test.** `test_a_load_that_returned_is_final_though_its_process_dies_with_a_full_ring` in `tests/test_tickets.py`.
