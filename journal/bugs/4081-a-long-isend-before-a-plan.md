# 4081: a long `isend` does not move during `plan.run`

**Found by** the model that fixed [bug 4024](4024-an-isend-before-a-plan.md), of which it is what is left.

**How it shows.** A rank gives `team.isend` an object whose own pickle is over MPI's limit for eager messages, 64 KB over TCP. It calls `plan.run` before it waits for the request, and its receiver calls `recv` first. Both wait until the run's timeout, or for good.

**Cause.** MPI moves a long message only while its sender is in MPI, and a team's waits never call it.

**Given up,** untried. It loses nothing, and the guide says to put what is large. The native waits would have to call back into MPI, on any thread. Cutting a run into short tries in Python would change when it raises `StoreFull`.

**Test.** `test_so_it_may_if_the_message_itself_is_long`, in `tests/languages/test_mpi.py`, is expected to fail.

**How it ended.** Fixed: [`isend` puts a long body](../decisions/naming-teams.md#a-long-isend), and sends its ticket. The test is unchanged, but for its mark. If the store has no room for the body, it goes in the message as before, and `test_and_if_the_store_has_no_room_for_that_message` is expected to fail.

**Since then** that put has gone, as it [filled stores](5291-unreceived-isends-fill-the-store.md) and [missed short messages](5292-a-short-isend-to-a-new-peer-waits.md). [A thread keeps the message moving](../decisions/moving-isends.md), and both tests pass.
The wait is left only where MPI was started below `MPI_THREAD_MULTIPLE`, and `test_and_if_mpi_allows_only_one_thread` is expected to fail.
