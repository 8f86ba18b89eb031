# Bug 5104: lookups wait for a whole host's repair, and raise

**How it showed.** One of five half-full hosts lost power, on links of 40 Mbit/s. Lookups of names of 40 KB waited their turn in its repair, and raised after 45 s.

**Cause.** A lookup is answered once every keeper has this epoch's inventory, so a silent one must first be replaced. The newcomer did not know which groups calls were waiting for, and the calls did not know that it was copying.

**Fixed.** The caller's host tells the newcomer, which pulls that group first, and says while it moves. None of the 160 lookups raises now.
They were not yet as quick as was promised: that was [bug 5353](5353-an-awaited-repair-shares-its-links.md).

**Tests.** `test_a_ticket_waits_for_a_repair_that_is_moving_and_a_lookup_for_none`, in `tests/fetches/test_slow_links.py`, and `a_ticket_waits_for_the_repair_of_its_own_group_and_no_other`, in `testing/sim/tests/busy_links.rs`.
