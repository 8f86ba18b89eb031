---
topic: The protocol
summary: "Seals, stalling in place of stopping, and restoring from what the nodes remember."
---

# Not trusting the registry

The nodes believed whatever the registry held, so a writer to etcd could put its own address in the view or point a name at
another worker. And a node that found the view or its own lease gone took the registry for untrustworthy and exited, with its values:
one unauthenticated delete stopped nine nodes of nine within 10 s. The options below were weighed on paper, and only the chosen
ones were built. They differ in what can go wrong, and not in speed: a seal is 32 bytes and one HMAC, on a thread of its own.

## The seal

An HMAC of the key and the value, after the value. Every node has the same secret, so signatures would add nothing. It has no nonce,
so a value always gives the same record, and compare-and-swap works on records as it did on values.

The key's name is not enough. A user's clusters may share one secret, and ids repeat between clusters: an earlier cluster's
`names/b` would be a genuine record that names some other worker of this one, and its mark on `leases/n2` would expel a healthy host.
So leases and names are sealed to the cluster's id, and everything to etcd's prefix. The view's seal also tells a starting node
that it has the wrong secret, which made the `fingerprint` record needless.

## What a node does about a bad read

| option | verdict |
| --- | --- |
| Exit, as before | Turns one delete into the loss of everything. |
| Write back what it remembers, by itself | A node that is behind can't know it. It would revive a view that others have moved on from, and perhaps its own ended membership. |
| Treat a forgery as absent, and overwrite it | Two founders with different secrets would overwrite each other. |
| **Treat the read as no answer** | Chosen. Outages were handled and model-checked already, and a stall is one more. |

Stalling only on the view and one's own lease, which is what was checked before, is not enough. Delete one lease, and its node
stalls alone, looks silent, and is expelled 30 s later. So every node watches every member's lease, and they stall together. One race
remains: a renewal that is undone before any other node has read it.

A read is two steps, and a member can be expelled and its lease cleared away between them. So a fault counts only when the next read, made
at once, shows the same one. The lease model checks that no honest run stalls.

Most stalls end when the registry catches up. Two views of one number are different: a later view may follow from either. A chain of hashes
would not tell, since a node that polls skips views. That stall ends only at a lease higher than the node ever asked for, which nobody but
`moorings restore` writes.

## Restoring

| option | verdict |
| --- | --- |
| From a backup of etcd | Always too old: leases change every second. |
| From one node's memory | It may be a view behind, and the next view would then have a number that is taken. |
| From a majority | A view is written by one node and read by the others in their own time, so a majority need not have seen it. |
| A new epoch that every node is told to enter | A second round of messages that can fail halfway, and a new idea in the protocol. |
| **The newest of what every member has seen** | Chosen. |

A view that no member has read has had no effect, so forgetting it is harmless. Nothing that is written is news, so the nodes need no
message and the protocol no new state. A silent member must be named as gone, and is marked as expelled before the view is written, so that the very next
view leaves it out. The view goes before the leases, or a node that is behind could find its lease and go on from an old view.

## What it shows, and what it does not

`tests/test_registry_tampering.py` alters, moves, replays and deletes records in a real etcd under real nodes. It waits until every lease has run out,
checks that nothing was written and no node has exited, restores, and checks every value and name. It replaces the test that expected the nodes to exit.

A seal can't show that a record is the latest to a node that has seen nothing newer, and whoever can write can undo a renewal. Closing
either would take agreement among the nodes themselves, which is what etcd is there to provide. The page on security leaves both to its access control.
The commands for that in the guide were tried by hand on one member of etcd 3.4.23, without the flags for peers.
