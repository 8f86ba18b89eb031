# Bug 1104: a shuffle's ticket stays if its worker is killed while the scheduler's node is down

**How it showed.** The scheduler's node was dead, and a Dask worker was killed just after it had made a ticket for a batch of shards. The rechunk ended well, but that batch's values stayed until `moorings cancel`.

**Found by.** Reading the fix of [bug 425](425-dask-shuffle-leaves-tickets.md), of which it is what is left.

**Cause.** When the scheduler can't make the ticket, `hold` in `python/moorings/dask/_shuffles.py` makes it and then tells the scheduler. In between, only that worker knows of it.

**Still open.** No fix was tried. To wait for the scheduler's node would stop shuffles that now go on without it, and a ticket that ends with its maker lost data (bug 562). It needs a ticket that can be named before it is made.

**Test.** `test_nor_does_one_that_is_killed_while_the_schedulers_node_is_down` in `tests/with_dask/test_tasks.py` is expected to fail.

**Since.** [The Dask adapter's last rules](../decisions/dask-stops-growing.md) says what became of this, and of its tests.
