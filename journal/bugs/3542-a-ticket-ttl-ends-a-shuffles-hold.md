# Bug 3542: `--ticket-ttl` frees the values in a peer-to-peer shuffle

**Found by.** A model that tested the clients and connectors.

**How it showed.** With no fault, a peer-to-peer shuffle of handles in Dask takes longer than the nodes' `--ticket-ttl`. The values that it has moved are freed, and it fails. It passes if the nodes have no `--ticket-ttl`.

**Promise.** What a peer-to-peer shuffle moves stays alive until its last output is made. The manual advises `--ticket-ttl` against pickles that are never loaded, and does not say that it limits Dask.

**Cause.** `_shuffles.ticket_for` holds the shards by an open ticket with no `ttl`, which therefore gets the node's default.

**Fix.** [Named tickets](../decisions/what-dask-keeps.md) have no deadline.

**Test.** `test_a_shuffle_may_take_longer_than_the_ticket_ttl` in `tests/with_dask/test_shuffles.py`.
