---
topic: Moving and keeping bytes
summary: "Mending one, and who may say that a value is lost."
---

# Unreadable copies

Until copies could [spill](spilling.md), a keeper that was alive had every value. So a fetch that met a keeper without one just caught up with the view and
asked again, and only the view could call anything lost. A disk breaks both. Mending is easy: the keeper pulls the value again, as in a repair. The hard part is the last copy.
Without an answer, a fetch waits for ever, and a newcomer never has everything, so one bad block would stop the repair of its whole group. And the answer must be final.

| who says that it is lost | verdict |
| --- | --- |
| The fetcher, once each keeper has said that it lacks it | Wrong. A says so and is then mended from B, whose copy goes bad before it is asked. Nor does it help the newcomer. |
| The owner frees it | The least code, since a held value that has gone is already an error. But a ticket that names it then raises `HandleExpired`, so a container is lost with one value inside it. |
| The view lists lost values | Final for nothing, and everyone learns. But a failed disk with `--copies 1` loses every value on it, at some 10 bytes each in a record that etcd limits to 1.5 MB. It would also need the registry, and a second step to forget each. |
| **The owner asks its followers, and keeps a record without bytes** | Chosen. Five messages. The others were only reasoned about. |

[The protocol](../../docs/internals/keepers.md#a-copy-that-cant-be-read) has the rules. The one trick is that a follower which answers "me too" throws away
whatever is in flight and pulls only from the owner. Its answer then can't go stale in that epoch while the owner still lacks the value. Several followers are asked twice, since one may have left the epoch ([bug 271](../bugs/271-mended-copy-given-up.md)).

## What the simulator found

With `--damage`, copies go bad unseen: one, most of a value's, or all on one host. A host finds out only when it reads. The oracle's part is in
`oracle/damage.rs`. A keeper that discards a good copy of a held value is still a violation, whatever it has been told.

The first 13,500 seeds found one failure, 11559 with `--aimed`, which was two bugs.

- **The last good copy was dropped.** The owner's copy was bad, and the backup was cut off. A newcomer had fetched the value earlier, so it confirmed at once
  without reading its own copy, which was bad too. It replaced the backup. I had thought that "the newcomer has everything" was protection enough. Now no keeper is replaced while the owner is still looking.
- **The lost value came back.** That newcomer had been the consumer of an aimed put, and still expected the value from the old owner. When that returned, it pulled it. A keeper now expects nothing that it has lost.

After that, 46,000 seeds passed: 6,000 with `--aimed`, 20,000 with `--ambush`, and 20,000 with `--plots --losses` too. They damaged 840,000 copies.

`--damage` does not go with `--tight`. There 717 of 4,000 seeds failed, because a mended copy counted as a repair beyond the host's capacity, and was given up.
But a node that spills tells the protocol that it has no fixed capacity, so no node is ever in that state. Hosts that have no room for a while are still simulated.
Nor does it go with `--steady`, which times repairs that a silent keeper's only good copy may rightly hold up.

Only with `--damage` does the simulated driver report a source that lacks a value, as a real node always does. The extra frames would have changed every recorded seed.

## What is left

- Damage stays hidden until [the scrub](scrubbing.md) reaches it. But a newcomer confirms no old copy on its disk ([bug 270](../bugs/270-newcomers-old-spilled-copy.md)).
- The model checks have no damage. Only the simulator, `crates/protocol/tests/unreadable.rs` and the tests on real processes do.

## Twenty seconds for room

The guide says that a put waits 20 s for room. Users saw 30 to 47. On three hosts:

| what is full | 100 KB, before | 12 MB, before | both, after |
| --- | --- | --- | --- |
| the putter's host | 20.1 s | 20.1 s | 20.0 s |
| its backups | 45.2 | 47.3 | 20.1 to 20.2 |
| its host for 15 s, and its backups | 60.3 | 62.3 | 20.0 |

A put whose backups were full had the patience meant for a silent one, and that began only when it had room of its own. Now the two waits share the 20 s.
It could not simply end at 20 s if some backup had once said no: that backup may have found room a second later, and be pulling 2 GB over a slow link. So a backup now says
`FoundRoom` too, and a put ends early only while every one of its attempts is refused.

## The rules in detail

[The manual](../../docs/internals/keepers.md) has the outline. These are the finer rules and thresholds, in the code's own words, as they stood at commit dfe92152.

Whether a copy is in memory or on a disk is its driver's business. The protocol hears that one has been spilled, so that no repair relies on it unread, or that it is **unreadable**. Then its keeper stays in sync:
it keeps the value's record and tickets, and pulls the bytes again. What needs care is giving up, since that is final.

1. An owner that lacks the bytes asks every follower. One that lacks them too says so, and from then on pulls only from the owner, so its answer stays true.
2. When all that the view names have said so, and twice if there are several, the value is **lost**. An absent keeper says nothing, and may return with it.
3. A lost value is held, freed and named in inventories like any other, without bytes. So tickets load, and the group is repaired.
4. A fetch that finds a keeper lacking asks the owner, which says `Lost` only once its followers know. It tells a `publish` in the same way.

While the owner lacks a value that is not lost, no keeper is replaced, since it may have the only good copy. An owner with no room for it hands the group to a keeper that has everything.

A follower says that it **lacks** a value whose copy is unreadable, or whose pull has had no bytes for 2 s. It keeps the record, confirms the inventory without it, and goes on pulling.
Such a newcomer may take a free place, or join beside an absent keeper, but replaces nobody. So a last keeper whose disk has failed still gets a backup for what it has in memory.
The exception is a backup that is being drained. It may leave without a value that its successor lacks too, once it has told the owner that it will pull that no more in this epoch.
A group with more keepers than `copies` drops one once that many others have confirmed that they lack nothing.

A copy whose disk gives errors or hangs is **in doubt**. It is still served, and keeps its value from being called lost. But it does not count, and its keeper is replaced like one that has no room.

## The corners

These are too fine for the manual.

- Damage to a spilled copy is found when that is next checked. Until then the value has a copy fewer. If the only good copy is on a silent host,
  its group's repair, and so its ticket calls, wait until that host is back or said to be dead.
- **A read error is not damage.** The file is kept and read again, and is replaced only once another keeper has sent the value. Meanwhile it does not count, so its group moves to another host, and with none, `publish` and open tickets of that value wait. A read that takes 2 s is such an error. A fetch raises `Unavailable` if every copy gives errors for as long as it may wait.
  Only a block that keeps failing for `--expel-after`, while the disk takes and gives back new ones, counts as damaged. A repair copies what it can meanwhile, so only the unreadable values stay short of a backup, once a silent keeper has been expelled.
