---
topic: The exchange, and scale
summary: "A cold handoff costs by the pages that it touches, so its functions are linked side by side. Reusing buffers and reading ahead gained nothing."
---

# The pages of a handoff

## The problem

Our workers take one to two cores more than f7ed91f's for the same 200,000 handoffs a second, and [nobody had traced that](../runs/where-the-time-goes.md). Runs in turn differ by more than any one saving is worth.

## The method

Builds of the library ran **side by side on the same two cores,** each with a node of its own and 10 to 14 workers. So a core had about as many processes as at full load, and all builds had the same noisy neighbours.
A worker holds 3,000 handles, passes on 200 a second, and sleeps in `recv_many` between. The figure is its main thread's CPU for each handoff. Two copies of one build differ by up to 2 µs, and only the figures of one row compare.
These builds had no LTO. The tools are in the commit "Measure builds of the library side by side, for a trial".

## What a handoff touches

Callgrind ran one worker whose caches were emptied before each handoff. A second run had cache lines of 4 KB, and so counted pages.

| within the extension's three calls | instructions | lines of code | pages of code | lines of data | pages of data |
| --- | --- | --- | --- | --- | --- |
| `recv_many` | 9,000 | 513 | 84 | 216 | 34 |
| `send` | 5,300 | 302 | 26 | 58 | 10 |
| `drop` | 1,200 | 42 | 5 | 17 | 4 |
| all, with the bindings | 16,400 | 903 | 126 | 324 | 61 |

Warm, that is 3 or 4 µs. In the profile of a cold worker a function of five instructions costs 0.3 to 0.5 µs if it is the first on its page, as `__errno_location` is. Code is shared, so its lines are often in some cache, but each process has page tables of its own, and a virtual machine walks two sets.
**So a handoff costs by its pages.** The extension's 171 functions that it runs are 121 KB, and lay on 92 pages, among 6 MB that it never runs.

## Kept: the functions lie side by side

`scripts/order_functions.py` profiles a small `counts`, and writes the functions with the most samples for their size into a linker script. No code changes. Names are matched without their hashes, so a list that is out of date loses only some of the gain.
It works with lld, GNU ld and Zig's linker. A build guided by a profile had gained nothing, but that was judged by the p99 of runs in turn, which could not have shown this much.

| µs a handoff, in four runs | | | | | |
| --- | --- | --- | --- | --- | --- |
| f7ed91f | 47.0 | 41.3 | | | |
| before | 51.2 | 49.2 | 35.8 | 35.8 | 38.9 |
| **side by side** | **48.4** | **45.2** | **33.1** | **33.5** | **36.9** |

The first three had callgrind's list of functions, and the last two the script's. The third and fourth are one run.

## Lost

| trial | µs a handoff | without it |
| --- | --- | --- |
| A thread reuses a message's list of handles and a body's bytes, so that the extension calls no `malloc`. It is the commit "Reuse a message's list of handles and a body's bytes". | 36.9, 37.2; 50.6 | 36.9; 46.9 |
| A thread that wakes prefetches its session, its rings and its thread's storage, so that those walks overlap. It is "Read a worker's first pages ahead as it wakes, for a trial". | 40.6; 36.3 | 41.1, 39.4; 37.6, 37.7 |
| The same, and 16 places in the interpreter and the C library | 39.5; 37.5 | the same |
| `send` and `recv_many` with positional defaults, which need no dictionary. It would change their signatures. | 33.0 | 33.5 |

`malloc` had 1.6 µs in the profile, but two thirds of that stayed without those two calls. A batch of messages still allocates, and we think that the rarer call is the colder one.
