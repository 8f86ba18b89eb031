---
topic: Knowing that it works
summary: "Ten runs under faults, with steady consumers and streams, and no breach."
---

# The promises, after pushes and learned backups

A model that wrote none of the code recorded what clients sent and got back under faults, and checked that against the promises. It saw no loss, wrong answer or leak.
The numbers of promises are [the earlier check's](promise-verdicts.md). *Held* means that it saw no breach, and not that it tried every clause.

## The record

Real nodes ran in network namespaces on five cores of a busy machine, with one client process a host. Unless the table says otherwise, there were six hosts of 400 MiB, `--expel-after 8`, and two rounds of 45 to 70 s.
After each round it healed all, fetched all that was held, and dropped it. Every run is here, and none was repeated.

The load is [the earlier one](promises-after-safe-mail.md), with two additions. Each client sends plain puts of 4 KB to 4 MiB to one steady consumer, to two in turn, or to any. From seed 55916 on, each also writes a stream and reads another's.

| seed | commit | setting | faults | at once | calls | objections |
| --- | --- | --- | --- | --- | --- | --- |
| 55911 | 0ba1ba9a | | 30 of any kind | 2 | 102,137 | 0 |
| 55912 | 1ba306af | 32 MiB, `--encrypt-values` | 35 of any kind | 2 | 78,581 | 0 |
| 55913 | 1ba306af | | 20: deaths, pauses and cuts | 1 | 110,077 | 0 |
| 55914 | 1ba306af | 3 racks, 3 copies | 47, with two deaths at once | 2 | 114,621 | 0 |
| 55915 | 1ba306af | 32 MiB, spilling, 200 Mbit/s | 33 of any kind | 2 | 84,138 | 0 |
| 55916 | 1ba306af | | 34 of any kind | 2 | 128,808 | 0 |
| 55917 | 5338224e | 32 MiB | 53 of any kind | 3 | 76,015 | 1 |
| 55918 | 5338224e | 8 hosts | 35, with deaths 10 s apart | 1 | 200,164 | 0 |
| 55919 | 5338224e | the default 30 s, one round | 4 cuts and pauses of 49 s | 1 | 209,710 | 0 |
| 55920 | a5fd7822 | after the testers' fixes | 32: deaths, drains, pauses and cuts | 2 | 119,793 | 1 |

**Both objections are the load's doing.** A `writer` was refused because another worker had taken its name, and the checker allows no such refusal. The record shows that one had:
after a host's expulsion or restart, a client's old thread and its new one both connected under that name. The refusal is the promised answer. The checker was left as it is.

Backups were learned. With one steady consumer, 400 MiB and two copies, that host kept 52 to 88% of the values, where chance gives a fifth or less.
Pushes were not counted, but they show in the times. In those runs, a fetch of 32 to 260 KB that came 8 ms after its message to a host that was no keeper took 0.3 to 0.4 ms at the median. One of 16 to 32 KB, which is never pushed, took 0.8 to 3.1.

| promise | verdict | evidence |
| --- | --- | --- |
| R1, R11: a put survives a keeper | held | 170,167 puts, and no `ValueLost`. All of 404 statuses counted nothing as lost. |
| R2: exact bytes | held | 187,891 reads were compared. |
| R3, R31: nothing is freed early | held | 6,005 held values were stored, and 7,105 loads of tickets held. |
| R4, R51: expulsion | held | 2,004 uses of old handles raised `Expelled`, and each of 307 expulsions had a cause. |
| R5, R57: memory comes back | held | All was freed within 15 s in 19 audits, and the system had it back in all 10 runs. |
| R9, R10, R20: waits end, and errors have causes | held | 733,466 timeouts were kept. Of 14,005 errors, only the two above were of a kind that no fault causes. |
| R24 to R26: once, in order, and flushed | held | 311,590 messages had no repeat or gap, and all 158,156 flushed ones arrived. |
| A message is safe at once, and before a `publish` or `dumps` | held | All of 8,259 and of 112,537 arrived. Most had arrived long before their senders went. |
| R36 to R41: names | held | 6,957 checks of linearizability, and 525 of fencing. |
| R47, R52, R76: backups and hosts come back | held | 19 audits, and 69 restarts. |
| R68: a finished save loads | held | 143 loads. |
| Streams 1 to 4, 6 and 7 | held | All 45,853 confirmed items were read, in order and within `keep`. Each of 149 readers began from the last `done`. |

The checker caught all of 19 errors that were planted in the record of 55916. Its rules for safe messages and for streams are new, and nobody else has read them.

## Has a promise narrowed?

Since 1e54caf3, one sentence of [the promises](../../docs/reference/promises.md) has changed. A call with no timeout now fails after 45 s *with no progress*, so a slow one waits where it used to fail.
Promise 1 has the same words, but [two deaths at once](../../docs/operations/failures.md#when-two-hosts-die-at-once), which it never covered, are now likelier to lose something.

## Not checked

Streams 5 and 8, shared cursors and teams' writers. That a message to a silent host is safe within 3 s. Recovery, arbiters, damaged spills, C, Fortran and the full size.
