# Bug 890: data that is scattered to a host whose node is away leaves a ticket if that Dask worker ends

**How it showed.** A node died, and `client.scatter(handle)` landed on its Dask worker. That worker was restarted before the node was back. The value stayed until `moorings cancel`.

**Found by.** A tester of the clients.

**Cause.** The data's open ticket holds the value until the receiver can ([bug 722](722-a-passing-fault-at-the-reader-lasts.md)). Only the receiver knows that it has yet to be cancelled. The same goes for a reader that is killed while it unpickles.

**Still open.** Untried: the scheduler could keep such tickets, and cancel them once their receiver has gone. A direct scatter would have to tell it of them. To cancel them when the key is forgotten would be early for a task that has kept the stand-in.

**Test.** `test_a_worker_that_is_killed_while_its_node_is_away_leaves_nothing` in `tests/with_dask/test_outages.py` is expected to fail.

**Since.** [The Dask adapter's last rules](../decisions/dask-stops-growing.md) says what became of this, and of its tests.
