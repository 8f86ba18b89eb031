---
topic: Moving and keeping bytes
summary: "Telling one that has stopped from one that is slow."
---

# Going round the backup of a long put

## The problem

A put allowed its backup 0.1 s plus the time to send the value at 25 MB/s. That was wrong both ways. A paused backup held up 64 MB for 2.8 s, and
anything larger until it had [missed four renewals](../runs/bugs.md#a-long-put-waited-for-its-dead-backups-expulsion). And puts that shared a slow link took healthy backups for stuck, and sent their values twice.

## The options

Only the last was built.

| who judges | |
| --- | --- |
| The owner watches its bytes leave. | The first idea. It sees nothing before the backup has asked or after the last byte is in the socket, and a full socket takes more only in large steps. It must also tell a slow writer, or a pull that waits for its turn, from a stall. |
| The backup says that it is alive. | Needs nothing from the transport, but would go on saying so when no bytes could reach it. |
| **The backup says that it is pulling.** | It sees every read, and already hears from an owner that is waiting for its writer. |

For a value of 8 MiB or more, the backup sends `Pulling` every 100 ms, for as long as a pull began or heard from the owner in the last 2 s. The put goes round a backup that
has said neither that nor `Kept` for 400 ms, which outlasts one of TCP's retransmissions. The 2 s are for opening a connection through a full queue.
A backup that is slower than 5 MB/s is gone round all the same, or it would outlast the put's deadline. An owner that wakes from a pause of its own waits afresh. Shorter puts are as they were.

## What it gave

Three nodes on one 32-core machine, which other work shared. Each run had a new cluster, so all pages were fresh, and a third host checked every byte. The figures are the put's whole
wait in seconds. *Early* is when the backup had allocated a third of its pages, 0.1 to 0.3 s into the larger puts. *Late* is at 70% of the undisturbed time.

| | undisturbed | killed | paused |
| --- | --- | --- | --- |
| 64 MB, early, before | 0.08, 0.06, 0.08 | 0.11, 0.14, 0.08 | 2.87, 2.86, 2.86 |
| after | 0.09, 0.08, 0.09 | 0.09, 0.09, 0.08 | **0.48, 0.46, 0.48** |
| 1 GB, early, before | 1.00, 1.04, 1.22 | 1.19, 1.09, 0.99 | 5.74, 5.75, 5.65 |
| after | 1.02, 0.92, 1.02 | 1.07, 0.97, 1.09 | **1.01, 1.03, 1.34** |
| 2 GB, early, before | 2.06, 2.13, 2.08 | 2.10, 1.95, 2.37 | 6.40, 6.39, 6.53 |
| after | 2.15, 2.28, 2.08 | 2.56, 2.40, 2.39 | **2.22, 2.33, 2.03** |
| 1 GB, late, before | 0.95, 0.95, 0.93 | 1.43, 1.42, 1.39 | 5.60, 5.62, 5.59 |
| after | 1.11, 1.22, 0.94 | 1.76, 1.79, 1.56 | **1.85, 1.90, 1.84** |
| 2 GB, late, before | 1.99, 2.10, 2.18 | 2.97, 3.19, 3.25 | 7.54, 7.21, 7.52 |
| after | 1.89, 2.12, 2.29 | 2.84, 3.21, 3.25 | **2.82, 3.45, 3.54** |

Beyond the median undisturbed put, a pause added 2.8 to 5.4 s, and now adds up to 0.4 s if it is early. If it is late, it adds 0.7 to 0.8 s at 1 GB and 0.7 to 1.4 s at 2 GB. A kill was already noticed at once, and the rule for it
has not changed: it adds up to 0.4 s early, and up to 1.2 s late. What is left is sending the value again, which no quicker judgement can shorten. These puts take 1 to 2 s with no fault at all.

Wrong guess: that an early pause would add its 400 ms to every put. At 1 and 2 GB it mostly added nothing that we could see. The likely reason is that a second attempt is quicker than a first, since the writer is out of its way.

## Needless hedges

Four nodes shared one loopback device that was shaped to 43 MB/s, with a queue of up to 100 ms. Puts began 0.3 s apart, and each row is one run.

| | before | after |
| --- | --- | --- |
| one of 128 MB | 3.2 s, 1.00 times the bytes | 3.2 s, 1.00 |
| three of 64 MB | 5.3 s, 1.12 | 4.7 s, 1.00 |
| six of 48 MB | 11.3 s, 1.60 | 7.1 s, 1.00 |

Queues of 10 and 250 ms gave the same as the last column. With no shaping, and the whole cluster on two cores beside six busy loops, 12 puts of 128 MB at once, 100 of 16 MB and 2 of 900 MB each moved 1.00 times their bytes.

Lost packets and separate machines were not tried. A link whose round trip is over 400 ms would hedge every long put. The model checks' values are short, so they cover a hedge at any moment but not this rule's timing,
which is left to the simulator (`testing/sim/tests/long_puts.rs`, and any seed with large values) and `tests/puts/test_puts.py`.
