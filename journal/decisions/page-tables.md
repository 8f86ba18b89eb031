---
topic: The exchange, and scale
summary: "A protection key in place of `mprotect`, huge pages, and eight stripes."
---

# Page tables, and long values

## The problem

A fused 128 MB took 46 ms where a C prototype took 32 on the same eight cores. Two causes showed.

**The copying threads queued for the process's lock on its mappings.** Each piece of 2 MiB was made writable, brought in, and closed again. In a trace of 16 MB single calls of `mprotect` and `madvise` took up to 600 and 880 µs.

**The stores had 10 MB of 128 in huge pages,** and reused the small ones for good. So every put and every reader paid for 32,768 pages. One huge page that took 4 ms on the clock switched them off for 4 s, and four threads that make them wait for each other.
A puller also overtook the thread that brought its pages in. And a value of up to 16 MiB was not aligned.

## What each change gave

Each run's median in ms, in turn. *Intel* is eight cores of a busy machine, and *AMD* is 32 cores that ran nothing else.

| change | fused | without | with |
| --- | --- | --- | --- |
| **A second mapping, under a protection key** | until `put_async` of 128 MB returns, Intel | 11.7, 11.6 | 8.6, 8.3 |
| | 128 MB | 41, 41 | 42, 39 |
| | 16 MB | 6.0, 6.3 | 5.6, 6.0 |
| | plain 1 MB | 1.85, 1.87, 1.85 | 1.85, 1.84, 1.79 |
| **Huge pages are judged by their CPU, over many; the puller stays behind; all long values are aligned** | 128 MB, AMD, two builds | 53, 54, 40 | 37, 36, 38 |
| | 16 MB | 7.9, 7.5, 7.3 | 7.5, 7.1, 7.4 |
| **Eight stripes,** kept above 64 MiB | 128 MB, AMD | 37, 36, 38 | 30, 36, 30 |
| | 16 MB | 7.5, 7.1, 7.4 | 6.7, 6.1, 6.4 |
| **No polling while long values move** | 128 MB with `--poll`, two nodes, Intel | 45, 49, 40 | 33, 35, 34 |
| a send buffer of 400 KB | 16 MB, AMD | 7.5, 7.1, 7.4 | 7.3, 7.9, 7.9 |
| each stripe's threads bound to cores of their own | 16 MB, AMD | 7.5, 7.1, 7.4 | 6.3, 6.4, 5.6 |

The prototype had gained 120 µs at 1 MB from having no `mprotect`, and **we expected the same.** But there the copy is ahead of the backup anyway. The AMD machine has no protection keys, and such a machine still uses `mprotect`.
The key is stricter than that in one way, since no other thread can write during a copy. It is looser in another: the copying thread could write anywhere in the arena, but it runs only the copy.

**Eight stripes slow a broadcast.** On links of 400 Mbit/s, 16 MB reached 12 hosts in 2.89, 2.84 and 2.91 transfers' time, against 2.38, 2.16 and 2.24. At 48 MB they were level. So shorter values keep four.

Binding shows a cost of loopback: in traces the kernel often wakes a stripe's receiver on its sender's core, and they then take turns there. Two hosts don't share cores, and a bound thread would fight a rank for one, so we left it.

## How far from the roofline

On the Intel cores 128 MB now arrive in about 21 ms, as in the prototype, and the consumer's sum takes 16. With no integrity at all the prototype took 19.5.
The target for 16 MB, 0.6 of one socket's 4.7 ms, would leave 1.2 ms beside that sum. The prototype's best took 5.1 ms in all there, and we take 5.3 to 6.1.

## Under a filter of system calls

[A second reading](../runs/reading-groups-and-sums.md) showed that a seccomp filter can kill the worker that asks for a key. A process can't read its filter, so under any it now asks for none, and uses `mprotect`.
That gives up the gain in most containers, but a program that ran before still runs.
