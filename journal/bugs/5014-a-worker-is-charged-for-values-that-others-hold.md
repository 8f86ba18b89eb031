# Bug 5014: a worker is charged for values that others hold

**Found by** a model that tried the settings of real sites, in a guest kernel.

**How it showed.** A node had a store of 1 GiB and no limit. A worker in a control group of 200 MiB put 8 MiB at a time, sent each to a reader outside that group, and dropped it. The kernel killed the worker, which never held more than one value.
With `--reserve 512MiB` it lived.

**Cause.** Linux charges a page of shared memory to whoever first touches it, until the page is freed. A worker brings in the pages of its own puts.

**Fix.** The node brings in the cold pages of a worker that may be under a limit of its own. It looks at the worker's control groups when that connects, and takes one that it can't see for limited.
Such a worker samples each piece with `mincore` before it writes, and asks for a cold one on a new connection to the node's socket. That is one hook, in `shm/arena.rs`, under puts, seals and loads alike.

| option | why not |
| --- | --- |
| The node brings in all of a put's room before it lends that. | Cold pages take [0.1 to 1.2 s for a GiB](../decisions/full-stores.md#cold-memory), and the copy and the backup would no longer overlap with them. A draft's room is punched and written again later, so it would be missed. |
| A call through the ring. | The loop would have to hand each to a thread, and the threads of one copy would share the outbox. |
| Do it for every worker. | Most share their node's limit, and would pay a connection for each cold piece for nothing. |

If the node does not answer within a second, the worker touches the pages itself. A worker that is moved to another group after it has connected is not noticed.

**Tests.** The bug's scene passes in Debian's 6.1 kernel under QEMU, where it failed before. CI has no control group to give, so `test_a_node_brings_in_the_pages_of_a_worker_in_another_container` in `tests/networks/test_kernels_and_networks.py` checks who maps the pages, and a test in `daemon/store/memory.rs` checks who counts as apart.
