# Bug 365: a host that is cut off calls a new host's worker gone

**How it showed.** A host was cut off from the others and from the registry, and another host joined again meanwhile. A `send` to the id of a worker there waited for its `timeout`, and raised
`PeerGone: no node of this cluster has had that worker`. That worker was alive. It breaks promise P43: a program may give up a live worker. Nothing is lost, since the `send` has raised.

**Found by.** [The last check of every promise](promise-list.md#the-last-check), once under load.

**Cause.** A call that gives the id of a node which the view does not know waits for a newer view (`resolve_id` in `daemon/src/call_handler.rs`). When its time is up, `failures.rs` says `PeerGone`,
whether or not the node has read the registry since the call began. For `Call::Holder` it already says `Unavailable`. Under load the id had come through a file.

**Still open.** No fix has been tried. The call could raise `Unavailable` unless a sound registry has been read since it began.

**Test.** `test_a_host_that_is_cut_off_does_not_call_a_new_hosts_worker_gone` in `tests/test_restarting.py` is expected to fail. It passes if that host still has the registry.
