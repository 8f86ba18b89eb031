---
topic: The exchange, and scale
summary: "What made views in an all-to-all, and 2,000 simulated hosts."
---

# Fewer views, and cheaper ones

An all-to-all among 120 hosts made about 170 views, and cost a node nearly four times the CPU for each value that it does among 12. The target was no views, and 1.5 times.
**It is now 10 views, and 2.3 times.**

## What the views were

The nodes' logs showed no repairs. All were new groups, of two kinds.

- **A put that had tried all three groups.** On busy cores three backups in a row can each take 105 ms. The put asked for a fourth, and each view then held up every link.
- **Twins.** Local hosts share one machine's memory, so a group is half full at 4 MB. Each owner asked at its own moment, and got a view within 100 ms.

A profile of 256 hosts beside a failure also had 41% of the CPU in copying, checking and walking views, which were B-trees.

## Changes

`moorings bench scale --row all-to-all`, on eight cores that builds also used, without LTO. Each row adds to the last. These are single runs, so trust the views more than the times. At 12 hosts a value cost 1.0 to 1.3 ms throughout.

| 120 hosts | views | CPU for a value, ms |
| --- | --- | --- |
| before | 169, 178 | 3.8, 4.2 |
| members and groups in sorted arrays that copies share, and keepers inline | 155 | 3.0 |
| each hedge but the first allows twice the slowest recent save | 163, 217, 141 | 3.4, 3.6, 2.6 |
| a put hails its backups, and twins wait as aimed groups do. These two were not timed apart | 10 | 2.6 |

**Learning from recent saves gained nothing by itself.** We expected it to do the whole job. But the first puts have no history, and a backup's pulls can stall for a second while its loop runs.
The same change had a stuck put ask at once, and not at the next review, which may have hidden a gain. It stays because it limits the attempts of a put that has many groups to try.

**No time limit can tell a busy backup from a paused one.** One whose three backups are paused should have a fourth within half a second, and busy ones take longer than that. So the put asks them on their links, as it makes its third attempt.
If one answers and has room, the put waits 2 s before it asks for a group. It can't wait for good, since a host behind a firewall answers and never pulls.

Two more changes apply only to large clusters, and were not timed. Owners that repair at once no longer all choose the least loaded member: each prefers a fellow keeper, and then has an order of its own. And the leader rests 0.5 ms for each member between views.

## Two thousand simulated hosts

In `testing/sim/tests/many_hosts.rs` a tenth pause for 5 s and then die, while each other host sends the next a value a second. No live host was expelled, every fetch had the right bytes,
every value with a live keeper had two again, and all memory came back. It has its own checks, since the trials' oracle holds only 64 machines. The simulator charges nothing for CPU, so it says nothing of overload.

| hosts, in two runs | start together, s | worst wait, s | views for the failure | a host's bookkeeping messages a second, before; during |
| --- | --- | --- | --- | --- |
| 200 | 1.5 | 0.11, 0.21 | 15 | 15, 18; 15, 17 |
| 2,000 | 13 | 0.91, **1.24** | 6 | 16, 17; 16, 17 |

The leader of 2,000 rests a second between views, which is probably what the worst put waited for. That run takes 15 to 25 minutes and 13 GB, so it needs `--ignored`.

## What is left

The rest of the 2.3 times has not been taken apart. Each pair of 120 hosts exchanges only three values each way, over 20 s, and each pair of 12 within one window. So the larger run sends bookkeeping for nearly every value, and has 240 processes on eight cores.
One later run, again on eight cores of a busy machine, gave 0.98 ms at 12 hosts, and 2.29 ms and 9 views at 120.
