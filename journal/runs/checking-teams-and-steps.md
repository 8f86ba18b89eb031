---
topic: Streams and teams
summary: "What an outsider broke in the writer."
---

# Checking a team's writer, plans of blocks and joins

Someone who did not write them listed [the promises](../../docs/reference/promises.md#streams) and the guides' rules, and tried to break each on real nodes.

## What broke

| bug | | |
| --- | --- | --- |
| [5511](../bugs/5511-a-signal-ends-a-teams-writer.md) | A signal while rank 0's values were pickled ended the writer | fixed |
| [5512](../bugs/5512-a-timeout-ends-a-teams-writer.md) | So did the repeat of a `write` that had timed out on another worker's handle | fixed |
| [5513](../bugs/5513-other-values-pass-as-a-repeat.md) | A `write` with other values passed as a repeat, and could mix two steps | fixed |
| [5514](../bugs/5514-a-tile-keeps-an-old-offset.md) | A tile was placed at an offset that had since changed | fixed |
| [5515](../bugs/5515-skipped-steps-hear-of-no-death.md) | A rank that was skipping old steps did not hear of a death | fixed |

A save could hold a tiling of version 2, and no stored sample had one. `tests/saves/version-3-step` has it in a name, in a pickle and in a value. The release before loads that save, and refuses the lookup with "upgrade it".

## Fault tests that were changed

- `tests/programs/stepping.py`, by the author: its alarm fires in `moorings._plans` too. It is as strict. The plans' runs moved there, and without the change none would have been interrupted.
- `tests/programs/writing.py`, by this tester: the test was wrong, and failed in 2 of 8 runs. An alarm that was left over from a finished call fired in `Tile.__init__`, which is in the writer's module, and where the program catches nothing.
  It now fires anywhere within `write` and `flush`, which is every place where it was caught before. No limit, timing, load or seed has changed.
  It then passed 94 runs with 60 seeds.

## What held

- **The record under faults.** Four rank processes, half of them in asyncio, joined by name, filled the halos of 16 periodic blocks in place, and wrote them as steps. They stopped their own calls with timeouts, alarms and cancellations,
  and joined again after every error. Meanwhile ranks were killed, hosts restarted, and ranks, hosts and leaders paused or cut off for up to 4 s, also during joins. Eight runs of 60 to 75 s had 3,255 items. Half had `step=` and `resume`, and half had hosts as voters.
  No item mixed steps, no step was missing or came twice, all that a `flush` had confirmed was read, and every halo was right. In the end no value and no extra worker was left. The first four runs showed bug 5511, and the rest ran after the fixes, with 136 faults.
- **A host that stays away.** Six flushed steps were read within 2.1 s of killing or pausing a rank's host, rank 0's too. The reader and the other ranks got `PeerGone` when it was expelled.
- **Plans.** 9,500 random plans equalled NumPy, with two dtypes each and random timeouts. Their tiles lay inside the arrays to fill, in place, shifted or reversed, with land, periodic axes and any strides.
- **A read after `done`.** Of 540, 80 were right and 460 raised `HandleExpired`.
- **Odd tiles.** Arrays with no axes, no elements or 20 axes, text, times, long doubles, broadcast and unaligned views, and a field of 2<sup>82</sup> elements were all right or refused with the cause. They stayed right when copied, put, pickled and made Dask arrays.
- **Ends.** A team that waited on a full stream was fenced by the next, which resumed. Memory came back after fencing, `unpublish`, and each kind of failure, while the ranks kept their writers. 300 joins and writers left no descriptor or thread.
- **A late claim does not displace its successor,** after a pause or a cut. A claim names the holder that it has read, so the log refuses it if another has come since. A rank on a silent host was replaced within 0.3 s.
- **Saves,** after their move to a crate: the 48 slow tests that have a save, a load, a salvage or a checkpoint in their names gave what they should.

Two things are slow to fail, and are as the manual now says. A join whose own node falls silent raises 5 s after its timeout, while it closes its second worker.
A store with less room than `keep` + 3 steps and their backups ends the writer after 20 s with `StoreFull`, even if the reader has caught up.

## Where a write's time goes

Timers were put into `write` for one rank, on a machine with a load of 90 to 120. So the waits for a core are too long, and only the rank that had a core apart from the nodes' shows the work. These are medians of about 50 steps, in ms.

| | 3 fields, 16 MB, bound | 40 fields, 10 MB, bound | 3 fields, sharing three cores with the nodes |
| --- | --- | --- | --- |
| a plain copy | 1.36 | 1.31 | 1.68 |
| **`write`** | **3.25** | **3.51** | **9.64** |
| its copy, in the calling thread | 1.34 | 1.19 | 1.52 |
| listing the rows, and cutting that list into pieces | 0.53 | 0.38 | 0.80, with the start of the copy's threads |
| Python and the binding, by subtraction | 0.5 | 0.9 | not measured |
| asking for room | 0.24 | 0.25 | 0.26 |
| `mprotect`, both ways | 0.19 | 0.32 | 0.40 |
| populating the pages | 0.12 | 0.14 | 0.13 |
| waiting for the copy's other threads | 0.01 | 0.01 | 0.53 |
| starting the put, and freeing the lists | 0.19 | 0.15 | 2.57 |
| news, and the share's message | 0.08 | 0.11 | 0.11 |

The author's guess was the room and its protection. Those are only about 30% of the excess, so keeping rooms open would leave twice a copy. The lists of rows cost about as much: they have 16 bytes for each row, twice, and the call takes 56 to 116 page faults,
which are probably theirs. Copying straight from the strided tile would need no list. Python's own part is as large again, and grows with the fields.

Where cores are short, waiting for one outweighs all of that. The rank loses its core as it starts the put, probably to the node and the backup that it has woken, and it waits for the threads that share a copy of over 4 MiB.
`moorings bench stream --workers 3 --nodes 3` gave 3.5 to 4.4 times a copy there. Nothing was changed, since no gain could be shown on such a machine.

## Not tried

Blocks and joins under faults in C and Fortran, a step's field on a distributed Dask cluster, more than four ranks, a table in doubt, a cut that lasts until an expulsion during a join, and timing on quiet cores.
