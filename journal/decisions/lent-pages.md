---
topic: The exchange, and scale
summary: "Lending with a receipt, sums in the copying threads, and huge pages that interrupt nobody."
---

# Lent pages, and cheaper cold ones

## The problem

[Full stores](full-stores.md) cost 3.5 CPU seconds for a GiB, and 16 MB took longer than MPI. New profiles on a 32-core AMD machine without AVX-512 or protection keys showed three costs, in thousandths of a core:

| | `bench full`, in a new virtual machine on a busy host | 16 MB back to back |
| --- | --- | --- |
| making huge pages | 6,700, a third of it interrupting other cores | 29 |
| the source's copy into the socket | 1,540 | 516 |
| keyed sums of long values | 880 | 627 |
| the puller's copy | 1,200 | 294 |
| the worker's `mprotect` | 390 | 93 |

**The roofline** there, in seconds for a GiB, from what each pass took alone in a later profile: the worker's copy 0.10, its sum 0.11, the check 0.09, and for each transfer 0.085 of TCP, 0.21 to copy out and 0.15 to sum.
That is 0.75 with one transfer. Random consumers need 1.86, which makes 1.13, before any cold page or 1 MB exchange.

## Lending, at the fourth try

It had [lost three times](one-sum.md#lending-pages-lost-a-third-time), for gaining little and being unsafe: a page that waits in a socket could be given to a pickle, which would then leave in the clear.

| way to be safe | why not |
| --- | --- |
| `MSG_ZEROCOPY`, whose notice comes from the kernel | Linux copies such pages on loopback, so we could not have measured it. Not built. |
| Reset the connection when the value is freed | The pages may be in a card's queue, or in a socket on the same machine. |
| Keep the room until the receipt, however late | A paused puller would break promise 5. |
| **Keep it for 5 s, and failing a receipt punch it out** | Chosen. The socket keeps the old pages, and the file gets new ones. |

Two traps shaped it. [Lending short values](lending-short-values.md) has since changed the answer to both.

- **The kernel can't punch part of a huge page that a socket has.** It zeroes that part and keeps the page, which the next value would then get. So only huge pages that lie wholly inside the value are lent, and its ends are copied. Values of up to 4 MiB are not lent at all.
- **A receipt does not cover a needless retransmission,** which may still be in the source's own queue. So it counts only if nothing was sent again since just before the reply's last piece.
  We took that for rare, and it is not. On four overloaded cores under `strace`, 125 of 462 replies had a segment sent again, probably as a probe for a late acknowledgement, so most values lost their pages.
  Now a connection whose receipt was spoilt copies from then on, which bounds the cost to one value. Loopback is exempt, since no packet leaves the machine. **So between busy real hosts lending may gain less than below;** we timed none.
  A further frame after the receipt, once acknowledged, would prove the queue empty anywhere. It was not built.

The safe way is the default: to drop a loan punches, and only ending it does not. The test holds a puller's stream, frees the value, fills its addresses with another, and records what comes.
With the punch left out, it found the other value's bytes in the recording. No test makes a retransmission wait in a queue.

## Huge pages that interrupt nobody

The kernel collapses only a stretch that has a page already, and we gave it one by touching it. That made a page table, and to take one away the kernel interrupts every core. `fallocate` gives the page without mapping it.
A C program made 512 MB huge on four threads of the quiet machine. CPU milliseconds, three runs each:

| pages for each call | touched first | `fallocate` first |
| --- | --- | --- |
| 1 | 107, 108, 105 | **77, 76, 77** |
| 4 to 8 | 102, 96, 96 | 71, 77, 65 |
| small pages, for scale | 496, 523, 533 | |

We had expected batches to matter most. They hardly do, so a long value still makes one page at a time.

## What each change gave

Clusters side by side that take turns, on the 32 quiet cores, with a steady neighbour. Each is the median wait in ms of a third of the run, until the consumer has summed the array. Each row adds to the one above, down to the bold one.

| | 16 MB | 128 MB |
| --- | --- | --- |
| before | 7.8, 7.6, 7.6 | 30.5, 31.0, 30.9 |
| one `mprotect` for a put, and no helper thread for a warm stripe | 7.9, 7.7, 7.5 | 28.5, 29.8, 29.6 |
| lent pages | 7.2, 7.5, 7.1 | 26.5, 25.7, 28.6 |
| **sums in the copying threads** | 7.1, 7.2, 6.9 | 24.6, 25.7, 26.1 |
| that, and freeing at once | 7.2, 7.4, 7.5 | 25.7, 25.9, 26.7 |
| that, and no limit on unsent bytes | 7.3, 7.3, 7.3 | 25.4, 26.3, 27.4 |
| that, and eight stripes at every size | 5.8, 5.6, 5.8 | 25.8, 27.7, 25.3 |
| lent pages, and the whole copy through the cache | 7.7, 7.3, 7.4 | 27.7, 26.8, 27.5 |

The consumer's sum is 1.3 and 8 ms of each. On four busy cores with AVX-512, the first four rows took 1.13, 1.02, 0.99 and 0.97 CPU seconds for a GiB at 16 MB, and 0.86, 0.82, 0.78 and 0.71 at 128 MB.

**The sums** [lost before](full-stores.md#what-lost), because the source still read every byte. They double the worker's own work, so it makes them only in a blocking put, with four cores or more, and if the array will go to a backup in the clear.

**Freeing at once gained nothing.** The trial let every drop of 4 MiB or more skip the window, up to 1,000 times a second. It had gained a fifth on a processor with 300 MB of cache, and this one has 32. So reusing the newest room was not built.

**Eight stripes gain a fifth at 16 MB, and were left out again.** They [slow a broadcast](page-tables.md) on a capped link by as much, and their gain seems to belong to loopback.
In a trace of one exchange, two pullers shared one core and a third shared its source's, each waiting up to 2 ms, while twenty cores were idle. The copy had ended after 3 ms of 7. So the copy and the transfer overlap already, and what is left is where the kernel wakes a thread.
A plain put can't overlap its reader, who has no handle until it ends.

**Faster sums without AVX-512** were looked for. Neither aws-lc 0.48 nor `polyval` 0.7 uses the 256-bit carry-less multiply, and we did not write our own.

## Beside MPI

`bench/compare/ratios.py` on four cores of a busy AMD machine, one build with and without all of the above, in turn. Medians in ms.

| | 16 MB | 256 MB |
| --- | --- | --- |
| MPI over TCP | 6.2, 6.6, 8.3 | 114, 111, 104 |
| before | 7.4, 9.7, 9.8 | 86, 109, 99 |
| after | 7.2, 7.1, 8.8 | 84, 75, 103 |
| after, over MPI | 1.07, where the target is 0.6 | 0.76, where it is 0.5 |

**Both are missed.** Those cores are saturated, and MPI was not timed on the quiet ones.

At other sizes, from each language to a Python reader and back, on the same four cores:

| | 2.7 MB | 7.1 MB | 43 MB | 300 MB |
| --- | --- | --- | --- | --- |
| Python | 6.4, 4.1, 3.9 | 5.5, 5.6, 6.4 | 25, 22, 21 | 118, 115, 134 |
| asyncio | 5.0, 4.8, 4.7 | 7.2, 5.9, 5.5 | 24, 26, 21 | 113, 114, 131 |
| C | 3.1, 3.2, 3.5 | 6.0, 5.1, 5.2 | 22, 20, 19 | 107, 111, 112 |
| Fortran | 3.9, 3.5, 2.8 | 6.8, 6.2, 5.5 | 20, 20, 23 | 112, 103, 119 |

With `--encrypt-values` nothing is lent or summed early. There 23 MB took 13.0, 13.1, 12.3 ms before and 12.0, 12.2, 11.4 after, and 100 MB took 35, 37, 36 and 36, 37, 35.

## Full stores, whose consumers are random

The load kept three copies of what was alive within 75% of the stores, which left them 60 to 63% full. It now allows 90%, but for the room that a huge value needs, and they are 66 to 74% full. So its figures do not compare with earlier ones.

On the quiet cores, for 16 s with one seed, one run each:

| | CPU s for a GiB | longest 1 MB wait, ms | 1.85 GB, ms |
| --- | --- | --- | --- |
| before | 5.58 | 67 | 1,337 |
| `fallocate` first, one `mprotect`, and no needless helper | 3.34 | 25 | 756 |
| and lent pages, and sums in the copying threads, under `perf` | 3.09 | 18 | 630 |

**The first row is no fair start.** It was the first run to touch that much of a new virtual machine's memory. So only the last step is a comparison, and **the target of about 2 is missed.**
On four busy cores with four nodes of 1 GiB, all the changes together showed no gain: 5.09, 3.91, 3.72 and 5.14 before, and 4.16, 4.96, 4.36 and 5.52 after.
That machine gives free memory back to its host, and making huge pages took 0.4 to 1.3 of its cores from run to run. All else took 2.5 cores before and 1.9 after, in one profile each.
Those runs also still lost pages to spoilt receipts, which they led us to. They were not repeated.

## A burst after a rest

A store kept one huge page ready for short values, which a burst outruns. Once it has grown by 32 MiB in half a second, it now brings in up to 16 MiB at a time, in one call. That is what [the earlier trial](full-stores.md#what-lost) left to try.
`burst` with 256 ranks on the quiet cores, with 11 s of rest before every other step. The p99 of each step in ms, in one run each:

| | after a rest | the step after that | the stores' growth in a rested step, MB |
| --- | --- | --- | --- |
| one page ready | 125, 108, 112 | 86, 92, 95 | 560 |
| more as it grows | 114, 95, 90 | 80, 79, 68 | 750 |

So both are a seventh quicker, and the ratio is about 1.2 in either. That trial began at once and went up to 32 MiB. We then made it more sparing, since a steady store should keep no more than before, and did not time it again.
The extra pages go back like any others, so promise 5 stands. A warm `burst` of 512 ranks took 1.8 times two transfers before this work, which does nothing for its small values.

`counts` was not compared with and without. It has no value that is lent, and meets only the way in which huge pages are made.
