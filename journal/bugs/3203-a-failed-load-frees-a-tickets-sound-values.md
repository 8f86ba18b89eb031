# Bug 3203: a failed load frees an open ticket's sound values

**How it showed.** An open ticket had the only handles of two values. Both keepers of one died. `loads` raised `ValueLost`, and the other value was freed, though neither of its keepers had any fault. An addressed ticket gave it. The fine print says that such a load ends the ticket. [Bug 815](815-a-lost-value-frees-the-rest-of-a-graph.md) was the same in Dask.

**Found by.** A model that tested messages, tickets and names under faults.

**Cause.** `loads` requires every outer value, so no call can get the sound one out. `TicketCalls::end` then withdraws the ticket, so that it does not hold for good what nobody can load.

**Fix.** A lost value fails a load only if it is the ticket's one handle. In any other ticket it fails its own fetch, as in a message or a plain pickle. A reusable ticket had kept its sound values out of reach in the same way.

**Test.** `test_a_ticket_with_a_lost_value_still_gives_its_sound_one`, in `tests/tickets/test_tickets_under_faults.py`. A test that asserted the freeing was replaced.
