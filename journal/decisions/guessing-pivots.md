---
topic: The client's rules
summary: "Two rules that need no guess, and why neither was kept."
---

# Guessing pivots

SciPy's `lu_solve` adds 1 to its pivots and takes it off again, even if they are read-only. On a fetched array's pages that is a segmentation fault.
So a fetch copies a short `int32` vector, and maps a stack privately if two of its elements look like pivots.
Four bugs came of that guess: [3082](../bugs/3082-scipy-writes-to-the-pivots.md), [3723](../bugs/3723-a-batch-of-pivots-crashes-scipy.md),
[3961](../bugs/3961-a-grid-of-indices-passes-for-pivots.md) and [3962](../bugs/3962-a-flattened-stack-of-pivots-crashes-scipy.md). We looked for a rule that needs none.

## Tried

Each rule ran once on two real nodes. The last two columns are of an `int32` vector of 1 MiB that is no pivots.

| mapped privately | pivots in a long vector | in part of a row | in records, or bytes | 17,000 kept fetches | `np.add.at` on the read-only array |
| --- | --- | --- | --- | --- | --- |
| what looks like pivots | crash | crash | crash | 6 MiB | crash |
| also every long `int32` vector | solved | crash | crash | 623 MiB | changes it in silence |
| every `int32` array | solved | solved | crash | 623 MiB | changes it in silence |

Neither rule made a fetch slower. But neither ends the crashes, and both take the pages' protection from labels, counts and the indices of sparse matrices.
Only a private mapping of every value would end them, which [bug 3821](../bugs/3821-scipy-overwrites-a-fetched-array.md) rejects for that reason.

## Rejected on paper

- **One private mapping for all of a process's fetches.** A thread that reads a row while another solves with it would see each pivot too large by 1.
- **A closer look at the elements.** A grid of indices has the very bytes of a stack's pivots, and any stretch of a vector may be cut out later.
- **No guess at all.** `lu_solve(handle.fetch(), b)` would crash again, which is plain use.

## The choice

The guess stays as narrow as it was, and a wrong one has a bounded cost: a mapping, or a copy of the elements that were asked for.
What it misses is SciPy's write to a read-only array, and `writable=True` avoids that.

## The corners

These are too fine for the manual.

- An `int32` array of one dimension and up to 65,536 elements is fetched as a read-only copy, since SciPy's `lu_solve` writes to its pivots. A stack or part that could be pivots is mapped privately.
