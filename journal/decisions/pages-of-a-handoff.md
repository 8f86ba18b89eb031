---
topic: The exchange, and scale
summary: "Where the workers' CPU beyond f7ed91f's goes. Ordering functions gained under 2% with LTO, and reusing buffers and reading ahead gained nothing."
---

# The pages of a handoff

## The problem

Our workers take one to two cores more than f7ed91f's for the same 200,000 handoffs a second, and [nobody had traced that](../runs/where-the-time-goes.md). Runs in turn differ by more than any one saving is worth.
**It is traced now, but none of it is won back.** Every trial below was removed.

## The method

Builds of the library ran **side by side on the same two cores,** each with a node of its own and 10 to 14 workers. So a core had about as many processes as at full load, and all builds had the same noisy neighbours.
A worker holds 3,000 handles, passes on 200 a second, and sleeps in `recv_many` between. The figure is its main thread's CPU for each handoff. Two copies of one build differ by up to 2 µs, and only the figures of one row compare.
These builds had no LTO, unless a table says so. The tools are in the commit "Measure builds of the library side by side, for a trial".

## The gap

| µs a handoff, in five runs | | | | | |
| --- | --- | --- | --- | --- | --- |
| f7ed91f: the main thread | 50.3 | 52.9 | 43.6 | 47.0 | 41.3 |
| dfe92152 | 56.6 | 61.5 | 52.9 | 51.2 | 49.2 |
| the same, calling the extension's `send` and `recv_many` directly | 54.2 | 58.4 | | | |
| f7ed91f: the heartbeat's thread | 0.5 | 0.4 | 0.5 | 0.6 | 0.4 |
| dfe92152 | 2.2 | 2.4 | 2.7 | 3.1 | 2.3 |

That is 7 to 11 µs, and 5 µs are a core at full load. So this small load shows the whole gap. About half of it is the price of two promises:

| part | µs | what it is for |
| --- | --- | --- |
| `send` and `recv_many` are Python functions around a subscript | 2.4 and 3.1 here; 1.1 in a later run; 3.1 and 0.9 with LTO on 32 cores | No signal's handler can part a call from its result. Python runs handlers after any native call, so only a Python function can promise that. |
| a worker beats eight times a second, and not twice | 1.7 to 2.5; at full load the whole thread takes 1.4 | A silent worker is expelled within the time that is promised, and not only after it. |
| the rest | about 4 | No one function. The third run's profile has 2.7 more in the extension and 1.4 in the kernel. The code has gained tests for lapsed names, long pauses, closed descriptors and queues that have yet to pickle a handle, and each touches a page or two. |

## What a handoff touches

Callgrind ran one worker whose caches were emptied before each handoff. A second run had cache lines of 4 KB, and so counted pages.

| within the extension's three calls | instructions | lines of code | pages of code | lines of data | pages of data |
| --- | --- | --- | --- | --- | --- |
| `recv_many` | 9,000 | 513 | 84 | 216 | 34 |
| `send` | 5,300 | 302 | 26 | 58 | 10 |
| `drop` | 1,200 | 42 | 5 | 17 | 4 |
| all, with the bindings | 16,400 | 903 | 126 | 324 | 61 |

In the profile of a cold worker a function of five instructions costs 0.3 to 0.5 µs if it is the first on its page, as `__errno_location` is. Code is shared, so its lines are often in some cache, but each process has page tables of its own, and a virtual machine walks two sets.
**So we think that a handoff costs by its pages.** Neither machine can count misses of the TLB. The extension's 171 functions that it runs are 121 KB, and lay on 92 pages, among 6 MB that it never runs.

## Removed: the functions lie side by side

A script profiled a small `counts`, and wrote the functions with the most samples for their size into a linker script. No code changes. Names are matched without their hashes, so a list that is out of date loses only some of the gain.
It works with lld, GNU ld and Zig's linker. A build guided by a profile had gained nothing, but that was judged by the p99 of runs in turn, which could not have shown this much.

| µs a handoff, with no LTO | | | | | |
| --- | --- | --- | --- | --- | --- |
| f7ed91f | 47.0 | 41.3 | | | |
| before | 51.2 | 49.2 | 35.8 | 35.8 | 38.9 |
| **side by side** | **48.4** | **45.2** | **33.1** | **33.5** | **36.9** |

The first three had callgrind's list of functions, and the last two the script's. The third and fourth are one run.
That is 5 to 8%, and we kept it. **The wrong guess was that the released build would gain as much.** LTO has already merged most of those functions into their callers.

| with LTO, on 32 cores | before | side by side |
| --- | --- | --- |
| µs a handoff, with 250 workers of each build at once, twice | 70.7, 58.7 | 70.0, 57.7 |
| `counts` on 4 nodes, in turn: the workers' main threads, in cores | 16.5, 17.1 | 17.3, 17.1 |
| its 1 MB p50 and p99, ms | 20.9, 399; 6.8, 21 | 9.7, 45; 7.6, 23 |
| the time stolen from those runs | 13.4%, 0.2% | 5.5%, 1.5% |
| `counts` on 60 nodes, half of them with the node's functions ordered too: the cores of 30 loops, before and after the halves changed places | 6.09, 5.98 | 6.08, 5.92 |

The first run made only 197,700 handoffs a second. Four of the 14 functions that this build would have put first were missing from the list, since the build without LTO has them under other names. They were added, and that was not timed.
One or two in a hundred, with no control for the noise, does not pay for a generated list and a build that gold and mold would probably refuse.
The design is whole in "Link the node's busiest functions side by side too, for a trial", and the next commit removes it.

## Other trials that lost

| trial | µs a handoff | without it |
| --- | --- | --- |
| A thread reuses a message's list of handles and a body's bytes, so that the extension calls no `malloc`. It is the commit "Reuse a message's list of handles and a body's bytes". | 36.9, 37.2; 50.6 | 36.9; 46.9 |
| A thread that wakes prefetches its session, its rings and its thread's storage, so that those walks overlap. It is "Read a worker's first pages ahead as it wakes, for a trial". | 40.6; 36.3 | 41.1, 39.4; 37.6, 37.7 |
| The same, and 16 places in the interpreter and the C library | 39.5; 37.5 | the same |
| `send` and `recv_many` with positional defaults, which need no dictionary. It would change their signatures. | 33.0 | 33.5 |

`malloc` had 1.6 µs in the profile, but two thirds of that stayed without those two calls. A batch of messages still allocates, and we think that the rarer call is the colder one.
