---
topic: The exchange, and scale
summary: "A second reading of those, and three faults with one cause."
---

# A second reading of unrecorded groups, keyed sums, the shelf and protection keys

We read four new designs for faults in ordinary use, and tried each suspicion with a protocol script or real nodes.

## Groups that are opened without the log

[The design](../decisions/opening-groups.md) keeps its values. Its three faults have one cause: a node takes "I have not heard of it" for "nobody has".

### Bug 2900: a load gave up on a live backup

The opener is restarted, and its join lands before the backup's request for the record. In a script, 100 ms was enough. In between, a load on any other host raised `Unavailable` at once, where promise 1 says that it works.

A load now waits for the record. If all who knew of the group are dead, it raises `Unavailable` only when its time is up, which is the cheaper mistake.
The rule is in the daemon, beside the others that make a call again in a later view. A `cancel` still raises at once, and takes effect with the record.

Our first test with real nodes passed without the fix, since a paused arbiter finds the request in its socket when it wakes. It needs a leader that has stepped down.

### Bug 2901: a ready line misses a group

One keeper is restarted, and the other is silent from before the log returns. The new node asks all who answer, none knows of the group, and it says that it is ready. The value has one copy.
For a recorded group it would wait. An operator who now restarts the silent node loses the value.

It could wait for every member that no leader has heard since the last outage. That would hold up each start after the death of a leader's host until its expulsion, so we did not try it. [The fix](../bugs/2901-a-ready-line-misses-a-group.md) waits for fewer.

### Bug 2902: a drained host becomes a backup

An owner is cut off while another host's drain finishes. It reaches that host before it reaches the log, opens a group with it, and its put is saved there. If the host is then stopped, the value has one copy until its repair.

[Since fixed](../bugs/2902-a-drained-host-becomes-a-backup.md): the drained host knows, and does not confirm the put. The window is short on real nodes, since that host also relays the log.

### What held

With nine real nodes, three backups killed and no leader, handles went by a fused send, a relay between workers that had been using datagrams, a container, addressed and open tickets, and a published name.
`ls` and `status` on a host that had not heard of the group showed its value. We then restarted the owner or the backup, and killed the other at the ready line. Every fetch was right, and all was freed.

`recover` kept such a value, with both keepers or either. With the owner dead it was not freed in 35 s. Nor was one in a recorded group: a change of owner waits for the silent hosts, as promise 5 says.

## Keyed sums

This was by reading alone, and found no fault.

- A key is random, and makes one tag, so the fixed nonce is safe. Key and tag travel only in frames, which are encrypted and counted. That binds a piece to its place.
- The key is used for any number of checks, but a forgery passes each with a chance of about 2^-114, and a failure ends the connection.
- A sum is kept only once its bytes have matched it, and only for exactly one piece of that copy. So a resumed pull or a part can't leave a wrong one.
- A run that is no whole piece has the connection's own seal. So does a piece with only a CRC. No key goes to a disk.

A spilled value keeps its sums in memory, at about 60 bytes for 256 KiB. That is over 200 MB for a terabyte, where it was 8.

## The shelf

No fault. We fetched shelved values while the node was killed, stopped, or killed with its janitor: each gave its bytes or `Expelled`. With the node paused, fetches ended with its lease.
A forked child was refused. Two hundred values of 20 MB that nobody fetched went through a store of 64 MB.

## Protection keys

Puts were right from four threads under 5,000 signals a second, in a forked child, under valgrind, and where `pkey_alloc` gives `EPERM` or `ENOSYS`. Two things are new for users:

- Pages that a worker has put, and has an array of, count twice in its resident size: 400 MB for 200.
- A filter that kills for an unlisted call kills the worker in `connect`. systemd's `SystemCallFilter=@system-service` lacks `@pkey`. We showed it with a filter of our own, not under systemd.

## Changed tests and oracles

| change | verdict |
| --- | --- |
| `Down` is excused for a group that the caller has not heard of, once its opener is gone (simulator and model) | **Wider than the limit that was written down.** It hid bug 2900. It stays, since the protocol still gives that answer, and a test with real nodes covers the wait. |
| `Behind` is excused for such a group | Right for one try. It would not notice a node that never asks, but a test with real nodes does. |
| No repair, retirement or cancel is demanded of a group that no running member has heard of | Rightly narrowed. It goes by what the nodes know, so catching one that forgets is left to the model's `ForgetOpenings`. |
| A silence counts while half of the members are heard; a joiner's may be the log's doing; a dead joiner is not judged by its successor's lease | Each agrees with promise 4. |
| A spare is no copy of a backup that has forgone the value | Rightly narrowed: it needs both. |
| The model compares stores, not node ids, and demands an owner for an unrecorded group | As strict, and stricter. |
| Two tests set their scenes again; a write is tried in place of reading permissions; spoiled copies are tried with each kind of sum | As strict, or stricter. |
| A stranded host's time counts from when it was stranded | It agrees with promise 4, by which its renewals do not save it. |
| The simulator's operator names a dead recoverer, and tells of a death again; its record allows for a second recovery | Rightly narrowed: only a process that has ended, and only straight after a recovery that lost entries. |
| The simulator's many hosts start together | A change of workload in a new test, whose assertions are the same. |
