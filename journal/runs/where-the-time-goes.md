---
topic: The exchange, and scale
summary: "Each phase of an exchange beside its limit, on sixty machines and on one, and why the last are last."
---

# Where the time goes

## The question for separate machines

On one machine the full load fills 30 of 32 cores, so most of an exchange's wait is the queue for a core, which Tidewater's 60 hosts would not share.
**With a machine for each host, which phase of an exchange is furthest from its limit, and why are the last ones last?** One machine can't say.
The smallest cluster that answers it is the brief's own: 60 machines, with 1,000 workers.

## Sixty machines, before the redesign

This is 1e54caf3 on 60 virtual machines of 4 AMD cores, with 1,000 workers. `bench/machines.py` ran `counts` twice for 30 s, and `steps` once for 20 s.
The machines' traffic goes through tunnels that use their own cores. A round trip took 1.8 ms, and one stream carried 37 to 279 MB/s, with a median of 70.
So bytes are far dearer here than on Tidewater's links. The runs are in [`bench/results/machines`](../../bench/results/machines).

**How the limit is counted.** An idle pair of plain processes took 29.4 ms for two transfers of 1 MB and two round trips, so one transfer with its round trip takes 14.7 ms.
A plain `put` must reach a backup before it returns, and does not know a consumer that is picked at random. The limit is therefore two transfers in series, and half a round trip for the handle: about 30 ms.
It would be 16 ms if the backup were the consumer.

| `counts`: one 1 MB exchange, ms | limit | typical | p90 | p99 | the last | mean of the slowest 1% | the second run: typical, p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the producer starts | 0 | 0.25 | 0.6 | 6.6 | 52 | 5.7 | 0.28, 14 |
| `put` | 14.7 | 18.0 | 27.7 | 58 | 259 | 86 | 19.5, 105 |
| the handle travels | 0.9 | 1.3 | 4.1 | 20 | 96 | 29 | 1.5, 21 |
| `fetch` | 14.7 | 17.9 | 27.2 | 65 | 278 | 101 | 18.7, 105 |
| the check | 0.1 | 0.34 | 0.8 | 3.3 | 43 | 6.6 | 0.37, 4.7 |
| **all** | **30** | **35.5** | **55.9** | **120** | **403** | **228** | **39.7, 191** |
| plain sockets beside the load | | 27.5 | | 64 | 132 | | 31.5, 140 |
| handoffs a second | 200,000 | 199,971 | | | | | **194,535, not held** |

| `steps`: ms until hosts had ended a phase, in the median step | half of them | 90% | the last | the long tail |
| --- | --- | --- | --- | --- |
| all ranks have started | 2.7 | 4.9 | 105 | 100 |
| all puts have returned | 249 | 444 | 664 | 220 |
| all handles have arrived | 398 | 541 | 674 | 133 |
| all values are fetched and checked | 438 | 585 | 680 | 95 |

In a step a host's 17 ranks must send each of two neighbouring hosts 17 MB, which could serve as the backups too. That is 140 ms on the quickest link, and 490 ms at the median rate of one stream.
We send 50 MB, since the backup is a third host. The late start is that of the one rank which first puts a value for everyone.

| share of all cores' time | programs | kernel and interrupts, which is mostly sending | disk | stolen by the host | idle |
| --- | --- | --- | --- | --- | --- |
| `counts` | 14.8% | 28.0% | 0 | 1.2% | 56.0% |
| its second run | 14.6% | 27.4% | 0 | 3.7% | 54.3% |
| `steps` | 2.6% | 9.4% | 0 | 0.2% | 87.8% |

Those shares are of the whole run, and not only of the time up to the 90%. Of the 105 busy cores in `counts`, the nodes had 24, the workers 22, and the tunnels most of the rest.
Among the quickest 90% of exchanges, 93% of the time was spent in `put` and `fetch`, waiting for the link.

**Why the last were last: slower machines.** In the first run one host was an end of 28% of the slowest tenth, where 3% is a host's share. Its host stole 27% of its cores' time, and no other lost over 6%.
In the second run the three hosts that led the tail lost 20, 24 and 41%. The last of those had the busiest owner, whose blocking puts then fell 16 s behind, and that is why the rate was missed.
In `steps` no host was last twice. There the tail is probably the spread of the links, and of how many hosts chose one backup. We did not measure that.

**What follows.**

- With a machine for each host, the typical exchange is within 1.2 times its limit, and the p99 is 4 times it, or 1.4 to 1.9 times that of sockets. The machines mostly wait, for two transfers in series.
  So the gain here is one transfer in place of two, wherever the consumer can be learned, and one round trip less in each: a backup is told, and then asks.
- On one machine the same load is short of cores, and the gain is fewer wake-ups and less CPU for each handoff. Both matter to a host whose cores all compute.
- Nothing that a store does can hurry a slow producer or consumer. It can only avoid a slow backup. The phases do not say who the backup was, so we don't yet know how much of the tail that is.

## One machine, before and after

This is `counts --duration 10` on 60 nodes and 32 AMD cores. 1e54caf3 and 0ba1ba9a ran in turn, three times. The second has [pushes](../decisions/fewer-hops.md) and [learned backups](../decisions/learned-backups.md).
The limit is the idle floor, which is one copy, two transfers and the check: 2.1 ms. No design reaches that while the cores are overfull. Plain sockets beside the load had a p99 of 16 to 39 ms.

| ms, in each of three runs | typical, before | after | p99, before | after |
| --- | --- | --- | --- | --- |
| the producer starts | 0.9, 1.5, 1.2 | 0.9, 1.2, 0.7 | 13, 20, 9 | 5, 10, 4 |
| `put` | 13.0, 21.1, 15.9 | 13.0, 16.7, 9.3 | 42, 67, 44 | 38, 53, 25 |
| the handle travels | 3.2, 6.4, 3.8 | 4.0, 4.8, 3.1 | 20, 39, 28 | 20, 30, 14 |
| `fetch` | 6.1, 9.3, 7.0 | 1.7, 2.3, 1.5 | 28, 53, 36 | 10, 13, 7 |
| **all** | **27, 46, 32** | **23, 29, 16** | **82, 125, 82** | **54, 73, 39** |
| handoffs a second | 199,846, **196,950**, **197,960** | 198,692, **196,858**, 199,749 | | |
| time stolen by the machine's host | 0.6, 3.9, 4.1% | 0.8, 4.0, 0.3% | | |

The stolen time differs within pairs, so only the first two pairs compare fairly. Every run that lost 4% missed the rate, in either build.

The cores spent 60% of their time in programs, 33% in the kernel and its interrupts, none on disk, and 5% idle. **What an exchange waits for is a core.** At any moment 110 to 210 workers were waiting for one, and so were **38 to 43 of the 60 loops.**
That is no accident of waking. With about 190 threads ready to run on 32 cores, a fair share is 0.17 of a core, and a loop needs 0.21. So a loop is nearly always behind its share, and no short turn can put it ahead.
The slowest tenth were slower in `put` and in the handoff alike, by two to three times, and a put is what visits loops most.

So the put is now over half of the wait, and the next gain is to take it off the loop, onto threads that use less than their share. That is the design with leases, which is not built.

`bound --duration 4` ran in the same turns, with 32 ranks. The spinning barrier alone loses time on a virtual machine, so that is given too.

| | before | after |
| --- | --- | --- |
| p99, ms | 12.1, 12.0, 13.2 | 10.0, 11.4, 10.4 |
| over that of sockets | 1.59, 1.52, 1.57 | 1.66, 1.28, 1.40 |
| typical, ms; sockets took 4.8 to 5.2 | 6.7, 6.8, 6.7 | 5.3, 5.6, 5.7 |
| ms lost in a step with no exchange | 5.4, 3.9, 6.9 | 3.2, 9.4, 6.8 |
| lost beyond that, by sockets | 8.2, 7.6, 9.1 | 6.0, 8.1, 7.3 |
| and by the store | 13.2, 12.8, 13.1 | 9.8, 11.9, 10.6 |
| what 200 handoffs a second add | 5.3, 11.2, 9.0 | 5.6, 7.1, 5.5 |
| a node's CPU in a step, ms | 23, 24, 24 | 17, 17, 17 |

## Beside f7ed91f

c340ea43 and f7ed91f ran in turn, with `counts --duration 15`. [Performance](../../docs/reference/performance.md) has the totals. The first pair lost 17 and 20% of its cores to the machine's host, and is left out here.

| ms, in each of two runs | typical, f7ed91f | c340ea43 | p99, f7ed91f | c340ea43 |
| --- | --- | --- | --- | --- |
| `put` | 6.5, 6.5 | 6.8, 6.2 | 28, 18 | 25, 18 |
| the handle travels | 1.8, 1.6 | 2.2, 1.9 | 11, 11 | 12, 8 |
| `fetch` | 4.0, 3.9 | 1.4, 1.3 | 12, 12 | 8, 5 |
| **all** | **14.1, 13.4** | **12.1, 10.8** | **36, 35** | **36, 27** |
| loops and workers that wait for a core | 38 and 40; 37 and 49 | 36 and 59; 34 and 68 | | |

The whole gain is in the fetch. The put is as it was, and is three times the limit of the whole exchange. The sixty machines have not been run again since the changes.

## The second question for separate machines

Pushes, learned backups and urgent output were each timed on one machine, where the wait is for a core. On sixty the wait was for two transfers in series.
**Did those changes shorten an exchange there, and is a step of bound neighbours now one transfer?** The same 60 machines and loads answer it.

This is 4bd7be30, on 60 machines of the same kind, with the same loads. Their links were slower this time: an idle pair of plain processes took 39.6 and 41.2 ms for two transfers, where it had taken 29.4.
So the limit, counted as above, is 41 ms, and only ratios compare with the first table. A round trip took 2.2 ms, and one stream carried 41 to 221 MB/s, with a median of 65.

| `counts`: one 1 MB exchange, ms | limit | typical | p90 | p99 | the last | mean of the slowest 1% | the second run: typical, p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the producer starts | 0 | 0.28 | 0.9 | 5.3 | 28 | 3.6 | 0.29, 8.2 |
| `put` | 19.8 | 20.2 | 33.4 | 117 | 269 | 134 | 19.8, 94 |
| the handle travels | 1.1 | 1.6 | 5.9 | 32 | 111 | 26 | 1.6, 22 |
| `fetch` | 19.8 | 17.8 | 33.2 | 97 | 260 | 107 | 17.9, 89 |
| the check | 0.1 | 0.36 | 1.0 | 6.0 | 25 | 2.0 | 0.37, 7.3 |
| **all** | **41** | **39.4** | **72.7** | **213** | **360** | **273** | **39.9, 186** |
| plain sockets beside the load | | 39.3 | | 190 | 321 | | 40.7, 171 |
| ours over theirs; it was 1.29 and 1.26, and 1.9 and 1.4 | | **1.00** | | **1.12** | | | **0.98, 1.08** |
| handoffs a second | 200,000 | 200,095 | | | | | 199,971 |

| `steps`: ms until hosts had ended a phase, in the median step | half of them | 90% | the last | the long tail |
| --- | --- | --- | --- | --- |
| all ranks have started | 2.2 | 5.1 | 80 | 75 |
| all puts have returned | 282 | 521 | 734 | 213 |
| all handles have arrived | 456 | 625 | 760 | 135 |
| all values are fetched and checked | 474 | 653 | 796 | 143 |

| share of all cores' time | programs | kernel and interrupts | disk | stolen by the host | idle |
| --- | --- | --- | --- | --- | --- |
| `counts` | 14.8% | 27.8% | 0 | 3.8% | 53.6% |
| its second run | 15.0% | 28.1% | 0 | 4.1% | 52.8% |
| `steps` | 2.8% | 10.4% | 0 | 2.6% | 84.3% |

Among the quickest 90% of exchanges, 92% of the time was in `put` and `fetch`. **The last were last because of two machines:** the same two were an end of 24 and 22% of the slowest tenth, and in the second run of 20 and 17%. We did not look at why those were slow.

**What follows.**

- With a machine for each host, an exchange now takes what plain sockets take for two transfers, and its p99 is 1.1 times theirs. Both runs held the rate, although 4% of the time was stolen. The two builds did not run in turn, so some of that may be the links.
- What stands in the way there is the second transfer, which a consumer that is picked at random makes unavoidable for a blocking put.
- `steps` took 796 ms, against 680. That is 19 times the idle floor, against 23, which two clusters can't tell apart. Its limit is 500 ms at the median rate of a stream. A run has only ten steps, and we did not count how many puts had learned their backups.

## One machine, with urgent output

310d3401 and 77c6bc47 ran in turn, with `counts --duration 15` on 60 nodes and 32 AMD cores. The limit is the idle floor, 2.1 ms.

| ms, in each of three runs | typical, before | after | p99, before | after |
| --- | --- | --- | --- | --- |
| the producer starts | 1.1, 0.5, 0.5 | 0.7, 0.5, 0.5 | 14, 3.2, 2.6 | 3.3, 4.5, 2.2 |
| `put` | 14.2, 6.5, 6.4 | 7.7, 5.9, 5.4 | 43, 16, 16 | 20, 18, 13 |
| the handle travels | 4.8, 2.2, 1.9 | 2.6, 2.1, 1.8 | 25, 9.2, 7.4 | 9.9, 8.3, 5.6 |
| `fetch` | 1.6, 1.4, 1.5 | 1.2, 1.4, 1.3 | 12, 4.9, 5.2 | 5.9, 5.7, 4.5 |
| **all** | **24.7, 11.6, 11.3** | **13.9, 11.0, 10.0** | **70, 29, 23** | **31, 35, 19** |
| all, on 4 nodes | 8.4, 6.6, 5.6 | 6.3, 6.6, 4.8 | 18, 14, 9.0 | 12, 14, 8.3 |
| plain sockets beside the load on 60 | | | 26, 11, 12 | 16, 15, 10 |
| handoffs a second | **197,884**, 200,009, 199,842 | 199,685, 200,124, 199,887 | | |
| time stolen by the machine's host | 2.3, 0.3, 0.5% | 1.2, 1.0, 0.1% | | |

The typical exchange is 5 to 11% shorter in the quiet pairs. **The p99 shows no gain:** it follows the stolen time, in either build. The cores spent 57% in programs, 35% in the kernel and its interrupts, and 7% idle, and 34 to 38 of the 60 loops were waiting for one.

**What stands in the way** is that the load fills the machine. In the quietest run plain sockets beside it had a p99 of 10 ms, so ours is twice theirs. Each way to shorten the queue for a core was measured:

| trial | what it gained |
| --- | --- |
| [room ready ahead, and a word straight to the sending thread](../decisions/trips-of-a-put.md) | nothing |
| leases, by subtracting their two trips from traces; not built | at most 10 to 14% of the typical exchange |
| [datagrams, with no retransmission](../decisions/datagrams-and-rings.md) | 0.4 cores of the loops, and 5 to 10% |
| an io_uring | it lost 17 to 25% |
| [more or less priority for the nodes](../decisions/ordinary-python.md) | it more than doubled the wait |

[Performance](../../docs/reference/performance.md) has the runs beside f7ed91f. Its workers still take one to two cores less than ours.

## Four nodes: each microsecond that is left

This is `counts --nodes 4 --duration 10` on 32 AMD cores, with LTO. The profile is 3 s of a run that lost 1.5% of its time to the machine's host. It is of dfe92152 with [its functions ordered](../decisions/pages-of-a-handoff.md), which made no difference here.
All of the load's CPU is divided by its 200,000 handoffs a second, so the rows include its 5,100 fetches a second.

| | µs a handoff | the most of it |
| --- | --- | --- |
| workers: the interpreter | 49 | running bytecode 15, and allocating 4. Most is the benchmark's own loop; 1 to 3 are our two Python functions. |
| workers: the kernel | 17 | one sleep for each handoff |
| workers: our extension | 13.5 | 4.6 in the three functions that run first after a sleep |
| workers: the C library | 3.7 | `malloc` 1.1 |
| workers: heartbeats | 1.4 | eight wake-ups a second |
| loops: our code, and the C library | 11.4 | lists and holds 3.3; looking at all 250 workers' rings 0.6 |
| loops: the kernel | 6.1 | |
| the threads that wake workers | 10.9 | nearly all in the kernel |
| transfers | 2.1 | |
| **all** | **115** | 23 cores |

So the kernel takes about 35 µs, mostly for sleeps and wake-ups, and our own code about 25. [What the workers take beyond f7ed91f's](../decisions/pages-of-a-handoff.md#the-gap) is 7 to 11 µs, of which about half pays for two promises. None of four ways to win some back showed a gain worth keeping.

The quietest run, of dfe92152 itself, lost 0.2% of its time. A process read every thread's counters beside it, which may have lengthened the tail.

| one 1 MB exchange, ms | typical | p90 | p99 |
| --- | --- | --- | --- |
| `put` | 3.65 | 6.9 | 12.5 |
| the handle travels | 1.50 | 3.0 | 6.7 |
| `fetch` | 0.72 | 1.6 | 4.7 |
| **all, with the start and the check** | **6.8** | | **21.1** |
| plain sockets beside the load | | | 7.2 |
| the same on the idle machine | | | 1.9 |

**What stands in the way on four nodes is the loops, and not a full machine.** The cores were 25% idle. But the four loops ran for 3.49 cores and waited for 0.5 more, so **they all but never slept.** Each carries 50,000 handoffs a second, at 17 µs.
Whatever comes to a loop therefore waits for a turn to end, and an exchange comes to one seven times. A handle takes 1.5 ms for two of those and a wake-up, and a put 3.65 ms for four. We did not time the turns themselves.
On 60 nodes it is the other way round: 9% of the cores were idle, and 37 of the loops were waiting for one.

The target is half of f7ed91f's 7.8 ms, which is about half of what plain sockets took beside this load. Cheaper workers would probably do little for it on four nodes. It needs a loop that looks at puts and fetches between one worker's handoffs and the next's, or more than one loop for a node of 250 workers.
Neither was built. The first changes the order of a node's work, and the second is a new design.
