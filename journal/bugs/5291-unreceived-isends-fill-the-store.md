# 5291: `isend`s that have not been received fill the store

**Found by** a model that tested [the first fix of bug 4081](../decisions/naming-teams.md#a-long-isend), which caused it.

**How it showed.** With stores of 16 MiB, a rank gave `team.isend` three objects of 5 MiB with no handles, which their receiver would take after a barrier. The rank's next `put` raised `StoreFull`, and a fourth `isend` took 20.0 s. On 8aeee3aa such an `isend` used no store.

**Cause.** `isend` put any object of over 3,000 bytes, and waited for room as any put does.

**How it ended.** Fixed: the object goes by MPI again, and [a thread keeps it moving](../decisions/moving-isends.md).

**Test.** The scene `long_isends` of `tests/programs/ranks.py`.
