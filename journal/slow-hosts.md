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
- It is **unsteady** if two of 100 pings stall for 60 ms while none of another peer's do. New transfers keep away, but none starts again.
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

## When every link is busy

Five hosts, each with two threads that put, hand on and fetch as fast as they can for 15 s. The figure is the bytes on the links over those that were needed, headers included. One run each.

| | before | a trial every 5 s | and a vain trial costs the time for 200 MB |
| --- | --- | --- | --- |
| 100 Mbit/s; 1, 4 and 16 MB | 1.35 | 1.13 | 1.06 |
| 1,000 Mbit/s; 1, 16 and 80 MB | 1.03 | 1.03 | 1.01 |

Each of those runs found a host sick once or twice, when it was only the busiest for a moment. So a host is named to operators only once a second look agrees.
