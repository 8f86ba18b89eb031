# Bug 137: a sender that can't learn of a take-over still reached the old holder

**How it showed.** In mending [bug 50](050-name-during-a-cut.md). A worker's own node is paused, a name is taken over, and seconds later the worker sends to that name. The message goes to the old holder when the node wakes. A host that reaches neither the registry nor the new holder does the same.

**Found by.** The developer who mended bug 50.

**Cause.** A worker remembered a name until its node said otherwise, and `send` did not wait for the node.

**Fix.** Nodes and workers go by a remembered name only under a lease of one second (`name_lease.rs`). It runs from the start of the node's last look at a registry
that has not gone back. If that is half a second old, the node calls the roll: it gives every member something to acknowledge. Each announces its own workers' claims
on the same link, before their `connect` returns, so when all have answered, and none knows of a later view, the lease runs from the call. Once a member has gone, only a look at the registry renews it, since that member may have had a claim to announce.
It is written to a worker's session only after every notice is.
Past it, a call by name asks the node, which answers only under a lease that lasts beyond the question. That covers `send`, `recv(sender=name)`, `watch` and a ticket's `to`.

**Cost.** A call by name waits, or raises `Timeout` or `Unavailable`, once its node has been paused for between 0.6 and 1 s. So it does while the registry is out *and* a member is unheard,
even a dead one, which can't be expelled then. That narrows promise P78, by which messages go on for 30 s of an outage. It waits too if a member went after the node's last look at the registry, until the next.
With only the registry out it goes on, and calls by id never wait for this. A node that remembers a name reads the registry 2.5 more times a second
and wakes as often. Without the registry it sends each member two messages a second, and with a `--window` above half a second their answers come late, so calls by name may pause.
A call that must have its name confirmed may overrun its `timeout` by a further 0.1 s.
A named `connect` waits for one more turn of its node's loop.
A call by name reads the clock once more, which was not measured. The session's shared memory has a new field.

**Test.** In `tests/names/test_workers.py`, `test_a_sender_whose_node_is_paused_follows_a_take_over` and `test_a_sender_that_is_cut_off_from_all_news_of_a_take_over_waits_for_it`
fail without the fix. `test_sends_by_name_go_on_while_only_the_registry_is_out` guards the roll call.
In 90 s of cuts, a paused node and a lost registry under load, none of 952 messages to a contested name went to a replaced holder.

**Attacked.** A second reader broke it twice on real processes. A claimant's host that was expelled before it could announce dropped out of the roll call, so a sender without the registry
went on to the old holder. And `send(name, timeout=0)` raised `Timeout` just after all nodes had been suspended, as it had not before; it now gives the node 0.1 s, which a loaded host can still miss.
`test_a_take_over_is_not_missed_because_its_host_was_expelled_before_it_could_tell` and `test_a_send_that_may_not_wait_gives_its_node_a_moment_to_confirm_a_name` failed before these mends.
No `send` or `recv` by name with `timeout=0` failed in 332 rounds on one core shared with 24 busy loops, or in 5 s with etcd killed, under the usual window or one of 1.9 s on an otherwise idle cluster.

A third reader read these two mends, ran their tests on busy cores, and made no new attack.

An acknowledgement could still overtake a claim that waited in its node's inbox, behind more than one turn's work, since `connect` did not wait for that. Senders then switched late by as long as it waited.
`test_a_roll_call_does_not_overtake_a_claim_that_waits_in_its_nodes_inbox` forces that by slowing the node's loop alone. Its message went to the old holder a second after the take-over, and now does not.

A member that had yet to read of the caller's joining answered its roll call too, although it announces its claims only to members that it knows. Its answer now counts only once it names a view that has the caller,
and every frame names its sender's view. `a_member_that_does_not_know_of_the_caller_does_not_answer_its_roll_call`, in `crates/protocol/tests/hosts/links.rs`, fails without that.

A tester took a name over 60 times while two senders' nodes had lost the registry. Often one had just joined, or both were cut off from the new holder. A second later all 120 sends waited, and none went to the old holder.
The two races above were only read, and their tests run.
