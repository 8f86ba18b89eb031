---
topic: Knowing that it works
summary: "Repairing the largest groups first does not end bug 3981, and why; and a stricter test of moves."
---

# Largest first

After [shuffles](shuffles.md), 5 of 1,649 tight layouts stay short of a backup in a job with no memory beyond its stores. Three had a way out at the death, which the first repairs closed. So the order of repairs might have been the fault.

## The attempt

Each owner waited before it named a newcomer, the longer the smaller its group was. That puts the largest first with no word between owners, and gives a stuck one time to shuffle. The judge allowed as much more time.

| the smallest waits | stayed short, of 1,649 |
| --- | --- |
| 0 s | 5: seeds 416, 851, 1317, 1352 and 1699 |
| 2 s | 4: the same but for 1317 |
| 6 s | not counted, since at least four seeds still moved 90 s later |
| 15 s | not counted, since at least one did |
| 60 s | 9, of which six are new |

It was added by "Try repairing the largest groups first, by making smaller ones wait", and removed by the next commit. One layout in 1,649 is no more than a change of schedule gives, and the price is that nearly every last copy waits.

## Why no order is enough

In seed 851, hosts of 29, 40 and 35 MiB have a whole group of 22 on the first and third. Groups of 5 and 3 are only on the second, and one of 11 only on the third.
The largest, 11, fits on the second at once. But the way out is first to move the 22 from the third to the second, for which the 11 leaves no room. So it is the largest repair that closes the way, and only a plan of the whole cluster would hold it back.

In seed 416 the way is to keep a last copy of 14 MiB waiting, beside a host that has room for it, while two whole groups move for one of 16.

To undo a smaller repair for a stuck one was not built. It makes a second value a last copy again, on a guess that both will then fit.

So the bug stays open, for jobs that have no memory at all beyond their stores.

## The excuse in the tests of moves

A move may end just as its newcomer dies, before anyone can know. The tests in `layouts/faults.rs` allowed for that by counting a dead host as a copy whenever the view named it as a keeper. The event is real, but the excuse was wider.

- It counted a dead newcomer that had been promoted without the bytes.
- In the older test it counted a keeper that had been dead all along, and so could hide the loss of one live copy.
- The test of shuffles looked only 100 s after its fault, and never at racks.

A dead host now counts as a copy only for the values that it had as a newcomer when it last ran, and only in the step in which it takes a keeper's place. Its rack counts only until `repair_after` has passed.
Both tests watch each millisecond after the fault, and pass with `LAYOUTS=2000`. Shuffles now have a flaw of their own, `NeverShuffle`, which the layouts notice.
