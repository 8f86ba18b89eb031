---
topic: The exchange, and scale
summary: "One call, bytes on the link, and why no room is leased ahead."
---

# Short puts

One node took 12,000 to 21,000 puts of 1 KB a second from 128 workers, and the target is 60,000. `moorings bench puts` is that load. Its loop was the limit.
A put made two calls, each with a wake-up. The worker mapped and unmapped its room. The backup then pulled the kilobyte, through a transport thread on each host.

On eight cores, one run each, with each change added to the one before:

| | puts a second | µs of CPU: the node | its backups | the worker |
| --- | --- | --- | --- | --- |
| before | 21,100 | 59 | 78 | 109 |
| one call, with the bytes in the ring | 25,800 | 51 | 70 | 70 |
| the bytes go to the backup on the link (under the profiler) | 42,600 | 24 | 17 | 61 |

Waking the workers was then a third of the loop. The rest is flat: no function has over 1.2%.
On 32 idle cores, three runs in turn gave 29,900, 28,900 and 28,700 before, and 51,400, 48,000 and 46,500 after, with the loop still waking the workers itself.

## The convoy

Handing the wake-ups to other threads was expected to reach the target. On eight cores it lost instead: 39,000 and 44,000 a second, in turn with 55,000 and 57,000 for a build from just before (which lacked
some other changes to the loop too). No thread was full, so the likely cause is that a turn served every worker before it wrote its links, and they all moved as one. A turn now stops serving once 16 calls have begun.

| most calls of a turn | no limit | 32 | 16 | 8 |
| --- | --- | --- | --- | --- |
| puts a second | 44,100, 45,000 | 46,800 | 54,000, 54,400 | 39,100 |

**So 60,000 is missed by a tenth,** on eight cores of a busy machine. This last build has not been timed on an idle one.

## One call

Up to 32 KB, the size of the longest message that travels inline. The node has the bytes before it has the room, so a full store would no longer hold back a
loop of `put_async`, and the node's heap would grow instead. So each worker has an allowance of 128 KB, and beyond it asks for room first.

## On the link

The batching comes for nothing, since a link is written once a turn. The protocol is unchanged: the bytes go just ahead of `Keep`, and the backup's driver uses
them as a pull that ends at once. If it must wait for a view or for room, it pulls as before. They have the link's encryption and checksum.

**What it costs.** Where a path drops full packets, messages pass today and values don't. A value on the link would stop the messages too. So a value goes that way only to a
peer that has kept one as long in the last 2 s. A wall that goes up in the middle of such traffic does stop that link, as a long message or a full batch always could. And a link with
512 KB unacknowledged takes no more values, so that a slow one keeps its messages moving.

## Room leased ahead was not built

The plan was to lease each worker room, so that a put needs no round trip for it. The allowance does that up to 32 KB, with nothing to take back from a worker
that is idle, paused or dead. From 256 KB the round trip already overlaps the backup's getting ready, and a prototype without it took 725 µs for 741 at 1 MB, and gained nothing at 16 MB.
And 128 idle leases of a megabyte would be eight times the memory that an idle node may keep. What is left without a remedy is 32 to 256 KB.

## A second attempt

The loop is still the limit. Thousands a second on eight cores of a very busy machine, three runs in turn:

| | |
| --- | --- |
| both changes, and 16 calls a turn | 49, 45, 46 |
| without the first: a turn's short puts share a backup, and so one write | 38, 44, 40 |
| without the second: a loop that has workers waiting makes no wake-up itself | 44, 38, 39 |
| **both, and 32 calls** | 51, 47, 47 |

When the machine was quieter that build made 60, 67 and 60, in turn with 51, 64 and 46 for the old one. A later build made 49 to 66 in six runs, and the old one 43 to 64.
On 32 cores only the first change has been timed: 39, 54 and 57, against 27, 33 and 46, on a host that starved the early runs. **So 60,000 is near, and not shown.**

## A test that failed on the way

With a load average of 110, `test_a_fetch_does_not_queue_behind_a_repair_whose_sources_have_changed` saw no repair. Its thousand aimed puts had taken under 2 s, and a backup that is 100 ms late once is avoided for 3 s.
Pausing that backup for 150 ms gives the same failure on the build before these changes. The test was left as it is.
