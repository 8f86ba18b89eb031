---
topic: Streams and teams
summary: "Copying past the caches, whole values for readers that take all, and a layout that is fetched once."
---

# A team's steps, beside SST

## The problem

A model should be blocked no longer than by ADIOS2's SST, and within 1.5 times a plain copy. Steps should reach the readers at twice SST's rate, and a reader's cost should not grow with the writing ranks.
SST had never been run beside it. `make compare-streams` now does that, with the same tiles, period and bands.

SST is given its best: writers and readers in C, tiles passed with their halos, no statistics, and all fields asked for at once. Python's interface has no way to pass a halo, so it would copy twice.
Its readers keep no state, and nothing has a backup. With `SpeculativePreloadMode=ON` its writers were blocked for 15 and 46 ms, against 4.3 and 3.2, at about the same rate.

## What was tried

The commit "Try four changes to a step's path, behind switches" has each by itself. These figures are from three cores of a machine with a load of 31, with one rank of 16 MB, one reader and three nodes.
Each cell has two runs, in turn. The rates are of 15 steps, and vary by half.

| | a write over a plain copy, 3 fields | 40 fields | GB a second, 40 fields |
| --- | --- | --- | --- |
| SST | 1.16, 1.11 | 1.10, 1.18 | 0.41, 0.42 |
| Python, by an ordinary put | 1.22, 1.36 | 1.29, 1.24 | 0.50, 0.42 |
| straight from the tiles, and read whole | 1.63, 1.74 | 1.83, 1.74 | 0.75, 1.09 |
| **and past the caches** | 1.14, 1.30 | 0.99, 1.05 | 1.24, 1.24 |
| C, read whole | 1.39, 1.19 | 1.99, 1.60 | 1.10, 1.08 |
| and opening whole huge pages | 1.12, 1.12 | 1.35, 1.44 | 0.96, 1.59 |
| **and past the caches** | 1.07, 1.38 | 1.66, 1.30 | 1.35, 1.33 |

- **Straight from the tiles.** An ordinary put lists every row, cuts that list into pieces and starts threads. We expected doing without those to gain by itself, and it lost: one `memcpy` for each row of 1 KB reads every line of the cold room before it writes it.
  The store's own uncached copy works in blocks of 16 KB, so it never applied to rows. Stores that bypass the caches, with a row's ends done in words, mend that. A rank's copy now uses only its own core.
- **C gained nothing from that,** since its copy prefetched both sides. It uses the same code so that there is one.
- **Whole huge pages.** Without protection keys, each field's pages are opened and closed by `mprotect`, which breaks up a huge page that it covers only in part.
  Leaving the room open from the begin to the end would save the rest, but a program would then have the store's pages writable between calls. That was not built.
- **Read whole.** A band of 40 fields was 40 round trips to other hosts, in turn. If a reader took three quarters of a rank's value at the last step of that layout, in several reads, the value is now fetched at the first.
  It is pinned only until as much has been read again. A call that reads many fields at once would do as well, but programs would have to be written for it.
  Whole values need room that parts do not, so they are limited to 256 MB a step and half a second. After a failure the reader goes by parts for 100 steps.

## Where it stands

These are of the code that was kept, on the same three cores at a load of 35, by `make compare-streams COMPARE="--workers 1 --nodes 3 --duration 3 --period 0.1 --warm-up 1"`.
**The default of 16 ranks has not been run beside SST, and nothing here is from quiet cores.** With one reader, SST's rate may say little about its rate with many.

| | 3 fields: ms blocked | over a copy | GB a second | 40 fields: ms blocked | over a copy | GB a second |
| --- | --- | --- | --- | --- | --- | --- |
| SST | 3.0, 3.2, 3.6 | 1.04, 1.08, 1.26 | 0.50, 0.45, 0.41 | 4.8, 3.9, 4.3 | 1.32, 1.08, 1.29 | 0.46, 0.41, 0.45 |
| Python | 2.9, 4.0, 4.3 | 1.08, 1.16, 1.29 | 1.30, 0.64, 0.55 | 4.1, 4.6, 3.8 | 1.08, 1.23, 1.10 | 1.85, 1.45, 1.18 |
| asyncio | 2.4, 4.2, 3.2 | 1.22, 1.24, 1.10 | 2.27, 1.24, 1.31 | 2.1, 5.8, 4.9 | 1.35, 1.43, 1.59 | 2.77, 1.39, 1.39 |
| C | 3.6, 4.1, 4.8 | 1.10, 1.28, 1.35 | 1.42, 0.81, 0.66 | 5.5, 5.4, 6.0 | 1.48, 2.07, 1.60 | 1.72, 1.35, 1.23 |
| Fortran, two runs | 3.6, 3.9 | 1.00, 0.88 | 1.03, 0.52 | 5.6, 7.5 | 1.35, 1.47 | 1.20, 1.17 |

Python and asyncio block about as long as SST. C and Fortran block longer, most of all with 40 fields, where they open the store's pages for each.
The rate is over twice SST's with 40 fields, and only in some runs with 3.

## A reader among many ranks

The layout has a tile for each rank and field, and was in every item. It is now a value of its own, which the gatherer puts when it changes. An item has its handle and its SHA-256, and a reader keeps the last eight that it has parsed.
A digest serves where the value's id would not, when a model takes turns between daily and monthly fields. Fields with the same tiles share one search tree, and a tiling's text is made only if the field is sent on.

`bench/many_ranks.py` reads two tiles of 40 fields' worth of layout. These are ms, from one run on the same busy machine.

| writing ranks | first step | later steps | the reader's CPU in those |
| --- | --- | --- | --- |
| 16 | 6.4 | 3.2 | 0.93 |
| 300 | 10.4 | 5.6 | 1.26 |
| 1,000 | 17.1 | 3.6 | 1.05 |

[Before](team-writer.md#figures), the first step of 300 ranks took 30 ms, and later ones twice as long as with 16. An item still lists a handle for each rank, which a reader fetches and skims.

## On 32 quiet cores

This is 4bd7be30, with `bench/compare/streams.py --period 0.15 --warm-up 1.5 --duration 4`: 16 ranks, and three rounds in turn. The cores waited 33, 14 and 19 s in all for the machine's host. SST's first run was the first on a new machine.

| | fields | ms blocked, p50 | p99 | a copy's p50 | GB a second |
| --- | --- | --- | --- | --- | --- |
| SST | 3 | 71.2, 11.3, 14.3 | 125, 31, 31 | 8.5, 8.1, 8.5 | 2.33, 2.45, 2.30 |
| Python | 3 | 6.3, 7.0, 8.6 | 18, 18, 25 | 7.8, 9.2, 9.1 | 9.52, 7.27, 7.33 |
| asyncio | 3 | 6.3, 6.4, 7.2 | 27, 18, 21 | 8.8, 8.7, 8.9 | 5.96, 8.35, 8.77 |
| C | 3 | 6.1, 6.3, 6.3 | 15, 16, 19 | 7.2, 7.5, 7.4 | 8.85, 8.25, 8.53 |
| Fortran | 3 | 6.7, 6.2, 7.3 | 17, 16, 20 | 7.0, 7.1, 7.7 | 9.29, 9.01, 8.45 |
| SST | 40 | 18.0, 18.8, 22.6 | 41, 30, 31 | 8.9, 8.9, 8.7 | 2.80, 2.41, 1.90 |
| Python | 40 | 8.0, 9.1, 7.6 | 17, 19, 19 | 8.6, 9.2, 8.2 | 11.20, 9.90, 12.03 |
| asyncio | 40 | 8.7, 6.9, 7.8 | 33, 24, 24 | 10.1, 9.0, 9.4 | 4.73, 7.46, 12.14 |
| C | 40 | 8.8, 8.4, 9.4 | 18, 17, 21 | 7.5, 7.7, 7.6 | 10.51, 10.72, 11.42 |
| Fortran | 40 | 8.4, 8.7, 8.8 | 20, 21, 22 | 7.3, 7.1, 7.2 | 11.91, 11.05, 10.57 |

So what one rank on three busy cores suggested was wrong: with 16 ranks every language is blocked half as long as by SST, and every target is met by the median.
