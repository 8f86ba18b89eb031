# Bug 365: a host that is cut off calls a new host's worker gone

**How it showed.** A host was cut off from the others and from the registry, and another host joined again meanwhile. A `send` to the id of a worker there waited for its `timeout`, and raised
`PeerGone: no node of this cluster has had that worker`. That worker was alive. It breaks promise P43: a program may give up a live worker. Nothing is lost, since the `send` has raised.

**Found by.** [The check of every promise](../runs/earlier-promise-checks.md) on 39e0266, once under load.

**Cause.** A call that gives the id of a node which the view does not know waits for a newer view (`resolve_id` in `daemon/src/workers/call_handler.rs`). When its time was up, `failures.rs` said `PeerGone`,
whether or not the node had read the registry since the call began. For `Call::Holder` it already said `Unavailable`. Under load the id had come through a file.

**Fix.** The call raises `PeerGone` only if, since it began, the node has read a sound registry, and every member has then answered with no later view (`daemon/src/absence.rs`). Otherwise it raises `Unavailable`.
The members are asked because a registry that has gone back looks sound to a host that is cut off. For the same reason, no keeper may have been absent since before this node joined.

**Cost.** An id that no node ever had gives `Unavailable`, and not `PeerGone`, while a host or the registry is silent, or if the `timeout` is too short to hear them.

**Test.** `test_a_host_that_is_cut_off_does_not_call_a_new_hosts_worker_gone` and `test_a_worker_of_no_host_is_called_gone_only_if_every_host_has_been_heard`, in `tests/names/test_workers.py`, fail without the fix.

**Attacked.** A tester sent to, and made tickets for, a live worker of a host that the sender's node had not heard of: without the registry, with every other host paused, and after a rollback that hid the join. Each call worked or timed out. An id that no node ever had gave `PeerGone` in a healthy cluster and after a death, and `Timeout` without the registry. The new tests were not run without the fix.
