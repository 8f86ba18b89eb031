# 4142: an `isend` from a full host raises `StoreFull`

**Found by** a model that tested the fix of [bug 4024](4024-an-isend-before-a-plan.md), which caused it.

**How it showed.** A rank gives `team.isend` eight small handles that it has fetched, while its host's store is full. The call blocks for 20 s, and raises `StoreFull`. Before that fix, and on cf8c3f30, it took 2 ms.

**Promise.** `isend` waits only for its receiver's node to hold the handles, and a program that worked should still work.

**Cause.** `isend`, in `mpi.py`, now makes a short ticket, as `send` does. That puts each carried value again, which needs room.

**Given up.** The fix stays, since the old bug was a hang with no fault, and this is a clear error on a full host, as `send` has. `sendrecv` needs no room. Falling back to a long message would bring that hang back.

**Test.** `test_a_rank_whose_store_is_full_can_isend_small_values`, in `tests/languages/test_mpi.py`, is expected to fail.
