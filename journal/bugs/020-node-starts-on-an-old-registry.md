# Bug 20: a node that started on an old or empty registry answered and voted at once

**How it showed.** etcd came back from a backup, and a host restarted. Its node said `NotFound` of a checkpoint and called live workers dead.
With others it expelled the nodes that had rightly stalled. On an empty registry it founded a second cluster.

**Found by.** One of the reviews of f7ed91f.

**Cause.** A node knew that the registry had gone back only from what it had read itself, and a new process has read nothing.

**Fix.** `witnesses.rs`. A node asks other nodes what they have seen, and holds later reads to that as it does to its own memory. It asks
every member before it joins. A member asks any other whose lease stands still, long before it could expel it, so nodes that joined
while all witnesses were paused stall when those wake. A node keeps the members' addresses in a file beside its socket, and founds no cluster until all of them have
shown that their nodes have ended.

The file also has the last view's number and the count of the node's renewals. A successor that finds less in the registry waits for every host in the file, silent or not.

A host that is new, or has lost the file, joins if it can reach no witness, since it can't tell them from hosts that are gone. But it calls no name unknown or free until [a hearing](025-short-rollback.md) is conclusive.
It has no vote there beside a member that has been silent since before it joined. Expelling that does not help for published names, since its groups are then down.

Such a host may also give out again the id of a node or a group that only the silent ones know, so that a ticket from them seems to have ended.
So it says `HandleExpired` only after a hearing has had a quorum, and otherwise `Unavailable`. The numbers of workers and values start at random, so those did not collide.

**Given up.** On an *empty* registry, a host without the file founds a cluster, in which nothing is published. It has an empty registry, an empty disk and no address to ask, exactly as the first host of a new cluster has,
which must found one. `test_a_new_host_on_an_emptied_registry_calls_no_name_unknown` shows it. The running nodes stall, and lose nothing.

Also given up: on an old registry such a host expels the silent ones in the end, and their workers' names are then free. If they wake and find a fork, they stall, and their workers keep those names too.
In a second history the registry is sound and those hosts have lost power for good. The new host has the same registry, the same empty disk and the same silence, and must give the names out, or no worker could be restarted after a host's death.
`test_a_new_host_that_expels_a_silent_one_gives_no_name_out_twice` in `tests/test_unnoticed_rollbacks.py` shows it.

**Cost.** A join takes a handshake with each member and one more read. A silent member adds 1 s, or 3 s if most are silent. A node that starts on an old registry waits for the restore.
On a host that joined while others were away, a spent ticket takes a hearing, and gives `Unavailable` if they are a quorum.
A stall of one node now spreads to all. There is a new kind of connection, a new message, and the file `SOCKET.members`, which is written at each renewal. If a whole cluster starts again on an old or empty registry while one of its hosts is silent, the rest wait for it, or until the file is deleted.

**Test.** The tests of `tests/test_old_registry.py` in which a node restarts or a host is new, and `crates/protocol/tests/hosts/old_registry.rs`, which tries every choice of restarted and paused hosts among four. In `testing/sim/tests/rollbacks.rs` the simulator's registry goes back at random, and nodes restart on it, with and without their files. It has no restore, and never empties the registry.
`test_new_hosts_on_an_old_registry_misread_no_ticket` has the ticket, and `test_a_host_that_joins_beside_a_silent_one_knows_a_spent_ticket` bounds its cost.

**Checks replaced.** The case `is new` is replaced, as [the list of changes](../runs/test-changes.md) says. `start_and_pause` in `hosts/replacements.rs` now serves reads until the host asks to join, which takes two.

**Attacked.** A second reader restarted a node on an old registry while all the others were paused. It joined at once, and that is mended as above. Sixty nodes on an etcd of three were started at once,
and restarted whole three times, with no false stall, though on four cores their links timed out so often that `status` did too. Twenty were also restarted while each member of etcd was paused in turn. The change to `start_and_pause` was only read.
A tester reran the first cases on real nodes, and showed the ticket, and the worker's name. The tester agrees with what is given up: only a new step for operators, which founds a cluster, could tell the two starts apart.
Another saw the ticket's test fail without the quorum and pass with it, and otherwise only read that part.
