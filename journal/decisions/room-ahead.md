---
topic: The exchange, and scale
summary: "Why no room is leased, and reused pages are made huge instead."
---

# Room ahead, in huge pages

The plan was to lease room ahead at both ends, in warm huge pages. That is three things, and only the last was built.

| | what it could gain in a [burst](burst.md) |
| --- | --- |
| A lease for each worker | One wake-up of about 16, and the loop's answer. That is 2% by the profile, and was not tried. The loop would still allocate, to renew the lease. A prototype had gained 2% at 1 MB. |
| A lease at the backup | No wait, since bytes are sent ahead already. Its allocation takes about 5 µs. |
| Warm pages | They are warm from the third step on. With `--reserve 450M` the first step took 519 ms for 544, in one pair. |
| Huge pages | With stores that were made all huge from outside, a step took a fifth less CPU. Allowing for the machine's noise by the interpreter's share leaves 13%. |

A store makes one huge page ahead of need, and a burst takes 300 MB at once. So it got small pages, and reused those for ever.

| option | verdict |
| --- | --- |
| Whoever first writes a megabyte makes its huge page | Not built. The kernel waits for every core each time, just when all are busy, and the rest of the page would be resident unknown to the allocator. |
| More pages ahead of need | Not built. Nothing says that a burst is coming, and an idle node may keep only 16 MB. |
| **A page that has been reused is made huge when it is next all free** | Chosen. Nobody waits, no byte or count changes, and its age stays, so it goes back as soon as before. That is why admission and the simulator know nothing of it. |

It has an allowance of its own, a hundredth of a core. It took each node's reclaimer 0.3 to 0.4 s, nearly all in the first two steps.

| eight busy cores | p99, ms | the workers' CPU for a step, s | one node's MB in huge pages |
| --- | --- | --- | --- |
| 5 steps, without | 413, 338, 363 | 1.36, 1.19, 1.30 | 68, 116, 76 |
| with | 382, 352, 314 | 1.29, 1.17, 1.16 | 314, 412, 334 |
| 16 steps, without | 408 | 1.44 | 110 |
| with | 335 | 1.18 | 456 |

Two earlier pairs of 5 steps showed no gain: 348 and 399 ms without, and 340 and 397 with.
