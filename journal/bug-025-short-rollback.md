# Bug 25: a rollback of under a second undid a publish, and nobody noticed

**How it showed.** etcd lost its last few writes. No node stalled, and a name that had been confirmed was `NotFound`.

**Cause.** Only the view and the leases show that the registry has gone back, and a lease moves once a second.

**Fix.** The publisher's node renews its lease between the commit and the confirmation, and reads the record after both. So it stalls if the commit is lost. It then tells the other
nodes, which consult it and stall too. After a failure of etcd, no node takes a name for unknown until every node has renewed its lease, or 8 s have passed.
A plain wait of 2 s was tried first, and the second test below failed with it once, on a loaded machine.

**Still open.** If the publisher's node dies or is cut off along with those writes, or a writer undoes them without any failure of etcd, a lookup can say `NotFound` until the nodes stall or someone restores.
No running node has then seen anything that the registry lacks, except the keepers, whom a lookup does not ask. `test_losing_the_moment_of_a_publish_and_its_node_makes_no_name_unknown` shows it.

**Cost.** A publish takes one more round of membership: two reads and a write, which concurrent publishes share. `NotFound`, `published` and `unpublish` wait about a second after a failure of etcd, or 8 s if a member is silent.

**Test.** `test_losing_only_the_moment_of_a_publish_stalls_every_node` and `test_a_lookup_that_waits_out_a_power_cut_of_etcd_gets_no_wrong_answer` in `tests/test_old_registry.py`.

**Attacked.** A second reader read the fix, ran its tests under load, and added the test of what is still open.
