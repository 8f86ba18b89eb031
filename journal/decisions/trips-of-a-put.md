---
topic: The exchange, and scale
summary: "What each trip through a loop costs a put, why urgent output leaves first, and why ready room and leases do not pay."
---

# The trips of a put

## The problem

At full load the put was [over half of an exchange's wait](../runs/where-the-time-goes.md), and the aim was half of f7ed91f's p99. The plan was to take the put off both loops, with room that is ready ahead and leases for the data threads.
**The aim is missed.** Reordering a turn took 10 to 18% off the median. Two of the trips were then removed, and that gained nothing that we could measure. So leases were not built.

## The method

A throwaway build wrote a timestamp at each step of every 1 MB value, and changed its switches twice a second, in all processes at once. So the variants of one run share its stolen time.
The load is `counts` on 60 nodes and 32 AMD cores. A variant has 170 to 250 exchanges in a run, so **its p99 is the second or third worst**, and the p50 and p90 say more.

## The trips

A put visits a loop four times on its way, and the rest of the exchange three times. These are means in ms, from the quietest run, which lost 0.1% of its cores to the machine's host.

| | who must get a core | before | with urgent output first |
| --- | --- | --- | --- |
| the producer starts | worker | 0.6 | 0.6 |
| it asks for room | **owner's loop** | 0.50 | 0.51 |
| it has room | worker | 0.66 | 0.70 |
| it copies and sums | the same | 0.91 | 0.82 |
| the bytes reach the backup | **owner's loop**, and a thread on each host | 2.38 | 2.22 |
| the backup's loop has them | **backup's loop** | 0.56 | 0.48 |
| the owner has `Kept` | **owner's loop** | 1.03 | 0.56 |
| the put returns | worker | 0.44 | 0.34 |
| the send is read | **owner's loop** | 0.61 | 0.61 |
| the push reaches the consumer's host | **its loop**, and a thread on each host | 2.52 | 2.45 |
| its loop has the bytes | **its loop** | 0.63 | 0.55 |
| the consumer wakes and checks, with all else | worker | about 0.9 | about 0.8 |
| beside the copy: the backup has `Keep` | backup's loop | 0.92 | 0.59 |
| beside the push: the handle is delivered | consumer's loop | 1.15 | 1.01 |

A trip costs 0.5 ms here, and 1.2 on the worst machine, where we had believed 1.5. Those that began with a write to a link cost double. A loop woke workers before it wrote its links, wrote only six links in a turn, and could lose its core at each of those calls.

## Kept: urgent output first

After it has read its links and inputs, and again after it has served its workers, a turn fills the rings, writes the links that a blocked worker waits for, and wakes the workers whose calls it has answered.
Those links carry `Keep`, `Kept`, or the first message with a new value, for values of over 32 KB. Receivers of plain mail are woken later in the same turn. A crowd of answers goes to the waker's threads, as before. No rule of the protocol has changed.

| p50, p90 and p99 in ms; stolen time | 2.2% | 1.6% | 0.1% |
| --- | --- | --- | --- |
| before | 21.9, 36.4, 51.6 | 18.1, 27.3, 44.1 | 11.6, 17.4, 22.6 |
| **urgent output first** | **19.6, 30.6, 45.1** | **14.9, 22.7, 26.2** | **10.1, 14.6, 19.9** |
| and ready room | 18.8, 34.9, 55.3 | 15.4, 24.1, 33.0 | 10.2, 14.5, 19.6 |
| and the copy's end told to the sender | 21.7, 47.0, 86.5 | 15.5, 23.5, 33.3 | 9.8, 13.8, 18.4 |
| and turns of 300 µs for data threads and workers in a call | 22.2, 41.3, 57.6 | 16.4, 25.7, 35.6 | 10.2, 14.8, 19.3 |

The rate was held in all three. An earlier series had a prototype of the same change. Its other rows each change one thing from the second.

| p50 and p99; stolen time | 4.6% | 3.4% | 1.9% |
| --- | --- | --- | --- |
| before | 27.8, 65 | 20.4, 51 | 17.6, 44 |
| urgent output first | 22.6, 74 | 17.4, 37 | 15.5, 28 |
| the worker is given its room after `Keep` has left, as is kept | 20.2, 70 | 18.2, 49 | 15.1, 31 |
| a loop that has lost its core does not look for input before it goes on writing, as is kept | 22.3, 57 | 18.3, 78 | 15.2, 35 |
| the waker's threads make all other wake-ups | 25.4, 76 | 20.5, 44 | 18.6, 41 |
| a busy loop moves the bytes itself | 24.0, 65 | 20.3, 53 | 16.8, 46 |
| the sender waits for the whole value | 23.0, 61 | 17.5, 42 | 16.2, 35 |
| turns of 300 µs, as above | 21.7, 58 | 17.1, 42 | 15.1, 30 |
| turns of 2 ms for the loop | 22.4, 52 | 16.8, 45 | 15.7, 31 |

## Lost: ready room

A busy node laid warm room on every worker's shelf, as long as the longest recent put, up to 2 MiB. The worker took it with one exchange and began to copy, and the node gave back the end that it did not need.
Room was laid only in a store that was half empty, and went back to the system 4 s after the last put. It is 7d5e7d42, with its tests, and is removed by "Remove the room that was laid out ahead".

It worked: 92 to 94% of puts found room. **But the copy grew by about what the round trip had taken.**

| mean ms, in the three runs | until it has room | the copy | both |
| --- | --- | --- | --- |
| asking | 2.00, 1.87, 1.21 | 1.73, 1.25, 0.82 | 3.7, 3.1, 2.0 |
| ready room | 0.11, 0.14, 0.07 | 4.58, 3.08, 1.61 | 4.7, 3.2, 1.7 |

We think that the scheduler makes a thread wait for as long as its own work would take on its share of a core, and that a sleep counts as that wait. A worker that has slept for its room copies with a clean slate. One that goes straight on is behind already, and has just woken a loop as well.
We did not prove that, and the room may also have been colder than room that has just been freed. To copy first and call afterwards was not tried.
On four nodes no put found room, for a reason that we did not look into.

**So a hop's time in a trace is no measure of what removing it gains.** Taking that trip's time from each exchange had promised 1.7 to 3.5 ms at the median.

## Lost: the copy's end goes straight to the sender

The thread that was waiting to send listened to the doorbell too, and read one word in the worker's session. That spares the trip in which the loop passes on the last `Written`.
From the copy's end to the backup took 4.07, 2.86 and 2.12 ms, for 3.99, 2.93 and 2.33 without. A loop that is awake has usually passed on most pieces already, and the rest is two threads' copying.
It is the commit "Have the thread that sends a value hear of the end of its copy without the loop", and the next removes it.

## Not built: leases

Leases would remove the last two trips, which bring `Kept`. They were not prototyped. Taking all of both trips' time from each exchange gives a bound, for the fourth row of the table of totals:

| p50 and p99 | | | |
| --- | --- | --- | --- |
| as measured | 21.7, 86.5 | 15.5, 33.3 | 9.8, 18.4 |
| with neither trip | 18.7, 84.9 | 13.7, 31.9 | 8.8, 16.4 |

That is 10 to 14% of the median, and 2 to 11% of the p99. A lease would put a data thread's waking in their place, which costs about as much as one of them, and ready room showed that such bounds flatter.
It would need a second place that answers puts, a backup that serves a value before its loop knows of it, and a rule for calling leases in on both hosts. That is too much for a twentieth.

## What is left

An exchange is about 2 ms of CPU in series: a copy, two transfers and a check. The quietest run had about four threads for each core that were ready to run, so that alone takes about 8 ms of the 10. Any handoff's p99 there was 12 ms, and plain sockets' 10.
**What can still halve the wait is less CPU for the whole load, or one transfer in place of two.** Fewer hops can't.

## Other loads

The newer build in these rows still had both of the changes that lost.

| | before | after |
| --- | --- | --- |
| `counts` on 4 nodes, one run: p50, p90, p99 | 6.3, 8.2, 9.9 | 5.8, 7.6, 11.2; and 5.9, 7.8, 10.9 with only the urgent output and the unused room |
| `bound --duration 3`: p99 in ms, and over that of sockets | 10.4, 1.50 | 8.7, 1.56; 9.1, 1.59 |
| ms lost in a step, and over that of sockets | 13.3, 1.41 | 10.8, 1.31; 11.4, 1.36 |
| ms that handoffs add | 11.7 | 5.3; 5.2 |

With no transfers on the loop, `bound` had p99s of 1.54 and 1.35 times the sockets', and lost 1.20 and 1.53 times as much. So the loop is not the culprit that [we had suspected](fewer-hops.md). Both targets of 1.25 are missed.
The rate of short puts was not timed again.

**`--poll` still pays, and stays.** These are the median waits of one fused exchange at a time on idle cores, in two rounds of `bench/compare/ratios.py`.

| ms | one socket | without | with `--poll` |
| --- | --- | --- | --- |
| 4 KB | 0.071, 0.079 | 0.407, 0.376 | 0.100, 0.130 |
| 1 MB | 0.58, 0.50 | 1.22, 1.00 | 0.87, 0.88 |
