---
topic: The exchange, and scale
summary: "Arrays by peer gained 1% of the loops, and the TLB flushes were an effect of stolen time."
---

# Small savings in a handoff

## The problem

`counts` overfills 32 cores, and [no large item is left](cpu-of-a-handoff.md). So we took the small ones, hoping for three or four cores in all. **We found about a tenth of one.**
No gain in the p99 was shown. Half of the list turned out to be an effect of stolen time.

## How it was measured

Builds that speak the same wire ran **in one cluster,** each on a share of the nodes. The shares rotated from run to run, so every node had every build once. The figure is the mean run time of a loop, from `schedstat`.
One run's rows differ by up to 2% from the nodes' uneven loads alone, so only the means over a rotation say anything, and **under 1% is near the noise.** Neither machine counts instructions.

| ms of CPU a second, for each loop | 21 nodes and 126 workers on 4 busy cores, no LTO | mean | the full load on 32 AMD cores | mean | its runs a second |
| --- | --- | --- | --- | --- | --- |
| before | 87.8, 71.1, 89.5 | 82.8 | 186.4, 183.3, 182.6, 195.0 | 186.8 | 955 |
| **arrays by peer** (kept) | 88.7, 70.5, 86.4 | 81.9 | not run alone | | |
| and a light tick, and room for batches | 86.0, 70.4, 86.4 | 80.9 | 186.7, 183.0, 182.4, 191.0 | 185.8 | 969 |
| those, with fat LTO and one unit of code | | | 182.4, 181.7, 183.8, 191.8 | 184.9 | 993 |
| those, with thin LTO and `tcache_max:2048` | | | 184.1, 182.6, 185.6, 194.0 | 186.6 | 978 |

The large machine's cores waited 22, 72, 113 and 93 s for their host. The runs made 198,400, 191,100, 190,500 and 195,000 handoffs a second, with a p99 of 97, 783, 474 and 94 ms. **So three of the four missed the rate.**
On so full a machine a loop gets its share whatever it needs, and spends a saving on more and smaller turns. That is why the last column is there, and why the means understate each gain.

## The changes

| change | gain | what became of it |
| --- | --- | --- |
| A node's links, accounts and flows lie in sorted arrays (`IdTable`). A handoff searched those three trees over a dozen times. | 1.1% of the loops, in the small load | Kept. The order of every pass is the same, so no behaviour changes. |
| A turn of plain mail sets the time and sends bookkeeping that is due, but asks no part for its timers. A batch of 8 to 255 values has its room from the start. | 1.1% more, for both | It is in the commit "Give a batch its room at once, and ask no part for its timers in a turn of plain mail", and the next one removes it. The simulator never makes such a tick, and no fault test has run with it. It could delay a timer that mail has just set by up to 20 ms, as a sleep already can. |
| Fat LTO, for the node alone | 0.5%, and 2.5% more turns | Not kept. The build took 418 s against 240, with four builds side by side. |
| Larger caches in the allocator | none | Not kept. |
| A worker leaves a fetched value's pages mapped. Half of the workers did, in the same four runs. | 15.46 ms a second against 15.53, which is 0.07 cores in all | Not kept, since it would bring back [bug 260](../bugs/260-rdma-registrations-outlive-their-pages.md). |

## What the list really holds

This is a profile of the full load at 196,400 a second, with all the changes to the node's code above. The host took 0.8 cores, where it took 10 in the earlier profile. Two cores were idle.

| cores | earlier | now |
| --- | --- | --- |
| the workers' `madvise` and page faults | 1.6 | 0.21 |
| the reclaimer, in the kernel | 0.5, in all | 0.08 |
| heartbeats, in the kernel | 0.3, in all | 0.16 |
| the transport's other threads | 0.6 | 0.39 |
| loops: `sendto` | 1.6 | 2.55 |
| loops: waking workers | 0.9 | 1.58 |
| loops: `recvfrom` | 0.5 | 0.90 |
| loops: `epoll` | 0.2 | 0.55 |
| loops: our code, and the C library | 4.4 | 5.4 |
| workers: the interpreter; our extension; the kernel | 6.3; 2.5, with the C library; 4.5 | 9.3; 2.7, and 0.7; 3.2 |

**The wrong guess was that TLB flushes cost much.** They wait for other cores, and so are dear only while the host has taken those.
The loops spend more in the kernel than in our code. Two of those cores are in `_raw_spin_unlock_irqrestore`, which we take for the interrupts that wake workers and other loops.

System calls for each handoff, with 8 nodes and 125 workers on four cores:

| | |
| --- | --- |
| loops | 0.74 wake-ups, 0.60 `sendto`, 0.55 `recvfrom`, 0.45 `epoll_wait` |
| workers | 0.75 sleeps, 0.24 rings with an `fcntl` each, 0.01 `madvise`, 0.03 page faults |
| heartbeats | 0.04 `ppoll`, 0.08 `fstat` |

There are fewer reads than writes, so few can find nothing: a short read already ends the reading. Acknowledgements already ride with mail. We did not count bare ones apart.

## Looked at, and left

- **Lists and holds** are already read ahead across a batch. But most batches of mail have one or two handles, and a look-up is three misses in a row. Only longer batches or a flatter table would help.
- **Heartbeats.** A worker that beat for itself would still have its thread wake, unless it reset that thread's timer, which is a system call too.
- **The allocation for a message's handles** has 0.75% of all the CPU, as the first call into a cold `malloc`. Removing it changes a public field of the Rust client.
- **Fewer wake-ups** are what is left: about 4 cores in the loops' `sendto` and `futex`, and 1.7 in the workers' sleeping. No small change makes them fewer without holding messages back.
