---
topic: Moving and keeping bytes
summary: "Trials against another peer, so that a slow host is gone round and a slow network is left alone."
---

# Slow hosts

## The problem

Everything that went round a host waited for it to fall silent. One that trickled kept its share of the backups, of the fetches and of each
line. Between separate machines, a bystander capped at 100 Mbit/s took a 16 MB exchange between two others from 0.18 s to 1.6 s.

The opposite mistake was there too. A short put allowed its backup 25 MB/s, so when every link was slower than that, puts were sent twice or more.

## How to tell that a host is slow

| how | against |
| --- | --- |
| A fixed speed, as before. | Any figure is too low for one network and too high for another. |
| Slower than it used to be, or than others used to be. | When all links slow down together, every peer looks slow. Only a second attempt would show otherwise, and that is the load that we must not add. |
| Hedge late transfers, within a budget. | A hedge of 2 GB is a dear way to ask a question. And the way back is to try the host with real puts, which is the p99 that we are protecting. |
| The kernel's figures for each socket. | They say nothing of a starved process, and nothing while nobody sends. |
| **A trial: the same 1 MB of zeros with the suspect and with another peer, now.** | Chosen. It costs a few MB and a few round trips. |

Only the last was built. The rule behind it: *choosing another host is free, so any evidence will do; starting again costs bytes, so that takes a trial.*

- A transfer is **late** at three times the usual for its size, and 20 ms more if it is short. That only starts a trial, and for 2 s makes new puts and fetches prefer others.
- A peer is **slow** if it twice needs three times as long as another, and 10 ms more. Then transfers that are under way leave it.
- It is **unsteady** if two of about 100 pings stall for 60 ms, or most dawdle, while none of another peer's do. New transfers keep away, but none starts again.
- Trials go on in the background until it has passed two in a row. No caller ever waits for one.

**The receiver does the timing, and counts real bytes too.** Beside four stripes of our own put, the zeros get a fifth of the suspect's link, and any backup
would lose to an idle peer. The sender can't count for it: a socket takes megabytes at a time. A backup that is taking bytes quickly from anyone is busy, and not slow.

**In a line, everyone behind the slow host sees the same trickle.** Each tries the host ahead, and only the slow one loses. Its follower asks the keeper for the place ahead of it,
since that host's link is nearly idle. Going back to the keeper would halve the speed of the whole line.

**A put can't carry on from the bytes that it has moved,** since the new backup has none of them. The first attempt goes on, and may still win. A put that was aimed at the
slow host was at first left alone, since that host needs the bytes anyway. The audit then saw such a put of 137 MB raise `NotSaved` after its 10 s, which a hint must never cause. It now goes round like any other.

## What we got wrong

These are from network namespaces on one overloaded machine: six hosts at 1,600 Mbit/s, and 1 MB exchanges between five of them for 12 s from the start of the fault. One run each.

**Lost packets and a starved CPU often spare a trial.** The first version (821d28a) then let real puts find out, and kept away for 2, 8, 30 and 60 s after each stall. Each owner paid for every step.
Pings cost next to nothing, and 100 of them seldom miss.

| p99 in ms, well and then with the fault | before | finding out with real puts | with pings |
| --- | --- | --- | --- |
| 5% of packets lost | 15, 153 | 15, 153 | 25, 23 |
| the node runs a tenth of the time | 14, 98 | 21, 89 | 23, 36 |

The growing spells remain, for stalls that are too short or too rare for the pings.

**Trials were a load themselves.** With every link capped at 100 Mbit/s, five hosts each spent the six trials that they may save up, and the median exchange of the first 8 s was 206 ms against 150 before.
Now the other peer goes first, and if two in turn are late as well, the round ends there. The median was then 147.

**A backup that came back would have taken every short put,** since they go to whichever has had the fewest bytes. It may now catch up by only 4 MB.

**A slow peer could teach its own speed as the usual,** within 0.2 s of four stripes, if its first trial acquitted it by chance. Now a late transfer teaches nothing. The usual rises
when a trial shows that others are as slow, and a much-used peer has a trial after 128 MB if there is one to spare.

**Each owner paid for its own discovery:** 4 of the first 33 exchanges of 16 MB took about 0.5 s in place of 0.17. A host that finds a peer sick now warns the rest, and it was 1 of 41 (0.76 s).
They only shun the peer until the next warning is due, so nobody needs to be believed, and a slow link is not crowded with trials.

**Trials could run out.** On an overloaded machine the audit saw a host at 10 Mbit/s that nobody had found slow after 35 s, and two puts that raised `NotSaved` for it. From reading, vain trials had spent all that were saved.
A transfer that has been late for a second now has one regardless, though each peer has at most one in 3 s.

## Late is not silent

`status` and `ls` took a host for silent if it had not answered in 2 s, and so showed its values as short of a copy. The first repair gave an answer that had begun 10 s more. Then the audit's `slow` failed again,
on an answer that stood still. Worse, `expel --dead` would have taken such a host for dead. One list meant both "somebody else must describe its groups" and "its copies don't count", and only the first follows from a missing answer.

| how to decide the second | against |
| --- | --- |
| Longer limits. | Every look at a paused host would wait for them, and some link is always slower. |
| The protocol's verdict alone. | It has none on a host for which nothing waits, so the first look after a death would show all as well. |
| This node's own verdict, `unheard`. | A full queue that holds up the answer holds up this node's link too. |
| **Give the host something to acknowledge, and wait for that or for the protocol's agreed verdict.** | Chosen. The first look after a kill takes about 2 s, where a refused connection used to settle it at once. |

Only the last was built. A host that is neither heard nor agreed to be silent in all of 6 s, as across a cut with no way round, is silent too.
In the audit's next run of `slow`, on a machine with a load of about 80, three of the six listings at 10 Mbit/s waited the whole 6 s. None showed a value as short, and every promise held, as in a second run on the final code.
There one listing took 11.4 s, which is two rounds of the question.

## When every link is busy

Five hosts, each with two threads that put, hand on and fetch as fast as they can for 15 s. The figure is the bytes on the links over those that were needed, headers included. One run each.

| | before | a trial every 5 s | and a vain trial costs the time for 200 MB |
| --- | --- | --- | --- |
| 100 Mbit/s; 1, 4 and 16 MB | 1.35 | 1.13 | 1.06 |
| 1,000 Mbit/s; 1, 16 and 80 MB | 1.03 | 1.03 | 1.01 |

Each of those runs found a host sick once or twice, when it was only the busiest for a moment. So a host is named to operators only once a second look agrees.

## On separate machines

Six 2-core virtual machines, 2 to 4 ms apart. Their traffic goes through tunnels that share those cores, so even the raw link's p99 is two to five times its median. *Before* is 9fdc5f9 and
*after* is d85a9a7. Each cell is one run of 6 to 40 s: the median and the p99 in ms, and in brackets the count. **Below 100, the p99 is just the slowest.**
[Every run is here](../../bench/results/slow-host.txt), with the raw link beside each: about 10 ms for 1 MB, 95 for 16 MB and 700 for 128 MB.

| | | all well | capped at 100 Mbit/s | 5% of its packets lost | 48 busy loops |
| --- | --- | --- | --- | --- | --- |
| bystander, 1 MB | before | 22, 37 (418) | 21, 213 (241) | 21, 164 (399) | 19, 109 (344) |
| | after | 22, 57 (508) | 20, 40 (436) | 20, 44 (445)\* | 25, **120** (337)\* |
| bystander, 16 MB | before | 200, 463 (49) | 1,446, 2,703 (9) | 309, 662 (35) | 570, 858 (25) |
| | after | 193, 624 (56) | 180, 383 (151)\* | 179, 354 (52) | 196, 359 (52) |
| bystander, 128 MB | before | 1,050, 1,476 (6) | 1,196, 11,384 (3) | | |
| | after | 1,109, 2,634 (7) | 1,072, 1,291 (6) | | |
| slow owner, 1 MB | before | 12, 24 (145) | 11, 126 (73) | 11, 288 (126) | 15, 112 (50) |
| | after | 10, 29 (166) | 11, 41 (87) | 10, **221** (129) | 14, 49 (68) |
| slow owner, 16 MB | before | 98, 142 (18) | 90, 1,362 (7) | 90, 411 (17) | 88, 301 (6) |
| | after | 83, 161 (20) | 92, 137 (8) | 91, **303** (19) | 111, 126 (4) |
| broadcast, 16 MB | before | 104, 144 (25) | 1,354, 2,712 (6) | 337, 970 (18) | 267, 334 (7) |
| | after | 142, 225 (20) | 127, 144 (10) | 146, 224 (23) | 136, 184 (6) |
| broadcast, 128 MB | before | 662, 791 (3) | 8,447 (1) | | |
| | after | 879, 946 (3) | 805, 967 (2) | | |

\* The host was found during this run. In the other *after* runs of its column it was known already.

The target is a p99 within 1.5 times that with all well. The three in bold miss it. [The second attempt](#a-second-attempt) explains the two with a lossy owner. With the busy loops, another run from the start of the fault gave 47 beside 46.
With all well, *after* is worse than *before* in the tails and in the broadcasts. The raw link's tails were about twice as long in those minutes too, and the runs did not alternate, so we can't say how much of it is ours.
Each node held a trial about every 10 s, for nothing.

**Finding the host costs the transfer that finds it.** The slowest 16 MB exchange at the start of a cap took 0.7 and 0.9 s in two runs. It is worse on nodes that have only just started: one or two fetches of 16 MB
went the whole way at 100 Mbit/s (1.4 s), and a 128 MB exchange took 4.9 s. The log showed why. Over an idle connection the other peer needs 15 to 50 ms for 1 MB, and not 7, so 84 ms is not three times that.
A round that is close now times the other peer again. In one run each, that gave one such fetch and 3.2 s, so it is no cure. Trials of more than 1 MB might be.

**Real starvation is not a quota.** Against 48 busy loops the first build that we took there found nothing: puts took three times as long, but no ping stalled for 60 ms, and 1 MB fits in a few time slices.
Pings took 16 ms on average in place of 3. We nearly had the node time its own sleep, but that overran by only 2 ms. So a peer is also unsteady if its median ping is 5 ms over its quickest, and four times as far over
as the other's. Only pings that find it idle count, or any host with a queue on its link would be named.

**Noise spent every trial.** A single late lap began one, so a host that really slowed down might wait 8 s for its own. It now takes two laps, and half the trials are kept for a transfer that has been late for 250 ms.

**One machine was 3.5 times slower than the rest with no help from us, and puts did not go round it** (86c1b91). That is about where a trial stops seeing a difference. We replaced it before the runs above.

## A second attempt

Reading the code for those misses gave a good story. A fetch put a source that had once been 20 ms late behind one that was known to be sick. A put ranked backups by how long they were still shunned, so a healthy one with
two stalls (8 s) came behind one that another host had found sick (4 s). A sick host's own warnings were believed. And a transfer of up to 4 MiB asked for its trial only once, so it was never overdue.
Commit 1fcd663 changes all four. **It gained nothing that we could tell from noise, and 22be111 removes it.**

Six other 2-core machines ran both builds side by side, timed in turn. Each figure is the p99 of one run, in ms: of 370 to 520 exchanges for a bystander, and of 100 to 240 fetches for an owner. At 16 MB it is the slowest of 14 to 31.

| | as it is | with 1fcd663 |
| --- | --- | --- |
| bystander, 1 MB: all well | 89, 64, 71 | 77, 68, 75 |
| 48 busy loops, from their start or 25 s after it | 102, **109**, 101 | 85, 91, 95 |
| 5% of its packets lost | 59, 57 | 67, 54 |
| slow owner, 1 MB: all well | 31, 29, 29 | 33, 29, 28 |
| 5% lost, timed as before | **238, 231, 232** | **238, 243, 224** |
| 5% lost, the fetch alone | 42, 24, 29, 31, 30, 29 | **73, 58**, 30, 36, 34, 37 |
| slow owner, 16 MB: all well | 274, 394, 287 | 261, 329, 269 |
| 5% lost, the fetch alone | 402, 297, 271 | **500**, 249, 243 |

**The lossy owner's miss was its message, and not the fetch.** The same 230 ms in every run of both builds is TCP's wait to send a lone packet again. The benchmark said that it timed only the fetch, but its clock ran
while the handle was still on its way from the owner. With the handle there first, the build as it is meets the target in every run. A program that waits for a message from such a host still pays that 0.2 s one time in twenty, and nothing goes round it.

**The starved bystander is still missed, in one run of three** (1.14, 1.71 and 1.41 times). The other build's 1.10, 1.33 and 1.27 look better, but it found the host only once in the logs that we read, for 4 s, so the ranking can hardly be the cause.
In the two series that we logged, the busy loops left the median ping at 1.6 and 3.5 ms, beside 0.8 and 3.5 for a peer, and in a trial it mostly needed under twice as long as another. That is below anything that a trial can tell from a healthy host.
What might work is no verdict at all, but to choose backups and sources by their recent times. We did not try it.

## In the check

`moorings check` has no root, and its proxies carry streams and not packets. For `lossy` we could have held a stream back for 200 ms now and then, but that is our own idea of what TCP does. nftables would need a tool that few machines have.
So each proxy attaches a socket filter of four instructions, which drops real packets at random, and the judge demands that the kernel has counted some. Newer kernels allow that only to root, or in a network namespace of one's own.

Its values were of at most 1 MB, and fetched by up to three workers at random times, so hosts seldom passed one on. `--broadcasts` has every host fetch 1, 6 or 32 MB at once.
With `lossy`, `slow` and `starve` in turn, two runs of 130 s had 62 and 72 broadcasts, the second on two cores. Every promise held, and no fault was allowed to explain anything.

## The rules in detail

[The manual](../../docs/internals/placement.md) has the outline. These are the finer rules and thresholds, in the code's own words, as they stood at commit dfe92152.

Each node has up to three open groups with different backups, in other racks where it can. If a
backup is full or unreachable, has closed its link, or has saved nothing for 100 ms plus the time to send the value at 25 MB/s,
the put **hedges**: it tries another group as well, under another id. The first attempt to be saved
wins, and the others are freed like any value that nobody holds. Each hedge but the first also allows twice the longest that a save has lately taken.
If a put has tried every group, its node asks the view for one more, unless twelve of them have keepers that all answer. It first **hails** the backups on their links, and gives 2 s more to one that answers and has room.

From 8 MiB, that time is judged differently. The backup says every 100 ms that it is `Pulling`, unless it has heard nothing from the owner
for 2 s. The put hedges after 400 ms with neither that nor a `Kept`, or once a backup that has had no trial has saved nothing for as long as all of the owner's unsaved puts would take at 5 MB/s.
The backup of a shorter put says `Pulling` too, while its bytes are trickling in.

The driver says which peers have stalled, and which have lost a **trial** of speed against another and so are **slow**. For a while, puts **shun** a backup
that has stalled, if all else is equal. They hedge at once round one that is slow, and an owner replaces a slow newcomer. No rule about keepers depends on any of this.

## The corners

These are too fine for the manual.

- A put goes round a backup that freezes after about 0.4 s, or sooner if it is small. It then sends the whole value again. From 8 MiB, it waits 2.4 s for a backup
  that runs but gets no bytes.
- A [slow host](../../docs/operations/failures.md#when-a-host-is-slow) is found by a late transfer, so those that are under way then lose about 0.5 s, or a few seconds on nodes that have just started. One that is less than about four times slower than the others,
  or that still moves 1 MB in 10 ms, is not found. Nothing goes round a slow host's own puts, its messages, or ticket calls that need it as a keeper.

A host that is slow only in sending holds up no put or repair that is filling it, so those carry on.
The slow host keeps what it has. It is used again a few seconds after it recovers, or after about 15 s among 60 hosts.
