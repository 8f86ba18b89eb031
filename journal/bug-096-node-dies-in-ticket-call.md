# Bug 96: a node that dies in `dumps` or `loads` leaves a ticket for good

**How it showed.** A worker's node was restarted while `dumps` waited for a paused backup. `dumps` raised `Expelled`, and the value stayed for good.

**Cause.** Only the maker's node withdrew a ticket that no worker was given.

**Fix.** In part. An owner that still owes its answer to a `Save` when the asker is expelled ends that ticket in its group. No worker can have the bytes, since the call needed that answer, and the group has had no other owner since.

**Cost.** None.

**Test.** `an_owner_ends_a_ticket_that_it_never_confirmed_to_a_node_that_has_gone` in the protocol's traps. `test_a_ticket_is_ended_if_its_makers_node_dies_in_dumps` in `tests/test_unfinished_tickets.py` shows what remains, and is expected to fail.

**Still open.** An owner that has answered can't tell whether the answer arrived before the node died. If it did, the program may have sent the bytes on, and ending the ticket would free its values early. So the ticket stays in each
group that answered before the expulsion, or changed its owner, until `moorings cancel`.

A load leaves its open ticket too, if it returns and its node dies before the keepers have heard so. They can't tell that from a load that never returned, and open the ticket again, lest they [free its values early](bug-035-failed-load-spends-ticket.md).
Another load or a `cancel` ends it. `test_a_load_that_returned_has_spent_its_ticket_though_its_node_never_said_so` is expected to fail.

An addressed ticket stays too, at each addressee's node that had taken it, until that worker leaves or `moorings cancel`.

**Attacked.** A second reader read the fix, and made the expected failure strict, for open and addressed tickets: the call is held up until `ls` shows the ticket, and then its node is killed.
