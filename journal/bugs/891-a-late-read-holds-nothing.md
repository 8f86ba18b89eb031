# Bug 891: a read of a Dask variable, dataset or metadata returned a stand-in that held nothing

**How it showed.** The read returned while the reader's node was away, and the item was then replaced. Once the node was back, `fetch` raised `HandleExpired`.

**Found by.** A tester of the clients.

**Cause.** The reader told the scheduler that it had read the answer, though it had no hold of its own yet. Only a queue's `get` checked for that.

**Fix.** All four kinds of read raise the reason, if it may pass. These three take nothing, so they can simply be made again.

**Cost.** Such a read raises while the reader's node is away.

**Test.** `test_a_read_raises_while_its_readers_node_is_away` in `tests/with_dask/test_outages.py`.

**Attacked.** A tester's script fails on the code before the fix and passes on it, and reads of metadata and of a dataset now raise too. Of 150 items taken from a queue through five kills of the reader's node, all came once and in order; one raised `Expelled` when it was used, as a handle does whose node has died.
