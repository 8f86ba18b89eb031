---
topic: The exchange, and scale
summary: "A flat profile, and four trials with no gain."
---

# The small values in a burst

Four of each rank's five values in `moorings bench burst` have 8 to 32 KB, and they were half of its time. The target was to halve their cost. **They lost a fifth, all of it by [learned backups](learned-backups.md).**

## Method

`burst --workers 64 --period 0.2 --size 16KB`, so that all five values are small, on four cores of a very busy machine, with no link-time optimisation. Runs of one build differ by up to a sixth.

## What an exchange now does

With the consumer as the backup, the fetch finds its pin on the shelf and makes no call. In one exchange a worker sleeps 1.4 times, and makes one `madvise`. The nodes make about one `send`, one `recv`, one `epoll_wait` and one `futex`.

| share of all samples | % |
| --- | --- |
| the interpreter | 28 |
| the nodes' own code | 25 |
| the nodes' system calls and the rest of their time in the kernel | 11 |
| the extension | 8 |
| the workers' sleeping and waking | 7 |
| libc, in both | 7 |
| the workers' page faults and `madvise` | 5 |
| heartbeats | 4 |

Only the interpreter's main loop has over 4% as one function. Seven Python functions of ours run in an exchange, and none in a fetch.
Of a loop's time with 256 ranks, B-trees have 12%, the allocator 9%, `memmove` 6%, the cipher 4%, looking through the workers' rings 3%, and the guesses 1.4%.

## What each change could gain

Each of the last four rows is a bound, made by leaving the work out. They are µs for an exchange, in three rounds in turn.

| | nodes | workers | |
| --- | --- | --- | --- |
| before | 361, 322, 356 | 430, 394, 417 | |
| learned backups | 302, 289, 258 | 384, 345, 323 | Kept. |
| and `put` with no site, and no test of the value's type | 262, 250, 266 | 334, 306, 305 | Not built. |
| and no `madvise` when a small array goes | 261, 236, 255 | 334, 288, 322 | Not built. |
| and a thread cache of 64 KB in the node's allocator | 300, 269, 277 | 366, 345, 364 | No gain. |
| and no context managers in the benchmark's own loop | 244, 255, 270 | 297, 314, 289 | Not ours to change. |

The three that touch only the workers seem to gain a tenth each, but the nodes gained as much in the same runs. Against the nodes, none is beyond the noise. So our first guess, that the Python of `put` was worth moving into the extension, found no support.

The `madvise` has to stay in any case: it tells an RDMA library that the pages have gone ([bug 260](../bugs/260-rdma-registrations-outlive-their-pages.md)). Copying a small value to the heap would avoid it, but a fetch on the same host is promised to make no copy.

## What is left

We infer that the cost is cold caches: each blocking put sleeps, and other ranks run meanwhile. Only fewer wake-ups would change that, as with `put_async`, or one call that puts all the fields of a step.
In the loop, a link's buffer shrinks to 2 KB at each acknowledgement and grows again with the next value, and a value is copied to the heap three times on its way. Together with the store's B-trees, those are about a sixth of the loop.
