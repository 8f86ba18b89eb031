# Bug 180: closing a worker in the middle of `dumps` leaves a ticket for good

**How it showed.** One thread closed a worker while another made tickets. `dumps` raised `Refused`, and in one or two closings of ten its ticket stayed in force, though nobody had the bytes. Closing in the middle of `loads` left nothing.

**Found by.** One of the reviews of f7ed91f suspected it, and a developer showed it.

**Cause.** The node made the ticket just before it read of the closing. The call saw the closing first, and could no longer send its withdrawal.

**Fix.** A worker that leaves first cancels the tickets that it is making. A `dumps` that it overtakes raises, even if the answer has come.

**Cost.** `dumps` copies its ticket's list of handles once more.

**Test.** `test_a_worker_that_is_closed_in_dumps_leaves_no_ticket_but_those_it_gave` in `tests/tickets/test_unfinished_tickets.py` closes 100 workers. It does not force the race, and failed without the fix for both kinds of ticket.

**Attacked.** A second reader closed 60 workers, each while three threads made tickets. Every ticket that had been given could be loaded, and no other was left.
