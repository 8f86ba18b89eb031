---
topic: Streams and teams
summary: "A tile's order is worked out once for each shape. That wins back 0.11 ms of a write of 40 fields, and the rest of a reported 1.3 ms did not repeat."
---

# What a write of 40 fields costs

## The problem

[Three pairs of runs](../runs/counts-and-streams-beside-ac44cf98.md) of `moorings bench stream` had a write of 40 fields block for 7.96 ms on ac44cf98, and for 9.24 after the fixes that followed it. Nobody had looked for the cause.

## Where the time goes

A throwaway wrapper timed the two halves of `TeamWriter.write` in each of 16 ranks, and counted their page faults. The builds ran in turn on 16 cores, while other work ran on the machine's other 16 and shared its memory.
These are medians in ms, one for each run. The runs had periods of 0.12 to 0.5 s, and 96 to 320 timed writes. Only ac44cf98 was built with LTO.

| | describing the tiles, in Python | the native write | the whole write | a plain copy |
| --- | --- | --- | --- | --- |
| ac44cf98 | 0.19, 0.20, 0.19, 0.20, 0.19, 0.18, 0.20 | 5.1, 6.6, 5.7, 6.6, 6.9, 4.6, 5.7 | 5.7, 7.1, 6.4, 7.3, 8.3, 5.2, 6.3 | 6.0, 9.1, 7.4, 8.4, 5.4, 5.6, 7.9 |
| 7cc7b854 | 0.31, 0.36, 0.32, 0.38, 0.34, 0.32, 0.36 | 4.5, 4.5, 4.4, 4.5, 5.8, 5.0, 6.0 | 5.2, 5.2, 5.1, 5.5, 6.5, 5.8, 6.9 | 5.2, 5.5, 5.0, 5.5, 7.0, 6.0, 7.3 |

**The 16% did not repeat.** The later build was the quicker in five pairs of seven. In the only pair with the benchmark's own period, it was 0.6 ms slower. One build's runs differ by up to 3 ms, and a plain copy's by more, since sixteen ranks copy 256 MB at once and wait for memory.
These runs can't rule out a small cost in the native half, nor one that shows only on 32 cores. The only difference that every pair has is 0.15 ms in Python.

| suspect | verdict |
| --- | --- |
| `in_fortran_order`, which each tile has called since bug 6061 | It takes 0.13 to 0.14 ms for 40 tiles, with caches that the model has just emptied. |
| The last step's checksum | By reading, none is taken unless a step is repeated or the writer rests for 5 s, and the benchmark does neither. |
| The last step's value, which the writer now holds, so that the next gets room that is new to the rank | We thought so after one pair, with 39 faults a write against 1. That was wrong. Step by step, about half of the writes of either build have 39 or 70 faults and the rest none, so the median falls on either side by chance. |

## The change

The order of an array that has elements follows from its shape and strides, so the last 1,024 answers are kept. The rule is the same, and `put` and plans share it. The three ways took turns at each step. Each had 288 writes in each of two runs.

| | describing 40 tiles, ms | the whole write, ms |
| --- | --- | --- |
| working it out for each tile | 0.329, 0.316 | 6.75, 6.55 |
| **keeping the answers** | 0.217, 0.206 | 6.62, 6.44 |
| no call at all, which is wrong, as a bound | 0.189, 0.186 | 6.65, 6.87 |

So it gains 0.11 ms, or under 2% of a write, which is less than the whole write's noise.

## C and Fortran

They never call that function, and show no loss. These are the whole write of 40 fields in ms, with both libraries built alike.

| | C | Fortran |
| --- | --- | --- |
| ac44cf98 | 5.83, 6.93, 7.36 | 6.55, 5.48, 5.18 |
| 7cc7b854 | 5.88, 5.83, 5.72 | 6.29, 5.56, 6.00 |

## What stands in the way

A write takes about as long as a plain copy of the same tiles, and Python's part is now 3% of it. Only a write that does not copy would be much quicker.

On a machine without protection keys, C and Fortran open and map the store's pages for each field. In a profile of the C ranks, `Packer::fill` had 20% of the samples, and the four busiest kernel functions that change or walk page tables had 5%.
Mapping the room once for a step might save half of those. That was not tried.
