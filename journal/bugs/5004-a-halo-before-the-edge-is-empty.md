# 5004: a halo that starts before the edge comes back empty

**Found by** a model that used plans as an ocean modeller would.

**How it showed.** Each rank asks for `first - 1 : first + 5`. On rank 0 that is `-1:5`, and its run gave an empty array with no error. On a field of four points it gave one element, the last.

**Cause.** A plan took its slices as Python does, where -1 is the last point.

**Fix.** A plan refuses a slice whose lower bound is negative while its upper bound is 0 or more, on every rank. With a negative step the bounds change places, so `5:-1:-1` is refused, and `-1:2:-1`, a usual way to run down from the end, is not.
Nothing tells `-1:5` from a deliberate `-7:5` on a field of eight, so that is refused too.

**Elsewhere.** C and Fortran give boxes, and already refused one that starts before the array, in a plan, a `put_global` or a read. So do Python's offsets. An index of a handle or a global array is left as it is: it promises what NumPy gives, and Dask and xarray rely on that.

**Test.** Three cases of `test_every_rank_hears_why_a_tiling_is_refused` in `tests/arrays/test_teams.py`, and one in `tests/programs/tiles.c`.
