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
