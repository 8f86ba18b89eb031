---
topic: The exchange, and scale
summary: "Cold addresses until the seal, then warm pages."
---

# Sealing a draft

`create`, filling and `seal` of 256 MB took three to five times as long as computing the array and `put`. A draft lies in its worker's own memory, so `create` punched
out its room, lest the host hold both. Every seal then filled fresh pages, on one thread.

Not punching would be quick, but a draft that is filled for an hour would take twice its memory, and the node could not take that back when memory is short.
So a draft now reserves cold addresses, and the warm pages stay in the pool, where they age as usual. At the seal it trades its room for warm pages, if the pool has them
and both fit in the capacity for that moment. Up to four threads then move it, 2 MB at a time.

`bench/drafts.py`, on eight cores, in ms. The later rounds have warm pages.

| | `put`, later rounds | draft, before | draft, after |
| --- | --- | --- | --- |
| 1 MB | 1.3 to 1.8 | 3.1 to 3.5 | 2.1 to 2.7 |
| 16 MB | 9.2 to 10.4 | 16 to 21 | 11.6 to 16.0 |
| 256 MB | 112 to 130 | 346 to 367 | 130 to 152 |

The threads and the warm pages were not timed apart.

Then the backup was made to follow the seal, stripe by stripe, as it follows a put. That is done only in warm room, which no forked child can share yet. With the striped transport too,
which came at the same time, a draft took 2.2 to 2.5 ms at 1 MB, 8.1 to 8.2 at 16 MB and 98 to 107 at 256 MB. Computing and `put` took 1.3 to 2.5, 6.3 to 8.3, and 94 to 107.
