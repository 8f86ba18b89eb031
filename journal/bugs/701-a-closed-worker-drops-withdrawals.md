# Bug 701: a worker that was closed took its process's withdrawals with it

**How it showed.** A node was killed during `dumps`. The process's next worker was closed just as it took over the withdrawals, and a later one made none. The tickets held for good.

**Found by.** A tester of the core.

**Cause.** A worker passed its unanswered withdrawals on only if it had lost its node. Those of one that was closed were forgotten, though its node might never get them, fail them, or die. So were the cancels that `close` sends for tickets that are still being made.

**Fix.** However a worker ends, every withdrawal that has had no answer goes to the process's other workers, and so do those cancels. A second cancel does no harm, since no program may load such a ticket.

**Cost.** Some tickets are cancelled twice.

**Test.** `test_a_worker_that_is_closed_passes_on_the_withdrawals_that_its_node_has_not_made` in `tests/tickets/test_unfinished_tickets.py`.

**Attacked.** A tester reran the script that first showed it, which passes, and saw the four new test cases fail on the code before the fix. Workers were closed 2,831 times while other threads made and loaded tickets. All 18,521 tickets that `dumps` had returned could be loaded, the 2,828 whose first load the close had refused among them, and nothing stayed. No node died in that run.
