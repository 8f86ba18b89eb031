---
topic: The protocol
summary: "Polling leases, and where 30 s really falls."
---

# Membership

A pause of 29 s must be survived and one of 33 s must not, nobody may be blamed for the judge's own pause or
the registry's, and a node must know, without asking, until when it can't have been expelled.

## Where 30 s really falls

A node renews once a second, so a pause of 29 s can leave a gap of 30 s. A limit of exactly 30 s would expel
it. A judge also looks once a second, and so starts counting up to a second late. With the limit at 30.5 s of
*observed* silence, the verdict comes 31 to 32 s after the last renewal. The node trusts its lease for 30 s from
before it last read the registry, which is always sooner. Workers are judged by the same code.

Time between two looks counts for at most three seconds, so a judge that was paused blames nobody. After a
failed round, or while most members are silent, everyone is left at least ten seconds to show a sign of life.

## Every node reads every lease

| option | reads a second, at 60 and 600 hosts | |
| --- | --- | --- |
| watch every lease | 3,600 and 360,000 events | needs a watch, which files on a shared disk lack |
| each node watches its successor | 60 and 600 | two neighbours that fall silent together are noticed late, past 33 s |
| **each node lists them all** | 3,600 and 360,000 keys, in 60 and 600 calls | needs only get, list and swap |

Sixty idle nodes cost 3.6% of one core on files, and 27% on etcd with etcd's own share ([measured](registry.md)).
At 600 hosts this is [what would break first](../decisions/simulation.md). The cure is the second option, with a full list
only while a successor is late.

## Wrong guesses

- **"The first renewal gives a lease."** A lease can be absent because it was cleared away after an
  expulsion. We saw that on paper, and the model check then found a second form of it, with a write that lands late.
- **"Nobody changes the view while the registry is down."** True only if it is down for everyone. Views now
  also pass from node to node ([bugs](../runs/bugs.md)).
