---
topic: The protocol
summary: "Ticket calls and second deaths, before and after repairs began early."
---

# What a failed host costs

[`bench/recovery.py`](../../bench/recovery.py) runs six nodes on one 32-core machine, over loopback, with default settings and the
directory registry. Each host has put 1 GB in values of 4 MB, so it keeps about 2 GB. *Before* is 84e6679, and *after* has the
in-sync rules. Three runs of each, alternating.

**The machine was busy** with builds and tests, and with three of these series at once: its load average was 50 to 170.
The cluster itself had no load but these calls. Between separate machines the copying will take longer.

## Ticket calls

Two healthy hosts make, load and cancel open tickets for 40 s after a third fails. These are the longest waits in seconds, by
what the failed host was to the value. The first two columns have the longer of a plain ticket's and a container's.
The target is 5 s, plus the time to copy the group.

| fault | | owner | backup | neither, plain | neither, container | all its values copied |
| --- | --- | --- | --- | --- | --- | --- |
| killed | before | 31.4, 30.6, 31.6 | 31.4, 30.6, 31.6 | 0.02, 0.01, 0.02 | 31.4, 0.02, 31.6 | 31.2, 30.3, 31.4 |
| | after | 2.9, 4.1, 3.1 | 3.0, 4.2, 3.0 | 0.02, 0.05, 0.07 | 0.04, 0.05, 0.07 | 2.8, 4.0, 2.8 |
| paused | before | 30.8, 31.0, 31.5 | 30.8, 31.0, 31.5 | 0.01, 0.01, 0.01 | 30.8, 0.01, 0.02 | 31.2, 31.1, 33.4 |
| | after | 2.9, 3.4, 3.0 | 2.8, 3.4, 3.1 | 0.02, 0.08, 0.06 | 0.02, 0.07, 0.06 | 4.3, 4.3, 4.3 |
| cut off | before | failed | failed | 0.02, 0.03, 0.02 | failed | never |
| | after | 3.9, 3.7, 3.8 | 3.4, 3.3, 3.4 | 0.07, 0.02, 0.04 | 0.07, 0.01, 0.05 | 4.3, 4.3, 4.3 |

A host that is cut off still reaches the registry here, so it is never expelled, and before, the calls timed out after 60 s.
In those runs all bytes pass through relays in Python. The last column comes from `moorings ls`, which takes 2 s while a host is paused or cut off.

With 32 MB a host the waits were 2.2 to 2.5 s, in one run of each fault. So noticing takes most of the time, and copying 1 to 2 s.

## Two deaths

A host is killed, and 10 s later the one that shared the most values with it. Then every one of the 1,536 values is read and compared.

| | kept by both | lost |
| --- | --- | --- |
| before | 172, 170, 170 | 172, 170, 170 (11%) |
| after | 171, 172, 170 | 0, 0, 0 |

## A wrong guess

The benchmark first failed the fourth host, whichever that was, and two runs stopped for want of a value that it backed up.
Groups are made when hosts join, so the last to join can be nobody's backup. It now fails the host that backs up the most.

## A full host that could no longer fetch

A fetch may take a host a quarter beyond `--memory`, because a fetched copy can be evicted. But a newcomer that had
already fetched a value counted that copy as kept. On a full cluster, a reader's host filled that quarter with such
copies (80.5 MiB of 64), and every later fetch there timed out. A test of a full store showed it in 4 runs of 17.

Now a repair keeps a fetched copy only while all that the host keeps is within its capacity. Otherwise the copy is
discarded, and the repair waits for room like any other. The test then passed 12 runs of 12. Excusing kept copies from
the fetches' limit was not built: each repair would have raised that limit further.
