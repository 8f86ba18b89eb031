# Bug 6173: the read of a small item waits for a whole repair

**Found by.** A model that tried the journal's admitted gaps on real nodes.

**How it shows.** A model's host has 240 MB in the store, on links of 40 Mbit/s, and loses power. A lookup answers after 2 s. Reads of its stream's items, of a few bytes each, take 9 to 30 s, though their other copies are at hand.

**Cause.** An owner confirms a load only once every keeper has this epoch's inventory, and a new keeper has that only with the group's bytes. [Only lookups are spared](../decisions/calls-beside-repairs.md), although a lent item is as safe from being freed.

**Not fixed.** The load of an item's own ticket should be spared too, and never an open ticket's, as [bug 6177](6177-a-loaded-ticket-is-open-again.md) shows. It changes a rule of listing, so it needs the model checks and the simulator, and was not built.

**Test.** `test_a_small_item_is_read_before_its_lost_hosts_values_are_repaired`, in `tests/tickets/test_loads_during_repairs.py`, is expected to fail. It measures time, so it is not strict.
