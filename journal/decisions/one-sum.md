---
topic: The exchange, and scale
summary: "One keyed sum for a piece, which gained far less than we thought."
---

# One sum for a piece

## The problem

An array of 256 KiB to 4 MiB was read four times for its integrity on the way to one host: the worker's CRC, the source's GMAC, and both again at the puller. A longer one had only the connection's GMAC, so nothing guarded its copies in memory.

## What we built

Each piece of 256 KiB has a **keyed sum:** a random key of its own, and its GMAC under that. The pair travels in the piece's frame, which is encrypted and numbered, and stays with every copy. A puller makes one pass, and a source none.

- Someone on the path sees neither key nor tag, so other bytes match with a chance of 2⁻¹¹⁴ at each try. The frame ties the sum to its place in the stream. No key seals twice, so there is no nonce to manage.
- **The worker sums a short array,** in the store and in the cache. Summing the program's own array would fail a put whose array another thread was changing.
- **A long array is summed by its first source.** A rank is often bound to one core, and the sum would take its copy from 70 µs a megabyte to about 175.
- **What is encrypted keeps the CRC,** which is three times as quick, and so does the disk. A piece that is asked for in parts gets a CRC too, once its keyed sum has matched.
- Slabs, values of under a piece and copies on a disk still go under the connection's tag.

## What it gave

Clusters side by side, taking turns, on eight cores of a busy Intel machine. Each run's median in µs.

| | before | one sum | and lent pages |
| --- | --- | --- | --- |
| fused 1 MB | 1354, 1377 | 1353, 1371 | 1376, 1395 |
| plain 1 MB | 1896, 1947 | 1939, 1835 | 1942, 1934 |
| fused 16 MB | 6204, 7281 | 6719, 7474 | 6384, 7359 |
| plain 16 MB | 9376, 9508 | 9376, 9631 | 8531, 9028 |
| the nodes' CPU for that | 28282, 29052 | 27250, 27892 | 23926, 24900 |
| with AVX-512 hidden from the cipher: fused 1 MB | 1433, 1461 | 1412, 1428 | |
| plain 1 MB | 2263, 2297 | 2081, 2197 | |

**We had thought these passes a large part of an exchange, and they are not.** A GMAC takes 50 µs for a megabyte in the cache and 110 to 130 for one that is not. The source's pass was mostly cache misses, which its copy now takes.
A C prototype said the same beforehand: 736 µs as it was, 730 with one tag, and 668 with no check at all. It is kept for processors without AVX-512, and because long arrays are now guarded in memory.
It costs the worker 35 µs a megabyte, or 105 without AVX-512. With `--encrypt-values` a puller pays that too, for nothing.

## Lending pages lost a third time

A source that reads nothing can use `sendfile`. "Try lent pages and eight stripes again, to time them" does, and "Remove the trial of lent pages" follows it. The last column is the most that it could gain.
To be safe it needs a receipt for each reply, and pages that are punched out if none comes: [a reused page would leave in the clear](tls.md#lending-pages-lost-again). With a network card that reads the pages itself it may well pay. We had none.
