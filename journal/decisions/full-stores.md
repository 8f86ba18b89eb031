---
topic: The exchange, and scale
summary: "Three rules that stalled short values beside a huge one, and two designs that lost."
---

# Full stores

Real arrays are 1 MB to 2 GB, in stores that are mostly full. There a GiB cost 3.8 CPU seconds, and once in a run a 1 MB exchange stalled for most of a second.
`moorings bench full` is that load. **The stall is gone. The CPU fell by a fifth, where the target was a half.**

Eight nodes on 32 quiet AMD cores, 24 s, in turn, with a new seed for each pair. The stores were 60 to 63% full on average, spares included, which is less than the 70% that we meant.

| | 1e54caf3 | after |
| --- | --- | --- |
| the longest 1 MB exchange, ms | 1,154, 1,000, 70 | 45, 25, 31 |
| their p99 | 878, 779, 22 | 13, 12, 14 |
| the p99 of 1 to 256 MB | 911, 869, 245 | 140, 151, 146 |
| CPU seconds for a GiB | 4.59, 3.96, 4.38 | 3.35, 3.48, 3.56 |
| the one exchange of 2 GB, ms | 3,726, 1,821, 1,115 | 2,122, 2,486, 1,352 |

*After* also has other work of that day, on the wake-ups of short values and on learned backups. And it has the huge pages for cold short values, which were then removed.
The 2 GB value waits up to 1.5 s for room in either build.

## The stall had three causes

We expected the kernel: a lock held while 2 GB are mapped or punched. A trace of every request for room showed that it was our own rules.

1. **One put took 2 GB on seven hosts.** A backup said that it had no room at its first refusal, before its spares had made way. The owner asked another at once, and so on, while each of them evicted and began to pull.
   In the trace three hosts were asked within 2 ms, and soon seven were 87 to 104% full. *Now a backup that has spares refuses a long value only at its second try.*
2. **Short values waited for room behind the huge one.** In that run there were 316 refusals of 1 MB, and puts waited up to 586 ms for room. A reader's copy of 2 GB has the same effect, since it may overdraw the store.
   *Now they pass* (`admission/passing.rs`), by up to a sixteenth of the store. That allowance is renewed only when the store is within its capacity, so a full store still refuses, and a large put still gets its turn. That last claim was false until [bug 5611](../bugs/5611-short-puts-starve-a-huge-one.md) was fixed, which also holds them to an eighth of the huge value.
3. **Every new put waited for a roomier group,** for up to 1 s, once the huge value had made its backups laden ([bug 3664](../bugs/3664-quick-puts-still-fill-one-backup.md)). This one is inferred: with passing alone, one run still had a wait of 997 ms,
   in which no short value had waited for room. *Now a few short puts go on.*

One run of each, with one seed, adding one change at a time:

| | CPU s for a GiB | longest 1 MB wait, ms |
| --- | --- | --- |
| huge pages kept (below) | 4.25 | 1,305 |
| and passing | 3.54 | 36 |
| and trading (below) | 3.67 | 31 |
| and sums in the copying threads | 4.12 | 997 |

These CPU figures mostly show how many hosts happened to pull the 2 GB: seven in the first row, and several in the last. The first and third fixes were not timed alone.

## Cold memory

CPU milliseconds for a GiB of a shared file, on one core of a busy virtual machine:

| | small pages | huge pages |
| --- | --- | --- |
| bringing it in | 870 to 1,180 | about 100 |
| the same, if the host must first give it to the virtual machine | not measured | 2,400 to 4,300 |
| a copy into it | 100 to 117 | 59 to 70 |
| mapping it in another process, opening it for a write, and unmapping it | 270 to 360 | 5 to 8 |
| giving it back | 280 to 290 | 9 to 12 |

Anonymous memory took 3,081 ms the first time, so the second row is the machine's and not the file's. That machine returns free huge pages to its host after 2 s.

**Huge pages had switched themselves off again.** [The safeguard](huge-pages.md) took 4 ms for a sign of fragmentation, and there a fresh one takes 5 to 8. The stores had 7 to 12% in huge pages.
Now one that is made may take 40 ms, and failures are what count. With four nodes on four cores and no safeguard, 88 to 94% were huge, and a GiB took 3.75 s for 6.34, in one run each. The first had saturated its cores.
A fragmented machine, on which huge pages are slow but are made, was not tried.

**A store trades warm pages for cold ones.** A value of 2 GB needs one stretch, so it took fresh memory beside a pool of smaller gaps. Now as much of the pool goes back at once, and the kernel hands those same pages out again.
On that machine clearing pages fell from 42% and 23% of four cores to 10%, and a GiB took 3.43 s for 4.34. On the quiet machine, which keeps its memory, it changed nothing that showed. It also lowers the peak.

**What it costs elsewhere,** in one pair each on four busy cores, with the other work of that day. An eighth of `counts` took 3.6 cores in both builds, and its p99 was 70 ms before and 42 after.
`full` on three nodes of 1 GiB with `--encrypt-values` took 3.81 s for a GiB before, and 2.66 after.

## What lost

**A huge page for each cold value from 512 KiB** ("Give a cold value of half a megabyte or more its own huge page", removed in the next commit). It was meant for a burst after a rest.
In a C program, 32 processes wrote 128 MB in 46 to 55 ms with small pages, 21 to 41 if each made its own huge one, 15 to 21 if one made them all first, and 3 warm. But in `burst`, with 256 ranks on the quiet cores:

| | p99 of three steps, 11 s apart, ms | CPU for a step and its rest, s | warm steps, ms |
| --- | --- | --- | --- |
| without | 127, 106, 94 | 4.1 | 57 to 69 |
| with | 166, 149, 168 | 3.1 | 66 to 72 |

We think that this is the kernel's wait for every core before each collapse. So a rested burst still takes 1.6 times a warm one there, and the target was 1.3.
Still to try: one thread that collapses many pages in one call, before the ranks are answered.

**Sums in the copying threads** ("Sum a long value's pieces in the threads that copy them", removed likewise). The copy must then go through the cache, and the sender still reads every byte for the socket. Copying took 622 samples for 638, and summing no fewer.
It may pay once pages are lent to the socket.

**Other ways to fill 256 MB of small pages,** in ms: populating for reading, as now, 259 to 286; for writing, 255 to 271; `fallocate` first, 229 to 272; `pwrite`, which clears nothing, 175 to 193. But only one process at a time can use the last two.

**Not tried:** freeing at once and reusing the newest room. Values from 16 MiB already skip the window, and these machines share 32 MB of cache among 32 cores.

## Where the rest goes

The roofline is 0.95 s for a GiB with one transfer, on a Xeon. Random consumers need two in six cases of seven. A profile of the second row above, at about 3.6 s for a GiB:

| | s for a GiB |
| --- | --- |
| keyed sums, about three of each byte | 0.55 |
| copies into sockets | 0.40 |
| copies out of them | 0.31 |
| the worker's copy | 0.19 |
| clearing pages, the sockets' too | 0.11 |
| the benchmark's check | 0.09 |
| switching, waking, yielding and locks | 0.6 |
| all else, none of it over 0.04 | 1.3 |

So cold memory is no longer where the time is. Next are lending pages to the socket, and the CPU of the 1 MB exchanges, which are a seventh of the bytes.
After a true refusal, an owner also still begins new attempts while an earlier one is being pulled.
