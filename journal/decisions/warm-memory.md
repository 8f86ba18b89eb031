---
topic: Moving and keeping bytes
summary: "Pages and mappings that wait for the next value, and backups that do not rotate."
---

# Warm memory

Every figure is from one 32-core virtual machine that other work kept busy, at a load of 17 to 200. Trust the CPU times and the
differences within one run more than the waits. *Before* is 105b5e1, or 7139aba where that is said. A large value still
travelled on one stream, and that set most of each wait. The programs were throwaways; `make compare` times the same exchange.

## The problem

At 2 GB, getting and returning pages took more CPU than TCP, copying and checksums together. [The pool](store.md) was
at most a tenth of the store and lasted 3 to 6 s, and each large put went to the next backup in turn, whose pages had gone.

## What changed

- **Freed pages wait 8.5 to 9 s**, and may fill all of `--memory` that is not in use. That leaves 6 of promise 5's 15 s for learning of the drop.
  A longer `--window` takes four times its length from the wait, and each 2 GiB in the pool half a second, since punching takes time too.
- **They go at once when under a tenth is left** of the host's memory or of any cgroup's limit, not counting cached files. The node looks ten times
  a second, and only while the pool is over 12 MB, so an idle node's reclaimer still has no timer. We did not try pressure-stall triggers: they fire only once somebody has already stalled.
- **`--reserve`** is the lowest stretch of the file, brought in at the start and never punched.
- **A value of 8 MiB or more is backed up where this owner has the fewest such bytes alive**, not where it has sent the fewest. That is as even, and it picks the backup
  that has just freed one. We first meant to track each backup's warm bytes and their age, which needs a clock and can send a whole step to one host.
- **No huge page is asked for where there are pages already.** That cost 87 ms a gigabyte even when they were huge.

Eight nodes, plain puts, until the consumer has summed every byte. Medians of 10 and of 3, and then two single exchanges after 6 s of rest.

| | back to back, ms | rested, ms | CPU of all for each, ms | shared memory afterwards, MB |
| --- | --- | --- | --- | --- |
| 128 MB, before (first two on 7139aba) | 123; 119; 183 | 137, 234; 197, 167; 225, 325 | 254; 285; 231 | 512; 640; 512 |
| after | 128; 105; 117 | 121, 120; 113, 107; 105, 112 | 276; 252; 262 | 384 |
| 2 GB, before (first on 7139aba) | 2,060; 2,281 | 2,703, 1,782; 2,531, 1,744 | 7,947; 7,943 | 4,985; 4,546 |
| after | 1,877; 1,780 | 1,887, 1,655; 1,780, 1,629 | 3,797; 4,023 | 6,000 |
| 2 GB, the pool alone, at a load of 183 | 2,163 | 2,967 | 3,000 | 8,000 |

So a rest no longer costs anything that shows, and 2 GB takes half the CPU. Getting and returning the store's pages has left the profile. Wrong guess: that the wait would halve too.
With cores to spare, other threads had been taking the faults ahead of the one stream. For the same reason 1 GB put with a backup and read on its own host stayed at about 635 ms, for half the CPU (2,283 to 1,158 ms).
With no backup it took 248 ms.

The first exchange of 1 GB in a new cluster took 822 ms with a reserve and 1,033 without, in one run each. Forcing huge pages for three reserves of 2.2 GB made a whole run take 31 s of the
kernel's time, against 11 s under [the usual rule](huge-pages.md), so they follow that rule.

## Warm mappings

A put used to map its pages afresh. Milliseconds to copy 1 GiB into warm small pages in pieces of 4 MiB, best of three, and then a real put of 512 MB with no backup, in two runs:

| | one thread | four | put | its CPU, with one read |
| --- | --- | --- | --- | --- |
| a mapping for each piece | 213 | 107 | 81, 73 | 230, 203 |
| **the worker's read-only mapping, with the piece's pages opened for the copy** | 195 | 80 | 53, 56 | 208, 182 |
| a mapping that stays writable | 157 | 47 | 44, 25 | 175, 135 |

The last is the fastest, and is still [turned down](worker-transport.md#pwrite-or-a-mapping): a stray pointer could change any value on the host. Opening is stricter than before, when
a put's mapping took in its neighbours up to a huge page. All three are in `ways_to_put`. The price is that pages which a worker has put now count in its resident size until they go back.
A reader's mapping was always lasting, and now stays warm with the pages.

A value of over 4 MiB is written past the caches: 105 ms a gigabyte on one thread and 31 on four, against 152 and 43. In the real put that showed less clearly: 110 and 76 ms became 81 and 73.

## Drafts

`create` cleared its room on one thread, so `create` and `seal` of 1 GB with a backup took 970 ms where `put` took 486. It now uses a put's threads, and writes past the caches: 512, 482 and 489 ms, against a put's 503, 447 and 493.
With no backup it is 103 against 115. **So a draft is now level with a put, and not cheaper,** except that the program needs no array of its own. A put's copy hides behind the transfer, and a draft must be mapped, cleared and unmapped before its transfer.
Unmapping while the backup pulls (b72925e, removed in 3097e97) gave 477 and 631 against 482 and 489. Not clearing was not tried: a draft travels unencrypted, and would take along whatever had lain there.

## What it cost

- **Memory:** the pool, for 9 s. In `bytes` for 15 s with values up to 256 MB, the stores held 887 to 1,243 MB against 867 to 1,099, for the same CPU. Its gate passed after 7.7 s, and 4.6 before.
- **Small values:** nothing that we could pin down. In 11 pairs of runs of 1 MB exchanges, the median was 1.31 to 1.99 ms before and 1.11 to 2.00 after. The p99 was worse in six of the seven pairs at a load over 55 (1.8 to 6.7 ms against 2.1 to 4.4), and level in the four
  at a load of 20 (1.6 to 2.5 against 2.0 to 2.5). It was worse in that one `bytes` run too (8.0 against 5.8), as was its floor (5.5 against 2.3). Choosing at random for each put within one run, opening and a mapping of its own gave the same p50 and p99, to 0.05 ms.
- **Promise 5:** `moorings check` held for 120 s with killed nodes, cuts and an expelled worker, with its judge unchanged. `tests/keeping/test_memory.py` counts the kernel's blocks. A short host is tested through a false `/proc/meminfo`, and a
  cgroup only through its files' contents.

Three of the store's own tests expected the old pool. Two waited for it to fall to a tenth: one now demands an empty file after `empty_pool`, and the other is replaced by tests of the new limits. The fence's test now allows 10 s, not 5, for its last ordinary value to go back.
