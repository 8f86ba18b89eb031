# Bug 1900: with no leader, a put can't go round three dead backups

**Fixed.** It cost time, and lost nothing.

## What happened

With no leader, [puts are to go on](../../docs/operations/cluster.md#voters-and-arbiters) until the lease ends. But a node has only three open groups, each with its
backup, and opening another takes an entry in the log. If those three backups are dead or silent, its puts raise `NotSaved` until the log is back,
however many other hosts are well.

That is likeliest when three of five voters die at once, which also stops the log.

## How we knew

`make audit AUDIT=voters-lost` killed three of seven hosts, twice, on `ebdde04a`. The judge found no cause for 17 puts that failed or took over 10 s.
The listings from just before show why it was these hosts and no others:

| dead | the hosts whose puts failed | their groups' backups |
| --- | --- | --- |
| 0, 1, 2 | 3 and 4 | 0, 1, 2 |
| 3, 4, 5 | 6 | 3, 4, 5 |

Their puts worked again as soon as `moorings recover` had returned.

## The fix

An owner [opens a group by itself](../decisions/opening-groups.md), and the log records it later.
