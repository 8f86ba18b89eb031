# Bug 3101: a flushed message to a small host frees its values

**Found by.** A model that tested the path of the data.

**How it showed.** A message of 70 MiB with five handles went to a host with a store of 64 MiB. `send` and `flush` returned, the values were freed, and `recv` raised `StoreFull`.

**Cause.** The receiver's node stripped such a message, so that it would not hold up later ones, and told the sender nothing.

**Fix.** Each node's profile in the view has the size of its store. The sender's node refuses room for a body that the receiver's could never take, so `send` raises `StoreFull` while the caller has its handles. If a name passes to another host during the send, it is checked again. Stripping is removed.
Two other ways were weighed and not built. Failing the `flush` comes too late, since a sender may drop after `send`. Letting `recv` read the body from the sender in parts would leave a flushed message on its sender's host.

**Cost.** The wire's format and that between worker and node change. The error moves from `recv` to `send`.

**Test.** `test_a_body_that_its_receivers_store_cannot_take_is_refused_by_send`, in `tests/puts/test_waiting_for_room.py`. It replaces two tests that asserted the discarding.
