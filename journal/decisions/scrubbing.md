---
topic: Moving and keeping bytes
summary: "Reading spilled copies in the background, and copies that are kept but don't count."
---

# Scrubbing

Bugs [3010](../bugs/3010-damaged-backups-go-unseen.md) and [3222](../bugs/3222-a-dead-spill-disk-is-still-counted.md). A spilled copy counted until somebody read it and found other bytes. So one that nobody read, or that gave only errors, counted for ever.

## The rule

**A spilled copy is read again and again, and counts only while its last reading succeeded.** One that gives other bytes is [damaged](unreadable-copies.md), as before. One that gives an error, or hangs for 2 s, is *in doubt*.

| what the protocol makes of an error | outcome |
| --- | --- |
| The copy is unreadable, like a damaged one. | Not built. A short outage of both keepers' disks would lose the value for good. |
| It is unreadable, but its file is one more source for the repair. | Not built. An inquiry, a drain and an expulsion each discard what an unreadable value still has, and each would need an exception. |
| **It is still here, and only its keeper is unfit.** | Chosen. It adds copying, and removes nothing before a newcomer has everything. A follower says `Lacks` and `NoRoomForInventory`, so there is no new message. |

## What went with it

- **The scrub's errors condemn nothing.** Only reads that somebody waits for count towards a bad block. A last copy that nobody needs yet may recover, so [doubt about it starts no repair](../bugs/3661-a-repair-condemns-a-doubted-last-copy.md).
- **After 3 s of finding only bad copies, all are in doubt,** until one is found sound. Otherwise a dead disk would take a whole round to stop counting.
- **After an error, nothing is spilled until the disk has given back a trial block.** A disk that writes and can't read would take the mended copies too.
- **A chunk has at most two reads under way,** and each read that hangs gets a thread in its place ([bug 3224](../bugs/3224-a-hung-block-takes-every-reader.md)).

## What it costs

- Up to 64 MB/s and 1,000 reads a second, or half of a slow disk's time, for as long as anything is spilled. The effect on spilling's speed was not measured.
- A disk that stalls for 2 s starts repairs, as a silent host does. They are called off when it answers.
- With no host to take its place, `publish` and open tickets of a value in doubt wait, as they do for any that is short of a copy.

## What is left

Until [a first find](../bugs/6176-a-damaged-spill-still-counts.md), a round takes 16 s for each gigabyte, so silent damage to a few blocks of a large disk stays hidden for longer than the 10 s that two deaths need between them. No rate closes that: a disk can't be read whole in 10 s.
The simulator has no copies in doubt.
