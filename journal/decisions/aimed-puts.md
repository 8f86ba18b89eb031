---
topic: Moving and keeping bytes
summary: "One transfer that both saves and delivers, in place of two guesses."
---

# Aimed puts

## The problem

An exchange moved its bytes twice, one after the other: to the backup, and then to the consumer. Between separate machines it took two to three
times one raw transfer. [Fetching ahead](../superseded/fetching-ahead.md) and [sending ahead](../superseded/sending-ahead.md) hid a round trip by guessing from the line of code that
made the put, and never showed a gain at p99. Both are gone. A program now says `to=`.

## How the consumer becomes the backup

| how | for | against |
| --- | --- | --- |
| Each value names its own backup | No groups to open. | Keepers would leave the view, and with them every rule of recovery. |
| A group for every pair, implied by its id | No change of view, ever. | An expulsion must then make 2 × 59 groups real, nearly all empty, and every walk over groups needs a second form. |
| Only send a spare copy early | The smallest. | Both transfers still leave the owner's link. It halves the wait only where that link is idle and twice as fast as needed. |
| **A group for a pair when it is first missed, and a spare copy meanwhile** | Chosen. The rules don't change: a put only picks a group. | The first put to each host is not a single transfer. A host's failure takes more views to repair. |

Only the last two were built, and both are needed: the spare copy also serves a list of consumers, and one in the owner's rack.

- **Views.** Each new view holds up every link until its receiver has read it. Random pairs on 60 hosts would open 3,540 groups one by one, for minutes.
  So a node that misses more than eight hosts asks for all the rest at once. A grid's ranks have fewer neighbours than that.
- **Ordinary puts keep to their three groups.** Spread over 59, nearly any two deaths at once would lose something, for programs that never asked.
- **An empty aimed group is repaired like any other,** and only then retired. Retiring it as soon as its consumer fell silent would save two views, and is wrong: the consumer
  may answer a put while the request is on its way, and a saved value would go with the group.
- **A spare copy has no timer.** We first gave it 5 s. That throws away a 2 GB copy on a slow link, and a time long enough for that breaks promise 5.
  The owner says when it frees the value.
- **A consumer that is avoided as a backup still gets its spare copy.** At first it did not, and a test lost one consumer in about fifteen new clusters. We blamed
  slow look-ups, and then a stale view, and mended both to no effect. A host that has just joined may refuse its first connection, and is then avoided for 3 s.
- **A put that was hedged lost its consumers,** since they had been told only of its first attempt. They are now told of whichever is saved. We found that by reading, after the same test had failed once more on a busy machine.
- **A name that can't be found** costs a put 25 ms, and then nothing for 2 s. That was at first the whole limit, and on a starved machine one put in
  about twenty then lost a consumer whose look-up was merely slow. A put now waits up to 250 ms for the registry's first answer.

## Round trips

From the start of the put until the consumer has the bytes, between hosts:

| | save | hand over | fetch | in all | transfers |
| --- | --- | --- | --- | --- | --- |
| 84e6679, when it had not guessed | 2 | ½ | 1 | 3½ | 2 |
| plain, up to 4 MiB | 1 | ½ | 1 | 2½ | 2 |
| aimed, up to 4 MiB | 1 | ½ | 0 | 1½ | 1 |
| aimed, larger | 2 | ½ | 0 | 2½ | 1 |

The last round trip of a short one is promise 1: `put` returns when the backup has answered, and only then can the program send the handle. A large value keeps its request, so that the backup has found room before any byte moves.

Between two-core machines, one exchange at a time (`bench/two_machines.py`, one run, on cb18f29), the medians were these, in ms:

| | one raw transfer | plain | aimed | aimed over raw | target |
| --- | --- | --- | --- | --- | --- |
| 1 MB | 17.1 | 38.0 | 20.6 | 1.21 | 1.5 |
| 16 MB | 249 | 472 | 253 | 1.02 | 1.15 |
| 128 MB | 2,006 | 2,821 | 1,501 | 0.75 | 1.15 |

The last is under one because that link gave more to several streams than to one.

## Opening the groups

At full load on 60 nodes, aimed exchanges had a *longer* tail than plain ones: 72 to 273 ms against 48. On 60 machines the p99 was over 150 ms for the first 14 s, and then fell below the plain one. So it was the opening of the groups.
The simulator had shown three views for that, but its hosts all found their consumers in the same moment. At the load's own pace of 1.3 exchanges a second it took 104, and each held up every link.
The member that pools the petitions now rests after a view that opens groups, for 30 ms a member and at most 2 s. It then takes 6 views. Puts lose nothing but the saving, since a spare copy goes meanwhile.
The aimed p99 on 60 nodes was then 93, 34 and 43 ms, beside 63, 36 and 46 plain: level, and no longer double.

## Trying to break them

Someone who had not written aimed puts added them to all three checks, as new mixes, so that the older seeds draw what they did.

| check | what is new | result |
| --- | --- | --- |
| model | `aimed_puts`: one consumer or all, with an expulsion, a death, a false alarm, a hedge or no room at every step. It catches `NoUnexpect` and `ExpectFromExpelled`. | Nothing found. |
| simulator | `--aimed`: 2 to 14 hosts, and a crash, pause, cut or full store for the consumer (or the owner) at a random point of a put. `--tight`: `Settings.capacity` holds a few values. | 1 below. |
| `tests/aimed_views.rs` | What the view costs. | 2 and 3. |
| `moorings check --aimed --fill` | Every style of put, by id and by name, one consumer or several, and `fetch_async`. | Every promise held. It catches `NoUnexpect`. |
| reading the daemon | | 4. |

1. **A keeper with no room held up its group's tickets for good** (seed 248, `--aimed --tight`; it needs no aim). A new owner had a value that the old one had freed, so a keeper had to copy it again.
   Answers wait for that, and the waiting load was all that held the value. Such a keeper is now unfit, and is replaced. If no member has room the group's ticket calls still wait (seed 1009),
   and `--tight` then lets them time out. It also put off judging whether groups were whole, if any host had lately lacked room. [That hid two bugs](../runs/test-changes-recovery.md#groups-that-stayed-short-beside-a-host-with-room), and both excuses are now narrower.
2. **One host got most of the copying.** Aimed groups counted as no load, so every owner chose the same one. With `--copies 3` on 20 hosts it was in 276 groups, and the others in 35 to 52.
   Counting them would not do, once many owners choose from one view. Each pair of owner and consumer now has its own order of members.
3. **Owners raced for the view.** Each race has one winner, and each loser has sent a whole view and reads another. The simulator's registry takes no longer for that, so its times hid it: the repair below was
   3,851 proposals of 47 kB, or 180 MB before the reads. Changes to aimed groups now go to one member as petitions. Ordinary groups are few, and still race.
   Backing off after a lost race was not built: it would leave the 199 views, each of which holds up every link.
4. **A prefetch from a silent host kept its room,** since only complete copies were evicted. The consumer's own puts got `StoreFull`.

With every host aiming at every other, and then one killed while a ticket call waits in each group that it backed up:

| simulated, one seed | 60 hosts, before | 60 hosts | 60 hosts, each aiming at one | 600 hosts |
| --- | --- | --- | --- | --- |
| aimed groups | 3,360 | 3,360 | 56 | 3,600 |
| the view | 47 kB | 47 kB | 4 kB | 111 kB, from 46 |
| views to open them, and proposals | 61 of 1,472 | 3 of 3 | | 1 of 1 |
| views to repair, and proposals | 199 of 3,851 | 20 of 45 | 17 of 19 | 18 of 48 |
| until no group named the dead host | 1.9 s | 1.9 s | 3.0 s | 2.6 s |
| the slowest ticket call | 1.9 s | 1.8 s | 2.2 s | 2.0 s |
| the most groups that one host took on | 45 of 118 | 6 of 118 | 2 of 9 | 3 of 20 |

It is 3,360 and not 3,540 because three of each host's consumers are its ordinary backups. Simulating the opening for 600 hosts took 154 s on a busy machine, and was stopped after 400 s without petitions.
So `make test` has 100 hosts, and the 600 run with `--ignored`.

Still so:

- An aimed group stays while its two hosts do. Among 600 hosts each has six, and a seventh consumer only ever gets a spare copy.
- A share is not taken back when the cluster grows, so one that grows from 60 hosts to 600 while all aim can have about 13,000 aimed groups. That is reckoned, and was not run.
- If the first member answers but can't write the view, each step of an aimed group's repair waits 500 ms and then races.

## The rules in detail

[The manual](../../docs/internals/placement.md) has the outline. These are the finer rules and thresholds, in the code's own words, as they stood at commit dfe92152.

A put may be **aimed** at the hosts that will fetch it. It then prefers a group that one of them keeps, so one transfer both saves and delivers.
If there is none, its node asks the view for an **aimed group** for next time, unless that would put the backup in its own rack. A node opens
at most 64 of those, and no more than its share of 4,096 among the members of the moment. Any consumer that is not a keeper is told to **expect** the value, and pulls a spare copy. That stays until a holder there
lets go, the owner frees the value or is expelled, or the room is needed. Nothing relies on it.
An owner may also **push** a saved value, by telling the host that it is about to send the handle to that it should expect the value. That host says `Fetching` if the copy is used.
Each such fetch earns the line of code that made the put four pushes, up to 16. A value of over 256 KiB is pushed only if puts have lately been saved quickly enough to move it in 8 ms.

## The corners

These are too fine for the manual.

- The first aimed put to each host moves its bytes twice. So do all of them for the first seconds of a job in which every host aims at every other.
