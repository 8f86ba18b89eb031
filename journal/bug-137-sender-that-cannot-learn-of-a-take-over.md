# Bug 137: a sender that can't learn of a take-over still reaches the old holder

**How it showed.** In mending [bug 50](bug-050-name-during-a-cut.md). A worker's own node is paused, a name is taken over, and seconds later the worker sends to that name. The message goes to the old holder when the node wakes. A host that reaches neither the registry nor the new holder does the same.

**Cause.** A worker remembers a name until its node says otherwise, and `send` does not wait for the node.

**Still open.** The cure would be a lease on remembered names, of a second, which the node renews with each read of the registry. Then a `send` by name would wait whenever the node or the registry does, and messages are promised to go on for 30 s without the registry. So the lease must also be renewed while every member is heard. That has not been tried.

**Test.** `test_a_sender_whose_node_is_paused_follows_a_take_over` in `tests/test_restarting.py` is expected to fail.
