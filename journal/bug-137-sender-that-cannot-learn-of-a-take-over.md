# Bug 137: a sender that can't learn of a take-over still reached the old holder

**How it showed.** In mending [bug 50](bug-050-name-during-a-cut.md). A worker's own node is paused, a name is taken over, and seconds later the worker sends to that name. The message goes to the old holder when the node wakes. A host that reaches neither the registry nor the new holder does the same.

**Cause.** A worker remembered a name until its node said otherwise, and `send` did not wait for the node.

**Fix.** Nodes and workers go by a remembered name only under a lease of one second (`name_lease.rs`). It runs from the start of the node's last look at a registry
that has not gone back. If that is half a second old, the node calls the roll: it gives every member something to acknowledge. Each announces its own workers' claims
on the same link, so when all have answered, and none knows of a later view, the lease runs from the call. It is written to a worker's session only after every notice is.
Past it, a call by name asks the node, which answers only under a lease that lasts beyond the question. That covers `send`, `recv(sender=name)`, `watch` and a ticket's `to`.

**Cost.** A call by name waits, or raises `Timeout` or `Unavailable`, once its node has been paused for between 0.6 and 1 s. So it does while the registry is out *and* a member is unheard,
even a dead one, which can't be expelled then. With only the registry out it goes on, and calls by id never wait for this. A node that remembers a name reads the registry 2.5 more times a second
and wakes as often. Without the registry it sends each member two messages a second, and with a `--window` above half a second their answers come late, so calls by name pause.
A call by name reads the clock once more, which was not measured. The session's shared memory has a new field.

**Test.** In `tests/test_restarting.py`, `test_a_sender_whose_node_is_paused_follows_a_take_over` and `test_a_sender_that_is_cut_off_from_all_news_of_a_take_over_waits_for_it`
fail without the fix. `test_sends_by_name_go_on_while_only_the_registry_is_out` guards the roll call.
In 90 s of cuts, a paused node and a lost registry under load, none of 952 messages to a contested name went to a replaced holder. No second reader has attacked it yet.
