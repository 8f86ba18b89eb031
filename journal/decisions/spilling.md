---
topic: Moving and keeping bytes
summary: "Files with no name, past the page cache, and the figures beside Ray."
---

# Spilling

A store that was full refused puts, where Ray and Dask spill. A job whose live data peaks above its memory once an hour had to be given that memory all day.
[The guide](../../docs/operations/memory.md#spilling-to-disk) says what was built, and [Unreadable copies](unreadable-copies.md) has the protocol's part.

## The files

| option | verdict |
| --- | --- |
| A named file for each value, cleared away at the next start | After `kill -9`, or the end of a batch job, the scratch disk stays full. Two nodes in one directory need locks. |
| A file with no name for each value | The kernel frees it. But a terabyte of 1 MB values is a million descriptors, and running out would break the node's sockets too. |
| One file with no name, and an allocator | Offsets that are used again need a free list. Offsets that are not would reach ext4's 16 TB in a fortnight, at one host's share of 40 TB a day, backups included. |
| **Files with no name, of about 256 MB, only appended to** | Chosen. A dropped value becomes a hole, and a file is closed with its last value. There is no allocator. |

The checksums, one for each megabyte, stay in memory. So there is no format, nothing to parse, and a write that went to the wrong place is caught like any other damage.

## Serving from the disk

The plain way is to read a copy back into the store, and serve it as usual. But a host that spills is full. It would have to spill something else to serve anything,
could serve nothing while its programs' arrays filled it, and would read 2 GB to give one row. So a peer is served through three buffers of 1 MB, and only a fetch on the host itself takes room.
That fetch keeps the file, so the copy can leave again without being written twice.

The threads hold a blob only while they copy one megabyte out of it or into it. That copy is needed anyway, for alignment. So a disk that hangs in a write does not keep a dropped value's memory.

## When to write, and how

Commit d1c8ca8 has each alternative behind `MOORINGS_SPILL_TRIAL`. The work is `bytes` on three nodes of 256 MB, at 300 MB/s in values of 1, 4 and 16 MB, each kept for 7.7 s.
That is three times the memory alive, six times with the backups, and 600 MB/s to the disk. All figures on this page are from one machine with 32 cores and one virtual disk,
**both busy with other work** (load 17 to 95, and 220 after the slowest run), so trust only large differences. Two runs each, p50 / p99 in ms:

| | 1 MB exchange | 16 MB exchange | 16 MB fetched again | nodes' cores |
| --- | --- | --- | --- | --- |
| **As it is** | 6.1 / 768; 2.9 / 22 | 44 / 803; 26 / 128 | 76 / 207; 46 / 110 | 1.6; 1.3 |
| No headroom: write only for a call that waits | 6.3 / 228; 12.6 / 201 | 70 / 257; 75 / 221 | 36 / 95; 42 / 110 | 1.3; 1.4 |
| A backup may not go beyond the memory | 5,740 / 9,175; 3.2 / 131 | 1,061 / 4,420; 29 / 232 | 131 / 283; 60 / 116 | 1.5; 1.4 |
| Six writers, and not two | 2.6 / 12; 5.2 / 75 | 20 / 117; 39 / 213 | 33 / 105; 50 / 158 | 1.2; 1.3 |
| Through the page cache, with a sync for each value | 2.5 / 10; 2.9 / 21 | 21 / 61; 24 / 71 | 18 / 50; 22 / 71 | 1.5; 1.7 |

- **Headroom** takes a third to two thirds off the median of a 16 MB exchange, which otherwise waits for a write on both its hosts. It begins only after a real shortage. A fixed watermark would write for a job that fits.
- **A backup must not refuse** while its disk catches up. The put is then sent to a second host and a third, which are just as busy. One run wrote a fifth more, and fell seconds behind.
- **More writers** made no difference that shows.
- **The page cache was as fast or faster,** which I had not expected: `dd` gave 3.2 GB/s direct and 0.6 with a sync. Its reads gain from read-ahead. It still lost, for two reasons.
  It takes memory that a batch system counts against the job, just when there is none. And it reports a failed write once for each open file, to whoever syncs next. So one writer could take the other's error,
  and that one would free a copy which was never written. The first version had that bug on file systems with no direct I/O. There the writers now take turns.

The first version also sorted every copy in memory for each shortage, on the loop, and gave each peer that it served a thread that a hung disk would keep. Reading it again found both. No run had.

## Beside Ray

`bench/compare/spilling.py` plays one plan on both, with stores of 256 MB on three hosts, and three times that alive. Each value is put, fetched on another host, kept, and fetched again. Every byte is checked both times.
Ray 2.61 writes one copy of each value, through a page cache that on this machine could hold it all. Moorings writes two, and waits for the disk. Neither had an error in any run,
and Moorings always passed its memory gate, with its disks empty. p50 / p99 in ms, for each run. [The results](../../bench/results/spilling.json) have every size.

| 300 MB/s, up to 16 MB | Moorings | Ray |
| --- | --- | --- |
| 1 MB exchange | 4.7 / 4,873; 2.3 / 17; 2.7 / 30 | 68 / 1,433; 63 / 3,135; 17,614 / 21,767 |
| 16 MB exchange | 54 / 2,041; 24 / 96; 23 / 146 | 24 / 567; 26 / 835; 1,119 / 6,657 |
| 16 MB fetched again | 68 / 309; 34 / 87; 40 / 107 | 18 / 498; 17 / 483; 48 / 1,589 |

| 150 MB/s, up to 128 MB | Moorings | Ray |
| --- | --- | --- |
| 1 MB exchange | 3.2 / 147; 3.1 / 144; 2.9 / 108 | 57 / 2,959; 16 / 2,310; 18 / 2,871 |
| 128 MB exchange | 315 / 399; 277 / 328; 229 / 286 | 745 / 2,434; 350 / 2,247; 204 / 1,276 |
| 128 MB fetched again | 167 / 476; 197 / 400; 146 / 314 | 160 / 1,825; 121 / 891; 121 / 1,396 |

Ray reads a large value back sooner at the median. Moorings has the shorter tail, but for its first run, in which it fell seconds behind for a time. Other programs were using the disk, but that was not shown to be the cause.

**At the full 463 MB/s, neither kept up,** though both finished with every byte right. The disk was busy all the time, at about 1.4 GB/s. The median 1 MB exchange took 1.0 and 6.7 s in two runs of Moorings, and 22 s in one of Ray.
`bytes` at its own sizes, up to 2 GB in stores of 5 GB, would need 200 GB of disk, and was not run. Two values of 2 GB went through stores of 2.5 GB by themselves: 2.3 s for a put, and 3.5 to 4.4 s for a fetch that first had to spill the other.

## At real sizes

`bytes` from 1 MB to 2 GB, on four 2-core virtual machines whose links carry about 150 MB/s. Each had a store of 2,200 MB, which barely holds the largest value, and a disk of which we allowed it 15 GB.
That is too little for three times the memory with backups. So either the live data is three times the memory and has no backups, or it is three times with them. One run each, with a single timed exchange of 2 GB.

| | stored / memory, GB | fullest disk, GB | 1 MB, p50 / p99 in s | 2 GB, s | errors |
| --- | --- | --- | --- | --- | --- |
| 130 MB/s, two copies | 22 to 26 / 8.6 | 8.3 | 0.07 / 3.8 | 16 | none |
| 200 MB/s, one copy | 24 to 27 / 8.6 | 10.3 | 3.7 / 28 | 24 | **1 `Timeout`, 1 `StoreFull`** |
| the same, beside the floor's usual 80 exchanges a second | 24 to 28 / 8.6 | 7.8 | 11 / 54 | 37 | **3 `Timeout`** |

In all three, every byte that was fetched was right, no timed exchange failed, and the memory gate passed, with the disks empty. But 200 MB/s was more than these machines could keep up with, and in the last run the floor's own p99 was 63 s.
**We did not find out which calls failed,** since the benchmark only counts errors. Our guess is values of 2 GB: a put needs 93% of its store, and at the end every worker fetches all that it keeps at once, with 40 s for each.

Four other starts have no result. Two lost a machine. Two, with backups, were stopped for passing their 15 GB: a few values of 2 GB can give one host half as much again as the mean.

## When memory suffices

No file is opened, which a test asserts. The only work is to keep the order of the copies. `bytes` at 463 MB/s, up to 128 MB, in stores of 2 GB, in turn:

| | median 1 MB exchange, ms | 128 MB | nodes' cores |
| --- | --- | --- | --- |
| with the flag | 3.7, 3.1, 3.5 | 78, 69, 61 | 0.75, 0.76, 0.78 |
| without | 4.8, 2.9, 3.8 | 74, 66, 90 | 0.79, 0.72, 0.80 |

## Faults

The check needs no root, so it can't mount a small disk or throttle one. It starts the node under a seccomp filter, and answers each read and write of a spill file itself: with `ENOSPC`, or late.
That holds for whichever thread makes the call, so it shows that the loop makes none. Stopping the spilling threads by name would have assumed it. A real full tmpfs was tried once by hand, and gave `StoreFull` in 20.0 s.

| `moorings check --spill-directory …` | puts | the disk's faults | verdict |
| --- | --- | --- | --- |
| `--seed 1 --seconds 130`, with crashing workers | 5,949 | 901 writes refused, 47 calls delayed, 69 damaged copies found | held |
| `--seed 2 --seconds 200 --memory 64M --puts 200`, where nodes spill all the time | 42,020 | 2,915; 129; 204 | One put waited 10.7 s for a full disk, as it should, and [the judge](../runs/test-changes.md#with-spilling) knew no cause. Otherwise held. |
| the same, after the last change to the node | 42,413 | 1,953; 138; 192 | held |
| `--seed 3 --seconds 420 --memory 64M --puts 150 --aimed 0.3`, with deaths, drains, cuts and expulsions in between | 53,962 | 1,120; 29; none | held |

The check never damages every copy of a value, or a copy whose other host fails. The simulator does both, and `tests/keeping/test_spilling.py` the first.

## The corners

These are too fine for the manual.

- **Nothing is written while memory suffices.** Once an allocation has found no room, the node keeps up to an eighth of its memory free, until it has needed none for 10 s.
- **A put does not wait for a long fetch.** After 2 s it goes beyond `--memory` by the room that is taken for bytes still to come, within the limit for fetches. New fetches pause for 2 s at a time so that the disk can make room.
