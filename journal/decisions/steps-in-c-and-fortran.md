---
topic: Streams and teams
summary: "Each field is copied at once, into room of the usual size; and a dtype as text."
---

# A team's steps in C and Fortran

## The problem

Fortran has no dict, so a step is written field by field, between a begin and an end. But a rank's step is one value, whose size is known only at the end.

| way | why not, or why |
| --- | --- |
| Keep the pointers, and copy at the end, as ADIOS2's deferred put does | Models fill one scratch array for each field in turn, and `real(temp, real32)` is a temporary that is gone after the call. Both would give wrong numbers in silence. |
| Copy into a private buffer, and put that | It is always two copies, against an aim of 1.5. |
| One value for each field | Asking for room takes about 0.25 ms, so 40 fields would take several times their copy. A reader would hold 40 times as many handles. |
| Declare the fields first | It needs another call and another kind of mistake, and many models write different fields at different steps. |
| **Take room of the usual size at the begin, and copy each tile straight into it** | Chosen. A step of another size is copied again into a new value, so a wrong guess costs only time. |

Only the last was built. The usual size is the first step's, and then the last that has come twice in a row, so a monthly step among daily ones does not spoil the next.
The room is only asked for during 100 ms. If the store is full, the step stays in the process, and its end waits for room by the rules of any `write`. So there is no second set of rules.
Tiles are gathered until they have 128 KiB, since opening the store's pages costs more than a second copy of less.

The begin waits while two steps are on their way. Otherwise a third step's room would be taken before it may be, and the bound on memory would not hold.

A tile's order is the one that its caller declares. Python infers it from the strides, but a Fortran tile of one column has the strides of either order, and its field would have come back with its shape reversed.

**What the first test found.** Python marked its terms as a team's and C did not, so ranks in two languages were told that their arguments differed. The mark is now set in one place.

## Records

A step's values are mere bytes, so they can't describe a field of records as a handle does. The tiling's `dtype` is then the `repr` of the dict that NumPy takes, with offsets and titles.
A pickle would also carry metadata, but ranks compare these bytes, and equal dtypes need not pickle alike. The `.npy` header's list has no way to give fields that are out of order, as in `a[["y", "x"]]`.
A repeat after a timeout ignores each tile's own padding, as a plan's run does.

## The example's restart

A published global array must be alone in its name for Fortran to read it, so it can't have its day beside it. `examples/output` keeps its restart in a second stream instead, which has no cursor and so only its newest item.
That has a step number, and a save takes both streams at one moment.
