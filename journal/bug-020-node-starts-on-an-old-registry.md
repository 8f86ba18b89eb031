# Bug 20: a node that started on an old or empty registry answered and voted at once

**How it showed.** etcd came back from a backup, and a host restarted. Its node said `NotFound` of a checkpoint and called live workers dead.
With others it expelled the nodes that had rightly stalled. On an empty registry it founded a second cluster.

**Cause.** A node knew that the registry had gone back only from what it had read itself, and a new process has read nothing.

**Fix.** `witnesses.rs`. A node asks other nodes what they have seen, and holds later reads to that as it does to its own memory. It asks
every member before it joins. A member asks any other whose lease stands still, long before it could expel it, so nodes that joined
while all witnesses were paused stall when those wake. A node keeps the members' addresses in a file beside its socket, and founds no cluster until all of them have
shown that their nodes have ended.

**What remains.** A node that can reach no witness still joins, since it can't tell that from hosts that are gone, and until one answers it may say `NotFound`.
If the witnesses stay silent until they are expelled, and the views have not forked, nobody stalls, and only a restore brings the names back.
A host that has lost the file founds a cluster on an empty registry.

**Cost.** A join takes a handshake with each member and one more read. A silent member adds 1 s, or 3 s if most are silent. A node that starts on an old registry waits for the restore.
A stall of one node now spreads to all. There is a new kind of connection, a new message, and the file `SOCKET.members`.

**Test.** The first two tests of `tests/test_old_registry.py`, and `crates/protocol/tests/hosts/old_registry.rs`, which tries every choice of restarted and paused hosts among four. The simulator's nodes consult each other too, but its registry never goes back.

**Checks replaced.** None, but `start_and_pause` in `hosts/replacements.rs` now serves reads until the host asks to join, which takes two.
