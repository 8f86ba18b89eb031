# 5292: a short `isend` to a new peer does not move during `plan.run`

**Found by** a model that tested the first fix of [bug 4081](4081-a-long-isend-before-a-plan.md).

**How it showed.** Four ranks speak TCP. Rank 0 gives `team.isend` five letters for rank 3, and runs a plan. Rank 3 calls `recv` first. The other three ranks' runs timed out, and with no timeout would have waited for good.

**Cause.** Open MPI connects two ranks when one first sends, and connecting moves only while the sender is in MPI. The earlier tests had two ranks, which `connect` had already joined. So no limit on a ticket's length could end these waits.

**How it ended.** Fixed by [the thread that keeps an `isend` moving](../decisions/moving-isends.md). Below `MPI_THREAD_MULTIPLE` it remains, as part of bug 4081.

**Test.** `test_and_if_it_is_the_first_message_between_two_ranks`, in `tests/languages/test_mpi.py`.
