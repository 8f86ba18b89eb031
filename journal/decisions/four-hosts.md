---
topic: Moving and keeping bytes
summary: "Stores that were full, a backlog that stopped everyone, and bytes that went twice."
---

# Four hosts, and one of them silent

With a host killed or paused at full load, no exchange between the others should wait over 1 s. Sixty hosts met that. Four did not: 10.6 s beside a pause of 20 s on one machine, and 11 s
beside a loss [on separate ones](../runs/separate-machines.md#the-second-round), where we also sent 17% more bytes than 84e6679. We knew the cause of none of these.

Our list of suspects had the limit of 128 MiB on waiting messages, holds that can't be covered, and repairs in the node's loop. **We saw no sign of any of those.** What settled it was a log of every call that took over 250 ms,
with its kind, host and time, beside each store's use every 2 s. A build that was not kept counted bytes by kind, and timed the loop's turns. [The runs](../../bench/results/machines/four-hosts.txt) are all listed.

| seen | cause | now |
| --- | --- | --- |
| 10.6 s on one machine | The stores were full. | **Still so,** with the benchmark's 4 GB a node. The node says why. |
| 11 s on separate machines | Most likely one worker that was behind its schedule, as it is with no fault. | Still so. The benchmark says why. |
| Every sender stopped for up to 2.5 s when the host returned. | A link lost its allowance at once. | Mended. |
| The host that returned was silent for up to 40 s more. | Work that grew with the square of the backlog. | Mended. |
| 17% more bytes, and 28% in these runs | Values that were sent ahead and thrown away. | Mended. |

## The load does not fit

The slow calls were puts, on one host at a time, from the moment that its store reached 4,096 MiB. The benchmark gives each node that much, which on sixty is 240 GB.

| MiB | |
| --- | --- |
| 30,000 live values, twice each, which after the repair lie on three hosts | 8,700 |
| 20 s of the others' puts, since nearly every value is sent to some worker on the paused host | 1,700 |
| 20 s of their timed exchanges that go to or through it | 1,400 |
| **needed,** before rounding to pages, carried copies and the burst of puts from the host that returns | **11,800** |
| three stores | 12,288 |

The second and third rows are the third promise: nothing is freed while a message with its handle is on its way. Then it feeds itself, since a worker that waits in a put drops nothing.

| option | worst wait | |
| --- | --- | --- |
| As it is | 4.6 to 17.9 s | |
| Even backups (see below) | 2.3 to 5.2 s | Built as a switch. It still does not fit. A fourth run, on a machine with no CPU to spare, took 13.6 s. |
| Repairs stop short of a full store while the keeper may yet return | not built | A killed host looks the same for 30 s. That would buy time with saved data. |
| Puts go beyond `--memory` while a host is silent | not built | That room is what lets a full host fetch, and so let go. And the limit is the operator's. |
| 8 GB a node | 0.4 and 0.6 s; 1.09 s on a busy machine | Two runs on a smaller machine that had no CPU to spare took 10 and 16 s, for the next section's reason. |

So we changed no rule, and did not raise the benchmark's default. What was wrong was that nothing said so: a put that gets its room within 20 s raises nothing, and the guide to sizing left this term out.
The node now logs a put that has waited 1 s, and names the silent host. The benchmark prints its fullest store.

**Left:** the stores were uneven before any fault, with 1,400 MiB on one host and 3,200 on another, so the fullest filled up to 8 s sooner than it had to. Puts [shun](slow-hosts.md) a backup that has stalled, and when all are busy all stall,
so puts crowd onto whichever did so longest ago. With shunning switched off, they lay between 2,200 and 2,600. But shunning is what goes round a host that loses packets, and we had no time to measure a rule that does both.

## One worker that can't keep up

On separate machines with 16 GiB each, the worst wait was 9.5 s, while no call had taken over 2.6. So we ran it **with no fault, and the worst wait was 17.6 s, and 17.2 s on 84e6679.**

Zipf's law gives one worker 60 puts a second, and the next 30, which each makes one after another. On full links a put takes about 40 ms, so they fall ever further behind. An exchange is timed from its scheduled start,
and two of 1,600 had the first of them for their producer. A fault hides that worker, which is on the host that is struck, but not the second and third.

The benchmark counts this rightly: a program that puts so would wait so. It now says how many exchanges started late, and whose. We can't show that this was the 11 s of the earlier run, whose links were slower still and which kept no such record.
[Repairs that all started at once](../runs/bugs.md) may have had a part in it too.

## When the host returns

**Every sender stopped.** A link to a silent peer may keep 128 MiB more than the usual 4. It lost that at the first acknowledgement, with 20 s of messages still in it, so all 250 workers of a host were throttled until it had drained.

| option | |
| --- | --- |
| Keep the allowance until the backlog is under the usual limit | A steady flood would keep it for good, with seconds of queue in front of the bookkeeping. |
| Let the limit follow the backlog down | Senders would take all the room that is made, so the same. |
| **Give up one byte of it for every two that are acknowledged** | Chosen, and the only one built. Senders get half the link, and the backlog drains whatever they do. |

On the separate machines, no `send` on a sound host has since taken 250 ms. In those runs the allowance also began at the first doubt, after 1 s and not 2.
We took that back: a `send` that was waiting then went to the dead host, and not to the worker that claimed its name a moment later, and `tests/names/test_workers.py` failed. At full load on four hosts a link takes about 3 s to fill, so 2 s is soon enough.

**Then the host fell silent again.** The first run with that cure had 258 timeouts, and links that stalled every 2 s for 35 s. We took it for acknowledgements stuck behind the backlog, and nearly changed the link for that. But the returned node had written
nothing at all for 18 s: it was in one turn. Its workers had woken with 20 s of messages to send, and filled its links. Each frame on a full link looked through all the throttled pairs of workers, of which two hosts have 62,500, for any that could go on. None can, while it is full.
With the search switched back on, that node was silent for 20 s in one stretch, which is near to being expelled. Without it, its longest turn was 1 s.

## The bytes

One run of 20 s with its set-up, on four machines, in MiB:

| | before | with a budget |
| --- | --- | --- |
| values that arrived, as backups or fetched | 13,503 | 13,373 |
| **sent ahead, and thrown away** | **5,002** | **227** |
| other bytes of values: lost races, cancelled hedges, and what lay unread | 332 | 74 |
| trials | 46 | 50 |
| links | 801 | 805 |
| all that the machines sent, with the floor, in MB | 25,647 | 20,010 |
| the same for 84e6679 | | 20,004 |

We had suspected hedges and trials. But a short put is [sent ahead](../superseded/sending-ahead.md) to its backup, on the connection where the source expects the request. When pulls between two hosts overlap, the request comes on another, or
another request comes first. **Seven bytes in ten that went ahead were sent twice.** Among sixty hosts pulls seldom overlap, which is why it was not seen there.

| option | |
| --- | --- |
| Never send ahead | The same bytes as with a budget, in one run. But every put between quiet hosts would pay a round trip. |
| A connection for nothing else | No wrong guesses, but more sockets, and a backup that has no room would block it. Not built. |
| Only while the pair has no other pull | The source can't see a request that is on its way. Not built. |
| **A budget** | Chosen. For each peer, wrong guesses may waste 8 MiB, and a 64th of what is put. Right ones cost nothing, so quiet hosts go on as before. |

After a busy spell, it takes up to 64 puts of one size to a backup before that size goes ahead again.

## Afterwards

Four machines of 8 cores and 16 GiB a node, at full load, on links that it nearly fills. Worst waits, in ms:

| | exchanges | plain sockets |
| --- | --- | --- |
| a pause of 20 s, before | 9,499 | 1,760 |
| now | 537, 609, **1,448** | 606, 571, 889 |
| a kill, now | **2,399, 5,300** | 1,093, not known |

**So the target is met in two runs of five.** Six exchanges of 3,350 took over 1 s. Four were scheduled before the fault, one at the same moment, and one during it by a worker that had been late before it too.

A host that returns to a long backlog sees no acknowledgement until it has read it all, since those travel in order with the messages. So it may reconnect once or twice, and send its own backlog again. We left that.
