---
topic: The exchange, and scale
summary: "Who gets room, as one part of the protocol."
---

# Who gets room

The answer was spread over the daemon's allocator, precedence, repairs, copies, call handler and dispatcher, and the store's space map. The simulator
ran none of it. It had twenty lines of its own, which took room when the bytes arrived and never refused a fetch.

## What was chosen

`protocol/calls/admission` has every rule, over a `Space` that only allocates. The arithmetic of the limits is a `Budget` in `types`, since the real store
must apply it under its own lock: room comes back on any thread. A pull has one `State` in place of `without_room`, `lacks_room` and `has_fetch_waiting`.

It is not a part of `Node`. A node is cloned and hashed by the model checks, and room there would multiply their states, for rules that bear on time and
never on safety. So it stands beside the node, as names do.

The rules are the old ones, with one change. A value was put in line again each time that its sources changed, so the line could hold it many times. Now its state says that it is there.

## What the simulator runs

`--crowded` gives every simulated node the real `Admission`, and has arrays fill stores up to the capacity or to the limit for fetches. Fetches, backups,
prefetches, repairs and evictions all go through it, and at the end every store's count must be zero. It is a switch, since older seeds must replay as they did.

Puts take room only in [its tight layouts](overdrafts-and-moves.md). In trials they take none: a trial's workers hold what they like, so a refused put would need an excuse in the oracle. The rules for puts, bodies and disks
are run by `protocol/tests/admission.rs`. The line of puts itself is still the daemon's index of calls by age.

## The corners

These are too fine for the manual.

- On default memory, two hosts can't both put a value of over three quarters of the store at once. A blocking put gives way, and copies its value again. If both come from `put_async` or `seal`, one raises `StoreFull` at once.
- On a full host, room goes to the oldest waiting put that fits it. A put or backup that is too large for what comes free holds smaller
  ones back, for as long as an eighth of what it lacks comes free every 5 s. On a host with no disk, fetches never give way to it.
  A message that waits for room holds puts and backups back in the same way, and tries again every 30 s. It holds later fetches back too, once in 30 s, until it has gone 1 s without a gain (5 s, if it has been gaining slowly for 30 s).
- While a backup has no room for a put that has been sent, the worker's later puts wait too, so a sender that outruns its receiver is slowed down. That counts towards their 20 s for room, and may add 2 s.
