# Bug 3272: a ticket that has ended can be loaded again

**Found by.** A model that listed what the project's own records admit.

**How it shows.** A ticket of a carried handle is cancelled, and its value is freed. A load still gives a handle. The fine print admits it, and the same of any ticket that ended just before a recovery that lost entries.

**Cause.** Such a ticket has the value's bytes in it and holds nothing, so its load asks nobody.

**Given up.** Such a load gives the right bytes, and the reference allows an ended ticket to give valid handles. To refuse it, every such ticket would need a record on two hosts, and so a backup and a way to leak.

**Test.** `test_a_ticket_of_carried_handles_cannot_be_loaded_once_it_is_cancelled`, in `tests/tickets/test_unfinished_tickets.py`, is expected to fail. It has only the carried handle.
