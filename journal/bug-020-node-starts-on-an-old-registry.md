# Bug 20: a node that started on an old or empty registry answered and voted at once

**How it showed.** etcd came back from a backup, and a host restarted. Its node said `NotFound` of a checkpoint and called live workers dead.
With others it expelled the nodes that had rightly stalled. On an empty registry it founded a second cluster.

**Cause.** A node knew that the registry had gone back only from what it had read itself, and a new process has read nothing.

**Fix.** `witnesses.rs`. A node asks other nodes what they have seen, and holds later reads to that as it does to its own memory. It asks
every member before it joins. A member asks any other whose lease stands still, long before it could expel it, so nodes that joined
while all witnesses were paused stall when those wake. A node keeps the members' addresses in a file beside its socket, and founds no cluster until all of them have
shown that their nodes have ended.

The file also has the last view's number and the count of the node's renewals. A successor that finds less in the registry waits for every host in the file, silent or not.

**Still open.** A host that is new, has lost the file, or whose last node ended before the writes that were lost, joins if it can reach no witness, since it can't tell that from hosts that are gone.
Until one answers it may say `NotFound`. If they stay silent until they are expelled, and the views have not forked, nobody stalls, and only a restore brings the names back. On an empty registry
a host without the file founds a cluster. The only cure that we know is to let nobody join while any member is silent, which the promises forbid.
`test_a_node_that_restarts_on_it_waits_though_all_who_know_better_are_silent[is new]` shows it.

**Cost.** A join takes a handshake with each member and one more read. A silent member adds 1 s, or 3 s if most are silent. A node that starts on an old registry waits for the restore.
A stall of one node now spreads to all. There is a new kind of connection, a new message, and the file `SOCKET.members`, which is written at each renewal. If a whole cluster starts again on an old or empty registry while one of its hosts is silent, the rest wait for it, or until the file is deleted.

**Test.** The first four tests of `tests/test_old_registry.py`, and `crates/protocol/tests/hosts/old_registry.rs`, which tries every choice of restarted and paused hosts among four. The simulator's nodes consult each other too, but its registry never goes back.

**Checks replaced.** None, but `start_and_pause` in `hosts/replacements.rs` now serves reads until the host asks to join, which takes two.

**Attacked.** A second reader restarted a node on an old registry while all the others were paused. It joined at once, and that is mended as above. Sixty nodes on an etcd of three were started at once,
and restarted whole three times, with no false stall, though on four cores their links timed out so often that `status` did too. Twenty were also restarted while each member of etcd was paused in turn. The change to `start_and_pause` was only read.
