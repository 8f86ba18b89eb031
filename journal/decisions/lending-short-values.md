---
topic: The exchange, and scale
summary: "Lending arrays of 256 KiB to 4 MiB takes a seventh off the nodes' CPU, once a receipt wakes nobody. The store makes it safe."
---

# Lending short values

## The problem

Ranks that step together leave no core to their node, so its CPU is on the exchange's path. Of 2.2 ms for an exchange of 1 MB, writing took 0.77, reading 0.31 and sums 0.11. The target for all of it was 1.4.
[Long values are lent](lent-pages.md) to the socket. A trial that lent short ones gained a tenth, but took no receipt. And a short value shares its huge page, part of which can't be punched while a socket refers to it.

## The limit

A C program sent 1 MiB that a third thread had just written, between two bound threads that had been asleep. The ways took turns, on a virtual AMD machine of 32 cores with AVX-512.
Each cell is the median CPU of sender and receiver together, in µs. The first two columns are different pairs of cores.

| | loopback | loopback | veth, MTU 1,500 | loopback, small pages |
| --- | --- | --- | --- | --- |
| `writev` for each piece, as it was | 330 | 289 | 297 | 311 |
| that, corked | 319 | 276 | 293 | |
| `sendfile` for each piece | 293 | 229 | 264 | 396 |
| **that, corked** | 252 | 204 | 265 | 360 |
| one `sendfile` for the value | 255 | 205 | 236 | |
| `vmsplice` and a pipe, for each piece | 242 | 200 | 252 | 292 |
| the same for the whole value | 226 | 192 | 222 | |

With 45 µs for the sum, and 1.67 transfers for an exchange, **the bytes need 0.4 to 0.5 ms, and lending can save only 0.15 to 0.2** where the caches are as warm as here. What is left is 17 packets and one copy.
A copying sender is slower than its reader, who therefore woke 3 to 5 times. A lending one is quicker, and the reader woke 1.2 times.

## The rule

| way to be safe | why not |
| --- | --- |
| Give each short value a huge page of its own | It doubles the room of 1 MB, and is eight times that of 256 KiB. |
| Keep an unreturned stretch out of use until its neighbours have gone | A neighbour may live for ever. |
| Give such room only to other arrays, which may travel in the clear too | A second kind of free room, in every part of the allocator. |
| Trust the socket's counts of unsent and unacknowledged bytes | They miss a receiver or a proxy on the same machine, and a queue behind a veth. |
| **Punch it, and look whether the file has lost the pages** | Chosen. |

The kernel already knows who refers to a page. To punch part of a huge one it must split it, which it does only if nobody else has it, and otherwise it just zeroes that part. `SEEK_DATA` then tells which happened. So:

- **A loan does not keep its value.** If a stretch is freed with loans out, the store waits up to 2 s for them. The bound is the store's, so it holds whatever a connection does, and the transport has no timer for it.
- **Then the stretch is punched, and its room counts as free.** Its addresses come back only where the file is seen to have lost the pages. Any others are tried again twice a second, and the whole huge page goes once no value lies in it.
- **Nobody waits for a receipt.** It counts the lent pieces that a connection has read, skipped ones too, and the channel sends and takes it by itself. So bundles and values that go unasked need nothing of their own.

The rule is the same for every size, so the ends of a long value are now lent too, and the test for whole huge pages is gone.

**What a paused or unreachable peer costs** is the memory of what was sent to it, and for a long value the room too, for 2 to 2.5 s after that is freed. For as long as a socket has the bytes, up to two huge pages at a value's ends then stay in the file uncounted, in place of the copy that the socket would have had.
A peer that wakes after that reads zeros or the old bytes. Zeros fail their sum, so it logs a warning and asks again.

**A short value's room counts as free at once,** and only its pages wait. At first it was counted until the receipt, which [stalled tight stores](../bugs/6462-a-lent-array-keeps-its-room-until-a-late-receipt.md).
So that the uncounted memory has a bound, at most a sixteenth of a store is out in short loans, and beyond that values are copied.

**A spoilt receipt** no longer ends lending. A needless retransmission [may still be in the source's queue](../runs/checking-lent-pages.md), so such a receipt ends no loan, but the next clean one covers them all.
With over 4 MiB waiting like that, a connection drops those loans and copies for 30 s. Between namespaces 0.4 to 0.8% of receipts were spoilt, no connection rested, and 4 or 5 values in 6,900 were punched. Behind a `tbf` of 10 Gbit/s there were two rests and 25 punches in one run.

## What each change gave

All timings are from before standing connections, whose receipts go at once and are read when a value is freed. Sixteen bound ranks on four hosts exchange 1 MiB with changing consumers. The variants took turns every eight steps within a run, without LTO, while others used the machine's other 16 cores. Each row adds to the last, and has three runs.

| | the nodes' CPU, ms | p50, ms |
| --- | --- | --- |
| copying | 1.87, 2.70, 3.20 | 3.75, 5.16, 6.38 |
| lending, with a receipt at once | 1.78, 2.43, 2.85 | 3.69, 5.07, 5.86 |
| the receipt waits for the next frame | 1.69, 2.34, 2.74 | 3.50, 5.06, 5.64 |
| **a value's pieces share packets** | 1.63, 2.28, 2.71 | 3.39, 4.63, 5.75 |

So the CPU is 13 to 16% less, and the median 10%. The p99 was 9 to 14% less in these runs, but is too noisy to claim.

**We had guessed that a receipt was nearly free.** Our first timing showed no gain at all, 2.09 against 2.13 ms, and its profile had the saving spent on waking the source to read 72 bytes.
A short value's receipt is now sent with `MSG_MORE`. It leaves with the next frame, or by the kernel's own timer after 0.2 s. One value in 25 is freed before that, and its pages are reused later by up to as much.

**A piece and its frame are just over four full packets,** so each took five. `TCP_CORK` is now on while another piece is ready. Without lending that gained no CPU.

All together, on other loads, one run each unless there are two figures:

| | CPU before | after | p50 before | after |
| --- | --- | --- | --- | --- |
| namespaces and a bridge, MTU 1,500 | 2.28 | 2.13 | 4.46 | 4.30 |
| the same, MTU 9,000 | 2.39 | 2.18 | 4.70 | 4.43 |
| MTU 1,500, and `tbf` at 25 Gbit/s | 3.29 | 3.05 | 6.73 | 6.46 |
| and at 10 Gbit/s | 4.53 | 4.15 | 9.48 | 9.12 |
| 256 KiB, with 3% stolen and with none | 1.70, 1.19 | 1.78, 1.12 | 3.92, 2.62 | 4.20, 2.54 |
| 512 KiB | 1.98 | 1.84 | 4.14 | 4.13 |
| 4 MiB | 6.26 | 4.78 | 10.35 | 8.47 |
| 1 MiB between two idle ranks | 1.22, 1.15, 0.98 | 1.15, 1.06, 0.93 | 1.34, 1.20, 1.02 | 1.37, 1.17, 1.01 |
| **stores of 250 MiB, which have only small pages** | 2.33 | 2.44 | 4.73 | 4.82 |

Between namespaces the gain is about half of loopback's. **With small pages there is none,** and perhaps a loss, as the C program foretold: a third variant of that run, which copied too, took 2.57. That is also the case of kernels before 6.1. No real card was timed.
At 16 MiB, which was lent already, sharing packets took the CPU from 16.0 to 15.2 ms.

`counts` with 12 hosts and 160 workers on 16 cores had a p99 of 31 and 64 ms when copying, and 33 and 40 when lending, in turn. Its memory gate passed each time.

## What lost

- **A low-water mark for the rest of a piece.** Behind a `tbf` of 10 Gbit/s the C program's reader woke 3.5 times in place of 8.9, for a fifth less CPU. The nodes' readers waited a third less often, and saved nothing: 4.15 against 4.16 ms, and 3.05 against 3.03 at 25 Gbit/s.
  On loopback it was 0 to 5%. It would also hide a slow link's progress from the puller. "Try a low-water mark for the rest of a piece" has it, and "Remove the low-water mark" follows that.
- **Socket buffers of 4 MiB from the start** changed nothing in the C program, and the nodes' sockets were limited by their windows for at most 1% of their busy time.
- **`vmsplice`** would save about 15 µs a megabyte more, and would make small pages gain too. It needs a pipe that is drained whenever the socket is full, and some containers forbid it. It was not built.
- **One `sendfile` for a value** needs all its frames first, and on loopback the cork gives the same.
- **Sums** are taken once, from the cache, at about 45 µs a megabyte. Nothing was left there.

## The tests

Each rule was taken out in turn, and `shm/tests/loans.rs`, `transport/tests/sockets/lending.rs` and two tests of standing connections were run. They use real sockets and a huge page with neighbours.

| taken out | tests that failed |
| --- | --- |
| the punch | 5 |
| looking whether the punch worked, so that the rule is the one for long values | 2 |
| the limit of 2 s | 1 |
| taking back the whole huge page | 1 |
| the check of a receipt's seal | 1 |
| sending receipts | 4 |

They passed twenty times on busy cores with delayed threads. Three records of clients' calls under 88 faults, two of them in small stores and the last after the fix of bug 6462, found nothing in 260,000 calls. Only a unit test covers spoilt receipts.

One new test failed at first, and showed that **a packet which has been read can still refer to its pages.** The kernel hands it back to the core that sent it, which frees it only with its next packet. That is why the whole huge page is taken back when it can be.

A piece that is copied under a sum has lost its tag, which covered no bytes, so that it is laid out like a lent one. The test of flipped bits had aimed at those tags, and now aims at the frames in their places.

## What stands in the way

**The target of 1.4 ms is missed by this change alone,** which gave 1.63 on the quietest run. The bytes are near their limit. In a profile, which slows the nodes by half or more, `sendfile`, reading and sums were 1.13 ms of 4.36, or a quarter, where the limit is 0.4 to 0.5 ms of 1.63.
The rest is the loop's own code and its spinning, small messages, and nine or ten wake-ups of a node's threads for each exchange.
