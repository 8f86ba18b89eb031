# Bug 5014: a worker is charged for values that others hold

**Found by** a model that tried the settings of real sites, in a guest kernel.

**How it showed.** A node had a store of 1 GiB and no limit. A worker in a control group of 200 MiB put 8 MiB at a time, sent each to a reader outside that group, and dropped it. The kernel killed the worker, which never held more than one value.
With `--reserve 512MiB` it lived.

**Cause.** Linux charges a page of shared memory to whoever first touches it, until the page is freed. A worker brings in the pages of its own puts.

**Not fixed.** The node could bring in each put's pages before it gives the room. But cold pages are the dearest part of a put, at [0.1 to 1.2 s for a GiB](../decisions/full-stores.md#cold-memory), and every worker of the host would then wait for the node's threads.
Doing so only for a worker in another group is the design to try.

**Test.** There is none, since the scene needs a memory control group of its own. So it is among [the limits](../../docs/reference/limits.md#the-hosts-memory), and not the known issues, each of which has a test.
