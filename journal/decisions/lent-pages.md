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

Two traps shaped it.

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
